package txn

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/roster"
	"github.com/varvedb/varve/internal/engine/kv"
)

// recentCommitsBytes holds some ten thousand small commits. Transactions that outlast
// it are not harmed: it decides only who does the work of validating them.
const recentCommitsBytes = 6 << 20

// footprint is what one commit changed.
type footprint struct {
	seq     base.Seq
	at      time.Time // when it was appended
	summary summary
	guards  Guards
	keys    [][]byte // in order
	clears  []kv.Span
	kept    []Parts // of each key's value; nil if none has kept any
	links   []link  // one for each key, unless there are over maxLinkedKeys
	bytes   int
}

// summary is a one-word Bloom filter. Sets whose summaries share no bit share no key.
type summary uint64

const anyKey = ^summary(0)

func summaryOf(key []byte) summary { return summaryOfHash(xxh3.Hash(key)) }

func summaryOfHash(hash uint64) summary { return 1 << (hash % 64) }

func summaryOfSpan(span kv.Span) summary {
	if span.IsPoint() {
		return summaryOf(span.Start)
	}
	return anyKey
}

// footprintOf copies the keys, so that recentCommits keeps no values alive.
func footprintOf(batch kv.Batch, kept []Parts) footprint {
	const footprintOverheadBytes, keyOverheadBytes, linkBytes = 128, 24, 32

	keyBytes := 0
	for _, w := range batch.Writes {
		keyBytes += len(w.Key)
	}
	f := footprint{keys: make([][]byte, len(batch.Writes)), clears: batch.Clears, kept: kept}
	f.bytes = footprintOverheadBytes + keyBytes + keyOverheadBytes*len(f.keys) + 8*len(kept)
	buf := make([]byte, 0, keyBytes)
	if len(f.keys) <= maxLinkedKeys {
		f.links, f.bytes = make([]link, len(f.keys)), f.bytes+linkBytes*len(f.keys)
	}
	for i, w := range batch.Writes {
		buf = append(buf, w.Key...)
		f.keys[i] = buf[len(buf)-len(w.Key):]
		hash := xxh3.Hash(w.Key)
		f.summary |= summaryOfHash(hash)
		if f.links != nil {
			f.links[i] = link{hash: hash, kept: f.keptOf(i)}
		}
	}
	for _, span := range f.clears {
		f.summary = anyKey
		f.bytes += 2*keyOverheadBytes + len(span.Start) + len(span.End)
	}
	return f
}

func (f *footprint) keptOf(key int) Parts {
	if f.kept == nil {
		return 0
	}
	return f.kept[key]
}

// untouched returns what a scan of span would pass before it met a change.
func (f *footprint) untouched(span kv.Span, dir kv.Direction) (part kv.Span, whole bool) {
	if slices.ContainsFunc(f.clears, span.Overlaps) {
		return nothing, false
	}
	first, _ := slices.BinarySearchFunc(f.keys, span.Start, bytes.Compare)
	if first == len(f.keys) || !span.EndsAfter(f.keys[first]) {
		return span, true
	}
	if dir == kv.Ascending {
		return kv.Span{Start: span.Start, End: f.keys[first]}, false
	}
	end := len(f.keys)
	if len(span.End) > 0 {
		end, _ = slices.BinarySearchFunc(f.keys, span.End, bytes.Compare)
	}
	return kv.Span{Start: kv.Successor(f.keys[end-1]), End: span.End}, false
}

func (f *footprint) touches(span kv.Span) bool {
	_, whole := f.untouched(span, kv.Ascending)
	return !whole
}

// nothing is an empty span.
var nothing = kv.Span{Start: []byte{0}, End: []byte{0}}

// window is the footprints of all commits after floor, up to last. It never changes.
type window struct {
	floor, last base.Seq
	commits     []footprint
	bytes       int
}

