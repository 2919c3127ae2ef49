package placement

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

// world simulates a cluster second by second. A move takes moveSeconds, and a database that has arrived is movable after settleSeconds.
type world struct {
	*View
	balancer *Balancer
	demands  []Amounts
	second   int
	arrived  map[base.DatabaseID]int
	ending   map[int][]Move
	moves    map[base.DatabaseID]int
	made     map[Reason]int
}

const moveSeconds, settleSeconds = 3, 30

// newWorld places every database at once, as after a cold start.
func newWorld(v *View, demands []Amounts) *world {
	w := &world{
		View: v, balancer: NewBalancer("n0", time.Second), demands: demands,
		arrived: map[base.DatabaseID]int{}, ending: map[int][]Move{}, moves: map[base.DatabaseID]int{}, made: map[Reason]int{},
	}
	for i, demand := range demands {
		v.SetDemand(database(i), demand)
	}
	w.placeOrphans()
	return w
}

// placeOrphans gives owners to the databases that have none, all by the same view.
func (w *world) placeOrphans() {
	owners := map[base.DatabaseID]rpc.ID{}
	for i := range w.demands {
		if _, alive := w.Nodes[w.Databases[database(i)].Owner]; !alive {
			owners[database(i)], _ = w.Place(database(i), allFit)
		}
	}
	for id, owner := range owners {
		w.Assign(id, Assignment{Owner: owner})
	}
	for _, i := range rand.New(rand.NewPCG(1, 0)).Perm(len(w.demands)) {
		if owner, ok := owners[database(i)]; ok {
			w.open(database(i), owner)
		}
	}
}

func (w *world) open(id base.DatabaseID, owner rpc.ID) {
	w.arrived[id] = w.second
	w.Assign(id, Assignment{Owner: owner, Standby: w.Standby(id, owner, allFit), Usage: w.Databases[id].Usage})
}

func (w *world) now() time.Time { return time.Unix(int64(w.second), 0) }

// run returns how many databases changed owner.
func (w *world) run(seconds int) (moved int) {
	for range seconds {
		w.second++
		for _, m := range w.ending[w.second] {
			if a := w.Databases[m.DB]; m.Reason == Reserve {
				a.Standby = m.To
				w.Assign(m.DB, a)
			} else {
				w.open(m.DB, m.To)
				w.moves[m.DB]++
				moved++
			}
			w.made[m.Reason]++
			w.balancer.Ended(w.now(), m)
		}
		for id, at := range w.arrived {
			if a := w.Databases[id]; w.second-at >= settleSeconds {
				a.Movable = true
				w.Assign(id, a)
				delete(w.arrived, id)
			}
		}
		w.ending[w.second+moveSeconds] = w.balancer.Plan(w.now(), w.View, allFit)
	}
	return moved
}

func (w *world) add(nodes int) {
	for range nodes {
		w.Nodes[nodeID(len(w.Nodes))] = server(len(w.Nodes), "")
	}
}

// spread returns the least and the greatest share of a resource, in means.
func (w *world) spread(r Resource) (least, most float64) {
	var used, capacity Amounts
	var all []float64
	for id, n := range w.Nodes {
		used, capacity = used.plus(w.used[id].demand, +1), capacity.plus(n.capacity(), +1)
		all = append(all, w.used[id].demand.share(n.capacity(), r))
	}
	return slices.Min(all) / used.share(capacity, r), slices.Max(all) / used.share(capacity, r)
}

// expectEven wants the busiest within 1.2 times the mean after so long, and no node idle.
func (w *world) expectEven(t *testing.T, r Resource, seconds int) {
	t.Helper()
	_, before := w.spread(r)
	moved := w.run(seconds)
	least, most := w.spread(r)
	t.Logf("%d databases on %d nodes: the busiest had %.2f times the mean; after %d moves, %.2f to %.2f", len(w.demands), len(w.Nodes), before, moved, least, most)
	if most > 1.2 || least < 0.6 {
		t.Fail()
	}
}

