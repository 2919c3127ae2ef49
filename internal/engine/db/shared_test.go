package db_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/sharedlog"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// sharingNode is a node whose quiet databases share a log.
type sharingNode struct {
	*db.Env
	dbs []*db.DB
}

func tenantID(i int) base.DatabaseID { return base.DatabaseID{2, byte(i >> 8), byte(i)} }

// sharing opens the first n tenants side by side, and returns when they have had time to join a log.
func (w *world) sharing(bucket objstore.Bucket, n int) *sharingNode {
	node := w.openTenants(bucket, n)
	time.Sleep(2 * time.Second)
	return node
}

// sharingAt is sharing at an earlier cluster version.
func (w *world) sharingAt(at version.Cluster, bucket objstore.Bucket, n int) *sharingNode {
	env := dbtest.NewSharingEnv(w, bucket)
	env.Version = new(version.Gate)
	env.Version.Raise(at)
	node := w.openTenantsIn(env, n)
	time.Sleep(2 * time.Second)
	return node
}

func (w *world) openTenants(bucket objstore.Bucket, n int) *sharingNode {
	return w.openTenantsIn(dbtest.NewSharingEnv(w, bucket), n)
}

func (w *world) openTenantsIn(env *db.Env, n int) *sharingNode {
	node := &sharingNode{Env: env, dbs: make([]*db.DB, n)}
	var opening sync.WaitGroup
	for i := range n {
		opening.Go(func() { node.dbs[i] = dbtest.OpenIn(w, node.Env, tenantID(i), db.Options{}) })
	}
	opening.Wait()
	return node
}

func (n *sharingNode) crash() {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	n.Close(ended)
	for _, d := range n.dbs {
		d.Abort()
	}
}

// loadAll gives each of some databases n commits, and returns the longest wait.
func (w *world) loadAll(dbs []*db.DB, prefix string, n int, gap time.Duration) time.Duration {
	var loads sync.WaitGroup
	var mu sync.Mutex
	var longest time.Duration
	for _, d := range dbs {
		loads.Go(func() {
			wait := w.load(d, prefix, n, gap, "value")
			mu.Lock()
			defer mu.Unlock()
			longest = max(longest, wait)
		})
	}
	loads.Wait()
	return longest
}

func (w *world) wantShared(want bool, dbs ...*db.DB) {
	w.Helper()
	for _, d := range dbs {
		if d.Stats().SharedLog != want {
			w.Fatalf("database %v in a shared log: %v, want %v", d.ID(), !want, want)
		}
	}
}

func (w *world) wantCounts(want int, dbs ...*db.DB) {
	w.Helper()
	for _, d := range dbs {
		if got := len(w.contents(d)); got != want {
			w.Errorf("database %v has %d keys, want %d", d.ID(), got, want)
		}
	}
}

// sharedObjects counts what is really in the store for shared logs.
func (w *world) sharedObjects() (segments, seals, indexed int) {
	store := objstore.NewClient(w.objects, objstore.Config{})
	w.must(store.Walk(w.Context(), layout.SharedLogs, func(page []objstore.Entry) (string, error) {
		for _, entry := range page {
			switch {
			case strings.HasPrefix(entry.Name, layout.LogIndex):
				indexed++
			case !strings.Contains(entry.Name, "/slot/"):
			case wal.LooksSealed(entry):
				seals++
			default:
				segments++
			}
		}
		return page[len(page)-1].Name, nil
	}))
	return segments, seals, indexed
}

func (w *world) collectLogs() sharedlog.Report {
	w.Helper()
	c := sharedlog.Collector{Store: w.env("collector").Store, Clock: clock.Runtime(), Grace: time.Minute, Linger: time.Hour}
	report, err := c.Pass(w.Context())
	w.must(err)
	return report
}

func TestQuietDatabasesShareALogAndIdleOnesSendNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		steady := simstore.Typical()
		steady.Latency = simstore.Fixed(125 * time.Millisecond) // so that the log spends no savings on races
		w.store.SetFaults(steady)
		a := w.sharing(w.store.Bucket("a"), 20)
		w.wantShared(true, a.dbs...)
		before := a.Store.Stats().Creates
		w.loadAll(a.dbs[1:], "k", 25, 200*time.Millisecond)
		if creates := a.Store.Stats().Creates - before; creates > 100 {
			w.Errorf("475 commits took %d creates", creates)
		}
		start := time.Now()
		w.must(a.dbs[0].Confirm(w.Context(), 0))
		if time.Since(start) > 0 {
			w.Errorf("a silent member's read waited %v", time.Since(start))
		}

		time.Sleep(3 * time.Minute)
		idle := a.Store.Stats()
		time.Sleep(time.Hour)
		if segments, _, _ := w.sharedObjects(); a.Store.Stats() != idle || segments != 0 {
			w.Errorf("an idle node went from %+v to %+v, and keeps %d segments", idle, a.Store.Stats(), segments)
		}
	})
}

