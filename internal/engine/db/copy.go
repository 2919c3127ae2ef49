package db

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	clusterversion "github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/checkpoint"
	"github.com/varvedb/varve/internal/engine/history"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/replay"
	"github.com/varvedb/varve/internal/engine/wal"
)

// A copy is a new database that shares this one's objects. It is pinned here
// first, and exists only once its first manifest does, which is the last step.
// After an error the pin may remain: see Maintenance.Unpin.

// A restore may take as much memory again as the node's memtables, in two runs:
// most of its time goes on rewriting pages, which it does once for each run. Small
// restores take less, so that they need not wait for a large one.
const (
	memoryPerLogByte = 8
	minRestoreBytes  = 32 << 20
)

func (e *Env) restoreRunBytes(log replay.Stretch) int64 {
	return min(minRestoreBytes+memoryPerLogByte*log.Bytes(), e.MemtableBytes) / 2
}

// Branch makes id a copy of every commit acknowledged so far, and returns the
// last commit in it. It reads nothing: the copy starts from the same checkpoint
// and archives as a successor would.
func (d *DB) Branch(ctx context.Context, id base.DatabaseID) (base.Commit, error) {
	if err := d.Stuck(); err != nil {
		return base.Commit{}, err // the branch would be stuck too, and hold as much memory again
	}
	m, err := d.pin(ctx, id, func(m *manifest.Manifest) (manifest.Hold, bool) {
		hasRoom := len(m.Pins) < manifest.MaxPins || d.foldsPins() && len(m.PinsOn(m.Checkpoint.Number)) > 0
		return manifest.Hold{
			Checkpoint: m.Checkpoint.Number, Through: history.Covering(m),
			After: m.Checkpoint.Commit.Seq, Last: m.Archived.Seq,
		}, hasRoom
	})
	if err != nil {
		return base.Commit{}, err
	} else if m == nil {
		return base.Commit{}, fmt.Errorf("%w: a database cannot be branched while its copies pin %d of its checkpoints (before varve upgrade, while "+
			"it has so many copies), counting dropped ones until their retention ends; it can still be restored", base.ErrTooLarge, manifest.MaxPins)
	}
	first := d.firstOfCopy(id)
	first.Checkpoint, first.Archives, first.Archived, first.Horizon = m.Checkpoint, m.Archives, m.Archived, m.Archived.Time
	first.Doubts = d.doubtsOfCopy(first.Archived)
	return first.Archived, manifest.Start(ctx, d.env.StoreFor(id), d.env.Clock, first)
}

// Progress is told how many commits a restore has replayed, of about how many.
type Progress func(done, total uint64)

// Restore makes id a copy of exactly the commits stamped at or before a time, and
// returns the last of them. A time outside the Window is a *history.RangeError.
func (d *DB) Restore(ctx context.Context, id base.DatabaseID, at base.Timestamp, retention time.Duration, progress Progress) (base.Commit, error) {
	first := d.firstOfCopy(id)
	newID := objectIDs(first.Epoch)
	replayAvoiding := func(packs []base.ObjectID) error {
		route, release, err := d.routeTo(ctx, at, retention, packs)
		if err != nil {
			return err
		}
		defer release()
		if _, err := d.pin(ctx, id, func(*manifest.Manifest) (manifest.Hold, bool) { return route.Keeps, true }); err != nil {
			return err
		}
		first.Checkpoint, err = d.env.replayInto(ctx, d.log, d.replaySizes(), first, newID, route, progress)
		return d.unlessReplaced(ctx, err)
	}
	detours, err := d.detours(ctx, at, retention)
	for _, avoid := range detours { // a long way round needs objects that a shorter one may not
		if err = replayAvoiding(avoid); !base.IsCorruption(err) || len(avoid) == 0 {
			break
		}
		d.logger.Warn("a restore cannot make the corrupt pages anew, so the copy may share them", "err", err)
	}
	if err != nil {
		return base.Commit{}, err
	}
	first.Archived, first.Horizon = first.Checkpoint.Commit, first.Checkpoint.Commit.Time
	first.Doubts = d.doubtsOfCopy(first.Archived)
	return first.Archived, manifest.Start(ctx, d.env.StoreFor(id), d.env.Clock, first)
}

