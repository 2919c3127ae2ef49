package lockset

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/sql/lockclaim"
	"github.com/varvedb/varve/internal/sql/namedlock"
	"github.com/varvedb/varve/internal/txn"
)

// A global lock is kept by the owner of the system database, and the write that it guards may run on another node. If
// that node is cut off or paused, it does not hear that the session has ended and the lock has passed on. So each commit
// first pins the session's global locks at their home. A pin is a lease: the home grants the locks to nobody else until
// the committing node says that it has appended the commit, or until pinLife has passed. That node counts from before
// it asked, and appends nothing once the time is up. The next holder's reads wait for a commit that has been appended.
//
// The same goes for a lock in a database of the client's own node. That node lends it to each statement that it
// forwards, and a commit pins the loan.

const (
	pinService = "pin-locks/1"
	// pinLife is less than db.Grace, so a pin also ends before the home's successor grants any lock.
	pinLife = 2 * time.Second
	// pinUse is how long the committing node relies on a pin, which allows for a clock that runs a tenth slow.
	pinUse = pinLife * 9 / 10
)

var (
	errLockLost  = errors.New("the session has lost a named lock")
	errPinLapsed = errors.New("the session's named locks were not confirmed in time")
)

type pinRequest struct {
	Connection uint32
	Locks      [][]byte // a name need not be UTF-8
	Lent       bool     `json:",omitempty"` // it asks for the connection's loan instead.
	Statement  string   `json:",omitempty"` // it asks for the locks that the other node has offered: see changepins.go
}

type pinReply struct {
	Pinned, Lost bool
	Elsewhere    *base.Elsewhere `json:",omitempty"`
}

// loan is some named locks on this node, and their homes.
type loan struct {
	names []namedlock.Name
	homes []*txn.Manager
}

// Lend lets other nodes pin the locks that this one keeps for the session, until end is called.
func (l *Set) Lend() (end func()) {
	l.node.loans.Store(l.cfg.Process.ID, l.newLoan())
	return func() { l.node.loans.Delete(l.cfg.Process.ID) }
}

func (l *Set) newLoan() *loan {
	// A global lock is pinned by its name, as the statement may release it.
	lent := &loan{names: slices.DeleteFunc(l.named.Names(), func(name namedlock.Name) bool { return name.Database == "" })}
	for database, watch := range l.namedWatches {
		if database != "" {
			lent.homes = append(lent.homes, watch.home)
		}
	}
	return lent
}

// pin is a lease on the locks that one node keeps. The zero pin has none. It implements txn.Permit.
type pin struct {
	unpin func()
	until clock.Instant
}

func (p *pin) lapsed() bool { return p.unpin != nil && clock.System{}.Now() >= p.until }

func (p *pin) Check() error {
	if p.lapsed() {
		return errPinLapsed
	}
	return nil
}

func (p *pin) Close() {
	if p.unpin != nil {
		p.unpin()
		p.unpin = nil
	}
}

// lockPermit implements txn.Permit. It holds while the session is sure of all its locks.
type lockPermit struct {
	locks            *Set
	global, borrowed pin
}

func (p *lockPermit) Check() error {
	if p.locks.lost() {
		return errLockLost
	}
	return cmp.Or(p.global.Check(), p.borrowed.Check())
}

func (p *lockPermit) Close() {
	p.global.Close()
	p.borrowed.Close()
}

// Pin returns the permit for a commit, or nil if the session has no named lock.
func (l *Set) Pin(ctx context.Context) (txn.Permit, error) {
	if !l.holdsNamed() {
		return nil, nil
	}
	permit := &lockPermit{locks: l}
	take := func(p *pin, request pinRequest) error {
		return l.awaitStore(ctx, func(ctx context.Context) error { return p.take(ctx, l.node, l.cfg.Origin, request) })
	}
	var err error
	if len(l.global) > 0 && !l.KeepsGlobal() {
		err = take(&permit.global, l.globalPinRequest())
	}
	if l.Borrowed && err == nil {
		err = take(&permit.borrowed, pinRequest{Connection: l.cfg.Process.ID, Lent: true})
	}
	if err == nil {
		err = l.cfg.Process.Context().Err() // what it has pinned after it was killed may be a later grant: see abandonWrite in package session
	}
	if errors.Is(err, errLockLost) {
		l.cfg.Process.Kill() // which is the only way in which MySQL takes a named lock away
	}
	if err != nil {
		permit.Close()
		return nil, err
	}
	return permit, nil
}

// confirmHeld asks the homes of the session's named locks whether it still has them.
func (l *Set) confirmHeld(ctx context.Context) error {
	permit, err := l.Pin(ctx)
	if permit == nil {
		return err
	}
	defer permit.Close()
	return permit.Check()
}

// Guards returns the session's named locks, for a commit to note.
func (l *Set) Guards() (guards txn.Guards) {
	if !l.holdsNamed() {
		return 0
	} else if l.Borrowed {
		return txn.AnyGuard
	}
	for _, name := range l.named.Names() {
		guards |= txn.GuardOf(name.Lock)
	}
	for _, lock := range l.global {
		guards |= txn.GuardOf(lockclaim.Fold(lock))
	}
	return guards
}

