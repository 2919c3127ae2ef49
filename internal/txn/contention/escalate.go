package contention

import (
	"context"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn/lock"
)

// Each restart locks more, until a transaction is doing strict two-phase locking.
// From then on it can fail only by losing a deadlock, and the oldest loses none.

const (
	// restartsBeforeLockingAll is when every plain read starts to take a lock.
	restartsBeforeLockingAll = 3
	// restartsBeforeNonPreemptible is when locks start to be kept through a stall. It
	// is late because that holds up everyone, and each cold page may cost a restart.
	restartsBeforeNonPreemptible = 5
)

// blame is a read that failed an attempt, and takes a lock from then on.
type blame struct {
	span kv.Span
	mode Mode
}

// Escalated returns the access that a read needs in this attempt.
func (s *Scheduler) Escalated(span kv.Span, access Access) Access {
	if access.Mode != Plain || s.restarts == 0 || s.stale() {
		return access
	}
	mode := Plain
	if s.restarts >= restartsBeforeLockingAll {
		mode = Share
	}
	for _, b := range s.blamed {
		if b.span.Overlaps(span) {
			mode = max(mode, b.mode)
		}
	}
	return Access{Mode: mode}
}

// Restart learns from an attempt that failed. The transaction must not yet have forgotten its reads and writes.
func (s *Scheduler) Restart() {
	s.restarts++
	if s.locks == nil {
		return
	}
	s.assignBlame()
	s.drawOutline()
	if s.restarts >= restartsBeforeNonPreemptible {
		s.nonPreemptible.Store(true)
	}
	if s.childDeadlocked.Swap(false) {
		s.deadlocked = true
	}
	s.restartPipeline()
	if s.deadlocked {
		s.locks.Release(lock.Firm)
	} else if len(s.locks.Lost()) > 0 {
		s.locks.Release(lock.Revocable) // or it would take the lost ones out of order
	}
	// The locks that it keeps may be out of order too, which is no other client's fault.
	s.locks.Volunteer(!s.deadlocked && !s.nonPreemptible.Load())
	s.requests, s.deadlocked, s.optimistic, s.unlocked, s.deferred, s.guesses = 0, false, false, false, nil, nil
	s.explicit = nil
}

func (s *Scheduler) assignBlame() {
	if span, ok := s.txn.Conflict(); ok {
		s.blamed = append(s.blamed, blame{span, Share})
		if crowds := &s.shared.heat.crowds; s.optimism != nil && crowds.has(span) {
			crowds.note(span)
		}
	}
	// Two who shared a key and then both wrote it would deadlock.
	for i, b := range s.blamed {
		if _, written := s.txn.Written(b.span.Start); b.span.IsPoint() && (written || b.span.Covers(s.wanted)) {
			s.blamed[i].mode = Update
		}
	}
}

// drawOutline plans locks for an attempt that was too big to track key by key.
func (s *Scheduler) drawOutline() {
	const outlineSpans = 16 // enough to leave out the tables that it did not read

	switch {
	case !s.txn.ReadsAreCoarse() && s.locks.Count() < maxLocks:
	case s.restarts < restartsBeforeNonPreemptible:
		s.outline = s.txn.OutlineReads(outlineSpans)
	default:
		s.outline = s.txn.OutlineReads(1)
	}
}

func (s *Scheduler) lockOutline(ctx context.Context) error {
	for _, span := range s.outline {
		if err := s.acquire(ctx, lock.Request{Span: span, Mode: lock.Shared, Grip: lock.Firm}); err != nil {
			return err
		}
	}
	return nil
}
