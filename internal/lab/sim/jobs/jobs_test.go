package jobs

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tool/check"
	"github.com/varvedb/varve/internal/txn"
	"github.com/varvedb/varve/internal/txn/job"
)

var (
	first = flag.Uint64("first", 1, "the first seed")
	seeds = flag.Uint64("seeds", 6, "how many seeds to run")
)

const (
	retention = 40 * time.Minute
	grace     = time.Minute
	// The writer is busy while the job runs, and otherwise only keeps history moving.
	busyPace, idlePace = 100 * time.Millisecond, time.Minute
	// maxSteps is about as many as a job takes. Consecutive seeds first crash at each of them in turn.
	maxSteps = 400
)

var mustHappen = []string{
	"crashes while waiting", "crashes while reading rows", "crashes while merging runs", "crashes while writing pages",
	"crashes while catching up", "crashes while receiving rows", "feeds resumed", "scans resumed", "pauses beyond the retention", "objects collected", "orphans swept",
	"copies that abandon the job", "restores after the switch", "restores before the switch", "true duplicates", "jobs by commits",
	"interruptions while reading rows", "interruptions while receiving rows", "interruptions while writing pages", "checkpoints that were not waited for",
	"turns that ended while reading rows", "turns that ended while writing pages", "batches cut short", "switches seen on a replica",
}

func TestJobs(t *testing.T) {
	var (
		next    atomic.Uint64
		workers sync.WaitGroup
		total   = world{tally: map[string]int{}}
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1); i <= *seeds && !t.Failed(); i = next.Add(1) {
				for what, count := range simulate(t, *first+i-1) {
					total.count(what, count)
				}
			}
		})
	}
	workers.Wait()
	for _, what := range slices.Sorted(maps.Keys(total.tally)) {
		t.Logf("%9d %s", total.tally[what], what)
	}
	for _, what := range mustHappen {
		if *seeds >= 100 && !t.Failed() && total.tally[what] == 0 {
			t.Errorf("%q never happened in %d seeds", what, *seeds)
		}
	}
}

func simulate(t *testing.T, seed uint64) (tally map[string]int) {
	t.Run(fmt.Sprint(seed), func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(seed)
			w.live(int64(1 + seed*37%maxSteps))
			w.close()
			if len(w.failures) > 0 {
				t.Errorf("seed %d failed\n%s", seed, strings.Join(w.failures[:min(len(w.failures), 5)], "\n"))
			}
			tally = w.tally
		})
	})
	return tally
}

// errWrong is an answer that no fault excuses.
var errWrong = errors.New("wrong answer")

// world is one run. One goroutine, the driver, owns its dice.
type world struct {
	*rand.Rand
	objects    objstore.Bucket
	store      *simstore.Store
	id         base.DatabaseID
	rows       int
	sorted     bool
	replicated bool
	fed        bool // the rows come by a job.Feed, and never change
	// crashesHard stops a machine at once. Otherwise it goes on working until it finds that it is fenced.
	crashesHard bool
	duplicated  bool // two rows may have been given one unique value

	disturbances

	machine *machine
	booted  int
	zombies sync.WaitGroup

	mu       sync.Mutex
	gone     []base.DatabaseID
	failures []string
	tally    map[string]int
}

func newWorld(seed uint64) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), objects: simstore.NewMemory(), id: base.NewDatabaseID(), tally: map[string]int{}}
	w.rows, w.sorted, w.crashesHard = oneOf(w, 40, 200, 400), w.IntN(8) > 0, w.IntN(2) == 0
	w.fed, w.replicated = w.sorted && seed%5 == 0, seed%3 == 0
	w.disturbances = newDisturbances(seed, w.sorted)
	w.store = simstore.New(w.objects, seed)
	w.store.SetFaults(oneOf(w, simstore.Typical(), simstore.Hostile()))
	w.replace()
	m := w.machine
	m.guard <- struct{}{}
	_, err := m.txns.Run(m.ctx, txn.Options{}, func(tx *txn.Txn) (err error) {
		for id, unique := range w.Perm(w.rows) {
			err = errors.Join(err, m.put(tx, id, row{unique, w.IntN(classes)}))
		}
		return errors.Join(err, tx.Clear(m.ctx, kv.Span{Start: rowKey(w.rows), End: kv.PrefixEnd(source)}))
	})
	<-m.guard
	w.judge("loading", err)
	return w
}

