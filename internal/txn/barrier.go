package txn

import (
	"context"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// Barrier is a place in a database's log, between two commit times.
type Barrier struct {
	Last base.Timestamp // no transaction that began before the barrier is stamped later, unless it restarts
	Next base.Timestamp // all that begin after it are stamped later
	// Doubt is how far Next may be from the true time, if the owner's clock was contradicted.
	Doubt time.Duration `json:",omitempty"`
}

// Barrier divides the transactions that have been appended from all others, whatever
// any clock says. Those that are open will conflict, so that whatever their callers
// check before a commit is checked again.
func (m *Manager) Barrier(ctx context.Context) (Barrier, error) {
	m.commitMu.Lock()
	m.barriers.Add(1)
	last := m.db.Last()
	m.commitMu.Unlock()
	next, err := m.db.Commit(ctx, kv.Batch{}) // which also shows that we have not been replaced
	return Barrier{Last: last.Time, Next: next.Time, Doubt: m.db.DoubtAbout(next.Time)}, err
}
