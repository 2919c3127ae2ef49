package placement

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

const cacheBytes = 200 << 30

func allFit(rpc.ID) Fitness { return Fit }

func without(dead rpc.ID) Judge {
	return func(id rpc.ID) Fitness {
		if id == dead {
			return Unfit
		}
		return Fit
	}
}

func nodeID(i int) rpc.ID { return rpc.ID(fmt.Sprint("n", i)) }

func database(i int) (id base.DatabaseID) {
	binary.BigEndian.PutUint64(id[:], uint64(i+1))
	return id
}

func clusterOf(nodes int) *View {
	v := NewView()
	for i := range nodes {
		v.Nodes[nodeID(i)] = Node{ID: nodeID(i), Name: string(nodeID(i)), CacheBytes: cacheBytes}
	}
	return v
}

// fill places databases, in random order, with a Zipf load that is capped as a database's is.
func fill(v *View, databases int, seed uint64) {
	for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(databases) {
		owner, _ := v.Place(database(i), allFit)
		load := min(5000, int64(40_000/(i+1)))
		v.Assign(database(i), Assignment{Owner: owner, Usage: Usage{Load: load, Bytes: load << 20}, Movable: true})
	}
}

func busiest(v *View) (load int64) {
	for id := range v.Nodes {
		load = max(load, v.Used(id).Load)
	}
	return load
}

// settle lets every node act at once on the same view, until none wants to.
func settle(t *testing.T, v *View) (rounds, moves int) {
	for ; rounds < 100; rounds++ {
		planned := map[base.DatabaseID]rpc.ID{}
		for node := range v.Nodes {
			if id, target := v.Relieve(node, allFit); target != "" {
				planned[id] = target
			}
		}
		if len(planned) == 0 {
			return rounds, moves
		}
		for id, target := range planned {
			a := v.Databases[id]
			a.Owner = target
			v.Assign(id, a)
		}
		moves += len(planned)
	}
	t.Fatal("the moves never end")
	return
}

func TestShareFollowsCacheSize(t *testing.T) {
	v := clusterOf(3)
	v.Nodes["n0"] = Node{ID: "n0", Name: "n0", CacheBytes: 2 * cacheBytes}
	counts := map[rpc.ID]int{}
	for i := range 4000 {
		owner, _ := v.Place(database(i), allFit)
		counts[owner]++
	}
	if counts["n0"] < 1850 || counts["n0"] > 2150 || counts["n1"] < 850 || counts["n2"] < 850 {
		t.Error(counts)
	}
}

func TestOnlyTheDeadNodesDatabasesMoveAndTheyScatter(t *testing.T) {
	v, successors := clusterOf(10), map[rpc.ID]int{}
	for i := range 2000 {
		before, _ := v.Place(database(i), allFit)
		after, _ := v.Place(database(i), without("n3"))
		if before == "n3" {
			successors[after]++
		} else if after != before {
			t.Fatalf("database %d went from %s to %s", i, before, after)
		}
	}
	if len(successors) != 9 || successors["n3"] > 0 {
		t.Error(successors)
	}
}

func TestPreferences(t *testing.T) {
	id := database(0)
	favourite, _ := clusterOf(3).Place(id, allFit)
	for name, spoil := range map[string]func(*View, *Node){
		"draining":   func(_ *View, n *Node) { n.Draining = true },
		"cut off":    func(_ *View, n *Node) { n.CutOff = true },
		"overloaded": func(v *View, n *Node) { v.Assign(database(1), Assignment{Owner: n.ID, Usage: Usage{Load: 1000}}) },
		"full": func(v *View, n *Node) {
			v.Assign(database(1), Assignment{Owner: n.ID, Usage: Usage{Bytes: cacheBytes}})
		},
	} {
		v := clusterOf(3)
		n := v.Nodes[favourite]
		spoil(v, &n)
		v.Nodes[favourite] = n
		if got, _ := v.Place(id, allFit); got == favourite {
			t.Errorf("a node that is %s was chosen", name)
		}
		onlyIt := func(id rpc.ID) Fitness { return Unfit - without(favourite)(id) }
		if got, _ := v.Place(id, onlyIt); got != favourite {
			t.Errorf("the last node, which is %s, was not chosen", name)
		}
	}

	v := clusterOf(3)
	standby, _ := v.Place(id, without(favourite))
	v.Assign(id, Assignment{Owner: "dead", Standby: standby})
	if got, _ := v.Place(id, allFit); got != standby {
		t.Errorf("chose %s over the standby", got)
	}
	if got, _ := v.Place(id, without(standby)); got != favourite {
		t.Errorf("with the standby dead too, chose %s", got)
	}
}

