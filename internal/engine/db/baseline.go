package db

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/varvedb/varve/internal/base"
	clusterversion "github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/replay"
)

// Baseline is the state that a long job starts from. That state and all the log after
// it are held, so the job can read it for as long as it takes, and then catch up.
type Baseline struct {
	*Snapshot
	db      *DB
	release func()
}

// privateSnapshot has a version of its own, so the node never takes its memtables back. The caller must have a hold.
func (d *DB) privateSnapshot(l *layers, seq base.Seq) *Snapshot {
	v := &version{db: d}
	v.layers.Store(l)
	v.refs.Store(1)
	return &Snapshot{version: v, seq: seq, explains: true}
}

// HoldLatest returns a Baseline of the latest state, which lasts until it is closed or the
// database stops. It does no I/O, but keeps the present memtables in memory.
func (d *DB) HoldLatest(ctx context.Context) (b *Baseline, _ error) {
	err := d.holds.whileChoosing(ctx, func() error {
		d.mu.Lock()
		v, seq := d.current.Load(), d.last.Seq
		l := v.layers.Load()
		d.mu.Unlock()
		if l == nil {
			return d.Err()
		}
		b = &Baseline{d.privateSnapshot(l, seq), d, d.holds.add(manifest.Onward(v.checkpoint))}
		return nil
	})
	return b, err
}

// HoldBaseline makes a checkpoint of all that has been appended, and has the manifest hold it for
// a job until ReleaseBaseline. It does nothing more if the job has a hold already.
func (d *DB) HoldBaseline(ctx context.Context, job uint64) error {
	if err := d.ClusterVersion().Require(clusterversion.LongJobs, "A job that can be resumed"); err != nil {
		return err
	}
	if err := d.Checkpoint(ctx); err != nil {
		return err
	}
	// ctx cannot end this wait, or the hold might be made after the caller had released it.
	err := d.archiver.merge(func(m *manifest.Manifest) {
		if holdOf(m, job) < 0 && len(m.Jobs) < manifest.MaxJobs {
			m.Jobs = append(m.Jobs, manifest.JobHold{Job: job, Checkpoint: m.Checkpoint})
		}
	})
	if err == nil && holdOf(d.chain.Current(), job) < 0 {
		return fmt.Errorf("%w: a database may have %d unfinished jobs", base.ErrTooLarge, manifest.MaxJobs)
	}
	return err
}

func holdOf(m *manifest.Manifest, job uint64) int {
	return slices.IndexFunc(m.Jobs, func(h manifest.JobHold) bool { return h.Job == job })
}

// Baseline returns what the manifest holds for a job, or nil. It is always nil in a copy.
func (d *DB) Baseline(job uint64) *Baseline {
	m := d.chain.Current()
	i := holdOf(m, job)
	if i < 0 {
		return nil
	}
	c := m.Jobs[i].Checkpoint
	return &Baseline{d.privateSnapshot(&layers{active: new(layer), tree: c.Keys(d.pages)}, c.Commit.Seq), d, func() {}}
}

// ReleaseBaseline ends a job's hold in the manifest, if it has one.
func (d *DB) ReleaseBaseline(ctx context.Context, job uint64) error {
	if holdOf(d.chain.Current(), job) < 0 {
		return nil
	}
	return d.detach(ctx, func() error {
		return d.archiver.merge(func(m *manifest.Manifest) {
			m.Jobs = slices.DeleteFunc(m.Jobs, func(h manifest.JobHold) bool { return h.Job == job })
		})
	})
}

// Close ends the use of b. A hold in the manifest stays.
func (b *Baseline) Close() {
	b.Snapshot.Close()
	b.release()
}

// Changes is the effect of some consecutive commits on a span.
type Changes struct {
	Through base.Seq   // the last of them
	Writes  []kv.Write // in key order
	Cleared bool       // part of the span was cleared, which Writes does not show
	// Before is the state that they began from if that is still in memory, and otherwise nil.
	// Then they go on to the latest commit. The caller must close it. Like Latest, it may expire.
	Before *Snapshot
}

// ChangesAfter returns the next changes after a commit, which is not before the baseline. They reach
// at least to a later one that has been appended, and then end once they hold about maxBytes.
func (b *Baseline) ChangesAfter(ctx context.Context, span kv.Span, after, atLeast base.Seq, maxBytes int64) (Changes, error) {
	s, err := b.db.currentSnapshot(math.MaxUint64)
	if err != nil {
		return Changes{}, err
	}
	l, checkpointed := s.version.layers.Load(), s.version.checkpoint.Commit.Seq
	if l == nil || after < checkpointed {
		s.Close()
		const maxCommits = 1 << 20 // so that the list of archives is short
		return b.archivedChanges(ctx, span, after, max(atLeast, min(checkpointed, after+maxCommits), after), atLeast, maxBytes)
	}
	// The snapshot is wound back, which the memtables allow since they keep every version.
	c := Changes{Through: s.seq, Before: s}
	s.seq = after
	for _, table := range []*layer{l.frozen, l.active} {
		if table != nil {
			c.add(table.Between(span, after, c.Through))
		}
	}
	return c, nil
}

func (c *Changes) add(later kv.Batch) {
	c.Cleared = c.Cleared || len(later.Clears) > 0
	c.Writes = kv.AppendMerged(nil, c.Writes, later.Writes)
}

func (b *Baseline) archivedChanges(ctx context.Context, span kv.Span, after, atMost, atLeast base.Seq, maxBytes int64) (Changes, error) {
	if err := b.db.WaitVisible(ctx, atMost); err != nil {
		return Changes{}, err
	}
	stretch, err := b.db.archivedLog(ctx, base.Commit{Seq: after}, atMost)
	if err != nil {
		return Changes{}, err
	}
	c, held := Changes{Through: after}, int64(0)
	err = b.db.fold(ctx, stretch, maxBytes, func(_ context.Context, run replay.Changes, _ bool) error {
		part, size := copyWithin(run.Batch, span)
		c.add(part)
		c.Through, held = run.Last.Seq, held+size
		if held >= maxBytes/2 && c.Through >= atLeast {
			return errEnough
		}
		return nil
	})
	return c, err
}

// copyWithin returns the part of a batch that is in span, sharing no key or value with it, and its size.
func copyWithin(b kv.Batch, span kv.Span) (part kv.Batch, size int64) {
	const writeOverheadBytes = 64
	part.Clears = slices.DeleteFunc(b.Clears, func(cleared kv.Span) bool { return !cleared.Overlaps(span) })
	first, _ := kv.Search(b.Writes, span.Start)
	for _, w := range b.Writes[first:] {
		if !span.EndsAfter(w.Key) {
			break
		}
		part.Writes = append(part.Writes, kv.Write{Key: bytes.Clone(w.Key), Value: bytes.Clone(w.Value)})
		size += int64(len(w.Key) + len(w.Value) + writeOverheadBytes)
	}
	return part, size
}
