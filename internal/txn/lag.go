package txn

import (
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// A transaction keeps its snapshot once something that it has read has changed, and a read-only one always does. That is
// serializable, but a client that asked for READ COMMITTED expects each statement to see every acknowledged commit.
// This file tells whether a statement has missed one. A commit that is not yet visible has not been acknowledged, and
// one that changed nothing which the statement used makes no difference, so neither counts.

// lag is what a statement has read from a snapshot that is older than it should be.
type lag struct {
	due   base.Seq // the last commit that was visible when the statement began; zero unless ExpectCurrent was called
	reads shownReads
}

// A reply may wait for the store, and other commits become visible with the one that it waits for. They overlapped the statement,
// so nothing that its client did has led to them. Counting those at once would fail a tenth of the pages that count the rows of
// a busy table and then list them. They count only after overlapGrace, so that a poll still ends.
const overlapGrace = time.Second

// overlap is the commits that were appended before the first reply from a snapshot.
type overlap struct {
	after, upTo base.Seq
	until       time.Time
}

// NoteAnswered follows each statement of a client that expects current answers, once its reply may be sent.
func (t *Txn) NoteAnswered() {
	if t.snap != nil && (t.overlap.until.IsZero() || t.overlap.after != t.snap.Seq()) {
		t.overlap = overlap{t.snap.Seq(), t.m.recent.load().last, time.Now().Add(overlapGrace)}
	}
}

// ExpectCurrent comes before a statement that should see every visible commit. The next BeginStatement ends that.
// A replica cannot tell what it has missed, so only a transaction's first statement is sure to be current there.
func (t *Txn) ExpectCurrent() {
	if t.m.replica != nil {
		return
	}
	t.lag = lag{due: t.m.db.Visible()}
	t.Refresh()
}

// MissedCommit reports whether a commit that was visible at ExpectCurrent has changed what has been read since the last call of either.
// It errs towards true if there were very many reads, or the snapshot is very old.
func (t *Txn) MissedCommit() bool {
	if !t.lags() {
		return false
	}
	read := t.lag.reads
	t.lag.reads = shownReads{}
	recent, after := t.m.recent.load(), t.snap.Seq()
	if t.overlap.after == after && time.Now().Before(t.overlap.until) {
		after = max(after, t.overlap.upTo)
	}
	if after >= t.lag.due || !read.all && len(read.reads) == 0 {
		return false
	}
	return read.all || recent.lastOf(after, min(t.lag.due, recent.last), func(f *footprint) bool {
		return slices.ContainsFunc(read.reads, f.changes)
	}) != 0
}

func (t *Txn) lags() bool { return t.lag.due != 0 && t.snap != nil && t.snap.Seq() < t.lag.due }

func (t *Txn) noteLaggingKey(key []byte, unused Parts) {
	if t.lags() && t.m.recent.lastWrites.mayFollow(key, t.snap.Seq()) {
		t.lag.reads.addKey(shownRead{span: kv.Point(key), unused: unused})
	}
}

func (t *Txn) noteLaggingSpan(span kv.Span, unused Parts) {
	if t.lags() {
		t.lag.reads.add(shownRead{span: span, unused: unused})
	}
}
