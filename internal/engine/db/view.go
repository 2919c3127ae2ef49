package db

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/memtable"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/quarantine"
	"github.com/varvedb/varve/internal/engine/replay"
	"github.com/varvedb/varve/internal/objstore"
)

// viewShare is the part of the node's memtable budget that one view may hold.
const viewShare = 32

// View is the database as it was at a past moment, for reading.
//
// It is a kept checkpoint under a memtable of the log since. Log that does not
// fit in memory goes into scratch packs, which no manifest ever names. Close
// deletes them, and after a crash they are orphans.
type View struct {
	version *version
	seq     base.Seq
	scratch []string
	release func()
}

// ViewAt returns the state after exactly the commits stamped at or before a time.
// A time outside the Window is a *history.RangeError.
func (d *DB) ViewAt(ctx context.Context, at base.Timestamp, retention time.Duration) (*View, error) {
	route, release, err := d.routeTo(ctx, at, retention, nil)
	if err != nil {
		return nil, err
	}
	return d.replayView(ctx, route.From, route.Log, math.MaxInt64, release)
}

// replayView applies log to a checkpoint. It keeps the last run in memory if that takes at most keepBytes.
func (d *DB) replayView(ctx context.Context, from ledger.Checkpoint, log replay.Stretch, keepBytes int64, release func()) (*View, error) {
	v := &View{version: &version{db: d, checkpoint: from}, seq: from.Commit.Seq, release: release}
	l := &layers{active: new(layer), tree: from.Keys(d.pages)}
	err := replay.Fold(ctx, d.log, log, d.env.MemtableBytes/viewShare, func(c replay.Changes, last bool) (err error) {
		v.seq = c.Last.Seq
		if last && memtable.Cost(c.Batch) <= keepBytes {
			l.active.Apply(v.seq, c.Batch)
		} else {
			l.tree, err = v.writeScratch(ctx, l.tree, c)
		}
		return err
	})
	if err != nil {
		v.Close()
		return nil, err
	}
	v.version.layers.Store(l)
	v.version.refs.Store(1)
	return v, nil
}

func (v *View) writeScratch(ctx context.Context, onto quarantine.Tree, c replay.Changes) (quarantine.Tree, error) {
	d := v.version.db
	ctx = objstore.WithPriority(ctx, objstore.PriorityCheckpoint)
	w := d.pages.NewWriter(ctx, func() base.ObjectID {
		id := d.newID()
		v.scratch = append(v.scratch, d.log.Lineage.Pack(id))
		return id
	}, cmp.Or(d.opts.Sizes.PackBytes, pack.DefaultBytes))
	defer w.Close()
	// No other build will read these pages, so they may use any format.
	next, _, err := onto.Apply(ctx, w, quarantine.Change{Batch: c.Batch, Shape: d.replaySizes().Shape, MayQuarantine: true})
	if err != nil {
		return onto, err
	}
	w.Flush()
	return next, w.Wait()
}

// Snapshot returns a reader of the view.
func (v *View) Snapshot() (*Snapshot, error) {
	if !v.version.tryRef() {
		return nil, base.ErrSnapshotExpired
	}
	return &Snapshot{version: v.version, seq: v.seq}, nil
}

// Close cuts off the view's snapshots, and lets go of all that it holds.
func (v *View) Close() {
	d := v.version.db
	v.version.layers.Store(nil)
	v.release()
	if len(v.scratch) > 0 {
		// If this fails, the sweep of orphans finds them when the epoch has ended.
		go d.log.Store.Delete(objstore.WithPriority(d.ctx, objstore.PriorityBackground), v.scratch)
	}
}
