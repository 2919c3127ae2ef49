package txn

import (
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// A transaction keeps its snapshot once something that it has read has changed, and a read-only one always does. That is
// serializable, but a client that asked for READ COMMITTED expects each statement to see every acknowledged commit.
// This file tells whether a statement has missed one. A commit that is not yet durable has not been acknowledged, and
// one that changed nothing which the statement used makes no difference, so neither counts.

// lag is what a statement has read from a snapshot that is older than it should be.
type lag struct {
	due   base.Seq // the last commit that was durable when the statement began; zero unless ExpectCurrent was called
	reads shownReads
}

// ExpectCurrent comes before a statement that should see every durable commit. The next BeginStatement ends that.
func (t *Txn) ExpectCurrent() {
	t.lag = lag{due: t.m.db.Durable()}
	t.Refresh()
}

// MissedCommit reports whether a commit that was durable at ExpectCurrent has changed what has been read since the last call of either.
// It errs towards true if there were very many reads, or the snapshot is very old.
func (t *Txn) MissedCommit() bool {
	if !t.lags() {
		return false
	}
	read := t.lag.reads
	t.lag.reads = shownReads{}
	if read.all || len(read.reads) == 0 {
		return read.all
	}
	recent := t.m.recent.load()
	return recent.lastOf(t.snap.Seq(), min(t.lag.due, recent.last), func(f *footprint) bool {
		return slices.ContainsFunc(read.reads, f.changes)
	}) != 0
}

func (t *Txn) lags() bool { return t.lag.due != 0 && t.snap != nil && t.snap.Seq() < t.lag.due }

func (t *Txn) noteLaggingKey(key []byte, unused Parts) {
	if t.lags() && t.m.recent.lastWrites.mayFollow(key, t.snap.Seq()) {
		t.lag.reads.addKey(key, unused)
	}
}

func (t *Txn) noteLaggingSpan(span kv.Span, unused Parts) {
	if t.lags() {
		t.lag.reads.add(span, unused)
	}
}
