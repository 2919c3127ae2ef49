package lockclaim

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/txn/lock"
)

// A session that waits asks again this often. The end of a rival's claim wakes it at once.
const (
	pollInterval  = time.Second
	probeInterval = 100 * time.Millisecond
)

// ErrDeadlock says that a claim would never be granted.
var ErrDeadlock = errors.New("the name's holder waits for this session")

// Node makes the claims of one node's sessions, and is at times the arbiter. The zero Node is outside any cluster.
type Node struct {
	peers *rpc.Network
	open  func(context.Context) (Seat, error)

	mu          sync.Mutex
	seat        Seat
	registry    *registry
	leases      map[uint64]*Lease      // nil unless keepLeases is running
	delegations map[string]*delegation // by database
}

// Wish is a session's interest in a name.
type Wish struct {
	Lock    string
	Scope   Scope
	Session lock.Label
	// Patience bounds each wait for the arbiter's store, unless it is zero.
	Patience time.Duration
	// Probe is nil unless the session has rows or tables. It is told whom the session
	// waits for, and returns those of some connections that wait for the session.
	Probe func(rival Party, connections []uint32) []uint32
	// HomeClosed is closed when the lock's database leaves this node. It is nil for a lock that has none.
	HomeClosed <-chan struct{}
	// Lost is called if the claim lapses.
	Lost func()
}

// Self is the Node of this node's parties.
func (n *Node) Self() rpc.ID {
	if n.peers == nil {
		return ""
	}
	return n.peers.Self()
}

func (n *Node) newClaim(w Wish) claim {
	return claim{ID: rand.Uint64(), Lock: []byte(w.Lock), Scope: w.Scope, Party: Party{n.Self(), w.Session}}
}

func (n *Node) callFor(ctx context.Context, w Wish, req request) (reply, error) {
	if w.Patience > 0 && n.peers != nil {
		req.Patience = w.Patience
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, life+pollInterval+w.Patience)
		defer cancel()
	}
	return n.call(ctx, req)
}

// Holder returns another connection that has the name, if there is one.
func (n *Node) Holder(ctx context.Context, w Wish) (connection uint32, held bool, _ error) {
	c := n.newClaim(w)
	if d := n.delegationFor(ctx, w); d != nil {
		rival := d.registry.holder(ctx, c)
		if d.isInForce() {
			return rival.Label.Connection(), rival != Party{}, nil
		}
	}
	answer, err := n.callFor(ctx, w, request{Ask: &c})
	return answer.Rival.Label.Connection(), err == nil && answer.Rival != Party{}, err
}

// Take returns nil if a rival still has the name at the deadline.
func (n *Node) Take(ctx context.Context, w Wish, deadline time.Time) (*Lease, error) {
	return n.take(ctx, w, n.newClaim(w), deadline)
}

func (n *Node) take(ctx context.Context, w Wish, c claim, deadline time.Time) (*Lease, error) {
	p, interval := poll{Claim: c, Probes: w.Probe != nil}, pollInterval
	if p.Probes {
		interval = probeInterval
	}
	d := n.delegationFor(ctx, w)
	for {
		p.Wait = max(0, min(interval, time.Until(deadline)))
		p.Last = p.Wait == 0
		var v verdict
		var l *Lease
		var err error
		void := true
		if d != nil {
			v, l, void = d.take(ctx, p, w.Lost)
		}
		if void {
			d = nil
			v, l, err = n.pollArbiter(ctx, w, p)
		}
		switch {
		case v.Deadlock:
			return nil, ErrDeadlock
		case l != nil || err != nil || p.Last:
			return l, err
		case p.Probes:
			p.HoldsUp = w.Probe(v.Rival, v.Awaited)
		}
	}
}

func (n *Node) pollArbiter(ctx context.Context, w Wish, p poll) (verdict, *Lease, error) {
	for began := now(); ; {
		asked := now()
		answer, err := n.callFor(ctx, w, request{Take: &p})
		until := asked.Add(answer.Waited*9/10 + reliance)
		if err == nil && answer.Granted && !isOfUse(until) && w.Patience > 0 && now().Sub(began) > w.Patience {
			err = errTimedOut
		}
		switch {
		case err != nil:
			n.abandon(p.Claim.ID)
			return verdict{}, nil, err
		case !answer.Granted:
			return answer.verdict, nil, nil
		case isOfUse(until):
			return answer.verdict, n.keep(n.newLease(p.Claim, until, w.Lost)), nil
		}
	}
}

// abandon ends claims that nobody relies on. If the arbiter is slow to hear of it, they lapse.
func (n *Node) abandon(ids ...uint64) { n.end(pollInterval, ids...) }

func (n *Node) end(limit time.Duration, ids ...uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	n.call(ctx, request{End: ids})
}
