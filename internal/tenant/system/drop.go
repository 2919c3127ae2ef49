package system

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
)

// dropLimit is how long a drop is taken to have lasted if its end is never recorded. It
// covers a failover, the wait for a node that does not hear, and the skew of two clocks.
const dropLimit = 5 * time.Minute

// lateLimit is how long a change that takes a name away may have been on its way. The rest of dropLimit is for it to be heard.
const lateLimit = 2 * time.Minute

// checkDates refuses a change that takes a name away, if it was dated long ago. The database may have gone
// on committing under that name, and both its retention and the record of the name are counted from those dates.
func (c Change) checkDates(now time.Time) error {
	oldest := base.TimestampOf(now.Add(-lateLimit))
	for _, d := range c.Unlink {
		if slices.ContainsFunc(c.Bury, func(t Tombstone) bool { return t.Database == d && t.Dropped != 0 && t.Dropped < oldest }) ||
			slices.ContainsFunc(c.Record, func(f Former) bool { return f.Database == d && f.Until.Time().Add(-dropLimit).Before(oldest.Time()) }) {
			return fmt.Errorf("%w: the change to %q was held up for over %v, or a node's clock is wrong", base.ErrNotCommitted, d.Name, lateLimit)
		}
	}
	return nil
}

// Dropping returns the tombstone of a database whose drop begins now. Update records its end.
func Dropping(d Database, now time.Time) Tombstone {
	return Tombstone{Database: d, Dropped: base.TimestampOf(now), Until: base.TimestampOf(now.Add(dropLimit))}
}

// WasReplaced reports whether a database is dropped, and its name is known to have had its next holder before that drop ended.
func (s *State) WasReplaced(f Former) bool {
	t, _ := s.Tombstone(f.ID)
	ended := t.Until.Time().Sub(t.Dropped.Time()) < lateLimit
	return s.IsDropped(f.ID) && t.Database == f.Database && ended && f.Turn > 0 && t.Dropped <= f.Succeeded && f.Succeeded < t.Until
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

// Latest is Now for a date that must not be early, even if the node's clock is in doubt.
func (c *Cache) Latest() time.Time { return clock.Latest(c.clock) }

// endDrops records that drops have been heard everywhere. If it fails, their bounds stand.
func (c *Cache) endDrops(ctx context.Context, dropped []Tombstone) {
	ended := slices.Clone(dropped)
	for i := range ended {
		ended[i].Until = base.TimestampOf(c.Latest())
	}
	c.Apply(ctx, Change{Exhume: dropped, Bury: ended})
}
