package txn

import (
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// A client may ask for a snapshot, and then lock or write. To be serializable its transaction must then move to the newest
// state, where MySQL too locks and writes. But there its plain reads go on showing the snapshot. This file tells whether
// one of them may have shown something else. It is the mirror of lag.go.

// askedSnapshot is the state that a transaction's plain reads should show.
type askedSnapshot struct {
	set   bool
	seq   base.Seq
	reads shownReads // those from a later state, since the last ShowedLaterCommit
}

// KeepToSnapshot comes before AllowWrites. From then on ShowedLaterCommit goes by the present snapshot, even after a Restart.
func (t *Txn) KeepToSnapshot() {
	if t.snap != nil && t.m.view == nil && t.m.replica == nil {
		t.asked = askedSnapshot{set: true, seq: t.snap.Seq()}
	}
}

// keepToBackdating does the same for a transaction that could write before its first read. If the state
// of that moment is not known, every commit counts as later.
func (t *Txn) keepToBackdating() {
	if b := t.opts.Backdating; !b.At.IsZero() && !t.asked.set {
		t.asked.set = true
		t.asked.seq, _ = t.m.stateAt(b)
	}
}

// noteAsked follows a read. A transaction's own writes, and the schema, are not of any snapshot.
func (t *Txn) noteAsked(writes *writeSet, span kv.Span, access Access) {
	if access.Mode != Plain || t.snap == nil || t.snap.Seq() <= t.asked.seq {
		return
	} else if schema := t.m.schema.Load(); schema != nil && schema.span.Contains(span.Start) {
		return
	}
	read := shownRead{span: span, unused: access.Unused}
	if span.IsPoint() { // which is cheap to look up, and there may be more than can be kept
		if _, own := writes.get(span.Start); own || t.m.recent.lastChange(read, t.asked.seq, t.snap.Seq()) == 0 {
			return
		}
	}
	t.asked.reads.add(read)
}

// ShowedLaterCommit reports whether a commit after the snapshot that was asked for has changed what a plain read has
// used, since the last call. It errs towards true if there were very many reads, or that snapshot is very old.
func (t *Txn) ShowedLaterCommit() bool {
	if !t.asked.set || t.snap == nil {
		return false
	}
	read := t.asked.reads
	t.asked.reads = shownReads{}
	return read.all || slices.ContainsFunc(read.reads, func(r shownRead) bool { return t.m.recent.lastChange(r, t.asked.seq, t.snap.Seq()) != 0 })
}
