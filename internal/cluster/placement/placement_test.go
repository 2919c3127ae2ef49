package placement

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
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

// server is a node of ten cores.
func server(i int, zone string) Node {
	return Node{
		ID: nodeID(i), Name: string(nodeID(i)), Zone: zone, CacheBytes: cacheBytes,
		Capacity: Amounts{CPU: 10_000, Memory: 4 << 30, Link: 1 << 30, Slots: 32_000},
	}
}

func clusterOf(nodes int, zones ...string) *View {
	v := NewView()
	for i := range nodes {
		v.Nodes[nodeID(i)] = server(i, "")
		if len(zones) > 0 {
			v.Nodes[nodeID(i)] = server(i, zones[i%len(zones)])
		}
	}
	return v
}

func put(v *View, i int, owner rpc.ID, demand Amounts) {
	v.Assign(database(i), Assignment{Owner: owner, Usage: Usage{Bytes: demand[Cache]}, Movable: true})
	demand[Cache] = 0
	v.SetDemand(database(i), demand)
}

// shares returns the percentage of closed databases that each node would be given.
func shares(v *View, judge Judge) map[rpc.ID]float64 {
	percent := map[rpc.ID]float64{}
	for i := range 4000 {
		owner, _ := v.Place(database(1e6+i), judge)
		percent[owner] += 0.025
	}
	return percent
}

func TestShareFollowsSize(t *testing.T) {
	v := clusterOf(3)
	double := v.Nodes["n0"]
	double.Capacity, double.CacheBytes = double.Capacity.plus(double.Capacity, +1), 2*cacheBytes
	v.Nodes["n0"] = double
	if s := shares(v, allFit); s["n0"] < 46.25 || s["n0"] > 53.75 || s["n1"] < 21.25 || s["n2"] < 21.25 {
		t.Error(s)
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

func TestDatabasesPlacedAtOnceAreSpreadByRoom(t *testing.T) {
	v := clusterOf(3)
	for i, millicores := range []int64{2500, 5000, 7500} {
		put(v, i, nodeID(i), Amounts{CPU: millicores})
	}
	if s := shares(v, allFit); math.Abs(s["n0"]-50) > 3 || math.Abs(s["n1"]-33) > 3 || math.Abs(s["n2"]-17) > 3 {
		t.Error(s)
	}
}

func TestAFullNodeIsNotChosenButNoDatabaseGoesWithoutAnOwner(t *testing.T) {
	for _, r := range []Resource{CPU, Memory, Link, Cache} {
		v := clusterOf(3)
		var all Amounts
		all[r] = v.Nodes["n0"].capacity()[r]
		put(v, 0, "n0", all)
		if s := shares(v, allFit); s["n0"] > 0 {
			t.Errorf("with its %v full: %v", r, s)
		}
		for i := 1; i <= 4; i++ {
			put(v, i, nodeID(1+i%2), all)
		}
		if s := shares(v, allFit); s[""] > 0 || r != Cache && s["n0"] < 85 {
			t.Errorf("with the others' %v twice as full: %v", r, s)
		}
	}
}

func TestPreferences(t *testing.T) {
	id := database(0)
	favourite, _ := clusterOf(3).Place(id, allFit)
	for name, spoil := range map[string]func(*Node){
		"draining": func(n *Node) { n.Draining = true },
		"cut off":  func(n *Node) { n.CutOff = true },
		"slow":     func(n *Node) { n.Slow = true },
		"of 0.2.0": func(n *Node) { n.Capacity = Amounts{} },
	} {
		v := clusterOf(3)
		n := v.Nodes[favourite]
		spoil(&n)
		v.Nodes[favourite] = n
		if shares(v, allFit)[favourite] > 0 {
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

func TestStaleViewsAgreeWhateverLoadsTheyLastSaw(t *testing.T) {
	early, late := clusterOf(3), clusterOf(3)
	put(late, 0, "n0", Amounts{CPU: 9000})
	early.Stale, late.Stale = true, true
	if a, b := shares(early, allFit), shares(late, allFit); !maps.Equal(a, b) {
		t.Error(a, b)
	}
}

func TestADatabaseRemembersItsDemand(t *testing.T) {
	v := clusterOf(2)
	put(v, 0, "n0", Amounts{Link: 1 << 29})
	v.Assign(database(0), Assignment{})
	v.Assign(database(0), Assignment{Owner: "n1"})
	if left, joined := v.Pressure("n0"), v.Pressure("n1"); left.Share != 0 || joined != (Pressure{Link, 0.5}) {
		t.Error(left, joined)
	}
}

func TestAStandbyIsInAnotherZoneIfItCanBe(t *testing.T) {
	v, id := clusterOf(4, "a", "a", "a", "b"), database(0)
	choose := func(judge Judge) rpc.ID {
		v.Assign(id, Assignment{Owner: "n0", Standby: v.Standby(id, "n0", judge)})
		return v.Databases[id].Standby
	}
	if got := choose(without("n3")); got != "n1" && got != "n2" || choose(without("n3")) != got {
		t.Errorf("with the other zone down, chose %q", got)
	}
	if got := choose(allFit); got != "n3" {
		t.Errorf("with the other zone back, chose %q", got)
	}
	if got := clusterOf(1).Standby(id, "n0", allFit); got != "" {
		t.Errorf("a lone node chose %q", got)
	}
}

func TestAZoneIsVitalOnceTheOthersHaveNoRoomForItsWork(t *testing.T) {
	for millicores, want := range map[int64]int{6000: 0, 7000: 3} {
		v := clusterOf(3, "a", "b", "c")
		for i := range 3 {
			put(v, i, nodeID(i), Amounts{CPU: millicores})
		}
		if got := v.VitalZones(allFit); len(got) != want {
			t.Errorf("at %d millicores a node: %v", millicores, got)
		}
	}
}

func BenchmarkPlace(b *testing.B) {
	w := newWorld(clusterOf(400), zipf(4000, 400))
	for i := 0; b.Loop(); i++ {
		w.Place(database(1e6+i), allFit)
	}
}

func BenchmarkPlan(b *testing.B) {
	w := newWorld(clusterOf(400), zipf(4000, 400))
	w.run(120)
	for b.Loop() {
		w.balancer.Plan(w.now(), w.View, allFit)
	}
}
