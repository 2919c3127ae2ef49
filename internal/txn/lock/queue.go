package lock

import (
	"errors"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/engine/kv"
)

// ErrDismissed means that Trim has ended the wait.
var ErrDismissed = errors.New("dismissed from the queue")

// Queue describes those who wait for exactly one span.
type Queue struct {
	Waiters int
	// Turns counts the waiters who have been granted the span since it was last free.
	Turns int
	// Since is when the first of the waiters began to wait.
	Since time.Time
	// AllWaiters counts those who wait for any span in the table.
	AllWaiters int
	// StoreWait is when a holder last called NoteStoreWait, since the span was last free. It is zero if several have had the span since.
	StoreWait time.Time
}

// Queue returns the queue for span.
func (t *Table) Queue(span kv.Span) Queue {
	if t.index.vacant(span) {
		return Queue{}
	}
	t.mu.Lock()
	defer t.unlock()
	e := t.index.find(span)
	if e == nil {
		return Queue{}
	}
	q := Queue{Waiters: len(e.queue), Turns: e.turns, AllWaiters: t.stats.Waiting}
	if len(e.queue) > 0 {
		q.Since = e.queue[0].since
	}
	if e.waitsForStore() {
		q.StoreWait = time.Unix(0, e.storeWait)
	}
	return q
}

// waitsForStore reports whether one of the last few holders has waited for the store. A span that
// passes on many times between two such waits is slowed by them, but its rate is not the store's.
func (e *entry) waitsForStore() bool {
	const fewTurns = 3
	return e.storeWait != 0 && e.turns-e.waitTurn <= fewTurns
}

// NoteStoreWait marks the queues of all that the owner holds. It reports whether the wait is a link of a
// chain: whether one of them has been passed on, and was marked by one of its last few holders.
func (o *Owner) NoteStoreWait(now time.Time) (chained bool) {
	o.table.mu.Lock()
	defer o.table.unlock()
	for _, h := range o.holds {
		if h.entry != nil {
			chained = chained || h.entry.turns > 0 && h.entry.waitsForStore()
			h.entry.storeWait, h.entry.waitTurn = now.UnixNano(), h.entry.turns
		}
	}
	return chained
}

// IsOldest reports whether the owner is older than all who hold exactly span, and all who wait for it.
func (o *Owner) IsOldest(span kv.Span) bool {
	o.table.mu.Lock()
	defer o.table.unlock()
	e := o.table.index.find(span)
	if e == nil {
		return true
	}
	hasElder := slices.ContainsFunc(e.holds, func(h *hold) bool { return h.owner.age.compare(o.age) < 0 })
	return !hasElder && e.ahead(o.age) == 0
}

// Trim ends the waits of the Dismissible requests for exactly span, apart from those in the first places of its queue.
func (t *Table) Trim(span kv.Span, places int) {
	t.mu.Lock()
	defer t.unlock()
	e := t.index.find(span)
	if e == nil || len(e.queue) <= places {
		return
	}
	for _, w := range slices.Clone(e.queue[places:]) {
		if w.Dismissible {
			t.dismissLocked(w, ErrDismissed)
		}
	}
}
