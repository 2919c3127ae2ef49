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
	t.AdvanceUrgent()
	return func() {
		for _, u := range urgencies {
			u.raised.Add(-1)
		}
	}
}

// AdvanceUrgent sends the urgent waiters to the front of their queues, and likewise those whom they are now waiting for.
func (t *Table) AdvanceUrgent() {
	t.mu.Lock()
	defer t.unlock()
	var urgent []*waiter
	others := map[*Owner]*waiter{}
	for w := t.waiters.first; w != nil; w = w.later {
		if w.owner.urgency.Raised() {
			urgent = append(urgent, w)
		} else {
			others[w.owner] = w
		}
	}
	for ; len(urgent) > 0; urgent = urgent[1:] {
		w := urgent[0]
		if w.behind == nil {
			t.jumpLocked(w)
		}
		for holder := range t.awaitedLocked(w) {
			if next := others[holder]; next != nil {
				urgent = append(urgent, next)
				delete(others, holder)
			}
		}
	}
}
