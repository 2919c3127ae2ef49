package seasons

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/blob"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/tool/check"
)

var (
	first  = flag.Uint64("first", 17, "the first seed")
	seeds  = flag.Uint64("seeds", 4, "how many seeds to run")
	shared = flag.Bool("shared", false, "have each node's databases share a log")
	story  = flag.Bool("story", false, "tell the story of a seed that fails")
	until  = flag.String("until", "", "ignore other failures, and stop at the first that matches this `regexp`")
)

// One seed in twenty has the real retention. The rest have hours, which leaves
// out only the GC scheduler's idle rounds.
func retentionOf(seed uint64) time.Duration {
	if seed%20 == 0 {
		return system.DefaultRetention
	}
	return 4 * time.Hour
}

var mustHappen = []string{
	"views", "restores", "branches", "undrops", "restores of a dropped database", "reads at the window's edge", "copies interrupted",
	"long reads", "clock jumps", "orphans swept", "deletes by a zombie", "deleted: pack", "deleted: blob", "deleted: archive",
}

func TestSeasons(t *testing.T) {
	n := *seeds
	if testing.Short() {
		n = 1
	}
	var (
		next    atomic.Uint64
		workers sync.WaitGroup
		total   = world{tally: map[string]int{}}
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1); i <= n && (*until == "" || !t.Failed()); i = next.Add(1) {
				seed := *first + n - i // the slowest of the default seeds goes first
				for what, count := range simulate(t, seed, retentionOf(seed), (*world).live) {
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
		if n >= 20 && !t.Failed() && total.tally[what] == 0 {
			t.Errorf("%q never happened in %d seeds", what, n)
		}
	}
}

func simulate(t *testing.T, seed uint64, retention time.Duration, life func(*world)) (tally map[string]int) {
	t.Run(fmt.Sprint(seed), func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(seed, retention)
			life(w)
			w.close()
			wanted := regexp.MustCompile(*until)
			if failures := slices.DeleteFunc(w.failures, func(f string) bool { return !wanted.MatchString(f) }); len(failures) > 0 {
				if *story {
					t.Log("\n" + strings.Join(w.story, "\n"))
				}
				t.Errorf("seed %d failed; to see why: -first %[1]d -seeds 1 -story\n%s", seed, strings.Join(failures[:min(len(failures), 5)], "\n"))
			}
			tally = w.tally
		})
	})
	return tally
}

// live is two retentions of use, one of rest, and then the end of every database.
func (w *world) live() {
	for time.Since(w.began) < 2*w.retention && !w.failed() {
		w.step()
		w.wait(w.between(0, oneOf(w, time.Second, time.Second, 2*time.Minute, w.retention/15)))
	}
	for len(w.held) > 0 && !w.failed() {
		w.letGo()
	}
	for _, phase := range []func(){w.rest, w.end} {
		if !w.failed() {
			phase()
		}
	}
}

// audit reads a database from the bucket itself, with a cache that is empty.
func (w *world) audit(t *tenant) (report check.Report) {
	ctx := context.Background()
	env := newEnv(w.objects.Bucket, 16<<20, db.EnvConfig{Clock: clock.Runtime()})
	defer env.Cache.Close()
	report, err := check.Run(ctx, env, t.id, true)
	if len(report.Problems) > 0 {
		w.fail("damage: check of %s: %s", t.name, report.Problems[0])
		return report
	}
	var m *manifest.Manifest
	if err == nil {
		m, err = manifest.Newest(ctx, env.Store, t.id)
	}
	if err == nil {
		var got state
		var snapshot *db.Snapshot
		if snapshot, _, err = db.Peek(ctx, env, m); err == nil {
			got, err = read(ctx, snapshot, blob.NewStore(env.Store, env.Cache, m.Lineage).Read)
		}
		if err == nil {
			err = compare("the store", got, *t.now())
		}
	}
	w.judge("audit of "+t.name, err)
	return report
}

// rest lets all history expire. Then nothing but litter may be left over.
func (w *world) rest() {
	const litter = 40
	w.handOver()
	w.zombies.Wait()
	w.handOver() // a writer's own orphans wait for its successor
	for _, t := range w.eligible(false) {
		w.audit(t)
		w.on(t, "open", func(context.Context, *machine, *db.DB) error { return nil })
	}
	w.wait(w.retention*3/2 + 2*time.Hour)
	for _, t := range w.eligible(false) {
		r := w.audit(t)
		if r.Garbage.Objects > litter || r.Pins == 0 && r.History.Objects > litter {
			w.fail("leak: %s is left with %+v of garbage and %+v of history", t.name, r.Garbage, r.History)
		}
	}
}

// end drops everything, and waits until only the names that fence remain.
func (w *world) end() {
	read := func() (state *system.State) {
		w.must("read the names", func(ctx context.Context, m *machine) (err error) {
			state, err = m.system.Refresh(ctx)
			return err
		})
		return state
	}
	for _, d := range read().Databases() {
		w.dropName(system.Fold(d.Name))
	}
	// A crashed copy is given a day, and each generation of copies holds up its source for a few rounds.
	deadline := time.Now().Add(w.retention*5/2 + 24*time.Hour + time.Duration(len(w.tenants))*(time.Hour+w.retention/28))
	for !w.failed() && len(read().Tombstones()) > 0 {
		w.wait(w.retention / 4)
		if time.Now().After(deadline) {
			w.fail("leak: these are never forgotten: %+v", read().Tombstones())
		}
	}
	for _, entry := range w.objects.all("") {
		// A collected log stays in the index for a while, but an entry holds nothing.
		if strings.HasPrefix(entry.Name, layout.LogIndex) {
			continue
		}
		if !strings.HasPrefix(entry.Name, base.SystemDatabase.String()) && !strings.Contains(entry.Name, "/manifest/") && !wal.LooksSealed(entry) {
			w.fail("leak: %s outlives its database", entry.Name)
		}
	}
}
