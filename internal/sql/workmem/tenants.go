package workmem

import (
	"cmp"
	"context"
	"time"

	"github.com/varvedb/varve/internal/base/ticket"
)

// A tenant may spread its memory over any number of sessions. So the tenant that has least is served first, and the one that has most pays.
// Within a tenant, the oldest transaction is served first.

// Tenant is whom an Account works for. Tenants are compared by all that their users have, and then by their databases.
type Tenant struct{ User, Database string }

// totals adds up bytes by tenant.
type totals struct {
	byUser   map[string]int64
	byTenant map[Tenant]int64
}

func newTotals() totals { return totals{map[string]int64{}, map[Tenant]int64{}} }

func (t totals) add(to Tenant, bytes int64) {
	addTo(t.byUser, to.User, bytes)
	addTo(t.byTenant, to, bytes)
}

func addTo[K comparable](sums map[K]int64, key K, bytes int64) {
	sums[key] += bytes
	if sums[key] == 0 {
		delete(sums, key)
	}
}

func (t totals) compare(a, b Tenant) int {
	return cmp.Or(cmp.Compare(t.byUser[a.User], t.byUser[b.User]), cmp.Compare(t.byTenant[a], t.byTenant[b]))
}

// WorkFor says whose the account is from now on. After that it must be closed, and not copied.
func (a *Account) WorkFor(tenant Tenant) {
	if tenant == a.tenant {
		return
	}
	p := a.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	p.charged.add(a.tenant, -a.charged.Load())
	p.charged.add(tenant, a.charged.Load())
	a.tenant, p.members[a] = tenant, false
}

// waiter is a request for which there was no room.
type waiter struct {
	account *Account
	bytes   int64
	arrival uint64
	served  chan struct{}
}

// chargeIfFree never waits, and leaves so many bytes spare.
func (a *Account) chargeIfFree(bytes, spare int64) error {
	p := a.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if first := p.firstWaiterLocked(); p.used+bytes+spare > p.bytes || first != nil && p.charged.compare(first.account.tenant, a.tenant) <= 0 {
		return ErrExhausted
	}
	p.chargeLocked(a, bytes)
	return nil
}

// chargeInTurn reports false if ctx ended first.
func (a *Account) chargeInTurn(ctx context.Context, bytes int64) bool {
	p := a.pool
	p.mu.Lock()
	p.arrivals++
	w := &waiter{a, bytes, p.arrivals, make(chan struct{})}
	if p.queues[a.tenant] == nil {
		p.queues[a.tenant] = new(ticket.Queue[*waiter])
	}
	p.queues[a.tenant].Join(a.bearer.Ticket(), w)
	p.serveLocked()
	p.mu.Unlock()
	select {
	case <-w.served:
		return true
	case <-ctx.Done():
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	defer p.serveLocked()
	return !p.dequeueLocked(w)
}

func (p *Pool) dequeueLocked(w *waiter) (found bool) {
	tenant := w.account.tenant
	queue := p.queues[tenant]
	if queue == nil || !queue.Leave(w) {
		return false
	}
	if queue.Len() == 0 {
		delete(p.queues, tenant)
	}
	return true
}

func (p *Pool) firstWaiterLocked() (first *waiter) {
	for tenant, queue := range p.queues {
		if first == nil || cmp.Or(p.charged.compare(tenant, first.account.tenant), cmp.Compare(queue.At(0).arrival, first.arrival)) < 0 {
			first = queue.At(0)
		}
	}
	return first
}

// serveLocked lets nobody pass the first waiter, or a large request would starve.
func (p *Pool) serveLocked() {
	for w := p.firstWaiterLocked(); w != nil && p.used+w.bytes <= p.bytes; w = p.firstWaiterLocked() {
		p.dequeueLocked(w)
		p.chargeLocked(w.account, w.bytes)
		close(w.served)
	}
}

func (p *Pool) chargeLocked(a *Account, bytes int64) {
	p.used += bytes
	p.charged.add(a.tenant, bytes)
	switch a.charged.Add(bytes) {
	case 0:
		delete(p.accounts, a)
	case bytes:
		p.accounts[a] = time.Time{}
	}
}

// isModest reports whether the account's tenant, with so many bytes more, would still have only a small part of the budget.
func (a *Account) isModest(bytes int64) bool {
	p := a.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.charged.byTenant[a.tenant]+bytes <= p.bytes/smallPart
}
