package storage_test

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
)

// The clocks of New York showed 01:00 to 02:00 twice on 2021-11-07, and skipped 02:00 to 03:00 on 2021-03-14.
var rangeValues = map[string][]string{
	"a": {"null", "-1", "0", "1", "2", "300", "1.5"},
	"b": {"-1", "0", "1", "2", "3", "256"},
	"c": {"0", "1", "2", "3", "4", "5", "6", "7"},
	"s": {"null", "''", "'a'", "'A '", "'a\t'", "'ab'", "'abc'", "'abd'", "'b'"},
	"p": {"null", "''", "'a'", "'ab'", "'abc'", "'abd'", "'b'"},
	"v": {"null", "0", "1", "2", "3"},
	"at": {"null", "'2021-11-07 00:30:00'", "'2021-11-07 01:00:00'", "'2021-11-07 01:20:00'", "'2021-11-07 01:40:00'", "'2021-11-07 02:00:00'",
		"'2021-11-07 05:20:00'", "'2021-11-07 05:40:00'", "'2021-11-07 06:00:00'", "'2021-11-07 06:20:00'", "'2021-11-07 06:40:00'",
		"'2021-03-14 02:30:00'", "'2021-03-14 06:59:59'", "'2021-03-14 07:00:00'"},
}

func pickValue(r *rand.Rand, column string) string {
	return rangeValues[column][r.IntN(len(rangeValues[column]))]
}

// randomRange constrains the first columns of an index.
func randomRange(r *rand.Rand, columns []string) string {
	var terms []string
	for _, c := range columns[:1+r.IntN(len(columns))] {
		v, w := pickValue(r, c), pickValue(r, c)
		forms := []string{"@ = " + v, "@ <=> " + v, "@ is null", "@ in (" + v + "," + w + "," + pickValue(r, c) + ")", "@ in (" + v + "," + w + ")",
			"@ > " + v, "@ >= " + v, "@ < " + v, "@ <= " + v, "@ between " + v + " and " + w, "@ > " + v + " and @ < " + w, "@ is not null", "@ <> " + v}
		terms = append(terms, strings.ReplaceAll(forms[r.IntN(len(forms))], "@", c))
	}
	return "(" + strings.Join(terms, " and ") + ")"
}

func TestRangesFindWhatAFullScanDoes(t *testing.T) {
	indexes := map[string][]string{
		"primary": {"b", "c"}, "ab": {"a", "b", "c"}, "sa": {"s", "a", "b"}, "pa": {"p", "a"}, "at": {"at", "a"}, "u": {"a", "c", "b"}, "v": {"v", "b"},
	}
	names := []string{"primary", "ab", "sa", "pa", "at", "u", "v"}
	r, f := rand.New(rand.NewPCG(1, 2)), newFixture(t)
	f.exec(`create table t (a int, b int, c int, s varchar(9) collate utf8mb4_general_ci, p text, at timestamp null, v int as (abs(a) % 4),
		primary key (b, c), key ab (a, b), key sa (s, a), key pa (p(2), a), key at (at, a), unique u (a, c, b), key v (v))`)
	for _, b := range rangeValues["b"] {
		for _, c := range rangeValues["c"] {
			f.exec(fmt.Sprintf("insert into t (a, b, c, s, p, at) values (%s, %s, %s, %s, %s, %s)", pickValue(r, "a"), b, c, pickValue(r, "s"), pickValue(r, "p"), pickValue(r, "at")))
		}
	}
	for i := range 1500 {
		f.exec("set time_zone = " + []string{"'UTC'", "'America/New_York'", "'-05:00'"}[i%3])
		first, second := names[r.IntN(len(names))], names[r.IntN(len(names))]
		where := randomRange(r, indexes[first])
		if r.IntN(2) == 0 {
			where += " or " + randomRange(r, indexes[second])
		}
		columns, order := []string{"*", "a, b, c", "s, b, c", "at, v"}[r.IntN(4)], []string{"b, c", "a desc, b desc, c desc", "s, a, b, c"}[r.IntN(3)]
		want := f.answer(fmt.Sprintf("select %s from (select * from t limit 1000) t where %s order by %s", columns, where, order))
		if strings.HasPrefix(want, "error") {
			t.Fatal(where, want)
		}
		f.expect(fmt.Sprintf("select %s from t force index (%s, %s) where %s order by %s", columns, first, second, where, order), want)
	}
}

