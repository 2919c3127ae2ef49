package contention

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn/lock"
)

// A transaction with a large value may have to wait for a resource: memory, or the
// link to the store. Its implicit locks can be taken meanwhile, as in any stall. A
// lock that the client asked for cannot. With Options.GivesWay, if others queue for one of those the
// transaction gives way, as the loser of a deadlock does: it lets go of all its locks,
// finishes waiting, and is restarted. A wait for memory between statements fails instead,
// with the locks still held, unless Options.KeepsLocks.

const (
	// A queue of minCrowd ends the wait at once. So does a single waiter after giveWayTimeout,
	// or while some other wait is overdue, which shows that this one will be long.
	minCrowd       = 4
	giveWayTimeout = time.Second
	// crowdPoll is how often to look. Such waits are too few to be worth a hook in the lock table.
	crowdPoll = 10 * time.Millisecond

	// While maxOverdue transactions have each waited overdueAfter for a resource, no other
	// may begin to upload. Each holds a connection, and they must not take the whole pool.
	maxOverdue   = 32
	overdueAfter = 2 * time.Second
)

var (
	// ErrUploadBacklog means that large values are arriving faster than the store
	// takes them. The transaction may go on.
	ErrUploadBacklog = errors.New("too many transactions are waiting to upload large values")

	// ErrGaveWay is an ErrConflict which means that the transaction has let go of its Explicit locks. If its
	// client may still be relying on them, end the transaction: a replay would hide that others have had them.
	ErrGaveWay = fmt.Errorf("%w that wanted a locked row during a wait to upload", ErrConflict)

	// ErrHoldingUp means that the transaction had to wait for memory while others
	// queued for a row that it has locked. It may go on.
	ErrHoldingUp = errors.New("there is no memory for a large statement, and others are waiting for a row that this transaction has locked")
)

// resourceWait observes one call that may wait for a resource, and cancels it if that holds others up.
type resourceWait struct {
	shared        *Controller
	spans         []kv.Span // explicitly locked
	ignoresCrowds bool      // not even a crowd ends the wait before giveWayTimeout
	next          base.StallObserver
	cancel        context.CancelCauseFunc

	mu      sync.Mutex
	began   time.Time
	timer   *time.Timer // nil unless it is waiting
	overdue bool
}

// awaitResource calls wait, whose stalls must not overlap, and passes them on to next.
func (s *Scheduler) awaitResource(ctx context.Context, yields, ignoresCrowds bool, next base.StallObserver, wait func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// One whose last replay failed may never get through unless it keeps its locks.
	w := &resourceWait{shared: s.shared, ignoresCrowds: ignoresCrowds || s.opts.Wary, next: next, cancel: cancel}
	if !s.nonPreemptible.Load() && yields {
		w.spans = s.explicit
	}
	err := wait(base.WithStallObserver(ctx, w))
	if err != nil && context.Cause(ctx) == ErrHoldingUp {
		return ErrHoldingUp
	}
	return err
}

// AwaitOrGiveWay calls wait. If that holds others up it releases every lock, and calls wait
// again. The transaction must then restart, so as to take the locks back in their proper
// order, or end. If it ends, the client's retry will find the uploads spare.
func (s *Scheduler) AwaitOrGiveWay(ctx context.Context, ignoresCrowds bool, stalls base.StallObserver, wait func(context.Context) error) (gaveWay bool, _ error) {
	err := s.awaitResource(ctx, s.opts.GivesWay, ignoresCrowds, stalls, wait)
	if err != ErrHoldingUp {
		return false, err
	}
	s.ReleaseLocks()
	return true, s.awaitResource(ctx, false, ignoresCrowds, stalls, wait)
}

// AwaitMemory calls wait, which gets memory for the transaction's next statement
// and reports any waiting with base.Stall. It may end that with ErrHoldingUp.
func (s *Scheduler) AwaitMemory(ctx context.Context, wait func(context.Context) error) error {
	if s.locks == nil || s.nonPreemptible.Load() {
		return wait(ctx)
	}
	return s.awaitResource(ctx, !s.opts.KeepsLocks, false, revocable{s.locks}, wait)
}

// revocable lets a transaction's implicit locks be taken during a stall.
type revocable struct{ locks *lock.Owner }

func (r revocable) StallBegan() { r.locks.Stall() }
func (r revocable) StallEnded() { r.locks.Resume() }

// StallBegan implements base.StallObserver.
func (w *resourceWait) StallBegan() {
	w.next.StallBegan()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.began.IsZero() {
		w.began = time.Now()
	}
	w.timer = time.AfterFunc(crowdPoll, w.review)
	w.reviewLocked()
}

// StallEnded implements base.StallObserver.
func (w *resourceWait) StallEnded() {
	w.mu.Lock()
	w.timer.Stop()
	w.timer = nil
	if w.overdue {
		w.overdue = false
		w.shared.overdue.Add(-1)
	}
	w.mu.Unlock()
	w.next.StallEnded()
}

func (w *resourceWait) review() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.timer != nil {
		w.reviewLocked()
	}
}

func (w *resourceWait) reviewLocked() {
	waited := time.Since(w.began)
	if waited >= overdueAfter && !w.overdue {
		w.overdue = true
		w.shared.overdue.Add(1)
	}
	switch {
	case w.holdsUpOthers(waited):
		w.cancel(ErrHoldingUp)
	case len(w.spans) > 0:
		w.timer.Reset(crowdPoll)
	case !w.overdue:
		w.timer.Reset(overdueAfter - waited)
	}
}

func (w *resourceWait) holdsUpOthers(waited time.Duration) bool {
	enough := minCrowd
	if waited >= giveWayTimeout || w.shared.overdue.Load() > 0 {
		enough = 1
	} else if w.ignoresCrowds {
		return false
	}
	return slices.ContainsFunc(w.spans, func(span kv.Span) bool { return w.shared.locks.Waiters(span) >= enough })
}

// LockedExplicitly reports whether the client has asked for a lock on key in this attempt.
func (s *Scheduler) LockedExplicitly(key []byte) bool {
	return slices.ContainsFunc(s.explicit, func(span kv.Span) bool { return span.Contains(key) })
}

// UploadsAreBacklogged reports whether a transaction that has no upload yet should get ErrUploadBacklog.
func (c *Controller) UploadsAreBacklogged() bool { return c.overdue.Load() >= maxOverdue }

// AskedForLocks reports whether the client has asked for a lock in any attempt.
func (s *Scheduler) AskedForLocks() bool { return s.askedForLocks }

func (s *Scheduler) noteExplicit(span kv.Span) {
	s.askedForLocks = true
	if len(s.explicit) < maxRevocableLocks {
		s.explicit = append(s.explicit, span)
	}
}
