package rpc

import (
	"context"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
)

const (
	// stopRelayingLimit is the least that requests get to finish when their relay stops, and how long an interrupted one has to be answered.
	stopRelayingLimit = 5 * time.Second
	requestPoll       = 20 * time.Millisecond
)

// finishRelayed is answered when the callee has no request under way through the caller, which cannot
// tell that from the bytes that it copies. The argument is how long requests may run before they are interrupted.
const finishRelayed Method[time.Duration, struct{}] = "relay.finish/1"

// request is one that this node has sent through a relay, and that has not been answered.
type request struct {
	via       ID
	interrupt func() // nil if it cannot be interrupted
}

// StopRelaying precedes Close, which would cut off the commits that pass through this node. It tells their ends, by its
// heartbeats, to send no more, and waits for those under way. Statements that outlast its patience are interrupted.
// It takes new connections meanwhile, or the ends would find each other down, and hang up.
func (n *Network) StopRelaying(patience time.Duration) {
	n.leaving.Store(true)
	patience = max(patience, stopRelayingLimit)
	ctx, cancel := context.WithTimeout(n.closed, patience+stopRelayingLimit)
	defer cancel()
	var calls sync.WaitGroup
	asked := map[ID]bool{}
	for c := range n.relayed.Range {
		if peer := c.(*Conn).Peer; !asked[peer] {
			asked[peer] = true
			calls.Go(func() { finishRelayed.Call(ctx, n, peer, patience) })
		}
	}
	calls.Wait()
	n.finish(relayService, stopRelayingLimit) // for peers that could not be asked
}

// Awaiting notes that a request is under way on a stream, until done is called. If the stream's
// relay is stopping and can wait no longer, interrupt is called in a goroutine of its own.
func (n *Network) Awaiting(s *Stream, interrupt func()) (done func()) {
	return n.awaiting(s.muxConn.conn, interrupt)
}

func (n *Network) awaiting(c *Conn, interrupt func()) (done func()) {
	if c.via == "" {
		return func() {}
	}
	r := &request{c.via, interrupt}
	n.requests.Store(r, nil)
	return func() { n.requests.Delete(r) }
}

func (n *Network) finishRequests(ctx context.Context, relay ID, patience time.Duration) (struct{}, error) {
	n.watch(relay).leaving.Store(true) // its next heartbeat would say so too late
	interrupted := map[*request]bool{}
	for began, busy := time.Now(), true; busy && clock.Sleep(ctx, requestPoll) == nil; {
		busy = false
		for key := range n.requests.Range {
			r := key.(*request)
			if r.via != relay {
				continue
			}
			busy = true
			if r.interrupt != nil && !interrupted[r] && time.Since(began) > patience {
				interrupted[r] = true
				go r.interrupt()
			}
		}
	}
	return struct{}{}, ctx.Err()
}
