package lockset

import (
	"context"
	"crypto/rand"

	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// A change of names or accounts is committed by the owner of the system database, which it may reach after any delay.
// So that node takes the pin: see pins.go. It asks the node that runs the statement, which in turn pins each lock
// at its home. Those pins begin after the first node has asked, and so they outlast its use of them.

// statementLocks is the named locks that a session had when a statement began.
type statementLocks struct {
	here      *loan
	elsewhere []pinRequest
	origin    rpc.ID // who answers for a request that is Lent
	holder    uint32
	ended     func() bool // the session, whose statement may be slow to notice
}

// Offer lets the owner of the system database pin the session's named locks until end is called.
func (l *Set) Offer(ctx context.Context) (_ context.Context, end func()) {
	n := l.node
	if !l.node.clustered() || !l.holdsNamed() {
		return ctx, func() {}
	}
	locks := &statementLocks{here: l.newLoan(), origin: l.cfg.Origin, holder: l.cfg.Process.ID, ended: func() bool { return l.cfg.Process.Context().Err() != nil }}
	if len(l.global) > 0 {
		locks.elsewhere = append(locks.elsewhere, l.globalPinRequest())
	}
	if l.Borrowed {
		locks.elsewhere = append(locks.elsewhere, pinRequest{Connection: l.cfg.Process.ID, Lent: true})
	}
	offer := &system.NamedLocks{Node: string(n.Peers.Self()), Statement: rand.Text()}
	n.offers.Store(offer.Statement, locks)
	return system.WithNamedLocks(ctx, offer), func() { n.offers.Delete(offer.Statement) }
}

// pinForChange is the system.Pinner.
func (n *Node) pinForChange(ctx context.Context, locks system.NamedLocks) (txn.Permit, error) {
	ctx, cancel := context.WithTimeout(ctx, system.StoreTimeout(ctx))
	defer cancel()
	p := new(pin)
	if err := p.take(ctx, n, rpc.ID(locks.Node), pinRequest{Statement: locks.Statement}); err != nil {
		return nil, err
	}
	return p, nil
}

// pinStatement pins all the locks of a statement that is running on this node.
func (n *Node) pinStatement(ctx context.Context, statement string) (unpin func(), _ error) {
	offered, running := n.offers.Load(statement)
	if !running {
		return nil, errLockLost
	}
	locks := offered.(*statementLocks)
	unpinHere, err := n.pinLoan(ctx, locks.here, locks.holder)
	if err != nil {
		return nil, err
	}
	pins := make([]pin, len(locks.elsewhere))
	unpin = func() {
		unpinHere()
		for i := range pins {
			pins[i].Close()
		}
	}
	for i := 0; i < len(pins) && err == nil; i++ {
		err = pins[i].take(ctx, n, locks.origin, locks.elsewhere[i])
	}
	_, running = n.offers.Load(statement)
	if err == nil && (!running || locks.ended()) { // those may be later grants of the same locks: see abandonWrite in package session
		err = errLockLost
	}
	if err != nil {
		unpin()
		return nil, err
	}
	return unpin, nil
}
