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
func (n *Network) Chase(ctx context.Context, first ID, try func(at ID) error) error {
	const freeHops, pauseStep, longestPause = 2, 5 * time.Millisecond, 100 * time.Millisecond
	var began, bothStopping time.Time
	for at, hops := first, 0; ; hops++ {
		err := try(at)
		if err == nil {
			return nil
		} else if elsewhere, ok := errors.AsType[*base.Elsewhere](err); ok {
			at = ID(elsewhere.Node)
			if elsewhere.JustLeft {
				hops = 0
			}
		} else if errors.Is(err, ErrNotSent) && !errors.Is(err, version.ErrIncompatible) {
			at = n.cfg.Self
		} else {
			return err
		}
		if n.refusing.Load() && errors.Is(err, ErrStopping) {
			if bothStopping = cmp.Or(bothStopping, time.Now()); time.Since(bothStopping) > stoppingLimit {
				return fmt.Errorf("%w: this node is stopping, and so is the database's", base.ErrNotCommitted)
			}
		}
		if hops == 0 {
			began = time.Now()
		} else if time.Since(began) > ChaseLimit {
			return fmt.Errorf("%w: no node has served the database for %v (%v)", base.ErrNotCommitted, ChaseLimit, err)
		}
		select {
		case <-time.After(min(time.Duration(hops-freeHops)*pauseStep, longestPause)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
