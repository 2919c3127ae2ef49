package contention

import (
	"cmp"
	"context"
	"errors"
	"time"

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
	// MaxLooseLocks is how many of an attempt's first locks may be put off past their statement, or taken during a stall.
	MaxLooseLocks = maxRevocableLocks + maxDeferredLocks
)

// atLockLimit reports whether the transaction is to take no more implicit locks: see maxLocks.
func (s *Scheduler) atLockLimit() bool {
	limit := s.opts.ImplicitLockBytes
	return s.locks.Count() >= maxLocks || limit > 0 && s.locks.Bytes() >= limit
}

// LockBytes estimates the memory that the transaction's locks take.
func (s *Scheduler) LockBytes() int64 {
	if s.locks == nil {
		return 0
	}
	return s.locks.Bytes()
}

// LockToCommit takes the locks that were put off or lost. Validation might pass
// without them, but only at the cost of whoever holds them now.
func (s *Scheduler) LockToCommit(ctx context.Context) error {
	if err := s.takeTurnToCommit(ctx); err != nil { // first, since a leader may want the same locks
		return err
	}
	if err := s.lockDeferred(ctx, s.acquire); err != nil {
		return err
	}
	for _, r := range s.locks.Lost() {
		if !s.txn.Valid() {
			return ErrConflict
		}
		if err := s.acquire(ctx, r); err != nil {
			return err
		}
	}
	if !s.txn.Valid() {
		return ErrConflict
	}
	return s.takeTurnToCommit(ctx) // those locks may have given it new leaders
}

// Lock takes the lock that an access needs, puts it off until later, or does without it.
func (s *Scheduler) Lock(ctx context.Context, span kv.Span, access Access) error {
	r := lock.Request{Span: span, Grip: lock.Revocable, NoWait: access.Wait != Block, Temporary: access.temporary, Postpones: access.Gap, Preempts: access.Preempts}
	if access.Mode == Update {
		r.Mode, s.wanted = lock.Exclusive, span
	}
	if access.Explicit {
		r.Grip = lock.Firm
		s.noteExplicit(span)
	}
	if r.NoWait && s.HasLeaderIn(span) {
		return lock.ErrLocked
	}
	r.Follows, r.Jumps, r.Brief = s.mayFollow(r), s.holdsUpChain(r), s.isBrief()
	if err := s.noteLock(ctx, r); err != nil {
		return err
	}
	if r.Temporary && s.statement.Final { // it may be a procedure that has committed, whose failure would leave its client in doubt
		s.locks.Insist()
	}
	deferrable := !access.Explicit && !r.NoWait
	if s.optimistic && deferrable && len(s.deferred) < maxDeferredLocks {
		if !s.justDeferred(r) {
			s.deferred = append(s.deferred, r)
		}
		return nil
	}
	s.requests++
	if s.requests == maxRevocableLocks {
		s.nonPreemptible.Store(true)
	}
	if deferrable && r.Mode == lock.Exclusive && s.bulkInserting() { // a shared lock is not for a new row
		return s.lockInBatch(ctx, r)
	}
	if err := s.lockDeferred(ctx, s.acquire); err != nil {
		return err
	}
	if deferrable && s.atLockLimit() && !s.locks.Obstructed(span, r.Mode) {
		return nil
	}

	granted := s.locks.TryAcquire(r)
	if r.Mode == lock.Exclusive {
		s.guessedRight(span, !granted)
	}
	switch {
	case granted:
		return nil
	case !r.NoWait && !s.txn.Valid():
		return ErrConflict // do not queue for nothing
	}
	if !deferrable {
		return s.acquireOrShed(ctx, r)
	}
	return s.acquireOrDefer(ctx, r)
}

// Secure makes Explicit a write's lock, which may have been put off or lost. Locks that were put off are taken first, so that
// all are taken in the client's order. But nobody else is likely to want a key that has not existed, so that one may go ahead.
func (s *Scheduler) Secure(ctx context.Context, span kv.Span, existed bool) error {
	if !existed && s.locks.TryAcquire(lock.Request{Span: span, Mode: lock.Exclusive, Grip: lock.Firm}) {
		s.noteExplicit(span)
		return nil
	}
	if err := s.lockDeferred(ctx, s.acquireOrShed); err != nil {
		return err
	}
	return s.Lock(ctx, span, Access{Mode: Update, Explicit: true})
}

