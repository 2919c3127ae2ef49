package objstore

import (
	"context"
	"errors"
	"time"
)

// fallbackLimit is how long a read waits for the other store before it asks its own again, which may have the object by then.
const fallbackLimit = time.Minute

// A Fallback says where else an object is stored, or returns a nil Client.
type Fallback func(ctx context.Context, name string) (_ *Client, nameThere string, _ error)

// WithFallback returns a view whose reads turn to another store after a 404. An object counts as missing
// only for as long as both stores say so: an outage of the other one is never taken for corruption.
func (c *Client) WithFallback(f Fallback) *Client {
	view := *c
	view.fallback = f
	return &view
}

// get is persist for a GET, with the fallback.
func (c *Client) get(ctx context.Context, r *request, part Range) reply {
	for {
		got := c.persist(ctx, r)
		if c.fallback == nil || !errors.Is(got.err, ErrNotFound) {
			return got
		}
		other, name, err := c.fallback(ctx, r.name)
		if err != nil {
			return reply{err: err}
		} else if other == nil {
			return got
		}
		limited, cancel := context.WithTimeout(ctx, fallbackLimit)
		got = other.persist(limited, other.getRequest(limited, name, part))
		timedOut := got.err != nil && limited.Err() != nil && ctx.Err() == nil
		cancel()
		if !timedOut {
			return got
		}
	}
}
