package lockclaim

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

// Most locks are a tenant's, whose account can use one database. So while no other claim touches a database, the arbiter
// delegates all its names to the node that asks, which then grants such locks with no message. Before the arbiter
// answers anybody who shares the database, it recalls the delegation, and the node states the claims that it has granted.

// rest is how long a node keeps a delegation that it does not use, and does without one that was refused or recalled.
const rest = 10 * time.Second

type delegation struct {
	registry *registry
	decided  chan struct{}
	active   context.Context // ends if it is refused, recalled or lost
	stop     context.CancelFunc
	lease    *Lease // set before decided is closed

	// These need the node's mutex.
	granted map[uint64]*Lease
	used    bool
}

// delegationFor returns the delegation under which a wish can be granted, or nil.
func (n *Node) delegationFor(ctx context.Context, w Wish) *delegation {
	if n.peers == nil || w.HomeClosed == nil || len(w.Scope.Databases) != 1 {
		return nil
	}
	database := w.Scope.Databases[0]
	n.mu.Lock()
	d := n.delegations[database]
	if d == nil {
		d = &delegation{registry: newRegistry(0, nil), decided: make(chan struct{}), granted: map[uint64]*Lease{}}
		d.active, d.stop = context.WithCancel(context.Background())
		n.delegations[database] = d
		go n.runDelegation(d, database, w.HomeClosed)
	}
	d.used = true
	n.mu.Unlock()
	select {
	case <-d.decided:
		if d.isInForce() {
			return d
		}
	case <-time.After(pollInterval):
	case <-ctx.Done():
	}
	return nil
}

func (d *delegation) isInForce() bool { return d.active.Err() == nil && isOfUse(d.lease.Until()) }

func (n *Node) runDelegation(d *delegation, database string, homeClosed <-chan struct{}) {
	defer func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.delegations, database)
	}()
	ctx, cancel := context.WithTimeout(context.Background(), 2*life)
	c := claim{ID: rand.Uint64(), Delegation: true, Scope: Scope{Databases: []string{database}}, Party: Party{Node: n.Self()}}
	d.lease, _ = n.take(ctx, Wish{Lost: d.stop}, c, time.Time{}) // if it fails, each session asks the arbiter, and gets its own error
	cancel()
	if d.lease == nil {
		d.stop()
	}
	close(d.decided)
	if d.lease != nil {
		recalled := n.awaitEnd(d, homeClosed)
		n.handBack(d)
		if !recalled {
			return
		}
	}
	select {
	case <-time.After(rest):
	case <-homeClosed:
	}
}

func (n *Node) awaitEnd(d *delegation, homeClosed <-chan struct{}) (recalled bool) {
	for inUse := true; inUse; {
		select {
		case <-d.active.Done():
			return true
		case <-homeClosed:
			return false
		case <-time.After(rest):
		}
		n.mu.Lock()
		inUse, d.used = d.used || len(d.granted) > 0, false
		n.mu.Unlock()
	}
	return false
}

// handBack ends a delegation, once each claim that was granted under it is known to the arbiter, has ended or has lapsed.
func (n *Node) handBack(d *delegation) {
	d.stop()
	n.mu.Lock()
	ids := slices.Collect(maps.Keys(d.granted))
	for id, l := range d.granted {
		l.under, n.leases[id] = nil, l // which is not nil, as it has the delegation's own
	}
	clear(d.granted)
	n.mu.Unlock()
	for some := range slices.Chunk(ids, claimsInRequest) {
		for len(n.renew(some)) > 0 {
			time.Sleep(renewalInterval)
		}
	}
	d.lease.End()
}

// take is a poll under the delegation. It is void if that ends first.
func (d *delegation) take(ctx context.Context, p poll, lost func()) (_ verdict, _ *Lease, void bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(d.active, cancel)()
	v, n := d.registry.take(ctx, p), d.lease.node
	n.mu.Lock()
	defer n.mu.Unlock()
	if ctx.Err() != nil || !d.isInForce() {
		d.registry.end(p.Claim.ID)
		return verdict{}, nil, true
	} else if v.Granted {
		l := n.newLease(p.Claim, d.lease.Until(), lost)
		l.under, d.granted[l.claim.ID] = d, l
	}
	return v, d.granted[p.Claim.ID], false
}

// recall tells the node that has a delegation to hand it back. If that node does not hear, the delegation lapses.
func (n *Node) recall(c claim) {
	if c.Party.Node == n.Self() {
		n.heedRecall(c.Scope.Databases[0])
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), life)
	defer cancel()
	n.send(ctx, c.Party.Node, request{Recall: c.Scope.Databases[0]})
}

func (n *Node) heedRecall(database string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if d := n.delegations[database]; d != nil {
		d.stop()
	}
}
