package job

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/objstore"
)

const (
	// FeedWindow is how far a chunk may be ahead of the first that is missing.
	FeedWindow = 64
	// feedIdleLimit is how long a feed keeps its memory for a sender that may have gone.
	feedIdleLimit = 5 * time.Minute
)

var (
	// ErrChunksMissing means that a feed lacks earlier chunks, which must be sent again.
	ErrChunksMissing = errors.New("earlier chunks are missing")
	// ErrFeedStopped means that a feed takes no more chunks. Another may go on from its durable ones.
	ErrFeedStopped = errors.New("the feed has stopped")
)

// Feed gathers the entries of a job that has no Source. They come in chunks that the sender numbers
// from zero. Chunks may arrive a little out of order, or twice, and each is taken once and in order.
// So a count is all the progress there is: after a crash, the sender goes on from Received.
//
// Its methods are safe for concurrent use, and all but Received need Run to be running.
type Feed struct {
	job      *Job
	received atomic.Int64
	requests chan feedRequest
	stopped  chan struct{}

	// These belong to Run.
	ended bool // in an earlier attempt
	tally Tally
	early map[int64]*Chunk
}

// Tally sums up the chunks that a job has taken.
type Tally struct {
	Chunks, Rows int64
	Highest      uint64 // of their Highest
}

// Chunk is the entries of some rows. It is for one goroutine.
type Chunk struct {
	Uploads *Uploads
	Rows    int64
	// Highest is for the caller, such as for the highest AUTO_INCREMENT value among the rows.
	Highest uint64

	number  int64
	builder blockBuilder
	piece   piece
}

// feedRequest brings a chunk or, with none, says how many there are in all.
type feedRequest struct {
	chunk  *Chunk
	total  int64
	before *Tally // if it is not nil, the chunk is not brought yet, and this is to be filled in
	result chan error
}

// OpenFeed waits until the node has room for the job. The caller must then call Run, and can afterwards Load.
func (j *Job) OpenFeed(ctx context.Context) (*Feed, error) {
	err := j.Admit(ctx)
	if err != nil {
		return nil, err
	}
	f := &Feed{job: j, requests: make(chan feedRequest), stopped: make(chan struct{}), early: map[int64]*Chunk{}}
	if _, err = j.readState(ctx); err == nil {
		err = j.discardPartialRun(ctx)
	}
	if err == nil {
		f.tally, err = j.Tally(ctx)
	}
	if err != nil {
		j.leave()
		return nil, err
	}
	f.ended = j.state.Stage != gathering
	f.received.Store(f.tally.Chunks)
	j.beginPhase("receiving rows", f.tally.Rows, 0)
	return f, nil
}

// Tally returns what the job's complete runs hold of its feed.
func (j *Job) Tally(ctx context.Context) (Tally, error) {
	stored, err := j.get(ctx, j.key(positionTag))
	if err != nil || !stored.Exists() {
		return Tally{}, err
	}
	r := codec.NewReader(stored.Data())
	t := Tally{int64(r.Uvarint()), int64(r.Uvarint()), r.Uvarint()}
	return t, r.Finish()
}

func (t Tally) encode() kv.Value {
	return kv.NewValue(binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(nil, uint64(t.Chunks)), uint64(t.Rows)), t.Highest))
}

// Received returns the number of the first chunk that the feed lacks.
func (f *Feed) Received() int64 { return f.received.Load() }

// NewChunk returns an empty chunk.
func (f *Feed) NewChunk(number int64) *Chunk {
	return &Chunk{number: number, Uploads: &Uploads{job: f.job}}
}

// Add copies an entry into the chunk.
func (c *Chunk) Add(e Entry) { c.builder.add(e) }

// Bytes returns the size of the chunk's entries.
func (c *Chunk) Bytes() int { return len(c.builder.unsorted) }

// Send hands a chunk to the feed. It waits while runs are being written more slowly than chunks come.
// After ErrChunksMissing, the rows must be sent again in a new Chunk, once the earlier ones have been.
func (f *Feed) Send(ctx context.Context, c *Chunk) error {
	c.piece, c.builder = piece{entries: c.builder.sorted(), count: len(c.builder.places), uploads: c.Uploads}, blockBuilder{}
	if err := c.Uploads.wait(ctx); err != nil {
		return err
	}
	return f.ask(ctx, feedRequest{chunk: c})
}

