package txn

import (
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/varvedb/varve/internal/base"
)

// lastWrites indexes the recent commits by key, as a hash table with chaining. A slot names the last commit that
// wrote a key with that hash, and that commit's link names the one before. Without it a validation, or a check
// that a read is durable, costs as much as there have been commits meanwhile: in all, the square of their rate.
//
// A commit is noted here before it is in the window of recentCommits.
type lastWrites struct {
	byHash [writeSlots]atomic.Uint64 // each a base.Seq
	broad  atomic.Uint64             // the last commit that is not in byHash
}

const (
	writeSlots = 1 << 14
	// maxLinkedKeys bounds the work under Manager.commitMu. A commit with more keys is broad.
	maxLinkedKeys = 64
)

// link is one key of a commit, in the chain of its slot.
type link struct {
	hash     uint64
	kept     Parts
	previous base.Seq // in the chain
	// unlike passes over the previous links that have the same hash and kept, as those of a hot counter do.
	unlike base.Seq
}

// noteLocked puts a commit that is about to follow w at the head of its chains.
func (l *lastWrites) noteLocked(f *footprint, w *window) {
	if len(f.clears) > 0 || len(f.keys) > maxLinkedKeys {
		l.broad.Store(uint64(f.seq))
		return
	}
	for i := range f.links {
		k := &f.links[i]
		k.previous = base.Seq(l.byHash[k.hash%writeSlots].Load())
		k.unlike = k.previous
		if k.kept != 0 && k.previous > w.floor {
			k.unlike = w.commit(k.previous).lastUnlike(k)
		}
	}
	for i := range f.links { // only now, since two of them may share a slot
		l.byHash[f.links[i].hash%writeSlots].Store(uint64(f.seq))
	}
}

// lastUnlike returns the unlike of a link whose previous commit is f.
func (f *footprint) lastUnlike(next *link) (seq base.Seq) {
	for _, k := range f.links {
		if k.hash == next.hash && k.kept == next.kept {
			seq = k.unlike
		} else if k.hash%writeSlots == next.hash%writeSlots {
			return f.seq
		}
	}
	return seq
}

// mayFollow reports whether a commit after seq may have written key.
func (l *lastWrites) mayFollow(key []byte, seq base.Seq) bool {
	return l.hashMayFollow(xxh3.Hash(key), seq)
}

func (l *lastWrites) hashMayFollow(hash uint64, seq base.Seq) bool {
	return base.Seq(max(l.broad.Load(), l.byHash[hash%writeSlots].Load())) > seq
}

// lastChange returns the last commit in (after, upTo] that changed what a read has used, or 0.
// One that has left the window may be taken to have.
func (c *recentCommits) lastChange(r shownRead, after, upTo base.Seq) base.Seq {
	if after >= upTo {
		return 0
	} else if !r.span.IsPoint() || base.Seq(c.lastWrites.broad.Load()) > after {
		return c.load().lastChange(r, after, upTo)
	}
	hash := xxh3.Hash(r.span.Start)
	seq := base.Seq(c.lastWrites.byHash[hash%writeSlots].Load())
	if seq <= after {
		return 0
	}
	w := c.load()
	if seq > w.last { // it is being recorded
		return w.lastChange(r, after, upTo)
	}
	for seq > max(after, w.floor) {
		f := w.commit(seq)
		var suspect bool
		if seq, suspect = f.follow(hash, &r); suspect && f.seq <= upTo && f.changes(r) {
			return f.seq
		}
	}
	if seq > after {
		return min(seq, upTo)
	}
	return 0
}

// follow returns the next commit of a chain that may matter to a read, and whether f may.
func (f *footprint) follow(hash uint64, r *shownRead) (next base.Seq, suspect bool) {
	for _, k := range f.links {
		if k.hash == hash && r.shows(k.kept) {
			return k.previous, true
		} else if k.hash%writeSlots == hash%writeSlots {
			next = k.unlike
		}
	}
	return next, false
}

// lastChange is that of recentCommits, with no index.
func (w *window) lastChange(r shownRead, after, upTo base.Seq) base.Seq {
	suspects := summaryOfSpan(r.span)
	return w.lastOf(after, upTo, func(f *footprint) bool { return f.summary&suspects != 0 && f.changes(r) })
}
