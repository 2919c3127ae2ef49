package txn

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn/lock"
)

// A client that reads a hot row and writes it must have it from the read to the write, or fail.
// But it need not have it from the write to its COMMIT, which may be several round trips later.
// So a pipelined transaction retires its lock at the end of the statement that wrote the row, and
// the next in the queue follows it: see lock/chain.go. Followers commit in the order of their chain.
//
// This file and predict.go decide which keys are handed on, and when. No answer depends on it: see follow.go.

// maxAmendments bounds the keys that one transaction considers handing on.
const maxAmendments = 32

// pipeline is a pipelined transaction's state.
type pipeline struct {
	amendments  []amendment
	signposts   []signpost
	lockedReads []lockedRead // in this attempt
	shown       [8]uint64    // a Bloom filter of the keys that its client has read
	stopped     bool         // it takes no new leaders
	renounced   bool         // it is rolling back, and takes no new followers
}

// amendment is a key that the transaction has written only with Amend, or is predicted to. It outlasts
// a restart, as does the lock, since the replay will most likely write the same bytes.
type amendment struct {
	span      kv.Span
	hash      uint64
	value     kv.Value // the latest in this attempt, or nil
	offered   kv.Value // what followers are shown, or nil
	final     kv.Value // the value at the end of an earlier statement of this attempt, or nil
	contended bool
	changed   bool // after final was first set
}

// signpost is a key that was locked only on the way to another.
type signpost struct {
	span   kv.Span
	target []byte
}

// NoteSignpost says that a key was read only to find another, as with the entry of a unique
// index. Its lock is then handed on with the other's, or nobody could get that far.
func (t *Txn) NoteSignpost(key, target []byte, access Access) {
	p := t.pipeline
	if p == nil || access.Mode != Update || len(p.signposts) == maxAmendments {
		return
	}
	if !slices.ContainsFunc(p.signposts, func(s signpost) bool { return bytes.Equal(s.span.Start, key) }) {
		p.signposts = append(p.signposts, signpost{kv.Point(key), target})
	}
}

// Amend is Put for a new value of a key that exists, where the caller changes no other key to match,
// and no blob. A follower that sees this write alone therefore finds nothing amiss, such as a row
// that its index does not lead to. Only such writes are handed on.
func (t *Txn) Amend(ctx context.Context, key []byte, value kv.Value) error {
	p := t.pipeline
	if p == nil {
		return t.Put(ctx, key, value)
	}
	earlier, written := t.writes.get(key)
	if err := t.Put(ctx, key, value); err != nil {
		return err
	}
	switch a := p.amendmentOf(key); {
	case a != nil && (!written || a.is(earlier)):
		a.value = value
	case a == nil && !written && len(p.amendments) < maxAmendments:
		p.amendments = append(p.amendments, amendment{span: kv.Point(key), hash: xxh3.Hash(key), value: value})
	}
	return nil
}

func (p *pipeline) amendmentOf(key []byte) *amendment {
	for i := range p.amendments {
		if bytes.Equal(p.amendments[i].span.Start, key) {
			return &p.amendments[i]
		}
	}
	return nil
}

// is reports whether the amendment accounts for a write of its key.
func (a *amendment) is(write kv.Value) bool { return a.value != nil && bytes.Equal(a.value, write) }

// Pipelined reports whether Amend differs from Put.
func (t *Txn) Pipelined() bool { return t.pipeline != nil }

// Follows reports whether the transaction has read a write that it has yet to see committed.
func (t *Txn) Follows() bool { return len(t.assumed) > 0 }

// SettleReads waits for the leaders whose writes the transaction has read, and validates what it read of theirs.
func (t *Txn) SettleReads(ctx context.Context) error { return t.settle(ctx) }

// StopPipelining waits for the transaction's leaders, and validates what it read of theirs.
// From then on it neither follows nor leads.
func (t *Txn) StopPipelining(ctx context.Context) error {
	if t.pipeline == nil {
		return nil
	}
	t.stopPipeline()
	if err := t.awaitLeaders(ctx); err != nil {
		return err
	}
	return t.settle(ctx)
}

func (t *Txn) stopPipeline() {
	p := t.pipeline
	for i := range p.amendments {
		t.reclaim(&p.amendments[i])
	}
	p.amendments, p.stopped, p.renounced = nil, true, true
}

func (t *Txn) mayFollow(r lock.Request) bool {
	return t.pipeline != nil && !t.pipeline.stopped && r.Mode == lock.Exclusive && !r.NoWait && r.Span.IsPoint()
}

