package gc_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"slices"
	"sort"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/gc"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

var (
	scaleGB       = flag.Int("scale.gb", 0, "gigabytes of packs for TestScale, 100 or more; it is skipped without them")
	scaleCacheMiB = flag.Int64("scale.cache", 1024, "mebibytes of memory cache for TestScale")
)

// TestScale measures the accounts of a huge database that has no data behind them:
// see journal/scale.md. It is a benchmark, but only a test can have virtual time.
func TestScale(t *testing.T) {
	if *scaleGB == 0 {
		t.Skip("needs -scale.gb")
	}
	synctest.Test(t, func(t *testing.T) {
		g := newGiant(t, *scaleGB, *scaleCacheMiB<<20)
		t.Logf("%d packs; a ledger of %d levels and %d KB", g.packs, g.state.Ledger.Tree.Level+1, g.store.Stats().BytesStored/1e3)
		g.store.SetFaults(simstore.Typical())

		const killed = 10_000
		scattered := rand.New(rand.NewPCG(1, 2)).Perm(g.packs)
		for _, n := range []int{100, killed} {
			var e ledger.Entry
			for _, i := range scattered[:n] {
				e.Effects.Freed = append(e.Effects.Freed, pack.Pointer{Pack: phantomID(i), Length: uint32(phantomBytes(i))})
			}
			scattered = scattered[n:]
			g.measure(fmt.Sprintf("accounting for %d scattered packs", n), func() { g.enter(e) })
		}
		g.operate(killed)
	})
}

func TestSweepReadsALargeLedgerOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGiant(t, 300, 64<<10)
		f, env, ledgerBytes := &g.fixture, g.newEnv(), g.store.Stats().BytesStored
		orphans := []string{
			g.lineage.Pack(phantomID(g.packs + 5)), g.lineage.Chunk(phantomID(g.packs+70), 1),
			g.lineage.Archive(phantomID(g.packs + 6)), g.lineage.Pack(base.ObjectID{Epoch: 2, Number: 999}),
		}
		for _, name := range orphans {
			f.must(g.Create(f.ctx, name, []byte("orphan")))
		}
		f.must(manifest.Start(f.ctx, env.Store, env.Clock, manifest.Manifest{Lineage: g.lineage, Epoch: 2, Checkpoint: g.state}))
		f.db = dbtest.OpenIn(t, env, g.lineage.DB, db.Options{})
		f.collector = gc.New(env, g.lineage.DB)

		before := g.store.Stats().ByKind["pack"].BytesOut
		report, err := f.round()
		f.must(err)
		// The rest of the round reads it once more.
		if read := g.store.Stats().ByKind["pack"].BytesOut - before; report.Orphans != int64(len(orphans)) || read > 4*ledgerBytes {
			t.Errorf("%+v, from reading %d bytes of a ledger of %d", report, read, ledgerBytes)
		}
	})
}

// giant is a bucket whose listings also show packs that do not exist.
type giant struct {
	objstore.Bucket
	fixture    fixture
	lineage    layout.Lineage
	packs      int
	cacheBytes int64
	store      *simstore.Store
	state      ledger.Checkpoint
	lastID     uint64
}

const shards = 64

func newGiant(t *testing.T, gigabytes int, cacheBytes int64) *giant {
	g := &giant{Bucket: simstore.NewMemory(), fixture: fixture{t: t, ctx: t.Context()}, lineage: layout.Lineage{DB: base.DatabaseID{1}}}
	g.packs, g.cacheBytes = int(int64(gigabytes)*1e9/pack.DefaultBytes)/shards*shards, cacheBytes
	g.store = simstore.New(g, 1)
	t.Cleanup(g.store.Close)
	for first := 0; first < g.packs; first += 1 << 18 {
		var e ledger.Entry
		for i := first; i < min(first+1<<18, g.packs); i++ {
			e.Packs = append(e.Packs, pack.Info{ID: phantomID(i), Bytes: phantomBytes(i) + 600, PageBytes: phantomBytes(i)})
		}
		g.enter(e)
	}
	return g
}

func phantomID(i int) base.ObjectID { return base.ObjectID{Epoch: 1, Number: uint64(i)} }

// phantomBytes varies, so that the accounts do not compress too well.
func phantomBytes(i int) int64 {
	return pack.DefaultBytes + int64(rand.NewPCG(uint64(i), 1).Uint64()%(1<<16))
}

