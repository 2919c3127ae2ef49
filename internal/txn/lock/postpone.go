package lock

import (
	"bytes"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/engine/kv"
)

// A SKIP LOCKED scan may not wait for the inserts in its gaps. It skips those that have their locks: see LockedKeys.
// One that is still waiting for its lock would fail the scan's validation, when its client may have done a whole job.
// So the scan goes ahead of it, as if the insert had come a moment later.

// maxPostponement is how long a waiting insert may be overtaken. Scans that overlap could otherwise keep it out for ever.
const maxPostponement = time.Second

func (w *waiter) postponable() bool {
	return w.Grip == Revocable && w.Span.IsPoint() && time.Since(w.since) < maxPostponement
}

// LockedKeys returns, in order, up to limit of the single keys in span that other owners have locked to write.
func (o *Owner) LockedKeys(span kv.Span, limit int) []kv.Span {
	keys := o.table.lockedKeys(&claim{Request: Request{Span: span, Mode: Shared}, owner: o}, limit)
	slices.SortFunc(keys, func(a, b kv.Span) int { return bytes.Compare(a.Start, b.Start) })
	return keys
}

func (t *Table) lockedKeys(c *claim, limit int) (keys []kv.Span) {
	t.mu.Lock()
	defer t.unlock()
	for e := range t.index.overlapping(c.Span) {
		if len(keys) >= limit {
			break
		} else if e.span.IsPoint() && slices.ContainsFunc(e.holds, func(h *hold) bool { return h.grip != Soft && c.excludes(h) }) {
			keys = append(keys, e.span.Clone())
		}
	}
	return keys
}
