package contention

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn/lock"
)

// With Options.LockedReads a hot row passes on in a round trip or less. But a plain read of it must still be durable, so a
// transaction that reads the row plainly and then writes it, as an ORM does, has to hold it for a whole write to the store.
// Seven of those a second fill the row's time. If they queued with the rest, the queue would then grow without limit.
//
// So they pass a turnstile, which lets one at a time into the row's queue. The next joins only when the backlog has
// cleared. Such readers thus get only the time that the row has to spare, and anybody else waits for one of them at most.

const (
	// turnstileTimeout bounds the wait at a turnstile, after which the read goes on without a lock.
	// It also bounds how long a reader keeps the turnstile and the row through one wait.
	turnstileTimeout = time.Second
	// A reader goes on at once if turnstileQueue are waiting, of whom the first has waited for
	// slowTurnstile. Its turn would come too late, and it would keep a connection until then.
	turnstileQueue, slowTurnstile = 6, turnstileTimeout / 4
)

// passTurnstile waits until no other plain reader has the row or is in its queue, and that queue is short. It may fail with lock.ErrTimeout.
// The turnstiles are a lock table of their own, whose soft locks always expire and so cannot be part of a deadlock.
func (s *Scheduler) passTurnstile(ctx context.Context, span kv.Span) error {
	if s.turnstile == nil {
		s.turnstile = s.shared.turnstiles.NewOwner(s.locks.Ticket())
	}
	timeout := min(turnstileTimeout, cmp.Or(s.lockTimeout(), turnstileTimeout))
	r := lock.Request{Span: span, Mode: lock.Exclusive, Grip: lock.Soft, Grace: 2 * turnstileTimeout, HolderTimeout: turnstileTimeout, Timeout: timeout}
	if !s.backlogged(span) && s.turnstile.TryAcquire(r) {
		return nil
	}
	// A reader that has other rows would hold those up too, so it has its turn now or not at all.
	if q := s.shared.turnstiles.Queue(span); s.locks.Count() > 0 || q.Waiters >= turnstileQueue && time.Since(q.Since) >= slowTurnstile {
		return lock.ErrTimeout
	}
	defer s.beginWait(span)()
	began := time.Now()
	defer func() { s.admission.waited += time.Since(began) }()
	err := s.turnstile.Acquire(ctx, r)
	for err == nil && s.backlogged(span) {
		if time.Since(began) >= timeout {
			return lock.ErrTimeout
		}
		err = clock.Sleep(ctx, crowdPoll)
	}
	if errors.Is(err, lock.ErrDeadlock) {
		return lock.ErrTimeout
	}
	return err
}

// backlogged reports whether a crowd is waiting for span, or for the locks that the transaction has.
func (s *Scheduler) backlogged(span kv.Span) bool {
	return s.shared.locks.Waiters(span)+s.locks.Waiters() >= minCrowd
}

// hasTurn reports whether the transaction has passed a turnstile, and has yet to write that row.
func (s *Scheduler) hasTurn() bool { return s.turnstile != nil && s.turnstile.Count() > 0 }

// leaveTurnstile lets the next reader in.
func (s *Scheduler) leaveTurnstile() {
	if s.hasTurn() {
		s.turnstile.Release(lock.Firm)
	}
}

// renewTurn starts the grace of the transaction's soft locks anew. A reader that lost
// the row while it waited for the store would have held up the others, only to fail.
func (s *Scheduler) renewTurn(grace time.Duration) {
	if s.hasTurn() {
		s.locks.Renew(grace)
		s.turnstile.Renew(grace)
	}
}
