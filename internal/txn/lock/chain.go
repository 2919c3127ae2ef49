package lock

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/ticket"
	"github.com/varvedb/varve/internal/engine/kv"
)

// An owner that has finished with a key may retire its lock, as in Bamboo (Guo et al., SIGMOD 2021).
// A retired lock still holds off every request but one that Follows, which is granted behind it and
// inherits the value that was retired with it. The holds on one key then form a chain:
//
//	entry.holds:  retired ─ retired ─ retired ─ active     entry.queue:  waiter ─ waiter
//	              the head, which commits first
//
// Each owner is a leader of those after it, and of their followers in other chains.
//
// Invariants: only the last hold of a chain is active, and no owner is its own leader.
// As with the rest of the package, no answer depends on either.

const (
	// maxChain bounds how many transactions one rollback can send back.
	maxChain = 16
	// A chain's head is evicted if evictionQueue requests are waiting, of which the first would
	// follow but that the head is waiting for the store, or has kept a full chain for leaderTimeout.
	evictionQueue = 4
	leaderTimeout = 250 * time.Millisecond
)

// ErrYield means that the owner was chosen to break a cycle of waits because it follows another,
// or was about to. It must release its locks, but the order of its statements is not at fault.
var ErrYield = fmt.Errorf("%w with a leader", ErrDeadlock)

// link is a hold's part in a chain.
type link struct {
	retired   bool
	follows   bool     // it was granted behind a retired hold
	evictable bool     // if retired
	watched   bool     // its expiry is set to see whether it is a slow head
	value     kv.Value // if retired: what its owner wrote, or nil if that wrote nothing
}

func (l *link) chained() bool { return l.retired || l.follows }

// chains is an owner's part in them.
type chains struct {
	followed  atomic.Bool // it has been granted a lock behind another's
	ousted    atomic.Bool
	committed atomic.Bool

	// Guarded by table.mu.
	links   []*hold // its holds that are chained
	visited uint64  // the last search for leaders that came this way
}

// Inheritance is a key that an owner holds behind leaders.
type Inheritance struct {
	Span  kv.Span
	Value kv.Value // the last that they wrote, or nil if they have only read it
}

// Retire lets followers have a key on which the owner has an exclusive lock, and shows them value.
// If it had shown them another, they are ousted. Retire reports whether anyone else wants the key.
func (o *Owner) Retire(span kv.Span, value kv.Value, evictable bool) (contended bool) {
	t := o.table
	t.mu.Lock()
	defer t.unlock()
	h := t.holdOnLocked(o, span)
	if h == nil || h.mode != Exclusive || h.grip == Soft && value != nil {
		return false
	}
	e := h.entry
	contended = h.follows || len(e.holds) > 1 || len(e.queue) > 0
	if !bytes.Equal(h.value, value) {
		t.oustFollowersLocked(h)
	}
	if !h.chained() {
		o.links = append(o.links, h)
	}
	if !h.retired {
		h.since = time.Now()
		h.stopExpiry()
	}
	h.retired, h.evictable, h.value, h.grip = true, evictable, value, max(h.grip, Revocable)
	if len(e.queue) > 0 {
		t.changed = append(t.changed, span)
	}
	return contended
}

// Reclaim undoes Retire, and ousts those who have followed. It reports whether there were any.
func (o *Owner) Reclaim(span kv.Span) (ousted bool) {
	t := o.table
	t.mu.Lock()
	defer t.unlock()
	h := t.holdOnLocked(o, span)
	if h == nil || !h.retired {
		return false
	}
	ousted = h.entry.holds[len(h.entry.holds)-1] != h
	t.oustFollowersLocked(h)
	h.stopExpiry()
	h.link = link{follows: h.follows}
	if !h.follows {
		o.links = without(o.links, h)
	}
	if len(h.entry.queue) > 0 {
		t.contestLocked(h) // waiters that could have followed it may not have marked it
	}
	return ousted
}

// Retired reports whether the owner has a retired lock on span.
func (o *Owner) Retired(span kv.Span) bool {
	o.table.mu.Lock()
	defer o.table.unlock()
	h := o.table.holdOnLocked(o, span)
	return h != nil && h.retired
}

// Committed says that the values which the owner retired are now true, so Release need oust nobody.
func (o *Owner) Committed() { o.committed.Store(true) }

// Ousted reports whether the owner has lost a place in a chain since ForgetOusting,
// because what it inherited was withdrawn or because it was too slow a leader.
func (o *Owner) Ousted() bool { return o.ousted.Load() }

