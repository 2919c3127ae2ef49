package simstore

import (
	"context"
	"errors"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/objstore"
)

// Dated is a Bucket whose answers tell the store's time of day, as HTTP's Date header does.
type Dated struct {
	objstore.Bucket
	// Now is the store's clock.
	Now func() time.Time
	// Stamp, unless it is nil, is read instead for the time at which an object is written.
	Stamp func() time.Time
	// Habit is how those times become dates.
	Habit Habit
}

type clockKey struct{}

// lendClock has a Memory beneath stamp its objects by the store's clock, and report those stamps, as Last-Modified does.
func (d Dated) lendClock(ctx context.Context) context.Context {
	if d.Stamp == nil {
		d.Stamp = d.Now
	}
	return context.WithValue(ctx, clockKey{}, d)
}

func (d Dated) date(ctx context.Context, err error) error {
	if err == nil || errors.Is(err, objstore.ErrNotFound) || errors.Is(err, objstore.ErrExists) {
		objstore.ReportDate(ctx, d.Habit.ReplyDate(d.Now(), err == nil))
	}
	return err
}

// Create implements objstore.Bucket.
func (d Dated) Create(ctx context.Context, name string, data []byte) error {
	if err := d.Bucket.Create(d.lendClock(ctx), name, data); err != nil || d.Habit != Azure {
		return d.date(ctx, err)
	}
	objstore.ReportDate(ctx, clock.Date{Time: d.Habit.ObjectDate(d.Now()), Success: true}) // Azure's reply has the object's date too
	return nil
}

// Get implements objstore.Bucket.
func (d Dated) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	data, err := d.Bucket.Get(d.lendClock(ctx), name, r)
	return data, d.date(ctx, err)
}

// List implements objstore.Bucket.
func (d Dated) List(ctx context.Context, prefix, after string, limit int) ([]objstore.Entry, error) {
	entries, err := d.Bucket.List(ctx, prefix, after, limit)
	return entries, d.date(ctx, err)
}
