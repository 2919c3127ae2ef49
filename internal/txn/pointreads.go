package txn

import (
	"bytes"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// Short transactions read the same few keys over and over: a row to show it,
// to find it and to change it. So the first keys of a read set are in a flat list, with their values. The snapshot
// moves only while all that was read stays true, so within an attempt the answer is fixed.
//
// These keys are validated part by part. A commit that changes only parts which every read of the key has ignored
// (Access.Ignored) is no conflict. It outdates the value, which is fetched again if a later read wants those parts.

const maxPointReads, maxCachedReadBytes = 12, 1 << 10

// pointRead is one of those keys. Its owner needs readSet.mu only to change ignored, and for outdated.
type pointRead struct {
	hash     uint64
	ignored  Parts
	outdated bool // a commit in (at, checked] has changed an ignored part, or one had before the snapshot moved past it
	cached   bool
	span     kv.Span
	value    kv.Value // if cached

	// These are for increment.go.
	ignoredBefore Parts // the latest read
	increment     Incrementer
	incremented   kv.Value
}

// point returns the read of key, or nil.
func (r *readSet) point(key []byte) *pointRead {
	if len(r.points) == 0 {
		return nil
	}
	hash := xxh3.Hash(key)
	for i := range r.points {
		if p := &r.points[i]; p.hash == hash && bytes.Equal(p.span.Start, key) {
			return p
		}
	}
	return nil
}

// addPoint is add for one key, whose value the caller is about to take from the snapshot. It returns nil if the list is full.
func (r *readSet) addPoint(span kv.Span, ignored Parts) (_ *pointRead, ok bool) {
	p := r.point(span.Start)
	if p == nil && len(r.points) == cap(r.points) {
		return nil, r.add(span)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.stale && r.checked > r.at {
		return nil, false
	} else if p == nil {
		r.points = append(r.points, pointRead{hash: xxh3.Hash(span.Start), ignored: AllParts, span: span})
		p = &r.points[len(r.points)-1]
	}
	p.ignoredBefore, p.ignored, p.outdated, p.cached = p.ignored, p.ignored&ignored, false, false
	return p, true
}

// reread records another read of the value that p has had. It refuses if a part that is now wanted may have changed.
func (r *readSet) reread(p *pointRead, ignored Parts) bool {
	before := p.ignored
	if before&^ignored != 0 {
		r.mu.Lock()
		defer r.mu.Unlock()
		if p.outdated {
			return false
		}
		p.ignored &= ignored
	}
	p.ignoredBefore = before
	return true
}

// survives reports whether the commits in (after, upTo] have left the read true.
func (p *pointRead) survives(recent *recentCommits, after, upTo base.Seq) bool {
	if !recent.lastWrites.hashMayFollow(p.hash, after) || recent.lastChange(shownRead{span: p.span, anyWrite: true}, after, upTo) == 0 {
		return true
	}
	p.outdated = p.ignored != 0
	return p.outdated && recent.lastChange(p.read(), after, upTo) == 0
}

// read returns what validation protects.
func (p *pointRead) read() shownRead {
	return shownRead{span: p.span, unused: p.ignored, anyWrite: p.ignored == 0}
}

func (t *Txn) cacheRead(p *pointRead, value kv.Value) {
	if p == nil || len(value) > maxCachedReadBytes {
		return
	}
	if t.schemaCacheOf(p.span.Start) == nil { // which has a copy already
		value = bytes.Clone(value) // or an idle transaction would pin a page
	}
	p.value, p.cached = value, true
}

// spanOf is kv.Point, with one allocation for a transaction's first keys. The lock table
// and others may keep those bytes after the transaction has ended, so they are never reused.
func (t *Txn) spanOf(key []byte) kv.Span {
	const arenaBytes = 256

	if p := t.reads.point(key); p != nil {
		return p.span
	} else if t.keys == nil {
		t.keys = make([]byte, arenaBytes)
	}
	if len(key) >= len(t.keys) {
		return kv.Point(key)
	}
	span, rest := kv.PointIn(t.keys, key)
	t.keys = rest
	return span
}

// workspace backs the lists of an open transaction. It is given back before the wait for the store, so the next
// transaction finds it in the processor's cache. Nothing outside the transaction ever points into it.
type workspace struct {
	points [maxPointReads]pointRead
	schema [maxSchemaReads]*schemaEntry
	shown  [8]shownRead
	claims [12]claim
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

func (t *Txn) takeWorkspace() {
	t.workspace = workspaces.Get().(*workspace)
	t.reads.points, t.reads.schema.entries, t.shown.reads = t.workspace.points[:0], t.workspace.schema[:0], t.workspace.shown[:0]
	t.claims.list = t.workspace.claims[:0]
}

// returnWorkspace follows forget. A trim may still be about to validate the read set.
func (t *Txn) returnWorkspace() {
	if t.workspace == nil {
		return
	}
	t.reads.mu.Lock()
	t.reads.points, t.reads.schema.entries = nil, nil
	t.reads.mu.Unlock()
	clear(t.workspace.shown[:])
	clear(t.workspace.claims[:])
	workspaces.Put(t.workspace)
	t.workspace, t.shown.reads, t.claims.list = nil, nil, nil
}
