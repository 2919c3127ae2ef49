package seasons

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/history"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// errWrong is an answer that no fault excuses.
var errWrong = errors.New("wrong answer")

// world is one run. One goroutine, the driver, owns its dice and its model.
type world struct {
	*rand.Rand
	retention      time.Duration
	storeTellsTime bool
	spills         bool
	alike          *rand.PCG // if set, every machine draws the same settings from it

	began    time.Time
	objects  *watcher
	store    *simstore.Store
	active   atomic.Pointer[machine]
	booted   int
	setbacks int // calls in a row that have failed
	zombies  sync.WaitGroup

	lostUntil base.Timestamp // what a wrong clock may have expired
	tenants   []*tenant
	held      []*held
	names     int // of values and databases, so far

	mu       sync.Mutex
	failures []string
	story    []string
	tally    map[string]int
}

func newWorld(seed uint64, retention time.Duration) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), retention: retention, began: time.Now(), tally: map[string]int{}}
	w.storeTellsTime, w.spills = w.chance(0.6), w.chance(0.15)
	w.objects = &watcher{Bucket: simstore.NewMemory(), world: w, hidden: map[string]time.Time{}, hides: oneOf[uint64](w, 0, 1, 100)}
	w.store = simstore.New(w.objects, seed)
	faults := simstore.Typical()
	if w.chance(0.5) {
		faults = simstore.Hostile()
	}
	w.store.SetFaults(faults)
	w.active.Store(w.boot())
	w.must("creating the system database", func(ctx context.Context, m *machine) error { return m.node.Create(ctx, base.SystemDatabase) })
	return w
}

func oneOf[T any](w *world, choices ...T) T { return choices[w.IntN(len(choices))] }

func (w *world) chance(p float64) bool { return w.Float64() < p }

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.Int64N(int64(most-least)+1))
}

func (w *world) newName(kind string) string {
	w.names++
	return fmt.Sprint(kind, w.names)
}

func (w *world) tell(format string, args ...any) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.story = append(w.story, fmt.Sprintf("%14v ", time.Since(w.began).Round(time.Second))+fmt.Sprintf(format, args...))
}

