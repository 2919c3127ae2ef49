package session

import (
	"context"
	"crypto/rand"

	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// A change of names or accounts is committed by the owner of the system database, which it may reach after any delay.
// So that node takes the pin: see lockpins.go. It asks the node that runs the statement, which in turn pins each lock
// at its home. Those pins begin after the first node has asked, and so they outlast its use of them.

// statementLocks is the named locks that a session had when a statement began.
type statementLocks struct {
	here      *loan
	elsewhere []pinRequest
	origin    rpc.ID // who answers for a request that is Lent
	holder    uint32
	ended     func() bool // the session, whose statement may be slow to notice
}

// offerLocks lets the owner of the system database pin the session's named locks until end is called, if the request may need that.
func (s *Session) offerLocks(ctx context.Context, req *request) (_ context.Context, end func()) {
	l, e := s.locks, s.engine
	if !l.engine.clustered() || !l.holdsNamed() || !req.statement.Is(parse.CommitsItself) {
		return ctx, func() {}
	}
	locks := &statementLocks{here: l.newLoan(), origin: s.origin, holder: s.process.ID, ended: s.Ended}
	if len(l.global) > 0 {
		locks.elsewhere = append(locks.elsewhere, l.globalPinRequest())
	}
	if l.borrowed {
		locks.elsewhere = append(locks.elsewhere, pinRequest{Connection: s.process.ID, Lent: true})
	}
	offer := &system.NamedLocks{Node: string(e.cluster.Peers.Self()), Statement: rand.Text()}
	e.offers.Store(offer.Statement, locks)
	return system.WithNamedLocks(ctx, offer), func() { e.offers.Delete(offer.Statement) }
}

// pinForChange is the system.Pinner.
func (e *Engine) pinForChange(ctx context.Context, locks system.NamedLocks) (txn.Permit, error) {
	ctx, cancel := context.WithTimeout(ctx, system.StoreTimeout(ctx))
	defer cancel()
	p := new(pin)
	if err := p.take(ctx, e, rpc.ID(locks.Node), pinRequest{Statement: locks.Statement}); err != nil {
		return nil, err
	}
	return p, nil
}

// pinStatement pins all the locks of a statement that is running on this node.
func (e *Engine) pinStatement(ctx context.Context, statement string) (unpin func(), _ error) {
	offered, running := e.offers.Load(statement)
	if !running {
		return nil, errLockLost
	}
	locks := offered.(*statementLocks)
	unpinHere, err := e.pinLoan(ctx, locks.here, locks.holder)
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
		err = pins[i].take(ctx, e, locks.origin, locks.elsewhere[i])
	}
	_, running = e.offers.Load(statement)
	if err == nil && (!running || locks.ended()) { // those may be later grants of the same locks: see abandonWrite
		err = errLockLost
	}
	if err != nil {
		unpin()
		return nil, err
	}
	return unpin, nil
}
