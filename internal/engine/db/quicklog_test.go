package db_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/sharedlog"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
)

// quickWorld is a world with three log stores, whose median is 5 ms.
type quickWorld struct {
	*world
	logs     *simstore.LogStores
	adoption string
}

func inQuickWorld(t *testing.T, test func(w *quickWorld)) {
	inWorld(t, func(w *world) {
		logs := simstore.NewLogStores(3, 1)
		w.Cleanup(logs.Close)
		test(&quickWorld{world: w, logs: logs})
	})
}

func (w *quickWorld) env(node string) *db.Env {
	stores := w.logs.Config(node)
	stores.Adoption = func(context.Context) (string, error) { return w.adoption, nil }
	cfg := w.world.env(node).EnvConfig
	cfg.Sharing, cfg.LogStores = new(sharedlog.Config), logstore.NewPool(stores)
	if w.adoption == "" {
		cfg.LogStores.Want(w.logs.Set)
	}
	env := db.NewEnv(cfg)
	w.Cleanup(func() {
		env.Close(w.Context()) // that context has ended by then
		env.LogStores.Close()
	})
	return env
}

// open returns once the database has had time to move to the log stores.
func (w *quickWorld) open(node string, opts db.Options) (*sharingNode, *db.DB) {
	env := w.env(node)
	d := w.openIn(env, opts)
	time.Sleep(time.Second)
	return &sharingNode{Env: env, dbs: []*db.DB{d}}, d
}

// cut keeps a node from exactly the given log stores.
func (w *quickWorld) cut(node string, stores ...int) {
	for i, store := range w.logs.Stores {
		f := store.Faults()
		if f.ClientOutages == nil {
			f.ClientOutages = map[string]simstore.Outage{}
		}
		delete(f.ClientOutages, node)
		if slices.Contains(stores, i) {
			f.ClientOutages[node] = simstore.BlackHole
		}
		store.SetFaults(f)
	}
}

func (w *quickWorld) wantQuick(d *db.DB, want bool) {
	w.Helper()
	if d.Stats().QuickLog != want {
		w.Fatalf("the log is in the log stores: %v, want %v", !want, want)
	}
}

// slots lists the segments and seals in a log store.
func (w *quickWorld) slots(store int) (names []string) {
	client := objstore.NewClient(w.logs.Stores[store].Bucket("test"), objstore.Config{})
	w.must(client.Walk(w.Context(), layout.SharedLogs, func(page []objstore.Entry) (string, error) {
		for _, entry := range page {
			names = append(names, entry.Name)
		}
		return page[len(page)-1].Name, nil
	}))
	return names
}

func (w *quickWorld) peek(node string) base.Seq {
	env := w.env(node)
	m, err := manifest.Newest(w.Context(), env.StoreFor(w.id), w.id)
	w.must(err)
	_, last, err := db.Peek(w.Context(), env, m)
	w.must(err)
	return last.Seq
}

// waits makes n commits, one each gap or else one after another, and returns their waits in order of length.
func (w *quickWorld) waits(d *db.DB, n int, gap time.Duration) []time.Duration {
	waits := make([]time.Duration, n)
	var commits sync.WaitGroup
	for i := range n {
		commits.Go(func() {
			start := time.Now()
			if _, err := d.Commit(w.Context(), set(fmt.Sprint(i%100), "value")); err != nil {
				w.Error(err)
			}
			waits[i] = time.Since(start)
		})
		time.Sleep(gap)
		if gap == 0 {
			commits.Wait()
		}
	}
	commits.Wait()
	slices.Sort(waits)
	w.Logf("%d commits: p50 %v, p99 %v, longest %v", n, waits[n/2], waits[n*99/100], waits[n-1])
	return waits
}

// These times are virtual, and so do not depend on the machine.
func TestAQuickLogKeepsPaceWithItsStoresWithinItsBudget(t *testing.T) {
	inQuickWorld(t, func(w *quickWorld) {
		node, d := w.open("a", db.Options{})
		w.wantQuick(d, true)
		if waits := w.waits(d, 2000, 0); waits[1000] > 7*time.Millisecond {
			t.Error("one client waits for more than the slowest of three stores")
		}
		creates := func() int64 { return node.LogStores.Client(w.logs.Set[0].URL).Stats().Creates }
		before := creates()
		if waits := w.waits(d, 10000, 500*time.Microsecond); waits[9900] > 18*time.Millisecond {
			t.Error("under load, commits wait for more than the pace and the stores")
		}
		if sent := creates() - before; sent > 5*142 {
			t.Errorf("%d segments in 5 s are over the budget", sent)
		}
		w.cut("a", 1)
		if waits := w.waits(d, 10000, 500*time.Microsecond); waits[9999] > 40*time.Millisecond {
			t.Error("commits wait for a dead store")
		}
		w.wantQuick(d, true)
	})
}