func TestCrashOfASharedLogLosesNothingAcknowledged(t *testing.T) {
	inWorld(t, func(w *world) {
		w.store.SetFaults(simstore.Hostile())
		for round, name := range []string{"a", "b", "c"} {
			node := w.sharing(w.store.Bucket(name), 4)
			w.wantCounts(round*100, node.dbs...)
			w.loadAll(node.dbs, name, 100, time.Duration(1+2*round)*50*time.Millisecond)
			node.crash()
		}
	})
}

func TestADeadNodesLogIsSealedOnceAndCollectedWhenAllHaveArchived(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.sharing(w.store.Bucket("a"), 10)
		w.loadAll(a.dbs, "k", 30, time.Second/2)
		a.crash()

		b := w.sharing(w.store.Bucket("b"), 9)
		w.wantCounts(30, b.dbs...)
		if _, seals, _ := w.sharedObjects(); seals == 0 || seals > 3*32 || len(w.stored("log")) > 0 {
			w.Errorf("nine takeovers left %d seals", seals)
		}
		time.Sleep(time.Hour)
		if held := w.collectLogs().Held; !held[tenantID(9)] {
			w.Fatal("the log of a member that nobody has opened is not held")
		}
		last := dbtest.OpenIn(w, b.Env, tenantID(9), db.Options{})
		w.wantCounts(30, last)
		time.Sleep(time.Minute)
		for _, d := range append(b.dbs, last) {
			w.must(d.Close(w.Context()))
		}
		b.Close(w.Context())

		for range 3 {
			w.collectLogs()
			time.Sleep(time.Hour)
		}
		if segments, seals, indexed := w.sharedObjects(); segments != 0 || seals == 0 || indexed != 0 {
			w.Errorf("%d segments, %d seals and %d index entries are left", segments, seals, indexed)
		}
		w.wantCounts(30, w.sharing(w.store.Bucket("c"), 10).dbs...)
	})
}

func TestTakingOneMemberByForceCostsTheOthersOnlyAPause(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.sharing(w.store.Bucket("a"), 5), w.env("b")
		var takers sync.WaitGroup
		takers.Go(func() {
			for _, old := range a.dbs[:2] {
				w.commit(old, set("k", ""))
				successor := dbtest.OpenIn(w, b, old.ID(), db.Options{})
				if _, err := old.Commit(w.Context(), set("zombie", "")); !errors.Is(err, base.ErrNotCommitted) {
					w.Errorf("the old writer's commit gave %v", err)
				}
				w.wantKeys(successor, "k")
				time.Sleep(12 * time.Second)
			}
		})
		bystanders := a.dbs[2:]
		if wait := w.loadAll(bystanders, "k", 250, 100*time.Millisecond); wait > 1500*time.Millisecond {
			w.Errorf("a bystander's commit waited %v", wait)
		}
		takers.Wait()
		w.wantShared(false, bystanders...) // after two such losses
		time.Sleep(time.Minute)
		w.wantShared(true, bystanders...)
		a.crash()
		w.wantCounts(250, w.sharing(w.store.Bucket("c"), 5).dbs[2:]...)
	})
}

func TestAMembersLeaseEndsBeforeItsSuccessorServes(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.sharing(w.store.Bucket("a"), 3)
		time.Sleep(time.Minute)
		w.commit(a.dbs[1], set("k", ""))
		w.store.SetOutage("a", simstore.BlackHole)
		if !a.dbs[0].Stats().Leased {
			w.Fatal("a neighbour's commit did not renew the lease")
		}
		dbtest.OpenIn(w, w.env("b"), tenantID(0), db.Options{Lease: time.Millisecond})
		if a.dbs[0].Stats().Leased {
			w.Error("the successor serves while the old lease holds")
		}
	})
}

func TestADatabaseChangesLogsWithItsLoadAndNeverPauses(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.sharing(w.store.Bucket("a"), 3)
		d := a.dbs[0]
		for round := range 2 {
			if wait := w.load(d, fmt.Sprint("busy", round), 400, 10*time.Millisecond, strings.Repeat("x", 40<<10)); wait > time.Second {
				w.Errorf("a commit waited %v on the way to its own log", wait)
			}
			w.wantShared(false, d)
			if wait := w.load(d, fmt.Sprint("quiet", round), 30, time.Second/2, ""); wait > 250*time.Millisecond {
				w.Errorf("a commit waited %v on the way to the shared log", wait)
			}
			w.wantShared(true, a.dbs...)
		}
		d.SetPace(wal.Pace{Base: 1, Max: 200, CommitsPerSegment: 1})
		w.load(d, "paced", 10, 100*time.Millisecond, "")
		w.wantShared(false, d)
		a.crash()
		w.wantCounts(870, dbtest.OpenIn(w, w.env("b"), d.ID(), db.Options{}))
	})
}

func TestADatabaseThatIsGivenTheNodesPaceKeepsToItsOwnLog(t *testing.T) {
	inWorld(t, func(w *world) {
		d := w.sharing(w.store.Bucket("a"), 3).dbs[0]
		d.SetPace(wal.DefaultPace)
		time.Sleep(time.Minute)
		w.wantShared(false, d)
		d.SetPace(wal.Pace{})
		time.Sleep(time.Minute)
		w.wantShared(true, d)
	})
}

