package simstore

import (
	"context"
	"errors"
	"time"

	"github.com/varvedb/varve/internal/objstore"
)

// Dated is a Bucket whose answers tell the store's time of day, as HTTP's Date header does.
type Dated struct {
	objstore.Bucket
	// Now is the store's clock.
	Now func() time.Time
}

func (d Dated) date(ctx context.Context, err error) error {
	if err == nil || errors.Is(err, objstore.ErrNotFound) || errors.Is(err, objstore.ErrExists) {
		objstore.ReportDate(ctx, d.Now().Truncate(time.Second))
	}
	return err
}

// Create implements objstore.Bucket.
func (d Dated) Create(ctx context.Context, name string, data []byte) error {
	return d.date(ctx, d.Bucket.Create(ctx, name, data))
}

// Get implements objstore.Bucket.
func (d Dated) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	data, err := d.Bucket.Get(ctx, name, r)
	return data, d.date(ctx, err)
}

// List implements objstore.Bucket.
func (d Dated) List(ctx context.Context, prefix, after string, limit int) ([]objstore.Entry, error) {
	entries, err := d.Bucket.List(ctx, prefix, after, limit)
	return entries, d.date(ctx, err)
}
