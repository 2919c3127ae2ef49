package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
)

// ChaseLimit is how long a request waits for some node to serve its database.
const ChaseLimit = 30 * time.Second

// stoppingLimit is ChaseLimit when both nodes are stopping. Each may be waiting for its own clients, who wait for the other.
const stoppingLimit = time.Second

// ErrStopping is the ErrNotSent of a node that takes no more requests.
var ErrStopping = fmt.Errorf("%w: it is stopping", ErrNotSent)

// BeginRefusing notes that this node now answers requests with ErrStopping.
func (n *Network) BeginRefusing() { n.refusing.Store(true) }

// Chase tries a request at one node after another, starting at first. It follows
// each *base.Elsewhere, and after ErrNotSent comes back to ask this node again.
// Nodes disagree for a moment when a database moves, so it keeps trying for up to ChaseLimit.
// That begins again when a node says that it was serving the request until the database left.
func (n *Network) Chase(ctx context.Context, first ID, try func(at ID) error) (err error) {
	for pursuit, again := n.Pursue(first), true; again; {
		again, err = pursuit.Next(ctx, try(pursuit.At))
	}
	return err
}

// Pursuit is the state of a Chase, for a caller that has its own loop.
type Pursuit struct {
	At ID // the node to try

	network             *Network
	hops                int
	began, bothStopping time.Time
}

// Pursue begins a Chase.
func (n *Network) Pursue(first ID) Pursuit { return Pursuit{At: first, network: n} }

// Next takes the outcome of a try. It reports whether to try again, at At, or else returns the outcome of the Chase.
func (p *Pursuit) Next(ctx context.Context, err error) (again bool, _ error) {
	const freeHops, pauseStep, longestPause = 2, 5 * time.Millisecond, 100 * time.Millisecond
	if err == nil {
		return false, nil
	} else if elsewhere, ok := errors.AsType[*base.Elsewhere](err); ok {
		p.At = ID(elsewhere.Node)
		if elsewhere.JustLeft {
			p.hops = 0
		}
	} else if errors.Is(err, ErrNotSent) && !errors.Is(err, version.ErrIncompatible) {
		p.At = p.network.cfg.Self
	} else {
		return false, err
	}
	if p.network.refusing.Load() && errors.Is(err, ErrStopping) {
		if p.bothStopping = cmp.Or(p.bothStopping, time.Now()); time.Since(p.bothStopping) > stoppingLimit {
			return false, fmt.Errorf("%w: this node is stopping, and so is the database's", base.ErrNotCommitted)
		}
	}
	if p.hops == 0 {
		p.began = time.Now()
	} else if time.Since(p.began) > ChaseLimit {
		return false, fmt.Errorf("%w: no node has served the database for %v (%v)", base.ErrNotCommitted, ChaseLimit, err)
	}
	select {
	case <-time.After(min(time.Duration(p.hops-freeHops)*pauseStep, longestPause)):
		p.hops++
		return true, nil
	case <-ctx.Done():
		return false, ctx.Err()
	}
}
