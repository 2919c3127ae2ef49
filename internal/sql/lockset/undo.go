package lockset

import (
	"slices"

	"github.com/varvedb/varve/internal/sql/namedlock"
)

// Work that runs again after a conflict must find the named locks as they were. But to release those that it has taken would
// send it to the back of their queues, and to the same conflict. So they become spare: they hold others off until the
// request ends, calls a function that could tell, or asks for another lock, which might be out of order.

// Mark is a point among a session's grants.
type Mark uint64

// grant is one that the running request has had, and has not released.
type grant struct {
	name namedlock.Name
	at   Mark
}

// Grants returns the present point.
func (l *Set) Grants() Mark { return l.grants }

func (l *Set) recordGrant(name namedlock.Name) {
	l.granted = append(l.granted, grant{name, l.grants})
	l.grants++
	l.afterGrant = l.grants
}

// recordOther comes before a call of any function but GET_LOCK.
func (l *Set) recordOther() {
	l.releaseSpare()
	l.grants++
	l.afterOther = l.grants
}

// WouldWaitAgain reports whether work that ran again from a point would lose its spare locks. It would then queue
// for them while it held rows, which its application may never do, and so could bring others into a deadlock.
func (l *Set) WouldWaitAgain(since Mark) bool { return l.afterGrant > since && l.afterOther > since }

// lastGrant returns the index of a lock's latest grant, or -1.
func (l *Set) lastGrant(name namedlock.Name) int {
	for i, g := range slices.Backward(l.granted) {
		if g.name == name {
			return i
		}
	}
	return -1
}

// UndoGrants makes the grants since a point spare.
func (l *Set) UndoGrants(since Mark) {
	for n := len(l.granted); n > 0 && l.granted[n-1].at >= since; n-- {
		l.spare, l.granted = append(l.spare, l.granted[n-1].name), l.granted[:n-1]
	}
}

// EndRequest follows each request.
func (l *Set) EndRequest() {
	l.releaseSpare()
	l.granted, l.afterGrant, l.afterOther = nil, 0, 0
}

func (l *Set) releaseSpare() {
	for _, name := range l.spare {
		if own, held := l.findOwn(name); held {
			l.releaseOnce(own)
		}
	}
	l.spare = nil
}