func equal(databases int, demand Amounts) []Amounts {
	return slices.Repeat([]Amounts{demand}, databases)
}

// zipf returns uneven demands that fill about 60% of so many nodes. None is over a third of a node.
func zipf(databases, nodes int) (demands []Amounts) {
	var sum float64
	size := func(i int) float64 { return 1 / float64(i+databases/16) }
	for i := range databases {
		sum += size(i)
	}
	for i := range databases {
		demands = append(demands, Amounts{CPU: int64(size(i) / sum * 6000 * float64(nodes))})
	}
	return demands
}

func TestAQuarterMoreNodesGetTheirShareInTwoMinutesAndNoiseThenMovesLittle(t *testing.T) {
	for _, nodes := range []int{4, 40, 400} {
		for _, demands := range [][]Amounts{equal(10*nodes, Amounts{CPU: 600}), zipf(10*nodes, nodes)} {
			w := newWorld(clusterOf(nodes), demands)
			w.expectEven(t, CPU, 120)
			w.add(nodes / 4)
			w.expectEven(t, CPU, 120)

			clear(w.moves)
			random := rand.New(rand.NewPCG(2, 0))
			noise := func(minutes int) (moved int) {
				for range minutes {
					for i, d := range demands {
						w.SetDemand(database(i), Amounts{CPU: d[CPU] * (85 + random.Int64N(31)) / 100})
					}
					moved += w.run(60)
				}
				return moved
			}
			moved := noise(12)
			t.Logf("noise of 15%% for 12 minutes made %d moves", moved)
			if moved > len(w.moves) || moved > max(len(demands)/20, 1) {
				t.Errorf("%d moves of %d databases", moved, len(w.moves))
			}
			if later := noise(10); later > len(demands)/100 {
				t.Errorf("%d nodes: noise keeps databases moving, %d in ten more minutes", nodes, later)
			}
		}
	}
}

func TestNodesThatReturnUpToThirtySecondsApartShareTheWork(t *testing.T) {
	for _, c := range []struct {
		nodes   int
		demands []Amounts
		scarce  Resource
	}{
		{10, equal(400, Amounts{}), Slots},
		{40, zipf(400, 40), CPU},
		{400, equal(400, Amounts{CPU: 6000}), CPU},
		{10, equal(60, Amounts{Link: 100 << 20}), Link},
		{10, equal(80, Amounts{Memory: 400 << 20}), Memory},
	} {
		w := newWorld(clusterOf(1), c.demands)
		for range 3 {
			w.run(10)
			w.add(c.nodes / 3)
		}
		w.expectEven(t, c.scarce, 90)
		if moved := w.run(15 * 60); moved > 0 {
			t.Errorf("%d more moves followed", moved)
		}
	}
}

func TestOneNewNodeAmongManyGetsWork(t *testing.T) {
	w := newWorld(clusterOf(40), zipf(400, 40))
	w.run(120)
	w.add(1)
	w.expectEven(t, CPU, 120)
}

func TestALargerNodeGetsMore(t *testing.T) {
	w := newWorld(clusterOf(4), equal(60, Amounts{CPU: 500}))
	large := server(4, "")
	large.Capacity[CPU] *= 4
	w.Nodes[large.ID] = large
	w.expectEven(t, CPU, 120)
}

