package wal

import (
	"cmp"
	"fmt"

	"github.com/varvedb/varve/internal/base"
)

// scouts is how many seals are dropped far ahead, a window apart, when the end of an epoch is not near
// where the search began. They stop a writer that is outrunning us, and those that lose tell us how far it has got.
const scouts = 32

// sealer decides which slots to try to seal, in which stores. It does no I/O.
//
// It acts on each outcome as that arrives, and not in rounds. A round of some
// dozens of requests lasts as long as its slowest, which on a bad day is seconds.
//
// A segment in any store moves the window in all of them. It may have been won, since a store that is silent may hold it too.
//
// Invariant: last is the floor, or a slot in which a segment is known to have landed.
type sealer struct {
	window base.Slot
	last   base.Slot
	stores []storeSeals
	// When last passes scoutAfter, the end is further off than was thought.
	scoutAfter base.Slot
}

// storeSeals is what a sealer knows of one store.
type storeSeals struct {
	slots map[base.Slot]slotState
	// These are about a read of the marker that was sent once the present window was sealed.
	asked, shown bool
	// The store cannot count while the window starts at or below failedAt.
	failure  error
	failedAt base.Slot
}

type slotState int

const (
	untried slotState = iota
	trying
	scouting
	isSealed
)

// sealStep is a request to one store: for a seal in a slot, or for the marker, now that the window after that slot is sealed.
type sealStep struct {
	store  int
	slot   base.Slot
	marker bool
}

func newSealer(stores int, window, last base.Slot) *sealer {
	s := &sealer{window: window, last: last, stores: make([]storeSeals, stores), scoutAfter: last + window*3/4}
	for i := range s.stores {
		s.stores[i].slots = map[base.Slot]slotState{}
	}
	return s
}

// next returns the steps to take now. Some step is then under way in each store that has neither counted nor failed.
func (s *sealer) next() (steps []sealStep) {
	scout := s.last > s.scoutAfter
	if scout {
		s.scoutAfter = s.last + (scouts-1)*s.window
	}
	for store := range s.stores {
		in := &s.stores[store]
		try := func(slot base.Slot, state slotState) {
			if in.slots[slot] == untried {
				in.slots[slot] = state
				steps = append(steps, sealStep{store: store, slot: slot})
			}
		}
		for i := base.Slot(0); scout && i < scouts; i++ {
			try(s.last+(i+1)*s.window, scouting)
		}
		// If the next scout finds a segment, every slot before it would have been tried in vain.
		if s.inWindow(in, scouting) == 0 {
			for i := range s.window {
				try(s.last+1+i, trying)
			}
		}
		if !in.asked && s.inWindow(in, isSealed) == s.window {
			in.asked = true
			steps = append(steps, sealStep{store: store, slot: s.last, marker: true})
		}
	}
	return steps
}

// matters reports whether the outcome of a step can still tell anything.
func (s *sealer) matters(step sealStep) bool {
	return step.slot > s.last || step.marker && step.slot == s.last
}

// found takes in that a slot above last holds a segment.
func (s *sealer) found(step sealStep) {
	if state := s.stores[step.store].slots[step.slot]; step.slot <= s.last || state == untried || state == isSealed {
		panic(fmt.Sprintf("wal: a segment in slot %d, whose state is %d, after one in slot %d", step.slot, state, s.last))
	}
	s.last = step.slot
	for i := range s.stores {
		in := &s.stores[i]
		in.asked, in.shown = false, false
		if in.failedAt <= s.last {
			in.failure = nil
		}
	}
}

// succeeded takes in that a slot holds a seal, or that the marker is there.
func (s *sealer) succeeded(step sealStep) {
	if in := &s.stores[step.store]; step.marker {
		in.shown = true
	} else {
		in.slots[step.slot] = isSealed
	}
}

// failed takes in a step that will have no outcome.
func (s *sealer) failed(step sealStep, err error) {
	in := &s.stores[step.store]
	in.failure, in.failedAt = err, max(in.failedAt, step.slot)
}

// tally returns how many stores have shown their markers with the whole window sealed, and how many others yet may.
func (s *sealer) tally() (counted, awaited int) {
	for _, in := range s.stores {
		if in.shown {
			counted++
		} else if in.failure == nil {
			awaited++
		}
	}
	return counted, awaited
}

// reasons says of each store why it does not count.
func (s *sealer) reasons() []error {
	errs := make([]error, len(s.stores))
	for i, in := range s.stores {
		if !in.shown {
			errs[i] = cmp.Or(in.failure, errSilent)
		}
	}
	return errs
}

func (s *sealer) inWindow(in *storeSeals, state slotState) (n base.Slot) {
	for i := range s.window {
		if in.slots[s.last+1+i] == state {
			n++
		}
	}
	return n
}