func TestCrossProductOfPointsIsBounded(t *testing.T) {
	f := newFixture(t)
	f.exec("create table t (a int, b int, c int, primary key (a, b, c))")
	f.load("t", 1000, func(i int) string { return fmt.Sprintf("%d, %d, %d", i%10, i/10%10, i/100) })
	var even []string
	for i := range 1000 {
		even = append(even, fmt.Sprint(2*i))
	}
	f.expect(strings.ReplaceAll("select count(*) from t force index (primary) where a in (@) and b in (@) and c in (@)", "@", strings.Join(even, ",")), "125")
}

// Time is virtual here, so it counts trips to the store.
func TestColdJoinsTakeFewTrips(t *testing.T) {
	onSlowStore(t, func(f *fixture, store *simstore.Store) {
		const rows, picks = 20_000, 300
		f.exec("create table wide (id int primary key, code int unique, half int, padding blob, key (half))", "create table picked (id int primary key, wide int)")
		f.load("wide", rows, func(i int) string { return fmt.Sprintf("%d, %d, %d, repeat('p', 800)", i, rows-i, i/2) })
		f.load("picked", picks, func(i int) string { return fmt.Sprintf("%d, %d", i, 1+i*7919%(rows/2-1)) })
		f.checkpoint()
		store.SetFaults(simstore.Faults{Latency: simstore.Fixed(125 * time.Millisecond)})
		for query, want := range map[string]int{
			"select sum(length(padding)) from picked p join wide w on w.id = p.wide":                800 * picks,
			"select sum(length(padding)) from picked p left join wide w on w.code = p.wide":         800 * picks,
			"select sum(length(padding)) from picked p join wide w on w.id = p.wide + 1":            800 * picks,
			"select sum(length(padding)) from picked p join wide w on w.half = p.wide":              2 * 800 * picks,
			"select sum((select length(padding) from wide w where w.id = p.wide)) from picked p":    800 * picks,
			"select sum(length(padding)) from wide where id in (select wide from picked)":           800 * picks,
			"select count(*) from picked p where not exists (select 1 from wide where id = p.wide)": 0,
		} {
			f.crash()
			f.exec("select * from wide where id = 1") // opens the database, and reads the top of the tree
			began := time.Now()
			f.expect(query, fmt.Sprint(want))
			if took := time.Since(began); took > 1500*time.Millisecond {
				t.Errorf("%v: %s", took, query)
			} else {
				t.Logf("%v: %s", took, query)
			}
		}
	})
}

func TestPrefetchingIsNoCauseOfConflicts(t *testing.T) {
	onSlowStore(t, func(f *fixture, store *simstore.Store) {
		f.exec("create table wide (id int primary key, k int, n int, padding blob, key (k))")
		f.load("wide", 2000, func(i int) string { return fmt.Sprintf("%d, %d, 0, repeat('p', 800)", i, i*7%2000) })
		f.checkpoint()
		f.crash()
		f.exec("begin", "insert into t values (0, 0, 0, '')")
		f.expect("select id from wide force index (k) where k > 0 and n + id % 2 = 0 order by k limit 3", "286\n572\n858")
		f.connect().exec("update wide set n = 1 where k = 9")
		f.exec("commit")
		if n := f.engine.Stats().Restarts; n != 0 {
			t.Errorf("%d restarts", n)
		}
	})
}

func TestEstimatesAreNearTheTruth(t *testing.T) {
	const rowsColumn = 9 // of EXPLAIN
	for _, rows := range []int{200, 20_000} {
		f := newFixture(t)
		f.exec("create table t (id int primary key, ten int, half int, n int, key (ten), key (half))")
		f.load("t", rows, func(i int) string { return fmt.Sprintf("%d, nullif(%d, 0), %d, 0", i, i/10, i%2) })
		for _, where := range []string{"in the memtable", "in the tree"} {
			for query, want := range map[string]int{
				"select * from t": rows,
				"select * from t where id between 50 and 69":                              20,
				"select * from t force index (ten) where ten in (3, 5, 7)":                30,
				"select * from t force index (half) where half = 1":                       rows / 2,
				"select (select max(n) from t b where b.ten = a.n) from t a limit 1":      10,
				"select (select count(*) from t b where b.half = a.ten) from t a limit 1": rows / 2,
			} {
				f.exec("select count(n) from t", "select count(ten) from t", "select count(half) from t") // into the cache
				lines := strings.Split(f.answer("explain "+query), "\n")
				got, _ := strconv.Atoi(strings.Split(lines[len(lines)-1], " | ")[rowsColumn])
				if got < want/2 || got > 2*want {
					t.Errorf("%d rows %s: %s: %d, want about %d", rows, where, query, got, want)
				}
			}
			f.checkpoint()
		}
	}
}
