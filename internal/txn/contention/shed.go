package contention

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn/lock"
)

// Load shedding at a hot row. A row that clients hold through their round trips takes a fixed
// number of transactions a second. If it is offered more, its queue grows until it has every
// connection of the application's pool, and work that does not want the row gets none. The pool is
// out of our sight, so all we can do is hand connections back, by turning the excess away.
//
// An error where MySQL would have waited is a harm too, so shedding needs evidence of three things:
//
//   - The queue is standing: it moves, but does not drain. This is CoDel's distinction.
//   - It has many of the connections, and they are shared with other work.
//   - Once shedding has begun, the connections that it frees do go on to other work.
//
// Whatever the evidence, a transaction is also turned away from a standing queue that would outlast its budget. It would only time out there.
//
// The oldest transaction that wants a row is never turned away. Another is turned away as it arrives, or from the back of the queue
// as shedding begins. Either way it is waiting for a lock in one of its client's statements, and so has appended nothing.

// ErrShed means that the transaction was turned away from a row that is wanted faster than it can
// be passed on. End the transaction, and run it again after a pause.
var ErrShed = errors.New("turned away from a hot row")

// Refusal is an ErrShed that tells of its row. All whom the row turns away in one spell get the same Refusal.
type Refusal struct {
	// StoreBound says that each of the row's holders waits for the last one's commit to be durable.
	StoreBound bool

	key   []byte
	table atomic.Pointer[string]
}

func (r *Refusal) Error() string { return ErrShed.Error() }
func (r *Refusal) Unwrap() error { return ErrShed }

// Table returns what find says of the row's key. It keeps the first answer that is not empty, since refusals must be cheap.
func (r *Refusal) Table(find func(key []byte) string) string {
	if table := r.table.Load(); table != nil {
		return *table
	}
	table := find(r.key)
	if table != "" {
		r.table.Store(&table)
	}
	return table
}

// rejection is a row, and what it says to those whom it turns away. The zero rejection is none.
type rejection struct {
	row     *hotRow
	refusal *Refusal
}

const (
	// maxExpendableLocks is the most work that shedding may throw away. A batch or a migration has more.
	maxExpendableLocks = 64
	// maxHotRows bounds the rows that are watched at once.
	maxHotRows = 1024
)

// minBoundedQueue is how many may wait for rows, however slowly those serve them. MySQL allows
// 151 connections by default, so an application that was made for it may expect that many to wait.
const minBoundedQueue = 150

// queueBound returns how many may wait for rows that serve so many transactions a second, if their queue is to drain in a given time.
func queueBound(perSecond float64, drain time.Duration) int {
	return max(int(perSecond*drain.Seconds()), minBoundedQueue)
}

// HotRow is a key whose queue is standing.
type HotRow struct {
	Key        []byte
	Waiters    int
	PerSecond  float64 // transactions that it serves
	StoreBound bool    // see Refusal
	Shedding   bool
	Shed       uint64 // transactions that it has turned away
}

// hotRows holds the rows that have lately had long queues.
type hotRows struct {
	shed    atomic.Uint64
	climate climate

	mu   sync.Mutex // of those who replace rows
	rows atomic.Pointer[map[rowID]*hotRow]
}

func (all *hotRows) load() map[rowID]*hotRow {
	if rows := all.rows.Load(); rows != nil {
		return *rows
	}
	return nil
}

// watch returns the record of a row, or nil if too many others have one.
func (all *hotRows) watch(now time.Time, id rowID, key []byte) *hotRow {
	all.mu.Lock()
	defer all.mu.Unlock()
	if h := all.load()[id]; h != nil {
		return h
	}
	rows := map[rowID]*hotRow{}
	maps.Copy(rows, all.load())
	maps.DeleteFunc(rows, func(_ rowID, h *hotRow) bool { return h.forgotten(now) })
	if len(rows) < maxHotRows {
		rows[id] = &hotRow{id: id, key: slices.Clone(key)}
		all.rows.Store(&rows)
	}
	return rows[id]
}

// HotRows returns the keys that have standing queues, the longest first.
func (c *Controller) HotRows() (found []HotRow) {
	now := time.Now()
	for _, h := range c.hotRows.load() {
		if row, standing := h.describe(now); standing {
			found = append(found, row)
		}
	}
	slices.SortFunc(found, func(a, b HotRow) int { return cmp.Or(b.Waiters-a.Waiters, slices.Compare(a.Key, b.Key)) })
	return found
}

