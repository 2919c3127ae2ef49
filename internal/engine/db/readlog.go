package db

import (
	"context"
	"errors"
	"math"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/history"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/wal"
)

// ErrLogExpired means that a commit is older than the history which is kept.
var ErrLogExpired = errors.New("that part of the log is outside retention")

// A reader of the log fetches up to so many archives side by side, or fewer once they hold so many bytes.
const (
	readLogArchives = 32
	readLogBytes    = 16 << 20
)

// ReadLog visits the next records after a commit, in order, a group at a time. It returns when it has visited all that
// could be acknowledged, or some megabytes of archives. So it visits none only if there are none.
// The blobs of a record can be read during its visit. afford is told how much memory is about to be in use.
func (d *DB) ReadLog(ctx context.Context, after base.Seq, afford func(context.Context, int64) error, visit func([]wal.Record) error) error {
	groups, fetched := d.writer.Unmerged().Groups, int64(0)
	inMemory := len(groups) > 0 && groups[0].First <= after+1
	if !inMemory && after < d.chain.Current().Archived.Seq { // in this order, as a manifest has a group before the writer drops it
		archives, release, err := d.holdArchives(ctx, after)
		if err != nil {
			return err
		}
		defer release()
		for _, a := range archives {
			fetched += a.LogBytes()
		}
		fetched = min(fetched, 2*readLogBytes) // spilled groups come a few at a time
		if err := afford(ctx, fetched); err != nil {
			return err
		}
		if groups, err = d.readArchives(ctx, archives); err != nil {
			return err
		}
	}
	groups = groups[sort.Search(len(groups), func(i int) bool { return groups[i].Last().Seq > after }):]
	if len(groups) == 0 {
		return nil
	}
	if err := d.WaitDurable(ctx, groups[len(groups)-1].Last().Seq); err != nil { // as COMMIT does
		return err
	}
	return d.eachLoaded(ctx, groups, func(ctx context.Context, g wal.Group) error {
		if err := afford(ctx, fetched+g.DecodedBytes()); err != nil {
			return err
		}
		records, err := d.log.Records(ctx, g)
		if err != nil {
			return err
		}
		return visit(records[max(after+1, g.First)-g.First:])
	})
}

func (d *DB) eachLoaded(ctx context.Context, groups []wal.Group, use func(context.Context, wal.Group) error) error {
	return d.unlessReplaced(ctx, d.log.Load(ctx, readLogBytes, math.MaxInt64, func(_ context.Context, send func(wal.Group) error) error {
		for _, g := range groups {
			if err := send(g); err != nil {
				return err
			}
		}
		return nil
	}, use))
}

// AwaitLog waits until ReadLog has a record after a commit.
func (d *DB) AwaitLog(ctx context.Context, after base.Seq) error {
	if err := d.writer.AwaitAppend(ctx, after); err != nil {
		return err
	}
	return d.WaitDurable(ctx, after+1)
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
			if len(archives) == readLogArchives || bytes >= readLogBytes {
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

func (d *DB) readArchives(ctx context.Context, archives []base.ArchiveRef) ([]wal.Group, error) {
	reads, reading := errgroup.WithContext(ctx)
	groups := make([][]wal.Group, len(archives))
	for i, a := range archives {
		reads.Go(func() (err error) {
			groups[i], err = d.log.ReadArchive(reading, a)
			return err
		})
	}
	err := reads.Wait()
	return slices.Concat(groups...), d.unlessReplaced(ctx, err)
}

// SeqAt returns the last durable commit that is dated at or before a time. If the log
// after that has expired, it returns the earliest commit after which ReadLog can begin.
func (d *DB) SeqAt(ctx context.Context, at base.Timestamp) (seq base.Seq, _ error) {
	groups := d.writer.Unmerged().Groups
	var across []base.ArchiveRef // the one that has commits on both sides of the time, if any
	release := func() {}
	err := d.withTimeline(ctx, func(t history.Timeline) error {
		seq, release = t.From(at).Checkpoints[0].Commit.Seq, d.holds.add(manifest.Onward(t.Checkpoints[0]))
		return t.Log(ctx, seq, func(a base.ArchiveRef) error {
			if a.Last.Time <= at {
				seq = a.Last.Seq
				return nil
			} else if a.First.Time <= at {
				across = append(across, a)
			}
			return ledger.ErrStop
		})
	})
	defer release()
	if err == nil && across != nil {
		groups, err = d.readArchives(ctx, across)
	}
	for _, g := range groups {
		if n := sort.Search(len(g.Times), func(i int) bool { return g.Times[i] > at }); n > 0 {
			seq = max(seq, g.First+base.Seq(n)-1)
		}
	}
	return seq, err
}
