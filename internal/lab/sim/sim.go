// Package sim runs the real engine, from transactions down to the store client,
// on several nodes and on virtual time, while everything that may go wrong does.
//
// A seed chooses a plan (plan.go). Faults (faults.go) strike processes
// (process.go) and the store, while clients (client.go, transaction.go) write
// down what they send and what they are told (history.go). Then the faults stop,
// service must come back (calm.go), and the record is held against a model
// (model.go, oracle.go) and against what the store holds (audit.go). Throughout,
// a watcher checks every write and delete that reaches the store (watcher.go).
//
// docs/testing.md says how to run it, replay a seed, and extend it.
package sim

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/lab/simstore"
)

// Report is what became of one seed.
type Report struct {
	// Failures are the promises that were broken. Each starts with its kind.
	Failures []string
	// Story is the faults and takeovers, in order.
	Story []string
	// Tally counts what happened, to show that the run was not an empty one.
	Tally map[string]int
}

// maxFailures bounds each kind in a report: one lost commit makes every later read wrong.
const maxFailures = 3

// world is everything in one run.
type world struct {
	seed    uint64
	plan    plan
	dir     string
	began   time.Time
	objects *watcher
	store   *simstore.Store
	zones   *zones // nil unless the plan has log stores
	tenants []*tenant

	faults  sync.WaitGroup // the faults that have not yet healed
	running sync.WaitGroup // everything that processes do

	mu        sync.Mutex
	nodes     []*process // the last process started on each
	started   int
	lullUntil time.Time // clients rest until then
	report    Report
}

// tenant is one database, and all that has been asked of it.
type tenant struct {
	name    string
	id      base.DatabaseID
	history history

	// These are guarded by world.mu.
	instances          []*instance // being opened, or open
	peeks              []peeked
	copies             []restored
	archivesStuckUntil time.Time
}

// Variant is a family of plans.
type Variant int

const (
	// Ordinary plans give each database a log of its own.
	Ordinary Variant = iota
	// SharedLogs plans give the nodes several databases each, which share logs (sharing.go).
	SharedLogs
	// PredictedWrites plans have many clients queue for one counter (counter.go).
	PredictedWrites
	// WrongDates plans have machines whose clocks NTP keeps, and a store whose dates are wrong, and jump.
	WrongDates
	// Replicas plans have standbys that answer reads (replicas.go).
	Replicas
	// QuickLogs plans are those of SharedLogs with three log stores (quicklog.go).
	QuickLogs
)

// Run simulates one seed. Call it inside a synctest bubble. It keeps disk caches in dir.
func Run(seed uint64, variant Variant, dir string) Report {
	w := &world{seed: seed, dir: dir, began: time.Now(), report: Report{Tally: map[string]int{}}}
	w.plan = drawPlan(w.dice("plan"))
	switch variant {
	case SharedLogs:
		w.plan = w.plan.shared(w.dice("shared plan"))
	case QuickLogs:
		w.plan = w.plan.shared(w.dice("shared plan"))
		w.plan.quick = true
	case WrongDates:
		w.plan.clocks = synchronised
	case Replicas:
		w.plan = w.plan.withReplicas(w.dice("replica plan"))
	case PredictedWrites:
		w.plan = w.plan.withCounter(w.dice("counter plan"))
	}
	w.tell("%+v", w.plan)
	w.nodes = make([]*process, w.plan.nodes)
	w.objects = newWatcher(w)
	w.store = simstore.New(w.objects, seed)
	defer w.store.Close()
	if w.plan.quick {
		w.zones = newZones(w)
		defer w.zones.close()
	}

	w.createTenants()
	w.storm()
	w.calm()
	if w.plan.sharing && len(w.report.Failures) == 0 {
		w.checkLogsAreCollected()
	}
	for _, t := range w.tenants {
		w.audit(t)
	}
	for fault, n := range w.store.Stats().Injected {
		w.count("store: "+fault, int(n))
	}
	return w.report
}

// tell adds a line to the story.
func (w *world) tell(format string, args ...any) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.report.Story = append(w.report.Story, fmt.Sprintf("%9.3fs ", time.Since(w.began).Seconds())+fmt.Sprintf(format, args...))
}

// fail records a broken promise. The run goes on, since what follows often explains it.
func (w *world) fail(format string, args ...any) {
	w.mu.Lock()
	defer w.mu.Unlock()
	kind, _, _ := strings.Cut(format, ":")
	w.report.Tally["failed: "+kind]++
	if w.report.Tally["failed: "+kind] <= maxFailures {
		w.report.Failures = append(w.report.Failures, fmt.Sprintf(format, args...))
	}
}

func (w *world) count(what string, n int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.report.Tally[what] += n
}

// dice is the randomness of one goroutine. Each has its own, so that what one
// draws does not depend on when another ran.
type dice struct{ *rand.Rand }

func (w *world) dice(name string) dice {
	return dice{rand.New(rand.NewPCG(w.seed, xxh3.HashString(name)))}
}

func (d dice) fork() dice { return dice{rand.New(rand.NewPCG(d.Uint64(), d.Uint64()))} }

func (d dice) chance(p float64) bool { return d.Float64() < p }

func (d dice) between(least, most time.Duration) time.Duration {
	return least + time.Duration(d.Int64N(int64(most-least)+1))
}

func oneOf[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }
