package backups

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// backupRetention is how much history the backup keeps. Each owner of the source keeps as much, or less.
const backupRetention = 3 * time.Hour

// world is one run. One goroutine, the driver, owns its dice and its model.
type world struct {
	*rand.Rand
	sharesLogs bool
	// The source is at home, its backup is in the vault, and what is recovered goes abroad.
	home, vault, abroad            *simstore.Store
	atHome, inVault, objectsAbroad *journal
	booted                         int
	zombies                        sync.WaitGroup

	id        base.DatabaseID
	owner     *machine
	retention time.Duration // of that owner
	model
	recoveries []*recovery    // that have been left unfinished
	lapsed     bool           // the pin may have expired
	begins     base.Timestamp // the first period, as first seen

	mu       sync.Mutex
	failures []string
	tally    map[string]int
}

func newWorld(seed uint64, faults simstore.Faults) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), id: base.NewDatabaseID(), tally: map[string]int{}}
	w.sharesLogs, w.states = w.chance(0.3), []state{{rows: rows{}}}
	newStore := func() (*journal, *simstore.Store) {
		j := &journal{Bucket: simstore.NewMemory()}
		s := simstore.New(j, w.Uint64())
		s.SetFaults(faults)
		return j, s
	}
	w.atHome, w.home = newStore()
	w.inVault, w.vault = newStore()
	w.objectsAbroad, w.abroad = newStore()
	w.succeed()
	return w
}

// succeed gives the source a new owner.
func (w *world) succeed() {
	w.owner, w.reader = w.boot(w.home, w.vault.Bucket("source")), nil
	w.judge("creating", db.Create(w.owner.ctx, w.owner.env, w.id))
	if err := w.owner.open(w.id); err != nil {
		panic(err)
	}
	w.retention = oneOf(w, 20*time.Minute, time.Hour, backupRetention)
	w.collect(w.owner, w.retention)
}

func (w *world) close() {
	w.discard(w.owner, 0)
	w.zombies.Wait()
	for _, s := range []*simstore.Store{w.home, w.vault, w.abroad} {
		s.Close()
	}
}

func oneOf[T any](w *world, choices ...T) T { return choices[w.IntN(len(choices))] }

func (w *world) chance(p float64) bool { return w.Float64() < p }

func (w *world) upTo(most time.Duration) time.Duration {
	return time.Duration(w.Int64N(int64(most) + 1))
}

func (w *world) fail(format string, args ...any) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.failures = append(w.failures, fmt.Sprintf(format, args...))
}

func (w *world) failed() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.failures) > 0
}

// judge reports whether there was no error.
func (w *world) judge(what string, err error) bool {
	if base.IsCorruption(err) {
		w.fail("damage: %s: %v", what, err)
	} else if err != nil {
		w.fail("unexpected error: %s: %v", what, err)
	}
	return err == nil
}

func (w *world) count(what string, n int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.tally[what] += n
}

// journal is a bucket beneath the faults, which remembers what has happened to it.
type journal struct {
	objstore.Bucket
	mu     sync.Mutex
	events []event
}

type event struct {
	at   time.Time
	name string
	data []byte // nil for a deletion
}

func (j *journal) Create(ctx context.Context, name string, data []byte) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	err := j.Bucket.Create(ctx, name, data)
	if err == nil {
		j.events = append(j.events, event{time.Now(), name, data})
	}
	return err
}

func (j *journal) Delete(ctx context.Context, names []string) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, name := range names {
		if _, err := j.Get(ctx, name, objstore.Range{Length: 1}); err == nil && !strings.Contains(name, "probe/") {
			j.events = append(j.events, event{at: time.Now(), name: name})
		}
	}
	return j.Bucket.Delete(ctx, names)
}

func (j *journal) past() []event {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.events
}
