package gc

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/history"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/objstore"
)

// LooksPerRetention is how often it is worth looking at a database that is not open.
const LooksPerRetention = 56

// A round's own checkpoints leave a few small packs dead. If those called for
// another round, an idle database would never be left in peace.
const (
	litterPacks = 24
	litterBytes = 4 << 20
)

// Wanted looks at a database without opening it, and suggests whether a round
// would find anything to do.
func (c *Collector) Wanted(ctx context.Context, p Policy) (bool, error) {
	ctx = objstore.WithPriority(ctx, objstore.PriorityBackground)
	t, err := c.peek(ctx, c.id)
	if err != nil {
		return false, err
	}
	at, err := c.believe(t.Manifest, p)
	if err != nil {
		return false, err
	}
	if m := t.Manifest; p.Inspect != nil {
		p.Inspect(ctx, m.Checkpoint.Keys(pack.NewStore(c.env.StoreOf(m), c.env.Cache, m.Lineage)))
	}
	return c.findsWork(ctx, t, at, p)
}

func (c *Collector) findsWork(ctx context.Context, t history.Timeline, at moment, p Policy) (bool, error) {
	m := t.Manifest
	// Only an open database goes on with its recovery, or reports the lag of its backup.
	if m.Origin != nil || c.env.AwaitsBackup(m, at.now) || slices.ContainsFunc(m.Backups, func(p manifest.BackupPin) bool { return p.Lags(m.Archived, at.now) }) {
		return true, nil
	}
	w, err := c.plan(ctx, t, at, p)
	// A writer that crashed may have left orphans, and log that is in no checkpoint.
	return w.worthwhile || len(w.sparse) > 0 || w.flushDue || !m.Released() || m.Archived.Seq > m.Checkpoint.Commit.Seq, err
}

// peek returns the timeline of a recent manifest of some database.
func (c *Collector) peek(ctx context.Context, id base.DatabaseID) (history.Timeline, error) {
	m, err := manifest.Listed(ctx, c.env.StoreFor(id), id)
	if err != nil {
		return history.Timeline{}, err
	}
	return history.Load(ctx, pack.NewStore(c.env.StoreOf(m), c.env.Cache, m.Lineage), m)
}

// moment is when a round takes place.
type moment struct {
	now, horizon base.Timestamp
	catchingUp   bool // now is behind the clock, and well ahead of the manifest
}

// believe returns a time of day that has surely come, and the horizon that follows.
//
// If the store does not tell the time, nothing shows that our clock has not
// jumped. Belief may then gain only gradually on the time that this process has
// seen go by, which leaves days for somebody to notice.
func (c *Collector) believe(m *manifest.Manifest, p Policy) (at moment, _ error) {
	const gainPerElapsed, gainsPerRetention = 2, 28
	vouched, err := c.env.CheckClock()
	if err != nil {
		return at, err
	}
	now, wall := c.env.Clock.Now(), base.TimestampOf(c.env.Clock.Wall())
	elapsed, maxGain := now.Sub(c.believedAt), p.Retention/gainsPerRetention
	at.now = wall
	if !vouched {
		step := elapsed + min(gainPerElapsed*elapsed, maxGain)
		at.now = min(wall, base.TimestampOf(max(c.believed, m.Believed).Time().Add(step)))
	}
	c.believed, c.believedAt = at.now, now
	known := min(at.now, cmp.Or(p.Known, at.now))
	at.horizon = max(m.Horizon, m.HeldBack(base.TimestampOf(known.Time().Add(-p.Retention)), at.now))
	at.catchingUp = at.now < wall && at.now.Time().Sub(m.Believed.Time()) > 2*maxGain
	return at, nil
}

// work is what a round has to do.
type work struct {
	maintenance db.Maintenance
	worthwhile  bool // whether the maintenance would achieve enough
	sparse      []base.ObjectID
	flushDue    bool // whether a pass over the waiting writes is due
}

func (c *Collector) plan(ctx context.Context, t history.Timeline, at moment, p Policy) (w work, err error) {
	// What the new horizon expires is dropped in a later round. So no plan, however
	// stale, can leave the horizon without a checkpoint before it.
	expired := t.Expired
	w.maintenance.Horizon, w.maintenance.Believed, t = at.horizon, at.now, t.From(at.horizon)
	t.Expired = expired
	if w.maintenance.Unpin, err = c.gone(ctx, t.Manifest, p); err != nil {
		return w, err
	}
	if w.maintenance.Prune.Checkpoints, err = t.Thin(ctx, at.now, p.Retention); err != nil {
		return w, err
	}
	if err = c.scanAccounts(ctx, t, at, p, &w); err != nil {
		return w, err
	}
	if at.now != 0 { // or else it is being dismantled
		if _, w.flushDue, err = duePass(ctx, t, at.now, p.Retention); err != nil {
			return w, err
		}
	}
	if w.worthwhile = len(w.maintenance.Unpin)+len(w.maintenance.Narrow) > 0 || at.catchingUp; !w.worthwhile {
		w.worthwhile, err = leavesGarbage(ctx, t, w.maintenance.Prune.Checkpoints)
	}
	return w, err
}

// scanAccounts is the part of a plan that reads every pack's account, and the copies'.
// What it finds comes about over days, so it rests whenever it has found nothing.
func (c *Collector) scanAccounts(ctx context.Context, t history.Timeline, at moment, p Policy, w *work) (err error) {
	now := c.env.Clock.Now()
	if c.restingSince != 0 && now.Sub(c.restingSince) < p.Retention/LooksPerRetention/2 {
		return nil
	}
	c.narrow(ctx, t.Manifest, p, &w.maintenance)
	w.sparse, err = sparsePacks(ctx, t, at.now, p.Retention)
	if err == nil && len(w.sparse)+len(w.maintenance.Unpin)+len(w.maintenance.Narrow) == 0 {
		c.restingSince = now
	}
	return err
}

// leavesGarbage reports whether there would be more than litter without some checkpoints.
func leavesGarbage(ctx context.Context, t history.Timeline, dropped []ledger.Checkpoint) (bool, error) {
	needs, isDropped := t.Needs(), make(map[ledger.Number]bool)
	for _, c := range dropped {
		isDropped[c.Number] = true
	}
	needs.Checkpoints = slices.DeleteFunc(needs.Checkpoints, func(n ledger.Number) bool { return isDropped[n] })

	enough := errors.New("enough")
	var packs, bytes int64
	err := t.Garbage(ctx, needs, func(d ledger.Dead) error {
		inherited := d.ID.Epoch <= t.Manifest.Inherited() // so its row keeps a pin
		packs, bytes = packs+1, bytes+d.Bytes
		if d.IsBlob || inherited || packs > litterPacks || bytes > litterBytes {
			return enough
		}
		return nil
	}, func(base.ArchiveRef) error { return enough })
	if err == enough {
		return true, nil
	}
	return false, err
}
