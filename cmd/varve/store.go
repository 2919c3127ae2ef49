package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/stores"
)

const storeUsage = "`URL` of the store: " + stores.Forms

const askDoctor = `"varve doctor --store URL" tests the address, the bucket and each permission.`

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

// reachStore opens a store, and fails unless it answers within half a minute. After that, a tool rides out any outage.
func reachStore(ctx context.Context, url string) (objstore.Bucket, error) {
	bucket, err := openStore(ctx, url)
	if err != nil {
		return nil, err
	}
	if err := objstore.NewClient(bucket, objstore.Config{}).AwaitAnswer(ctx); err != nil {
		return nil, advise(fmt.Errorf("cannot reach the store: %w", err), askDoctor)
	}
	return bucket, nil
}
