package failover

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
)

func TestANodeThatHasLostEtcdAndItsOnlyPeerSeldomTakesOver(t *testing.T) {
	w := newWorld(rand.New(rand.NewPCG(0, 0)), 2, true)
	defer w.stop()
	w.runFor(20 * time.Second)
	w.cut(w.nodes[0], w.nodes[1], true)
	w.nodes[0].noEtcdUntil = clock.Instant(time.Hour)
	w.runFor(5 * time.Minute)
	before := w.takeovers
	const periods, databases = 2, 2
	w.runFor(periods * duelMemory)
	if got := w.takeovers - before; got > periods*databases*2 { // each goes there and back once in a period
		t.Errorf("%d more takeovers in ten minutes", got)
	}
}