func TestALostZoneIsSpreadEvenlyAtOnce(t *testing.T) {
	for _, nodes := range []int{12, 39, 399} {
		w := newWorld(clusterOf(nodes, "a", "b", "c"), zipf(10*nodes, nodes))
		w.run(15 * 60)
		if before := w.made[Reserve]; nodes < 100 && (w.run(20*60) > 0 || w.made[Reserve] > before) {
			t.Errorf("%d nodes: it does not come to rest: %v after %d", nodes, w.made, before)
		}
		for id, a := range w.Databases {
			if w.Nodes[a.Owner].Zone == w.Nodes[a.Standby].Zone {
				t.Fatalf("%v has its standby in its own zone", id)
			}
		}
		for id, n := range w.Nodes {
			if n.Zone == "c" {
				delete(w.Nodes, id)
			}
		}
		w.placeOrphans()
		fullest := 0.0
		for id := range w.Nodes {
			fullest = math.Max(fullest, w.Pressure(id).Share)
		}
		t.Logf("%d nodes at 60%%: the fullest survivor is at %.0f%%; moves before: %v", nodes, 100*fullest, w.made)
		if _, most := w.spread(CPU); most > 1.2 {
			t.Fail()
		}
	}
}

func TestWhatIsNotWorthAMoveStays(t *testing.T) {
	for name, arrange := range map[string]func(*world){
		"pinned databases": func(w *world) {
			for i := range 20 {
				put(w.View, i, "n1", Amounts{CPU: 1000})
				w.Assign(database(i), Assignment{Owner: "n1"})
			}
		},
		"small ones beside a giant": func(w *world) {
			put(w.View, 0, "n1", Amounts{CPU: 9000})
			put(w.View, 1, "n1", Amounts{CPU: 50})
		},
		"a few that are nearly idle": func(w *world) {
			for i := range fewDatabases {
				put(w.View, i, "n1", Amounts{CPU: 10})
			}
		},
		"a burst": func(w *world) {
			for _, millicores := range []int64{3000, 0, 3000, 0} {
				put(w.View, 0, "n1", Amounts{CPU: millicores})
				put(w.View, 1, "n1", Amounts{CPU: millicores})
				w.run(25)
			}
		},
		"beside a node of 0.2.0": func(w *world) {
			w.Nodes["old"] = Node{ID: "old", CacheBytes: cacheBytes}
			put(w.View, 0, "n1", Amounts{CPU: 3000})
			put(w.View, 1, "n1", Amounts{CPU: 3000})
		},
	} {
		w := newWorld(clusterOf(3), nil)
		arrange(w)
		w.run(120)
		if len(w.moves) > 0 {
			t.Errorf("%s: %d moved", name, len(w.moves))
		}
	}
}

func TestAFullCacheShedsToAnEmptyOneOnly(t *testing.T) {
	for othersBytes, want := range map[int64]int{0: 1, cacheBytes / 2: 0} {
		v, b := clusterOf(2), NewBalancer("n0", time.Second)
		put(v, 9, "n1", Amounts{Cache: othersBytes})
		for i := range 4 {
			put(v, i, "n0", Amounts{Cache: cacheBytes / 4})
		}
		b.Plan(time.Unix(0, 0), v, allFit)
		if moves := b.Plan(time.Unix(60, 0), v, allFit); len(moves) != want {
			t.Errorf("%d moves to a node with %d bytes", len(moves), othersBytes)
		}
	}
}

func TestFullCachesDoNotKeepProcessorsUneven(t *testing.T) {
	w := newWorld(clusterOf(2), nil)
	put(w.View, 9, "n1", Amounts{Cache: cacheBytes})
	for i := range 8 {
		put(w.View, i, "n0", Amounts{CPU: 1000, Cache: cacheBytes / 8})
	}
	w.expectEven(t, CPU, 60)
}

func TestASlowNodeIsEmptiedAndGetsWorkAgain(t *testing.T) {
	w := newWorld(clusterOf(5), zipf(400, 2))
	w.run(120)
	w.Assign(database(1000), Assignment{Owner: "n3"}) // by an operator
	n := w.Nodes["n3"]
	n.Slow = true
	w.Nodes["n3"] = n
	w.run(moveSeconds + 1)
	if w.used["n3"].demand[Slots] != 1 {
		t.Errorf("it has %d databases", w.used["n3"].demand[Slots])
	}
	w.Nodes["n3"] = server(3, "")
	w.expectEven(t, CPU, 120)
}
