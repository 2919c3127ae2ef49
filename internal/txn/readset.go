package txn

import (
	"sync"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// readSet is what a transaction has read, and how long that has stayed true.
// The mutex is there because recentCommits.trim validates on the owner's behalf.
//
// Invariant: unless it is stale, no commit in (at, checked] touched the spans.
type readSet struct {
	mu      sync.Mutex
	spans   spanSet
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
	var buf [maxRecentSpans]kv.Span
	if suspects := recent.lastWrites.suspects(&r.spans, r.checked, buf[:0]); !suspects.empty() {
		// The window is loaded under mu, so it cannot have been trimmed past checked.
		commits := recent.load().between(r.checked, upTo)
		for i := range commits {
			if r.blame, r.stale = suspects.touchedBy(&commits[i]); r.stale {
				return false
			}
		}
	}
	r.checked = upTo
	return true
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
	return r.spans.outline(n)
}

func (r *readSet) reset() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.spans, r.at, r.checked, r.stale, r.blame = spanSet{}, 0, 0, false, kv.Span{}
}
