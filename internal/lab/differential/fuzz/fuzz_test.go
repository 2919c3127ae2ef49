package fuzz

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/varvedb/varve/internal/sql/optimize"
)

var (
	firstSeed    = flag.Uint64("first", 1, "the first seed to run")
	seeds        = flag.Uint64("seeds", 4, "how many seeds to run, each of 600 statements")
	withControls = flag.Bool("controls", false, "compare with MySQL too, with MariaDB and SQLite for second opinions")
	maxFailures  = flag.Int64("failures", 1, "stop after so many failures")
	showExcused  = flag.Bool("excused", false, "print each shrunken case that a known fault of MySQL's excuses")
	shrinks      = flag.Bool("shrink", true, "shrink each failure")
)

const (
	shapesPerSeed = 200
	drawsPerShape = 3
	coldSeeds     = 8 // one in so many
)

// tally counts what became of the statements.
type tally struct {
	mu       sync.Mutex
	counts   map[string]int
	failures atomic.Int64
}

func (t *tally) add(format string, args ...any) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.counts[fmt.Sprintf(format, args...)]++
}

func (t *tally) String() string {
	return strings.Join(each(slices.Sorted(maps.Keys(t.counts)), func(what string) string { return fmt.Sprintf("%9d  %s", t.counts[what], what) }), "\n")
}

func (t *tally) enough() bool { return t.failures.Load() >= *maxFailures }

func TestRandomStatements(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	total := &tally{counts: map[string]int{}}
	var started atomic.Uint64
	var workers sync.WaitGroup
	for range min(uint64(runtime.GOMAXPROCS(0)), *seeds) {
		others := startControls(t)
		workers.Go(func() {
			for n := started.Add(1); n <= *seeds && !total.enough(); n = started.Add(1) {
				seed := *firstSeed + n - 1
				t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
					r := &trial{servers: startServers(t, others, seed%coldSeeds == 0), tally: total, dice: dice{rand.New(rand.NewPCG(seed, 0))}}
					r.run(seed)
				})
			}
		})
	}
	workers.Wait()
	t.Log("\n", total)
}

// trial is the run of one seed.
type trial struct {
	*servers
	*tally
	dice
	db *schema
}

// run gives each shape dice of its own. Otherwise a new pass, function or answer would change all the seed's later statements.
func (r *trial) run(seed uint64) {
	r.db = newSchema(r.dice)
	r.must(r.load(r.db, r.mySQL != nil))
	for shape := 0; shape < shapesPerSeed && !r.enough(); shape++ {
		r.Rand = rand.New(rand.NewPCG(seed, uint64(2*shape+1)))
		ways := []way{{name: "optimized", ask: r.plain.ask}, r.preparing(), r.skipping(r.somePasses()), r.spilling(int64(100 << r.IntN(7)))}
		r.Rand = rand.New(rand.NewPCG(seed, uint64(2*shape+2)))
		commits := r.oneIn(2)
		st := r.fruitfulStatement()
		r.add("shapes")
		sound := true
		for draw := 0; draw < drawsPerShape && sound; draw++ {
			if draw > 0 {
				st.drawConstants(r.Rand)
			}
			sound = r.check(st, ways)
		}
		if sound && len(st.written()) == 1 && commits {
			r.commit(st)
		}
	}
}

// fruitfulStatement passes over most queries that return nothing, since even a wrong plan is likely to get those right.
func (r *trial) fruitfulStatement() statement {
	for {
		st := newStatement(r.dice, r.db)
		if st.targets != nil || r.oneIn(4) {
			return st
		}
		if a := r.plain.ask(st); a.err != nil || len(a.rows) > 0 {
			return st
		}
	}
}

// commit keeps a write, so that later statements read the indexes as it left them, unless that spoils the table.
func (r *trial) commit(st statement) {
	t := st.targets[0]
	r.must(r.plain.exec("begin"))
	failed := r.plain.exec(st.String())
	rows, err := r.plain.fields("select " + namesOf(t.stored()) + " from " + t.name + " order by id")
	r.must(err)
	ids := each(rows, func(row []string) string { return row[0] })
	if failed != nil || len(rows) <= t.size/2 || len(rows) > t.size+2 || len(slices.Compact(ids)) < len(rows) {
		r.must(r.plain.exec("rollback"))
		return
	}
	r.must(r.plain.exec("commit"))
	r.add("writes kept")
	t.rows = rows
	if r.mySQL != nil {
		r.must(r.mySQL.usual.exec("delete from "+t.name, t.insert()))
	}
}