// objectIDs returns a source of the IDs of an epoch.
func objectIDs(epoch base.Epoch) func() base.ObjectID {
	last := base.ObjectID{Epoch: epoch}
	return func() base.ObjectID {
		last.Number++
		return last
	}
}

// replayInto follows a route through a log with checkpoints that belong to a copy, and returns the last.
func (e *Env) replayInto(ctx context.Context, log wal.Log, sizes checkpoint.Sizes, first manifest.Manifest, newID func() base.ObjectID,
	route history.Route, progress Progress,
) (ledger.Checkpoint, error) {
	state, total := route.From, route.Log.Commits()
	progress(0, total)
	runBytes := e.restoreRunBytes(route.Log)

	pages := pack.NewStore(e.StoreOf(&first), e.Cache, first.Lineage)
	sizes.OpenLeafBytes = runBytes * 2 / 5 // more only on a node with memory to spare
	err := e.fold(ctx, log, route.Log, runBytes, func(ctx context.Context, c replay.Changes, _ bool) error {
		in := checkpoint.Input{Commit: c.Last, Changes: c.Batch, Blobs: c.Blobs, Sizes: sizes}
		in.MayQuarantine, in.Mirroring = e.Version.Active(clusterversion.Quarantine), e.mirroring(first.DB)
		next, err := checkpoint.Write(ctx, pages, newID, state, in)
		if err == nil {
			state = next
			progress(uint64(c.Last.Seq-route.From.Commit.Seq), total)
		}
		return err
	})
	return state, err
}

// replaySizes are for replaying the log, which somebody is waiting for.
func (d *DB) replaySizes() checkpoint.Sizes {
	return replaySizes(d.opts.Sizes, d.Active(clusterversion.BufferedBlobs))
}

func replaySizes(sizes checkpoint.Sizes, buffersBlobs bool) checkpoint.Sizes {
	sizes.BuffersBlobs = buffersBlobs
	sizes.Lazy, sizes.Workers = true, 1+runtime.GOMAXPROCS(0)/2
	return sizes
}

// firstOfCopy begins a copy's first manifest. Its epoch is above any that it can
// share, which is how the owner of each object is told.
func (d *DB) firstOfCopy(id base.DatabaseID) manifest.Manifest {
	ancestors := append(slices.Clip(d.log.Lineage.Ancestors), layout.Ancestor{DB: d.ID(), Through: d.epoch})
	return manifest.Manifest{Lineage: layout.Lineage{DB: id, Ancestors: ancestors}, Epoch: d.epoch + 1}
}

// pin creates a manifest that archives all that is durable and keeps a hold for another database, in place
// of any that it had. It returns that manifest, or nil if admit has refused the hold.
func (d *DB) pin(ctx context.Context, id base.DatabaseID, admit func(*manifest.Manifest) (_ manifest.Hold, ok bool)) (*manifest.Manifest, error) {
	if d.Fetching() != nil {
		return nil, ErrRecovering
	}
	var pinned *manifest.Manifest
	err := d.detach(ctx, func() error {
		return d.archiver.merge(func(m *manifest.Manifest) {
			m.Pins = slices.DeleteFunc(m.Pins, func(p manifest.Pin) bool { return p.For == id })
			if len(m.Pins) >= d.opts.FoldPinsAt && d.foldsPins() {
				m.FoldPins()
			}
			if hold, ok := admit(m); ok {
				m.Pins, pinned = append(m.Pins, manifest.Pin{For: id, Hold: hold}), m
			}
		})
	})
	if err != nil {
		return nil, err
	}
	return pinned, nil
}

func (d *DB) foldsPins() bool { return d.Active(clusterversion.Release050) }
