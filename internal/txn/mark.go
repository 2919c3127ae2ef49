package txn

import (
	"context"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// Mark is a place in a database's log, between two commit times.
type Mark struct {
	Last base.Timestamp // no transaction that began before the mark is stamped later, unless it restarts
	Next base.Timestamp // all that begin after it are stamped later
}

// Mark divides the transactions that have been appended from all others, whatever
// any clock says. Those that are open will conflict, so that whatever their callers
// check before a commit is checked again.
func (m *Manager) Mark(ctx context.Context) (Mark, error) {
	m.commitMu.Lock()
	m.marks.Add(1)
	last := m.db.Last()
	m.commitMu.Unlock()
	next, err := m.db.Commit(ctx, kv.Batch{}) // which also shows that we have not been replaced
	return Mark{Last: last.Time, Next: next.Time}, err
}
