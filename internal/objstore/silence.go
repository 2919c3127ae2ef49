package objstore

import (
	"sync/atomic"
	"time"
)

// silence notes the first request that was sent since the store last answered any.
type silence struct {
	start time.Time
	since atomic.Int64 // after start, plus one; zero if there is none
}

func (s *silence) now() int64 { return int64(time.Since(s.start)) + 1 }
func (s *silence) asked()     { s.since.CompareAndSwap(0, s.now()) }
func (s *silence) answered()  { s.since.Store(0) }

// Silence returns for how long the store has been asked without answering
// anything, for any tenant. A request that was given up counts until the next answer.
func (c *Client) Silence() time.Duration { return c.silence.length() }

// TakeCreateTime returns how long the last write of a log took, or zero if there has been none since the last call.
func (c *Client) TakeCreateTime() time.Duration { return time.Duration(c.scheduler.lastCreate.Swap(0)) }

// WriteStall is Silence for creates alone, except that a rejection does not end it.
func (c *Client) WriteStall() time.Duration { return c.writeStall.length() }

// ReadStall is WriteStall for reads. It also counts the time since a read met a bad body, or a 404
// for an object that must exist, if no read has succeeded since.
func (c *Client) ReadStall() time.Duration { return max(c.readStall.length(), c.badReads.length()) }

// ThrottledWithin reports whether the store has throttled any request in the last d.
func (c *Client) ThrottledWithin(d time.Duration) bool {
	at := c.throttledAt.Load()
	return at != nil && time.Since(*at) < d
}

func (s *silence) length() time.Duration {
	if since := s.since.Load(); since != 0 {
		return time.Duration(s.now() - since)
	}
	return 0
}
