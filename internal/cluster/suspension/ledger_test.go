package suspension

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/varvedb/varve/internal/cluster/rpc"
)

var epoch = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// death is the crash of a node, some time after epoch. Each suspect is "ACCOUNT SHAPE", and began a second earlier.
func death(node string, at time.Duration, suspects ...string) record {
	r := record{Node: rpc.ID("id@" + node), Seq: 5, Dead: true, at: epoch.Add(at)}
	for _, s := range suspects {
		account, shape, _ := strings.Cut(s, " ")
		r.Suspects = append(r.Suspects, suspect{Account: account + "@%", Shape: shape, Age: time.Second, Crashed: true})
	}
	return r
}

func ledgerOf(records ...record) ledger {
	l := ledger{}
	for _, r := range records {
		l.merge(r, epoch)
	}
	return l
}

// killed makes a death one that came from outside, while the suspects merely ran.
func killed(r record) record {
	for i := range r.Suspects {
		r.Suspects[i].Crashed = false
	}
	return r
}

// swelled gives a death evidence that weighs as much as a crash, but is no proof.
func swelled(r record) record {
	for i := range r.Suspects {
		r.Suspects[i].Crashed, r.Suspects[i].Swelled = false, true
	}
	return r
}

// outOfMemory blames a shortage on the first suspect.
func outOfMemory(r record) record {
	r.Suspects[0].ShortOfMemory, r.Suspects[0].Crashed = true, false
	return r
}

// held lists each suspension on a cluster's last node as its account, the shape or * for all, and its length.
func held(l ledger, at time.Duration) string { return listed(l.judge(epoch.Add(at), true)) }

func listed(v *verdict) string {
	var list []string
	for _, h := range v.holds() {
		shape := h.Statement
		if h.WholeAccount {
			shape = "*"
		}
		list = append(list, fmt.Sprint(strings.TrimSuffix(h.Account, "@%"), " ", shape, " ", h.Until.Sub(h.Since)))
	}
	return strings.Join(list, ", ")
}

func TestWhatIsSuspended(t *testing.T) {
	const s, m = time.Second, time.Minute
	refuted := record{Node: "id@a", Seq: 6, at: epoch.Add(m)}
	for _, test := range []struct {
		name    string
		records []record
		want    string // just after the last
	}{
		{"one death", []record{outOfMemory(death("a", 0, "u x"))}, ""},
		{"one crash", []record{death("a", 0, "u x")}, "u x 5m0s"},
		{"one death, two statements", []record{swelled(death("a", 0, "u x", "u y"))}, ""},
		{"a retry ends a second node", []record{swelled(death("a", 0, "u x", "v y")), swelled(death("b", 5*s, "u x", "w y"))}, "u x 30s"},
		{"and later a third", []record{death("a", 0, "u x"), death("b", 5*s, "u x"), death("c", m, "u x")}, "u x 5m0s"},
		{"and a fourth", []record{death("a", 0, "u x"), death("b", 5*s, "u x"), death("c", m, "u x"), death("d", 7*m, "u x")}, "u x 40m30s"},
		{"both ran out of memory", []record{outOfMemory(death("a", 0, "u x")), outOfMemory(death("b", 5*s, "u x"))}, "u x 40m30s"},
		{"the window opens when the suspension ends",
			[]record{outOfMemory(death("a", 0, "u x")), outOfMemory(death("b", m, "u x")), outOfMemory(death("c", 50*m, "u x"))}, "u x 24h0m0s"},
		{"two kills or power cuts", []record{killed(death("a", 0, "u x")), killed(death("b", 18*s, "u x"))}, ""},
		{"three power cuts", []record{killed(death("a", 0, "u x")), killed(death("b", m, "u x")), killed(death("c", 2*m, "u x"))}, ""},
		{"two kills", []record{killed(death("a", 0, "u x")), killed(death("b", 5*s, "u x"))}, ""},
		{"a crash, then a kill", []record{death("a", 0, "u x"), killed(death("b", 5*m, "u x"))}, ""},
		{"four kills, different statements",
			[]record{killed(death("a", 0, "u x")), killed(death("b", m, "u y")), killed(death("c", 2*m, "u z")), killed(death("d", 3*m, "u w"))}, ""},
		{"two machines fail together", []record{swelled(death("a", 0, "u x")), swelled(death("b", s/2, "u x"))}, ""},
		{"two deaths, far apart", []record{swelled(death("a", 0, "u x")), swelled(death("b", 16*m, "u x"))}, ""},
		{"a death long after a suspension", []record{death("a", 0, "u x"), swelled(death("b", 20*m+30*s, "u x"))}, ""},
		{"two deaths, different statements", []record{outOfMemory(death("a", 0, "u x")), outOfMemory(death("b", m, "u y"))}, ""},
		{"three crashes, different statements", []record{death("a", 0, "u x"), death("b", 10*m, "u y"), death("c", 20*m, "u z")}, "u z 5m0s"},
		{"four", []record{death("a", 0, "u x"), death("b", 10*m, "u y"), death("c", 20*m, "u z"), death("d", 30*m, "u w")}, "u * 5m0s, u w 5m0s"},
		{"three shortages, different statements",
			[]record{outOfMemory(death("a", 0, "u x")), outOfMemory(death("b", 10*m, "u y")), outOfMemory(death("c", 20*m, "u z"))}, "u * 40m30s"},
		{"a failure between two crashes", []record{death("a", 0, "u x"), death("b", m), death("c", 2*m, "u x")}, "u x 5m0s"},
		{"a failure between two shortages", []record{outOfMemory(death("a", 0, "u x")), death("b", m), outOfMemory(death("c", 2*m, "u x"))}, "u x 40m30s"},
		{"many deaths with no suspect", []record{death("a", 0), death("b", m), death("c", 2*m), death("d", 3*m)}, ""},
		{"the first node was only paused", []record{death("a", 0, "u x"), swelled(death("b", m, "u x")), refuted}, ""},
	} {
		l, end := ledgerOf(test.records...), test.records[len(test.records)-1].at.Sub(epoch)
		if got := held(l, end+s); got != test.want {
			t.Errorf("%s: held %q, want %q", test.name, got, test.want)
		}
		if got := held(l, end+recordLife); got != "" {
			t.Errorf("%s: held %q a day later", test.name, got)
		}
	}
}

