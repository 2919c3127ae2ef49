// Package lock is the lock table for two-phase locking: shared and exclusive locks on keys and key
// ranges, deadlock detection on the waits-for graph (deadlock.go), and early lock release (chain.go).
//
// Serializability does not depend on it: package txn validates every commit, and package contention
// takes locks only so that validation seldom fails. That is what makes it safe to preempt
// a lock whose owner is not using it.
//
// Invariants:
//   - Every lock covers a span. A lock on one key is the shortest span that holds it.
//   - Requests that conflict are granted in the order of their owners' tickets, the oldest first, unless that would itself
//     be a deadlock, or the request is for a lock that was preempted, or it postpones an insert (postpone.go).
//   - A Firm lock is never preempted unless its owner has retired it, or holds it behind a leader: see chain.go.
package lock

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/ticket"
	"github.com/varvedb/varve/internal/engine/kv"
)

var (
	// ErrDeadlock means that the owner was chosen to break a cycle of waits.
	// The others go on once it has released its locks.
	ErrDeadlock = errors.New("deadlock")

	// ErrTimeout means that the request waited for as long as it was allowed to.
	ErrTimeout = errors.New("lock wait timed out")

	// ErrLocked means that a request which may not wait would have had to.
	ErrLocked = errors.New("locked by another transaction")
)

// Mode says whether a lock excludes readers as well as writers.
type Mode uint8

// An Exclusive lock serves wherever a Shared one would.
const (
	Shared Mode = iota
	Exclusive
)

func (m Mode) conflicts(other Mode) bool { return m == Exclusive || other == Exclusive }

// Grip says when a lock may be taken from its owner. A tighter grip serves
// wherever a looser one would.
type Grip uint8

const (
	// Soft is a guess that the owner is about to need the lock. It may be taken
	// once Request.Grace has passed, and never causes a deadlock.
	Soft Grip = iota
	// Revocable may be taken while the owner is stalled, or by a request that Preempts it.
	// If it is Temporary, it may also be taken for a request that has used half of its Timeout, unless its owner insists.
	Revocable
	// Firm is never taken.
	Firm
)

// Request describes a lock. The table keeps the span's bytes.
type Request struct {
	Span kv.Span
	Mode Mode
	Grip Grip
	// Temporary marks a lock that Soften is to make Soft, unless the owner has also asked for it without this.
	Temporary bool

	// NoWait fails with ErrLocked instead of waiting. Such a request takes Soft
	// locks at once, since a guess must not fail it, and no others.
	NoWait bool
	// Postpones lets a NoWait request go ahead of those who are waiting to insert keys in its span: see postpone.go.
	Postpones bool
	// Preempts lets a request take Soft and Revocable locks at once. It is for work that will void their owners' anyway.
	Preempts bool
	// Follows lets an Exclusive request for one key be granted behind retired locks: see chain.go.
	Follows bool
	// Jumps says that the owner is holding up another queue. So the request goes ahead of its own queue, and takes Soft locks at once.
	Jumps bool
	// Brief says that the owner will not wait for a client while it has the lock: see gatherBriefLocked.
	Brief bool
	// Dismissible lets Table.Trim end the wait.
	Dismissible bool
	// Replayable says that the owner's client would not hear of a deadlock that this request lost: see victim.
	Replayable bool
	// Timeout bounds the wait. Zero means no bound.
	Timeout time.Duration

	// Grace is how long a Soft lock is safe from being taken.
	Grace time.Duration
	// HolderTimeout ends a Soft request's wait, with ErrTimeout, once any one owner
	// in its way has held on for that long. A queue that moves is waited out.
	HolderTimeout time.Duration

	// Waits, if it is not nil, is called before a wait. If an owner in the way is itself waiting, it is told for what span.
	Waits func(theirs *kv.Span)
}

