package txn

import (
	"fmt"
	"sort"
	"time"

	"github.com/varvedb/varve/internal/base"
)

// Backdating has a read-only transaction read the state of a moment ago, when its client asked for a snapshot
// without saying of which database. The times are by the monotonic clock. The zero Backdating reads the present.
type Backdating struct {
	At time.Time
	// QuietSince, unless it is zero, says that any time after it may be too late. So no commit may lie between it and At.
	QuietSince time.Time
}

var errSnapshotGone = fmt.Errorf("%w: the snapshot was asked for with no current database, and this one has changed since; "+
	"say USE before START TRANSACTION WITH CONSISTENT SNAPSHOT", base.ErrNotCommitted)

// startBackdated works for as long as that state is in the memtables.
func (t *Txn) startBackdated() error {
	t.m.awaitAppend()
	snap, err := t.m.latest()
	if err != nil {
		return err
	}
	if seq, known := t.m.stateAt(t.opts.Backdating); !known || !snap.MoveBack(min(seq, snap.Seq())) {
		snap.Close()
		return errSnapshotGone
	}
	snap.MakeLasting()
	t.snap = snap
	return nil
}

// stateAt returns the last commit of a Backdating's state, or zero if that is not known.
func (m *Manager) stateAt(b Backdating) (_ base.Seq, known bool) {
	seq, appended, known := m.lastAt(b.At)
	if !known || !b.QuietSince.IsZero() && appended.After(b.QuietSince) {
		return 0, false
	}
	return seq, true
}

// lastAt returns the end of the log at a time, and when the last commit before that was appended.
func (m *Manager) lastAt(at time.Time) (_ base.Seq, appended time.Time, known bool) {
	w := m.recent.load()
	n, seq := sort.Search(len(w.commits), func(i int) bool { return w.commits[i].at.After(at) }), w.last
	if n < len(w.commits) {
		seq = w.commits[n].seq - 1
	}
	if n > 0 {
		return seq, w.commits[n-1].at, true
	}
	return seq, m.inheritedAt, w.floor == 0 && !m.inheritedAt.After(at)
}
