package db

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/clock"
	"github.com/varvedb/varve/internal/kv"
	"github.com/varvedb/varve/internal/ledger"
	"github.com/varvedb/varve/internal/memtable"
	"github.com/varvedb/varve/internal/quarantine"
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
	active     *layer
	frozen     *layer // on its way into the tree, or nil
	tree       quarantine.Tree
	checkpoint ledger.Number // whose tree it is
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
	db           *DB
	checkpointed base.Seq               // the last commit in the tree
	layers       atomic.Pointer[layers] // nil once unused or cut off
	refs         atomic.Int64           // snapshots, and one for being current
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
func (d *DB) installLocked(checkpointed base.Seq, l *layers) {
	v := &version{db: d, checkpointed: checkpointed}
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
}

// Snapshot returns the durable state, which includes every acknowledged commit.
func (d *DB) Snapshot() (*Snapshot, error) { return d.LatestUpTo(0) }

// Latest also includes commits that have their place in the log but are not yet
// durable, and may never be.
func (d *DB) Latest() (*Snapshot, error) { return d.LatestUpTo(math.MaxUint64) }

// LatestUpTo is Latest without the commits after limit, unless they are durable.
func (d *DB) LatestUpTo(limit base.Seq) (*Snapshot, error) {
	d.inUse.ring()
	return d.currentSnapshot(limit)
}

func (d *DB) currentSnapshot(limit base.Seq) (*Snapshot, error) {
	for d.Err() == nil {
		// In this order: a version is installed before any commit goes into it,
		// so it holds seq, unless a checkpoint has overtaken us in between.
		seq := min(base.Seq(d.applied.Load()), max(limit, d.writer.Durable()))
		if v := d.current.Load(); v.checkpointed <= seq && v.tryRef() {
			return &Snapshot{version: v, seq: seq, explains: true}, nil
		}
	}
	return nil, d.Err()
}

// Seq returns the last commit that the snapshot includes.
func (s *Snapshot) Seq() base.Seq { return s.seq }

// Close releases the snapshot. It may be called more than once.
func (s *Snapshot) Close() {
	if s.closed.CompareAndSwap(false, true) {
		s.version.unref()
	}
}

func (s *Snapshot) layers() (*layers, error) {
	if l := s.version.layers.Load(); l != nil {
		return l, nil
	}
	return nil, cmp.Or(s.version.db.Err(), base.ErrSnapshotExpired)
}

// Get returns key's value, or nil if it has none.
func (s *Snapshot) Get(ctx context.Context, key []byte) (kv.Value, error) {
	l, err := s.layers()
	if err != nil || len(key) == 0 {
		return nil, err
	}
	if value, decided := l.fromMemory(key, s.seq); decided {
		return value, nil
	}
	value, err := l.tree.Get(ctx, key)
	return value, s.explain(ctx, err)
}

// Scan returns the keys in span. Close the iterator before the snapshot.
func (s *Snapshot) Scan(ctx context.Context, span kv.Span, dir kv.Direction) kv.Iterator {
	l, err := s.layers()
	if err != nil {
		return kv.Failed(err)
	}
	scan := func(span kv.Span, dir kv.Direction) kv.Iterator { return l.tree.Scan(ctx, span, dir) }
	if l.frozen != nil {
		scan = l.frozen.Over(scan, s.seq)
	}
	return &iterator{Iterator: l.active.Over(scan, s.seq)(span, dir), snapshot: s, ctx: ctx}
}

// iterator ends a scan, and lets go of its memtables, once its snapshot is cut off.
type iterator struct {
	kv.Iterator
	snapshot *Snapshot
	ctx      context.Context
}

func (it *iterator) Next() bool {
	if _, err := it.snapshot.layers(); err != nil {
		it.Close()
		it.Iterator = kv.Failed(err)
	}
	if it.Iterator.Next() {
		return true
	}
	if err := it.Err(); base.IsDamage(err) {
		it.Close()
		it.Iterator = kv.Failed(it.snapshot.explain(it.ctx, err))
	}
	return false
}

// Prefetch loads what Get will need for these keys, all at once.
func (s *Snapshot) Prefetch(ctx context.Context, keys [][]byte) error {
	l, err := s.layers()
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
	l, err := s.layers()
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
