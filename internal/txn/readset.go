package txn

import (
	"slices"
	"sync"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/roster"
	"github.com/varvedb/varve/internal/engine/kv"
)

// readSet is what a transaction has read, and how long that has stayed true.
// The mutex is there because recentCommits.trim validates on the owner's behalf.
//
// Invariant: unless it is stale, no commit in (at, checked] touched the spans.
type readSet struct {
	number uint64       // of its transaction
	place  roster.Place // among the readers

	mu      sync.Mutex
	points  []pointRead
	schema  schemaReads
	spans   spanSet  // all the rest
	at      base.Seq // the snapshot that reads come from
	checked base.Seq
	stale   bool    // a commit after at touched the spans, so at can never move
	blame   kv.Span // which of them, if stale
}

// add records a read from the snapshot. It refuses if validation has already
// gone past commits that might have touched span: move, and read again.
func (r *readSet) add(span kv.Span) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stale {
		return true
	}
	if r.checked > r.at {
		return false
	}
	r.spans.add(span)
	return true
}

// adopt gives an empty set some reads. It returns the commit up to which the caller must validate them itself.
func (r *readSet) adopt(reads []shownRead, last base.Seq) base.Seq {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, read := range reads {
		r.spans.add(read.span)
	}
	r.checked = max(r.checked, last)
	return r.checked
}

// validate reports whether all that was read is still true at upTo.
func (r *readSet) validate(recent *recentCommits, upTo base.Seq) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.validateLocked(recent, upTo)
}

func (r *readSet) validateLocked(recent *recentCommits, upTo base.Seq) bool {
	if r.stale || upTo <= r.checked {
		return !r.stale
	}
	// The window is loaded under mu, so it cannot have been trimmed past checked.
	if r.blame, r.stale = recent.touched(&r.spans, r.checked, upTo); r.stale {
		return false
	}
	if r.blame, r.stale = r.schema.changed(recent, r.checked, upTo); r.stale {
		return false
	}
	for i := range r.points {
		if p := &r.points[i]; !p.survives(recent, r.checked, upTo) {
			r.blame, r.stale = p.span, true
			return false
		}
	}
	r.checked = upTo
	return true
}

// touched returns a member of s that a commit in (after, upTo] has changed.
func (c *recentCommits) touched(s *spanSet, after, upTo base.Seq) (member kv.Span, ok bool) {
	changed := func(span kv.Span) bool { return c.lastChange(shownRead{span: span, anyWrite: true}, after, upTo) != 0 }
	if s.older == nil && !slices.ContainsFunc(s.recent, changed) {
		return kv.Span{}, false
	}
	commits := c.load().between(after, upTo)
	for i := range commits {
		if member, ok = s.touchedBy(&commits[i]); ok {
			return member, true
		}
	}
	return kv.Span{}, false
}

// move makes seq the snapshot, if all that was read is still true there.
func (r *readSet) move(recent *recentCommits, seq base.Seq) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.validateLocked(recent, seq) {
		return false
	}
	r.at = seq
	return true
}

// fail makes the set stale.
func (r *readSet) fail(blame kv.Span) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.blame, r.stale = blame, true
}

// overlaps is for the owner.
func (r *readSet) overlaps(span kv.Span) bool {
	if _, ok := r.spans.overlapping(span); ok {
		return true
	} else if r.schema.from != nil && r.schema.from.span.Overlaps(span) && slices.ContainsFunc(r.schema.entries, func(e *schemaEntry) bool { return span.Contains(e.span.Start) }) {
		return true
	} else if span.IsPoint() {
		return r.point(span.Start) != nil
	}
	for i := range r.points {
		if span.Contains(r.points[i].span.Start) {
			return true
		}
	}
	return false
}

// conflict returns the span that made the set stale, if it is known to be.
func (r *readSet) conflict() (kv.Span, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.blame, r.stale
}

// coarse reports whether the set has grown so large that it includes keys which were not read.
func (r *readSet) coarse() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.spans.coarse
}

// outline returns at most n spans that cover the set.
func (r *readSet) outline(n int) []kv.Span {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range r.points {
		r.spans.add(r.points[i].span)
	}
	for _, e := range r.schema.entries {
		r.spans.add(e.span)
	}
	return r.spans.outline(n)
}

func (r *readSet) reset() {
	r.mu.Lock()
	defer r.mu.Unlock()
	clear(r.points)
	clear(r.schema.entries)
	r.points, r.schema = r.points[:0], schemaReads{entries: r.schema.entries[:0]}
	r.spans, r.at, r.checked, r.stale, r.blame = spanSet{}, 0, 0, false, kv.Span{}
}
