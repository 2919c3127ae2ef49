// Package roster is a set that members join and leave all the time, and that is seldom listed.
// It is sharded, and a member remembers its place, so neither step hashes, allocates or touches another member.
package roster

import (
	"iter"
	"sync"
)

// Roster is a set of *T. The zero Roster is empty. It is safe for concurrent use.
type Roster[T any] struct{ shards [16]shard[T] }

type shard[T any] struct {
	mu      sync.Mutex
	members []*T    // nil where one has left
	vacant  []int32 // those places
	_       [8]byte // fills a cache line
}

// Place is where a member is.
type Place struct{ shard, index int32 }

// Join adds a member. Those that join at the same time should have different hints.
func (r *Roster[T]) Join(member *T, hint uint64) Place {
	p := Place{shard: int32(hint % uint64(len(r.shards)))}
	s := &r.shards[p.shard]
	s.mu.Lock()
	defer s.mu.Unlock()
	if last := len(s.vacant) - 1; last >= 0 {
		p.index, s.vacant = s.vacant[last], s.vacant[:last]
		s.members[p.index] = member
	} else {
		p.index, s.members = int32(len(s.members)), append(s.members, member)
	}
	return p
}

// Leave removes the member that Join put at p.
func (r *Roster[T]) Leave(p Place) {
	s := &r.shards[p.shard]
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.members[p.index] == nil {
		panic("roster: a member has left twice")
	}
	s.members[p.index], s.vacant = nil, append(s.vacant, p.index)
}

// All yields at least those that are members throughout. The loop's body must not join or leave.
func (r *Roster[T]) All() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for i := range r.shards {
			if !r.shards[i].each(yield) {
				return
			}
		}
	}
}

func (s *shard[T]) each(yield func(*T) bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, member := range s.members {
		if member != nil && !yield(member) {
			return false
		}
	}
	return true
}
