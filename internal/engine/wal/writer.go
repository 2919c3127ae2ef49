package wal

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/invariants"
	"github.com/varvedb/varve/internal/base/spinlock"
	"github.com/varvedb/varve/internal/engine/blob"
	"github.com/varvedb/varve/internal/objstore"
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
	// In a shared log there are always others to hold up, and this takes the place of both. A quick log holds them up only briefly.
	sharedStageBytes = maxMemberBytes / 2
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
	// ShortestLease is that of any log that the writer may come to use.
	ShortestLease time.Duration
}

// Writer appends to a database's log in one epoch. Start one only when all earlier
// epochs are sealed and their leases waited out.
//
// A record passes through queue, carried and unmerged. The sender of the current
// stay moves it from the first to the second, and a won slot from there to the third.
type Writer struct {
	log     Log
	cfg     WriterConfig
	savings *savings
	dates   *calendar
	backlog *semaphore.Weighted
	// backlogBytes is how much of backlog is taken, which a semaphore does not tell.
	backlogBytes atomic.Int64

	ctx     context.Context // ends when the writer stops
	cancel  context.CancelCauseFunc
	fenced  chan struct{} // receives when a successor has claimed the database
	grown   chan struct{}
	stopped chan struct{}

	// cutting is held while entries become groups, and while the stay changes or ends.
	// It comes before mu, and is never held across I/O.
	cutting sync.Mutex
	ending  bool // guarded by cutting: nothing more is cut

	leap atomic.Pointer[leap]

	// These are written under mu, but may be read without it.
	stay     atomic.Pointer[stay]
	durable  atomic.Uint64 // a base.Seq
	refusing atomic.Bool   // err != nil

	mu       spinlock.Mutex
	pace     Pace
	appended base.Commit
	usage    Usage
	queue    []*Entry // appended, but not yet in a group
	cleared  int      // how many of those, from the first, may be sent: see condition.go
	clearing bool     // clearQueue is running, or has found a condition that does not hold
	hurried  base.Seq // see Hurry
	carried  []Group  // not yet durable
	unmerged []Group  // durable, but not yet archived
	lastLate base.Seq // the last record that took over LateLanding to become durable
	// waitSets cover the records that are not yet durable, in order. The last one
	// covers the queue.
	waitSets []*waitSet
	// wanted is closed at the next append. It is nil unless a reader of the log waits for that.
	wanted chan struct{}
	// won is a slot of the database's own log whose records are all unmerged or archived.
	won base.Slot
	// lastOwnSlot is the last slot that finished stays in the database's own log have sent.
	lastOwnSlot base.Slot
	left        []*stay  // earlier stays that the manifest still lists, in order
	err         error    // why nothing more is accepted
	inDoubt     base.Seq // the last record that may have landed in an earlier stay or, once stopped, in any
}

// Usage counts what a Writer has done since it started.
type Usage struct {
	Commits, Bytes int64
	DatedAhead     int64 // of the commits
	// SharedSegments is its share of the segments of shared logs, each of which is divided by bytes.
	SharedSegments float64
	SharedBytes    int64 // and of their bytes
	// Wait is how long its records have lately taken to become durable.
	Wait time.Duration
}

// waitSet lets the commits that share a segment wait on one channel.
type waitSet struct {
	began        time.Time
	through      base.Seq
	backlogBytes int64
	durable      chan struct{}
	// brief also ends after BriefWait, or when the writer stops. It is nil until WaitBriefly needs it.
	brief    context.Context
	endBrief context.CancelFunc
}

