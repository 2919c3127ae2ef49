package lock

import (
	"fmt"
	"iter"

	"github.com/varvedb/varve/internal/base/ticket"
)

// A transaction may do part of its work in others, and wait for them: an ALTER TABLE fills a new
// index that way. That wait is on no lock, yet it can be part of a deadlock. So those others are
// its children, as in nested transactions. Whoever waits for the parent's locks waits for whatever
// its children wait for, and a child never waits for its parent.

// ErrParentDeadlock means that a child was chosen to break a cycle that passes through a lock
// of its parent's. The others go on only once the parent has released its locks.
var ErrParentDeadlock = fmt.Errorf("%w", ErrDeadlock)

// NewChild returns an owner that o will wait for. Children may run at the same time as each
// other, but o must ask for no lock while one of them is waiting. They can have no children.
func (o *Owner) NewChild() *Owner {
	if o.parent != nil {
		panic("lock: a child cannot have children")
	}
	child := o.table.NewOwner(ticket.New()) // as the batches of a long job must not pass every client
	child.parent, child.label, child.urgency = o, o.label, o.urgency
	return child
}

// related reports whether two owners are the same, or are parent and child.
func (o *Owner) related(other *Owner) bool {
	return o == other || o.parent == other || other.parent == o
}

// noteWaitLocked records that the owner has begun to wait, or with nil that it has stopped.
func (o *Owner) noteWaitLocked(w *waiter) {
	switch p := o.parent; {
	case p == nil:
	case w != nil:
		p.childWaits = append(p.childWaits, w)
	default:
		p.childWaits = without(p.childWaits, o.waiting)
	}
	if w != nil {
		o.table.waiters.push(w)
	} else {
		o.table.waiters.remove(o.waiting)
	}
	o.waiting = w
}

// waitsLocked yields the waits that must end before the owner can release its locks.
func (o *Owner) waitsLocked() iter.Seq[*waiter] {
	return func(yield func(*waiter) bool) {
		if o.waiting != nil && !yield(o.waiting) {
			return
		}
		for _, w := range o.childWaits {
			if !yield(w) {
				return
			}
		}
	}
}

// throughParent reports whether a cycle comes to its i-th waiter by way of that one's parent.
func throughParent(cycle []edge, i int) bool {
	before := cycle[(i+len(cycle)-1)%len(cycle)]
	return before.to != cycle[i].from.owner
}
