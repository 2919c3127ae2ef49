package gc_test

import (
	"context"
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/gc"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/lab/bench/load"
	"github.com/varvedb/varve/internal/lab/simstore"
)

var (
	peakRetentions = flag.Int("peak.retentions", 0, "how long TestPeak runs; it is skipped without this")
	peakRetention  = flag.Duration("peak.retention", 200*time.Minute, "the shortest at which rounds are as rare as at 14 days")
	peakRows       = flag.Int("peak.rows", 500_000, "of 200 bytes")
	peakImages     = flag.Int("peak.images", 2_000_000, "of 8 bytes")
)

// TestPeak runs a database at peak load, with a hundredth of the bytes and all of the objects: as many
// checkpoints, packs and replaced images an hour as 5,000 commits a second make. Those are what
// the collector has to keep up with. See journal/steady-state.md. It is a benchmark, but only a test can have virtual time.
func TestPeak(t *testing.T) {
	if *peakRetentions == 0 {
		t.Skip("needs -peak.retentions")
	}
	synctest.Test(t, func(t *testing.T) {
		p := newPeak(t)
		ctx, stop := context.WithCancel(t.Context())
		var collector sync.WaitGroup
		collector.Go(func() { p.collect(ctx) })
		defer collector.Wait()
		defer stop()
		for half := range 2 * *peakRetentions {
			for end := time.Now().Add(*peakRetention / 2); time.Now().Before(end); {
				p.trade()
			}
			p.report(float64(half+1) / 2)
		}
	})
}

// peakStep is the time between checkpoints at peak. All of its transactions are one commit here.
const peakStep = 20 * time.Second

type peak struct {
	fixture
	store  *simstore.Store
	env    *db.Env
	random *rand.Rand
	zipf   *load.Zipf
	before simstore.Stats
}

func newPeak(t *testing.T) *peak {
	p := &peak{fixture: fixture{t: t, ctx: t.Context()}, store: simstore.New(simstore.NewMemory(), 1)}
	t.Cleanup(p.store.Close)
	p.random, p.zipf = rand.New(rand.NewPCG(1, 2)), load.NewZipf(uint64(*peakRows), 0.99)
	p.env = dbtest.NewEnvWithCache(t, p.store.Bucket("node"), 1<<30)
	opts := db.Options{CheckpointEvery: peakStep - time.Second, HeatEvery: 1000 * time.Hour}
	opts.Sizes.Shape, opts.Sizes.PackBytes = btree.Shape{LeafBytes: 2 << 10, InteriorBytes: 1500}, 32<<10
	p.db = dbtest.OpenIn(t, p.env, base.NewDatabaseID(), opts)

	const batch = 20_000
	for first := 0; first < max(*peakRows, *peakImages); first += batch {
		var rows, images []int
		for i := first; i < first+batch; i++ {
			if i < *peakRows {
				rows = append(rows, i)
			}
			if i < *peakImages {
				images = append(images, i)
			}
		}
		p.write(rows, images)
		time.Sleep(time.Second)
	}
	p.must(p.db.Checkpoint(p.ctx))
	p.store.SetFaults(simstore.Typical())
	p.report(0)
	return p
}

// trade is a hundredth of the updates, each of a popular row and of any row, and all of the images.
func (p *peak) trade() {
	defer func(end time.Time) { time.Sleep(time.Until(end)) }(time.Now().Add(peakStep))
	var rows, images []int
	for range 50 * int(peakStep.Seconds()) {
		rows = append(rows, int(p.zipf.Draw(p.random)), p.random.IntN(*peakRows))
	}
	// A run of them, as a hundredth of the bytes leaves no room for rewriting a leaf for each.
	for i, first := 0, p.random.IntN(*peakImages); i < 10*int(peakStep.Seconds()); i++ {
		images = append(images, (first+i)%*peakImages)
	}
	p.write(rows, images)
}

func (p *peak) write(rows, images []int) {
	var b kv.Batch
	key := func(table byte, i int) []byte { return binary.BigEndian.AppendUint64([]byte{table}, uint64(i)) }
	var uploads []*db.Upload
	for _, i := range slices.Compact(slices.Sorted(slices.Values(images))) {
		u, err := p.db.Upload(p.ctx, key(0, i)[1:])
		p.must(err)
		defer u.Release()
		uploads, b.Writes = append(uploads, u), append(b.Writes, kv.Write{Key: key('i', i), Value: kv.NewValue(nil, u.Ref)})
	}
	for _, i := range slices.Compact(slices.Sorted(slices.Values(rows))) {
		halfNoise := make([]byte, 200)
		for at := 0; at < 96; at += 8 {
			binary.LittleEndian.PutUint64(halfNoise[at:], p.random.Uint64())
		}
		b.Writes = append(b.Writes, kv.Write{Key: key('r', i), Value: kv.NewValue(halfNoise)})
	}
	for _, u := range uploads {
		p.must(u.Wait(p.ctx))
	}
	_, err := p.db.Commit(p.ctx, b)
	p.must(err)
}

// collect begins a round at each ten minutes at which none is running, as a node does.
func (p *peak) collect(ctx context.Context) {
	const every = 10 * time.Minute
	collector, began := gc.New(p.env, p.db.ID()), time.Now()
	policy := gc.Policy{Retention: *peakRetention, Grace: every, Open: func(context.Context) (*db.DB, error) { return p.db, nil }}
	for clock.Sleep(ctx, every-time.Since(began)%every) == nil {
		if _, err := collector.Round(ctx, p.db, policy); err != nil && ctx.Err() == nil {
			p.t.Error(err)
		}
	}
}

func (p *peak) report(retentions float64) {
	timeline, err := p.db.Timeline(p.ctx)
	p.must(err)
	var livePacks, livePages, sparse int64
	p.must(timeline.Ledger.Packs(p.ctx, func(account ledger.Pack) error {
		livePacks, livePages = livePacks+account.Bytes, livePages+account.LiveBytes
		if account.LiveBytes < account.Bytes/3 {
			sparse++
		}
		return nil
	}))
	now := p.store.Stats()
	packs, blobs := now.ByKind["pack"], now.ByKind["blob"]
	p.t.Logf("%.1f retentions: %d MB in %d objects, with %d images; %d MB of pages in %d MB of live packs, %d of them sparse; %d checkpoints; since, %d MB in %d new packs",
		retentions, now.BytesStored/1e6, now.Objects, blobs.Objects, livePages/1e6, livePacks/1e6, sparse, len(timeline.Checkpoints),
		(packs.BytesIn-p.before.ByKind["pack"].BytesIn)/1e6, packs.Puts-p.before.ByKind["pack"].Puts)
	p.before = now
}
