package contention

import (
	"sync/atomic"

	"github.com/varvedb/varve/internal/txn/lock"
)

// Controller is what the schedulers of one database share: the lock table, and what they have learned of its traffic.
type Controller struct {
	locks      lock.Table
	turnstiles lock.Table
	heat       heat
	gates      gates
	hotRows    hotRows
	keyWaits   keyWaits

	overdue     atomic.Int32 // transactions that have long been waiting for memory or for an upload
	predictions atomic.Uint64
}

// Init must come before any other use. Gates call commits to learn how many transactions have been appended.
func (c *Controller) Init(d lock.Database, commits func() uint64) {
	c.locks.Database, c.turnstiles.Database = d, d
	c.gates.climate, c.gates.commits = &c.hotRows.climate, commits
}

// Hurry lets the statements that have these urgencies pass all others, until calm is called.
func (c *Controller) Hurry(urgencies []*lock.Urgency) (calm func()) {
	defer c.gates.admitUrgent()
	return c.locks.Hurry(urgencies)
}

// AdvanceUrgent is lock.Table.AdvanceUrgent.
func (c *Controller) AdvanceUrgent() { c.locks.AdvanceUrgent() }

// Stats counts what a database's schedulers have done.
type Stats struct {
	HeldBack    uint64 // transactions that had to wait to be admitted
	Shed        uint64 // transactions that were turned away from a hot row, or from a gate
	Predictions uint64 // keys that were handed on before they were written
	Locks       lock.Stats
}

// Stats returns the current counts.
func (c *Controller) Stats() Stats {
	return Stats{HeldBack: c.gates.heldBack.Load(), Shed: c.hotRows.shed.Load() + c.gates.refused.Load(), Predictions: c.predictions.Load(), Locks: c.locks.Stats()}
}
