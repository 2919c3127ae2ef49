package lock

import "github.com/varvedb/varve/internal/engine/kv"

// Queue describes those who wait for exactly one span.
type Queue struct {
	Waiters int
	// Turns counts the waiters who have been granted the span since it was last free.
	Turns int
	// AllWaiters counts those who wait for any span in the table.
	AllWaiters int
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
	return Queue{Waiters: len(e.queue), Turns: e.turns, AllWaiters: t.stats.Waiting}
}