// Before returns the tally of the chunks that come before one, or ErrChunksMissing if the feed lacks any of them.
// For a chunk that the feed has already, and so will not take again, the tally includes later ones.
func (f *Feed) Before(ctx context.Context, c *Chunk) (before Tally, _ error) {
	err := f.ask(ctx, feedRequest{chunk: c, before: &before})
	return before, err
}

// End says how many chunks there are. If the feed has them all, Run ends.
func (f *Feed) End(ctx context.Context, total int64) error {
	return f.ask(ctx, feedRequest{total: total})
}

func (f *Feed) ask(ctx context.Context, r feedRequest) error {
	r.result = make(chan error, 1)
	select {
	case f.requests <- r:
		return <-r.result
	case <-f.stopped:
		return ErrFeedStopped
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Run sorts chunks into runs. It returns nil after End, and ErrFeedStopped if none has come for a long time.
func (f *Feed) Run(ctx context.Context) error {
	defer f.job.leave()
	defer close(f.stopped)
	ctx, ended := objstore.WithPriority(ctx, objstore.PriorityBackground), false
	err := f.job.gather(ctx, func(ctx context.Context, add func(piece) error) (err error) {
		ended, err = f.receive(ctx, add)
		return err
	})
	if err != nil {
		return err
	}
	if !ended {
		return ErrFeedStopped
	}
	return f.job.endGathering(ctx)
}

func (f *Feed) receive(ctx context.Context, add func(piece) error) (ended bool, _ error) {
	for {
		select {
		case r := <-f.requests:
			refusal := f.accept(r)
			if refusal != nil && r.chunk != nil {
				r.chunk.Uploads.release()
			}
			r.result <- refusal
			if r.chunk == nil && refusal == nil {
				return true, nil
			}
			if err := f.passOn(add); err != nil {
				return false, err
			}
		case <-time.After(feedIdleLimit):
			return false, nil
		case <-ctx.Done():
			return false, context.Cause(ctx)
		}
	}
}

func (f *Feed) accept(r feedRequest) error {
	next := f.tally.Chunks
	switch {
	case r.chunk == nil && r.total > next, r.chunk != nil && r.chunk.number >= next+FeedWindow, r.before != nil && r.chunk.number > next:
		return fmt.Errorf("%w: the next that is wanted is number %d", ErrChunksMissing, next)
	case r.before != nil:
		*r.before = f.tally
	case r.chunk == nil && (r.total < next || len(f.early) > 0):
		return fmt.Errorf("more than %d chunks have been sent", r.total)
	case r.chunk == nil:
	case r.chunk.number < next || f.early[r.chunk.number] != nil:
		r.chunk.Uploads.release()
	case f.ended:
		return fmt.Errorf("the input has ended, after %d chunks", next)
	case r.chunk.number > next && !f.hasRoomFor(r.chunk):
		return fmt.Errorf("%w: the next that is wanted is number %d, and there is no room to keep more that come after it", ErrChunksMissing, next)
	default:
		f.early[r.chunk.number] = r.chunk
	}
	return nil
}

// hasRoomFor reports whether the job's memory can hold a chunk until its turn comes.
func (f *Feed) hasRoomFor(c *Chunk) bool {
	bytes := len(c.piece.entries)
	for _, waiting := range f.early {
		bytes += len(waiting.piece.entries)
	}
	return int64(bytes) <= f.job.Limits.EarlyBytes
}

// passOn gives the sorter the chunks whose turn has come.
func (f *Feed) passOn(add func(piece) error) error {
	for c := f.early[f.tally.Chunks]; c != nil; c = f.early[f.tally.Chunks] {
		delete(f.early, c.number)
		f.tally = Tally{c.number + 1, f.tally.Rows + c.Rows, max(f.tally.Highest, c.Highest)}
		c.piece.receipt = kv.Write{Key: f.job.key(positionTag), Value: f.tally.encode()}
		f.received.Store(f.tally.Chunks)
		f.job.advance(int(c.Rows))
		if err := add(c.piece); err != nil {
			return err
		}
	}
	return nil
}