// The attacker ends a node whenever it is let, and a node takes five seconds to end.
func TestAnAttackerEndsFewNodesInADay(t *testing.T) {
	for _, test := range []struct {
		varies, fillsMemory bool
		want                int
	}{{false, true, 3}, {true, true, 4}, {false, false, 6}, {true, false, 8}} {
		l, deaths := ledger{}, 0
		for at := time.Duration(0); at < 24*time.Hour; at += 5 * time.Second {
			shape := "x"
			if test.varies {
				shape = fmt.Sprint("x", deaths)
			}
			if hold := l.judge(epoch.Add(at), false).holdOn("u@%", shape); hold != nil {
				at = hold.Until.Sub(epoch)
				continue
			}
			r := death(fmt.Sprint(deaths), at+2*time.Second, "u "+shape)
			r.Suspects[0].ShortOfMemory, r.Suspects[0].Crashed = test.fillsMemory, !test.fillsMemory
			l.merge(r, r.at)
			deaths++
		}
		if deaths != test.want {
			t.Errorf("%+v: %d nodes died", test, deaths)
		}
	}
}

func TestAReleaseForgetsOnlyTheDeathsSoFar(t *testing.T) {
	const s = time.Second
	l := ledgerOf(death("a", 0, "u x", "v x"), death("b", 5*s, "u x", "v x"))
	if released := l.release("u"); !slices.Equal(released, []string{"u@%"}) || held(l, 20*s) != "v x 5m0s" {
		t.Fatalf("released %q, and %q is held", released, held(l, 20*s))
	}
	for i, want := range []string{"v x 5m0s", "u x 30s, v x 5m0s"} {
		l.merge(swelled(death(fmt.Sprint("c", i), time.Duration(2+i)*5*s, "u x")), epoch)
		if got := held(l, 20*s); got != want {
			t.Errorf("after %d more deaths, %q is held", i+1, got)
		}
	}
}

func TestLedgersConvergeInAnyOrder(t *testing.T) {
	released, later := death("a", 0, "u x"), death("a", 0, "u x", "v x")
	released.Released, later.Seq = []string{"u@%"}, 7
	records := []record{death("a", 0, "u x"), released, later, death("b", 0, "u x"), {Node: "id@b", Seq: 6, at: epoch}}
	want := ledgerOf(records...)
	for range 100 {
		rand.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
		got := ledgerOf(records...)
		if diff := cmp.Diff(want, got, cmp.AllowUnexported(record{})); diff != "" {
			t.Fatal(diff)
		}
		if slices.ContainsFunc(records, func(r record) bool { return got.merge(r, epoch) }) {
			t.Fatal("a record was news twice, so gossip would never end")
		}
	}
}

func TestTheLedgerIsBoundedAndKeepsAccusations(t *testing.T) {
	l := ledgerOf(death("a", 0, "u x"), death("b", time.Minute, "u x"))
	for i := range 2 * maxRecords {
		l.merge(death(fmt.Sprint(i), time.Hour), epoch)
	}
	if len(l) != maxRecords || held(l, time.Minute) != "u x 5m0s" {
		t.Errorf("it has %d records, and holds %q", len(l), held(l, time.Minute))
	}
}
