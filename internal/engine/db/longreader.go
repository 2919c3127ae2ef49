package db

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync/atomic"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/history"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/replay"
)

// A reader must never hold up writers, so a node takes the memtables of old versions back when it needs the
// memory. A long reader, such as a dump, outlasts that. Its version still holds the checkpoint under those
// memtables and the archived log after it, so the reader replays that log, once, into scratch packs. From then on
// it holds next to no memory, and nothing but the end of the database's tenure can end it.

const (
	// concurrentRebuilds bounds a database's replays for long readers, which share the node's budget with others: see fold.
	concurrentRebuilds = 2
	// rebuiltMemtableBytes is the most log that a long reader keeps in memory rather than write to scratch packs.
	rebuiltMemtableBytes = 64 << 10
)

// longReader is the part of a Snapshot that lets it outlast its version's memtables.
type longReader struct {
	rebuilt atomic.Pointer[View] // nil until it is needed
	turn    atomic.Pointer[chan struct{}]
}

// rebuild returns the snapshot's state from the store, now that its memtables are gone.
func (s *Snapshot) rebuild(ctx context.Context) (*View, error) {
	d := s.version.db
	defer base.Stall(ctx)()
	s.turn.CompareAndSwap(nil, new(make(chan struct{}, 1)))
	for _, turns := range []chan struct{}{*s.turn.Load(), d.rebuildTurns} {
		if err := d.env.awaitRebuildTurn(ctx, turns); err != nil {
			return nil, err
		}
		defer func() { <-turns }()
	}
	if view := s.rebuilt.Load(); view != nil {
		return view, nil
	}
	if err := d.WaitVisible(ctx, s.seq); err != nil {
		return nil, cmp.Or(d.Err(), context.Cause(ctx))
	}
	log, err := d.archivedLog(ctx, s.version.checkpoint.Commit, s.seq)
	if err != nil {
		return nil, err
	}
	view, err := d.replayView(ctx, s.version.checkpoint, log, rebuiltMemtableBytes, func() {})
	if err != nil {
		return nil, err
	}
	if view.seq != s.seq {
		view.Close()
		return nil, d.log.Corrupted(view.seq+1, errors.New("missing from the archives"))
	}
	s.rebuilt.Store(view)
	if s.closed.Load() {
		s.longReader.close()
		return nil, base.ErrSnapshotExpired
	}
	return view, nil
}

// awaitRebuildTurn passes on the progress of the replays ahead of it as that of its own
// stall. So its caller's timeout for the store runs out only if the queue stands still.
func (e *Env) awaitRebuildTurn(ctx context.Context, turns chan struct{}) error {
	for {
		select {
		case turns <- struct{}{}:
			return nil
		case <-*e.viewProgress.Load():
			base.Stall(ctx)()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// noteViewProgress says that some log has been read from the store, and replayed.
func (e *Env) noteViewProgress() { close(*e.viewProgress.Swap(new(make(chan struct{})))) }

func (r *longReader) close() {
	if view := r.rebuilt.Swap(nil); view != nil {
		view.Close()
	}
}

// archivedLog returns the log after one commit and up to another, which must be durable. The caller has a hold on it.
func (d *DB) archivedLog(ctx context.Context, after base.Commit, last base.Seq) (replay.Stretch, error) {
	log := replay.Stretch{After: after, Until: math.MaxInt64, Last: last}
	if last == after.Seq {
		return log, nil
	}
	if d.chain.Current().Archived.Seq < last {
		if err := d.detach(ctx, func() error { return d.archiver.merge(nil) }); err != nil {
			return log, err
		}
	}
	err := d.holds.whileChoosing(ctx, func() error {
		m := d.chain.Current()
		timeline := history.Timeline{Manifest: m, Ledger: ledger.Open(d.pages, m.Checkpoint)}
		return timeline.Log(ctx, after.Seq, func(a base.ArchiveRef) error {
			log.Archives = append(log.Archives, a)
			if a.Last.Seq >= last {
				return ledger.ErrStop
			}
			return nil
		})
	})
	return log, d.unlessReplaced(ctx, err)
}
