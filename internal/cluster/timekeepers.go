package cluster

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"net"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/cluster/placement"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

// A node's timekeepers are the peers on its clock.Panel. This is the one thing that a peer does for safety, and the store does it if no peer can.

const (
	// clockService answers each frame with a reading of the monotonic clock, as a varint, and then the machine's boot ID.
	// Release 0.4.0 sends no ID, and ignores one.
	clockService = "clock/1"
	// timekeepers is how many a node has of each rank, so that one can fail.
	timekeepers = 2
)

var errSameMachine = errors.New("the peer may have this machine's clock, and so be frozen with it")

func (c *Cluster) tellTime(_ context.Context, conn *rpc.Conn) {
	for {
		if _, err := conn.Receive(); err != nil {
			return
		}
		if conn.Send(append(binary.AppendVarint(conn.Frame(), int64(c.env.Clock.Now())), clock.BootID()...)) != nil {
			return
		}
	}
}

type timekeeper struct {
	c       *Cluster
	id      rpc.ID
	witness clock.Witness
	machine *clock.Machine
	conn    *rpc.Conn // belongs to read

	serving context.Context
	dismiss context.CancelFunc
}

func (k *timekeeper) read(context.Context) (none clock.Told, err error) {
	if k.conn == nil {
		if k.conn, err = k.c.Peers.Dial(k.serving, k.id, clockService); err != nil {
			return none, err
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
		return none, err
	}
	told, length := binary.Varint(frame)
	if length <= 0 {
		return none, errors.New("the peer's reply holds no time")
	}
	// A cluster on loopback has no other machine.
	if !k.machine.IsAnother(frame[length:], asked, clock.Instant(told), k.c.env.Clock.Now()) && !onLoopback(k.id) {
		return none, errSameMachine
	}
	return clock.Told{At: clock.Instant(told)}, nil
}

func onLoopback(id rpc.ID) bool {
	host, _, _ := net.SplitHostPort(id.Address())
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// rank says how good a witness a peer is.
type rank int

const (
	otherHost rank = iota // in this node's zone, and on another host
	otherZone             // in another zone
	sameZone              // in this node's zone, and perhaps on its host
	ranks
)

func rankOf(self, peer placement.Node) rank {
	switch {
	case peer.Zone != self.Zone:
		return otherZone
	case sharesNoHost(self, peer):
		return otherHost
	}
	return sameZone
}

// timekeeperLoop has the nearest peers asked that share no host with this node. Those that may share it are only read, until there is no other.
func (c *Cluster) timekeeperLoop() {
	var chosen [ranks][]*timekeeper
	panel := clock.PanelOf(c.env.Clock)
	machines := map[rpc.ID]*clock.Machine{}
	var lacking lackOfWitnesses
	for more := true; more; more = clock.Sleep(c.running, c.cfg.FailureTimeout/8) == nil {
		for r, candidates := range c.timekeeperCandidates() {
			chosen[r] = c.refill(chosen[r], candidates, machines)
		}
		if apart := slices.Concat(chosen[otherHost], chosen[otherZone]); len(apart) > 0 {
			panel.SetPeers(witnessesOf(apart), witnessesOf(chosen[sameZone])...)
		} else {
			panel.SetPeers(witnessesOf(chosen[sameZone]))
		}
		lacking.note(c.log, panel.Arrival() != nil && panel.Peers() == 0)
	}
}

// lackOfWitnesses warns once for each spell without a peer to ask.
type lackOfWitnesses struct {
	since  time.Time
	warned bool
}

func (l *lackOfWitnesses) note(log *slog.Logger, lacks bool) {
	const grace = 10 * time.Second // for the other nodes to start
	switch {
	case !lacks && l.warned:
		log.Info("a peer is this node's witness again")
		fallthrough
	case !lacks:
		*l = lackOfWitnesses{}
	case l.since.IsZero():
		l.since = time.Now()
	case !l.warned && time.Since(l.since) > grace:
		l.warned = true
		log.Warn("no peer on another machine can be this node's witness, so each request waits for a trip to the store")
	}
}

// refill replaces the timekeepers that fail. The others keep their order, since the first has been heard for longest.
func (c *Cluster) refill(chosen []*timekeeper, candidates []rpc.ID, machines map[rpc.ID]*clock.Machine) []*timekeeper {
	candidates = slices.DeleteFunc(candidates, func(id rpc.ID) bool { return machines[id].IsThis() && !onLoopback(id) })
	chosen = slices.DeleteFunc(chosen, func(k *timekeeper) bool {
		at := slices.Index(candidates, k.id)
		if at >= 0 {
			candidates = slices.Delete(candidates, at, at+1)
			return false
		}
		k.dismiss()
		return true
	})
	for _, id := range candidates[:min(len(candidates), timekeepers-len(chosen))] {
		machines[id] = cmp.Or(machines[id], new(clock.Machine))
		k := &timekeeper{c: c, id: id, machine: machines[id]}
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

// Courier returns the clock of a peer that forwards statements, or nil if that might be frozen along with this node.
func (c *Cluster) Courier(id rpc.ID) *clock.Courier {
	var apart bool
	c.Directory.Read(func(v *placement.View) { apart = sharesNoHost(c.cfg.Self, v.Nodes[id]) })
	if !apart {
		return nil
	}
	courier, _ := c.couriers.LoadOrStore(id, new(clock.Courier))
	return courier.(*clock.Courier)
}

// sharesNoHost goes by the operator's word, since two virtual machines cannot tell whether they have one host.
func sharesNoHost(a, b placement.Node) bool {
	differ := func(a, b string) bool { return a != "" && b != "" && a != b }
	return differ(a.Zone, b.Zone) || differ(a.PhysicalHost, b.PhysicalHost)
}

// timekeeperCandidates returns the peers of each rank, in no order.
func (c *Cluster) timekeeperCandidates() (candidates [ranks][]rpc.ID) {
	c.Directory.Read(func(v *placement.View) {
		for id, n := range v.Nodes {
			if id != c.self && id.Supports(version.Release040) && !c.Peers.Health(id).Down() {
				r := rankOf(c.cfg.Self, n)
				candidates[r] = append(candidates[r], id)
			}
		}
	})
	return candidates
}
