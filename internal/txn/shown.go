package txn

import (
	"bytes"
	"context"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// A read-write transaction reads commits that are not yet visible, and a crash may undo them. So a reply
// must wait for the commits that it shows. If it waited for the whole snapshot, every statement in a busy
// database would take as long as a commit, with its locks held. This file finds the last commit that matters.
//
// Each read says which parts of a value its caller has no use for (Access.Unused), and each Change says which
// parts it leaves as they were. A reply shows a commit if that changed a part which a read has used. Once the
// last such commit is visible, all that the client has been told is true of a visible state.

// Parts is a set of the parts of a value, such as the columns of a row. The caller numbers them.
// Whether the key exists is not among them: every read shows that.
type Parts = uint64

// AllParts is every part.
const AllParts = ^Parts(0) >> 1

// LastPart stands for all the parts with high numbers, which cannot be told apart.
const LastPart = Parts(1) << 62

// Part returns the set of one part.
func Part(n int) Parts { return 1 << min(n, 62) }

// Beyond this, reads count as being of whole values, which can only make a wait longer.
const maxShownReads = 64

// shownReads is what has been read since the last ConfirmShown.
type shownReads struct {
	reads    []shownRead
	all      bool // reads is incomplete, so the read set must stand in for it
	ownWrite bool // see lockedreads.go

	copies   []copyOf // see copied.go
	usedCopy base.Seq // the last commit whose copy has been used
}

type shownRead struct {
	span     kv.Span
	unused   Parts
	locked   bool // see lockedreads.go
	anyWrite bool // counts even a write that has changed no part, as validation does
}

func (r *shownRead) shows(kept Parts) bool { return r.anyWrite || shows(kept, r.unused) }

// addKey is add for a read of one key.
func (s *shownReads) addKey(read shownRead) {
	covers := func(r shownRead) bool {
		return r.unused&^read.unused == 0 && (read.locked || !r.locked) && r.span.Contains(read.span.Start)
	}
	if !slices.ContainsFunc(s.reads, covers) {
		s.add(read)
	}
}

// show records a read of key, whose span is yet to be made. It must follow the read, so that the snapshot is in lastWrites.
// Most keys have no write on its way to the store, and need no record.
func (t *Txn) show(key []byte, read shownRead) {
	if !t.shown.all && (t.Pipelined() || t.m.recent.lastWrites.mayFollow(key, t.m.db.Visible())) {
		read.span = t.spanOf(key)
		t.shown.addKey(read)
	}
}

func (s *shownReads) add(read shownRead) {
	if s.all || read.span.Empty() {
		return
	}
	for i, r := range slices.Backward(s.reads) {
		if r.unused == read.unused && r.locked == read.locked && r.span.Touches(read.span) {
			s.reads[i].span = r.span.Hull(read.span)
			return
		}
	}
	if len(s.reads) == maxShownReads {
		*s = shownReads{all: true}
		return
	}
	s.reads = append(s.reads, read)
}

// Use says that the reply depends on some parts of a value that has been read in order to change it, after all.
func (t *Txn) Use(key []byte, parts Parts) {
	t.noteShownKey(&t.writes, key, Access{Mode: Update, Unused: AllParts &^ parts})
}

// shows reports whether a read can tell of a write that kept some parts. One that kept none may have made the key.
func shows(kept, unused Parts) bool { return kept == 0 || kept|unused != AllParts }

// changes reports whether f changed anything that a read has used.
func (f *footprint) changes(r shownRead) bool {
	if slices.ContainsFunc(f.clears, r.span.Overlaps) {
		return true
	}
	i, _ := slices.BinarySearchFunc(f.keys, r.span.Start, bytes.Compare)
	for ; i < len(f.keys) && r.span.EndsAfter(f.keys[i]); i++ {
		if r.shows(f.keptOf(i)) {
			return true
		}
	}
	return false
}

// ConfirmShown is Confirm for only those parts of values that reads have used.
func (t *Txn) ConfirmShown(ctx context.Context) error {
	if t.shown.all || t.Pipelined() {
		return t.ConfirmReads(ctx)
	}
	return t.confirmShown(ctx, false)
}

// confirmShown leaves in the record the locked reads that it has skipped, unless they are known to be visible.
func (t *Txn) confirmShown(ctx context.Context, skipLocked bool) error {
	visible := t.m.db.Visible()
	awaited := func(r shownRead) bool { return !skipLocked || !r.locked }
	last := t.shown.usedCopy
	reads := slices.DeleteFunc(t.shown.reads, func(r shownRead) bool {
		if !awaited(r) {
			return r.span.IsPoint() && !t.m.recent.lastWrites.mayFollow(r.span.Start, visible)
		}
		last = max(last, t.m.recent.lastChange(r, max(visible, last), t.seen))
		return false
	})
	t.shown.reads = reads
	err := t.confirm(ctx, last)
	if err == nil {
		t.shown.reads, t.shown.ownWrite = slices.DeleteFunc(reads, awaited), false
	}
	return err
}

// ConfirmReads is Confirm for only those keys that have been read. It is for an error, which may rest on any part of them.
func (t *Txn) ConfirmReads(ctx context.Context) error {
	if err := t.SettleReads(ctx); err != nil {
		return err
	}
	return t.confirmReadSet(ctx)
}

func (t *Txn) confirmReadSet(ctx context.Context) error {
	last := t.seen
	if !t.opts.ReadOnly && t.snap != nil {
		last = t.reads.lastChange(&t.m.recent, t.m.db.Visible(), t.seen)
	}
	err := t.confirm(ctx, last)
	if err == nil {
		t.shown = t.opts.shownReads()
	}
	return err
}

// shownReads returns an empty record, which stays empty in a transaction that is not confirmed statement by statement.
func (o *Options) shownReads() shownReads {
	return shownReads{all: o.ReadOnly || o.OneShot || o.Pipelined && !o.LockedReads}
}

// lastChange returns a commit in (after, upTo] that no change to the set follows, or 0 if there was none.
func (r *readSet) lastChange(recent *recentCommits, after, upTo base.Seq) base.Seq {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stale { // it has stopped recording reads
		return upTo
	}
	var last base.Seq
	if !r.spans.empty() {
		last = recent.load().lastOf(after, upTo, func(f *footprint) bool {
			_, touched := r.spans.touchedBy(f)
			return touched
		})
	}
	for _, e := range r.schema.entries {
		last = max(last, recent.lastChange(shownRead{span: e.span, anyWrite: true}, max(after, last), upTo))
	}
	for i := range r.points {
		last = max(last, recent.lastChange(shownRead{span: r.points[i].span, anyWrite: true}, max(after, last), upTo))
	}
	return last
}

// lastOf returns the last commit in (after, upTo] that matches, or 0. Any that has left the window is taken to match.
func (w *window) lastOf(after, upTo base.Seq, matches func(*footprint) bool) base.Seq {
	if from := max(after, w.floor); from < upTo {
		commits := w.between(from, upTo)
		for i := len(commits) - 1; i >= 0; i-- {
			if matches(&commits[i]) {
				return commits[i].seq
			}
		}
	}
	if after < w.floor {
		return min(w.floor, upTo)
	}
	return 0
}
