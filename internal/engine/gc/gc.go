// Package gc is the garbage collector: it deletes what a database no longer needs. It
// traces no pages, since the ledger's reference counts say when each object died.
//
// A round has four steps, and may die after any of them:
//
//  1. Plan which checkpoints to drop, how far to move the horizon, and which pins to release.
//  2. Have the database put that in a manifest. What is garbage then follows from
//     that manifest and the open readers alone: see history.Needs.
//  3. Wait, for those who are still reading an earlier manifest, and delete.
//  4. Have the database take the deleted objects out of its ledger.
//
// Invariants:
//   - Nothing is deleted before a manifest has declared it dead.
//   - An object leaves the ledger only after it has been deleted.
//   - What one manifest declares dead is dead in every later one. So a collector that
//     has been replaced may go on deleting.
package gc

import (
	"context"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/blob"
	"github.com/varvedb/varve/internal/engine/checkpoint"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
)

// batchRows bounds a round's memory, and what it adds to one checkpoint.
const batchRows = 1 << 15

// Policy is what a round needs to know that the database does not.
type Policy struct {
	Retention time.Duration
	// Known, if it is not zero, is when Retention was known to hold. It may have been
	// raised since, so the horizon is counted from no later than that.
	Known base.Timestamp
	// Grace is how long an object outlives the manifest that declares it dead.
	Grace time.Duration
	// Open returns the database again, since an idle one may be closed during a round.
	Open func(context.Context) (*db.DB, error)
	// Gone returns those of some databases that no longer need their pins.
	Gone func(context.Context, []base.DatabaseID) ([]base.DatabaseID, error)
	// Inspect, if it is not nil, is shown the database's latest state by Round, and its latest checkpoint by Wanted.
	Inspect func(context.Context, db.Reader)
}

// Report is what a round has done.
type Report struct {
	Objects, Bytes int64 // deleted
	Orphans        int64 // of those objects
	Unfinished     bool  // there is more to do at once
}

// Collector collects one database, one round at a time, over any number of
// this node's tenures of it.
type Collector struct {
	env *db.Env
	id  base.DatabaseID

	// What believe last returned, and when.
	believed   base.Timestamp
	believedAt clock.Instant

	swept   wal.Epoch // our own, as it was at the last sweep
	sweptAt clock.Instant

	restingSince clock.Instant // see scanAccounts
	emptied      bool          // by Dismantle
}

// New returns a Collector. It does no I/O.
func New(env *db.Env, id base.DatabaseID) *Collector {
	return &Collector{env: env, id: id, believedAt: env.Clock.Now()}
}

// Round collects an open database. If there is little to gain it writes nothing.
func (c *Collector) Round(ctx context.Context, d *db.DB, p Policy) (Report, error) {
	at, err := c.believe(d.Manifest(), p)
	if err != nil {
		return Report{}, err
	}
	ctx = objstore.WithPriority(ctx, objstore.PriorityBackground)
	if p.Inspect != nil {
		d.Inspect(ctx, p.Inspect)
	}
	return c.round(ctx, d, at, p)
}

func (c *Collector) round(ctx context.Context, d *db.DB, at moment, p Policy) (r Report, _ error) {
	endPlanning := d.BeginMaintenance()
	defer endPlanning()
	if c.sweepIsDue(d.Manifest().Epoch, p) {
		if err := c.sweep(ctx, d, &r); err != nil {
			return r, err
		}
	}
	t, err := d.Timeline(ctx)
	if err != nil {
		return r, err
	}
	w, err := c.plan(ctx, t, at, p)
	if err == nil && w.worthwhile {
		err = carryOut(ctx, d, w.maintenance, endPlanning, p, &r)
	}
	// Sparse packs die when their pages are copied out, and go in a later round.
	for batch := range slices.Chunk(w.sparse, checkpoint.MaxEvacuations) {
		if err == nil {
			err = p.maintain(ctx, db.Maintenance{Evacuate: batch})
		}
	}
	if err == nil && w.flushDue {
		err = flushDeltas(ctx, at.now, p, &r)
	}
	return r, err
}

// carryOut must be given the tenure that the maintenance was planned in: another
// owner may since have come to rely on a checkpoint that they drop. It calls
// recorded before it waits out the grace, during which an idle database may close.
func carryOut(ctx context.Context, d *db.DB, maintenance db.Maintenance, recorded func(), p Policy, r *Report) error {
	t, needs, err := d.Maintain(ctx, maintenance)
	recorded()
	if err != nil {
		return err
	}
	if err := clock.Sleep(ctx, p.Grace); err != nil {
		return err
	}
	if err := expireHeat(ctx, d, t.Manifest, p, r); err != nil {
		return err
	}
	b := bin{log: d.Log(), policy: p, report: r}
	err = t.Garbage(ctx, needs,
		func(dead ledger.Dead) error { return b.addDead(ctx, dead) },
		func(a base.ArchiveRef) error { return b.addArchive(ctx, a) })
	if err != nil {
		return err
	}
	return b.empty(ctx)
}

// maintain does maintenance that is right in any tenure.
func (p Policy) maintain(ctx context.Context, maintenance db.Maintenance) error {
	d, err := p.Open(ctx)
	if err == nil {
		_, _, err = d.Maintain(ctx, maintenance)
	}
	return err
}

// bin gathers garbage, to delete and then forget it a batch at a time.
type bin struct {
	log     wal.Log
	policy  Policy
	report  *Report
	rows    ledger.Prune
	names   []string
	mirrors []string // which may not exist, and so are not counted
	bytes   int64
}

func (b *bin) addDead(ctx context.Context, d ledger.Dead) error {
	b.rows.Dead = append(b.rows.Dead, d)
	lineage := b.log.Lineage
	if d.IsBlob {
		return b.add(ctx, d.ID, d.Bytes, blob.Names(lineage, base.BlobRef{ID: d.ID, Bytes: d.Bytes})...)
	}
	// The ledger does not say whether a pack has a mirror, and it is free to delete what is not there.
	if lineage.Owner(d.ID) == lineage.DB {
		b.mirrors = append(b.mirrors, lineage.Mirror(d.ID))
	}
	return b.add(ctx, d.ID, d.Bytes, lineage.Pack(d.ID))
}

func (b *bin) addArchive(ctx context.Context, a base.ArchiveRef) error {
	b.rows.Archives = append(b.rows.Archives, a)
	return b.add(ctx, a.ID, a.Bytes, b.log.Lineage.Archive(a.ID))
}

func (b *bin) add(ctx context.Context, id base.ObjectID, bytes int64, names ...string) error {
	// An ancestor's object is only forgotten: it is not ours to delete.
	if b.log.Lineage.Owner(id) == b.log.Lineage.DB {
		b.names, b.bytes = append(b.names, names...), b.bytes+bytes
	}
	if max(b.rows.Len(), len(b.names)) < batchRows {
		return nil
	}
	return b.empty(ctx)
}

func (b *bin) empty(ctx context.Context) error {
	if b.rows.Len() == 0 {
		return nil
	}
	objects := len(b.names)
	b.names = append(b.names, b.mirrors...)
	if err := b.log.Store.Delete(ctx, b.names); err != nil {
		return err
	}
	b.report.Objects += int64(objects)
	b.report.Bytes += b.bytes
	err := b.policy.maintain(ctx, db.Maintenance{Prune: b.rows})
	b.rows, b.names, b.mirrors, b.bytes = ledger.Prune{}, nil, nil, 0
	return err
}