// ForgetOusting is for an owner that is starting its work again.
func (o *Owner) ForgetOusting() { o.ousted.Store(false) }

// HasFollowed reports whether the owner has ever had a leader.
func (o *Owner) HasFollowed() bool { return o.followed.Load() }

// Inheritances returns the keys on which the owner now has leaders.
func (o *Owner) Inheritances() (all []Inheritance) {
	if !o.HasFollowed() {
		return nil
	}
	o.table.mu.Lock()
	defer o.table.unlock()
	for _, h := range o.links {
		if h.leader() == nil {
			continue
		}
		in := Inheritance{Span: h.entry.span}
		for ahead := h.leader(); ahead != nil && in.Value == nil; ahead = ahead.leader() {
			in.Value = ahead.value
		}
		all = append(all, in)
	}
	return all
}

// AwaitLeaders waits until the owner is the head of the chain on span, or is no longer in it.
// The wait is an edge in the deadlock graph like any other.
func (o *Owner) AwaitLeaders(ctx context.Context, span kv.Span, timeout time.Duration) error {
	w := o.table.enqueueBehind(o, Request{Span: span, Mode: Exclusive, Grip: Firm, Timeout: timeout})
	if w == nil {
		return nil
	}
	began := time.Now()
	defer func() { o.waited += time.Since(began) }()
	return o.table.await(ctx, w)
}

func (t *Table) enqueueBehind(o *Owner, r Request) *waiter {
	t.mu.Lock()
	defer t.unlock()
	h := t.holdOnLocked(o, r.Span)
	if h == nil || h.leader() == nil {
		return nil
	}
	w := &waiter{claim: claim{Request: r, owner: o}, entry: h.entry, behind: h, done: make(chan struct{})}
	o.noteWaitLocked(w)
	t.breakCyclesLocked(w)
	return w
}

// dismissBehindLocked ends a wait for leaders.
func (t *Table) dismissBehindLocked(w *waiter, outcome error) {
	w.entry = nil
	w.owner.noteWaitLocked(nil)
	w.outcome, t.woken = outcome, append(t.woken, w)
}

func (t *Table) holdOnLocked(o *Owner, span kv.Span) *hold {
	if e := t.index.find(span); e != nil {
		return e.holdOf(o)
	}
	return nil
}

// leader returns the hold just ahead of h in its chain, or nil.
func (h *hold) leader() *hold {
	if h.entry == nil || !h.follows {
		return nil
	}
	if i := slices.Index(h.entry.holds, h); i > 0 && h.entry.holds[i-1].retired {
		return h.entry.holds[i-1]
	}
	return nil
}

// anyLeaderLocked reports whether f is true of some leader of o's, however distant.
func (o *Owner) anyLeaderLocked(f func(*Owner) bool) bool {
	o.table.leaderSearches++
	var search func(*Owner) bool
	search = func(o *Owner) bool {
		for _, h := range o.links {
			ahead := h.leader()
			if ahead == nil || ahead.owner.visited == o.table.leaderSearches {
				continue
			}
			ahead.owner.visited = o.table.leaderSearches
			if f(ahead.owner) || search(ahead.owner) {
				return true
			}
		}
		return false
	}
	return search(o)
}

// leads reports whether h belongs to one of the claimant's followers. Such a hold is taken, whatever
// its grip: the follower cannot commit before its leader, so the leader would wait for ever.
func (c *claim) leads(h *hold) bool {
	return len(c.owner.links) > 0 && h.owner.anyLeaderLocked(func(o *Owner) bool { return o == c.owner })
}

// mayFollow reports whether c can be granted behind h, which is retired. A stalled leader
// gets no new followers, since it may be evicted and they with it.
func (c *claim) mayFollow(h *hold) bool {
	return c.Follows && len(h.entry.holds) < maxChain && h.owner.stalls == 0 && !c.leads(h)
}

// joinChainLocked notes that h, which has just been granted, is behind a retired hold.
func (t *Table) joinChainLocked(h *hold) {
	o := h.owner
	h.follows, o.links = true, append(o.links, h)
	o.followed.Store(true)
	t.stats.Follows++
	if o.place.compare(h.leader().owner.place) < 0 { // it would pass its leader in the next queue, only to have that lock taken
		o.place = t.newAge(ticket.New())
	}

	// A new leader may be waiting already for a lock of o's, or of its followers'.
	var waits []*waiter
	o.anyLeaderLocked(func(leader *Owner) bool {
		if w := leader.waiting; w != nil && w.behind == nil {
			waits = append(waits, w)
		}
		return false
	})
	for _, w := range waits {
		if !w.jumps && t.heldByFollowerLocked(&w.claim) {
			t.jumpLocked(w)
		}
		t.changed = append(t.changed, w.Span)
	}
}

