package wal

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/blob"
	"github.com/varvedb/varve/internal/clock"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/spin"
)

const (
	// maxBacklogBytes bounds what is admitted but not yet durable. In an outage
	// further commits wait before they have a place in the log, where they can
	// still be refused cleanly.
	maxBacklogBytes = 32 << 20
	// minEntryBytes is the least that a record counts for, which bounds their number.
	minEntryBytes = 256
	// A payload that would take the backlog over stageBytes is uploaded before it
	// takes its place, so that no other commit waits behind its upload, and those
	// of a load go up side by side. Up to minStagedBytes it is not worth a request.
	stageBytes     = 512 << 10
	minStagedBytes = 32 << 10
	// With no backlog there is nobody to hold up. So a client that loads alone, as
	// from a dump, is spared that trip if segments have room for what it compresses to.
	maxLoneBytes = maxCarriedBytes * 3 / 4
)

// WriterConfig is what a Writer needs to start an epoch.
type WriterConfig struct {
	Epoch  Epoch
	Last   base.Commit // of the recovered log
	Tail   []Group     // recovered from earlier epochs, and not yet archived
	Pace   Pace
	Clock  clock.Clock
	NewID  func() base.ObjectID
	Logger *slog.Logger
}

// Writer appends to the log in one epoch, and holds that epoch's lease. Start
// one only when all earlier epochs are sealed and their leases waited out.
type Writer struct {
	log     Log
	cfg     WriterConfig
	backlog *semaphore.Weighted
	// backlogBytes is how much of backlog is taken, which a semaphore does not tell.
	backlogBytes atomic.Int64

	ctx     context.Context // ends when the writer stops
	cancel  context.CancelCauseFunc
	wake    chan struct{} // tells run to look at the queue, renewFrom and err
	grown   chan struct{}
	stopped chan struct{}

	// These are written under mu, but may be read without it.
	durable   atomic.Uint64 // a base.Seq
	leaseEnd  atomic.Int64  // a clock.Instant
	renewFrom atomic.Int64  // a clock.Instant
	refusing  atomic.Bool   // err != nil

	mu       spin.Mutex
	pace     Pace
	appended base.Commit
	queue    []*Entry // appended, but not yet handed to the pipeline
	// marks cover the records that are not yet durable, in order. The last one
	// covers the queue.
	marks    []*mark
	renewed  chan struct{} // closed and replaced at each win
	won      base.Slot
	unmerged []Group  // durable, but not yet archived; ends with slot won
	err      error    // why nothing more is accepted
	inDoubt  base.Seq // once stopped: the last record that may have landed
}

// mark lets the commits that share a segment wait on one channel.
type mark struct {
	through      base.Seq
	backlogBytes int64
	durable      chan struct{}
}

// NewWriter starts a writer. It sends nothing until there is something to do.
func (l Log) NewWriter(cfg WriterConfig) *Writer {
	w := &Writer{
		log: l, cfg: cfg, backlog: semaphore.NewWeighted(maxBacklogBytes),
		wake: make(chan struct{}, 1), grown: make(chan struct{}, 1), stopped: make(chan struct{}),
		renewed: make(chan struct{}), pace: cfg.Pace, appended: cfg.Last, unmerged: cfg.Tail,
	}
	w.cfg.Tail = nil
	w.durable.Store(uint64(cfg.Last.Seq))
	w.renewFrom.Store(int64(longAgo))
	w.ctx, w.cancel = context.WithCancelCause(objstore.WithPriority(context.Background(), objstore.PriorityLog))
	header := Segment{DB: l.Lineage.DB, Epoch: cfg.Epoch.Number, Nonce: rand.Uint64()}
	go newSender(w, newPipeline(header, cfg.Epoch.Window, cfg.Pace, cfg.Last.Seq)).run()
	return w
}

// Entry is a payload that has been admitted, and so can be appended at once.
type Entry struct {
	payload      []byte
	body         []byte        // instead of payload: that of a group of its own
	spill        *base.BlobRef // instead of either
	backlogBytes int64
	commit       base.Commit
}

// Spill returns the blob that a large payload was uploaded to, if any.
func (e *Entry) Spill() *base.BlobRef { return e.spill }