// NewWriter starts a writer, in the database's own log. It sends nothing until there is something to do.
func (l Log) NewWriter(cfg WriterConfig) *Writer {
	w := &Writer{
		log: l, cfg: cfg, savings: recoverSavings(cfg.Pace, cfg.Last, cfg.Clock), backlog: semaphore.NewWeighted(maxBacklogBytes),
		fenced: make(chan struct{}, 1), grown: make(chan struct{}, 1), stopped: make(chan struct{}),
		pace: cfg.Pace, appended: cfg.Last, unmerged: cfg.Tail, dates: newCalendar(cfg.Clock, cfg.ShortestLease),
	}
	w.cfg.Tail = nil
	w.leap.Store(&leap{clock.Leaps(cfg.Clock), longAgo})
	w.durable.Store(uint64(cfg.Last.Seq))
	w.ctx, w.cancel = context.WithCancelCause(objstore.WithPriority(context.Background(), objstore.PriorityLog))
	w.beginLocked(w.ownStayLocked())
	go w.run()
	return w
}

// Entry is a payload that has been admitted, and so can be appended at once.
type Entry struct {
	payload      []byte
	body         []byte        // instead of payload: that of a group of its own
	spill        *base.BlobRef // instead of either
	backlogBytes int64
	payloadBytes int
	chained      bool // see InChain
	commit       base.Commit
	appended     time.Time

	condition Condition
	question  *clock.Question // by which that is judged, or nil if there is no need
}

// Spill returns the blob that a large payload was uploaded to, if any.
func (e *Entry) Spill() *base.BlobRef { return e.spill }

// Admit waits until the log has room for a payload, which it keeps. The entry
// must then be passed to Append or to Discard.
func (w *Writer) Admit(ctx context.Context, payload []byte) (*Entry, error) {
	e, err := w.admit(ctx, payload)
	e.payloadBytes = len(payload)
	e.condition, _ = ctx.Value(conditionKey{}).(Condition)
	return e, err
}

type inChain struct{}

// InChain returns the context for a commit that the next one cannot begin without, where nobody else is committing.
// Its payload takes its place before it is uploaded, since the uploads would otherwise come one after another.
func InChain(ctx context.Context) context.Context { return context.WithValue(ctx, inChain{}, true) }

