package lock

import (
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/varvedb/varve/internal/base/spinlock"
	"github.com/varvedb/varve/internal/engine/kv"
)

// Table holds the locks of one database. The zero Table is ready to use.
type Table struct {
	mu       spinlock.Mutex
	index    index
	changed  []kv.Span // where a waiter may now be able to go; empty whenever mu is free
	woken    []*waiter // to be told their outcome, once mu is free
	waiters  waitList
	searches uint64
	stats    Stats

	leaderSearches uint64

	// Database must be set before any other use, or else be nil.
	Database Database

	_      cpu.CacheLinePad
	owners atomic.Uint64
}

// Database is what the locks belong to. Once it has stopped, a wait ends with its error. An idle
// holder does not learn of that, and would keep the waiter from following the database to its next owner.
type Database interface {
	Done() <-chan struct{}
	Err() error
}

// Stats counts what has happened in a Table.
type Stats struct {
	Spans       int    // now locked or waited for
	Waiting     int    // requests now waiting
	Waits       uint64 // requests that have had to wait
	Deadlocks   uint64
	Revocations uint64 // Revocable locks taken from stalled owners
	Follows     uint64 // locks granted behind a retired one
	Oustings    uint64 // followers who lost such a lock, because what they inherited was withdrawn
	Evictions   uint64 // leaders who lost a retired lock by being slow
}

// Stats returns the current counts.
func (t *Table) Stats() Stats {
	t.mu.Lock()
	defer t.unlock()
	stats := t.stats
	stats.Spans = t.index.size()
	return stats
}

// entry is everything held or awaited on exactly one span. Entries may overlap.
type entry struct {
	span      kv.Span
	holds     []*hold
	queue     []*waiter // by place
	jumpers   []*waiter // those in queue that do not wait their turn
	storeWait int64     // when a holder last began to wait for the store, in Unix nanoseconds
	waitTurn  int       // what turns was then
	turns     int       // how many waiters have been granted it

	links
	unsortedAt int      // its place in index.unsorted, from 1
	firstHold  [1]*hold // saves an allocation for holds
}

// hold is a lock that was granted.
type hold struct {
	owner *Owner
	entry *entry // nil once released or taken
	mode  Mode
	grip  Grip
	since time.Time
	grace time.Duration

	temporary bool // so was every request that it serves, apart from Soft ones

	// Invariant: a waiter who could go but for other owners' holds has marked
	// one of them contested. So dropping any other hold need wake nobody.
	contested bool
	expiry    *time.Timer // ends a contested Soft hold's grace

	link
}

// claim is an owner's request, whether or not it has to wait.
type claim struct {
	Request
	owner   *Owner
	place   age
	jumps   bool // waits only for holds, not for earlier waiters
	regains bool // is for a lock that was taken from the owner

	outwaits uint64 // if it is not zero, the serial of the last owner that Outwait waits for
}

// excludes reports whether c and h could not both be in use at once.
func (c *claim) excludes(h *hold) bool {
	return !h.owner.related(c.owner) && c.Mode.conflicts(h.mode) && !c.ignores(h)
}

func (c *claim) conflicts(h *hold) bool { return c.excludes(h) && !(h.retired && c.mayFollow(h)) }

func (c *claim) mayTake(h *hold) bool {
	switch {
	case c.Grip != Soft && c.leads(h):
		return true
	case c.Preempts && h.preemptible():
		return true
	case h.grip == Firm, h.retired && len(h.entry.holds) > 1:
		return false
	case c.NoWait:
		return h.grip == Soft
	}
	return h.owner.stalls > 0 || h.grip == Soft && (c.Jumps || time.Since(h.since) >= h.grace)
}

// unlock grants whatever has become possible, then unlocks mu.
func (t *Table) unlock() {
	for len(t.changed) > 0 {
		last := len(t.changed) - 1
		span := t.changed[last]
		t.changed = t.changed[:last]
		t.wakeLocked(span)
	}
	woken := t.woken
	t.woken = nil
	t.mu.Unlock()
	for _, w := range woken {
		close(w.done) // may be a system call
	}
}

// tryLocked completes c, and grants it if nothing is in its way.
func (t *Table) tryLocked(c *claim) bool {
	if c.Span.Empty() {
		return true
	}
	if len(c.owner.holds) == 0 {
		c.owner.place = c.owner.age
	}
	c.place = c.owner.place
	c.regains = slices.ContainsFunc(c.owner.lost, func(r Request) bool { return r.Span.Overlaps(c.Span) })
	c.jumps = c.regains || c.Jumps
	alone := true
	for e := range t.index.overlapping(c.Span) {
		alone = false
		if h := e.holdOf(c.owner); h != nil {
			if h.mode >= c.Mode && h.grip >= c.Grip && (!h.temporary || c.Temporary) && e.span.Covers(c.Span) {
				return true
			}
			if h.chained() && e.span.Covers(c.Span) {
				h.tighten(&c.Request)
				return true
			}
			c.jumps = true // those in the queue may be waiting for h
		}
		if parent := c.owner.parent; parent != nil && e.holdOf(parent) != nil {
			c.jumps = true // likewise
		}
	}
	if !alone {
		c.jumps = c.jumps || c.owner.urgency.Raised() || t.heldByFollowerLocked(c)
		if t.blockedLocked(c) {
			return false
		}
		t.takeLocked(c)
		t.changed = append(t.changed, c.Span)
	}
	t.grantLocked(c)
	return true
}

