package suspension

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/varvedb/varve/internal/peer"
)

var epoch = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// death is that of a node, some time after epoch. Each suspect is "ACCOUNT SHAPE", and began a second earlier.
func death(node string, at time.Duration, suspects ...string) record {
	r := record{Node: peer.ID("id@" + node), Seq: 5, Dead: true, at: epoch.Add(at)}
	for _, s := range suspects {
		account, shape, _ := strings.Cut(s, " ")
		r.Suspects = append(r.Suspects, suspect{Account: account + "@%", Shape: shape, Age: time.Second})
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

func held(l ledger, at time.Duration) string {
	return strings.Join(slices.Sorted(maps.Keys(l.judge(epoch.Add(at)).held)), " ")
}

func TestWhoIsHeldOff(t *testing.T) {
	const s, m = time.Second, time.Minute
	refuted := record{Node: "id@a", Seq: 6, at: epoch}
	for _, test := range []struct {
		name    string
		records []record
		want    string
	}{
		{"one death", []record{death("a", 0, "u x")}, ""},
		{"one death, two statements", []record{death("a", 0, "u x", "u y")}, ""},
		{"a retry ends a second node", []record{death("a", 0, "u x", "v y"), death("b", 5*s, "u x", "w y")}, "u@%"},
		{"two machines fail together", []record{death("a", 0, "u x"), death("b", s/2, "u x")}, ""},
		{"two deaths, far apart", []record{death("a", 0, "u x"), death("b", 16*m, "u x")}, ""},
		{"two deaths, different statements", []record{death("a", 0, "u x"), death("b", m, "u y")}, ""},
		{"three deaths, different statements", []record{death("a", 0, "u x"), death("b", 10*m, "u y"), death("c", 20*m, "u z")}, "u@%"},
		{"a failure in between", []record{death("a", 0, "u x"), death("b", m), death("c", 2*m, "u x")}, "u@%"},
		{"many deaths with no suspect", []record{death("a", 0), death("b", m), death("c", 2*m), death("d", 3*m)}, ""},
		{"the first node was only paused", []record{death("a", 0, "u x"), death("b", m, "u x"), refuted}, ""},
	} {
		l := ledgerOf(test.records...)
		if got := held(l, time.Hour); got != test.want {
			t.Errorf("%s: held %q, want %q", test.name, got, test.want)
		}
		if got := held(l, holdLife+time.Hour); got != "" {
			t.Errorf("%s: held %q a day later", test.name, got)
		}
	}
}

func TestAReleaseForgetsOnlyTheDeathsSoFar(t *testing.T) {
	l := ledgerOf(death("a", 0, "u x", "v x"), death("b", time.Minute, "u x", "v x"))
	if released := l.release("u"); !slices.Equal(released, []string{"u@%"}) || held(l, time.Hour) != "v@%" {
		t.Fatalf("released %q, and %q is held", released, held(l, time.Hour))
	}
	for i, want := range []string{"v@%", "u@% v@%"} {
		l.merge(death(fmt.Sprint("c", i), time.Duration(2+i)*time.Minute, "u x"), epoch)
		if got := held(l, time.Hour); got != want {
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
	if len(l) != maxRecords || held(l, time.Hour) != "u@%" {
		t.Errorf("it has %d records, and holds %q", len(l), held(l, time.Hour))
	}
}

func TestShapes(t *testing.T) {
	for text, want := range map[string]string{
		"select  a1\n from t where id = 12 and s = 'it\\'s'":  "select a1 from t where id = ? and s = ?",
		"insert into t values (1, 'x', -2.5), (2, 'y', 0x1f)": "insert into t values (?)",
		"select * from t where id in (?, ?, ?)":               "select * from t where id in (?)",
		"select '" + strings.Repeat("x", 1<<20):               "select ?",
		strings.Repeat("x", 1<<20):                            strings.Repeat("x", maxShapeBytes),
	} {
		if got := shapeOf(text); got != want {
			t.Errorf("%.60s: got %q", text, got)
		}
	}
}
