package cluster

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"sync/atomic"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/cluster/placement"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

// A node's timekeepers are the peers on its clock.Panel. This is the one thing that a peer does for safety, and the store does it if no peer can.

const (
	// clockService answers each frame with a reading of the monotonic clock.
	clockService = "clock/1"
	// timekeepers is how many a node has in its own zone, and in others, so that one can fail.
	timekeepers = 2
)

var errSameMachine = errors.New("the peer has this machine's clock, and would be frozen with it")

func (c *Cluster) tellTime(_ context.Context, conn *rpc.Conn) {
	for {
		if _, err := conn.Receive(); err != nil || conn.Send(binary.AppendVarint(conn.Frame(), int64(c.env.Clock.Now()))) != nil {
			return
		}
	}
}

type timekeeper struct {
	c           *Cluster
	id          rpc.ID
	witness     clock.Witness
	sameMachine atomic.Bool
	conn        *rpc.Conn // belongs to read

	serving context.Context
	dismiss context.CancelFunc
}

func (k *timekeeper) read(context.Context) (_ clock.Instant, err error) {
	if k.conn == nil {
		if k.conn, err = k.c.Peers.Dial(k.serving, k.id, clockService); err != nil {
			return 0, err
		}
		context.AfterFunc(k.serving, k.conn.Close)
	}
	var frame []byte
	asked := k.c.env.Clock.Now()
	if err = k.conn.Send(append(k.conn.Frame(), 0)); err == nil {
		frame, err = k.conn.Receive()
	}
	if err != nil {
		k.conn.Close()
		k.conn = nil
		return 0, err
	}
	// Containers on one machine have addresses of their own, but one clock. A cluster on loopback has no other machine.
	told, _ := binary.Varint(frame)
	if int64(asked) <= told && told <= int64(k.c.env.Clock.Now()) && !onLoopback(k.id) {
		k.sameMachine.Store(true)
		return 0, errSameMachine
	}
	return clock.Instant(told), nil
}

func onLoopback(id rpc.ID) bool {
	host, _, _ := net.SplitHostPort(id.Address())
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// timekeeperLoop has peers of other zones asked, as they share no host with this node. Those of its own are spares until there is no other.
func (c *Cluster) timekeeperLoop() {
	var near, far []*timekeeper
	panel := clock.PanelOf(c.env.Clock)
	sameMachine := map[rpc.ID]bool{}
	for more := true; more; more = clock.Sleep(c.running, c.cfg.FailureTimeout/8) == nil {
		nearIDs, farIDs := c.timekeeperCandidates()
		near, far = c.refill(near, nearIDs, sameMachine), c.refill(far, farIDs, sameMachine)
		if len(far) > 0 {
			panel.SetPeers(witnessesOf(far), witnessesOf(near)...)
		} else {
			panel.SetPeers(witnessesOf(near))
		}
	}
}

// refill replaces the timekeepers that fail. The others keep their order, since the first has been heard for longest.
func (c *Cluster) refill(chosen []*timekeeper, candidates []rpc.ID, sameMachine map[rpc.ID]bool) []*timekeeper {
	candidates = slices.DeleteFunc(candidates, func(id rpc.ID) bool { return sameMachine[id] })
	chosen = slices.DeleteFunc(chosen, func(k *timekeeper) bool {
		at := slices.Index(candidates, k.id)
		if at >= 0 {
			candidates = slices.Delete(candidates, at, at+1)
		}
		if k.sameMachine.Load() {
			sameMachine[k.id] = true
		} else if at >= 0 {
			return false
		}
		k.dismiss()
		return true
	})
	for _, id := range candidates[:min(len(candidates), timekeepers-len(chosen))] {
		k := &timekeeper{c: c, id: id}
		k.serving, k.dismiss = context.WithCancel(c.running)
		k.witness.Read = k.read
		chosen = append(chosen, k)
	}
	return chosen
}

func witnessesOf(keepers []*timekeeper) (witnesses []*clock.Witness) {
	for _, k := range keepers {
		witnesses = append(witnesses, &k.witness)
	}
	return witnesses
}

// timekeeperCandidates returns the peers of this node's zone, and of others, in no order.
func (c *Cluster) timekeeperCandidates() (near, far []rpc.ID) {
	c.Directory.Read(func(v *placement.View) {
		for id, n := range v.Nodes {
			if id == c.self || !id.Supports(version.Release040) || c.Peers.Health(id).Down() {
				continue
			} else if n.Zone == c.cfg.Self.Zone {
				near = append(near, id)
			} else {
				far = append(far, id)
			}
		}
	})
	return near, far
}
