package txn

import (
	"context"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/db"
)

// Source is what a database can tell both on its owner, as a *db.DB, and elsewhere, as a *db.Replica.
type Source interface {
	ID() base.DatabaseID
	Ancestors() []base.DatabaseID
	Active(version.Cluster) bool
	Wall() time.Time
	Err() error
	Done() <-chan struct{}
	Visible() base.Seq
	Confirm(context.Context, base.Seq) error
	ReadChunks(context.Context, base.BlobRef, base.Chunks) ([]byte, error)
}

// NewReplicaManager returns a Manager whose transactions only read. A read that must go to the owner fails with a *base.Elsewhere.
func NewReplicaManager(r *db.Replica) *Manager { return (&Manager{source: r, replica: r}).init() }

// Source returns what the transactions read.
func (m *Manager) Source() Source { return m.source }

// OnReplica reports whether another node owns the database.
func (m *Manager) OnReplica() bool { return m.replica != nil }

func (t *Txn) startOnReplica(ctx context.Context) (err error) {
	if observer := t.opts.Stalls; observer != nil {
		observer.StallBegan()
		defer observer.StallEnded()
	}
	t.snap, err = t.m.replica.Snapshot(ctx)
	return err
}

// An Exclusion tells whether some client keeps readers out, as LOCK TABLES ... WRITE does, and counts the times that one has ceased to.
type Exclusion func() (now bool, ended uint64)

// ExcludeReplicas has replicas pass their reads to this node, which can make them wait, during each exclusion.
func (m *Manager) ExcludeReplicas(e Exclusion) { m.exclusion.Store(&e) }

func (m *Manager) excluded() (now bool, ended uint64) {
	if e := m.exclusion.Load(); e != nil {
		return (*e)()
	}
	return false, 0
}

// ServeStandby is db.DB.ServeStandby, with the indexes that read-only transactions would get here.
func (m *Manager) ServeStandby(ctx context.Context, link db.Link) error {
	return m.db.ServeStandby(ctx, link, m.readIndex)
}

// readIndex is a db.Indexer. A question counts as a transaction, so that a database is not idle while its replicas are read.
func (m *Manager) readIndex(reads int) (due base.Seq, allowed func() bool) {
	m.begun.Add(1)
	defer m.ended.Add(1)
	_, before := m.excluded()
	m.awaitAppend()
	last, visible := m.recent.load().last, m.db.Visible()
	if last > visible { // whatever they read, they wait for those commits unless there is a lead
		for range min(reads, meetingsPerReview) {
			m.noteMeeting()
		}
	}
	return max(m.db.Due(last), visible), func() bool {
		now, after := m.excluded()
		return !now && after == before
	}
}