func (g *giant) List(ctx context.Context, prefix, after string, limit int) ([]objstore.Entry, error) {
	entries, err := g.Bucket.List(ctx, prefix, after, limit)
	if g.state.Number == 0 || !strings.Contains(prefix, "/pack/") {
		return entries, err
	}
	perShard := g.packs / shards
	name := func(rank int) string { return g.lineage.Pack(phantomID(rank%perShard*shards + rank/perShard)) }
	first := sort.Search(g.packs, func(rank int) bool { return name(rank) > max(prefix, after) })
	for rank := first; rank < min(first+limit, g.packs) && strings.HasPrefix(name(rank), prefix); rank++ {
		entries = append(entries, objstore.Entry{Name: name(rank), Bytes: pack.DefaultBytes})
	}
	slices.SortFunc(entries, func(a, b objstore.Entry) int { return strings.Compare(a.Name, b.Name) })
	return entries[:min(len(entries), limit)], err
}

func (g *giant) newEnv() *db.Env {
	c, err := cache.New(cache.Config{MemoryBytes: g.cacheBytes})
	g.fixture.must(err)
	g.fixture.t.Cleanup(func() { c.Close() })
	return db.NewEnv(db.EnvConfig{Store: objstore.NewClient(g.store.Bucket("node"), objstore.Config{}), Cache: c, Clock: clock.Runtime()})
}

// enter writes the ledger's part of a checkpoint, with a cold cache.
func (g *giant) enter(e ledger.Entry) {
	f, env := &g.fixture, g.newEnv()
	pages := pack.NewStore(env.Store, env.Cache, g.lineage)
	w := pages.NewWriter(f.ctx, func() base.ObjectID {
		g.lastID++
		return base.ObjectID{Epoch: 2, Number: g.lastID}
	}, pack.DefaultBytes)
	defer w.Close()
	next, _, err := ledger.Open(pages, g.state).Next(f.ctx, w, btree.Shape{}, e)
	f.must(err)
	f.must(w.Wait())
	g.state = next
}

// operate opens a database with the ledger, checkpoints it and collects it.
func (g *giant) operate(dead int64) {
	f, env := &g.fixture, g.newEnv()
	f.must(manifest.Start(f.ctx, env.Store, env.Clock, manifest.Manifest{Lineage: g.lineage, Epoch: 2, Checkpoint: g.state}))
	g.measure("open", func() { f.db = dbtest.OpenIn(f.t, env, g.lineage.DB, db.Options{}) })
	f.set("k", kv.NewValue(nil))
	g.measure("checkpoint of one row", func() { f.must(f.db.Checkpoint(f.ctx)) })
	f.t.Logf("manifests of %d B", g.store.Stats().ByKind["manifest"].BytesIn/g.store.Stats().ByKind["manifest"].Puts)

	collector := gc.New(env, g.lineage.DB)
	policy := gc.Policy{Retention: 14 * 24 * time.Hour, Open: func(context.Context) (*db.DB, error) { return f.db, nil }}
	for _, name := range []string{"first round, with a sweep", "second round", "third round"} {
		g.measure(name, func() {
			report, err := collector.Round(f.ctx, f.db, policy)
			f.must(err)
			dead -= report.Objects
			if dead > 0 || report.Orphans > 0 {
				f.t.Errorf("%+v, and %d dead packs are left", report, dead)
			}
		})
	}
}

// measure logs what a step costs. Its heap is the most that any collection found live.
func (g *giant) measure(name string, step func()) {
	liveBytes := func() int64 {
		sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(sample)
		return int64(sample[0].Value.Uint64())
	}
	runtime.GC()
	heap, before, start := liveBytes(), g.store.Stats(), time.Now()
	stop, peak := make(chan struct{}), make(chan int64)
	go func() {
		for most := heap; ; most = max(most, liveBytes()) {
			select {
			case <-time.After(50 * time.Millisecond):
			case <-stop:
				peak <- max(most, liveBytes())
				return
			}
		}
	}()
	step()
	runtime.GC()
	close(stop)
	s := g.store.Stats()
	g.fixture.t.Logf("%s: %.1f s, %d GET, %d PUT, %d LIST, %d DELETE, %d KB read, %d KB written, heap +%d MB, $%.5f",
		name, time.Since(start).Seconds(), s.Gets-before.Gets, s.Puts-before.Puts, s.Lists-before.Lists, s.Deletes-before.Deletes,
		(s.BytesOut-before.BytesOut)/1e3, (s.BytesIn-before.BytesIn)/1e3, (<-peak-heap)/1e6, s.Dollars-before.Dollars)
}
