package contention

import (
	"sync"
	"time"
)

// A row is store-bound if its holders wait for the store while they hold it, as each must that is shown the last
// one's commit. It then passes on about ten times a second, so skewed traffic overloads dozens of rows at once, most
// of them too slightly to prove it before the pool is full. So what one such row has shown counts for them all.

const (
	// A row counts as store-bound for this long after a holder has begun to wait.
	storeBoundTime = time.Second
	// A wait for the store that lasts this long is an outage. The backlog that it leaves looks like
	// an overload, so it is given twice as long to drain, up to maxRecoveryTime.
	outageTime, maxRecoveryTime = time.Second, 30 * time.Second
)

// climate is what a database's rows know of each other, and of the store.
type climate struct {
	mu          sync.Mutex
	overloaded  time.Time // when a store-bound row with a standing queue last turned a transaction away
	perSecond   float64   // the turns of that row
	recoveredBy time.Time
}

// describe fills in the parts of an arrival that are about the whole database.
func (c *climate) describe(now time.Time, a *arrival) {
	c.mu.Lock()
	defer c.mu.Unlock()
	a.recovering = now.Before(c.recoveredBy)
	if a.storeBound && now.Sub(c.overloaded) <= forgetTime {
		a.siblingPerSecond = c.perSecond
	}
}

func (c *climate) recovering(now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return now.Before(c.recoveredBy)
}

func (c *climate) noteOverload(now time.Time, perSecond float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.overloaded, c.perSecond = now, perSecond
}

// StoreWaitBegan hears that a reply, with the transaction's locks held, is about to wait for a commit to be visible.
// It reports whether that holds up others.
func (s *Scheduler) StoreWaitBegan(now time.Time) (storeBound bool) {
	s.renewTurn(turnstileTimeout)
	s.leaveChains()
	return s.locks != nil && s.locks.Count() > 0 && s.locks.Count() <= maxExpendableLocks && s.locks.NoteStoreWait(now)
}

// StoreWaitEnded follows any wait for a commit to be durable, or for the lease.
func (s *Scheduler) StoreWaitEnded(began time.Time) {
	s.renewTurn(s.shared.heat.grace())
	waited := time.Since(began)
	if waited < outageTime {
		return
	}
	c, until := &s.shared.hotRows.climate, began.Add(waited+min(2*waited, maxRecoveryTime))
	c.mu.Lock()
	defer c.mu.Unlock()
	if began.Sub(c.overloaded) > forgetTime && until.After(c.recoveredBy) { // an earlier overload will not drain
		c.recoveredBy = until
	}
}