// noteShown hears of each read of one key. Those that only precede a write are not the client's.
func (t *Txn) noteShown(key []byte, access Access) {
	if t.pipeline != nil && (access.Mode == Plain || access.Explicit) {
		word, bit := t.pipeline.shownBit(xxh3.Hash(key))
		*word |= bit
	}
}

func (p *pipeline) shownBit(hash uint64) (word *uint64, bit uint64) {
	return &p.shown[hash/64%uint64(len(p.shown))], 1 << (hash % 64)
}

// isPiped reports whether span is a key that has lately been handed from client to client.
func (t *Txn) isPiped(span kv.Span) bool { return t.pipeline != nil && t.m.heat.piped.has(span) }

// handOn retires the locks on what has been amended, at the end of a statement that has succeeded.
func (t *Txn) handOn(ctx context.Context) error {
	p := t.pipeline
	if p == nil {
		return nil
	}
	inheritances, err := t.checkLeaders()
	if err != nil {
		return err
	}
	if len(inheritances) == 0 && !t.optimistic {
		// It needs no wait now, and if it writes nothing it no longer needs the key to stay as it is.
		if err := t.settle(ctx); err != nil {
			return err
		}
	}
	t.reclaimChanged()
	for i := range p.amendments {
		if a := &p.amendments[i]; !p.renounced && t.holdsAmended(a) {
			t.offer(a)
		}
	}
	if !p.renounced {
		t.offerPredictions()
	}
	return nil
}

func (t *Txn) holdsAmended(a *amendment) bool {
	write, _ := t.writes.get(a.span.Start)
	return a.is(write)
}

// offer retires the lock on one key, if that is worth the risk.
func (t *Txn) offer(a *amendment) {
	a.final = a.value
	heat := &t.m.heat
	word, bit := t.pipeline.shownBit(a.hash)
	shown := *word&bit != 0
	switch {
	case a.offered != nil:
	case heat.setbacks.tooMany(a.hash):
		a.contended = true // so that the key can earn its way back
	case shown || heat.piped.has(a.span) || heat.writers.failing():
		// Other keys are left to optimism, under which one rollback costs the rest nothing.
		t.retireLock(a, a.value)
	}
	if shown && a.contended && a.offered != nil {
		heat.piped.note(a.span)
	}
}

// retireLock lets followers have a key, and the signposts to it, and shows them value.
func (t *Txn) retireLock(a *amendment, value kv.Value) {
	evictable := !t.opts.Wary // a client that has just been sent back is spared, or a slow one would never commit
	a.offered, a.contended = value, t.locks.Retire(a.span, value, evictable)
	for _, s := range t.pipeline.signposts {
		if _, written := t.writes.get(s.span.Start); !written && a.span.Contains(s.target) && t.locks.Retire(s.span, nil, evictable) {
			a.contended = true
		}
	}
}

// reclaimChanged takes back each key whose write is no longer the one that was offered.
func (t *Txn) reclaimChanged() {
	if t.pipeline == nil {
		return
	}
	for i := range t.pipeline.amendments {
		a := &t.pipeline.amendments[i]
		write, written := t.writes.get(a.span.Start)
		if a.final == nil && !written {
			continue // it is predicted, or a replay has yet to reach it
		}
		if a.final != nil && !bytes.Equal(write, a.final) {
			a.changed = true
		}
		if a.offered != nil && !bytes.Equal(write, a.offered) {
			t.reclaim(a)
		}
	}
}

func (t *Txn) reclaim(a *amendment) {
	if a.offered == nil {
		return
	}
	a.offered = nil
	if t.locks.Reclaim(a.span) {
		a.contended = true
	}
	for _, s := range t.pipeline.signposts {
		if a.span.Contains(s.target) {
			t.locks.Reclaim(s.span)
		}
	}
}

// checkLeaders returns the keys on which the transaction has leaders, unless it is bound to fail.
func (t *Txn) checkLeaders() ([]lock.Inheritance, error) {
	inheritances := t.locks.Inheritances()
	for _, in := range inheritances {
		if _, read := t.reads.spans.overlapping(in.Span); read && in.Value != nil {
			return nil, ErrConflict // it read the key before it had the lock, and a replay will inherit instead
		}
	}
	if t.locks.Ousted() {
		return nil, ErrConflict
	}
	return inheritances, nil
}

