package suspension

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/cluster/rpc"
)

// doomed is a node that is short of memory from 1,000 MiB on, with sessions of u and v.
type doomed struct {
	u, v bench
	mib  int64
}

// reach lets the running statements become suspect, and the node grow.
func (n *doomed) reach(mib int64) {
	n.mib = mib
	n.u.suspectAfter(minTicks)
	n.v.suspectAfter(minTicks)
	n.u.sampleMemory()
	time.Sleep(time.Second)
}

// heldAfter returns what is suspended when so many nodes have died after the same events, and so many are left.
func heldAfter(t *testing.T, deaths, left int, events func(*doomed)) string {
	l := ledger{}
	for i := range deaths {
		synctest.Test(t, func(*testing.T) {
			n := &doomed{u: newBench(&verdict{})}
			n.v = bench{n.u.Monitor, n.u.NewTracker("v@%", nil)}
			n.u.cfg.ShortOfMemory, n.u.cfg.MemoryInUse = func() bool { return n.mib >= 1000 }, func() int64 { return n.mib << 20 }
			n.reach(100)
			events(n)
			r, _ := n.u.nextReport(new(uint64))
			l.merge(record{Node: rpc.ID(fmt.Sprint("id@", i)), Dead: true, Suspects: r.Suspects, at: epoch.Add(time.Duration(i) * time.Minute)}, epoch)
		})
	}
	return listed(l.judge(epoch.Add(time.Duration(deaths-1)*time.Minute), left == 1))
}

func TestAShortageIsNotBlamedOnABystander(t *testing.T) {
	older := func(n *doomed) {
		n.v.Begin("report")
		n.reach(150)
		n.u.Begin("x")
		n.reach(1000)
	}
	newer := func(n *doomed) {
		n.u.Begin("x")
		n.reach(500)
		n.v.Begin("report")
		n.reach(1000)
	}
	for name, events := range map[string]func(*doomed){"an older": older, "a newer": newer} {
		if got := heldAfter(t, 2, 2, events); got != "u x 40m30s" {
			t.Errorf("beside %s statement, held: %s", name, got)
		}
	}
	if got := heldAfter(t, 4, 2, older); got != "u x 24h0m0s" {
		t.Errorf("after four deaths with one cause, held: %s", got)
	}
	shields := []string{"u@%", "u@%", "w@%", "w@%"} // each is suspended after two deaths
	hiding := func(n *doomed) {
		n.u.account, shields = shields[0], shields[1:]
		older(n)
	}
	if got := heldAfter(t, 4, 2, hiding); !strings.Contains(got, "v report 30s") {
		t.Errorf("a statement can hide behind others for ever; held: %s", got)
	}
}

func TestKillsCountOnlyAgainstAStatementThatWasSwellingItsNode(t *testing.T) {
	for _, test := range []struct {
		name           string
		deaths, left   int
		heldMiB        int64
		before, during []int64
		want           string
	}{
		{"it was", 2, 1, 200, nil, []int64{300, 600}, "u x 30s"},
		{"with nodes to spare, two kills may have been by hand", 2, 2, 100, nil, []int64{300}, ""},
		{"and so may three", 3, 2, 200, nil, []int64{300, 600}, ""},
		{"but four are too many", 4, 2, 200, nil, []int64{300, 600}, "u x 30s"},
		{"only once", 1, 1, 200, nil, []int64{300, 600}, ""},
		{"it held little", 2, 1, 20, nil, []int64{300, 600}, ""},
		{"the growth had ended", 2, 1, 200, nil, []int64{600, 600, 600}, ""},
		{"the node had been larger", 2, 1, 200, []int64{700, 100}, []int64{300, 600}, ""},
	} {
		got := heldAfter(t, test.deaths, test.left, func(n *doomed) {
			for _, mib := range test.before {
				n.reach(mib)
			}
			n.u.CountMemory(func() int64 { return test.heldMiB << 20 })
			n.u.Begin("x")
			n.v.Begin("report")
			for _, mib := range test.during {
				n.reach(mib)
			}
		})
		if got != test.want {
			t.Errorf("%s: held %q, want %q", test.name, got, test.want)
		}
	}
}
