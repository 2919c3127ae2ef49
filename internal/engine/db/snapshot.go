package db

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/memtable"
	"github.com/varvedb/varve/internal/engine/quarantine"
)

// layer is a memtable, with what the database needs to know of it.
type layer struct {
	memtable.Table
	checkpointed atomic.Bool

	// Guarded by DB.mu.
	firstAt clock.Instant // of its first commit; zero if it has none
	charged int64         // to the database's room
}

// layers is everything that a read may need, newest first.
type layers struct {
	active *layer
	frozen *layer // on its way into the tree, or nil
	tree   quarantine.Tree
}

func (l *layers) fromMemory(key []byte, seq base.Seq) (_ kv.Value, decided bool) {
	if value, decided := l.active.Get(key, seq); decided || l.frozen == nil {
		return value, decided
	}
	return l.frozen.Get(key, seq)
}

// version is one arrangement of layers. Freezing a memtable or finishing a
// checkpoint makes a new one, and snapshots go on reading the one they have.
type version struct {
	db         *DB                    // nil if there is no writer here
	replica    *Replica               // nil unless it is one's
	hits       *memtableHits          // likewise
	checkpoint ledger.Checkpoint      // whose tree is under the memtables
	layers     atomic.Pointer[layers] // nil once unused, or once the memory has been taken back
	refs       atomic.Int64           // snapshots, and one for being current
	last       base.Seq               // the last commit that a snapshot of it can see, once it is superseded; guarded by Env.mu
}

func (v *version) tryRef() bool {
	for n := v.refs.Load(); n > 0; n = v.refs.Load() {
		if v.refs.CompareAndSwap(n, n+1) {
			return true
		}
	}
	return false
}

func (v *version) unref() {
	if v.refs.Add(-1) == 0 {
		v.layers.Store(nil)
	}
}

// installLocked makes a new version current.
func (d *DB) installLocked(checkpoint ledger.Checkpoint, l *layers) {
	v := &version{db: d, checkpoint: checkpoint, last: math.MaxUint64}
	v.layers.Store(l)
	v.refs.Store(1)
	d.current.Store(v)
}

// Snapshot is the database as of one commit. It takes no locks, and is safe for
// concurrent use. What it returns is current only if Confirm says so afterwards.
type Snapshot struct {
	version *version
	seq     base.Seq
	closed  atomic.Bool
	// explains is whether corrupt pages are named and recorded. Those of the past are not.
	explains bool
	// lasts is whether it outlasts its memtables. If not, it then fails with base.ErrSnapshotExpired.
	lasts bool
	longReader
}

// Snapshot returns the visible state, which includes every acknowledged commit.
// It can be read for as long as the database is open, however short of memory the node becomes.
func (d *DB) Snapshot() (*Snapshot, error) {
	s, err := d.LatestUpTo(0)
	if err == nil {
		s.lasts = true
	}
	return s, err
}

// Latest also includes commits that have their place in the log but are not yet
// visible, and may never be. It expires if the node needs its memory.
func (d *DB) Latest() (*Snapshot, error) { return d.LatestUpTo(math.MaxUint64) }

// LatestUpTo is Latest without the commits after limit, unless they are visible.
func (d *DB) LatestUpTo(limit base.Seq) (*Snapshot, error) {
	d.warmer.inUse.notify()
	return d.currentSnapshot(limit)
}

func (d *DB) currentSnapshot(limit base.Seq) (*Snapshot, error) {
	for d.Err() == nil {
		// In this order: a version is installed before any commit goes into it,
		// so it holds seq, unless a checkpoint has overtaken us in between.
		seq := d.latestSeq(limit)
		if v := d.current.Load(); v.checkpoint.Commit.Seq <= seq && v.tryRef() {
			return &Snapshot{version: v, seq: seq, explains: true}, nil
		}
	}
	return nil, d.Err()
}

// Reach returns the commit that LatestUpTo would stop at, and whether MoveTo can take the snapshot there.
func (s *Snapshot) Reach(limit base.Seq) (_ base.Seq, ok bool) {
	d := s.version.db
	seq := d.latestSeq(limit)
	return seq, d.current.Load() == s.version && seq >= s.seq && !s.lasts && d.Err() == nil
}

// MoveTo saves taking a new snapshot and closing this one. Reach must have allowed it, and no read may be running.
func (s *Snapshot) MoveTo(seq base.Seq) { s.seq = seq }

// MoveBack is MoveTo for an earlier commit. It reports false if a checkpoint has come since.
func (s *Snapshot) MoveBack(seq base.Seq) bool {
	if seq < s.version.checkpoint.Commit.Seq {
		return false
	}
	s.seq = seq
	return true
}

func (d *DB) latestSeq(limit base.Seq) base.Seq {
	return min(base.Seq(d.applied.Load()), max(limit, d.Visible()))
}

// MakeLasting has a snapshot from Latest outlast its memtables, as one from Snapshot does. It may have expired already, but no read may be running.
func (s *Snapshot) MakeLasting() { s.lasts = true }

// Lasts reports whether the snapshot outlasts its memtables.
func (s *Snapshot) Lasts() bool { return s.lasts }

// Seq returns the last commit that the snapshot includes.
func (s *Snapshot) Seq() base.Seq { return s.seq }

// Close releases the snapshot. It may be called more than once.
func (s *Snapshot) Close() {
	if s.closed.CompareAndSwap(false, true) {
		s.longReader.close()
		s.version.unref()
	}
}

