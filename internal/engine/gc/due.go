package gc

import (
	"cmp"
	"context"
	"sort"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/objstore"
)

// Due looks at a database without opening it, and returns when Wanted will first be true if nobody uses it meanwhile,
// and the number of the manifest that it went by. It returns zero if it cannot tell: a pin may be released at any time, and a clock that
// the store does not vouch for is believed only by a collector that keeps watching it.
//
// Invariant: the time is at most a retention period away. No commit that is made after the look
// expires sooner than that, so none is kept too long, even if nobody hears that it was made.
func (c *Collector) Due(ctx context.Context, p Policy) (_ base.Timestamp, manifest uint64, _ error) {
	if vouched, err := c.env.CheckClock(); !vouched {
		return 0, 0, err
	}
	ctx, now := objstore.WithPriority(ctx, objstore.PriorityBackground), c.env.Clock.Wall()
	t, err := c.peek(ctx, c.id)
	if err != nil || len(t.Manifest.Pins) > 0 {
		return 0, 0, err
	}
	after := func(looks int) base.Timestamp {
		return base.TimestampOf(now.Add(p.Retention / LooksPerRetention * time.Duration(looks)))
	}
	looks := sort.Search(LooksPerRetention, func(looks int) bool {
		at := moment{now: after(looks), horizon: max(t.Manifest.Horizon, after(looks-LooksPerRetention))}
		wanted, failure := New(c.env, c.id).findsWork(ctx, t, at, p)
		err = cmp.Or(err, failure)
		return wanted
	})
	return after(looks), t.Manifest.Number, err
}
