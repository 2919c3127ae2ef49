package placement

import (
	"cmp"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

// Fitness is how good a home a node would make, as far as the caller knows better
// than the View does.
type Fitness int

// A node is chosen only if none comes earlier in this list.
const (
	Fit       Fitness = iota
	Reluctant         // it is draining
	Impaired          // it has lost the store or its peers
	Unfit
)

// Judge returns the Fitness of a node.
type Judge func(rpc.ID) Fitness

func (j Judge) of(n Node) Fitness {
	switch {
	case n.CutOff || n.Stranded:
		return max(j(n.ID), Impaired)
	case n.Draining:
		return max(j(n.ID), Reluctant)
	}
	return j(n.ID)
}

// welcomes reports whether there is nothing against giving a node work.
func (j Judge) welcomes(n Node) bool { return n.ID != "" && !n.Slow && j.of(n) == Fit }

// Place returns the node that should take a database, or "" if all are unfit. A full node draws no lot while another has room.
//
// It is the database's standby, if it has one. Otherwise each database draws lots among the nodes, by a hash that
// is weighted by the room that each has. So a database that was closed comes back to the disk that has
// its pages, a dead node's databases scatter, and a new node changes few answers.
func (v *View) Place(id base.DatabaseID, judge Judge) (rpc.ID, Fitness) {
	if standby := v.Nodes[v.Databases[id].Standby]; judge.welcomes(standby) {
		return standby.ID, Fit
	}
	return v.draw(id, judge, func(n Node) int {
		switch {
		case !n.statesCapacity():
			// It draws by other weights, and might send the database back for ever. So requests only pass from such nodes to the rest.
			return 4
		case n.Slow:
			return 3
		}
		return v.fullness(n)
	})
}

// fullness is 2 for a node that is full, 1 if only its cache is, and otherwise 0.
func (v *View) fullness(n Node) int {
	switch used, capacity := v.used[n.ID].demand, n.capacity(); {
	case v.Stale: // see weight
	case used.pressure(capacity).Share > fullShare:
		return 2
	case used.share(capacity, Cache) > fullShare:
		return 1
	}
	return 0
}

// draw chooses among the fittest nodes, and of those among the ones with the least handicap.
func (v *View) draw(id base.DatabaseID, judge Judge, handicap func(Node) int) (rpc.ID, Fitness) {
	type rank struct {
		fitness  Fitness
		handicap int
		ticket   float64
		node     rpc.ID
	}
	best, seed, demand := rank{fitness: Unfit}, xxh3.Hash(id[:]), v.demand(id)
	for _, n := range v.Nodes {
		r := rank{judge.of(n), handicap(n), ticket(seed, n) / v.weight(n, demand), n.ID}
		order := cmp.Or(int(r.fitness-best.fitness), r.handicap-best.handicap, cmp.Compare(r.ticket, best.ticket), cmp.Compare(r.node, best.node))
		if r.fitness != Unfit && order < 0 {
			best = r
		}
	}
	return best.node, best.fitness
}

// ticket draws from an exponential distribution. Once each is divided by a weight, a node has the lowest
// with a probability in proportion to that.
func ticket(seed uint64, n Node) float64 {
	return -math.Log((float64(xxh3.HashStringSeed(n.Name, seed)>>11) + 0.5) / (1 << 53))
}

// weight is a node's size, times the share of it that would be free with one more database. That share
// goes in steps, and counts only from a quarter full, so that a change of load seldom changes an answer.
func (v *View) weight(n Node, demand Amounts) float64 {
	const steps, fullCacheFactor = 8, 0.25
	capacity := n.capacity()
	weight := math.Cbrt(float64(max(capacity[CPU], 1)) * float64(max(capacity[Memory], 1)) * float64(max(capacity[Cache], 1)))
	if v.Stale { // views that differ in their last loads would disagree for as long as they are stale
		return weight
	}
	used := v.used[n.ID].demand
	if used.share(capacity, Cache) > fullShare {
		weight *= fullCacheFactor
	}
	taken := max(math.Floor(steps*used.plus(demand, +1).pressure(capacity).Share)/steps, 0.125)
	if taken >= 1 {
		return weight / (8 * steps * math.Pow(taken, 4))
	}
	return weight * (1 - taken)
}
