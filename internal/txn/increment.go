package txn

import (
	"bytes"
	"context"
	"slices"

	"github.com/varvedb/varve/internal/engine/kv"
)

// Increments commute, so two transactions that add to one counter need not conflict, provided that neither has used
// its value. An increment is an ordinary read and write, after which the caller says that the read served only to
// make the sum. Validation then lets others change the counter, and Commit adds the amount to the latest value instead.
//
// Invariant: nothing but Commit uses a counter's sum once its read is outdated. Whatever else reads or replaces
// the write first makes the read whole again, and fails with ErrConflict if it is too late for that.

// An Incrementer knows the format of values.
type Incrementer interface {
	// Rebase returns what the increments that made after from before would have made of current, which differs from
	// before in only the given counters. It returns nil unless they would have succeeded, and changed just the same parts.
	Rebase(counters Parts, before, after, current kv.Value) kv.Value
}

// Incremented follows a Get of a whole value and a Change of it. It says that the Change added amounts to
// some parts, and that nothing else that has come of that Get depends on those parts.
func (t *Txn) Incremented(key []byte, counters Parts, by Incrementer) {
	p := t.reads.point(key)
	if p == nil || !p.cached || t.Pipelined() {
		return
	}
	w, _ := t.writes.find(key)
	counters &= p.ignoredBefore &^ w.kept
	if counters == 0 || w.kept == 0 {
		return
	}
	t.reads.mu.Lock()
	defer t.reads.mu.Unlock()
	p.ignored, p.ignoredBefore, p.increment, p.incremented = counters, 0, by, w.Value
}

// fixIncrement comes before a use of the transaction's write to the key that p has read, if any.
func (t *Txn) fixIncrement(p *pointRead) error {
	if p == nil || p.increment == nil {
		return nil
	} else if !t.reads.reread(p, 0) {
		t.reads.fail(p.span)
		return ErrConflict
	}
	p.ignoredBefore, p.increment = 0, nil
	return nil
}

func (t *Txn) fixIncrementsIn(span kv.Span) error {
	for i := range t.reads.points {
		if p := &t.reads.points[i]; p.increment != nil && span.Contains(p.span.Start) {
			if err := t.fixIncrement(p); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *Txn) hasIncrements() bool {
	return slices.ContainsFunc(t.reads.points, func(p pointRead) bool { return p.increment != nil })
}

// rebaseIncrements fixes them all for the commit, at the latest values. It reports whether that changed any write.
func (t *Txn) rebaseIncrements(ctx context.Context) (changed bool, _ error) {
	for i := range t.reads.points {
		p := &t.reads.points[i]
		if p.increment != nil && !t.reads.reread(p, 0) {
			if err := t.rebase(ctx, p); err != nil {
				t.reads.fail(p.span)
				return false, err
			}
			changed = true
		}
		p.increment = nil
	}
	return changed, nil
}

func (t *Txn) rebase(ctx context.Context, p *pointRead) error {
	key := p.span.Start
	if _, err := t.recordPoint(p.span, 0); err != nil {
		return err
	}
	current, err := t.fetch(ctx, key)
	if err != nil {
		return err
	}
	sum := p.increment.Rebase(p.ignoredBefore, p.value, p.incremented, current)
	w, written := t.writes.find(key)
	if sum == nil || written && !bytes.Equal(w.Value, p.incremented) {
		return ErrConflict
	} else if !written { // it has been rolled back, but its client was told that it succeeded
		return nil
	}
	w.Value = sum
	t.writes.notes.rebase(key, current, w.Value)
	t.scheduler.NoteRebase(p.span)
	return t.writes.put(w)
}
