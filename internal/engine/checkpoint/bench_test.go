package checkpoint_test

import (
	"bytes"
	"flag"
	"syscall"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/checkpoint"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/pack/packtest"
	"github.com/varvedb/varve/internal/lab/simstore"
)

// The defaults are a tenth of 10 GB of rows with 5,000 commits/s and a
// checkpoint every 30 s, which keeps the number of changes per page the same.
var (
	benchRows        = flag.Int("rows", 5_000_000, "rows to load")
	benchCommits     = flag.Int("commits", 15_000, "commits per checkpoint")
	benchCheckpoints = flag.Int("checkpoints", 60, "checkpoints to run; the first third are not measured")
	benchImages      = flag.Int("images", 0, "one row in this many has an image, which updates leave alone")
	benchSizes       checkpoint.Sizes
)

func init() {
	flag.IntVar(&benchSizes.LeafBytes, "leaf", 0, "bytes per leaf")
	flag.IntVar(&benchSizes.InteriorBytes, "interior", 0, "bytes per interior page")
	flag.IntVar(&benchSizes.WritesPerPage, "writes", 0, "writes buffered per page")
	flag.BoolVar(&benchSizes.BuffersBlobs, "buffer-blobs", true, "let updates of rows that have images wait in delta pages")
	flag.IntVar(&benchSizes.PackBytes, "pack", 0, "bytes per pack")
}

// BenchmarkCatalog loads a table, ages it with skewed traffic, and then reads
// it. The bucket is in memory, and takes 50-200 ms for the load and the cold
// scan. The cache is a tenth of the rows, and has no disk.
//
//	go test ./internal/engine/checkpoint -run - -bench Catalog -benchtime 1x -leaf 8192
func BenchmarkCatalog(b *testing.B) {
	memory := simstore.NewMemory()
	r := &bench{B: b, Env: packtest.New(memory), catalog: newCatalog(*benchRows), memory: memory}
	store := simstore.New(memory, 1)
	defer store.Close()
	store.SetFaults(simstore.Typical())
	slow, cacheBytes := packtest.New(store.Bucket("slow")), int64(*benchRows)*rowBytes/10
	r.pages = slow.Open(cacheBytes)
	r.bulkLoad()
	r.pages = r.Open(cacheBytes)
	r.age()
	r.coldReads()
	r.warmReads()
	r.coldScan(slow)
	totals, err := checkpoint.Check(ctx, r.pages, r.state)
	check(b, err)
	b.ReportMetric(float64(totals.LiveBytes)/1e6, "live-MB")
	b.ReportMetric(float64(totals.PackBytes)/1e6, "pinned-MB")
	b.ReportMetric(0, "ns/op")
}

