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

	"golang.org/x/sync/semaphore"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/wal"
)

// A quiet database has many tiny archives and a busy one has large ones, so
// both their number and their size bound what is fetched ahead.
const fetchArchives = 64

// Limits bounds the memory of a Fold.
type Limits struct {
	// RunBytes is the size at which a run ends.
	RunBytes int64
	// DecodedBytes bounds the log that has been decompressed and is not yet in a run, and so the largest group.
	DecodedBytes int64
	// fetchBytes bounds the archives that are fetched ahead, and also the spilled groups.
	fetchBytes int64
}

// LimitsFor returns limits in proportion to the size of a run.
func LimitsFor(runBytes int64) Limits {
	return Limits{RunBytes: runBytes, DecodedBytes: min(max(runBytes/4, 4<<20), 48<<20), fetchBytes: min(max(runBytes, 16<<20), 64<<20)}
}

// Memory estimates the most that a Fold of s holds at once: two runs, of which one may be over by
// a piece, the decoded log and its sorted copy, and the compressed log.
func (l Limits) Memory(s Stretch) int64 {
	return 2*l.RunBytes + 3*l.DecodedBytes + min(l.fetchBytes, s.Bytes())
}

// pieceBytes is how much decoded log one worker takes at a time.
func (l Limits) pieceBytes() int64 { return min(l.DecodedBytes/8, 4<<20) }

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

// From returns the part of the stretch that follows one of its commits.
func (s Stretch) From(c base.Commit) Stretch {
	s.After = c
	for len(s.Archives) > 0 && s.Archives[0].Last.Seq <= c.Seq {
		s.Archives = s.Archives[1:]
	}
	return s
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

// Fold calls emit with the effect of each run of the stretch's commits, in order and without a gap.
// A run ends once it holds RunBytes of memory. If a smaller one is left at the end, it has last set.
// The next run is gathered during emit, so there may be two in memory. If there are no commits, emit
// is not called. A group that is larger than the limits allow gives a *wal.LargeGroupError.
func Fold(ctx context.Context, log wal.Log, s Stretch, limits Limits, emit func(c Changes, last bool) error) error {
	group, ctx := contain.WithContext(ctx)
	f := folder{
		Stretch: s, Limits: limits, log: log, group: group,
		fetchRoom: semaphore.NewWeighted(limits.fetchBytes), decodedRoom: semaphore.NewWeighted(limits.DecodedBytes),
	}
	// Half the cores are left to queries.
	fetched, folded := make(chan chan []wal.Group, fetchArchives), make(chan chan piece, min(runtime.GOMAXPROCS(0)/2, 12))
	group.Go(func() error { return f.fetch(ctx, fetched) })
	group.Go(func() error { return f.divide(ctx, fetched, folded) })
	runs := make(chan run)
	group.Go(func() error { return f.merge(ctx, folded, runs) })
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
	Limits
	log                    wal.Log
	group                  *contain.Group
	fetchRoom, decodedRoom *semaphore.Weighted
}

// piece is the effect of some groups, and the room that they hold.
type piece struct {
	Changes
	decodedBytes int64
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
func start[R any](ctx context.Context, group *contain.Group, queue chan<- chan R, work func() (R, error)) error {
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
		if err := f.fetchRoom.Acquire(ctx, min(ref.Bytes, f.fetchBytes)); err != nil {
			return err
		}
		if err := start(ctx, f.group, fetched, func() ([]wal.Group, error) { return f.log.ReadArchive(ctx, ref) }); err != nil {
			return err
		}
	}
	close(fetched)
	return nil
}

// divide cuts the log into pieces by its decoded size, and starts to fold each when there is room for it.
func (f folder) divide(ctx context.Context, fetched <-chan chan []wal.Group, folded chan<- chan piece) error {
	var groups []wal.Group
	var size int64
	flush := func(waiting context.Context) error {
		taken, takenBytes := groups, size
		groups, size = nil, 0
		if err := f.decodedRoom.Acquire(waiting, takenBytes); err != nil {
			return err
		}
		return start(waiting, f.group, folded, func() (piece, error) {
			c, err := f.fold(ctx, taken)
			return piece{c, takenBytes}, err
		})
	}
	produce := func(ctx context.Context, send func(wal.Group) error) error { return f.eachGroup(ctx, fetched, send) }
	err := f.log.Load(ctx, f.fetchBytes, f.DecodedBytes, produce, func(ctx context.Context, g wal.Group) error {
		if size > 0 && size+g.DecodedBytes() > f.pieceBytes() {
			if err := flush(ctx); err != nil {
				return err
			}
		}
		groups, size = append(groups, g), size+g.DecodedBytes()
		return nil
	})
	if err == nil {
		err = flush(ctx)
	}
	if err == nil {
		close(folded)
	}
	return err
}

// eachGroup sends the groups that reach into the stretch. The others must not be
// read, since the blobs that they spilled to may be gone.
func (f folder) eachGroup(ctx context.Context, fetched <-chan chan []wal.Group, send func(wal.Group) error) error {
	for _, ref := range f.Archives {
		groups, _, err := next(ctx, fetched)
		if err != nil {
			return err
		}
		for _, g := range groups {
			if g.Last().Seq <= f.After.Seq || f.endsBefore(base.Commit{Seq: g.First, Time: g.Times[0]}) {
				continue
			}
			if err := send(g); err != nil {
				return err
			}
		}
		f.fetchRoom.Release(min(ref.Bytes, f.fetchBytes))
	}
	return nil
}

func (f folder) fold(ctx context.Context, groups []wal.Group) (Changes, error) {
	var g gatherer
	for _, group := range groups {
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

func (f folder) merge(ctx context.Context, folded <-chan chan piece, runs chan<- run) error {
	var pieces stack
	for reached := f.After.Seq; ; {
		p, ok, err := next(ctx, folded)
		if err != nil {
			return err
		}
		if p.First != 0 {
			if p.First != reached+1 {
				return f.log.Corrupted(reached+1, fmt.Errorf("missing: the next record is %d", p.First))
			}
			pieces.push(p.Changes)
			reached = p.Last.Seq
		}
		if len(pieces) > 0 && (!ok || pieces.bytes() >= f.RunBytes) {
			if err := send(ctx, runs, run{pieces.mergeAll(), !ok}); err != nil {
				return err
			}
		}
		if !ok {
			close(runs)
			return nil
		}
		// Only now, so that a large group is not decoded while the last one still waits to be emitted.
		f.decodedRoom.Release(p.decodedBytes)
	}
}