func (l *Set) globalPinRequest() pinRequest {
	request := pinRequest{Connection: l.cfg.Process.ID}
	for _, lock := range l.global {
		request.Locks = append(request.Locks, []byte(lock))
	}
	return request
}

// take asks the lender for a loan or for a statement's locks. For global locks it asks the owner of the system database, wherever that is.
func (p *pin) take(ctx context.Context, n *Node, lender rpc.ID, request pinRequest) error {
	peers := n.Peers
	return peers.Chase(ctx, peers.Self(), func(at rpc.ID) (err error) {
		if len(request.Locks) == 0 {
			at = lender
		}
		p.until = clock.System{}.Now().Add(pinUse)
		if at == peers.Self() {
			p.unpin, err = n.pinHere(ctx, request)
		} else {
			p.unpin, err = n.pinAt(ctx, at, request)
		}
		if p.lapsed() {
			p.Close()
			return fmt.Errorf("%w: %w", rpc.ErrNotSent, errPinLapsed) // so that it asks again
		}
		return err
	})
}

// findLocks returns a *base.Elsewhere if global locks are wanted, and this node is not their home.
func (n *Node) findLocks(ctx context.Context, request pinRequest) (*loan, error) {
	if request.Lent {
		lent, ok := n.loans.Load(request.Connection)
		if !ok {
			return nil, errLockLost
		}
		return lent.(*loan), nil
	}
	home, err := n.Catalog.OpenSystem(ctx)
	if err != nil {
		return nil, err
	}
	names := make([]namedlock.Name, len(request.Locks))
	for i, lock := range request.Locks {
		names[i] = namedlock.Name{Lock: lockclaim.Fold(string(lock)), Connection: request.Connection}
	}
	return &loan{names: names, homes: []*txn.Manager{home}}, nil
}

func (n *Node) pinHere(ctx context.Context, request pinRequest) (unpin func(), _ error) {
	if request.Statement != "" {
		return n.pinStatement(ctx, request.Statement)
	}
	locks, err := n.findLocks(ctx, request)
	if err != nil {
		return nil, err
	}
	return n.pinLoan(ctx, locks, request.Connection)
}

func (n *Node) pinLoan(ctx context.Context, locks *loan, connection uint32) (unpin func(), _ error) {
	unpinNames, held := n.Table.Pin(locks.names, connection)
	if !held {
		return nil, errLockLost
	}
	for _, home := range locks.homes {
		home.DB().AddHolder() // a planned move waits for it, or has the next owner wait
	}
	unpin = func() {
		unpinNames()
		for _, home := range locks.homes {
			home.DB().RemoveHolder()
		}
	}
	for _, home := range locks.homes {
		if err := home.DB().Confirm(ctx, 0); err != nil {
			unpin()
			return nil, fmt.Errorf("%w: %v", rpc.ErrNotSent, err)
		}
	}
	if n.Table.LeasedUntil(locks.names).Sub(clock.System{}.Now()) < pinLife {
		unpin()
		return nil, fmt.Errorf("%w: %w", rpc.ErrNotSent, errPinLapsed)
	}
	return unpin, nil
}

func (n *Node) pinAt(ctx context.Context, home rpc.ID, request pinRequest) (unpin func(), _ error) {
	stream, err := n.Peers.Open(ctx, home, pinService)
	if err != nil {
		return nil, fmt.Errorf("%w: %v", rpc.ErrNotSent, err)
	}
	defer context.AfterFunc(ctx, stream.Close)()
	var reply pinReply
	if err = stream.SendJSON(request); err == nil {
		err = stream.ReceiveJSON(&reply)
	}
	if err == nil && reply.Pinned && ctx.Err() == nil {
		// It waits for the home's answer, or a RELEASE_LOCK after the commit might leave the lock pinned for a moment.
		return func() {
			stream.Send(append(stream.Frame(), 0))
			defer time.AfterFunc(pinLife, stream.Close).Stop()
			stream.Receive() // which returns when the home has hung up
			stream.Close()
		}, nil
	}
	stream.Close()
	switch {
	case reply.Lost:
		return nil, errLockLost
	case reply.Elsewhere != nil:
		return nil, reply.Elsewhere
	}
	return nil, fmt.Errorf("%w: node %s did not confirm the session's named locks", rpc.ErrNotSent, home.Address())
}

func (n *Node) servePin(ctx context.Context, stream *rpc.Stream) {
	var request pinRequest
	if stream.ReceiveJSON(&request) != nil {
		return
	}
	unpin, err := n.pinHere(ctx, request)
	reply := pinReply{Pinned: err == nil, Lost: errors.Is(err, errLockLost)}
	errors.As(err, &reply.Elsewhere)
	stream.SendJSON(reply)
	if err != nil {
		return
	}
	unpin = sync.OnceFunc(unpin)
	time.AfterFunc(pinLife, func() {
		unpin()
		stream.Close()
	})
	// Only the other node's word ends a pin early. It may be about to append even though the stream has failed.
	if _, err := stream.Receive(); err == nil {
		unpin()
	}
}
