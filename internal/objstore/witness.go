package objstore

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
)

// Witness returns the store's clock, as its dates tell it.
func (c *Client) Witness() *clock.Witness { return c.witness }

type dateWantedKey struct{}

func (c *Client) newWitness() *clock.Witness {
	return &clock.Witness{Resolution: time.Second, Read: func(ctx context.Context) (clock.Instant, error) {
		told := new(atomic.Int64)
		err := c.askRoughTime(context.WithValue(ctx, dateWantedKey{}, told))
		return clock.Instant(told.Load()), err
	}}
}

// overhearDate lets every reply, and not only those to the witness's questions, begin the timing of a lease.
func (c *Client) overhearDate(ctx context.Context, span clock.Span, sent clock.Instant) {
	date := span.Earliest
	c.witness.Coarsen(span.Length)
	c.witness.Overhear(sent, clock.Instant(date.UnixNano()), c.clock.Now())
	if told, ok := ctx.Value(dateWantedKey{}).(*atomic.Int64); ok {
		told.Store(date.UnixNano())
	}
}
