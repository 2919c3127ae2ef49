package txn

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn/lock"
)

const (
	// maxRevocableLocks is the most work that a stall may put at risk.
	maxRevocableLocks = 256
	// maxLocks bounds a huge transaction's memory. Past it, it waits for
	// others' locks but takes no more, and if that leads to a conflict it locks
	// the outline of all it read.
	maxLocks = 1 << 16
	// maxDeferredLocks bounds the work that optimism may have to do again.
	maxDeferredLocks = 64
)

// schedule is a transaction's dealings with locks. No answer depends on it.
type schedule struct {
	locks           *lock.Owner
	requests        int // in this attempt
	deadlocked      bool
	parent          *Txn        // if it is a child
	childDeadlocked atomic.Bool // one of its children has lost a deadlock on its behalf
	stubborn        atomic.Bool // keeps its locks through a stall
	guesses         []guess
	explicit        []kv.Span // what the client has asked to lock in this attempt, until it is stubborn

	pipeline *pipeline // nil unless it may lead and follow

	admitted bool // it has waited for a ticket, which it does only once
	ticket   ticket

	shedAtWrite *hotRow // it has read this row without queueing, and may not write it

	// An optimistic transaction puts off its implicit locks until Commit.
	optimistic bool
	optimism   *optimism // that allowed it, if it has ever been optimistic
	deferred   []lock.Request

	vacancies int  // how many of the statement's latest locking reads, in a row, found no value
	unlocked  bool // it has done without some of a load's locks

	restarts int
	wanted   kv.Span   // what it last asked to write
	blamed   []blame   // reads that failed earlier attempts
	outline  []kv.Span // to lock before this attempt's first read
}

// Lock waits for those who have locked any of span, and holds off others. It reads nothing.
func (t *Txn) Lock(ctx context.Context, span kv.Span, access Access) error {
	if t.ended {
		return ErrEnded
	}
	if t.opts.ReadOnly || access.Mode == Plain {
		return nil
	}
	if err := t.lock(ctx, span.Clone(), access); err != nil || t.snap == nil {
		return err
	}
	return t.advanceOrFail()
}

func (t *Txn) lockToRead(ctx context.Context, span kv.Span, access Access) error {
	if err := t.lock(ctx, span, access); err != nil {
		return err
	}
	return t.advanceOrFail()
}

func (t *Txn) advanceOrFail() error {
	if err := t.advance(); err != nil {
		return err
	}
	if !t.optimistic && t.stale() {
		return ErrConflict
	}
	return nil
}

func (t *Txn) lockToWrite(ctx context.Context, span kv.Span) error {
	switch {
	case t.ended:
		return ErrEnded
	case t.opts.ReadOnly:
		return ErrReadOnly
	}
	if err := t.lock(ctx, span, Access{Mode: Update}); err != nil {
		return err
	}
	if !t.optimistic && !t.valid() {
		return ErrConflict
	}
	return nil
}

// lockToCommit takes the locks that were put off or lost. Validation might pass
// without them, but only at the cost of whoever holds them now.
func (t *Txn) lockToCommit(ctx context.Context) error {
	if err := t.takeTurnToCommit(ctx); err != nil { // first, since a leader may want the same locks
		return err
	}
	if err := t.lockDeferred(ctx); err != nil {
		return err
	}
	for _, r := range t.locks.Lost() {
		if !t.valid() {
			return ErrConflict
		}
		if err := t.acquire(ctx, r); err != nil {
			return err
		}
	}
	if !t.valid() {
		return ErrConflict
	}
	return t.takeTurnToCommit(ctx) // those locks may have given it new leaders
}

