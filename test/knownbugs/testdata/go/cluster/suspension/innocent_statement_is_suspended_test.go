package suspension

import (
	"strings"
	"testing"
)

func TestKnownBugTwoKillsByHandSuspendNothing(t *testing.T) {
	// Shows as: held: u report 30s
	got := heldAfter(t, 2, func(n *doomed) {
		n.u.CountMemory(func() int64 { return 100 << 20 })
		n.u.Begin("report")
		n.reach(300)
	})
	if got != "" {
		t.Errorf("held: %s", got)
	}
}

func TestKnownBugABystanderOfFourShortagesIsNotSuspended(t *testing.T) {
	// Shows as: held: ... v report 30s
	got := heldAfter(t, 4, func(n *doomed) {
		n.v.Begin("report")
		n.reach(150)
		n.u.Begin("x")
		n.reach(1000)
	})
	if strings.Contains(got, "v report") {
		t.Errorf("held: %s", got)
	}
}
