package session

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

// lendLocks lets other nodes pin the locks that this one keeps for the session, until end is called.
func (s *Session) lendLocks() (end func()) {
	s.engine.loans.Store(s.process.ID, s.locks.newLoan())
	return func() { s.engine.loans.Delete(s.process.ID) }
}

func (l *lockSet) newLoan() *loan {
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
	locks            *lockSet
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

// pinLocks returns the permit for a commit, or nil if the session has no named lock.
func (s *Session) pinLocks(ctx context.Context) (txn.Permit, error) {
	l := s.locks
	if !l.holdsNamed() {
		return nil, nil
	}
	permit := &lockPermit{locks: l}
	take := func(p *pin, request pinRequest) error {
		return l.awaitStore(ctx, func(ctx context.Context) error { return p.take(ctx, s.engine, s.origin, request) })
	}
	var err error
	if len(l.global) > 0 && !l.keepsGlobal() {
		err = take(&permit.global, l.globalPinRequest())
	}
	if l.borrowed && err == nil {
		err = take(&permit.borrowed, pinRequest{Connection: s.process.ID, Lent: true})
	}
	if err == nil {
		err = s.process.Context().Err() // what it has pinned after it was killed may be a later grant: see abandonWrite
	}
	if errors.Is(err, errLockLost) {
		s.Kill() // which is the only way in which MySQL takes a named lock away
	}
	if err != nil {
		permit.Close()
		return nil, err
	}
	return permit, nil
}

func (l *lockSet) globalPinRequest() pinRequest {
	request := pinRequest{Connection: l.process.ID}
	for _, lock := range l.global {
		request.Locks = append(request.Locks, []byte(lock))
	}
	return request
}

// take asks the lender for a loan or for a statement's locks. For global locks it asks the owner of the system database, wherever that is.
func (p *pin) take(ctx context.Context, e *Engine, lender rpc.ID, request pinRequest) error {
	peers := e.cluster.Peers
	return peers.Chase(ctx, peers.Self(), func(at rpc.ID) (err error) {
		if len(request.Locks) == 0 {
			at = lender
		}
		p.until = clock.System{}.Now().Add(pinUse)
		if at == peers.Self() {
			p.unpin, err = e.pinHere(ctx, request)
		} else {
			p.unpin, err = e.pinAt(ctx, at, request)
		}
		if p.lapsed() {
			p.Close()
			return fmt.Errorf("%w: %w", rpc.ErrNotSent, errPinLapsed) // so that it asks again
		}
		return err
	})
}

// findLocks returns a *base.Elsewhere if global locks are wanted, and this node is not their home.
func (e *Engine) findLocks(ctx context.Context, request pinRequest) (*loan, error) {
	if request.Lent {
		lent, ok := e.loans.Load(request.Connection)
		if !ok {
			return nil, errLockLost
		}
		return lent.(*loan), nil
	}
	home, err := e.catalog.OpenSystem(ctx)
	if err != nil {
		return nil, err
	}
	names := make([]namedlock.Name, len(request.Locks))
	for i, lock := range request.Locks {
		names[i].Lock = string(lock)
	}
	return &loan{names: names, homes: []*txn.Manager{home}}, nil
}

func (e *Engine) pinHere(ctx context.Context, request pinRequest) (unpin func(), _ error) {
	if request.Statement != "" {
		return e.pinStatement(ctx, request.Statement)
	}
	locks, err := e.findLocks(ctx, request)
	if err != nil {
		return nil, err
	}
	return e.pinLoan(ctx, locks, request.Connection)
}

func (e *Engine) pinLoan(ctx context.Context, locks *loan, connection uint32) (unpin func(), _ error) {
	unpinNames, held := e.namedLocks.Pin(locks.names, connection)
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
	return unpin, nil
}

func (e *Engine) pinAt(ctx context.Context, home rpc.ID, request pinRequest) (unpin func(), _ error) {
	stream, err := e.cluster.Peers.Open(ctx, home, pinService)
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

func (e *Engine) servePin(ctx context.Context, stream *rpc.Stream) {
	var request pinRequest
	if stream.ReceiveJSON(&request) != nil {
		return
	}
	unpin, err := e.pinHere(ctx, request)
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
