package txn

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
	// restartsBeforeStubborn is when locks start to be kept through a stall. It
	// is late because that holds up everyone, and each cold page may cost a restart.
	restartsBeforeStubborn = 5
)

// blame is a read that failed an attempt, and takes a lock from then on.
type blame struct {
	span kv.Span
	mode Mode
}

// escalated returns the access that a read needs in this attempt.
func (t *Txn) escalated(span kv.Span, access Access) Access {
	if access.Mode != Plain || t.restarts == 0 || t.stale() {
		return access
	}
	mode := Plain
	if t.restarts >= restartsBeforeLockingAll {
		mode = Share
	}
	for _, b := range t.blamed {
		if b.span.Overlaps(span) {
			mode = max(mode, b.mode)
		}
	}
	return Access{Mode: mode}
}

// escalate learns from an attempt that failed.
func (t *Txn) escalate() {
	t.restarts++
	t.m.restarts.Add(1)
	if t.opts.ReadOnly {
		return
	}
	t.assignBlame()
	t.drawOutline()
	if t.restarts >= restartsBeforeStubborn {
		t.stubborn.Store(true)
	}
	if t.childDeadlocked.Swap(false) {
		t.deadlocked = true
	}
	t.restartPipeline()
	if t.deadlocked {
		t.locks.Release(lock.Firm)
	} else if len(t.locks.Lost()) > 0 {
		t.locks.Release(lock.Revocable) // or it would take the lost ones out of order
	}
	// The locks that it keeps may be out of order too, which is no other client's fault.
	t.locks.Volunteer(!t.deadlocked && !t.stubborn.Load())
	t.requests, t.deadlocked, t.optimistic, t.unlocked, t.deferred, t.guesses = 0, false, false, false, nil, nil
}

func (t *Txn) assignBlame() {
	if span, ok := t.reads.conflict(); ok {
		t.blamed = append(t.blamed, blame{span, Share})
		if crowds := &t.m.heat.crowds; t.optimism != nil && crowds.has(span) {
			crowds.note(span)
		}
	}
	// Two who shared a key and then both wrote it would deadlock.
	for i, b := range t.blamed {
		if _, written := t.writes.get(b.span.Start); b.span.IsPoint() && (written || b.span.Covers(t.wanted)) {
			t.blamed[i].mode = Update
		}
	}
}

// drawOutline plans locks for an attempt that was too big to track key by key.
func (t *Txn) drawOutline() {
	const outlineSpans = 16 // enough to leave out the tables that it did not read

	t.reads.mu.Lock()
	defer t.reads.mu.Unlock()
	switch {
	case !t.reads.spans.coarse && t.locks.Count() < maxLocks:
	case t.restarts < restartsBeforeStubborn:
		t.outline = t.reads.spans.outline(outlineSpans)
	default:
		t.outline = t.reads.spans.outline(1)
	}
}

func (t *Txn) lockOutline(ctx context.Context) error {
	for _, span := range t.outline {
		if err := t.acquire(ctx, lock.Request{Span: span, Mode: lock.Shared, Grip: lock.Firm}); err != nil {
			return err
		}
	}
	return nil
}