func oneOf[T any](w *world, choices ...T) T { return choices[w.IntN(len(choices))] }

// replace has a new machine take over, and leaves the old one running for a while.
func (w *world) replace() {
	if old := w.machine; old != nil {
		w.zombies.Go(func() {
			if !w.crashesHard {
				time.Sleep(time.Minute)
			}
			old.stop()
		})
	}
	m, rng := w.boot(), rand.New(rand.NewPCG(w.Uint64(), 0))
	m.workers.Go(m.collect)
	m.workers.Go(func() { m.write(rng) })
	w.machine = m
}

func (w *world) close() {
	w.machine.stop()
	w.zombies.Wait()
	w.store.Close()
}

func (w *world) judge(what string, err error) {
	if err == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.failures = append(w.failures, fmt.Sprintf("%s: %v", what, err))
}

func (w *world) failed() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.failures) > 0
}

func (w *world) count(what string, n int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.tally[what] += n
}

func (w *world) goneCopies() []base.DatabaseID {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.gone)
}

// live runs the job to its end through any number of crashes, and then reads its history.
func (w *world) live(fuse int64) {
	if !w.sorted {
		fuse = 0 // such a job cannot be resumed
		w.count("jobs by commits", 1)
	}
	began := time.Now()
	for crashes := 0; !w.failed(); crashes++ {
		switchedAt, crashed := w.attempt(fuse)
		if !crashed {
			w.lookBack(began, switchedAt)
			return
		}
		w.replace()
		w.afterCrash()
		fuse = oneOf(w, 1+w.Int64N(maxSteps/10), 1+w.Int64N(maxSteps/3))
		if crashes >= 6 {
			fuse = 0
		}
	}
}

func (w *world) afterCrash() {
	if w.IntN(4) == 0 {
		w.branch()
	}
	if w.IntN(30) == 0 && !w.fed {
		w.duplicate()
	}
	pause := oneOf(w, 0, 0, 0, 0, 3*grace, retention/3, retention*3/2)
	if pause > retention {
		w.count("pauses beyond the retention", 1)
	}
	time.Sleep(pause)
}

// duplicate gives two new rows, which the writer never changes, one unique value.
func (w *world) duplicate() {
	m := w.machine
	w.duplicated = true
	_, err := m.txns.Run(m.ctx, txn.Options{}, func(tx *txn.Txn) error {
		if switched, err := tx.Get(m.ctx, switchKey, txn.Access{}); err != nil || switched.Exists() {
			return err
		}
		return errors.Join(m.put(tx, 90_000, row{90_000, 2}), m.put(tx, 90_001, row{90_000, 3}))
	})
	w.judge("adding a duplicate", err)
}

func (w *world) spec() job.Spec {
	spec := job.Spec{
		ID: jobID, Source: source, Targets: targets, Scratch: scratch, Map: mapRows, Sorted: w.sorted, Serial: w.IntN(8) == 0,
		Limits: job.Limits{
			Workers: oneOf(w, 1, 3), BatchRows: oneOf(w, 3, 20), RunBytes: oneOf[int64](w, 1<<10, 3<<10), BlockBytes: oneOf(w, 300, 2<<10),
			BlockRows: oneOf(w, 2, 0), FanIn: oneOf(w, 2, 3, 64), IngestBytes: oneOf[int64](w, 2<<10, 8<<10, 0), SliceBytes: oneOf[int64](w, 1, 4<<10, 0),
			OutputBytes: w.outputBytes,
		},
	}
	if w.fed {
		spec.Source = nil
	}
	return spec
}

