package failover

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
)

func TestKnownBugANodeThatHasLostEtcdAndItsOnlyPeerStopsTakingOver(t *testing.T) {
	w := newWorld(rand.New(rand.NewPCG(0, 0)), 2, true)
	defer w.stop()
	w.runFor(20 * time.Second)
	w.cut(w.nodes[0], w.nodes[1], true)
	w.nodes[0].noEtcdUntil = clock.Instant(time.Hour)
	w.runFor(5 * time.Minute)
	before := w.takeovers
	w.runFor(10 * time.Minute)
	if w.takeovers != before {
		t.Errorf("%d more takeovers in ten minutes", w.takeovers-before)
	}
}
