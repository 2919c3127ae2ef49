package failover

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// divide puts the nodes in some zones, or in none.
func (w *world) divide(zones int) {
	for i, n := range w.nodes {
		if zones > 0 {
			n.zone = fmt.Sprint(i % zones)
		}
	}
}

// newWorldInThirds returns a settled cluster, and the thirds of it that have the system database and that have no database.
// If there are three zones, each third is one.
func newWorldInThirds(seed uint64, zones int) (w *world, owning, idle []*node) {
	w = newWorld(rand.New(rand.NewPCG(seed, 0)), 15, true)
	w.beacons, w.listingLag = true, 0
	w.divide(zones)
	w.runFor(20 * time.Second)
	var thirds [3][]*node
	for i, n := range w.nodes {
		thirds[i%3] = append(thirds[i%3], n)
	}
	for _, third := range thirds {
		if slices.ContainsFunc(third, func(n *node) bool { return n.tenures[system] == open }) {
			owning = third
		} else if !slices.ContainsFunc(third, func(n *node) bool { return n.tenures[1] == open }) {
			idle = third
		}
	}
	return w, owning, idle
}

// The zone gets the store, etcd and its peers back at different times. Without zones, it is a rack that no node knows of.
func TestAZoneThatWasCutOffTakesNothingWhenItReturns(t *testing.T) {
	const cutFor = 20 * time.Second
	for seed := range uint64(60) {
		zones := []int{3, 0}[seed%2]
		w, _, zone := newWorldInThirds(seed, zones)
		storeLag, etcdLag, peersLag := w.between(0, 3*time.Second), w.between(0, 3*time.Second), 3*time.Second
		if zones > 0 {
			storeLag, peersLag = w.between(-cutFor, 10*time.Second), 10*time.Second
		}
		for _, n := range zone {
			n.view, n.isStandby = w.nodes, true
		}
		w.runFor(time.Second)
		before := w.takeovers
		for _, n := range zone {
			n.noStoreFrom, n.noStoreUntil, n.noEtcdUntil = w.now, w.now.Add(cutFor+storeLag), w.now.Add(cutFor+etcdLag)
			for _, other := range w.nodes {
				w.cut(n, other, !slices.Contains(zone, other))
			}
		}
		w.story = nil
		w.runFor(cutFor + peersLag)
		w.heal()
		w.runFor(20 * time.Second)
		w.stop()
		if w.takeovers != before || w.failure != "" {
			t.Fatalf("seed %d, with %d zones, the store back after %v and etcd after %v:\n%s", seed, zones, cutFor+storeLag, cutFor+etcdLag, strings.Join(w.story, "\n"))
		}
	}
}

// firstClaimAfter kills some nodes, and returns how long it is until the system database is claimed.
func (w *world) firstClaimAfter(victims []*node) time.Duration {
	defer w.stop()
	began, epoch := w.now, w.newest(system).Epoch
	for _, n := range victims {
		w.pause(n, time.Hour)
	}
	for w.newest(system).Epoch == epoch && w.now.Sub(began) < time.Minute {
		w.runFor(50 * time.Millisecond)
	}
	return w.now.Sub(began)
}

func TestADeadZoneIsReplacedBeforeEtcdExpelsIt(t *testing.T) {
	for _, zones := range []int{0, 2, 3} {
		var took []time.Duration
		for seed := range uint64(21) {
			w, victims, _ := newWorldInThirds(seed, zones)
			if zones == 2 {
				zone := w.named(w.newest(system).Owner).zone
				victims = slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.zone != zone })
			}
			took = append(took, w.firstClaimAfter(victims))
		}
		slices.Sort(took)
		t.Logf("%d zones: %v at the median, and %v at worst", zones, took[10], took[20])
		// Of two zones, the one that is left is a majority of only half the samples.
		if took[10] > etcdLease/2 || took[20] > etcdLease && zones != 2 {
			t.Errorf("%d zones: it took %v", zones, took)
		}
	}
}

func TestTheLastZoneTakesOverWithoutEtcd(t *testing.T) {
	for seed := range uint64(10) {
		w, _, last := newWorldInThirds(seed, 3)
		for _, n := range last {
			n.view, n.noEtcdUntil = w.nodes, w.now.Add(time.Hour)
		}
		w.runFor(time.Second)
		took := w.firstClaimAfter(slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return slices.Contains(last, n) }))
		if took > 2*witnessPatience {
			t.Errorf("seed %d: it took %v", seed, took)
		}
	}
}