func (t *Table) blockedLocked(c *claim) bool {
	if h := t.holdInWayLocked(c); h != nil {
		t.contestLocked(h)
		return true
	}
	if c.jumps {
		return false
	}
	for e := range t.index.overlapping(c.Span) {
		for _, w := range e.queue {
			if w.place.compare(c.place) >= 0 {
				break
			}
			if c.Mode.conflicts(w.Mode) && !(c.NoWait && w.Grip == Soft) && !(c.Postpones && w.postponable()) {
				return true
			}
		}
	}
	return false
}

// holdInWayLocked returns a hold that conflicts with c and may not be taken.
func (t *Table) holdInWayLocked(c *claim) *hold {
	for e := range t.index.overlapping(c.Span) {
		for _, h := range e.holds {
			if c.conflicts(h) && !c.mayTake(h) {
				return h
			}
		}
	}
	return nil
}

func (t *Table) contestLocked(h *hold) {
	if h.contested {
		return
	}
	h.contested = true
	h.owner.contested = append(h.owner.contested, h)
	if h.owner.wanted != nil {
		close(h.owner.wanted)
		h.owner.wanted = nil
	}
	if h.grip == Soft {
		span := h.entry.span
		h.expiry = time.AfterFunc(h.grace-time.Since(h.since), func() {
			t.mu.Lock()
			defer t.unlock()
			t.changed = append(t.changed, span)
		})
	}
}

// takeLocked revokes the holds that conflict with c, which is not blocked.
func (t *Table) takeLocked(c *claim) {
	var taken []*hold
	for e := range t.index.overlapping(c.Span) {
		for _, h := range e.holds {
			if c.conflicts(h) {
				taken = append(taken, h)
			}
		}
	}
	for _, h := range slices.Backward(taken) { // so that a follower goes before its leader could oust it
		t.revokeLocked(h)
	}
}

func (t *Table) revokeLocked(h *hold) {
	if h.grip == Revocable {
		t.stats.Revocations++
	}
	h.owner.robbed.Store(true)
	h.owner.lost = append(h.owner.lost, Request{Span: h.entry.span, Mode: h.mode, Grip: h.grip, Temporary: h.temporary})
	t.dropLocked(h)
}

func (t *Table) grantLocked(c *claim) {
	const openScans = 4 // how many scans may take turns and each still hold one lock

	o := c.owner
	if c.regains {
		o.lost = slices.DeleteFunc(o.lost, c.serves)
	}
	if t.extendLocked(c) {
		return
	}
	e := t.index.entry(c.Span, o)
	if h := e.holdOf(o); h != nil {
		h.tighten(&c.Request)
		return
	}
	h := o.spareHold
	o.spareHold = nil
	if h == nil {
		h = new(hold)
	}
	*h = hold{owner: o, entry: e, mode: c.Mode, grip: c.Grip, since: time.Now(), grace: c.Grace, temporary: c.Temporary}
	e.holds = append(e.holds, h)
	o.holds = append(o.holds, h)
	o.holdBytes += bytesOf(c.Span)
	if n := len(e.holds); c.Follows && n > 1 && e.holds[n-2].retired {
		t.joinChainLocked(h)
	}
	if !c.Span.IsPoint() {
		o.ranges = append(o.ranges[max(0, len(o.ranges)+1-openScans):], h)
	}
}

// extendLocked grants c by stretching a like hold that it adjoins, if there is one.
func (t *Table) extendLocked(c *claim) bool {
	for _, h := range c.owner.ranges {
		if h.entry == nil || h.mode != c.Mode || h.grip != c.Grip || h.temporary != c.Temporary || !h.entry.span.Touches(c.Span) {
			continue
		}
		wider := t.index.entry(h.entry.span.Hull(c.Span), c.owner)
		if wider.holdOf(c.owner) != nil {
			continue
		}
		t.detachLocked(h)
		h.entry, wider.holds = wider, append(wider.holds, h)
		return true
	}
	return false
}

func (h *hold) tighten(r *Request) {
	if h.grip == Soft && r.Grip > Soft {
		h.since, h.temporary = time.Now(), r.Temporary
		h.stopExpiry()
	}
	h.temporary = h.temporary && (r.Temporary || r.Grip == Soft)
	h.mode, h.grip = max(h.mode, r.Mode), max(h.grip, r.Grip)
}

func (h *hold) stopExpiry() {
	if h.expiry != nil {
		h.expiry.Stop()
	}
}

func (t *Table) dropLocked(h *hold) {
	if h.chained() {
		t.leaveChainLocked(h)
		return
	}
	if h.contested {
		t.changed = append(t.changed, h.entry.span)
	}
	h.stopExpiry()
	t.detachLocked(h)
}

func (t *Table) detachLocked(h *hold) {
	e := h.entry
	h.entry, e.holds = nil, without(e.holds, h)
	t.pruneLocked(e)
}

func (t *Table) pruneLocked(e *entry) {
	if len(e.holds) == 0 && len(e.queue) == 0 {
		t.index.remove(e)
	}
}

// ahead returns how many in the queue come before a place.
func (e *entry) ahead(place age) int {
	n, _ := slices.BinarySearchFunc(e.queue, place, func(w *waiter, place age) int { return w.place.compare(place) })
	return n
}

func (e *entry) holdOf(o *Owner) *hold {
	for _, h := range e.holds {
		if h.owner == o {
			return h
		}
	}
	return nil
}

// without removes x from list, keeping the order. It is O(1) at the front of a queue.
func without[T comparable](list []T, x T) []T {
	i := slices.Index(list, x)
	if i == 0 && len(list) > 1 {
		clear(list[:1])
		return list[1:]
	}
	return slices.Delete(list, i, i+1)
}