// leadersValue returns what the transaction's leaders have written to a key, or nil.
func (t *Txn) leadersValue(span kv.Span) kv.Value {
	for _, in := range t.locks.Inheritances() {
		if in.Span.Covers(span) {
			return in.Value
		}
	}
	return nil
}

func (t *Txn) hasLeaderIn(span kv.Span) bool {
	return t.pipeline != nil && slices.ContainsFunc(t.locks.Inheritances(), func(in lock.Inheritance) bool { return in.Span.Overlaps(span) })
}

// awaitLeaders waits until each of the transaction's leaders has its place in the log, or has ended.
func (t *Txn) awaitLeaders(ctx context.Context) error {
	inheritances, err := t.checkLeaders()
	if err != nil || len(inheritances) == 0 {
		return err
	}
	if queues := t.opts.Queues; queues != nil {
		queues.StallBegan()
		defer queues.StallEnded()
	}
	for _, in := range inheritances {
		waited := t.locks.Waited()
		err := t.locks.AwaitLeaders(ctx, in.Span, t.opts.LockTimeout)
		t.noteWait(in.Span, t.locks.Waited()-waited)
		if errors.Is(err, lock.ErrYield) {
			t.deadlocked = true
			return ErrConflict
		} else if err != nil {
			return err
		} else if t.locks.Ousted() {
			return ErrConflict
		}
	}
	return nil
}

// takeTurnToCommit waits for leaders, having first handed on the keys that it has not written.
func (t *Txn) takeTurnToCommit(ctx context.Context) error {
	if t.pipeline == nil {
		return nil
	}
	for i := range t.pipeline.amendments {
		if a := &t.pipeline.amendments[i]; !t.holdsAmended(a) {
			t.reclaim(a)
		}
	}
	t.reclaimChanged()
	t.handOnUnwritten(&t.writes)
	return t.awaitLeaders(ctx)
}

func (t *Txn) handOnUnwritten(writes *writeSet) {
	for _, in := range t.locks.Inheritances() {
		if _, written := writes.get(in.Span.Start); !written {
			t.locks.Retire(in.Span, nil, true)
		}
	}
}

// renounceWrites comes before a rollback's wait for its leaders, so that its followers need not share the wait.
func (t *Txn) renounceWrites() {
	p := t.pipeline
	if p == nil || len(t.assumed) == 0 {
		return
	}
	p.renounced = true
	for i := range p.amendments {
		t.reclaim(&p.amendments[i])
	}
	t.handOnUnwritten(&writeSet{})
}

// restartPipeline prepares for a replay, which keeps its places in chains unless it has failed too often.
func (t *Txn) restartPipeline() {
	p := t.pipeline
	if p == nil {
		return
	}
	if t.restarts >= restartsBeforeLockingAll && !p.stopped {
		t.stopPipeline()
		t.deadlocked = t.deadlocked || t.locks.HasFollowed() // which makes it release its locks
	}
	t.locks.ForgetOusting()
	p.lockedReads = nil
	for i := range p.amendments {
		a := &p.amendments[i]
		a.value, a.final = nil, nil
		if t.deadlocked || !t.locks.Retired(a.span) {
			a.offered = nil
		}
	}
}

// leavePipeline comes before the transaction's locks are released, and learns from how it ended.
func (t *Txn) leavePipeline(appended bool) {
	if t.pipeline == nil {
		return
	}
	if appended {
		t.locks.Committed()
	} else if t.restarts > 0 || t.locks.Ousted() {
		return // the fault was another's
	}
	t.learnTrends()
	for i := range t.pipeline.amendments {
		a := &t.pipeline.amendments[i]
		if !appended {
			t.reclaim(a)
		}
		if a.contended {
			t.m.heat.setbacks.learn(a.hash, a.changed || !appended)
		}
	}
}

// setbacks scores keys by how often their writers roll back, or write them again in a later
// statement. Either ousts every follower, so a key whose writers do it often is not handed on.
// Updates race, and a lost one does no harm.
type setbacks [1 << 10]atomic.Int32

// One setback cancels setbackCost good commits.
const setbackCost, setbackLimit = 10, 10 * 10

func (s *setbacks) tooMany(hash uint64) bool { return s[hash%uint64(len(s))].Load() >= setbackLimit }

func (s *setbacks) learn(hash uint64, setback bool) {
	slot := &s[hash%uint64(len(s))]
	score := slot.Load()
	if setback {
		slot.Store(min(score+setbackCost, 2*setbackLimit))
	} else if score > 0 {
		slot.Store(score - 1)
	}
}
