package contention

import (
	"bytes"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn/lock"
)

// Each restart locks more, until a transaction is doing strict two-phase locking.
// From then on it can fail only by losing a deadlock, and the oldest loses none.
//
// But readers must not block writers. So the locks for statements that only read are temporary: they see
// the transaction through its replay and the statement that failed, and then become soft.
// A writer that has waited for one of them for half its lock timeout takes it sooner, unless the statement is Final.

const (
	// restartsBeforeLockingAll is when every plain read starts to take a lock.
	restartsBeforeLockingAll = 3
	// restartsBeforeNonPreemptible is when locks start to be kept through a stall. It
	// is late because that holds up everyone, and each cold page may cost a restart.
	restartsBeforeNonPreemptible = 5

	// The grace of those soft locks doubles with each restart, up to maxReadGrace, so that a long
	// transaction that has read a busy row is not replayed for every statement.
	maxReadGrace = 500 * time.Millisecond
)

// blame is a read that failed an attempt, and takes a lock from then on.
type blame struct {
	span kv.Span
	mode Mode
}

// Escalated returns the access that a read needs in this attempt.
func (s *Scheduler) Escalated(span kv.Span, access Access) Access {
	if access.Mode != Plain || s.restarts == 0 || s.statement.OnlyReads && !s.retrying || s.stale() {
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
	return Access{Mode: mode, temporary: s.statement.OnlyReads}
}

// Idle says that the transaction is about to wait for its client.
func (s *Scheduler) Idle() {
	if s.retrying && s.locks != nil {
		s.locks.Soften(min(minGrace<<min(s.restarts, 16), maxReadGrace))
	}
	s.retrying = false
}

// Overruled reports whether a writer has taken a temporary lock rather than time out. A further attempt would hold up writers for as long.
func (s *Scheduler) Overruled() bool { return s.locks != nil && s.locks.Overruled() }

// Restart learns from an attempt that failed. The transaction must not yet have forgotten its reads and writes.
func (s *Scheduler) Restart() {
	s.restarts++
	s.retrying = true
	if s.locks == nil {
		return
	}
	s.leaveTurnstile()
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
		s.noteStillCrowded(span)
	}
	// Two who shared a key and then both wrote it would deadlock.
	for i, b := range s.blamed {
		if _, written := s.txn.Written(b.span.Start); b.span.IsPoint() && (written || b.span.Covers(s.wanted)) {
			s.blamed[i].mode = Update
		}
	}
}

// drawOutline plans locks for an attempt that was too big to track key by key. They are
// temporary, except where they stand in for the locks of its writes.
func (s *Scheduler) drawOutline() {
	const outlineSpans = 16 // enough to leave out the tables that it did not read

	if !s.txn.ReadsAreCoarse() && !s.atLockLimit() {
		return
	}
	spans := outlineSpans
	if s.restarts >= restartsBeforeNonPreemptible {
		spans = 1
	}
	var written []kv.Span
	if s.atLockLimit() {
		written = s.txn.OutlineWrites(outlineSpans)
	}
	s.outline = nil
	for _, read := range s.txn.OutlineReads(spans) {
		unwritten := read.Subtract(written)
		for _, span := range unwritten {
			s.outline = append(s.outline, lock.Request{Span: span, Mode: lock.Shared, Grip: lock.Firm, Temporary: true})
		}
		for _, span := range read.Subtract(unwritten) {
			s.outline = append(s.outline, lock.Request{Span: span, Mode: lock.Shared, Grip: lock.Firm})
		}
	}
	slices.SortFunc(s.outline, func(a, b lock.Request) int { return bytes.Compare(a.Span.Start, b.Span.Start) })
}