// serves reports whether a lock granted for r would do for other.
func (r Request) serves(other Request) bool {
	return r.Mode >= other.Mode && r.Grip >= other.Grip && (!r.Temporary || other.Temporary) && r.Span.Covers(other.Span)
}

// Owner holds the locks of one transaction. Stall and Resume may be called from
// any goroutine; the other methods from one at a time.
type Owner struct {
	table  *Table
	age    age    // the youngest loses a deadlock, so the oldest always finishes
	parent *Owner // see child.go
	label  Label

	volunteers bool     // changes only while the owner is not waiting
	urgency    *Urgency // likewise
	precious   bool     // likewise
	waited     time.Duration

	// A read for update is followed by a write of the same key, which need not
	// go to the table if nothing has been taken since.
	last   Request // the latest that was granted, if its Span has an End
	robbed atomic.Bool

	overruled atomic.Bool // see Overruled
	insists   atomic.Bool // see Insist

	// Made before the table's mutex is taken, since an allocation may have to help
	// the garbage collector. Whoever grants the request may use them.
	spareEntry *entry
	spareHold  *hold
	firstHolds [6]*hold

	// Guarded by table.mu.
	holdBytes  int64     // of holds
	holds      []*hold   // in the order granted, including those since taken
	ranges     []*hold   // the latest that cover more than one key: a scan may extend them
	contested  []*hold   // those that a waiter has found in its way
	lost       []Request // taken, and not yet granted again
	waiting    *waiter
	childWaits []*waiter
	stalls     int
	wanted     chan struct{} // see Wanted
	// place is its place in every queue. That is its age, unless it follows a younger owner. If it went to the back of each queue, its
	// own locks' queues would stand still meanwhile, and waits would multiply along every chain: see journal/overload.md.
	place age

	chains
}

// age orders owners by their tickets. The order in which the table met them breaks ties.
type age struct {
	ticket ticket.Ticket
	serial uint64
}

func (t *Table) newAge(of ticket.Ticket) age { return age{of, t.owners.Add(1)} }

// compare is negative if a is the older.
func (a age) compare(b age) int {
	return cmp.Or(a.ticket.Compare(b.ticket), cmp.Compare(a.serial, b.serial))
}

// NewOwner returns an owner for the transaction that has a ticket.
func (t *Table) NewOwner(of ticket.Ticket) *Owner {
	o := &Owner{table: t, age: t.newAge(of)}
	o.holds = o.firstHolds[:0]
	return o
}

// TryAcquire grants r if that needs no wait.
func (o *Owner) TryAcquire(r Request) bool {
	if len(o.last.Span.End) > 0 && o.last.serves(r) && !o.robbed.Load() {
		return true
	}
	o.allocate()
	t := o.table
	t.mu.Lock()
	defer t.unlock()
	if !t.tryLocked(&claim{Request: r, owner: o}) {
		return false
	}
	o.last = r
	return true
}

// TryAcquireAll grants requests until one would have to wait, and returns how
// many. It takes the table's mutex once, so they should be a few hundred at most.
func (o *Owner) TryAcquireAll(requests []Request) int {
	// One array for them all would stay in memory for as long as any one was in use.
	entries, holds := make([]*entry, len(requests)), make([]*hold, len(requests))
	for i := range requests {
		entries[i], holds[i] = new(entry), new(hold)
	}
	o.table.mu.Lock()
	defer o.table.unlock()
	for i, r := range requests {
		o.spareEntry, o.spareHold = entries[i], holds[i]
		if !o.table.tryLocked(&claim{Request: r, owner: o}) {
			return i
		}
	}
	return len(requests)
}

// Ticket returns what NewOwner was given.
func (o *Owner) Ticket() ticket.Ticket { return o.age.ticket }

// Wanted returns a channel that is closed once one of the owner's locks is in another's way.
func (o *Owner) Wanted() <-chan struct{} {
	wanted := make(chan struct{})
	o.table.mu.Lock()
	defer o.table.unlock()
	if slices.ContainsFunc(o.contested, func(h *hold) bool { return h.entry != nil }) {
		close(wanted)
	} else {
		o.wanted = wanted
	}
	return wanted
}

