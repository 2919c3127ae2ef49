package lockclaim

import (
	"context"
	"slices"
	"sync"
	"time"
)

// A cycle through rows is put together from reports that were made at different times, so it counts only once it has lasted for this many polls.
const suspicionsOfDeadlock = 3

// registry is the arbiter's table of claims.
type registry struct {
	life    time.Duration // of a claim that is not heard of again; zero is for ever
	holders holderCount   // may be nil
	recall  func(claim)   // of a delegation

	mu          sync.Mutex
	byID        map[uint64]*entry
	held        map[string][]*entry // by name
	waits       map[uint32][]*entry // by connection
	delegations map[uint64]*entry
}

// holderCount is the database whose next owner must leave time for the claims to be stated again.
type holderCount interface {
	AddHolder()
	RemoveHolder()
}

type entry struct {
	claim
	granted  bool
	ended    chan struct{}
	expiry   *time.Timer
	recalled time.Time // when a delegation last was

	// These are for one that waits.
	behind     uint32   // the connection that was in its way
	holdsUp    []uint32 // see poll
	suspicions int
}

// poll asks for a claim. The first poll for one does not wait for a rival, so that it finds a deadlock at once.
type poll struct {
	Claim claim
	Wait  time.Duration `json:",omitempty"`
	Last  bool          `json:",omitempty"` // the session gives up unless this is granted
	// Probes says that the session has rows or tables. HoldsUp has those of the last verdict's Awaited that wait for them.
	Probes  bool     `json:",omitempty"`
	HoldsUp []uint32 `json:",omitempty"`
}

type verdict struct {
	Granted  bool     `json:",omitempty"`
	Deadlock bool     `json:",omitempty"`
	Rival    Party    `json:",omitzero"`
	Awaited  []uint32 `json:",omitempty"` // the connections that anybody waits for
}

func newRegistry(life time.Duration, holders holderCount) *registry {
	return &registry{life: life, holders: holders, byID: map[uint64]*entry{}, delegations: map[uint64]*entry{}, held: map[string][]*entry{}, waits: map[uint32][]*entry{}}
}

func (r *registry) take(ctx context.Context, p poll) verdict {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.awaitRecalls(ctx, p.Claim) {
		return verdict{}
	}
	e := r.touch(p.Claim.ID)
	if e == nil && p.Claim.Delegation && r.touches(p.Claim.Scope) {
		return verdict{}
	} else if e == nil {
		e = r.add(p.Claim)
	} else if !e.granted && !r.await(ctx, e, p) {
		return verdict{}
	}
	if r.grant(e) {
		return verdict{Granted: true}
	}
	v := verdict{Rival: r.rivals(e.claim)[0].Party}
	e.behind = v.Rival.Label.Connection()
	if v.Deadlock = !p.Last && r.deadlocked(e); v.Deadlock || p.Last {
		r.remove(e)
	} else if p.Probes {
		v.Awaited = r.awaited()
	}
	return v
}

// await gives up the mutex while a rival has the name, for at most p.Wait. It returns false if nobody wants the answer.
func (r *registry) await(ctx context.Context, e *entry, p poll) (wanted bool) {
	e.holdsUp = p.HoldsUp
	limit, cancel := context.WithTimeout(ctx, p.Wait)
	defer cancel()
	for rivals := r.rivals(e.claim); len(rivals) > 0 && limit.Err() == nil; rivals = r.rivals(e.claim) {
		r.mu.Unlock()
		select {
		case <-rivals[0].ended:
		case <-limit.Done():
		}
		r.mu.Lock()
	}
	return r.touch(e.ID) == e && ctx.Err() == nil
}

// awaitRecalls gives up the mutex until no database of a claim's is delegated. It returns false if ctx ends first.
func (r *registry) awaitRecalls(ctx context.Context, c claim) bool {
	for ctx.Err() == nil {
		var ended chan struct{}
		for _, d := range r.delegations {
			if d.ID == c.ID || !d.Scope.overlaps(c.Scope) {
				continue
			}
			ended = d.ended
			if time.Since(d.recalled) >= pollInterval {
				d.recalled = time.Now()
				go r.recall(d.claim)
			}
		}
		if ended == nil {
			return true
		}
		r.mu.Unlock()
		select {
		case <-ended:
		case <-time.After(pollInterval):
		case <-ctx.Done():
		}
		r.mu.Lock()
	}
	return false
}

// holder returns a party of another connection that has the name, or the zero Party.
func (r *registry) holder(ctx context.Context, c claim) Party {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.awaitRecalls(ctx, c)
	for _, rival := range r.rivals(c) {
		if rival.Party.Label.Connection() != c.Party.Label.Connection() {
			return rival.Party
		}
	}
	return Party{}
}