func TestMovesEvenTheLoadAndThenStop(t *testing.T) {
	for _, nodes := range []int{3, 40, 400} {
		v := clusterOf(nodes)
		fill(v, 400, 1)
		placed := busiest(v)
		rounds, moves := settle(t, v)
		mean := v.total.Load / int64(nodes)
		t.Logf("%d nodes: mean %d, busiest %d as placed and %d after %d moves in %d rounds", nodes, mean, placed, busiest(v), moves, rounds)
		if busiest(v) > max(mean*3/2, 5000+mean) {
			t.Errorf("%d nodes: the busiest has %d, and the mean is %d", nodes, busiest(v), mean)
		}

		random, noiseMoves := rand.New(rand.NewPCG(2, 0)), 0
		steady := map[base.DatabaseID]int64{}
		for id, a := range v.Databases {
			steady[id] = a.Load
		}
		for round := range 20 {
			for i := range 400 {
				a := v.Databases[database(i)]
				a.Load = steady[database(i)] * int64(85+random.IntN(31)) / 100
				v.Assign(database(i), a)
			}
			_, moves := settle(t, v)
			if round >= 10 {
				noiseMoves += moves
			}
		}
		t.Logf("%d nodes: %d moves in the last 10 of 20 rounds of noise", nodes, noiseMoves)
		if noiseMoves > 4 {
			t.Errorf("%d nodes: noise of 15%% keeps databases moving", nodes)
		}
	}
}

func TestANewNodeGetsWorkButNothingPinned(t *testing.T) {
	v := clusterOf(2)
	for i := range 6 {
		v.Assign(database(i), Assignment{Owner: "n0", Usage: Usage{Load: 1000}})
	}
	if _, moves := settle(t, v); moves > 0 {
		t.Fatal("a database that is not movable was moved")
	}
	for id, a := range v.Databases {
		a.Movable = true
		v.Assign(id, a)
	}
	if _, moves := settle(t, v); moves != 2 {
		t.Errorf("%d moves", moves)
	}
}

func TestAFullCacheShedsToAnEmptyOneOnly(t *testing.T) {
	for othersBytes, want := range map[int64]int{0: 1, cacheBytes / 2: 0} {
		v := clusterOf(2)
		v.Assign(database(9), Assignment{Owner: "n1", Usage: Usage{Bytes: othersBytes}})
		for i := range 4 {
			v.Assign(database(i), Assignment{Owner: "n0", Usage: Usage{Bytes: cacheBytes / 4}, Movable: true})
		}
		if _, moves := settle(t, v); moves != want {
			t.Errorf("%d moves to a node with %d bytes", moves, othersBytes)
		}
	}
}

func BenchmarkPlace(b *testing.B) {
	v := clusterOf(400)
	fill(v, 4000, 1)
	for i := 0; b.Loop(); i++ {
		v.Place(database(i), allFit)
	}
}

func BenchmarkRelieve(b *testing.B) {
	v := clusterOf(400)
	fill(v, 4000, 1)
	for b.Loop() {
		v.Relieve(v.Databases[database(0)].Owner, allFit)
	}
}