// Waited returns the time that the owner has spent in queues.
func (o *Owner) Waited() time.Duration { return o.waited }

// Acquire waits until r is granted. A range that adjoins one of the owner's
// latest extends it, so a scan of any length holds a single lock.
func (o *Owner) Acquire(ctx context.Context, r Request) error {
	o.allocate()
	w, err := o.table.enqueue(claim{Request: r, owner: o})
	if w != nil {
		if r.Waits != nil {
			r.Waits(w.tangled)
		}
		began := time.Now()
		err = o.table.await(ctx, w)
		o.waited += time.Since(began)
	}
	if err == nil {
		o.last = r
	}
	return err
}

// Most locks are never wanted by anybody else. Their memory is reused while it is still in the processor's cache.
var (
	spareEntries = sync.Pool{New: func() any { return new(entry) }}
	spareHolds   = sync.Pool{New: func() any { return new(hold) }}
)

// solitary reports whether nothing but the index and its owner's lists can point to a hold and its entry.
func (h *hold) solitary() bool {
	return h.expiry == nil && h.owner.links == nil && len(h.entry.holds) == 1 && h.entry.queue == nil
}

// dropped is a solitary hold that has been released, and the entry that it had.
type dropped struct {
	hold  *hold
	entry *entry
}

func recycle(all []dropped) {
	for _, d := range all {
		*d.hold, *d.entry = hold{}, entry{}
		spareHolds.Put(d.hold)
		spareEntries.Put(d.entry)
	}
}

func (o *Owner) allocate() {
	if o.spareEntry == nil {
		o.spareEntry = spareEntries.Get().(*entry)
	}
	if o.spareHold == nil {
		o.spareHold = spareHolds.Get().(*hold)
	}
}

// Obstructed reports whether another owner has a lock that conflicts with this
// one and could not be taken from it now.
func (o *Owner) Obstructed(span kv.Span, mode Mode) bool {
	t := o.table
	if t.index.vacant(span) {
		return false
	}
	t.mu.Lock()
	defer t.unlock()
	return t.holdInWayLocked(&claim{Request: Request{Span: span, Mode: mode}, owner: o}) != nil
}

// Count returns how many separate locks the owner has been granted and not released.
func (o *Owner) Count() int { return len(o.holds) }

// Bytes estimates the memory of the locks that Count counts.
func (o *Owner) Bytes() int64 { return o.holdBytes }

// bytesOf allows for a hold, its entry, and their places in the index and in the owner's list.
func bytesOf(span kv.Span) int64 { return int64(400 + len(span.Start) + len(span.End)) }

// Volunteer says whether the owner's Replayable requests should lose a deadlock whatever its age.
func (o *Owner) Volunteer(yes bool) { o.volunteers = yes }

// Precious says that the owner has done so much work that any other, even a parent, should lose a deadlock instead.
func (o *Owner) Precious() { o.precious = true }

// Stall lets waiters take the owner's Soft and Revocable locks, until Resume.
// Calls may nest.
func (o *Owner) Stall() {
	t := o.table
	t.mu.Lock()
	defer t.unlock()
	o.stalls++
	o.reviewChainsLocked()
	for _, h := range o.contested {
		if h.entry != nil {
			t.changed = append(t.changed, h.entry.span)
		}
	}
}

// Resume ends one Stall. The owner keeps the locks that nobody took.
func (o *Owner) Resume() {
	o.table.mu.Lock()
	defer o.table.unlock()
	o.stalls--
	o.reviewChainsLocked()
}

// Lost returns the Revocable locks that were taken from the owner. A request
// for one of them goes to the front of its queue.
func (o *Owner) Lost() []Request {
	if !o.robbed.Load() {
		return nil
	}
	o.table.mu.Lock()
	defer o.table.unlock()
	return slices.DeleteFunc(slices.Clone(o.lost), func(r Request) bool { return r.Grip == Soft })
}