// renew prolongs claims that it knows, and takes in those that an earlier arbiter granted. It returns the IDs of all that it now holds.
func (r *registry) renew(known []uint64, restated []claim) (kept []uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range known {
		if e := r.touch(id); e != nil && e.granted {
			kept = append(kept, id)
		}
	}
	for _, c := range restated {
		e := r.touch(c.ID)
		if e == nil {
			e = r.add(c)
		}
		if r.grant(e) {
			kept = append(kept, c.ID)
		} else {
			r.remove(e)
		}
	}
	return kept
}

func (r *registry) end(ids ...uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range ids {
		if e := r.byID[id]; e != nil {
			r.remove(e)
		}
	}
}

// The rest need the mutex.

func (r *registry) rivals(c claim) (found []*entry) {
	for _, other := range r.held[c.key()] {
		if other.Scope.overlaps(c.Scope) && !other.Party.actsFor(c.Party) {
			found = append(found, other)
		}
	}
	return found
}

func (r *registry) touches(scope Scope) bool {
	for _, e := range r.byID {
		if e.Scope.overlaps(scope) {
			return true
		}
	}
	return false
}

// add enters a claim as waiting.
func (r *registry) add(c claim) *entry {
	e, connection := &entry{claim: c, ended: make(chan struct{})}, c.Party.Label.Connection()
	r.byID[c.ID], r.waits[connection] = e, append(r.waits[connection], e)
	if r.life > 0 {
		e.expiry = time.AfterFunc(r.life, func() {
			r.mu.Lock()
			defer r.mu.Unlock()
			if r.byID[c.ID] == e {
				r.remove(e)
			}
		})
	}
	return e
}

// touch returns an entry with its life begun again, or nil.
func (r *registry) touch(id uint64) *entry {
	e := r.byID[id]
	if e != nil && e.expiry != nil && !e.expiry.Reset(r.life) { // its timer is waiting for the mutex
		r.remove(e)
		return nil
	}
	return e
}

func (r *registry) grant(e *entry) bool {
	if e.granted || !e.Delegation && len(r.rivals(e.claim)) > 0 {
		return e.granted
	}
	unlist(r.waits, e.Party.Label.Connection(), e)
	e.granted = true
	if e.Delegation {
		r.delegations[e.ID] = e
	} else {
		r.held[e.key()] = append(r.held[e.key()], e)
	}
	if r.holders != nil {
		r.holders.AddHolder()
	}
	return true
}

func (r *registry) remove(e *entry) {
	delete(r.byID, e.ID)
	delete(r.delegations, e.ID)
	unlist(r.waits, e.Party.Label.Connection(), e)
	unlist(r.held, e.key(), e)
	close(e.ended)
	if e.expiry != nil {
		e.expiry.Stop()
	}
	if e.granted && r.holders != nil {
		r.holders.RemoveHolder()
	}
}

func unlist[K comparable](lists map[K][]*entry, key K, e *entry) {
	lists[key] = slices.DeleteFunc(lists[key], func(other *entry) bool { return other == e })
	if len(lists[key]) == 0 {
		delete(lists, key)
	}
}

func (r *registry) allWaits(yield func(*entry) bool) {
	for _, waits := range r.waits {
		for _, w := range waits {
			if !yield(w) {
				return
			}
		}
	}
}

func (r *registry) awaited() (connections []uint32) {
	for w := range r.allWaits {
		connections = append(connections, w.behind)
	}
	slices.Sort(connections)
	return slices.Compact(connections)
}

func (r *registry) deadlocked(e *entry) bool {
	if len(e.holdsUp) > 0 && r.waitsForItself(e, true) {
		e.suspicions++
	} else {
		e.suspicions = 0
	}
	return e.suspicions >= suspicionsOfDeadlock || r.waitsForItself(e, false)
}

func (r *registry) waitsForItself(origin *entry, throughRows bool) bool {
	visited := map[*entry]bool{}
	for queue := []*entry{origin}; len(queue) > 0 && !visited[origin]; queue = queue[1:] {
		for _, rival := range r.rivals(queue[0].claim) {
			for _, w := range r.waitsThatStop(rival.Party, throughRows) {
				if !visited[w] {
					visited[w], queue = true, append(queue, w)
				}
			}
		}
	}
	return visited[origin]
}

// waitsThatStop returns a holder's own wait and, if asked, those of the sessions whose rows or tables it waits for.
func (r *registry) waitsThatStop(holder Party, throughRows bool) (found []*entry) {
	for _, w := range r.waits[holder.Label.Connection()] {
		if w.Party.actsFor(holder) {
			found = append(found, w)
		}
	}
	if throughRows {
		for w := range r.allWaits {
			if slices.Contains(w.holdsUp, holder.Label.Connection()) {
				found = append(found, w)
			}
		}
	}
	return found
}
