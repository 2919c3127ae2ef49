package lockclaim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

const service = "lock-claims/1"

var errTimedOut = fmt.Errorf("%w: %w", base.ErrNoLease, context.DeadlineExceeded)

// request is all that a node can say to the arbiter. It is safe to repeat.
type request struct {
	Take    *poll    `json:",omitempty"`
	Ask     *claim   `json:",omitempty"`
	Renew   []uint64 `json:",omitempty"`
	Restate []claim  `json:",omitempty"`
	End     []uint64 `json:",omitempty"`
	// Patience bounds the wait for the arbiter's store, unless it is zero.
	Patience time.Duration `json:",omitempty"`
	// Recall goes the other way, and names a database that is delegated.
	Recall string `json:",omitempty"`
}

type reply struct {
	verdict
	Kept []uint64 `json:",omitempty"`
	// Waited is how long the arbiter had the request before it granted the claim.
	Waited time.Duration `json:",omitempty"`

	TimedOut  bool            `json:",omitempty"` // the store, so the rest is void
	Elsewhere *base.Elsewhere `json:",omitempty"`
	Error     string          `json:",omitempty"`
}

// Seat is the system database, on the node that owns it.
type Seat interface {
	holderCount
	Err() error
	AwaitGrace(context.Context) error
	Confirm(context.Context, base.Seq) error
}

// Join makes the node one of a cluster. open returns the system database, or a *base.Elsewhere.
func (n *Node) Join(peers *rpc.Network, open func(context.Context) (Seat, error)) {
	n.peers, n.open = peers, open
	n.delegations = map[string]*delegation{}
	peers.HandleStreams(service, func(ctx context.Context, stream *rpc.Stream) {
		var req request
		if stream.ReceiveJSON(&req) != nil {
			return
		} else if req.Recall != "" {
			n.heedRecall(req.Recall)
			return
		}
		answer, err := n.arbitrate(ctx, req)
		if err != nil {
			answer = reply{Error: err.Error()}
			errors.As(err, &answer.Elsewhere)
		}
		stream.SendJSON(answer)
	})
}

// call sends a request to the arbiter, wherever that is.
func (n *Node) call(ctx context.Context, req request) (answer reply, err error) {
	if n.peers == nil {
		return n.registryOf(nil).answer(ctx, req), ctx.Err()
	}
	err = n.peers.Chase(ctx, n.peers.Self(), func(at rpc.ID) (err error) {
		if at == n.peers.Self() {
			answer, err = n.arbitrate(ctx, req)
		} else {
			answer, err = n.send(ctx, at, req)
		}
		if _, moved := errors.AsType[*base.Elsewhere](err); err != nil && !moved {
			return fmt.Errorf("%w: %v", rpc.ErrNotSent, err)
		}
		return err
	})
	if err == nil && answer.TimedOut {
		err = errTimedOut
	}
	return answer, err
}

func (n *Node) send(ctx context.Context, to rpc.ID, req request) (answer reply, _ error) {
	stream, err := n.peers.Open(ctx, to, service)
	if err != nil {
		return answer, err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, stream.Close)()
	if err = stream.SendJSON(req); err == nil {
		err = stream.ReceiveJSON(&answer)
	}
	switch {
	case answer.Elsewhere != nil:
		return answer, answer.Elsewhere
	case answer.Error != "":
		return answer, errors.New(answer.Error)
	}
	return answer, err
}

// arbitrate answers a request if this node owns the system database.
func (n *Node) arbitrate(ctx context.Context, req request) (reply, error) {
	began := time.Now()
	seat, err := n.open(ctx)
	if err == nil && (req.Take != nil || req.Ask != nil) {
		err = seat.AwaitGrace(ctx)
	}
	if err != nil {
		return reply{}, err
	}
	answer := n.registryOf(seat).answer(ctx, req)
	answer.Waited = time.Since(began)
	if len(req.End) > 0 {
		return answer, nil
	}
	patient, cancel := context.WithTimeout(ctx, cmp.Or(req.Patience, math.MaxInt64))
	defer cancel()
	err = cmp.Or(seat.Confirm(patient, 0), ctx.Err()) // so no successor's grace period has begun
	if err != nil && errors.Is(patient.Err(), context.DeadlineExceeded) {
		return reply{TimedOut: true}, nil
	}
	return answer, err
}

// registryOf returns the claims that this node has heard of since it opened the system database.
func (n *Node) registryOf(seat Seat) *registry {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case n.registry != nil && n.seat == seat:
	case seat == nil:
		n.registry = newRegistry(0, nil)
	case seat.Err() != nil: // a slow request must not displace the claims of a later opening
		return newRegistry(0, nil)
	default:
		n.seat, n.registry = seat, newRegistry(life, seat)
		n.registry.recall = n.recall
	}
	return n.registry
}

func (r *registry) answer(ctx context.Context, req request) (answer reply) {
	switch {
	case req.Take != nil:
		answer.verdict = r.take(ctx, *req.Take)
	case req.Ask != nil:
		answer.Rival = r.holder(ctx, *req.Ask)
	case len(req.End) > 0:
		r.end(req.End...)
	default:
		answer.Kept = r.renew(req.Renew, req.Restate)
	}
	return answer
}
