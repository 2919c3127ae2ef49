package differential

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

var (
	firstSeed = flag.Uint64("first", 1, "the first seed to run")
	seeds     = flag.Uint64("seeds", 12, "how many seeds to run")
)

func TestSameAnswers(t *testing.T) {
	judge, count := startMySQL(t), *seeds
	if testing.Short() {
		count = min(count, 3)
	}
	var all []uint64
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		all = append(all, seed)
	}
	if judge != "" && !testing.Short() { // each of these has failed
		all = append(all, 13, 26, 30, 33, 37, 44, 52, 53, 67, 85, 92, 95, 105, 108, 112)
	}
	for _, seed := range slices.Compact(slices.Sorted(slices.Values(all))) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			newTrial(t, seed, judge).run()
		})
	}
}

// trial is the run of one seed.
type trial struct {
	t *testing.T
	generator
	bucket        objstore.Bucket
	varve         *varve
	ours          []*client
	all           []*client
	changes       []string // all but the queries so far
	inTransaction bool

	// These have databases of their own, since a placeholder need not mean what a literal does. They are nil without MySQL.
	driven preparers
	driver driver
}

func newTrial(t *testing.T, seed uint64, judge string) *trial {
	r := &trial{t: t, bucket: simstore.NewMemory()}
	r.shape, r.constants = rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
	r.ours = []*client{{name: "indexed"}, {name: "prepared", prepares: true}, {name: "bare", unindexed: true, bare: true}}
	r.all = slices.Clone(r.ours)
	if judge != "" {
		reference, name := &client{name: "mysql", unindexed: true}, fmt.Sprint("seed", seed)
		reference.connect(t, judge, "create database "+name+" collate utf8mb4_0900_bin", "use "+name)
		r.all = append(r.all, reference)
		r.driver = drivers[seed%uint64(len(drivers))]
		r.driven.theirs = newPreparer(t, judge, "create database driven"+name+" collate utf8mb4_0900_bin", "use driven"+name)
	}
	r.start()
	t.Cleanup(func() {
		for _, c := range r.all {
			c.close()
		}
		if t.Failed() {
			t.Log("after:\n" + strings.Join(r.changes, ";\n"))
		}
	})
	return r
}

func (r *trial) start() {
	r.varve = startVarve(r.t, r.bucket)
	for _, c := range r.ours {
		c.connect(r.t, r.varve.address, "create database if not exists "+c.name+" collate utf8mb4_0900_bin", "use "+c.name)
	}
	if r.driven.theirs != nil {
		r.driven.ours = newPreparer(r.t, r.varve.address, "create database if not exists driven collate utf8mb4_0900_bin", "use driven")
	}
}

func (r *trial) run() {
	for range 2 {
		r.check(r.createTable())
		t := r.tables[len(r.tables)-1]
		r.check(r.createIndex(t), r.createIndex(t))
		r.check(r.repeat(12, func() statement { return r.insert(t, 1, false) })...)
		r.check(r.insert(t, 4, false), r.insert(t, 4, false), r.createIndex(t), dump(t))
	}
	for _, event := range []func(){r.checkpoint, r.restart, r.checkpoint, r.restart} {
		for range 30 {
			r.step()
		}
		event()
		r.check(dump(r.tables[0]), dump(r.tables[1]))
	}
}

func (r *trial) step() {
	switch t, n := pick(r.shape, r.tables), r.shape.IntN(40); {
	case n == 0:
		r.check(r.alter(t), dump(t))
	case n == 1:
		r.check(r.transaction()...)
		r.check(dump(r.tables[0]), dump(r.tables[1]))
	case n < 10:
		r.check(append(r.repeat(3, func() statement { return r.write(t) }), dump(t))...)
	default:
		r.check(r.repeat(3, r.query)...)
	}
}

func (r *trial) checkpoint() {
	for _, c := range r.ours {
		r.varve.checkpoint(r.t, c.name)
	}
}

func (r *trial) restart() {
	for _, c := range r.ours {
		c.close()
	}
	r.varve.stop()
	r.start()
}

// check runs statements everywhere. Once the data may differ there is no use in going on.
func (r *trial) check(statements ...statement) {
	for _, s := range statements {
		text := unmark.Replace(s.text)
		r.checkDriven(s)
		clients := r.all
		answers, same := make([]answer, len(clients)), true
		r.inTransaction = s.text == "begin" || r.inTransaction && s.text != "commit" && s.text != "rollback"
		for i, c := range clients {
			run := func(s statement) answer { return c.run(r.t.Context(), s) }
			if slices.Contains(r.ours, c) {
				answers[i] = run(s)
			} else {
				answers[i] = r.crossExamine(run, s, func(a answer) bool { return a.text == answers[0].text })
			}
			same = same && answers[i].text == answers[0].text
		}
		if !s.isQuery {
			r.changes = append(r.changes, text)
		}
		if same && (answers[0].err == nil || s.isWrite) {
			continue
		}
		report := "DIFFERENT: " + text
		for i, c := range clients {
			report += fmt.Sprintf("\n%8s: %s", c.name, answers[i].text)
			if answers[i].err != nil {
				report += fmt.Sprintf(" (%v)", answers[i].err)
			}
		}
		r.t.Error(report)
		if !s.isQuery || strings.HasPrefix(text, "select *") {
			r.t.FailNow()
		}
	}
}

// checkDriven runs a statement as the seed's driver would send it. As ever, MySQL has no indexes.
func (r *trial) checkDriven(s statement) {
	if r.driven.ours == nil {
		return
	}
	got := r.driven.ours.run(r.driver, s)
	if s.isIndex {
		return
	}
	agrees := func(a answer) bool { return withoutZeros(got.text) == withoutZeros(a.text) }
	if want := r.crossExamine(func(s statement) answer { return r.driven.theirs.run(r.driver, s).answer }, s, agrees); !agrees(want) {
		r.t.Fatalf("DIFFERENT by %s: %s\n   varve: %s (%v)\n   mysql: %s (%v)", r.driver.name, s.text, got.text, got.err, want.text, want.err)
	}
}
