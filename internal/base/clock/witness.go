package clock

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"
)

// A machine that is frozen with its clocks stopped cannot tell by itself that time has passed. So what lapses, such as a lease, is
// timed by a witness too: between a reading that was heard before it began, and one that was asked for after the request arrived.
// A witness keeps nothing, and no takeover tells it anything. See model/frozen, and journal/a-lease-timed-by-a-witness.md.

const (
	// testimonyLife is longer than anything that a witness times, which is the longest lease.
	testimonyLife = time.Hour + time.Minute
	// testimonyGap is the least time between two readings that are kept, and oldGap that after oldAge. A lease can seem older by as much.
	testimonyGap, oldGap, oldAge = 20 * time.Millisecond, time.Second, time.Minute
	// plainFreeze is how far a witness must get ahead of this machine, between two readings, to show that this one was frozen.
	plainFreeze = 2 * time.Second
)

// Told is a reading of another machine's clock. The clock stood at At, or at most Resolution later.
// A peer's readings are exact. The precision of the store's depends on the kind of reply.
type Told struct {
	At         Instant
	Resolution time.Duration
}

// Witness is another machine's clock.
type Witness struct {
	// Read returns one of the clock's readings during the call, or the zero value if the machine answers without one.
	Read func(context.Context) (Told, error)

	mu     sync.Mutex
	kept   []testimony // in order by both clocks
	thawed Instant

	// These belong to the sitting.
	asking  int
	askedAt time.Time
	failed  bool
	trip    time.Duration // the longest of late
}

// isFarSlowerThan reports whether another witness should be asked instead, since every statement waits for the answer.
func (w *Witness) isFarSlowerThan(other *Witness) bool {
	const slack = 5 * time.Millisecond
	answers := other.trip > 0 && !other.failed && (other.asking == 0 || time.Since(other.askedAt) < witnessPatience)
	return answers && w.trip > 2*other.trip+slack
}

// testimony says that a witness's clock read told, at some moment between two readings of this machine's.
type testimony struct {
	asked, told, heard Instant
	resolution         time.Duration
}

// account is all that one witness had told by some answer. It is immutable.
type account struct {
	kept   []testimony
	last   testimony
	thawed Instant // when it last showed a plainFreeze
}

// Overhear takes in a reading that came with the reply to some other request.
func (w *Witness) Overhear(asked Instant, told Told, heard Instant) {
	w.hear(testimony{asked, told.At, heard, told.Resolution})
}

func (w *Witness) hear(t testimony) account {
	w.mu.Lock()
	defer w.mu.Unlock()
	if t.told == 0 {
		return account{last: t}
	} else if len(w.kept) == 0 {
		w.kept = []testimony{t}
	}
	last := w.kept[len(w.kept)-1]
	passed := t.told.Sub(last.told)
	if between := t.asked.Sub(last.heard); between > 0 && passed+t.resolution < between*8/10 {
		w.kept = []testimony{t} // it has been frozen or set back, so it can time nothing that began before
	} else if passed >= testimonyGap {
		if passed-last.resolution > t.heard.Sub(last.asked)*12/10+plainFreeze {
			w.thawed = t.heard
		}
		if len(w.kept) == cap(w.kept) {
			w.kept = thinned(w.kept, t.told)
		}
		w.kept = append(w.kept, testimony{t.asked, t.told, max(t.heard, last.heard), t.resolution})
	}
	return account{w.kept, t, w.thawed}
}

// thinned returns a copy of the readings that are still needed, with room for more.
func thinned(all []testimony, now Instant) (kept []testimony) {
	for _, t := range all {
		age := now.Sub(t.told)
		if age <= testimonyLife && (age <= oldAge || kept == nil || t.told.Sub(kept[len(kept)-1].told) >= oldGap) {
			kept = append(kept, t)
		}
	}
	return slices.Grow(kept, len(kept)/2)
}

// horizon returns the earliest instant of this machine that is known to have come less than age before the last answer.
// The machine may have been frozen between two equal instants, so neither a question nor a reading vouches for its own.
func (a *account) horizon(age time.Duration) Instant {
	from := a.last.told.Add(a.last.resolution - age)
	if i := sort.Search(len(a.kept), func(i int) bool { return a.kept[i].told >= from }); i < len(a.kept) {
		return min(a.kept[i].heard, a.last.asked) + 1
	}
	return a.last.asked + 1
}
