package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/stores"
)

const storeUsage = "`URL` of the store: " + stores.Forms

const (
	askDoctor = `"varve doctor --store URL" tests the address, the bucket and each permission.`
	// firstAnswerLimit is how long a tool waits to hear from a store at all. After that it rides out any outage.
	// A node, too, counts a slower store as down.
	firstAnswerLimit = 30 * time.Second
)

// openStore sends the store nothing, but may ask for credentials.
func openStore(ctx context.Context, url string) (objstore.Bucket, error) {
	bucket, err := stores.Open(ctx, url)
	if errors.Is(err, objstore.ErrNoCredentials) {
		return nil, failure{error: err, status: exitUnavailable}
	} else if err != nil {
		return nil, usageError("%w", err)
	}
	return bucket, nil
}

// reachStore opens a store, and fails unless it answers.
func reachStore(ctx context.Context, url string) (objstore.Bucket, error) {
	bucket, err := openStore(ctx, url)
	if err != nil {
		return nil, err
	}
	if err := awaitAnswer(ctx, bucket); err != nil {
		return nil, advise(fmt.Errorf("cannot reach the store: %w", err), askDoctor)
	}
	return bucket, nil
}

// awaitAnswer gives one request the whole limit, as the store may only be very slow. The client's short tries get past a bad connection.
func awaitAnswer(ctx context.Context, bucket objstore.Bucket) error {
	ctx, cancel := context.WithTimeout(ctx, firstAnswerLimit)
	defer cancel()
	patient := make(chan error, 1)
	go func() {
		_, err := bucket.List(ctx, "", "", 1)
		if err == nil {
			cancel()
		}
		patient <- err
	}()
	_, err := objstore.NewClient(bucket, objstore.Config{}).List(ctx, "", "", 1)
	cancel()
	if <-patient == nil {
		return nil
	}
	return err
}