func TestADatabaseThatSharesNoLogKeepsItsOwnBudgetInLogStores(t *testing.T) {
	inQuickWorld(t, func(w *quickWorld) {
		node, d := w.open("a", db.Options{})
		d.SetPace(wal.DefaultPace.WithLimit(10))
		time.Sleep(time.Second)
		w.wantQuick(d, true)
		before := node.LogStores.Client(w.logs.Set[0].URL).Stats().Creates
		w.waits(d, 5000, time.Millisecond)
		if sent := node.LogStores.Client(w.logs.Set[0].URL).Stats().Creates - before; sent > 5*14+5 {
			t.Errorf("%d segments in 5 s are over the budget", sent)
		}
	})
}

func TestQuickCommitsOutliveTheirOwnerAndAnyOneStore(t *testing.T) {
	for lost := range 3 {
		for lagging := range 3 {
			inQuickWorld(t, func(w *quickWorld) {
				node, d := w.open("a", db.Options{})
				w.load(d, "early", 100, 5*time.Millisecond, "value")
				w.cut("a", lagging)
				w.load(d, "late", 100, 5*time.Millisecond, "value")
				node.crash()
				w.must(w.logs.Stores[lost].Empty())
				_, d = w.open("b", db.Options{})
				w.wantCounts(200, d)
			})
		}
	}
}

func TestWithTwoLogStoresOutCommitsGoToTheMainStoreAndComeBack(t *testing.T) {
	for _, settled := range []time.Duration{0, time.Minute} { // whether its own log is still listed
		inQuickWorld(t, func(w *quickWorld) {
			node, d := w.open("a", db.Options{})
			w.commit(d, set("first", ""))
			time.Sleep(settled)
			defer time.AfterFunc(time.Minute, d.Abort).Stop() // or commits might wait for ever
			w.cut("a", 0, 2)
			if wait := w.load(d, "out", 400, 10*time.Millisecond, "value"); wait > 2*time.Second {
				t.Errorf("a commit waited for %v", wait)
			}
			w.wantQuick(d, false)
			if s := node.SharedLogStats(); s.Stalled != 1 || !s.OnMainStore {
				t.Errorf("the node reports %+v", s)
			}
			w.cut("a")
			w.load(d, "back", 1500, 10*time.Millisecond, "value")
			w.wantQuick(d, true)

			w.cut("a", 0, 1, 2)
			w.load(d, "again", 300, 10*time.Millisecond, "value")
			node.crash()
			w.cut("b", 0, 1, 2)
			_, d = w.open("b", db.Options{}) // which needs no log store by now
			w.wantCounts(2201, d)
		})
	}
}

func TestASuccessorWaitsForTwoLogStoresAndNamesThem(t *testing.T) {
	inQuickWorld(t, func(w *quickWorld) {
		node, d := w.open("a", db.Options{})
		w.cut("a", 2)
		w.commit(d, set("k", ""))
		node.crash()
		w.must(w.logs.Stores[0].Empty())
		w.cut("b", 1)
		ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
		defer cancel()
		_, err := db.Open(ctx, w.env("b"), w.id, db.Options{})
		if !errors.Is(err, wal.ErrLogStores) || !strings.Contains(err.Error(), w.logs.Set[0].URL) || base.IsCorruption(err) {
			t.Fatalf("with one store emptied and one cut off: %v", err)
		}
		if _, err := db.Open(w.Context(), w.world.env("c"), w.id, db.Options{}); !errors.Is(err, wal.ErrLogStores) {
			t.Fatalf("with no way to reach log stores: %v", err)
		}
		_, d = w.open("d", db.Options{})
		w.wantKeys(d, "k")
	})
}

func TestAnOwnerThatWakesToThreeEmptiedStoresCommitsNothing(t *testing.T) {
	inQuickWorld(t, func(w *quickWorld) {
		_, old := w.open("a", db.Options{})
		w.commit(old, set("k", ""))
		time.Sleep(time.Minute)
		w.open("b", db.Options{})
		for _, store := range w.logs.Stores {
			w.must(store.Empty())
		}
		if _, err := old.Commit(w.Context(), set("late", "")); !errors.Is(err, base.ErrUnknownOutcome) {
			t.Errorf("the replaced owner's commit: %v", err)
		}
	})
}