type bench struct {
	*testing.B
	*packtest.Env
	*catalog
	memory *simstore.Memory
	pages  *pack.Store
	state  ledger.Checkpoint
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// write makes a checkpoint and deletes the packs that it no longer needs.
func (r *bench) write(changes kv.Batch) (wall, cpu time.Duration) {
	start, startCPU := time.Now(), cpuTime()
	state, err := checkpoint.Write(ctx, r.pages, r.NewID, r.state, checkpoint.Input{Changes: changes, Sizes: benchSizes})
	wall, cpu, r.state = time.Since(start), cpuTime()-startCPU, state
	check(r, err)
	check(r, ledger.Open(r.pages, state).Dead(ctx, func(d ledger.Dead) error {
		if d.Died+1 < state.Number {
			return nil
		}
		return r.memory.Delete(ctx, []string{r.Lineage.Pack(d.ID)})
	}))
	return wall, cpu
}

func (r *bench) bulkLoad() {
	const batchRows = 300_000
	var total time.Duration
	for from := 0; from < r.loaded; from += batchRows {
		wall, _ := r.write(r.load(from, min(from+batchRows, r.loaded)))
		total += wall
	}
	r.ReportMetric(float64(r.state.Data.Bytes)/1e6/total.Seconds(), "load-MB/s")
}

func (r *bench) age() {
	var commits, peak, uploaded, puts, gets, fetched, cpu float64
	for i := range *benchCheckpoints {
		r.Reset()
		_, used := r.write(r.commits(*benchCommits))
		peak = max(peak, float64(r.PutBytes.Load()))
		if i >= *benchCheckpoints/3 {
			commits += float64(*benchCommits)
			uploaded, puts = uploaded+float64(r.PutBytes.Load()), puts+float64(r.Puts.Load())
			fetched, gets = fetched+float64(r.GetBytes.Load()), gets+float64(r.Gets.Load())
			cpu += float64(used.Microseconds())
		}
	}
	r.ReportMetric(uploaded/commits, "up-B/commit")
	r.ReportMetric(peak/float64(*benchCommits), "worst-up-B/commit")
	r.ReportMetric(fetched/commits, "down-B/commit")
	r.ReportMetric(1000*puts/commits, "PUT/kcommit")
	r.ReportMetric(1000*gets/commits, "GET/kcommit")
	r.ReportMetric(cpu/commits, "cpu-us/commit")
}

func (r *bench) getRow(t btree.Tree, row int) {
	got, err := t.Get(ctx, rowKey(row))
	if err != nil || !bytes.Equal(got, r.rowValue(row)) {
		r.Fatalf("row %d is %q, %v", row, got, err)
	}
}

// scanRows checks the n rows that start at from.
func (r *bench) scanRows(t btree.Tree, from, n int) {
	it := t.Scan(ctx, kv.Span{Start: rowKey(from), End: rowKey(from + n)}, kv.Ascending)
	defer it.Close()
	row := from
	for ; it.Next(); row++ {
		if !bytes.Equal(it.Value(), r.rowValue(row)) {
			r.Fatalf("row %d is %q", row, it.Value())
		}
	}
	if it.Err() != nil || row != from+n {
		r.Fatalf("scan ended at row %d: %v", row, it.Err())
	}
}

// coldReads counts requests when only the interior pages are cached.
func (r *bench) coldReads() {
	const samples = 1000
	measure := func(read func(btree.Tree, int)) (mean, most float64) {
		for range samples {
			t, row := btree.Open(r.Open(16<<20), r.state.Data), r.rng.IntN(r.loaded-10)
			_, _, err := t.Estimate(ctx, kv.Span{Start: rowKey(row), End: rowKey(row + 10)})
			check(r, err)
			r.Reset()
			read(t, row)
			mean, most = mean+float64(r.Gets.Load())/samples, max(most, float64(r.Gets.Load()))
		}
		return mean, most
	}
	_, most := measure(r.getRow)
	r.ReportMetric(most, "most-GET/lookup")
	mean, _ := measure(func(t btree.Tree, row int) { r.scanRows(t, row, 10) })
	r.ReportMetric(mean, "GET/10-rows")
}

// warmReads times reads of the first rows once they are in memory, checks included.
func (r *bench) warmReads() {
	const samples = 200_000
	t, rows := btree.Open(r.Open(1<<30), r.state.Data), min(r.loaded, 500_000)
	measure := func(read func(row int)) float64 {
		var start time.Time
		for range 2 {
			start = time.Now()
			for i := range samples {
				read(i * 7919 % (rows - 10))
			}
		}
		return float64(time.Since(start).Nanoseconds()) / samples
	}
	r.ReportMetric(measure(func(row int) { r.getRow(t, row) }), "warm-ns/lookup")
	r.ReportMetric(measure(func(row int) { r.scanRows(t, row, 10) }), "warm-ns/10-rows")
}

func (r *bench) coldScan(env *packtest.Env) {
	env.Reset()
	start, rows := time.Now(), min(r.loaded, 10_000_000)
	r.scanRows(btree.Open(env.Open(256<<20), r.state.Data), 0, rows)
	scanned := float64(rows*(rowBytes+len(rowKey(0)))) / 1e6
	r.ReportMetric(scanned/time.Since(start).Seconds(), "scan-MB/s")
	r.ReportMetric(float64(env.Gets.Load())/scanned, "scan-GET/MB")
}
