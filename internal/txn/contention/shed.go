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
// A transaction is turned away only as it arrives. One that has joined the queue keeps its place.

// ErrShed means that the transaction was turned away from a row that is wanted faster than it can
// be passed on. End the transaction, and run it again after a pause.
var ErrShed = errors.New("turned away from a hot row")

const (
	// maxExpendableLocks is the most work that shedding may throw away. A batch or a migration has more.
	maxExpendableLocks = 64
	// maxHotRows bounds the rows that are watched at once.
	maxHotRows = 256
)

// HotRow is a key whose queue is standing.
type HotRow struct {
	Key       []byte
	Waiters   int
	PerSecond float64 // transactions that it serves
	Shedding  bool
	Shed      uint64 // transactions that it has turned away
}

// hotRows holds the rows that have lately had long queues.
type hotRows struct {
	shed atomic.Uint64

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
	switch {
	case h == nil:
		return s.acquire(ctx, r)
	case r.Grip == lock.Soft:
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
	if h := s.shedAtWrite; h != nil && h.id == id && s.restarts == 0 && s.expendable() {
		return s.shed(ctx, h)
	}
	return nil
}

func (s *Scheduler) shed(ctx context.Context, h *hotRow) error {
	s.opts.Client.noteShed(h)
	h.shed.Add(1)
	s.shared.hotRows.shed.Add(1)
	if delay := h.pace(time.Now()); delay > 0 {
		s.locks.Release(lock.Firm)
		if queues := s.opts.Queues; queues != nil {
			queues.StallBegan()
			defer queues.StallEnded()
		}
		_ = clock.Sleep(ctx, delay) // without its locks it must end, even if it is interrupted
	}
	return ErrShed
}

// turnedAwayFrom counts the transaction's arrival at a queue, and returns nil if it may join.
func (s *Scheduler) turnedAwayFrom(span kv.Span) *hotRow {
	c := s.opts.Client
	if c == nil || s.restarts > 0 || !span.IsPoint() {
		return nil // a replay is no new arrival, and holds the row for no round trip
	}
	id, queue, now := idOf(span), s.shared.locks.Queue(span), time.Now()
	c.noteRow(id, true)
	h := s.shared.hotRows.load()[id]
	if h == nil && queue.Waiters >= minStandingWaiters {
		h = s.shared.hotRows.watch(now, id, span.Start)
	}
	if h == nil || h.admit(now, arrival{Queue: queue, gap: c.gap(id), connections: c.Connections(), expendable: s.expendable()}) {
		return nil
	}
	return h
}

// expendable reports whether the transaction may be turned away. An autocommit statement is not the
// cause of the queue, since it holds the row for no round trip, and few callers would run it again.
func (s *Scheduler) expendable() bool {
	return !s.opts.Client.Patient && !s.opts.OneShot && s.requests <= maxExpendableLocks
}