func (w *Writer) admit(ctx context.Context, payload []byte) (*Entry, error) {
	e := &Entry{payload: payload, backlogBytes: int64(max(len(payload), minEntryBytes))}
	stageAbove, loneLimit := int64(stageBytes), maxLoneBytes
	if s := w.stay.Load(); s.Shared() && !s.sender.log.Quick() {
		stageAbove, loneLimit = sharedStageBytes, sharedStageBytes
	} else if !s.Shared() && len(payload) > minStagedBytes && ctx.Value(inChain{}) != nil {
		stageAbove, e.chained = maxBacklogBytes/2, true
	}
	stage := len(payload) > minStagedBytes && w.backlogBytes.Load()+e.backlogBytes > stageAbove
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
		if e = w.admitAlone(body, loneLimit); e != nil {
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
func (w *Writer) admitAlone(body []byte, limitBytes int) *Entry {
	e := &Entry{backlogBytes: int64(max(len(body), minEntryBytes))}
	if len(body) > limitBytes || !w.backlog.TryAcquire(e.backlogBytes) {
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
	var ahead bool
	if e.commit, ahead = w.dates.next(w.appended); ahead {
		w.usage.DatedAhead++
	}
	w.appended, e.appended = e.commit, time.Now()
	if len(w.queue) == 0 {
		w.waitSets = append(w.waitSets, &waitSet{began: e.appended, durable: make(chan struct{})})
	}
	if w.wanted != nil {
		close(w.wanted)
		w.wanted = nil
	}
	w.usage.Commits++
	w.usage.Bytes += int64(e.payloadBytes)
	w.enqueueLocked(e)
	m := w.waitSets[len(w.waitSets)-1]
	m.through = e.commit.Seq
	m.backlogBytes += e.backlogBytes
	return e.commit, nil
}

// AwaitAppend waits until a record after the given one has been appended.
func (w *Writer) AwaitAppend(ctx context.Context, after base.Seq) error {
	w.mu.Lock()
	if w.appended.Seq > after {
		w.mu.Unlock()
		return nil
	} else if w.wanted == nil {
		w.wanted = make(chan struct{})
	}
	appended := w.wanted
	w.mu.Unlock()
	select {
	case <-appended:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-w.stopped:
		return w.Err()
	}
}

// SetPace changes the budget of the database's own log from the next segment on.
func (w *Writer) SetPace(pace Pace) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if pace.baseRate() < w.pace.baseRate() {
		w.savings.withdraw(math.Inf(1)) // whoever cuts a budget that far wants the requests to stop now
	}
	w.pace = pace
	if s := w.stay.Load(); !s.Shared() {
		s.sender.pace.Store(&pace)
	}
}

// Pace returns the database's budget.
func (w *Writer) Pace() Pace {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.pace
}

// Usage returns the writer's counters.
func (w *Writer) Usage() Usage {
	w.mu.Lock()
	defer w.mu.Unlock()
	usage := w.usage
	if len(w.waitSets) > 0 { // in a stall none becomes durable, and those that wait are half as old as the first
		usage.Wait = max(usage.Wait, time.Since(w.waitSets[0].began)/2)
	}
	return usage
}

// Last returns the last record that has been appended.
func (w *Writer) Last() base.Commit {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.appended
}

// Durable returns the last record that is known to be in the store.
func (w *Writer) Durable() base.Seq { return base.Seq(w.durable.Load()) }

// WaitDurable waits until an appended record is in the store. An error is
// either base.ErrNotCommitted or base.ErrUnknownOutcome.
func (w *Writer) WaitDurable(ctx context.Context, seq base.Seq) error {
	for seq > w.Durable() {
		select {
		case <-w.durableSignal(seq):
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", base.ErrUnknownOutcome, context.Cause(ctx))
		case <-w.stopped:
			return w.finalOutcome(seq)
		}
	}
	return nil
}

// BriefWait is longer than nearly every commit takes to become durable.
const BriefWait = time.Second

// WaitBriefly is WaitVisible for BriefWait at most, with no outcome. The commits of a segment share its timer,
// so only those that are late need one of their own.
func (w *Writer) WaitBriefly(ctx context.Context, seq base.Seq) {
	w.AwaitDate(seq) // which is usually the later of the two, so this order costs one wake-up
	w.mu.Lock()
	if seq <= w.Durable() {
		w.mu.Unlock()
		return
	}
	set := w.waitSetLocked(seq)
	if set.brief == nil {
		set.brief, set.endBrief = context.WithTimeout(w.ctx, BriefWait-LongestLead)
	}
	w.mu.Unlock()
	select {
	case <-set.brief.Done():
	case <-ctx.Done():
	}
}

func (w *Writer) waitSetLocked(seq base.Seq) *waitSet {
	return w.waitSets[slices.IndexFunc(w.waitSets, func(m *waitSet) bool { return m.through >= seq })]
}

// durableSignal returns a channel that is closed no later than when an appended record is durable.
func (w *Writer) durableSignal(seq base.Seq) <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	if seq > w.Durable() {
		return w.waitSetLocked(seq).durable
	}
	closed := make(chan struct{})
	close(closed)
	return closed
}

// finalOutcome is what WaitDurable returns once the writer has stopped.
func (w *Writer) finalOutcome(seq base.Seq) error {
	switch {
	case seq <= w.Durable():
		return nil
	case seq <= w.inDoubt:
		return fmt.Errorf("%w: %w", base.ErrUnknownOutcome, w.Err())
	default:
		return fmt.Errorf("%w: %w", base.ErrNotCommitted, w.Err())
	}
}

// publish makes it known that the records up to last are durable: to readers first, and
// only then to the commits that wait for it. Several logs may report the same records.
// If the news comes from the database's own log, ownSlot is the slot that was won.
func (w *Writer) publish(last base.Seq, ownSlot base.Slot) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if last > w.lastCutLocked() {
		panic(fmt.Sprintf("wal: record %d is durable, but none after %d has been sent", last, w.lastCutLocked()))
	}
	last = max(last, w.Durable())
	w.durable.Store(uint64(last))
	n := 0
	for n < len(w.carried) && w.carried[n].First <= last {
		n++
	}
	w.unmerged = append(w.unmerged, w.carried[:n]...)
	w.carried = slices.Delete(w.carried, 0, n)
	w.won = max(w.won, ownSlot)
	for len(w.waitSets) > 0 && w.waitSets[0].through <= last {
		w.release(w.waitSets[0].backlogBytes)
		close(w.waitSets[0].durable)
		wait := time.Since(w.waitSets[0].began)
		w.dates.noteWait(wait)
		if wait > LateLanding {
			w.lastLate = w.waitSets[0].through
		}
		w.usage.Wait += (wait - w.usage.Wait) / 8
		if end := w.waitSets[0].endBrief; end != nil {
			end()
		}
		w.waitSets = w.waitSets[1:]
	}
	if invariants.Enabled {
		invariants.Must("wal", w.checkLocked())
	}
	signal(w.grown)
}