// attempt runs the job until it ends or the fuse blows. It returns the time of the switch, if this made it.
func (w *world) attempt(fuse int64) (switchedAt base.Timestamp, crashed bool) {
	m := w.machine
	if w.replicated {
		defer m.watchOnReplica()()
	}
	parent := m.txns.Begin(txn.Options{})
	spec, interruptions := w.spec(), w.interruptions()
	newJob := func() *job.Job { return job.New(m.db, parent, spec) }
	m.job.Store(newJob())
	type outcome struct {
		at  base.Timestamp
		err error
	}
	ended := make(chan outcome, 1)
	m.fuse.Store(fuse)
	m.pace.Store(int64(busyPace))
	m.workers.Go(func() { m.write(rand.New(rand.NewPCG(uint64(fuse), 1))) })
	if w.contended {
		m.dawdler.Store(&dawdler{rng: rand.New(rand.NewPCG(w.dice.Uint64(), 0))})
		rng := rand.New(rand.NewPCG(w.dice.Uint64(), 0))
		m.workers.Go(func() { m.contend(rng) })
	}
	var firstRow sync.Once
	spec.Map = func(ctx context.Context, b job.Batch, emit func(int, job.Entry)) error {
		firstRow.Do(func() { w.count("scans resumed", int(min(b.Before/40, 1))) })
		last := 0
		err := mapRows(ctx, b, func(row int, e job.Entry) {
			last = row
			emit(row, e)
		})
		if err == nil && last < len(b.Rows)-1 {
			w.count("batches cut short", 1)
		}
		return err
	}
	m.workers.Go(func() {
		defer parent.Abort()
		at, err := m.persist(newJob, interruptions)
		m.dawdler.Store(nil)
		ended <- outcome{at, err}
	})
	select {
	case <-m.blown:
	case o := <-ended:
		if m.fuse.Swap(0) > 0 || fuse == 0 {
			m.pace.Store(int64(idlePace))
			if _, duplicate := errors.AsType[*job.Duplicate](o.err); duplicate && w.duplicated {
				w.count("true duplicates", 1)
				o.err = m.discard(append(slices.Clone(targets), kv.Prefix(scratch)))
			}
			w.judge("the job", o.err)
			return o.at, false
		}
	}
	w.count("crashes while "+m.job.Load().Progress().Phase, 1)
	return 0, true
}

// finish is the caller's part of a job. statement may end before the switch.
func (m *machine) finish(statement context.Context, j *job.Job) (switchedAt base.Timestamp, _ error) {
	latest, err := m.db.Latest()
	if err != nil {
		return 0, err
	}
	switched, err := latest.Get(m.ctx, switchKey)
	latest.Close()
	if err == nil && !switched.Exists() {
		switchedAt, err = m.switchOver(statement, j)
	}
	if err != nil {
		return 0, err
	}
	return switchedAt, m.discard([]kv.Span{kv.Prefix(scratch)})
}

func (m *machine) switchOver(statement context.Context, j *job.Job) (base.Timestamp, error) {
	if m.world.fed {
		if err := m.feed(statement, j); err != nil {
			return 0, err
		}
	}
	if err := j.Load(statement); err != nil {
		return 0, err
	}
	if m.world.fed {
		return m.commitSwitch()
	}
	if err := j.CatchUp(statement); err != nil {
		return 0, err
	}
	m.guard <- struct{}{}
	defer func() { <-m.guard }()
	if err := j.Drain(statement); err != nil {
		return 0, err
	}
	return m.commitSwitch()
}

func (m *machine) commitSwitch() (base.Timestamp, error) {
	commit, err := m.txns.Run(m.ctx, txn.Options{}, func(tx *txn.Txn) error { return tx.Put(m.ctx, switchKey, kv.NewValue(nil)) })
	return commit.Time, err
}

func (m *machine) discard(spans []kv.Span) error {
	if err := m.db.ReleaseBaseline(m.ctx, jobID); err != nil {
		return err
	}
	_, err := m.txns.Run(m.ctx, txn.Options{}, func(tx *txn.Txn) (err error) {
		for _, span := range spans {
			err = errors.Join(err, tx.Clear(m.ctx, span))
		}
		return err
	})
	return err
}

// lookBack lets history be thinned, and then reads moments around the switch.
func (w *world) lookBack(began time.Time, switchedAt base.Timestamp) {
	m, ended := w.machine, time.Now()
	w.verifyLatest("the database", m.db, !w.duplicated)
	time.Sleep(oneOf(w, 0, retention/2, retention/2))
	if earliest := time.Now().Add(-retention * 9 / 10); began.Before(earliest) {
		began = earliest
	}
	moments := []base.Timestamp{base.TimestampOf(began.Add(time.Duration(w.Int64N(int64(ended.Sub(began))))))}
	if switchedAt != 0 {
		moments = append(moments, switchedAt, oneOf(w, switchedAt-1, switchedAt-base.Timestamp(w.Int64N(5e6))))
	}
	for _, at := range moments {
		if w.failed() {
			return
		}
		w.view(at, switchedAt != 0 && at >= switchedAt)
		w.restore(at, switchedAt != 0 && at >= switchedAt)
	}
	w.audit(w.id)
}

