package txn

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn/contention"
)

// A write claims its key, but does not always hold the lock on it: the scheduler may put that lock off on a crowded row,
// or let others take it during a stall. Validation keeps such a transaction serializable. But if its client were shown
// the row meanwhile, as by UPDATE ... SET n = n + 1 and SELECT n, several open transactions would be shown one number.
//
// Invariant: before a client is given a value from a claimed key, the lock on that key is Explicit, and so stays until the
// transaction ends. The same goes for each key whose changed parts a write has used, since the value may be a copy of those.
//
// A statement that only reads keeps that rule at each read. One that writes calls Disclose. A pipelined transaction has agreed
// to share its rows and is exempt, as is a OneShot one, which shows nothing before it has committed.

// claim is a span that a write has asked to lock.
type claim struct {
	span    kv.Span
	used    Parts // by statements that write
	existed bool  // it had a value, so others may well want it
	read    bool  // by the running statement
	held    bool  // with an Explicit lock
}

// claims lists those of one attempt, in the order in which they were made.
type claims struct {
	list []claim
	// incomplete says that the list is full. The scheduler neither puts off nor gives up later locks, but their rows may hold copies.
	incomplete bool
}

// claim returns the record of a span that is being locked in order to write it, or nil if there is no need of one.
func (t *Txn) claim(span kv.Span) *claim {
	all := &t.claims
	if t.opts.OneShot || t.Pipelined() || all.incomplete {
		return nil
	}
	if i := slices.IndexFunc(all.list, func(c claim) bool { return c.span.Covers(span) && span.Covers(c.span) }); i >= 0 {
		return &all.list[i]
	}
	if all.incomplete = len(all.list) == contention.MaxLooseLocks; all.incomplete {
		return nil
	}
	all.list = append(all.list, claim{span: span})
	return &all.list[len(all.list)-1]
}

// claimRead follows a read of span in order to write it, which has found a key or has not.
func (t *Txn) claimRead(span kv.Span, access Access, found bool) {
	if c := t.claim(span); c != nil {
		c.held = c.held || access.Explicit
		if found {
			c.existed, c.read, c.used = true, true, c.used|AllParts&^access.Unused
		}
	}
}

// meetClaims comes before each read.
func (t *Txn) meetClaims(ctx context.Context, overlaps func(kv.Span) bool, access Access) error {
	onlyReads, met := t.scheduler.OnlyReads(), t.claims.incomplete
	for i := range t.claims.list {
		c := &t.claims.list[i]
		// A foreign key's check of a row uses none of what a counter's increment has changed, and must not end its optimism.
		if overlaps(c.span) && (onlyReads || t.changedParts(c)&^access.Unused != 0) {
			c.read, met = true, true
			if !onlyReads {
				c.used |= AllParts &^ access.Unused
			}
		}
	}
	if !met || !onlyReads || access.Wait != Block { // a read that may not wait takes its own locks or fails
		return nil
	}
	return t.Disclose(ctx)
}

func (t *Txn) changedParts(c *claim) Parts {
	if w, written := t.writes.find(c.span.Start); written && c.span.IsPoint() {
		return AllParts &^ w.kept
	}
	return 0
}

// Disclose comes before a statement that writes gives its client a value, or leaves one in the session. It waits until the
// transaction holds the locks of the rows that the value may come from, and fails with ErrConflict if one has changed meanwhile.
func (t *Txn) Disclose(ctx context.Context) error {
	all := &t.claims
	if !all.incomplete && !slices.ContainsFunc(all.list, func(c claim) bool { return c.read }) {
		return nil
	}
	for i := range all.list {
		c := &all.list[i]
		if c.held || !c.read && !all.incomplete && c.used&t.changedParts(c) == 0 {
			continue
		}
		if err := t.scheduler.Secure(ctx, c.span, c.existed); err != nil {
			return err
		}
		c.held = true
		if t.snap == nil {
			continue
		} else if err := t.advanceOrFail(ctx, c.span); err != nil {
			return err
		}
	}
	if all.incomplete {
		all.list = all.list[:0] // all are held, and later reads need not search them
	}
	return nil
}

// forgetReads comes before each statement.
func (all *claims) forgetReads() {
	for i := range all.list {
		all.list[i].read = false
	}
}
