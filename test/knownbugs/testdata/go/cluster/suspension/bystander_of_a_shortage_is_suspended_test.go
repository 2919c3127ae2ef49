package suspension

import (
	"fmt"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/cluster/rpc"
)

// On each of two nodes, v's report has long been running, with memory to spare, when u's statement fills it with what is not counted.
func TestKnownBugAShortageIsNotBlamedOnABystander(t *testing.T) {
	// Shows as: held: u select f(?) 40m30s, v select
	l := ledger{}
	for i := range 2 {
		cause := newBench(&verdict{})
		bystander := bench{cause.Monitor, cause.NewTracker("v@%", nil)}
		cause.cfg.ShortOfMemory = func() bool { return false }
		bystander.Begin("select count(*) from t a, t b, t c")
		bystander.suspectAfter(100)
		cause.sampleMemory()
		cause.Begin("select f(?)")
		cause.suspectAfter(minTicks)
		cause.cfg.ShortOfMemory = func() bool { return true }
		cause.sampleMemory()
		r, _ := cause.nextReport(new(uint64))
		l.merge(record{Node: rpc.ID(fmt.Sprint("id@", i)), Dead: true, Suspects: r.Suspects, at: epoch.Add(time.Duration(i) * time.Minute)}, epoch)
	}
	if got := held(l, time.Minute); got != "u select f(?) 40m30s" {
		t.Errorf("held: %s", got)
	}
}
