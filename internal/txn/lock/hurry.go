package lock

import "sync/atomic"

// Urgency is priority inheritance, for work that something outside the table is waiting for, as a move
// waits for a CALL. While it is raised, the requests of its owners go to the front of their queues.
type Urgency struct{ raised atomic.Int32 }

// Raised is false for a nil Urgency.
func (u *Urgency) Raised() bool { return u != nil && u.raised.Load() > 0 }

// SetUrgency applies to the owner's later requests, and to its later children. u may be nil.
func (o *Owner) SetUrgency(u *Urgency) { o.urgency = u }

// Hurry raises urgencies until calm is called. That also applies to requests that are waiting already.
func (t *Table) Hurry(urgencies []*Urgency) (calm func()) {
	for _, u := range urgencies {
		u.raised.Add(1)
	}
	t.mu.Lock()
	defer t.unlock()
	for w := t.waiters.first; w != nil; w = w.later {
		if w.behind == nil && !w.jumps && w.owner.urgency.Raised() { // it now waits for fewer, so there is no new cycle
			w.jumps, w.entry.jumpers = true, append(w.entry.jumpers, w)
			t.changed = append(t.changed, w.Span)
		}
	}
	return func() {
		for _, u := range urgencies {
			u.raised.Add(-1)
		}
	}
}