// Unmerged is what the next archive and manifest can record.
type Unmerged struct {
	Groups []Group // durable, but not yet archived
	// Floor can be the floor of the database's own log once they are.
	Floor base.Slot
	// Finished are the earlier stays that the manifest can then drop.
	Finished []Stay
	// FreesLogStores says that one of those is in a quick log, whose stores a successor needs until then.
	FreesLogStores bool
	// Unclosed says that the last of Groups is in a log that the writer has left, and so may get no closing segment.
	Unclosed bool
	// CaughtUp says that some of Groups were slow to land, and that a later one was not.
	CaughtUp bool
}

// Bytes returns the size of the archive.
func (u Unmerged) Bytes() int { return groupsBytes(u.Groups...) }

// Unmerged returns what there is to merge now.
func (w *Writer) Unmerged() Unmerged {
	w.mu.Lock()
	defer w.mu.Unlock()
	u := Unmerged{Groups: slices.Clip(w.unmerged), Floor: w.won}
	u.CaughtUp = len(u.Groups) > 0 && u.Groups[0].First <= w.lastLate && w.lastLate < w.Durable()
	for _, s := range w.left {
		// A segment may land late in the old log, where a standby can read it. So the stay
		// is listed until all that was sent there is archived, acknowledged or not.
		if s.through <= w.Durable() {
			u.Finished = append(u.Finished, s.Stay)
			u.FreesLogStores = u.FreesLogStores || s.sender.log.Quick()
		}
		u.Unclosed = len(u.Groups) > 0 && s.through == w.Durable()
	}
	return u
}

// Merged takes note that a manifest has recorded u, and has its archives reach the given record.
func (w *Writer) Merged(u Unmerged, archived base.Seq) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.unmerged = append([]Group(nil), w.unmerged[len(u.Groups):]...)
	for _, s := range w.left {
		s.route.archived(archived)
	}
	w.stay.Load().route.archived(archived)
	if n := len(u.Finished); n > 0 && w.left[n-1].through > archived {
		panic(fmt.Sprintf("wal: dropping a stay that was sent record %d, with archives up to %d", w.left[n-1].through, archived))
	}
	w.left = slices.Delete(w.left, 0, len(u.Finished))
}

// Grown receives when there is more to merge than when it last did.
func (w *Writer) Grown() <-chan struct{} { return w.grown }

// Close refuses further appends and lease checks, waits for what was appended
// to be visible, and stops the writer. If it returns nil, the epoch can be
// ended without seals: no segment holds a record beyond Durable.
func (w *Writer) Close(ctx context.Context) error {
	last := w.refuse(base.ErrClosed)
	err := w.WaitVisible(ctx, last)
	w.Abort(base.ErrClosed)
	return err
}

// Fence tells the writer that a successor has claimed the database. It sends
// nothing more, learns what it can of the segments in flight, and stops.
func (w *Writer) Fence() {
	w.refuse(base.ErrFenced)
	signal(w.fenced)
}

// Abort stops the writer at once.
func (w *Writer) Abort(cause error) {
	w.refuse(cause)
	w.cancel(cause)
	<-w.stopped
}

// Context ends when the writer stops, and its cause says why.
func (w *Writer) Context() context.Context { return w.ctx }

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
	return w.appended.Seq
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