func (s *Snapshot) layers(ctx context.Context) (*layers, error) {
	if l := s.version.layers.Load(); l != nil {
		return l, nil
	}
	if s.version.db == nil {
		return nil, s.explain(ctx, base.ErrSnapshotExpired)
	}
	if err := s.version.db.Err(); err != nil || !s.lasts || s.closed.Load() {
		return nil, cmp.Or(err, base.ErrSnapshotExpired)
	}
	view := s.rebuilt.Load()
	if view == nil {
		var err error
		if view, err = s.rebuild(ctx); err != nil {
			return nil, err
		}
	}
	if l := view.version.layers.Load(); l != nil {
		return l, nil
	}
	return nil, base.ErrSnapshotExpired
}

// reads reports whether l is still what the snapshot is made of.
func (s *Snapshot) reads(l *layers) bool {
	if s.version.layers.Load() == l {
		return true
	}
	view := s.rebuilt.Load()
	return view != nil && view.version.layers.Load() == l && s.version.db.Err() == nil
}

// Get returns key's value, or nil if it has none.
func (s *Snapshot) Get(ctx context.Context, key []byte) (kv.Value, error) {
	l, err := s.layers(ctx)
	if err != nil || len(key) == 0 {
		return nil, err
	}
	if value, decided := l.fromMemory(key, s.seq); decided {
		s.version.hits.note(key)
		return value, nil
	}
	value, err := l.tree.Get(ctx, key)
	return value, s.explain(ctx, err)
}

// GetCached is Get if that needs only what is in memory, and succeeds. It spares the caller the preparations for a wait.
func (s *Snapshot) GetCached(key []byte) (_ kv.Value, ok bool) {
	l := s.version.layers.Load()
	if l == nil || len(key) == 0 {
		return nil, false
	}
	if value, decided := l.fromMemory(key, s.seq); decided {
		s.version.hits.note(key)
		return value, true
	}
	return l.tree.GetCached(key)
}

// Scan returns the keys in span. Close the iterator before the snapshot.
func (s *Snapshot) Scan(ctx context.Context, span kv.Span, dir kv.Direction) kv.Iterator {
	return s.ScanWitnessed(ctx, span, dir, nil)
}

// Witness is for ScanWitnessed.
type Witness = memtable.Witness

// ScanWitnessed is Scan before a witness, which hears at least of every change that is not yet visible: those are all in memtables.
func (s *Snapshot) ScanWitnessed(ctx context.Context, span kv.Span, dir kv.Direction, w *Witness) kv.Iterator {
	it := &iterator{snapshot: s, ctx: ctx, span: span, dir: dir, witness: w}
	it.open()
	return it
}

// iterator lets go of its snapshot's memtables when the snapshot does, and goes on from the store if that lasts.
type iterator struct {
	kv.Iterator
	snapshot *Snapshot
	ctx      context.Context
	span     kv.Span
	dir      kv.Direction
	layers   *layers // that it is reading; nil once it has ended
	atKey    bool
	witness  *Witness
}

func (it *iterator) open() {
	l, err := it.snapshot.layers(it.ctx)
	it.layers, it.atKey = l, false
	if err != nil {
		it.Iterator = kv.Failed(err)
		return
	}
	scan := func(span kv.Span, dir kv.Direction) kv.Iterator { return l.tree.Scan(it.ctx, span, dir) }
	if l.frozen != nil {
		scan = l.frozen.Over(scan, it.snapshot.seq, it.witness)
	}
	it.Iterator = l.active.Over(scan, it.snapshot.seq, it.witness)(it.span, it.dir)
}

// reopen goes on after the current key.
func (it *iterator) reopen() {
	switch {
	case !it.atKey:
	case it.dir == kv.Ascending:
		it.span.Start = kv.Successor(it.Key())
	default:
		it.span.End = bytes.Clone(it.Key())
	}
	it.Close()
	it.open()
}

func (it *iterator) Next() bool {
	if it.layers != nil && !it.snapshot.reads(it.layers) {
		it.reopen()
	}
	it.atKey = it.Iterator.Next()
	if it.atKey {
		return true
	}
	it.layers = nil
	if err := it.Err(); base.IsCorruption(err) {
		it.Close()
		it.Iterator = kv.Failed(it.snapshot.explain(it.ctx, err))
	}
	return false
}

// Following implements kv.Batcher.
func (it *iterator) Following(dst []kv.Write, limit []byte) []kv.Write {
	return kv.Following(it.Iterator, dst, limit)
}

// Prefetch loads what Get will need for these keys, all at once.
func (s *Snapshot) Prefetch(ctx context.Context, keys [][]byte) error {
	l, err := s.layers(ctx)
	if err != nil {
		return err
	}
	return l.tree.Prefetch(ctx, slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool {
		_, decided := l.fromMemory(key, s.seq)
		return decided
	}))
}

// Estimate returns roughly how many keys are in span and their size, without a
// scan. A key that was rewritten since the last checkpoint counts twice.
func (s *Snapshot) Estimate(ctx context.Context, span kv.Span) (keys, bytes int64, err error) {
	if s.lasts && s.version.layers.Load() == nil { // an estimate is not worth a replay
		return s.version.checkpoint.Keys(s.version.db.pages).Estimate(ctx, span)
	}
	l, err := s.layers(ctx)
	if err != nil {
		return 0, 0, err
	}
	keys, bytes, err = l.tree.Estimate(ctx, span)
	for _, table := range []*layer{l.active, l.frozen} {
		if table != nil {
			k, b := table.Estimate(span, s.seq)
			keys, bytes = keys+k, bytes+b
		}
	}
	return keys, bytes, err
}