// between returns the commits in (after, upTo].
func (w *window) between(after, upTo base.Seq) []footprint {
	if after < w.floor || upTo > w.last {
		panic("txn: commits to validate against are no longer kept")
	}
	return w.commits[w.countUpTo(after):w.countUpTo(upTo)]
}

// commit returns one that is in the window.
func (w *window) commit(seq base.Seq) *footprint {
	if i := len(w.commits) - 1 - int(w.last-seq); i >= 0 && w.commits[i].seq == seq { // unless there are gaps
		return &w.commits[i]
	}
	return &w.commits[w.countUpTo(seq)-1]
}

func (w *window) countUpTo(seq base.Seq) int {
	from := len(w.commits) - int(min(w.last-seq, base.Seq(len(w.commits)))) // most ask about the last few
	n, _ := slices.BinarySearchFunc(w.commits[from:], seq+1, func(f footprint, seq base.Seq) int { return cmp.Compare(f.seq, seq) })
	return from + n
}

// unchanged returns the part of span, from where a scan would enter it, that is
// known to be the same at both points.
func (w *window) unchanged(span kv.Span, dir kv.Direction, from, to base.Seq) kv.Span {
	if from == to {
		return span
	}
	if from < w.floor {
		return nothing
	}
	commits := w.between(from, to)
	for i := 0; i < len(commits) && !span.Empty(); i++ {
		span, _ = commits[i].untouched(span, dir)
	}
	return span
}

// recentCommits holds the keys that recent commits wrote, for validation. Its Locked methods need Manager.commitMu.
//
// Invariant: no read set in readers still needs a commit at or below the floor.
type recentCommits struct {
	maxBytes   int
	current    atomic.Pointer[window]
	trimming   atomic.Bool
	lastWrites lastWrites
	extremes   knownExtremes
	readers    roster.Roster[readSet]
}

func (c *recentCommits) init(maxBytes int) {
	c.maxBytes = maxBytes
	c.current.Store(&window{})
}

func (c *recentCommits) load() *window { return c.current.Load() }

// join must come before the reader takes its first snapshot.
func (c *recentCommits) join(r *readSet) { r.place = c.readers.Join(r, r.number) }

func (c *recentCommits) leave(r *readSet) { c.readers.Leave(r.place) }

// recordLocked makes w the window, with f as its last commit.
func (c *recentCommits) recordLocked(f footprint, w *window) {
	*w, f.at = *c.load(), time.Now()
	c.lastWrites.noteLocked(&f, w)
	w.commits, w.last, w.bytes = append(w.commits, f), f.seq, w.bytes+f.bytes
	c.current.Store(w)
}

func (c *recentCommits) skipToLocked(seq base.Seq) {
	if w := c.load(); seq > w.last {
		c.current.Store(&window{floor: w.floor, last: seq, commits: w.commits, bytes: w.bytes})
	}
}

// trim drops the older half of a full window. It first validates every reader
// against what is to go, so that a slow one is neither failed nor waited for.
func (c *recentCommits) trim(commitMu sync.Locker) {
	if c.load().bytes <= c.maxBytes || !c.trimming.CompareAndSwap(false, true) {
		return
	}
	defer c.trimming.Store(false)

	w := c.load()
	floor, dropped, droppedBytes := w.floor, 0, 0
	for ; w.bytes-droppedBytes > c.maxBytes/2; dropped++ {
		floor, droppedBytes = w.commits[dropped].seq, droppedBytes+w.commits[dropped].bytes
	}
	for _, r := range slices.Collect(c.readers.All()) {
		r.validate(c, floor)
	}

	// The spare room outlasts the next trim, so that no commit has to copy the window under the mutex.
	kept := append(make([]footprint, 0, len(w.commits)*5/4), w.commits[dropped:]...)
	commitMu.Lock()
	defer commitMu.Unlock()
	w = c.load()
	kept = append(kept, w.commits[dropped+len(kept):]...)
	c.current.Store(&window{floor: floor, last: w.last, commits: kept, bytes: w.bytes - droppedBytes})
}