// Soften makes the owner's Temporary locks Soft, so that others may take them once grace has passed.
func (o *Owner) Soften(grace time.Duration) {
	o.beginGrace(grace, func(h *hold) bool { return h.temporary })
}

// Renew gives the owner's Soft locks a new grace, from now.
func (o *Owner) Renew(grace time.Duration) {
	o.beginGrace(grace, func(h *hold) bool { return h.grip == Soft })
}

func (o *Owner) beginGrace(grace time.Duration, chosen func(*hold) bool) {
	t := o.table
	t.mu.Lock()
	defer t.unlock()
	now := time.Now()
	for _, h := range o.holds {
		if h.entry == nil || !chosen(h) || h.chained() {
			continue
		}
		h.stopExpiry()
		h.grip, h.temporary, h.since, h.grace = Soft, false, now, grace
		if h.contested { // its waiters contest it anew, which starts the timer of its grace
			h.contested, t.changed = false, append(t.changed, h.entry.span)
		}
	}
	o.last = Request{}
}

// Pass gives up the owner's lock on exactly span, unless that is Firm.
func (o *Owner) Pass(span kv.Span) {
	t := o.table
	t.mu.Lock()
	defer t.unlock()
	if e := t.index.find(span); e != nil {
		if h := e.holdOf(o); h != nil && h.grip < Firm {
			t.dropLocked(h)
			o.last = Request{}
		}
	}
}

// Yield is Pass for a lock that the owner will need again, and which is therefore among those that are Lost.
func (o *Owner) Yield(span kv.Span) {
	t := o.table
	t.mu.Lock()
	defer t.unlock()
	if h := t.holdOnLocked(o, span); h != nil && h.grip < Firm {
		t.revokeLocked(h)
	}
}

// Waiters returns how many requests are in the queues of the owner's locks.
func (o *Owner) Waiters() (n int) {
	o.table.mu.Lock()
	defer o.table.unlock()
	for _, h := range o.holds {
		if h.entry != nil {
			n += len(h.entry.queue)
		}
	}
	return n
}

// Drop gives up the owner's locks that overlap span, whatever their grip.
func (o *Owner) Drop(span kv.Span) {
	t := o.table
	t.mu.Lock()
	defer t.unlock()
	for _, h := range o.holds {
		if h.entry != nil && h.entry.span.Overlaps(span) {
			t.dropLocked(h)
		}
	}
	o.last = Request{}
}

// Release gives up every lock whose grip is upTo or looser. Only Firm gives up a place in a chain.
func (o *Owner) Release(upTo Grip) {
	const releasesPerTurn = 256 // so that a huge transaction holds up nobody else for long

	if len(o.holds) == 0 {
		return // it is not waiting, so nobody else can be adding to them
	}
	reusable := make([]dropped, 0, 16)
	defer func() { recycle(reusable) }()
	t := o.table
	t.mu.Lock()
	defer t.unlock()
	for i, h := range o.holds {
		if h.entry != nil && h.grip <= upTo && (upTo == Firm || !h.chained()) {
			if len(reusable) < cap(reusable) && h.solitary() {
				reusable = append(reusable, dropped{h, h.entry})
			}
			t.dropLocked(h)
		}
		if i%releasesPerTurn == releasesPerTurn-1 {
			t.unlock()
			t.mu.Lock()
		}
	}
	gone := func(h *hold) bool { return h.entry == nil }
	o.holds = slices.DeleteFunc(o.holds, gone)
	o.holdBytes = 0
	for _, h := range o.holds {
		o.holdBytes += bytesOf(h.entry.span)
	}
	o.ranges = slices.DeleteFunc(o.ranges, gone)
	o.contested = slices.DeleteFunc(o.contested, gone)
	o.lost, o.last = nil, Request{}
	o.robbed.Store(false)
}
