package rpc

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/base/version"
)

// A Call that fails with neither of these was answered, with that error.
var (
	ErrNotSent  = errors.New("not sent")
	ErrNoAnswer = errors.New("sent, but not answered")
)

// Method is the name of a call from one node to another, and the types of its
// argument and result. Calls are rare, so each has a connection of its own.
type Method[In, Out any] string

type answer[Out any] struct {
	Result    Out
	Error     string          `json:",omitempty"`
	Classes   []string        `json:",omitempty"`
	Elsewhere *base.Elsewhere `json:",omitempty"`
	Corrupt   *corruption     `json:",omitempty"`
}

// corruption is a base.CorruptionError, with its cause as text.
type corruption struct {
	Object, Cause, Advice string
	Offset                int64
}

// classes are the errors that errors.Is still finds on the other node.
var classes = map[string]error{
	"not committed": base.ErrNotCommitted, "unknown outcome": base.ErrUnknownOutcome, "fenced": base.ErrFenced,
	"no lease": base.ErrNoLease, "closed": base.ErrClosed, "deadline": context.DeadlineExceeded,
	"incompatible": version.ErrIncompatible, "older node": version.ErrOlderNode,
}

// Serve answers calls with serve, whose context ends if the caller gives up.
func (m Method[In, Out]) Serve(n *Network, serve func(ctx context.Context, from ID, in In) (Out, error)) {
	n.Handle(string(m), func(ctx context.Context, c *Conn) {
		var in In
		if c.ReceiveJSON(&in) != nil {
			return
		}
		go func() {
			c.Receive() // returns when either end hangs up
			c.Close()
		}()
		result, err := serve(ctx, c.Peer, in)
		reply := answer[Out]{Result: result}
		if err != nil {
			reply.Error = err.Error()
			errors.As(err, &reply.Elsewhere)
			if c, ok := errors.AsType[*base.CorruptionError](err); ok {
				reply.Corrupt = &corruption{c.Object, fmt.Sprint(c.Err), c.Advice, c.Offset}
			}
			for name, class := range classes {
				if errors.Is(err, class) {
					reply.Classes = append(reply.Classes, name)
				}
			}
		}
		c.SendJSON(reply)
	})
}

// ServeQuery is Serve for a method that only reads on a client's behalf. A panic fails the call,
// as it would fail the statement of a client of this node's own, and does not end the process.
func (m Method[In, Out]) ServeQuery(n *Network, serve func(ctx context.Context, from ID, in In) (Out, error)) {
	m.Serve(n, func(ctx context.Context, from ID, in In) (out Out, err error) {
		err = contain.Run(func() error {
			out, err = serve(ctx, from, in)
			return err
		})
		return out, err
	})
}

// Finish follows Serve in a node that is stopping. Later calls fail with ErrNotSent, and
// it waits, for at most limit, until the earlier ones have been answered.
func (m Method[In, Out]) Finish(n *Network, limit time.Duration) { n.finish(string(m), limit) }

// Call sends in once, and waits until it is answered, ctx ends, or the peer has long been silent.
func (m Method[In, Out]) Call(ctx context.Context, n *Network, to ID, in In) (Out, error) {
	var reply answer[Out]
	c, err := n.Dial(ctx, to, string(m))
	if err != nil {
		return reply.Result, fmt.Errorf("%s %w: %w", m, ErrNotSent, err)
	}
	defer c.Close()
	defer context.AfterFunc(ctx, c.Close)()
	defer n.awaiting(c, nil)()
	if err = c.SendJSON(in); err == nil {
		err = c.ReceiveJSON(&reply)
	}
	switch {
	case err != nil:
		return reply.Result, fmt.Errorf("%s %w by node %s: %v", m, ErrNoAnswer, to, err)
	case reply.Elsewhere != nil:
		return reply.Result, reply.Elsewhere
	case reply.Error != "":
		failure := &remoteError{text: reply.Error}
		for _, name := range reply.Classes {
			if class, ok := classes[name]; ok {
				failure.classes = append(failure.classes, class)
			}
		}
		if c := reply.Corrupt; c != nil {
			failure.classes = append(failure.classes, &base.CorruptionError{Object: c.Object, Offset: c.Offset, Err: errors.New(c.Cause), Advice: c.Advice})
		}
		return reply.Result, failure
	}
	return reply.Result, nil
}

// CallWhenHeard is Call for a request that no other node could serve. It waits, for up to
// ChaseLimit, for a peer that is silent, as a busy one may be for a moment.
func (m Method[In, Out]) CallWhenHeard(ctx context.Context, n *Network, to ID, in In) (Out, error) {
	for began := time.Now(); ; {
		out, err := m.Call(ctx, n, to, in)
		mayPass := errors.Is(err, ErrNotSent) && !errors.Is(err, version.ErrIncompatible) && n.Health(to) <= Silent
		if !mayPass || time.Since(began) > ChaseLimit || clock.Sleep(ctx, n.pingEvery()) != nil {
			return out, err
		}
	}
}

type remoteError struct {
	text    string
	classes []error
}

func (e *remoteError) Error() string   { return e.text }
func (e *remoteError) Unwrap() []error { return e.classes }
