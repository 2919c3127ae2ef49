package lock

import (
	"iter"
	"slices"
)

// edge is one step in a cycle: from waits for a hold of to's, or, if that is
// nil, only for its turn behind to.
type edge struct {
	from *waiter
	to   *Owner
	hold *hold
}

// breakCyclesLocked ends every deadlock that w has just completed. Only a new
// wait can close a cycle, since whoever is granted a lock waits for nothing.
func (t *Table) breakCyclesLocked(w *waiter) {
	for w.entry != nil {
		cycle := t.findCycleLocked(w)
		if cycle == nil {
			return
		}
		t.breakLocked(cycle)
	}
}

// breakLocked removes the edge whose loss hurts least.
func (t *Table) breakLocked(cycle []edge) {
	for _, e := range cycle {
		if w := e.from; e.hold == nil {
			w.jumps, w.entry.jumpers = true, append(w.entry.jumpers, w)
			t.changed = append(t.changed, w.Span)
			return
		}
	}
	for _, e := range cycle {
		if e.from.Grip == Soft {
			t.dismissLocked(e.from, ErrTimeout)
			return
		}
	}
	for _, e := range cycle {
		if e.hold.grip == Soft {
			t.revokeLocked(e.hold)
			return
		}
	}
	if w := follower(cycle); w != nil {
		t.dismissLocked(w, ErrYield)
		return
	}
	t.stats.Deadlocks++
	t.dismissLocked(victim(cycle))
}

// victim chooses whose wait fails, and with what. It prefers a volunteer, or an owner who has lost a lock, as its work is probably
// void already, if that costs it only a replay with the same ticket. Otherwise it is the youngest. A parent, which
// may have been building an index for hours, loses only if the cycle has nothing but parents.
// One that is Precious loses only to another.
func victim(cycle []edge) (*waiter, error) {
	var candidates, children []*waiter
	anyCheap := slices.ContainsFunc(cycle, func(e edge) bool { return !e.from.owner.isPrecious() })
	for i, e := range cycle {
		switch w := e.from; {
		case anyCheap && w.owner.isPrecious():
		case throughParent(cycle, i):
			children = append(children, w)
		case w.Replayable && (w.owner.volunteers || w.regains && w.Grip == Revocable):
			return w, ErrDeadlock
		default:
			candidates = append(candidates, w)
		}
	}
	if len(candidates) > 0 {
		return slices.MaxFunc(candidates, func(a, b *waiter) int { return a.owner.age.compare(b.owner.age) }), ErrDeadlock
	}
	return slices.MaxFunc(children, func(a, b *waiter) int { return a.owner.parent.age.compare(b.owner.parent.age) }), ErrParentDeadlock
}

func (o *Owner) isPrecious() bool { return o.precious || o.parent != nil && o.parent.precious }

func (t *Table) findCycleLocked(origin *waiter) []edge {
	t.searches++
	var path []edge
	var reaches func(*waiter) bool
	reaches = func(w *waiter) bool {
		w.searched = t.searches
		for owner, h := range t.awaitedLocked(w) {
			path = append(path, edge{w, owner, h})
			for next := range owner.waitsLocked() {
				if next == origin || next.searched != t.searches && reaches(next) {
					return true
				}
			}
			path = path[:len(path)-1]
		}
		return false
	}
	if !reaches(origin) {
		return nil
	}
	return path
}

// awaitedLocked yields the owners that w waits for, each with its hold, or with
// nil if it is an earlier waiter. It leaves out waiters who lead nowhere new.
func (t *Table) awaitedLocked(w *waiter) iter.Seq2[*Owner, *hold] {
	return func(yield func(*Owner, *hold) bool) {
		if w.behind != nil {
			for h := w.behind.leader(); h != nil && yield(h.owner, h); h = h.leader() {
			}
			return
		}
		oneQueue := true
		for e := range t.index.overlapping(w.Span) {
			oneQueue = oneQueue && (e == w.entry || len(e.queue) == 0)
			for _, h := range e.holds {
				if w.excludes(h) && !yield(h.owner, h) { // even if it may follow h, it cannot commit first
					return
				}
			}
		}
		// On a hot key, all who are ahead wait for the same holds as w does.
		if w.jumps || oneQueue && w.Mode == Exclusive {
			return
		}
		for e := range t.index.overlapping(w.Span) {
			for _, v := range slices.Backward(e.queue[:e.ahead(w.place)]) {
				if w.Mode.conflicts(v.Mode) && !yield(v.owner, nil) {
					return
				}
				if v.Mode == Exclusive && !v.jumps {
					break // v waits for all who are ahead of it
				}
			}
		}
	}
}
