package objstore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/varvedb/varve/internal/base"
)

const (
	// notFoundTimeout is how long a 404 may be a cached one. Only the pauses
	// between 404s count, so an outage does not use it up.
	notFoundTimeout = StaleFor
	// StaleFor is how long a listing or a read may go on missing a new object.
	StaleFor = 30 * time.Second
	// badBodyTries is how many bad bodies it takes to blame the object rather
	// than the way here.
	badBodyTries = 12
)

// Read returns part or all of an object that is known to exist. If the object
// stays missing, or its bytes stay short or keep failing check, the error is a
// *base.CorruptionError. Other failures are retried until ctx ends.
//
// check may be nil. It may be called several times, never concurrently, and its
// last call is on the bytes returned.
func (c *Client) Read(ctx context.Context, name string, r Range, check func([]byte) error) ([]byte, error) {
	return c.read(ctx, name, r, check, notFoundTimeout)
}

// Peek is Read for an object that may not exist: the first 404 is returned as
// ErrNotFound. That is only a hint, and asking may make the store cache it.
func (c *Client) Peek(ctx context.Context, name string, r Range, check func([]byte) error) ([]byte, error) {
	return c.read(ctx, name, r, check, 0)
}

func (c *Client) getRequest(ctx context.Context, name string, part Range) *request {
	r := &request{kind: kindGet, name: name, bytes: part.Length, priority: PriorityOf(ctx), hedged: true}
	r.call = func(ctx context.Context) reply {
		data, err := c.bucket.Get(ctx, name, part)
		return reply{data: data, err: err}
	}
	return r
}

func (c *Client) read(ctx context.Context, name string, part Range, check func([]byte) error, notFoundLimit time.Duration) ([]byte, error) {
	r := c.getRequest(ctx, name, part)
	if part.Offset < 0 || part.Length < 0 {
		return nil, r.describe(fmt.Errorf("%w: range %+v", ErrRejected, part))
	}
	var waited time.Duration
	defer func() {
		if waited > 0 && ctx.Err() != nil {
			c.misses.save(name, waited)
		}
	}()
	for misses, badBodies := 0, 0; ; c.count(countRetries, 1) {
		switch got := c.get(ctx, r, part); {
		case got.err == nil:
			err := checkBody(got.data, part, check)
			if err == nil {
				c.badReads.answered()
				return got.data, nil
			}
			if errors.Is(err, base.ErrNewerFormat) { // its checksum was right, so it would be the same again
				return nil, base.Unreadable(name, part.Offset, err)
			}
			c.count(countBadBodies, 1)
			c.badReads.asked()
			badBodies++
			if badBodies == badBodyTries {
				return nil, &base.CorruptionError{Object: name, Offset: part.Offset, Err: err}
			}
			c.scheduler.pause(ctx, badBodies)
		case !errors.Is(got.err, ErrNotFound) || notFoundLimit == 0:
			return nil, r.describe(got.err)
		case waited >= notFoundLimit:
			return nil, &base.CorruptionError{Object: name, Offset: part.Offset, Err: ErrNotFound}
		default:
			c.badReads.asked()
			misses++
			if misses == 1 {
				waited = c.misses.load(name)
			}
			pause := c.scheduler.pause(ctx, misses)
			if ctx.Err() == nil { // or else the pause was cut short
				waited += pause
			}
		}
		if ctx.Err() != nil {
			return nil, r.describe(r.abandoned(ctx, nil))
		}
	}
}

func checkBody(data []byte, part Range, check func([]byte) error) error {
	if part.Length > 0 && int64(len(data)) != part.Length {
		return fmt.Errorf("got %d bytes of %d", len(data), part.Length)
	}
	if check == nil {
		return nil
	}
	return check(data)
}
