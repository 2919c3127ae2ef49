package contention

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/varvedb/varve/internal/base/ticket"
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
	if err := s.arrive(ctx, r); err != nil {
		return err
	}
	r.Follows, r.Jumps, r.Brief = s.mayFollow(r), s.holdsUpChain(r), s.isBrief()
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

// arrive comes before a request for a lock, other than a soft one. The transaction may have to wait at a gate, or be turned away.
func (s *Scheduler) arrive(ctx context.Context, r lock.Request) error {
	if err := s.noteLock(ctx, r); err != nil || r.NoWait {
		return err
	}
	return s.awaitGateToLock(ctx, r)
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

// lockTimeout returns how long the next wait may take, or zero if it has no limit.
func (s *Scheduler) lockTimeout() time.Duration {
	left := s.opts.Bearer.Left()
	if left == ticket.Unlimited {
		return s.opts.LockTimeout
	}
	return max(min(left, cmp.Or(s.opts.LockTimeout, left)), time.Nanosecond)
}

// beginWait comes before each wait in a queue. The wait is charged to the request's budget when end is called.
func (s *Scheduler) beginWait(span kv.Span) (end func()) {
	queues, before := s.opts.Queues, s.Waited()
	if queues != nil {
		queues.StallBegan()
	}
	return func() {
		waited := s.Waited() - before
		s.opts.Bearer.Spend(waited)
		s.noteWait(span, waited)
		if queues != nil {
			queues.StallEnded()
		}
	}
}

func (s *Scheduler) acquire(ctx context.Context, r lock.Request) error {
	first := s.locks.Count() == 0
	if err := s.await(ctx, r, s.locks.Acquire); err != nil || !first || r.NoWait || s.closedGate(r.Span, false) == nil {
		return err
	}
	// The row has got a gate meanwhile. The whole of the rush that caused that is in these
	// queues, and would have to thrash its way out. So each hands its first lock on, and goes to the gate.
	s.locks.Release(lock.Firm)
	if err := s.awaitGateToLock(ctx, r); err != nil {
		return err
	}
	return s.await(ctx, r, s.locks.Acquire)
}

func (s *Scheduler) await(ctx context.Context, r lock.Request, acquire func(context.Context, lock.Request) error) error {
	// A restart releases every lock, and a client that has asked for one must hear of that.
	mayHide := !s.askedForLocks || s.Pipelined()
	r.Timeout, r.Replayable = cmp.Or(r.Timeout, s.lockTimeout()), mayHide && !s.statement.Final
	r.Waits = func(theirs *kv.Span) { s.noteWaitFor(r.Span, theirs) }
	end := s.beginWait(r.Span)
	err := acquire(ctx, r)
	s.shared.gates.setBlocked(&s.admission, false)
	end()
	if errors.Is(err, lock.ErrTimeout) && r.Grip != lock.Soft {
		s.opts.Bearer.TimedOut()
	}
	if !errors.Is(err, lock.ErrDeadlock) {
		return err
	}
	if errors.Is(err, lock.ErrParentDeadlock) {
		s.parent.childDeadlocked.Store(true)
		return err
	}
	s.deadlocked = true
	if mayHide && len(s.locks.Lost()) > 0 || errors.Is(err, lock.ErrYield) {
		return ErrConflict // the order of the client's statements is not at fault
	}
	s.shared.gates.noteDeadlock(&s.admission)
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
