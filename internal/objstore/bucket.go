// Package objstore is how Varve talks to an object store. A Bucket makes single
// requests, and a Client turns those into calls that have a definite result.
//
// The Client retries with jittered backoff, and hedges a slow request by sending it again.
// Each priority has a lane, in which each tenant has a window of requests that shrinks when
// the store throttles, as in TCP (window.go). Delay-based congestion control keeps bulk
// transfers from filling the link that the log needs (congestion.go).
//
// The store is trusted for one thing: of several creates of one name, exactly
// one wins. Listings and 404s may be stale, and bodies may be corrupt.
//
// Invariants:
//   - Every try of a create sends the same bytes. A try that loses is followed by a read
//     of the object, since the winner may have been an earlier try.
//   - Read reports corruption only after retries, and returns no bytes that failed the caller's check.
package objstore

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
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
	// ErrNoCredentials means that a store could not be opened for want of credentials. Their issuer may only be down.
	ErrNoCredentials = errors.New("no credentials")
	// ErrRejected means that trying again is unlikely to help: the credentials are
	// wrong, the bucket is missing, or the request is not supported.
	ErrRejected = errors.New("store rejected the request")
	// ErrArchived is the ErrRejected of one object that no retry will bring back. The store itself is working.
	ErrArchived = fmt.Errorf("%w: the object is in an archive tier, and must be restored", ErrRejected)
)

// PartialDeleteError is the error of a Delete that removed only some of its objects.
type PartialDeleteError struct {
	Deleted map[string]bool
	Err     error // why another was not
}

func (e *PartialDeleteError) Error() string { return e.Err.Error() }
func (e *PartialDeleteError) Unwrap() error { return e.Err }

// Bucket makes one request for each call, and never retries. It is safe for
// concurrent use. If a reply tells the store's time of day, the Bucket calls ReportDate.
// While a body is on its way, it calls ReportProgress.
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

// Addressed is a Bucket that can say where it is. One store may have many addresses.
type Addressed interface{ Address() string }

// AddressOf returns a Bucket's address, or "" if it has none.
func AddressOf(b Bucket) string {
	if a, ok := b.(Addressed); ok {
		return a.Address()
	}
	return ""
}

// AddressHash returns a hash of a Bucket's address.
func AddressHash(b Bucket) string { return HashOf(AddressOf(b)) }

// HashOf returns the AddressHash of a Bucket at an address.
func HashOf(address string) string {
	sum := sha256.Sum256([]byte(address))
	return hex.EncodeToString(sum[:12])
}

// Via returns the Bucket at an address, with b's settings and credentials, if that may be another way to b. Otherwise it returns nil.
func Via(b Bucket, address string) Bucket {
	if v, ok := b.(interface{ Via(string) Bucket }); ok {
		return v.Via(address)
	}
	return nil
}

// Contains reports whether their addresses show that one Bucket is another, or a part of it.
func Contains(outer, inner Bucket) bool {
	o, known := outer.(Addressed)
	i, alsoKnown := inner.(Addressed)
	return known && alsoKnown && strings.HasPrefix(i.Address()+"/", strings.TrimSuffix(o.Address(), "/")+"/")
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
	// Version changes when the object is replaced: it is its ETag or its generation. Only a Describer gives one.
	Version string
}
