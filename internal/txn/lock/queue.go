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
	// AllWaiters counts those who wait for any span in the table.
	AllWaiters int
	// StoreWait is when a holder last called NoteStoreWait, since the span was last free.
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
	return Queue{Waiters: len(e.queue), Turns: e.turns, AllWaiters: t.stats.Waiting, StoreWait: time.Unix(0, e.storeWait)}
}

// NoteStoreWait marks the queues of all that the owner holds. It reports whether the wait is a link of a
// chain: whether one of them has been passed on, and has already been marked, since it was last free.
func (o *Owner) NoteStoreWait(now time.Time) (chained bool) {
	o.table.mu.Lock()
	defer o.table.unlock()
	for _, h := range o.holds {
		if h.entry != nil {
			chained = chained || h.entry.turns > 0 && h.entry.storeWait != 0
			h.entry.storeWait = now.UnixNano()
		}
	}
	return chained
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
