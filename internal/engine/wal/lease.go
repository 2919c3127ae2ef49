package wal

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/spinlock"
)

// ConfirmLease returns nil if no successor had begun to serve when it was
// called. Call it after the last read that a reply depends on.
//
// Winning a slot proves that, up to one lease after the slot was first sent: a
// successor must see that slot or a later one, and then wait as long. So the
// proof may arrive late, even after its lease has run out, and still hold for
// the moment in question.
//
// A freeze can hide from this machine's clock, so a witness must agree that the lease held after the request arrived.
func (w *Writer) ConfirmLease(ctx context.Context) error {
	panel := clock.PanelOf(w.cfg.Clock)
	if err := panel.Check(ctx); err != nil {
		return cmp.Or(w.Err(), fmt.Errorf("%w: %w", base.ErrNoLease, err))
	}
	// The time is read before the stay. A successor that was serving by then had
	// claimed from a manifest that lists this stay, and so has waited for its log.
	now := w.cfg.Clock.Now()
	leapt := w.lastLeap()
	if err := w.Err(); err != nil {
		return err
	}
	for {
		s := w.stay.Load()
		leased, renewed := s.sender.lease.confirm(now, max(leapt, min(now+1, panel.Horizon(s.sender.lease.length))))
		if leased {
			return nil
		}
		select {
		case <-renewed:
		case <-s.left:
		case <-w.stopped:
			return w.Err()
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", base.ErrNoLease, context.Cause(ctx))
		}
	}
}

// Grant is a moment before the claim of an epoch was first sent.
type Grant struct {
	leaps uint64
	at    clock.Instant
}

// GrantFrom returns the present moment.
func GrantFrom(c clock.Clock) Grant { return Grant{clock.Leaps(c), c.Now()} }

// BeginLease counts the claim that won this epoch as if it were a slot: a successor must have seen it,
// and then waits for as long. So the first read need not write. Call it before any other method.
func (w *Writer) BeginLease(claim Grant) {
	if claim.leaps == w.leap.Load().count {
		w.stay.Load().sender.lease.renew(claim.at)
	}
}

// leap is when a writer first saw a count of clock.Checked.Leaps.
type leap struct {
	count uint64
	at    clock.Instant
}

// lastLeap returns a moment since which the clock is not known to have missed any time.
func (w *Writer) lastLeap() clock.Instant {
	count := clock.Leaps(w.cfg.Clock)
	for {
		last := w.leap.Load()
		if last.count >= count {
			return last.at
		}
		w.leap.CompareAndSwap(last, &leap{count, w.cfg.Clock.Now()})
	}
}

// Leased reports whether the lease holds now, without renewing it.
func (w *Writer) Leased() bool {
	return w.Err() == nil && w.stay.Load().sender.lease.covers(w.cfg.Clock.Now())
}

// LeaseLeft returns how much longer the lease holds if it is not renewed.
func (w *Writer) LeaseLeft() time.Duration {
	now := w.cfg.Clock.Now()
	return max(now, clock.Instant(w.stay.Load().sender.lease.end.Load())).Sub(now)
}

// RenewLease asks for a renewal if one is due, and returns the latest moment, up to now, that the lease covers. It never waits.
// A leap makes a renewal due, which shows a replaced owner its seals. It does not shorten the answer, or a wrong date would cost clients their locks.
func (w *Writer) RenewLease() clock.Instant {
	now := w.cfg.Clock.Now() // before the stay, as in ConfirmLease
	leapt := w.lastLeap()
	l := w.stay.Load().sender.lease
	l.confirm(now, leapt)
	return min(now, clock.Instant(l.end.Load()))
}

// lease is one log's lease. All the members of a shared log hold it together.
type lease struct {
	length time.Duration
	wake   chan struct{} // the sender's

	// These are written under mu, but may be read without it.
	end       atomic.Int64 // a clock.Instant
	renewFrom atomic.Int64 // a clock.Instant

	mu      spinlock.Mutex
	renewed chan struct{} // closed and replaced at each win
}

func newLease(length time.Duration, wake chan struct{}) *lease {
	l := &lease{length: length, wake: wake, renewed: make(chan struct{})}
	l.end.Store(int64(longAgo))
	l.renewFrom.Store(int64(longAgo))
	return l
}

func (l *lease) covers(t clock.Instant) bool { return t < clock.Instant(l.end.Load()) }

// wantedFrom returns the earliest start of a lease that would satisfy the readers.
func (l *lease) wantedFrom() clock.Instant { return clock.Instant(l.renewFrom.Load()) }

func (l *lease) beganBefore(t clock.Instant) bool {
	return clock.Instant(l.end.Load()) < t.Add(l.length)
}

// confirm reports whether the lease covers a moment and began no earlier than leapt, and if not, when to ask again.
// It asks for a renewal when half the lease has gone, so that steady readers never wait.
func (l *lease) confirm(now, leapt clock.Instant) (leased bool, renewed <-chan struct{}) {
	halfway := now.Add(-l.length / 2)
	if !l.beganBefore(leapt) && (l.covers(now.Add(l.length/2)) || l.covers(now) && l.wantedFrom() >= halfway) {
		return true, nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.wantedFrom() < max(halfway, leapt) {
		l.renewFrom.Store(int64(max(now.Add(-l.length/4), leapt)))
		signal(l.wake)
	}
	return l.covers(now) && !l.beganBefore(leapt), l.renewed
}

// renew takes in that a slot has been won, and when it was first sent.
func (l *lease) renew(sent clock.Instant) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.end.Store(int64(sent.Add(l.length)))
	close(l.renewed)
	l.renewed = make(chan struct{})
}
