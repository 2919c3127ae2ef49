package objstore

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
)

// A store can stop being atomic under a running node, as MinIO does when it gets a second pool. So a node that
// is writing races the creates of one more name each minute, and a node that writes nothing spends nothing.
//
// Only two winners of one name count against the store. An outage gives fewer answers, never more winners.
// It takes two such names to prove the fault, since a node whose clock is far ahead may delete one as litter in mid-race.

const (
	// reprobeEvery makes the races cost a node that always writes about $2 a month, at S3's prices.
	reprobeEvery = time.Minute
	// confirmingProbes is how many probes follow a name that had two winners, in search of a second.
	confirmingProbes = 16
)

// atomicity is what all the views of a Client know of whether the store is still atomic.
type atomicity struct {
	created   chan struct{} // holds a token if a create has been sent since the last race began
	disproved atomic.Bool
}

// admit comes before each try of a create. Callers take its error for an outage's.
func (a *atomicity) admit(name string) error {
	if a.disproved.Load() {
		return ErrNotAtomic
	}
	if !strings.HasPrefix(name, probePrefix) {
		select {
		case a.created <- struct{}{}:
		default:
		}
	}
	return nil
}

// NotAtomic reports whether WatchAtomicity has stopped the Client's creates.
func (c *Client) NotAtomic() bool { return c.atomicity.disproved.Load() }

// WatchAtomicity returns when ctx ends, or with ErrNotAtomic once it has proved that. The Client then sends no create
// ever again: a store that lets two win only now and then would soon pass a probe, so passing cannot show that it is repaired.
func (c *Client) WatchAtomicity(ctx context.Context) error {
	for doubleWins := 0; doubleWins < 2; {
		if err := clock.Sleep(ctx, reprobeEvery); err != nil {
			return err
		}
		select {
		case <-c.atomicity.created:
		case <-ctx.Done():
			return ctx.Err()
		}
		doubleWins = c.countDoubleWins(ctx, 1)
		for i := 0; i < confirmingProbes && doubleWins == 1; i++ {
			doubleWins += c.countDoubleWins(ctx, probeNames)
		}
	}
	c.atomicity.disproved.Store(true)
	return ErrNotAtomic
}

// countDoubleWins races some names, and returns how many of them had more than one winner.
func (c *Client) countDoubleWins(ctx context.Context, names int) int {
	ctx, cancel := context.WithTimeout(ctx, reprobeEvery)
	defer cancel()
	races, _ := c.unwatched().probe(ctx, names) // a failure proves nothing
	return len(slices.DeleteFunc(races, func(r race) bool { return r.won < 2 }))
}