// isBrief reports whether a request is the first of a transaction that waits for no client.
func (s *Scheduler) isBrief() bool { return s.opts.OneShot && s.locks.Count() == 0 }

func (s *Scheduler) acquireOrDefer(ctx context.Context, r lock.Request) error {
	read := s.txn.HasRead(r.Span)
	if !s.tryOptimism(r.Span, read) {
		if err := s.acquireOrShed(ctx, r); err != nil || !s.passIfCrowded(r.Span, read) {
			return err
		}
	}
	s.deferred = append(s.deferred, r)
	return nil
}

// LockedKeys is lock.Owner.LockedKeys.
func (s *Scheduler) LockedKeys(span kv.Span, limit int) []kv.Span {
	return s.locks.LockedKeys(span, limit)
}

// Outwait is lock.Owner.Outwait.
func (s *Scheduler) Outwait(ctx context.Context, span kv.Span, timeout time.Duration) error {
	return s.await(ctx, lock.Request{Span: span, Mode: lock.Exclusive, Grip: lock.Firm, Timeout: timeout}, s.locks.Outwait)
}

// SetLockTimeout changes the option of that name.
func (s *Scheduler) SetLockTimeout(timeout time.Duration) { s.opts.LockTimeout = timeout }

// lockTimeout returns how long the next wait may take. As in MySQL, each lock has the whole timeout. But MySQL has no
// admission and no restarts, so a statement must not get the timeout again for each of those.
func (s *Scheduler) lockTimeout() time.Duration {
	return max(s.opts.LockTimeout-s.lostWait, s.opts.LockTimeout/16)
}

// loseWaits says that the running statement is to ask for its locks from the start.
func (s *Scheduler) loseWaits() { s.lostWait = s.Waited() - s.answeredWait }

func (s *Scheduler) acquire(ctx context.Context, r lock.Request) error {
	if s.locks.Count() == 0 && !r.NoWait {
		return s.await(ctx, r, s.acquireFirst)
	}
	return s.await(ctx, r, s.locks.Acquire)
}

func (s *Scheduler) await(ctx context.Context, r lock.Request, acquire func(context.Context, lock.Request) error) error {
	if queues := s.opts.Queues; queues != nil {
		queues.StallBegan()
		defer queues.StallEnded()
	}
	r.Timeout, r.Tangled = cmp.Or(r.Timeout, s.lockTimeout()), func() { s.complain(tangleTrouble) }
	waited := s.locks.Waited()
	err := acquire(ctx, r)
	s.noteWait(r.Span, s.locks.Waited()-waited)
	if !errors.Is(err, lock.ErrDeadlock) {
		return err
	}
	if errors.Is(err, lock.ErrParentDeadlock) {
		s.parent.childDeadlocked.Store(true)
		return err
	}
	s.deadlocked = true
	// The restart releases every lock, and a client that has asked for one must hear of that.
	mayHide := !s.askedForLocks || s.Pipelined()
	if mayHide && len(s.locks.Lost()) > 0 || errors.Is(err, lock.ErrYield) {
		return ErrConflict // the order of the client's statements is not at fault
	}
	return err
}

// justDeferred reports whether r is the write that follows a read whose lock was put off.
func (s *Scheduler) justDeferred(r lock.Request) bool {
	n := len(s.deferred)
	return n > 0 && s.deferred[n-1].Mode >= r.Mode && s.deferred[n-1].Span.Covers(r.Span)
}

// lockDeferred ends optimism.
func (s *Scheduler) lockDeferred(ctx context.Context, acquire func(context.Context, lock.Request) error) error {
	for len(s.deferred) > 0 {
		s.deferred = s.deferred[s.locks.TryAcquireAll(s.deferred):]
		if len(s.deferred) > 0 {
			if err := acquire(ctx, s.deferred[0]); err != nil {
				return err
			}
			s.deferred = s.deferred[1:]
		}
	}
	s.optimistic = false
	return nil
}
