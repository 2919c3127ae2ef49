package objstore

import (
	"context"
	"sync/atomic"

	"github.com/varvedb/varve/internal/base/clock"
)

// Witness returns the store's clock, as its dates tell it.
func (c *Client) Witness() *clock.Witness { return c.witness }

// SetLastingName changes Config.LastingName.
func (c *Client) SetLastingName(name string) { c.lastingName.Store(&name) }

type dateWantedKey struct{}

func (c *Client) readStoresClock(ctx context.Context) (clock.Told, error) {
	told := new(atomic.Pointer[clock.Told])
	told.Store(new(clock.Told))
	// S3 dates an error only to two seconds, which is a whole lease. So there the question is a read that succeeds.
	name, part := clockName, Range{}
	if lasting := *c.lastingName.Load(); lasting != "" && c.clock.BestDated() == clock.SuccessfulRead {
		name, part = lasting, Range{Length: 1}
	}
	err := c.askTimeByReading(context.WithValue(ctx, dateWantedKey{}, told), name, part)
	return *told.Load(), err
}

// overhearDate lets every reply, and not only those to the witness's questions, begin the timing of a lease.
func (c *Client) overhearDate(ctx context.Context, span clock.Span, sent clock.Instant) {
	told := clock.Told{At: clock.Instant(span.Earliest.UnixNano()), Resolution: span.Length}
	c.witness.Overhear(sent, told, c.clock.Now())
	if wanted, ok := ctx.Value(dateWantedKey{}).(*atomic.Pointer[clock.Told]); ok {
		wanted.Store(new(told))
	}
}