func (w *world) verifyLatest(what string, d *db.DB, mustHaveSwitched bool) (switched bool) {
	return w.verifySnapshot(what, d, d.Snapshot, mustHaveSwitched)
}

func (w *world) verifySnapshot(what string, d *db.DB, open func() (*db.Snapshot, error), mustHaveSwitched bool) (switched bool) {
	s, err := open()
	if err == nil {
		defer s.Close()
		switched, err = verify(context.Background(), s, d.ReadBlob)
	}
	if err == nil && mustHaveSwitched && !switched {
		err = fmt.Errorf("%w: it has not switched", errWrong)
	}
	w.judge(what, err)
	return switched
}

func (w *world) view(at base.Timestamp, mustHaveSwitched bool) {
	m := w.machine
	v, err := m.db.ViewAt(m.ctx, at, retention)
	w.judge("opening a view", err)
	if err == nil {
		defer v.Close()
		w.verifySnapshot("a view", m.db, v.Snapshot, mustHaveSwitched)
	}
}

func (w *world) restore(at base.Timestamp, mustHaveSwitched bool) {
	m, id := w.machine, base.NewDatabaseID()
	_, err := m.db.Restore(m.ctx, id, at, retention, func(_, _ uint64) {})
	w.judge("restoring", err)
	if err != nil {
		return
	}
	if w.openCopy("a restored copy", id, mustHaveSwitched) {
		w.count("restores after the switch", 1)
	} else {
		w.count("restores before the switch", 1)
	}
}

func (w *world) branch() {
	m, id := w.machine, base.NewDatabaseID()
	_, err := m.db.Branch(m.ctx, id)
	w.judge("branching", err)
	if err == nil {
		w.openCopy("a branch", id, false)
	}
}

// openCopy checks that a copy either has the whole of the job, or can only abandon it.
func (w *world) openCopy(what string, id base.DatabaseID, mustHaveSwitched bool) (switched bool) {
	m := w.machine
	d, err := db.Open(m.ctx, m.env, id, db.Options{Window: 4})
	if err != nil {
		w.judge("opening "+what, err)
		return false
	}
	switched = w.verifyLatest(what, d, mustHaveSwitched)
	if !switched {
		w.judge(what, w.abandon(&machine{ctx: m.ctx, db: d, txns: txn.NewManager(d)}))
	}
	w.judge("closing "+what, d.Close(m.ctx))
	w.audit(id)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.gone = append(w.gone, id)
	return switched
}

func (w *world) abandon(copied *machine) error {
	defer copied.txns.Close()
	if copied.db.Baseline(jobID) != nil {
		return fmt.Errorf("%w: it has inherited a job's hold", errWrong)
	}
	parent := copied.txns.Begin(txn.Options{})
	defer parent.Abort()
	if begun, err := parent.Get(copied.ctx, append(slices.Clone(scratch), 'p'), txn.Access{}); err != nil {
		return err
	} else if begun.Exists() && !w.fed { // a feed has no hold to lose, so only its caller can tell
		j := job.New(copied.db, parent, w.spec())
		defer j.Close()
		if err := j.Load(copied.ctx); err != job.ErrAbandoned {
			return fmt.Errorf("%w: resuming the job gave %v", errWrong, err)
		}
		w.count("copies that abandon the job", 1)
	}
	if err := copied.discard(append(slices.Clone(targets), kv.Prefix(scratch))); err != nil {
		return err
	}
	return copied.db.Checkpoint(copied.ctx)
}

// audit checks every page and account of a database, from the bucket itself.
func (w *world) audit(id base.DatabaseID) {
	env := newEnv(w.objects, db.EnvConfig{})
	defer env.Cache.Close()
	report, err := check.Run(context.Background(), env, id, false)
	if len(report.Problems) > 0 {
		err = errors.New(report.Problems[0])
	}
	w.judge("check", err)
}