func (w *world) fail(format string, args ...any) {
	w.tell("FAILED: "+format, args...)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.failures = append(w.failures, fmt.Sprintf(format, args...))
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

// call has the active machine do something, and reports whether it did. If the
// machine freezes meanwhile another takes over, and the work is left to the zombie.
// So work must not touch the model. On a sound machine it must succeed.
func (w *world) call(what string, work func(context.Context, *machine) error) bool {
	m := w.replaceIfFrozen()
	done := make(chan error, 1)
	m.calls.Go(func() { done <- work(m.ctx, m) })
	select {
	case <-m.frozen:
		w.tell("%s: interrupted", what)
		w.replaceIfFrozen()
		return false
	case err := <-done:
		// A zombie that was about to claim a database does so when it wakes, and a store may be slow.
		w.setbacks++
		if w.setbacks <= 3 && (errors.Is(err, base.ErrFenced) || errors.Is(err, context.DeadlineExceeded)) {
			w.tell("%s: %v", what, err)
			w.count("setbacks", 1)
			return false
		}
		w.setbacks = 0
		w.judge(what, err)
		return err == nil
	}
}

// must repeats a call until it has been done.
func (w *world) must(what string, work func(context.Context, *machine) error) {
	for !w.call(what, work) && !w.failed() {
	}
}

func (w *world) judge(what string, err error) {
	_, corruption := errors.AsType[*base.CorruptionError](err)
	_, outside := errors.AsType[*history.RangeError](err)
	switch {
	case err == nil:
	case corruption:
		w.fail("damage: %s: %v", what, err)
	case outside:
		w.fail("expired early: %s: %v", what, err)
	case w.isFairDoubt(err):
		w.count("moments in doubt", 1)
	case errors.Is(err, errWrong):
		w.fail("wrong state: %s: %v", what, err)
	default:
		w.fail("unexpected error: %s: %v", what, err)
	}
}

// isFairDoubt reports whether err refuses a moment that is so near a commit that a machine's skew, rounded up, could part them.
func (w *world) isFairDoubt(err error) bool {
	d, doubted := errors.AsType[*history.DoubtError](err)
	near := func(commit base.Timestamp) bool { return d.At.Time().Sub(commit.Time()).Abs() <= 2*maxSkew }
	return doubted && w.storeTellsTime && d.At != d.Last && (near(d.Last) || near(d.Next))
}

// replaceIfFrozen returns the active machine, which is a new one if the last has
// frozen. That one dies, or wakes up to days later and carries on.
func (w *world) replaceIfFrozen() *machine {
	old := w.active.Load()
	if !old.isFrozen() {
		return old
	}
	pause := oneOf(w, 0, w.between(time.Minute, w.retention/10), w.between(time.Minute, w.retention/2))
	w.tell("%s has frozen, for %v or for ever", old.name, pause)
	old.dead.Store(pause == 0)
	next := w.succeed()
	w.zombies.Go(func() {
		time.Sleep(pause)
		close(old.thawed)
		if pause > 0 {
			time.Sleep(time.Hour)
		}
		old.stop()
	})
	return next
}

func (w *world) succeed() *machine {
	w.held = nil
	w.count("takeovers", 1)
	w.active.Store(w.boot())
	return w.active.Load()
}

// handOver replaces the active machine cleanly.
func (w *world) handOver() {
	old := w.replaceIfFrozen()
	old.trap.Store(nil)
	if old = w.replaceIfFrozen(); !old.isFrozen() {
		w.tell("%s hands over", old.name)
		old.stop()
		w.succeed()
	}
}

// wait lets time pass, and replaces machines that freeze meanwhile.
func (w *world) wait(d time.Duration) {
	for end := time.After(d); ; {
		select {
		case <-end:
			return
		case <-w.replaceIfFrozen().frozen:
		}
	}
}

func (w *world) close() {
	w.active.Load().trap.Store(nil)
	w.replaceIfFrozen()
	w.zombies.Wait()
	w.active.Load().stop()
	w.store.Close()
}

// watcher is the bucket beneath the faults. It guards the names that fence, and
// hides some or all new objects from listings for ten seconds.
type watcher struct {
	objstore.Bucket
	world *world
	hides uint64 // percent

	mu      sync.Mutex
	created uint64
	hidden  map[string]time.Time
	trimmed sync.Map // slots that have held a segment, and so fence nobody
}

func (w *watcher) Create(ctx context.Context, name string, data []byte) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	err := w.Bucket.Create(ctx, name, data)
	w.created++
	if err == nil && w.created%100 < w.hides {
		w.hidden[name] = time.Now().Add(10 * time.Second)
	}
	return err
}

func (w *watcher) List(ctx context.Context, prefix, after string, limit int) (shown []objstore.Entry, _ error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(shown) < limit {
		page, err := w.Bucket.List(ctx, prefix, after, limit-len(shown))
		if err != nil || len(page) == 0 {
			return shown, err
		}
		for _, entry := range page {
			after = entry.Name
			if time.Now().After(w.hidden[entry.Name]) {
				shown = append(shown, entry)
			}
		}
	}
	return shown, nil
}

func (w *watcher) Delete(ctx context.Context, names []string) error {
	for _, name := range names {
		data, err := w.Get(ctx, name, objstore.Range{})
		if err != nil {
			continue
		}
		path := strings.Split(strings.TrimPrefix(name, layout.SharedLogs), "/")
		kind := path[1]
		if strings.HasPrefix(name, layout.LogIndex) {
			kind = path[0]
		}
		if _, again := w.trimmed.Swap(name, true); kind == "manifest" || wal.IsSeal(data) && !again {
			w.world.fail("wrongly deleted: %s", name)
		}
		w.world.count("deleted: "+kind, 1)
	}
	return w.Bucket.Delete(ctx, names)
}

// all lists what is really there.
func (w *watcher) all(prefix string) (entries []objstore.Entry) {
	for after := ""; ; after = entries[len(entries)-1].Name {
		page, _ := w.Bucket.List(context.Background(), prefix, after, objstore.MaxBatch)
		entries = append(entries, page...)
		if len(page) == 0 {
			return entries
		}
	}
}