// A segment that one store has refused may be in another, where a successor finds it.
func TestASealInOneLogStoreRefusesNoCommit(t *testing.T) {
	inQuickWorld(t, func(w *quickWorld) {
		_, old := w.open("a", db.Options{})
		w.commit(old, set("k", ""))
		time.Sleep(time.Minute)
		w.cut("a", 2)
		w.cut("b", 1, 2)
		var committed error
		var commit sync.WaitGroup
		commit.Go(func() {
			time.Sleep(15 * time.Second) // by when only the first store is sealed
			slow := simstore.Zonal()
			slow.Latency = simstore.Fixed(50 * time.Millisecond)
			w.logs.Stores[0].SetFaults(slow)
			_, committed = old.Commit(w.Context(), set("late", ""))
			w.cut("b")
		})
		_, d := w.open("b", db.Options{})
		commit.Wait()
		w.wantKeys(d, "k", "late")
		if !errors.Is(committed, base.ErrUnknownOutcome) {
			t.Errorf("a commit that the successor has was answered with %v", committed)
		}
	})
}

func TestAFollowerUsesOnlyWhatNoSuccessorCanDrop(t *testing.T) {
	for _, emptied := range []bool{false, true} {
		inQuickWorld(t, func(w *quickWorld) {
			node, d := w.open("a", db.Options{})
			w.commit(d, set("won", ""))
			if last := w.peek("reader"); last != 1 {
				t.Errorf("a follower has reached commit %d of 1", last)
			}
			w.cut("a", 1, 2)
			if emptied {
				w.cut("a", 2)
				w.must(w.logs.Stores[1].Empty())
			}
			ctx, cancel := context.WithTimeout(w.Context(), 200*time.Millisecond)
			defer cancel()
			if _, err := d.Commit(ctx, set("landed", "")); err == nil {
				t.Error("a commit was acknowledged with one whole store")
			}
			node.crash()
			if last := w.peek("reader"); last != 1 {
				t.Errorf("a follower has reached commit %d, though only 1 was won", last)
			}
		})
	}
}

func (w *quickWorld) copyObjects(to, from objstore.Bucket) {
	entries, err := from.List(w.Context(), "", "", objstore.MaxBatch)
	w.must(err)
	for _, entry := range entries {
		data, err := from.Get(w.Context(), entry.Name, objstore.Range{})
		w.must(errors.Join(err, to.Create(w.Context(), entry.Name, data)))
	}
}

// copy returns a world whose main store is an adopted copy of this one's, and can reach the same log stores.
func (w *quickWorld) copy() *quickWorld {
	c := &quickWorld{world: &world{T: w.T, id: w.id, objects: simstore.NewMemory()}, logs: w.logs, adoption: "copy"}
	w.copyObjects(c.objects, w.objects)
	c.store = simstore.New(c.objects, 2)
	w.Cleanup(c.store.Close)
	c.store.SetFaults(simstore.Typical())
	return c
}

func TestACopyOnlyReadsTheLogThatItInherits(t *testing.T) {
	inQuickWorld(t, func(w *quickWorld) {
		node, d := w.open("a", db.Options{MergeEvery: time.Hour})
		w.load(d, "before", 100, 5*time.Millisecond, "value")
		drill := w.copy()
		drillNode, copied := drill.open("drill", db.Options{})
		w.wantCounts(100, copied)
		w.commit(copied, set("drill", ""))
		w.must(copied.Close(w.Context()))
		time.Sleep(time.Minute)
		_, err := sharedlog.Collector{Store: drillNode.Store, LogStores: drillNode.LogStores, Clock: drillNode.Clock}.Pass(w.Context())
		w.must(err)
		if sent := drillNode.LogStores.Client(w.logs.Set[0].URL).Stats(); sent.Creates+sent.Deletes > 0 {
			t.Errorf("the copy has sent %d creates and %d deletes to the original's log store", sent.Creates, sent.Deletes)
		}
		w.commit(d, set("after", ""))
		node.crash()
		_, d = w.open("b", db.Options{})
		w.wantCounts(101, d)
	})
}

func TestACopyStopsWhereTheOriginalHasDeletedItsLog(t *testing.T) {
	inQuickWorld(t, func(w *quickWorld) {
		_, d := w.open("a", db.Options{})
		w.commit(d, set("archived", ""))
		time.Sleep(time.Minute)
		drill := w.copy()
		w.load(d, "after", 600, 100*time.Millisecond, "value")
		_, copied := drill.open("drill", db.Options{})
		w.wantKeys(copied, "archived")
	})
}