// Admit waits until the log has room for a payload, which it keeps. The entry
// must then be passed to Append or to Discard.
func (w *Writer) Admit(ctx context.Context, payload []byte) (*Entry, error) {
	e := &Entry{payload: payload, backlogBytes: int64(max(len(payload), minEntryBytes))}
	stage := len(payload) > minStagedBytes && w.backlogBytes.Load()+e.backlogBytes > stageBytes
	if !stage && w.backlog.TryAcquire(e.backlogBytes) {
		w.backlogBytes.Add(e.backlogBytes)
		return e, nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(w.ctx, func() { cancel(context.Cause(w.ctx)) })()

	var err error
	if stage {
		body := bodyOf(make([]byte, 0, len(payload)*2/3), []*Entry{e}) // grown bit by bit, it would be copied five times
		if e = w.admitAlone(body); e != nil {
			return e, nil
		}
		ref := blob.Describe(w.cfg.NewID(), body)
		e = &Entry{spill: &ref, backlogBytes: minEntryBytes}
		err = w.log.Blobs.Write(ctx, ref, body)
	}
	if err == nil {
		err = w.backlog.Acquire(ctx, e.backlogBytes)
	}
	if err == nil {
		w.backlogBytes.Add(e.backlogBytes)
	} else if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return e, err
}

// admitAlone returns nil unless a group's body can be carried as the whole backlog.
func (w *Writer) admitAlone(body []byte) *Entry {
	e := &Entry{backlogBytes: int64(max(len(body), minEntryBytes))}
	if len(body) > maxLoneBytes || !w.backlog.TryAcquire(e.backlogBytes) {
		return nil
	}
	if !w.backlogBytes.CompareAndSwap(0, e.backlogBytes) {
		w.backlog.Release(e.backlogBytes)
		return nil
	}
	e.body = slices.Clone(body) // without its spare room, as it is kept until it is archived
	return e
}

// Discard gives back the room of an entry that will not be appended.
func (w *Writer) Discard(e *Entry) { w.release(e.backlogBytes) }

func (w *Writer) release(backlogBytes int64) {
	w.backlogBytes.Add(-backlogBytes)
	w.backlog.Release(backlogBytes)
}

// Append gives an entry its sequence number and commit time. It never waits.
func (w *Writer) Append(e *Entry) (base.Commit, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err != nil {
		return base.Commit{}, w.err
	}
	// Times rise strictly, whatever the clock does, so that any commit can be
	// told from its neighbours in a restore.
	e.commit = base.Commit{Seq: w.appended.Seq + 1, Time: max(base.TimestampOf(w.cfg.Clock.Wall()), w.appended.Time+1)}
	w.appended = e.commit
	if len(w.queue) == 0 {
		w.marks = append(w.marks, &mark{durable: make(chan struct{})})
		signal(w.wake)
	}
	w.queue = append(w.queue, e)
	m := w.marks[len(w.marks)-1]
	m.through = e.commit.Seq
	m.backlogBytes += e.backlogBytes
	return e.commit, nil
}

// SetPace changes the budget from the next segment on.
func (w *Writer) SetPace(pace Pace) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.pace = pace
}

// Durable returns the last record that is known to be in the store.
func (w *Writer) Durable() base.Seq { return base.Seq(w.durable.Load()) }

// WaitDurable waits until an appended record is in the store. An error is
// either base.ErrNotCommitted or base.ErrUnknownOutcome.
func (w *Writer) WaitDurable(ctx context.Context, seq base.Seq) error {
	if seq <= w.Durable() {
		return nil
	}
	w.mu.Lock()
	var durable chan struct{}
	if seq > w.Durable() {
		durable = w.marks[slices.IndexFunc(w.marks, func(m *mark) bool { return m.through >= seq })].durable
	}
	w.mu.Unlock()
	if durable == nil {
		return nil
	}
	select {
	case <-durable:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", base.ErrUnknownOutcome, context.Cause(ctx))
	case <-w.stopped:
	}
	switch {
	case seq <= w.Durable():
		return nil
	case seq <= w.inDoubt:
		return fmt.Errorf("%w: %w", base.ErrUnknownOutcome, w.Err())
	default:
		return fmt.Errorf("%w: %w", base.ErrNotCommitted, w.Err())
	}
}

// Unmerged returns the durable groups that are not yet archived, and the slot
// that can be the floor once they are.
func (w *Writer) Unmerged() (groups []Group, floor base.Slot) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clip(w.unmerged), w.won
}

// UnmergedBytes returns the size of the archive that Unmerged would make.
func (w *Writer) UnmergedBytes() int {
	groups, _ := w.Unmerged()
	return groupsBytes(groups...)
}

// Merged forgets the first n unmerged groups.
func (w *Writer) Merged(n int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.unmerged = append([]Group(nil), w.unmerged[n:]...)
}

// Grown receives when a slot has been won since it last did.
func (w *Writer) Grown() <-chan struct{} { return w.grown }

// Drain refuses further appends and lease checks, waits for what was appended
// to be durable, and stops the writer. If it returns nil, the epoch can be
// ended without seals: no segment holds a record beyond Durable.
func (w *Writer) Drain(ctx context.Context) error {
	last := w.refuse(base.ErrClosed)
	err := w.WaitDurable(ctx, last)
	w.Abort(base.ErrClosed)
	return err
}

// Fence tells the writer that a successor has claimed the database. It sends
// nothing more, learns what it can of the segments in flight, and stops.
func (w *Writer) Fence() { w.refuse(base.ErrFenced) }

// Abort stops the writer at once.
func (w *Writer) Abort(cause error) {
	w.refuse(cause)
	w.cancel(cause)
	<-w.stopped
}

// Stopped is closed once the writer has stopped.
func (w *Writer) Stopped() <-chan struct{} { return w.stopped }

// Err returns why the writer accepts nothing more, or nil if it still does.
func (w *Writer) Err() error {
	if !w.refusing.Load() {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.err
}

// refuse ends appends and the lease, and returns the last record appended.
func (w *Writer) refuse(cause error) base.Seq {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil || errors.Is(cause, base.ErrFenced) {
		w.err = cause
		w.refusing.Store(true)
	}
	signal(w.wake)
	return w.appended.Seq
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
