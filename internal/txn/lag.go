package txn

import (
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// A transaction keeps its snapshot once something that it has read has changed. That is serializable, but a client that asked
// for READ COMMITTED expects each statement to see every acknowledged commit, and a lock's holder expects to see the last one's.
// This file tells whether a statement has missed one. A commit that is not yet visible has not been acknowledged, and
// one that changed nothing which the statement used makes no difference, so neither counts.

// lag is what a statement has read from a snapshot that is older than it should be.
type lag struct {
	due   base.Seq // the last commit that the statement should see; zero if any snapshot will do
	floor base.Seq // the last that every statement should see
	reads shownReads

	// A lock that is granted in the middle of a statement raises due, so all of the statement's own reads may come to count.
	watched bool       // they are being recorded
	own     shownReads // if not, any read of a row makes it stand for all
}

// ExpectCurrent comes before a statement that should see every visible commit. The next BeginStatement ends that.
// A replica cannot tell what it has missed, so only a transaction's first statement is sure to be current there.
func (t *Txn) ExpectCurrent() {
	if t.m.replica == nil {
		t.lag.due = t.m.db.Visible()
		t.CatchUp()
	}
}

// ExpectCurrentFromNow is ExpectCurrent for the rest of the transaction, as to the commits that are visible now.
func (t *Txn) ExpectCurrentFromNow() error {
	if t.m.replica != nil && t.snap != nil {
		return ErrConflict
	}
	t.ExpectCurrent()
	t.lag.floor, t.opts.Backdating, t.asked = t.lag.due, Backdating{}, askedSnapshot{}
	return nil
}

// CatchUp is Refresh for a read-only transaction too. It reports whether later reads will see every commit that is visible now.
func (t *Txn) CatchUp() bool {
	if t.snap == nil || t.m.replica != nil {
		return t.snap == nil
	}
	due := t.m.db.Visible()
	if !t.opts.ReadOnly {
		t.Refresh()
	} else if t.snap.Seq() < due && !t.opts.Dated {
		t.advanceReadOnly()
	}
	return t.snap.Seq() >= due
}

// Seq returns the last commit in the snapshot, or zero before the first read.
func (t *Txn) Seq() base.Seq {
	if t.snap == nil {
		return 0
	}
	return t.snap.Seq()
}

// WatchReads comes before a statement that may be granted a lock between two reads. It makes ReadTooEarly exact, and lets a
// OneShot read-only transaction catch up. Most statements need neither, and are spared the records.
func (t *Txn) WatchReads() { t.keepsReads, t.lag.watched = true, true }

// ForgetOwnReads comes before each statement, and each of a procedure's.
func (t *Txn) ForgetOwnReads() {
	t.lag.watched, t.lag.own = false, shownReads{reads: t.lag.own.reads[:0]}
	t.claims.forgetReads()
}

// Guards is a one-word Bloom filter of the names of some locks, which are kept outside this package.
type Guards summary

// AnyGuard stands for locks whose names are not known.
const AnyGuard = Guards(anyKey)

// GuardOf returns the Guards of one name.
func GuardOf(name string) Guards { return Guards(summaryOf([]byte(name))) }

// ReadTooEarly follows ExpectCurrent, when a lock is granted in the middle of a statement. It is MissedCommit for what that has read
// already. Only commits under the same lock count, or a statement on a busy table would never get through.
func (t *Txn) ReadTooEarly(granted Guards) bool {
	return t.missed(t.lag.own, func(f *footprint) bool { return f.guards&granted != 0 })
}

// keepRead notes a read of a read-only transaction, which has no read set.
func (t *Txn) keepRead(key []byte, span func() kv.Span) {
	switch schema := t.m.schema.Load(); {
	case schema != nil && schema.span.Contains(key):
		t.readSchema = schema
	case !t.keepsReads:
		t.kept.all = true
	case !t.kept.all:
		t.kept.add(shownRead{span: span(), anyWrite: true})
	}
}

// keptReads covers all that a read-only transaction has read.
func (t *Txn) keptReads() []shownRead {
	if t.kept.all {
		return []shownRead{{span: kv.Span{}, anyWrite: true}}
	} else if t.readSchema == nil {
		return t.kept.reads
	}
	return append(slices.Clip(t.kept.reads), shownRead{span: t.readSchema.span, anyWrite: true})
}

// keptChanged reports whether a commit after the snapshot may have changed what a read-only transaction has read.
func (t *Txn) keptChanged(upTo base.Seq) bool {
	changed := func(read shownRead) bool { return t.m.recent.lastChange(read, t.snap.Seq(), upTo) != 0 }
	return slices.ContainsFunc(t.keptReads(), changed)
}

func (t *Txn) advanceReadOnly() {
	if t.kept.all {
		return
	}
	snap, err := t.m.lasting()
	if err != nil { // the old snapshot is still right, and Confirm will report a closed database
		return
	}
	if t.keptChanged(snap.Seq()) {
		snap.Close()
		t.kept = shownReads{all: true}
		return
	}
	old := t.snap
	t.snap, t.mayMeet = snap, t.m.recent.load().last
	t.retire(old)
}

// MissedCommit reports whether a commit that was visible at ExpectCurrent has changed what has been read since the last call of either.
// It errs towards true if there were very many reads, or the snapshot is very old.
func (t *Txn) MissedCommit() bool {
	read := t.lag.reads
	t.lag.reads = shownReads{}
	return t.missed(read, func(*footprint) bool { return true })
}

func (t *Txn) missed(read shownReads, counts func(*footprint) bool) bool {
	if !t.lags() || !read.all && len(read.reads) == 0 {
		return false
	}
	recent := t.m.recent.load()
	return recent.lastOf(t.snap.Seq(), min(t.lag.due, recent.last), func(f *footprint) bool {
		return counts(f) && (read.all || slices.ContainsFunc(read.reads, f.changes))
	}) != 0
}

func (t *Txn) lags() bool { return t.lag.due != 0 && t.snap != nil && t.snap.Seq() < t.lag.due }

func (t *Txn) noteUnwatched(key []byte) {
	if !t.lag.watched && !t.lag.own.all {
		schema := t.m.schema.Load()
		t.lag.own.all = schema == nil || !schema.span.Contains(key)
	}
}

func (t *Txn) noteLaggingKey(key []byte, unused Parts) {
	t.noteUnwatched(key)
	if t.lag.watched && !t.lag.own.all {
		t.lag.own.addKey(shownRead{span: kv.Point(key), unused: unused})
	}
	if t.lags() && t.m.recent.lastWrites.mayFollow(key, t.snap.Seq()) {
		t.lag.reads.addKey(shownRead{span: kv.Point(key), unused: unused})
	}
}

func (t *Txn) noteLaggingSpan(span kv.Span, unused Parts) {
	if t.lag.watched {
		t.lag.own.add(shownRead{span: span, unused: unused})
	}
	if t.lags() {
		t.lag.reads.add(shownRead{span: span, unused: unused})
	}
}
