package placement

import (
	"math/bits"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/cluster/rpc"
)

const (
	// A beat is bad if the node's lag is slowFactor times that of most of its peers, and at least harmfulLag.
	slowFactor = 10
	harmfulLag = 25 * time.Millisecond
	// A node that gets busyShare of its processors has only itself to blame for its lag. That is for the Balancer to even out.
	busyShare = 0.5
	// A node is slow once badBeats of the last recentBeats were bad. One pause, however long, is one beat.
	badBeats, recentBeats = 8, 10
	// It is well again after firstProbation beats that were not. A node may look well only because it is
	// empty, so that doubles with each relapse, and is forgotten after longestProbation beats of health.
	firstProbation, longestProbation = 20, 3600
)

// HarmfulTrip is the time for a request to the store from which a node should compare itself with others.
const HarmfulTrip = 400 * time.Millisecond

// FarFromStore reports whether a node's request to the store took much longer than those that most of some peers sent
// at the same moment. Single requests vary so widely that a path ten times slower often shows only a factor of four.
func FarFromStore(own time.Duration, peers []time.Duration) bool {
	return len(peers) > 0 && own >= max(HarmfulTrip, 4*median(peers))
}

// median takes the greater of two.
func median(all []time.Duration) time.Duration { return slices.Sorted(slices.Values(all))[len(all)/2] }

// Signs are what a node has measured of itself in the last second or so.
type Signs struct {
	Lag          time.Duration // for which it was kept from running
	CPUShare     float64       // that it used
	FarFromStore bool
}

// Pulse decides whether a node is so much slower than its peers that they should have its databases.
// The peers are the measure, so a cluster that is slow all over has no slow node. Its caller serializes calls.
type Pulse struct {
	// Lag and Slow are what the node's entry should say.
	Lag  time.Duration
	Slow bool

	lags      [3]time.Duration // the last few
	bad       uint             // a bit for each recent beat
	healthy   int              // beats since the last bad one
	probation int
}

// Beat takes in the latest signs.
func (p *Pulse) Beat(v *View, self rpc.ID, s Signs) {
	usual, known := v.usualLag(self)
	p.bad, p.healthy = p.bad<<1&(1<<recentBeats-1), p.healthy+1
	if known && s.CPUShare < busyShare && (s.FarFromStore || s.Lag >= max(harmfulLag, slowFactor*usual)) {
		p.bad, p.healthy = p.bad|1, 0
	}
	switch {
	case p.Slow:
		p.Slow = p.healthy < p.probation
	case bits.OnesCount(p.bad) >= badBeats:
		p.Slow, p.probation = true, min(max(2*p.probation, firstProbation), longestProbation)
	case p.healthy > p.probation+longestProbation:
		p.probation = 0
	}
	p.state(s.Lag)
}

// state changes Lag only when several beats in a row are far from it, since every node hears of each change.
func (p *Pulse) state(lag time.Duration) {
	const negligible = harmfulLag / slowFactor
	copy(p.lags[1:], p.lags[:])
	p.lags[0] = lag
	switch least, most := slices.Min(p.lags[:]), slices.Max(p.lags[:]); {
	case least > max(2*p.Lag, negligible), most < p.Lag/4 && most > negligible:
		p.Lag = most
	case most < p.Lag/4:
		p.Lag = 0
	}
}

// usualLag returns the median lag of the other nodes that serve.
func (v *View) usualLag(self rpc.ID) (_ time.Duration, known bool) {
	var lags []time.Duration
	for id, n := range v.Nodes {
		if id != self && n.statesCapacity() && !n.Draining {
			lags = append(lags, n.Lag)
		}
	}
	if len(lags) == 0 || v.Stale {
		return 0, false
	}
	return median(lags), true
}
