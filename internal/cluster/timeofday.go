package cluster

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

// askTimeOfDay is for checking this node's time of day more finely than the store's dates can. No statement waits for it,
// and a peer of release 0.4.0, which refuses it, counts as silent.
const askTimeOfDay rpc.Method[struct{}, timeOfDay] = "time-of-day/1"

const (
	compareTimeEvery = time.Second
	// comparedPeers is how many are asked while none agrees. One that agrees is enough, and is asked first the next time.
	comparedPeers = 3
)

type timeOfDay struct {
	Time    time.Time // or zero, if the node goes by the store's
	Zone    string
	Machine []byte // its clock.BootID
}

func (c *Cluster) tellTimeOfDay(context.Context, rpc.ID, struct{}) (timeOfDay, error) {
	if now, own := c.env.Store.Clock().OwnTime(); own {
		return timeOfDay{now, c.cfg.Self.Zone, clock.BootID()}, nil
	}
	return timeOfDay{}, nil
}

func (c *Cluster) timeOfDayLoop() {
	var peers []rpc.ID
	for clock.Sleep(c.running, compareTimeEvery) == nil {
		peers = slices.DeleteFunc(peers, func(id rpc.ID) bool { return c.Peers.Health(id).Down() })
		if len(peers) == 0 {
			ranked := c.timekeeperCandidates()
			peers = slices.Concat(ranked[otherZone], ranked[otherHost], ranked[sameZone])
		}
		peers = c.compareTimeOfDay(peers[:min(len(peers), comparedPeers)])
	}
}

// compareTimeOfDay returns the first peer that has this node's time, if there is one.
func (c *Cluster) compareTimeOfDay(peers []rpc.ID) (agreeing []rpc.ID) {
	checked := c.env.Store.Clock()
	var differing []clock.PeerTime
	for _, id := range peers {
		ctx, cancel := context.WithTimeout(c.running, compareTimeEvery)
		asked := checked.Now()
		told, err := askTimeOfDay.Call(ctx, c.Peers, id, struct{}{})
		cancel()
		if err != nil || told.Time.IsZero() {
			continue
		}
		elsewhere := told.Zone != c.cfg.Self.Zone || !bytes.Equal(told.Machine, clock.BootID())
		reading := clock.PeerTime{Asked: asked, Heard: checked.Now(), Told: told.Time, Elsewhere: elsewhere}
		if checked.AgreesWith(reading) {
			return []rpc.ID{id}
		}
		differing = append(differing, reading)
	}
	if len(differing) > 0 {
		checked.DiffersFrom(differing[0])
	}
	return nil
}
