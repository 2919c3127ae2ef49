package lifecycle_test

import (
	"bytes"
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

var rows = flag.Int("rows", 500_000, "rows of 200 bytes in the benchmarks' database")

// catalog is a table, and a workload: a commit updates a popular row and any row,
// appends a sale, and adds a scattered index entry.
type catalog struct {
	store    *simstore.Store
	versions []uint32
	sales    int
	indexSum uint64 // of the index entries' keys
	dice     *rand.Rand
	popular  *rand.Zipf
}

// newCatalog keeps its bucket on disk, where it does not count as the node's memory.
func newCatalog(b *testing.B, dir string) *catalog {
	disk, err := simstore.OpenDisk(dir, false)
	if err != nil {
		b.Fatal(err)
	}
	c := &catalog{store: simstore.New(disk, 1), versions: make([]uint32, *rows), dice: rand.New(rand.NewPCG(1, 2))}
	b.Cleanup(func() {
		c.store.Close()
		disk.Close()
	})
	c.popular = rand.NewZipf(c.dice, 1.01, 1, uint64(*rows-1))
	return c
}

func rowKey(table byte, n uint64) []byte { return binary.BigEndian.AppendUint64([]byte{table}, n) }

// rowValue compresses to about half.
func rowValue(row uint64, version uint32) kv.Value {
	data, dice := make([]byte, 0, 200), rand.NewPCG(row, uint64(version))
	for len(data) < 96 {
		data = binary.LittleEndian.AppendUint64(data, dice.Uint64())
	}
	return kv.NewValue(data[:200])
}

// start returns a node with empty caches and the memory of varve serve's defaults.
func (c *catalog) start(b *testing.B, faults simstore.Faults) *rig {
	c.store.SetFaults(faults)
	pages, err := cache.New(cache.Config{MemoryBytes: 2400 << 20})
	if err != nil {
		b.Fatal(err)
	}
	env := db.NewEnv(db.EnvConfig{Store: objstore.NewClient(c.store.Bucket("node"), objstore.Config{}), Cache: pages, MemtableBytes: 960 << 20})
	return newRig(b, env, db.Options{}, 0)
}

func (r *rig) send(d *db.DB, batch kv.Batch) base.Commit {
	p, err := d.Prepare(r.ctx, batch)
	r.must(err)
	commit, err := d.Append(p)
	r.must(err)
	return commit
}

func (c *catalog) nextSale() kv.Batch {
	entry := c.dice.Uint64()
	c.sales, c.indexSum = c.sales+1, c.indexSum+entry
	batch := kv.Batch{Writes: []kv.Write{{Key: rowKey('i', entry), Value: kv.NewValue([]byte{0})}}}
	updated := []uint64{c.popular.Uint64() * 2654435761 % uint64(*rows), c.dice.Uint64N(uint64(*rows))}
	slices.Sort(updated)
	for _, row := range slices.Compact(updated) {
		c.versions[row]++
		batch.Writes = append(batch.Writes, kv.Write{Key: rowKey('r', row), Value: rowValue(row, c.versions[row])})
	}
	batch.Writes = append(batch.Writes, kv.Write{Key: rowKey('s', uint64(c.sales)), Value: saleValue(uint64(c.sales))})
	return batch
}

func saleValue(sale uint64) kv.Value { return rowValue(sale, 1<<31) }

func (c *catalog) sell(r *rig, d *db.DB, n int) {
	var last base.Commit
	for range n {
		last = r.send(d, c.nextSale())
	}
	r.must(d.WaitVisible(r.ctx, last.Seq))
}

// use reads a row of a new copy and commits to it.
func (c *catalog) use(r *rig, name string) *db.Snapshot {
	d := r.open(name)
	s, err := d.Snapshot()
	r.must(err)
	row := c.dice.Uint64N(uint64(*rows))
	if value, err := s.Get(r.ctx, rowKey('r', row)); err != nil || !bytes.Equal(value, rowValue(row, c.versions[row])) {
		r.t.Fatalf("row %d is wrong: %v", row, err)
	}
	_, err = d.Commit(r.ctx, kv.Batch{Writes: []kv.Write{{Key: []byte("z"), Value: kv.NewValue(nil)}}})
	r.must(err)
	return s
}

// BenchmarkBranch times a branch up to its first read and commit, at 50-200 ms a
// request. The source has 50,000 commits that are in no checkpoint.
func BenchmarkBranch(b *testing.B) {
	c := newCatalog(b, b.TempDir())
	f := c.forge(b)
	f.publish(f.state.Commit.Time)
	r := c.start(b, simstore.Typical())
	d := r.open("shop")
	var took []float64
	for b.Loop() {
		b.StopTimer()
		r.must(d.Checkpoint(r.ctx))
		c.sell(r, d, 50_000)
		name, began := base.NewDatabaseID().String()[:8], time.Now()
		b.StartTimer()
		made, err := r.Branch(r.ctx, "shop", name)
		r.must(err)
		c.use(r, name).Close()
		took = append(took, time.Since(began).Seconds())
		r.node.Release(made.ID)
	}
	b.ReportMetric(slices.Max(took), "worst-s")
}
