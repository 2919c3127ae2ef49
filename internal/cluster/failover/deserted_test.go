package failover

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
)

// newWorldWithLoner returns a settled cluster, and a node of it that has neither a database nor etcd.
func newWorldWithLoner(size int) (*world, *node) {
	w := newWorld(rand.New(rand.NewPCG(0, 0)), size, true)
	w.beacons = true
	w.runFor(20 * time.Second)
	for _, n := range w.nodes {
		if n.tenures[0] != open && n.tenures[1] != open {
			n.noEtcdUntil = clock.Instant(time.Hour)
			return w, n
		}
	}
	panic("every node has a database")
}

func TestANodeThatIsCutOffFromAWorkingClusterTakesNothing(t *testing.T) {
	for _, size := range []int{3, 4, 9} {
		w, loner := newWorldWithLoner(size)
		for _, n := range w.nodes {
			w.cut(loner, n, true)
		}
		before := w.takeovers
		w.runFor(10 * time.Minute)
		if w.takeovers != before {
			t.Errorf("%d nodes: %d takeovers", size, w.takeovers-before)
		}
		w.stop()
	}
}