// acquireOrShed waits for a lock that a client's statement needs, unless the transaction is turned away.
func (s *Scheduler) acquireOrShed(ctx context.Context, r lock.Request) error {
	if r.NoWait || r.Mode != lock.Exclusive {
		return s.acquire(ctx, r)
	}
	h := s.turnedAwayFrom(r.Span)
	r.Dismissible = s.arrives(r.Span) && s.expendable()
	for h.refusal == nil {
		if err := s.acquire(ctx, r); !errors.Is(err, lock.ErrDismissed) {
			return err
		}
		h = s.shared.hotRows.load()[idOf(r.Span)].rejection()
		r.Dismissible = false // if shedding has ended already, it queues again
	}
	if r.Grip == lock.Soft {
		// A plain read must not fail on a guess that a write will follow. It goes on without its lock.
		s.shedAtWrite = h
		return lock.ErrTimeout
	}
	return s.shed(ctx, h)
}

// noteLock hears of each request for a lock, other than a soft one. It fails the write of a
// row whose plain read was turned away, since others are about to change what that read saw.
func (s *Scheduler) noteLock(ctx context.Context, r lock.Request) error {
	c := s.opts.Client
	if c == nil || r.Mode != lock.Exclusive || !r.Span.IsPoint() {
		return nil
	}
	id := idOf(r.Span)
	c.noteRow(id, false)
	if h := s.shedAtWrite; h.refusal != nil && h.row.id == id && s.restarts == 0 && s.expendable() && !s.locks.IsOldest(r.Span) {
		s.guessedRight(r.Span, true) // or the row would cool, and its readers would queue where none is turned away
		return s.shed(ctx, h)
	}
	return nil
}

func (s *Scheduler) shed(ctx context.Context, from rejection) error {
	h := from.row
	s.opts.Client.noteShed(h)
	h.shed.Add(1)
	s.shared.hotRows.shed.Add(1)
	if delay := min(h.pace(time.Now()), s.opts.Bearer.Left()); delay > 0 {
		s.locks.Release(lock.Firm)
		defer s.beginWait(kv.Span{})()
		_ = clock.Sleep(ctx, delay) // without its locks it must end, even if it is interrupted
	}
	return from.refusal
}

// arrives reports whether a wait for span counts as an arrival. A replay is none, and holds the row for no round trip.
func (s *Scheduler) arrives(span kv.Span) bool {
	return s.opts.Client != nil && s.restarts == 0 && span.IsPoint()
}

// turnedAwayFrom counts the transaction's arrival at a queue, and returns no rejection if it may join.
func (s *Scheduler) turnedAwayFrom(span kv.Span) rejection {
	if !s.arrives(span) {
		return rejection{}
	}
	c, all := s.opts.Client, &s.shared.hotRows
	id, queue, now := idOf(span), s.shared.locks.Queue(span), time.Now()
	c.noteRow(id, true)
	h, storeBound := all.load()[id], now.Sub(queue.StoreWait) < storeBoundTime
	if h == nil && queue.Waiters < minStandingWaiters && (!storeBound || queue.Waiters < storeBoundWaiters) {
		return rejection{}
	}
	a := arrival{Queue: queue, gap: c.gap(id), expendable: s.expendable(), storeBound: storeBound, budget: s.opts.Bearer.Left()}
	all.climate.describe(now, &a)
	if h == nil && (a.watched() || a.siblingPerSecond > 0) {
		h = all.watch(now, id, span.Start)
	}
	if h == nil {
		return rejection{}
	}
	a.connections = c.Connections()
	if h.admit(now, a) || s.locks.IsOldest(span) {
		return rejection{}
	}
	v := h.verdict(a)
	if v.storeBoundRate > 0 {
		all.climate.noteOverload(now, v.storeBoundRate)
	}
	if v.places > 0 {
		s.shared.locks.Trim(span, v.places)
	}
	return rejection{h, v.refusal}
}

func (h *hotRow) rejection() rejection {
	if h == nil {
		return rejection{}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return rejection{h, h.refusal}
}

// expendable reports whether the transaction may be turned away. An autocommit statement is not the
// cause of the queue, since it holds the row for no round trip, and few callers would run it again.
func (s *Scheduler) expendable() bool {
	return !s.opts.Client.Patient && !s.opts.OneShot && s.requests+len(s.deferred) <= maxExpendableLocks
}