func TestLogStoresAreGivenUpAndTakenOnWhileCommitsGoOn(t *testing.T) {
	inQuickWorld(t, func(w *quickWorld) {
		node, d := w.open("a", db.Options{})
		for i, stores := range []logstore.Set{nil, w.logs.Set[:1], w.logs.Set, nil} {
			time.AfterFunc(time.Second, func() { node.LogStores.Want(stores) })
			if wait := w.load(d, fmt.Sprint(i, "-"), 300, 10*time.Millisecond, "value"); wait > 500*time.Millisecond {
				t.Errorf("a commit waited for %v", wait)
			}
			w.wantQuick(d, stores != nil)
		}
		time.Sleep(time.Minute)
		for store := range 3 {
			if left := w.slots(store); len(left) > 0 {
				t.Errorf("store %d still has %d slots", store, len(left))
			}
		}
		node.crash()
		w.wantCounts(1200, dbtest.OpenIn(w, w.world.env("b"), w.id, db.Options{}))
	})
}

// The owner goes on winning in the two stores that the successor cannot reach, until it is cut off in turn.
func TestASuccessorWaitsOutALeaseThatWasRenewedWhileItSealed(t *testing.T) {
	inQuickWorld(t, func(w *quickWorld) {
		_, old := w.open("a", db.Options{})
		w.commit(old, set("k", ""))
		time.Sleep(time.Minute)
		w.cut("a", 0)
		w.cut("b", 1, 2)
		var renewal sync.WaitGroup
		renewal.Go(func() {
			time.Sleep(14 * time.Second) // by when the first store is sealed
			w.commit(old, set("late", ""))
			w.cut("a", 0, 1, 2)
			w.cut("b")
		})
		d := w.openIn(w.env("b"), db.Options{})
		renewal.Wait()
		if old.Stats().Leased {
			t.Error("two writers hold the lease")
		}
		w.wantKeys(d, "k", "late")
	})
}

func TestALockedRowDoesNotWaitForThePaceOfOtherCommits(t *testing.T) {
	// For each rate of other commits, the most segments a second. Under a light load the log may add to its 140 out of savings.
	for others, mostSegments := range map[int]int64{30: 170, 300: 190, 2000: 147} {
		inQuickWorld(t, func(w *quickWorld) {
			node, d := w.open("a", db.Options{})
			const seconds = 5
			store := node.LogStores.Client(w.logs.Set[0].URL)
			before, turns := store.Stats().Creates, 0
			var row sync.WaitGroup
			row.Go(func() {
				for end := time.Now().Add(seconds * time.Second); time.Now().Before(end); turns++ {
					p, err := d.Prepare(w.Context(), set("row", ""))
					w.must(err)
					commit, err := d.Append(p)
					w.must(err)
					time.Sleep(200 * time.Microsecond) // for the next holder to read it
					d.Hurry(commit.Seq)
					w.must(d.WaitVisible(w.Context(), commit.Seq))
					time.Sleep(800 * time.Microsecond) // and to write it
				}
			})
			waits := w.waits(d, others*seconds, time.Second/time.Duration(others))
			row.Wait()
			sent := store.Stats().Creates - before
			w.Logf("%d turns and %d segments a second", turns/seconds, sent/seconds)
			if turns < 120*seconds || sent > mostSegments*seconds || waits[len(waits)*99/100] > 22*time.Millisecond {
				t.Error("the row is too slow, or it takes too much from the budget or from the others")
			}
		})
	}
}

// Giving up a segment is not modelled for quick logs. The text that stands for one is only a damaged copy there.
func TestNoSegmentOfAQuickLogCanBeGivenUp(t *testing.T) {
	inQuickWorld(t, func(w *quickWorld) {
		node, d := w.open("a", db.Options{})
		w.commit(d, set("k", ""))
		node.crash()
		time.Sleep(time.Second)
		giveUp := func(store int) {
			bucket := w.logs.Stores[store].Bucket("operator")
			last := slices.Max(w.slots(store))
			w.must(errors.Join(bucket.Delete(w.Context(), []string{last}), bucket.Create(w.Context(), last, []byte("given up"))))
		}
		giveUp(0)
		giveUp(1)
		w.cut("b", 2)
		ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
		defer cancel()
		if _, err := db.Open(ctx, w.env("b"), w.id, db.Options{}); !errors.Is(err, wal.ErrLogStores) {
			t.Fatalf("opening with no whole copy of the last segment: %v", err)
		}
		_, d = w.open("c", db.Options{})
		w.wantKeys(d, "k")
	})
}