func (r *trial) somePasses() []string {
	names := each(optimize.Passes, func(p optimize.Pass) string { return p.Name })
	if r.oneIn(3) {
		return some(r.dice, r.between(1, len(names)/2), names)
	}
	// Made-up statistics lead to the plans that only large tables would get.
	return append(some(r.dice, r.IntN(3), names), "statistics")
}

// check reports whether all went well.
func (r *trial) check(st statement, ways []way) bool {
	r.add("statements")
	want := r.unoptimized.ask(st)
	switch {
	case isFault(want):
		return r.fail(st, way{name: "unoptimized", ask: r.unoptimized.ask}, func(st statement) bool { return isFault(r.unoptimized.ask(st)) })
	case want.err != nil:
		r.add("statements that fail with error %d", want.code())
	case st.targets != nil:
		r.add("statements that write")
	case len(want.rows) > 0:
		r.add("statements that return rows")
	}
	prepared := want
	for _, w := range ways {
		want := want
		if w.reference != nil {
			prepared = w.reference(st)
			want = prepared
		}
		switch got := w.ask(st); {
		case got.equals(want) && !isFault(got):
			r.add("%s: same", w.name)
		case r.evaluatesOtherwise(r.db, st, got, want):
			r.add("%s: error %d is of a part that only one plan has evaluated", w.name, max(got.code(), want.code()))
		default:
			return r.fail(st, w, func(st statement) bool {
				a, b := w.ask(st), r.referenceFor(w, st)
				return (!a.equals(b) || isFault(a)) && a.code() == got.code() && b.code() == want.code()
			})
		}
	}
	return r.checkWithText(st, prepared, want) && (r.mySQL == nil || r.checkWithMySQL(st, want))
}

// checkWithText lets a prepared statement differ from its text only if MySQL, prepared, gives our answer.
func (r *trial) checkWithText(st statement, prepared, text answer) bool {
	switch {
	case prepared.equals(text):
		r.add("prepared, beside its text: same")
	case r.mySQL != nil && r.mySQL.askPrepared(st).equals(prepared):
		r.add("prepared, beside its text: differs as in MySQL, in %s", r.t.Name())
	default:
		w := way{name: "prepared, beside its text", ask: r.preparing().reference}
		db := r.shrink(st, r.mySQL != nil, func(st statement) bool {
			a, b := w.ask(st), r.unoptimized.ask(st)
			return !a.equals(b) && a.code() == prepared.code() && b.code() == text.code() && (r.mySQL == nil || !r.mySQL.askPrepared(st).equals(a))
		})
		if r.mySQL != nil {
			w.detail = fmt.Sprint("and MySQL's ", r.mySQL.askPrepared(st))
		}
		r.report(db, st, w)
		r.must(r.load(r.db, r.mySQL != nil))
		return false
	}
	return true
}

func isFault(a answer) bool {
	return a.code() < 0 || a.code() == 1105 || a.code() == 1815 || a.code() >= 50000
}

// evaluatesOtherwise reports whether two plans differ only in that one has evaluated something that the other had no need to.
func (r *trial) evaluatesOtherwise(db *schema, st statement, a, b answer) bool {
	explained := func(a answer) bool { return a.err == nil || bothRaise(r.unoptimized.ask, r.plain.ask, db, st, a) }
	return a.code() != b.code() && explained(a) && explained(b)
}

// fail shrinks a case that still fails, reports it, and puts the database back.
func (r *trial) fail(st statement, w way, fails func(statement) bool) bool {
	db := r.shrink(st, false, fails)
	if r.evaluatesOtherwise(db, st, w.ask(st), r.referenceFor(w, st)) {
		r.add("%s: once shrunken, the error is of a part that only one plan has evaluated", w.name)
	} else {
		r.report(db, st, w)
	}
	r.must(r.load(r.db, r.mySQL != nil))
	return false
}

func (r *trial) report(db *schema, st statement, w way) {
	r.failures.Add(1)
	r.add("%s: WRONG", w.name)
	script := each(db.script(true), func(text string) string { return fmt.Sprintf("%.1500s;\n", text) })
	r.t.Errorf("wrong answer (%s %s)\n%s%v;\nunoptimized: %v\n%s: %v", w.name, w.detail, strings.Join(script, ""), st.node, r.referenceFor(w, st), w.name, w.ask(st))
}