// noArchives fails the archives of one database.
type noArchives struct {
	objstore.Bucket
	db      base.DatabaseID
	failing *atomic.Bool
}

func (b noArchives) Create(ctx context.Context, name string, data []byte) error {
	if b.failing.Load() && strings.HasPrefix(name, b.db.String()+"/archive/") {
		return errors.New("no archives")
	}
	return b.Bucket.Create(ctx, name, data)
}

func TestAMemberThatCannotArchiveIsLeftBehind(t *testing.T) {
	inWorld(t, func(w *world) {
		failing := new(atomic.Bool)
		a := w.sharing(noArchives{w.store.Bucket("a"), tenantID(0), failing}, 4)
		failing.Store(true)
		if wait := w.loadAll(a.dbs, "k", 100, time.Second); wait > 400*time.Millisecond {
			w.Errorf("a commit waited %v", wait)
		}
		logs := make(map[base.DatabaseID]int)
		for _, d := range a.dbs {
			epochs := d.Manifest().Epochs
			logs[epochs[len(epochs)-1].Stay.Log]++
		}
		if stats := a.SharedLogStats(); stats.Retired != 1 || len(logs) != 2 {
			w.Errorf("the members are in logs %v, after %+v", logs, stats)
		}
		a.crash()
		w.wantCounts(100, w.sharing(w.store.Bucket("b"), 4).dbs...)
	})
}

func TestAMemberIsFollowedPeekedAtAndHandedOverWithoutSeals(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.sharing(w.store.Bucket("a"), 4), w.env("b")
		time.Sleep(time.Minute)
		d := a.dbs[0]
		standby, err := db.Follow(w.Context(), b, d.ID(), db.Options{})
		w.must(err)
		defer standby.Close()
		w.loadAll(a.dbs, "k", 25, time.Second)

		m, err := manifest.Newest(w.Context(), b.Store, d.ID())
		w.must(err)
		_, last, err := db.Peek(w.Context(), b, m)
		w.must(err)
		if last.Seq != 25 || m.Archived.Seq == 25 {
			w.Errorf("a peek reached commit %d, of which %d are archived", last.Seq, m.Archived.Seq)
		}

		w.must(standby.Warm(w.Context()))
		w.must(d.Close(w.Context()))
		start := time.Now()
		successor, err := standby.Promote(w.Context(), d.HandoverState(), nil)
		w.must(err)
		defer successor.Abort()
		if _, seals, _ := w.sharedObjects(); seals > 0 || time.Since(start) > time.Second {
			w.Errorf("a planned move took %v and %d seals", time.Since(start), seals)
		}
		w.wantCounts(25, successor)
		w.wantShared(true, a.dbs[1:]...)
	})
}

func TestNothingIsSharedBeforeTheClusterVersionAllowsIt(t *testing.T) {
	inWorld(t, func(w *world) {
		env := dbtest.NewSharingEnv(w, w.store.Bucket("a"))
		env.Version = new(version.Gate)
		tenant := dbtest.OpenIn(w, env, tenantID(0), db.Options{Log: db.LogShared})
		system := dbtest.OpenIn(w, env, base.SystemDatabase, db.Options{Log: db.LogShared})
		w.loadAll([]*db.DB{tenant, system}, "before", 5, time.Second)
		w.wantShared(false, tenant, system)
		env.Version.Raise(version.SharedLog)
		w.loadAll([]*db.DB{tenant, system}, "after", 5, time.Second)
		w.wantShared(true, tenant)
		w.wantShared(false, system)
	})
}

// The segments of an earlier cluster version do not say whose parts the lost one held.
func TestALostSegmentIsNamedToEveryMemberUntilItIsPutBack(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.sharingAt(version.StayEnds-1, w.store.Bucket("a"), 6)
		w.commit(a.dbs[0], set("first", ""))
		w.commit(a.dbs[0], set("second", ""))
		a.crash()
		log := a.dbs[0].Manifest().Epochs[1].Stay.Log
		name := layout.Slot(log, layout.SharedEpoch, 1)
		segment, err := w.objects.Get(w.Context(), name, objstore.Range{})
		w.must(err)
		w.must(w.objects.Delete(w.Context(), []string{name}))

		b, start := w.env("b"), time.Now()
		var opening sync.WaitGroup
		for _, d := range a.dbs {
			opening.Go(func() {
				_, err := db.Open(w.Context(), b, d.ID(), db.Options{})
				if lost, ok := errors.AsType[*base.CorruptionError](err); !ok || lost.Object != name {
					w.Errorf("opening %v gave %v", d.ID(), err)
				}
			})
		}
		opening.Wait()
		if took := time.Since(start); took > time.Minute {
			w.Errorf("the members took %v to learn of it", took)
		}
		w.must(w.objects.Create(w.Context(), name, segment))
		w.wantKeys(dbtest.OpenIn(w, b, tenantID(0), db.Options{}), "first", "second")
	})
}
