package run

import (
	"fmt"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/txn"
	"github.com/varvedb/varve/internal/txn/hotrows"
)

// Rehearse is for tests. Each statement then runs to its end and fails as if its database had closed, and next as if it
// had lost a conflict, wherever it can be run again. Each commit is preceded by a replay. Clients should notice nothing.
// Each statement has a shadow too.
func (e *Engine) Rehearse() {
	e.rehearsing.Store(true)
	e.RehearseShadows()
}

// AwaitsTable is for tests. It reports whether a connection is waiting for a table lock on this node.
func (e *Engine) AwaitsTable(connection uint32) bool {
	p := e.processes.Find(connection)
	return p != nil && slices.ContainsFunc(e.catalog.Opened(), func(d *storage.Database) bool { return len(d.TableLocks.Blockers(p.Label)) > 0 })
}

var (
	errRehearsedClose    = fmt.Errorf("%w in a rehearsal", base.ErrClosed)
	errRehearsedConflict = fmt.Errorf("%w in a rehearsal", txn.ErrConflict)
)

// rehearsal is what has been rehearsed for one statement.
type rehearsal struct{ closed, conflicted bool }

// rehearse returns the failure that is to take the place of a statement's outcome, or else that outcome.
func (tx *txnManager) rehearse(done *rehearsal, outcome error) error {
	// A statement that runs again may draw other AUTO_INCREMENT numbers, or wait again for a named lock, and a test would notice that.
	if !tx.engine.rehearsing.Load() || sqlerr.EndsTransaction(outcome) || tx.run.Has(rerun.Drew|rerun.UsedLocks) || tx.log.restarts >= rerun.MaxReplays/2 || !tx.replayable() {
		return outcome
	}
	switch {
	case !done.closed:
		done.closed = true
		return errRehearsedClose
	case !done.conflicted:
		done.conflicted = true
		return errRehearsedConflict
	}
	return outcome
}

// AwaitsLock is for tests. It reports whether one connection is waiting for another's lock, of any kind, on this node.
func (e *Engine) AwaitsLock(waiter, holder uint32) bool {
	from, to := e.processes.Find(waiter), e.processes.Find(holder)
	return from != nil && slices.ContainsFunc(e.catalog.Opened(), func(d *storage.Database) bool {
		return e.locks.Table.WaitsFor(from.Label, to.Label, d.Manager(), &d.TableLocks)
	})
}

// SetHotRows is for tests. It changes Config.HotRows, while no statement is running.
func (e *Engine) SetHotRows(level hotrows.Level) { e.hotRows = level }
