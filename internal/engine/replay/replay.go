// Package replay turns archived log into sorted batches, ready for a tree.
//
// Nobody reads the states in between, so commits need not be applied one by one.
// Pieces of the log are fetched, decoded and sorted in parallel, and then merged.
// This is a parallel merge sort in which the later write of a key replaces the earlier.
//
// The invariant is that the batches cover the commits in order and without a gap, so
// applying them has the same effect as applying each commit in turn.
package replay

import (
	"context"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/wal"
)

const (
	// A quiet database has many tiny archives and a busy one has large ones, so
	// both their number and their size bound what is fetched ahead.
	fetchArchives = 64
	fetchBytes    = 64 << 20
	// pieceBytes is how much compressed log one worker takes at a time.
	pieceBytes = 1 << 20
)

// Stretch is the commits after one, up to and including a time.
type Stretch struct {
	After    base.Commit
	Until    base.Timestamp
	Last     base.Seq          // if it is not zero, the stretch ends there at the latest
	Archives []base.ArchiveRef // that hold them, in order
}

func (s Stretch) endsBefore(c base.Commit) bool {
	return c.Time > s.Until || s.Last != 0 && c.Seq > s.Last
}

// Commits returns how many commits the stretch has, or a few more.
func (s Stretch) Commits() uint64 {
	if len(s.Archives) == 0 {
		return 0
	}
	return uint64(s.Archives[len(s.Archives)-1].Last.Seq - s.After.Seq)
}

// Bytes returns the size of the stretch's log, compressed, or a little more.
func (s Stretch) Bytes() (total int64) {
	for _, a := range s.Archives {
		total += a.LogBytes()
	}
	return total
}

// Fold calls emit with the effect of each run of the stretch's commits, in order
// and without a gap. A run ends once it holds runBytes of memory, and only the
// last has last set. The next is gathered during emit, so there may be two in
// memory. If there are no commits, emit is not called.
func Fold(ctx context.Context, log wal.Log, s Stretch, runBytes int64, emit func(c Changes, last bool) error) error {
	group, ctx := errgroup.WithContext(ctx)
	f := folder{Stretch: s, log: log, group: group, room: semaphore.NewWeighted(fetchBytes)}
	// Half the cores are left to queries.
	fetched, folded := make(chan chan []wal.Group, fetchArchives), make(chan chan Changes, min(runtime.GOMAXPROCS(0)/2, 12))
	group.Go(func() error { return f.fetch(ctx, fetched) })
	group.Go(func() error { return f.divide(ctx, fetched, folded) })
	runs := make(chan run)
	group.Go(func() error { return f.merge(ctx, folded, runBytes, runs) })
	group.Go(func() error {
		for {
			r, ok, err := receive(ctx, runs)
			if ok {
				err = emit(r.Changes, r.last)
			}
			if !ok || err != nil {
				return err
			}
		}
	})
	return group.Wait()
}

// folder is a pipeline. A stage that works in parallel hands on its results in order, as channels
// that will receive them. A stage that fails closes nothing: the context ends the rest.
type folder struct {
	Stretch
	log   wal.Log
	group *errgroup.Group
	room  *semaphore.Weighted
}

type run struct {
	Changes
	last bool
}

func send[R any](ctx context.Context, to chan<- R, r R) error {
	select {
	case to <- r:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// start queues the result of work, and then begins it.
func start[R any](ctx context.Context, group *errgroup.Group, queue chan<- chan R, work func() (R, error)) error {
	result := make(chan R, 1)
	if err := send(ctx, queue, result); err != nil {
		return err
	}
	group.Go(func() error {
		r, err := work()
		if err == nil {
			result <- r
		}
		return err
	})
	return nil
}

func receive[R any](ctx context.Context, from <-chan R) (r R, ok bool, err error) {
	select {
	case r, ok = <-from:
		return r, ok, nil
	case <-ctx.Done():
		return r, false, context.Cause(ctx)
	}
}

// next returns the oldest result in a queue, or false at its end.
func next[R any](ctx context.Context, queue <-chan chan R) (r R, ok bool, err error) {
	result, ok, err := receive(ctx, queue)
	if !ok {
		return r, false, err
	}
	return receive(ctx, result)
}

func (f folder) fetch(ctx context.Context, fetched chan<- chan []wal.Group) error {
	for _, ref := range f.Archives {
		if err := f.room.Acquire(ctx, min(ref.Bytes, fetchBytes)); err != nil {
			return err
		}
		if err := start(ctx, f.group, fetched, func() ([]wal.Group, error) { return f.log.ReadArchive(ctx, ref) }); err != nil {
			return err
		}
	}
	close(fetched)
	return nil
}

func (f folder) divide(ctx context.Context, fetched <-chan chan []wal.Group, folded chan<- chan Changes) error {
	for _, ref := range f.Archives {
		groups, _, err := next(ctx, fetched)
		if err != nil {
			return err
		}
		for _, piece := range f.pieces(groups) {
			if err := start(ctx, f.group, folded, func() (Changes, error) { return f.fold(ctx, piece) }); err != nil {
				return err
			}
		}
		f.room.Release(min(ref.Bytes, fetchBytes))
	}
	close(folded)
	return nil
}

// pieces cuts up the groups that reach into the stretch. The others must not be
// read, since the blobs that they spilled to may be gone.
func (f folder) pieces(groups []wal.Group) (pieces [][]wal.Group) {
	size := int64(pieceBytes)
	for _, g := range groups {
		if g.Last().Seq <= f.After.Seq || f.endsBefore(base.Commit{Seq: g.First, Time: g.Times[0]}) {
			continue
		}
		if size >= pieceBytes {
			pieces, size = append(pieces, nil), 0
		}
		pieces[len(pieces)-1] = append(pieces[len(pieces)-1], g)
		size += int64(len(g.Body)) + g.Spill.Bytes
	}
	return pieces
}

func (f folder) fold(ctx context.Context, piece []wal.Group) (Changes, error) {
	var g gatherer
	for _, group := range piece {
		records, err := f.log.Records(ctx, group)
		if err != nil {
			return Changes{}, err
		}
		for _, r := range records {
			if r.Seq <= f.After.Seq || f.endsBefore(r.Commit) {
				continue
			}
			batch, err := kv.DecodeBatch(r.Payload)
			if err != nil {
				return Changes{}, f.log.Corrupted(r.Seq, err)
			}
			g.add(r.Commit, batch)
		}
	}
	return g.finish(), nil
}

func (f folder) merge(ctx context.Context, folded <-chan chan Changes, runBytes int64, runs chan<- run) error {
	var pieces stack
	for reached := f.After.Seq; ; {
		c, ok, err := next(ctx, folded)
		switch {
		case err != nil:
		case ok && c.First == 0:
			continue
		case ok && c.First != reached+1:
			err = f.log.Corrupted(reached+1, fmt.Errorf("missing: the next record is %d", c.First))
		case len(pieces) > 0 && (!ok || pieces.bytes() >= runBytes):
			err = send(ctx, runs, run{pieces.mergeAll(), !ok})
		}
		if err != nil {
			return err
		}
		if !ok {
			close(runs)
			return nil
		}
		pieces.push(c)
		reached = c.Last.Seq
	}
}
