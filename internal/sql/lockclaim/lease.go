package lockclaim

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db"
)

const (
	reliance        = db.Grace           // how long a node relies on a claim
	life            = reliance * 11 / 10 // how long the arbiter keeps it, which allows for a clock that runs a tenth slow
	renewalInterval = 250 * time.Millisecond
	claimsInRequest = 256
)

// now counts the time for which the machine is suspended. The tests replace it with one that follows virtual time.
var now = clock.System{}.Now

// Lease is a claim that has been granted. Its node renews it until End.
type Lease struct {
	node  *Node
	claim claim
	until atomic.Int64
	lapse *time.Timer // nil outside a cluster
	under *delegation // nil if the arbiter is to know of it; needs the node's mutex
}

// Until returns a moment before which no rival is granted the name.
func (l *Lease) Until() clock.Instant { return clock.Instant(l.until.Load()) }

// End returns once a rival can have the name, or the claim has lapsed.
func (l *Lease) End() {
	n := l.node
	n.mu.Lock()
	d := l.under
	delete(n.leases, l.claim.ID)
	if d != nil {
		delete(d.granted, l.claim.ID)
	}
	if l.lapse != nil {
		l.lapse.Stop()
	}
	n.mu.Unlock()
	if d != nil {
		d.registry.end(l.claim.ID)
	} else {
		n.end(min(reliance, l.Until().Sub(now())), l.claim.ID)
	}
}

// isOfUse reports whether a new lease would leave time to renew it.
func isOfUse(until clock.Instant) bool { return until.Sub(now()) > reliance/2 }

func (n *Node) newLease(c claim, until clock.Instant, lost func()) *Lease {
	l := &Lease{node: n, claim: c}
	if n.peers == nil {
		until = math.MaxInt64
	} else {
		l.lapse = time.AfterFunc(until.Sub(now()), lost)
	}
	l.until.Store(int64(until))
	return l
}

// keep has a lease renewed.
func (n *Node) keep(l *Lease) *Lease {
	if n.peers == nil {
		return l
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.leases == nil {
		n.leases = map[uint64]*Lease{}
		go n.keepLeases()
	}
	n.leases[l.claim.ID] = l
	return l
}

// keepLeases runs while the node has any. No renewal waits for the one before, which may have gone to a paused node.
func (n *Node) keepLeases() {
	for range time.Tick(renewalInterval) {
		n.mu.Lock()
		ids := slices.Collect(maps.Keys(n.leases))
		if len(ids) == 0 {
			n.leases = nil
			n.mu.Unlock()
			return
		}
		n.mu.Unlock()
		for some := range slices.Chunk(ids, claimsInRequest) {
			go n.renew(some)
		}
	}
}

// renew returns those of some claims that are still relied on, and that the arbiter has not confirmed.
func (n *Node) renew(ids []uint64) (unconfirmed []claim) {
	ctx, cancel := context.WithTimeout(context.Background(), reliance)
	defer cancel()
	asked := now()
	answer, err := n.call(ctx, request{Renew: ids})
	if err != nil {
		return n.reliedOn(ids, nil)
	}
	n.prolong(answer.Kept, asked)
	unknown := n.reliedOn(ids, answer.Kept)
	if len(unknown) == 0 {
		return nil
	}
	restated, err := n.call(ctx, request{Restate: unknown})
	if err != nil {
		return unknown
	}
	if ended := n.prolong(restated.Kept, asked); len(ended) > 0 { // their ends may have overtaken the request
		n.abandon(ended...)
	}
	return n.reliedOn(ids, append(answer.Kept, restated.Kept...))
}

// prolong takes in a renewal, and returns those of its claims that have ended.
// One that has lapsed stays so, since a rival may have come and gone.
func (n *Node) prolong(ids []uint64, asked clock.Instant) (ended []uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	until := asked.Add(reliance)
	for _, id := range ids {
		if l := n.leases[id]; l == nil {
			ended = append(ended, id)
		} else {
			l.prolong(until)
		}
	}
	for _, d := range n.delegations {
		for _, l := range d.granted {
			l.prolong(d.lease.Until())
		}
	}
	return ended
}

func (l *Lease) prolong(until clock.Instant) {
	if now() < l.Until() && l.Until() < until {
		l.until.Store(int64(until))
		l.lapse.Reset(until.Sub(now()))
	}
}

func (n *Node) reliedOn(ids, except []uint64) (claims []claim) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, id := range ids {
		if l := n.leases[id]; l != nil && now() < l.Until() && !slices.Contains(except, id) {
			claims = append(claims, l.claim)
		}
	}
	return claims
}
