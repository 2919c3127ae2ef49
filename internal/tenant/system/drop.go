package system

import (
	"context"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
)

// dropLimit is how long a drop is taken to have lasted if its end is never recorded. It
// covers a failover, the wait for a node that does not hear, and the skew of two clocks.
const dropLimit = 5 * time.Minute

// Dropping returns the tombstone of a database whose drop begins now. Update records its end.
func Dropping(d Database, now time.Time) Tombstone {
	return Tombstone{Database: d, Dropped: base.TimestampOf(now), Until: base.TimestampOf(now.Add(dropLimit))}
}

// AwaitDrops returns when every node has heard of each drop of a name that has
// been made. Whoever made one may still be waiting, or have been cut short.
func (c *Cache) AwaitDrops(ctx context.Context, name string) error {
	now := base.TimestampOf(c.clock.Wall())
	if !slices.ContainsFunc(c.Last().DroppedAs(name), func(t Tombstone) bool { return t.Until > now }) {
		return nil
	}
	return c.Apply(ctx, Change{Await: true})
}

// endDrops records that drops have been heard everywhere. If it fails, their bounds stand.
func (c *Cache) endDrops(ctx context.Context, dropped []Tombstone) {
	ended := slices.Clone(dropped)
	for i := range ended {
		ended[i].Until = base.TimestampOf(c.clock.Wall())
	}
	c.Apply(ctx, Change{Exhume: dropped, Bury: ended})
}
