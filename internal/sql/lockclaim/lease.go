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

func now() clock.Instant { return clock.System{}.Now() }

// Lease is a claim that has been granted. Its node renews it until End.
type Lease struct {
	node  *Node
	claim claim
	until atomic.Int64
	lapse *time.Timer // nil outside a cluster
}

// Until returns a moment before which no rival is granted the name.
func (l *Lease) Until() clock.Instant { return clock.Instant(l.until.Load()) }

// End returns once a rival can have the name, or the claim has lapsed.
func (l *Lease) End() {
	n := l.node
	if l.lapse != nil {
		n.mu.Lock()
		delete(n.leases, l.claim.ID)
		l.lapse.Stop()
		n.mu.Unlock()
	}
	n.end(min(reliance, l.Until().Sub(now())), l.claim.ID)
}

func (n *Node) keep(c claim, until clock.Instant, lost func()) *Lease {
	l := &Lease{node: n, claim: c}
	if n.peers == nil {
		l.until.Store(math.MaxInt64)
		return l
	}
	l.until.Store(int64(until))
	l.lapse = time.AfterFunc(until.Sub(now()), lost)
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.leases == nil {
		n.leases = map[uint64]*Lease{}
		go n.keepLeases()
	}
	n.leases[c.ID] = l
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

func (n *Node) renew(ids []uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), reliance)
	defer cancel()
	asked := now()
	answer, err := n.call(ctx, request{Renew: ids})
	if err != nil {
		return
	}
	n.prolong(answer.Kept, asked)
	unknown := n.unrenewed(ids, asked)
	if len(unknown) == 0 {
		return
	}
	if answer, err = n.call(ctx, request{Restate: unknown}); err != nil {
		return
	}
	if ended := n.prolong(answer.Kept, asked); len(ended) > 0 { // their ends may have overtaken the request
		n.abandon(ended...)
	}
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
		} else if l.lapsesBefore(until) {
			l.until.Store(int64(until))
			l.lapse.Reset(until.Sub(now()))
		}
	}
	return ended
}

func (n *Node) unrenewed(ids []uint64, asked clock.Instant) (claims []claim) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, id := range ids {
		if l := n.leases[id]; l != nil && l.lapsesBefore(asked.Add(reliance)) {
			claims = append(claims, l.claim)
		}
	}
	return claims
}

// lapsesBefore is false of a lease that has lapsed already.
func (l *Lease) lapsesBefore(moment clock.Instant) bool {
	return now() < l.Until() && l.Until() < moment
}
