package failover

import (
	"slices"

	"github.com/varvedb/varve/internal/cluster/rpc"
)

const (
	// MaxWitnesses is how many bystanders are asked about a silent peer.
	MaxWitnesses = 5
	// thirdZoneWitnesses is how many of them, at least, are in neither the zone of the node that asks nor that of the peer.
	thirdZoneWitnesses = 2
)

// Majority reports whether enough of the witnesses that were asked find a peer down. The node
// that asks counts for that and the peer against, so neither half of an even split prevails.
func Majority(agreed, asked int) bool { return 2*(agreed+1) > asked+2 }

// Witness is a member that could be asked about a peer.
type Witness struct {
	ID   rpc.ID
	Zone string
}

// Poll chooses the witnesses about one peer, and counts their answers.
type Poll struct {
	Witnesses []Witness
	// OtherZone and ThirdZone are as in Standing.
	OtherZone, ThirdZone bool
	// Outsider means that a witness in another zone than the asking node's has agreed.
	Outsider bool

	zone                        string
	answered, agreed, disagreed int
}

// NewPoll takes the zones of the node that asks and of the peer, and the bystanders in random order.
func NewPoll(zone, peersZone string, bystanders []Witness) *Poll {
	var first, rest []Witness
	for _, w := range bystanders {
		if w.Zone != zone && w.Zone != peersZone && len(first) < thirdZoneWitnesses {
			first = append(first, w)
		} else {
			rest = append(rest, w)
		}
	}
	witnesses := slices.Concat(first, rest)[:min(len(bystanders), MaxWitnesses)]
	return &Poll{Witnesses: witnesses, OtherZone: zone != peersZone, ThirdZone: len(first) > 0, zone: zone}
}

// Add counts one answer.
func (p *Poll) Add(from Witness, a Answer) {
	p.answered++
	if a == Yes {
		p.agreed++
		p.Outsider = p.Outsider || from.Zone != p.zone
	} else if a == No {
		p.disagreed++
	}
}

// Done reports whether it is no use waiting for more answers.
func (p *Poll) Done() bool {
	return p.answered == len(p.Witnesses) || p.Result() == Yes && (p.Outsider || !p.OtherZone || !p.ThirdZone)
}

// Result is NoAnswer if too few have answered, and none of them has disagreed.
func (p *Poll) Result() Answer {
	if Majority(p.agreed, len(p.Witnesses)) {
		return Yes
	} else if p.disagreed > 0 {
		return No
	}
	return NoAnswer
}
