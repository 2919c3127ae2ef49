package session

import (
	"slices"

	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/txn/hotrows"
)

// AwaitsLock reports whether one connection is waiting for another's lock, of any kind, on this node.
func (e *Engine) AwaitsLock(waiter, holder uint32) bool {
	from, to := e.processes.Find(waiter), e.processes.Find(holder)
	return from != nil && slices.ContainsFunc(e.catalog.Opened(), func(d *storage.Database) bool {
		return e.locks.Table.WaitsFor(from.Label, to.Label, d.Manager(), &d.TableLocks)
	})
}

// CutLink breaks the session's link to the node that runs its statements.
func (s *Session) CutLink() { s.router.remote.link.Close() }

// SetHotRows changes Config.HotRows, while no statement is running.
func (e *Engine) SetHotRows(level hotrows.Level) { e.hotRows = level }

// InterruptFor ends the running statement as the node does when it needs something back.
func (s *Session) InterruptFor(cause error) { s.process.Interrupt(cause) }

// LinkCutter returns a CutLink that may be called while a statement runs.
func (s *Session) LinkCutter() func() { return s.router.remote.link.Close }