// heldByFollowerLocked reports whether one of the claimant's own followers is in its way.
// The claim must then go ahead of the queue, which may be waiting for that follower.
func (t *Table) heldByFollowerLocked(c *claim) bool {
	if len(c.owner.links) == 0 || c.Grip == Soft {
		return false
	}
	for e := range t.index.overlapping(c.Span) {
		if slices.ContainsFunc(e.holds, func(h *hold) bool { return c.excludes(h) && c.leads(h) }) {
			return true
		}
	}
	return false
}

// leaveChainLocked drops a hold that is in a chain.
func (t *Table) leaveChainLocked(h *hold) {
	e := h.entry
	if h.value != nil && !h.owner.committed.Load() {
		t.oustFollowersLocked(h)
	}
	wasHead := e.holds[0] == h
	t.unlinkLocked(h)
	if wasHead && len(e.holds) > 0 {
		head := e.holds[0]
		if head.retired {
			head.since = time.Now()
		}
		t.endWaitBehindLocked(head)
	}
}

func (t *Table) unlinkLocked(h *hold) {
	t.changed = append(t.changed, h.entry.span)
	t.endWaitBehindLocked(h)
	h.stopExpiry()
	t.detachLocked(h)
	h.owner.links = without(h.owner.links, h)
}

func (t *Table) endWaitBehindLocked(h *hold) {
	if w := h.owner.waiting; w != nil && w.behind == h {
		t.dismissBehindLocked(w, nil)
	}
}

// oustFollowersLocked takes the key from all who are behind h.
func (t *Table) oustFollowersLocked(h *hold) {
	holds := h.entry.holds
	for _, follower := range slices.Clone(holds[slices.Index(holds, h)+1:]) {
		if follower.follows {
			t.oustLocked(follower)
		}
	}
}

func (t *Table) oustLocked(h *hold) {
	t.stats.Oustings++
	h.owner.ousted.Store(true)
	h.owner.robbed.Store(true)
	t.unlinkLocked(h)
}

// evictSlowHeadLocked breaks up e's chain if a queue has formed behind a slow head.
// If the head is not yet slow, it arranges to look again.
func (t *Table) evictSlowHeadLocked(e *entry) {
	if len(e.queue) < evictionQueue || len(e.holds) == 0 || !e.queue[0].Follows {
		return
	}
	head := e.holds[0]
	if !head.retired || !head.evictable || head.owner.stalls == 0 && len(e.holds) < maxChain {
		return
	}
	left := leaderTimeout - time.Since(head.since)
	if left <= 0 || head.owner.stalls > 0 {
		t.stats.Evictions++
		head.owner.ousted.Store(true)
		head.owner.robbed.Store(true)
		t.leaveChainLocked(head)
		return
	}
	if !head.watched {
		span := e.span
		head.watched, head.expiry = true, time.AfterFunc(left, func() {
			t.mu.Lock()
			defer t.unlock()
			head.watched, t.changed = false, append(t.changed, span)
		})
	}
}

// gatherBriefLocked follows the grant of a Brief request. Such a request cannot follow, so the chain has had to drain for it, which
// takes as long as a whole transaction. The others in the queue therefore go next, before a new chain forms, and share that cost.
func (t *Table) gatherBriefLocked(e *entry) {
	if len(e.queue) == 0 || !e.queue[0].Follows {
		return
	}
	for _, w := range e.queue {
		if w.Brief {
			t.jumpLocked(w)
		}
	}
}

// reviewChainsLocked has the queues of the owner's chains looked at again.
func (o *Owner) reviewChainsLocked() {
	for _, h := range o.links {
		o.table.changed = append(o.table.changed, h.entry.span)
	}
}

// follower returns the waiter in a cycle that should yield, or nil if no chain is involved.
func follower(cycle []edge) *waiter {
	var prospective *waiter
	for _, e := range cycle {
		if e.from.behind != nil {
			return e.from
		} else if e.from.Follows && e.hold.retired {
			prospective = e.from
		}
	}
	return prospective
}
