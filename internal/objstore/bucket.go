// Package objstore is how Varve talks to an object store. A Bucket makes single
// requests; a Client adds deadlines, retries, hedging, racing and priorities.
//
// The store is trusted for one thing: of several creates of one name, exactly
// one wins. Listings and 404s may be stale, and bodies may be corrupt.
package objstore

import (
	"context"
	"errors"
	"time"
)

// The answers of a Bucket that mean something. Any other error, be it a
// timeout, a 409 or a 5xx, says nothing about whether the request took effect.
var (
	// ErrExists means that this create lost: the name was taken, perhaps by an
	// earlier try of the same create.
	ErrExists = errors.New("object already exists")
	// ErrNotFound is a hint that the object does not exist. It may be stale.
	ErrNotFound = errors.New("object not found")
	// ErrThrottled asks for fewer requests.
	ErrThrottled = errors.New("store is throttling")
	// ErrRejected means that trying again will not help: the credentials are
	// wrong, the bucket is missing, or the request is not supported.
	ErrRejected = errors.New("store rejected the request")
)

// Bucket makes one request for each call, and never retries. It is safe for
// concurrent use. If a reply tells the store's time of day, the Bucket calls ReportDate.
type Bucket interface {
	// Create stores data under name if no object has that name. The caller
	// must not modify data afterwards.
	Create(ctx context.Context, name string, data []byte) error
	// Get returns part or all of an object. The result belongs to the caller.
	// Of a range that passes the object's end it returns what there is, if
	// anything, and no error.
	Get(ctx context.Context, name string, r Range) ([]byte, error)
	// List returns up to limit objects whose names start with prefix and sort
	// after the given name, in order.
	List(ctx context.Context, prefix, after string, limit int) ([]Entry, error)
	// Delete removes up to MaxBatch objects. A missing one is not an error.
	Delete(ctx context.Context, names []string) error
}

// MaxBatch is the most names that one request lists or deletes.
const MaxBatch = 1000

// Range is a part of an object. A zero Length reaches to its end, so the zero
// Range is all of it.
type Range struct {
	Offset, Length int64
}

// Entry is a line of a listing.
type Entry struct {
	Name     string
	Bytes    int64
	Modified time.Time
}
