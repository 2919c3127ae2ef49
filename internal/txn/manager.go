package txn

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/spinlock"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/txn/contention"
)

// Manager runs the transactions of one database. All writes to the database
// must go through it, since it can validate only against commits that it knows.
type Manager struct {
	source Source // db or replica, whichever is set
	db     *db.DB
	// If one of these is set, all transactions read it, and none writes.
	view    *db.View
	replica *db.Replica

	// commitMu makes the last validation, the append and the record of it in recent one step.
	commitMu  spinlock.Mutex
	recent    recentCommits
	appending atomic.Uint64 // odd while a commit may have its time, and not yet be in recent
	barriers  atomic.Uint64 // how often Barrier has been called
	noting    atomic.Int32  // see MayNote
	schema    atomic.Pointer[schemaCache]
	exclusion atomic.Pointer[Exclusion]
	onRelease atomic.Pointer[func(context.Context) error]

	inheritedAt time.Time // of the last commit before the database was opened

	uploads uploadPool
	holds   *holds // shared with the Managers of its past
	readers readers

	contention contention.Controller
	lead       leadDemand

	begun, ended, commits, restarts atomic.Uint64
	waits                           waitCounters
}

// NewManager returns the Manager for d. There must be only one.
func NewManager(d *db.DB) *Manager {
	// The last commit may have been dated by another node's clock, and either clock may be wrong.
	age := time.Duration(base.TimestampOf(d.Wall())-d.Last().Time)*time.Microsecond - 2*clock.MaxError
	return (&Manager{source: d, db: d, inheritedAt: time.Now().Add(-max(age, 0))}).init()
}

func (m *Manager) init() *Manager {
	m.holds = &holds{}
	m.recent.init(recentCommitsBytes)
	m.uploads.init()
	m.contention.Init(m.source, m.commits.Load)
	return m
}

// In returns a Manager whose transactions only read, and see a view of the past.
func (m *Manager) In(view *db.View) *Manager {
	past := NewManager(m.db)
	past.view, past.holds = view, m.holds
	return past
}

// lasting returns what a read-only transaction reads.
func (m *Manager) lasting() (*db.Snapshot, error) {
	if m.view != nil {
		return m.view.Snapshot()
	}
	m.awaitAppend()
	snap, err := m.latestUpTo(m.db.Due(m.recent.load().last))
	if err == nil {
		snap.MakeLasting()
	}
	return snap, err
}

// awaitAppend returns once every commit that already has its commit time is in m.recent.
func (m *Manager) awaitAppend() {
	const tries = 10_000 // a few microseconds; the mutex would also wait for all that are queueing for it
	began := m.appending.Load()
	for range tries {
		if began%2 == 0 || m.appending.Load() != began {
			return
		}
	}
	m.commitMu.Lock()
	defer m.commitMu.Unlock()
}

// DB returns the database, which is nil on a replica: see Source.
func (m *Manager) DB() *db.DB { return m.db }

// Close gives up the uploads that were kept for retries. It does not close the database.
func (m *Manager) Close() { m.uploads.close() }

// Stats counts what a Manager has done.
type Stats struct {
	Begun, Ended uint64
	Commits      uint64 // appended to the log
	Restarts     uint64
	contention.Stats
}

// Stats returns the current counts.
func (m *Manager) Stats() Stats {
	return Stats{
		Ended: m.ended.Load(), Begun: m.begun.Load(), Commits: m.commits.Load(), Restarts: m.restarts.Load(),
		Stats: m.contention.Stats(),
	}
}

// Begin starts a transaction. It takes no snapshot until its first read.
func (m *Manager) Begin(opts Options) *Txn {
	opts.ReadOnly = opts.ReadOnly || m.view != nil || m.replica != nil
	t := &Txn{m: m, opts: opts, shown: opts.shownReads(), barriers: m.barriers.Load(), keepsReads: !opts.OneShot}
	t.reads.number = m.begun.Add(1)
	if !opts.ReadOnly {
		t.takeWorkspace()
	} else if !opts.OneShot {
		t.counted = m.readers.add(opts.Dated)
	}
	t.scheduler.Begin(&m.contention, view{t}, opts.scheduling())
	return t
}

// Run calls work in a transaction and commits it, restarting after conflicts. If
// work fails, what it read is confirmed before its error is returned.
func (m *Manager) Run(ctx context.Context, opts Options, work func(*Txn) error) (base.Commit, error) {
	opts.OneShot = true
	return m.Begin(opts).run(ctx, work)
}

func (t *Txn) run(ctx context.Context, work func(*Txn) error) (base.Commit, error) {
	const maxRestarts = 100 // far beyond the last escalation

	defer t.Abort()
	for {
		err := work(t)
		if err == nil {
			var commit base.Commit
			commit, err = t.Commit(ctx)
			if t.ended {
				return commit, err
			}
		}
		if Restartable(err) && t.restarts < maxRestarts && !t.scheduler.ParentMustYield() {
			t.Restart()
			continue
		}
		if ctx.Err() == nil {
			if unconfirmed := t.Rollback(ctx); unconfirmed != nil {
				return base.Commit{}, unconfirmed
			}
		}
		return base.Commit{}, err
	}
}

// OnRelease sets what PrepareRelease does.
func (m *Manager) OnRelease(save func(context.Context) error) { m.onRelease.Store(&save) }

// PrepareRelease lets the layer above commit what it has kept only in memory, before the database is closed cleanly.
func (m *Manager) PrepareRelease(ctx context.Context) error {
	if save := m.onRelease.Load(); save != nil {
		return (*save)(ctx)
	}
	return nil
}

// latest returns the newest state, all of whose commits are in m.recent.
func (m *Manager) latest() (*db.Snapshot, error) {
	// A commit that is between its append and its record is left out. Only a
	// transaction's first snapshot waits for it, or every statement would queue for commitMu.
	return m.latestUpTo(m.recent.load().last)
}

// latestUpTo is latest without the commits after limit, unless they are visible.
func (m *Manager) latestUpTo(limit base.Seq) (*db.Snapshot, error) {
	snap, err := m.db.LatestUpTo(limit)
	if err == nil && snap.Seq() > m.recent.load().last {
		// Either such a commit is already visible, and others may have seen it, or
		// these are records of the database's own, which change no keys.
		m.commitMu.Lock()
		m.recent.skipToLocked(snap.Seq())
		m.commitMu.Unlock()
	}
	return snap, err
}
