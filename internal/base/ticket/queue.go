package ticket

import (
	"slices"
	"sort"
)

// Queue holds waiters in the order of their tickets, the oldest first. The zero Queue is empty. It is not safe for concurrent use.
//
// It is a sorted slice, since nearly all waiters join near the back and leave from the front.
type Queue[T comparable] struct{ places []place[T] }

type place[T any] struct {
	ticket Ticket
	waiter T
}

// Len returns how many are waiting.
func (q *Queue[T]) Len() int { return len(q.places) }

// At returns the waiter that has i others ahead of it.
func (q *Queue[T]) At(i int) T { return q.places[i].waiter }

// Ahead returns how many waiters would be ahead of one that joined with t.
func (q *Queue[T]) Ahead(t Ticket) int {
	return sort.Search(len(q.places), func(i int) bool { return q.places[i].ticket.Compare(t) > 0 })
}

// Join adds a waiter, behind all whose tickets are as old.
func (q *Queue[T]) Join(t Ticket, waiter T) {
	q.places = slices.Insert(q.places, q.Ahead(t), place[T]{t, waiter})
}

// Take removes the waiter that has i others ahead of it, and returns it.
func (q *Queue[T]) Take(i int) T {
	waiter := q.places[i].waiter
	if i == 0 && len(q.places) > 1 {
		clear(q.places[:1])
		q.places = q.places[1:]
	} else {
		q.places = slices.Delete(q.places, i, i+1)
	}
	return waiter
}

// Leave removes a waiter, and reports whether it was still there.
func (q *Queue[T]) Leave(waiter T) bool {
	i := slices.IndexFunc(q.places, func(p place[T]) bool { return p.waiter == waiter })
	if i >= 0 {
		q.Take(i)
	}
	return i >= 0
}

// Cut removes all but the first few waiters, and returns those that it has removed.
func (q *Queue[T]) Cut(kept int) (cut []T) {
	kept = min(kept, len(q.places))
	for _, p := range q.places[kept:] {
		cut = append(cut, p.waiter)
	}
	q.places = slices.Delete(q.places, kept, len(q.places))
	return cut
}

// Merge moves every waiter of other into q.
func (q *Queue[T]) Merge(other *Queue[T]) {
	for _, p := range other.places {
		q.Join(p.ticket, p.waiter)
	}
	other.places = nil
}
