package db

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sort"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/engine/history"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/replay"
	"github.com/varvedb/varve/internal/engine/wal"
)

// ErrLogExpired means that a commit is older than the history which is kept.
var ErrLogExpired = errors.New("that part of the log is outside retention")

const (
	// A reader fetches so many archives beyond the one that it is reading, or fewer once they hold so many bytes.
	archivesAhead     = 32
	archiveBytesAhead = 16 << 20
	// It holds history for as long as it takes to read this many times as much.
	stridesHeld = 16
)

// ReadLog visits the next records after a commit, in order, a group at a time. It returns when it has visited all that
// could be acknowledged, or some hundreds of archives. So it visits none only if there are none.
// The blobs of a record can be read during its visit. afford is told how much memory is about to be in use.
func (d *DB) ReadLog(ctx context.Context, after base.Seq, afford func(context.Context, int64) error, visit func([]wal.Record) error) error {
	groups, fetched := d.writer.Unmerged().Groups, int64(0)
	produce := func(_ context.Context, send func([]wal.Group) error) error { return send(groups) }
	inMemory := len(groups) > 0 && groups[0].First <= after+1
	if !inMemory && after < d.chain.Current().Archived.Seq { // in this order, as a manifest has a group before the writer drops it
		archives, release, err := d.holdArchives(ctx, after)
		if err != nil {
			return err
		}
		defer release()
		fetched = min(replay.Stretch{Archives: archives}.Bytes(), 2*archiveBytesAhead)
		if err := afford(ctx, fetched); err != nil {
			return err
		}
		produce = func(ctx context.Context, send func([]wal.Group) error) error {
			return d.eachArchive(ctx, archives, send)
		}
	}
	return d.unlessReplaced(ctx, d.log.Load(ctx, archiveBytesAhead, math.MaxInt64, func(ctx context.Context, send func(wal.Group) error) error {
		return produce(ctx, func(groups []wal.Group) (err error) {
			for _, g := range groups {
				if err == nil && g.Last().Seq > after {
					err = send(g)
				}
			}
			return err
		})
	}, func(ctx context.Context, g wal.Group) error {
		if err := cmp.Or(d.WaitVisible(ctx, g.Last().Seq), afford(ctx, fetched+g.DecodedBytes())); err != nil { // the wait is that of COMMIT
			return err
		}
		records, err := d.log.Records(ctx, g)
		if err != nil {
			return err
		}
		return visit(records[max(after+1, g.First)-g.First:])
	}))
}

// AwaitLog waits until ReadLog has a record after a commit.
func (d *DB) AwaitLog(ctx context.Context, after base.Seq) error {
	if err := d.writer.AwaitAppend(ctx, after); err != nil {
		return err
	}
	return d.WaitVisible(ctx, after+1)
}

// withTimeline keeps garbage collection from looking while work runs.
func (d *DB) withTimeline(ctx context.Context, work func(history.Timeline) error) error {
	return d.unlessReplaced(ctx, d.holds.whileChoosing(ctx, func() error {
		t, err := history.Load(ctx, d.pages, d.chain.Current())
		if err != nil {
			return err
		}
		return work(t)
	}))
}

// holdArchives returns the next few archives after a commit, and holds them and their blobs until release.
func (d *DB) holdArchives(ctx context.Context, after base.Seq) (archives []base.ArchiveRef, release func(), _ error) {
	err := d.withTimeline(ctx, func(t history.Timeline) error {
		if after < t.Checkpoints[0].Commit.Seq {
			return ErrLogExpired
		}
		var bytes int64
		err := t.Log(ctx, after, func(a base.ArchiveRef) error {
			archives, bytes = append(archives, a), bytes+a.LogBytes()
			if len(archives) == stridesHeld*archivesAhead || bytes >= stridesHeld*archiveBytesAhead {
				return ledger.ErrStop
			}
			return nil
		})
		if err == nil {
			release = d.holds.add(manifest.Onward(t.Checkpoints[0]))
		}
		return err
	})
	return archives, release, err
}

// eachArchive visits the groups of each in turn, while the next ones are being fetched.
func (d *DB) eachArchive(ctx context.Context, archives []base.ArchiveRef, visit func([]wal.Group) error) error {
	reads, ctx := contain.WithContext(ctx)
	reads.Go(func() error {
		var begun []chan []wal.Group
		for i := range archives {
			for next := len(begun); next < min(len(archives), i+1+archivesAhead); next++ {
				if next > i+1 && (replay.Stretch{Archives: archives[i+1 : next+1]}).Bytes() > archiveBytesAhead {
					break
				}
				read := make(chan []wal.Group, 1)
				begun = append(begun, read)
				reads.Go(func() error {
					groups, err := d.log.ReadArchive(ctx, archives[next])
					if err == nil {
						read <- groups
					}
					return err
				})
			}
			select {
			case groups := <-begun[i]:
				if err := visit(groups); err != nil {
					return err
				}
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		return nil
	})
	return reads.Wait()
}

// SeqAt returns the last durable commit that is dated at or before a time. If the log
// after that has expired, it returns the earliest commit after which ReadLog can begin.
func (d *DB) SeqAt(ctx context.Context, at base.Timestamp) (seq base.Seq, _ error) {
	groups := d.writer.Unmerged().Groups
	var across *base.ArchiveRef // the one that has commits on both sides of the time, if any
	release := func() {}
	err := d.withTimeline(ctx, func(t history.Timeline) error {
		seq, release = t.From(at).Checkpoints[0].Commit.Seq, d.holds.add(manifest.Onward(t.Checkpoints[0]))
		return t.Log(ctx, seq, func(a base.ArchiveRef) error {
			if a.Last.Time <= at {
				seq = a.Last.Seq
				return nil
			} else if a.First.Time <= at {
				across = &a
			}
			return ledger.ErrStop
		})
	})
	defer release()
	if err == nil && across != nil {
		groups, err = d.log.ReadArchive(ctx, *across)
	}
	return max(seq, lastBy(groups, at)), d.unlessReplaced(ctx, err)
}

// lastBy returns the last commit of some groups that is dated at or before a time, or zero.
func lastBy(groups []wal.Group, at base.Timestamp) (seq base.Seq) {
	for _, g := range groups {
		if n := sort.Search(len(g.Times), func(i int) bool { return g.Times[i] > at }); n > 0 {
			seq = max(seq, g.First+base.Seq(n)-1)
		}
	}
	return seq
}