func (t *Txn) lock(ctx context.Context, span kv.Span, access Access) error {
	r := lock.Request{Span: span, Grip: lock.Revocable, NoWait: access.Wait != Block}
	if access.Mode == Update {
		r.Mode, t.wanted = lock.Exclusive, span
	}
	if access.Explicit {
		r.Grip = lock.Firm
		t.noteExplicit(span)
	}
	if r.NoWait && t.hasLeaderIn(span) {
		return ErrLocked
	}
	r.Follows = t.mayFollow(r)
	if err := t.noteLock(ctx, r); err != nil {
		return err
	}
	deferrable := !access.Explicit && !r.NoWait
	if t.optimistic && deferrable && len(t.deferred) < maxDeferredLocks {
		if !t.justDeferred(r) {
			t.deferred = append(t.deferred, r)
		}
		return nil
	}
	t.requests++
	if t.requests == maxRevocableLocks {
		t.stubborn.Store(true)
	}
	if deferrable && t.loading() {
		return t.lockInBatch(ctx, r)
	}
	if err := t.lockDeferred(ctx); err != nil {
		return err
	}
	if deferrable && t.locks.Count() >= maxLocks && !t.locks.Obstructed(span, r.Mode) {
		return nil
	}

	granted := t.locks.TryAcquire(r)
	if r.Mode == lock.Exclusive {
		t.guessedRight(span, !granted)
	}
	switch {
	case granted:
		return nil
	case !r.NoWait && !t.valid():
		return ErrConflict // do not queue for nothing
	}
	if !deferrable {
		return t.acquireOrShed(ctx, r)
	}
	return t.acquireOrDefer(ctx, r)
}

func (t *Txn) acquireOrDefer(ctx context.Context, r lock.Request) error {
	if _, read := t.reads.spans.overlapping(r.Span); !t.tryOptimism(r.Span, read) {
		if err := t.acquireOrShed(ctx, r); err != nil || !t.passIfCrowded(r.Span, read) {
			return err
		}
	}
	t.deferred = append(t.deferred, r)
	return nil
}

func (t *Txn) acquire(ctx context.Context, r lock.Request) error {
	if queues := t.opts.Queues; queues != nil {
		queues.StallBegan()
		defer queues.StallEnded()
	}
	r.Timeout, r.Tangled = t.opts.LockTimeout, func() { t.complain(tangleTrouble) }
	acquire := t.locks.Acquire
	if t.locks.Count() == 0 && !r.NoWait {
		acquire = t.acquireFirst
	}
	waited := t.locks.Waited()
	err := acquire(ctx, r)
	t.noteWait(r.Span, t.locks.Waited()-waited)
	if !errors.Is(err, ErrDeadlock) {
		return err
	}
	if errors.Is(err, lock.ErrParentDeadlock) {
		t.parent.childDeadlocked.Store(true)
		return err
	}
	t.deadlocked = true
	if len(t.locks.Lost()) > 0 || errors.Is(err, lock.ErrYield) {
		return ErrConflict // the order of the client's statements is not at fault
	}
	return err
}

// justDeferred reports whether r is the write that follows a read whose lock was put off.
func (t *Txn) justDeferred(r lock.Request) bool {
	n := len(t.deferred)
	return n > 0 && t.deferred[n-1].Mode >= r.Mode && t.deferred[n-1].Span.Covers(r.Span)
}

// lockDeferred ends optimism.
func (t *Txn) lockDeferred(ctx context.Context) error {
	for len(t.deferred) > 0 {
		if t.deferred = t.deferred[t.locks.TryAcquireAll(t.deferred):]; len(t.deferred) > 0 {
			if err := t.acquire(ctx, t.deferred[0]); err != nil {
				return err
			}
			t.deferred = t.deferred[1:]
		}
	}
	t.optimistic = false
	return nil
}

// unschedule releases the locks, and learns from how the transaction ended.
func (t *Txn) unschedule(appended bool) {
	t.leavePipeline(appended)
	t.locks.Release(lock.Firm)
	failed := !appended && (t.restarts > 0 || t.stale() && (t.Wrote() || t.requests > 0))
	if failed {
		t.complain(failureTrouble)
	}
	t.m.admission.leave(t.ticket)
	if t.optimism != nil {
		// One that was rolled back before its replay has shown nothing.
		t.optimism.learn(appended && t.restarts > 0, !appended && t.restarts > 0)
	} else if failed && !t.opts.OneShot {
		t.m.heat.readers.doubt()
	}
	if !failed {
		for _, g := range t.guesses {
			t.m.heat.cool(g)
		}
	}
}
