package suspension

import (
	"strings"
	"testing"
)

func growingReport(n *doomed) {
	n.u.CountMemory(func() int64 { return 100 << 20 })
	n.u.Begin("report")
	n.reach(300)
}

func TestKnownBugFourKillsByHandSuspendNothing(t *testing.T) {
	// Shows as: held: u report 30s
	if got := heldAfter(t, 4, 2, growingReport); got != "" {
		t.Errorf("held: %s", got)
	}
}

func TestKnownBugTwoKillsByHandThatLeaveOneNodeSuspendNothing(t *testing.T) {
	// Shows as: held: u report 30s
	if got := heldAfter(t, 2, 1, growingReport); got != "" {
		t.Errorf("held: %s", got)
	}
}

func TestKnownBugABystanderOfTwoAccountsShortagesIsNotSuspended(t *testing.T) {
	causes := []string{"u@%", "u@%", "w@%", "w@%"}
	got := heldAfter(t, len(causes), 2, func(n *doomed) {
		n.u.account, causes = causes[0], causes[1:]
		n.v.Begin("report")
		n.reach(150)
		n.u.Begin("x")
		n.reach(1000)
	})
	// Shows as: held: ... v report 30s
	if strings.Contains(got, "v report") {
		t.Errorf("held: %s", got)
	}
}
