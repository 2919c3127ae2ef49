package wal

import "sync"

// proof works out the outcome of one try at a slot, from the answers of the log's stores. It does no I/O.
//
// The slot is won when a majority of the stores have each taken the segment and then shown their markers. It is also won when
// all have taken it, since a successor seals a majority, and only one store may forget. That usually comes first, and saves a trip.
// But an operator who has given the stores up may empty them all while a writer is paused, so this counts only while the lease runs.
//
// Each method reports the outcome if that call has decided it, which only one does.
type proof struct {
	stores int

	mu      sync.Mutex
	holding int // the stores that have taken the segment
	shown   int // those of them that have since shown their markers
	ended   int // the stores from which nothing more will come
	refused int // those of them that may not have taken it
	decided bool
}

// taken takes in that a store holds the segment. Unless the proof is then over, the caller must read that store's marker.
func (p *proof) taken(leased bool) (_ outcome, decides bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.holding++
	return outcomeWon, p.holding == p.stores && leased && p.decideLocked()
}

// markerRead takes in the result of a read that was sent after its store had taken the segment.
func (p *proof) markerRead(shown bool) (_ outcome, decides bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ended++
	if shown {
		p.shown++
	}
	if p.shown >= majority(p.stores) {
		return outcomeWon, p.decideLocked()
	}
	return outcomeUnknown, p.ended == p.stores && p.decideLocked()
}

// failed takes in that a store's create has ended with no answer.
func (p *proof) failed() (_ outcome, decides bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ended++
	p.refused++
	return outcomeUnknown, (p.ended == p.stores || p.stores-p.refused < majority(p.stores)) && p.decideLocked()
}

// sealed takes in that a store has a seal in the slot.
func (p *proof) sealed() (_ outcome, decides bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return outcomeSealed, p.decideLocked()
}

// over reports whether the outcome has been decided.
func (p *proof) over() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.decided
}

func (p *proof) decideLocked() (first bool) {
	first, p.decided = !p.decided, true
	return first
}
