package lifecycle_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

var (
	commits = flag.Int("commits", 1_000_000, "commits for BenchmarkRestore to replay")
	keep    = flag.String("keep", "", "`directory` in which BenchmarkRestore keeps its source, for later runs of the same size")
)

// BenchmarkRestore is the worst restore: to the end of a gap between checkpoints,
// on a node with nothing cached, at 50-200 ms a request. It is timed to the copy's
// first read and commit, and then every key is checked. Use -benchtime 1x.
func BenchmarkRestore(b *testing.B) {
	dir := filepath.Join(cmp.Or(*keep, b.TempDir()), fmt.Sprintf("%d-%d", *rows, *commits))
	c := newCatalog(b, dir)
	at := c.prepare(b, filepath.Join(dir, "end"))

	// As varve serve does, with its default of 8 GiB.
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(8 << 30 / 10 * 9))
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	debug.FreeOSMemory()
	r := c.start(b, simstore.Typical())
	r.open("shop")
	name, cpu, peakHeap := base.NewDatabaseID().String()[:8], cpuTime(), watchHeap()
	b.ResetTimer()
	made, err := r.Restore(r.ctx, "shop", at, name)
	r.must(err)
	s := c.use(r, name)
	b.StopTimer()

	stats := r.Env.Store.Stats()
	b.ReportMetric(float64(*commits)/b.Elapsed().Seconds(), "commits/s")
	b.ReportMetric(float64((cpuTime()-cpu).Microseconds())/float64(*commits), "CPU-µs/commit")
	b.ReportMetric(float64(peakHeap())/1e6, "MB-live-heap")
	b.ReportMetric(float64(stats.Gets), "GETs")
	b.ReportMetric(float64(stats.BytesRead)/1e6, "MB-downloaded")
	b.ReportMetric(float64(stats.BytesWritten)/1e6, "MB-uploaded")

	c.store.SetFaults(simstore.Faults{})
	r.must(c.check(r.ctx, s))
	s.Close()
	r.stop()

	r = c.start(b, simstore.Faults{})
	c.reportColdScans(b, r, r.open(name))
	c.store.SetFaults(simstore.Typical())
	c.reportCheckpoints(b, r, r.open(name))
	c.store.SetFaults(simstore.Faults{})
	r.drop(name)
	r.stop()
	r.must(r.Env.Store.Walk(r.ctx, made.ID.String()+"/pack/", func(page []objstore.Entry) (string, error) {
		var names []string
		for _, e := range page {
			names = append(names, e.Name)
		}
		return "", r.Env.Store.Delete(r.ctx, names)
	}))
}

// prepare makes a source with one gap of commits, unless the file of the gap's
// last time shows that there is one. As many commits come before the gap, since a
// table that has only been loaded has room in all its delta pages.
func (c *catalog) prepare(b *testing.B, file string) (end base.Timestamp) {
	if data, err := os.ReadFile(file); err == nil {
		for range 2 * *commits {
			c.nextSale()
		}
		return base.Timestamp(binary.BigEndian.Uint64(data))
	}
	f := c.forge(b)
	f.age(*commits)
	start := f.state.Commit.Time
	archives := f.log(*commits)
	// The mistake that calls for a restore. It also spares us checkpointing the gap.
	end = f.last.Time
	mistake := kv.Batch{Clears: []kv.Span{{}}}
	archives = append(archives, f.archive([]kv.Batch{mistake}))
	f.checkpoint(mistake, archives...)
	f.publish(start)
	f.must(os.WriteFile(file, binary.BigEndian.AppendUint64(nil, uint64(end)), 0o644))
	return end
}

// reportColdScans counts the reads for ten rows of a copy, below a node that is cached.
func (c *catalog) reportColdScans(b *testing.B, r *rig, d *db.DB) {
	const scans = 200
	s, err := d.Snapshot()
	r.must(err)
	defer s.Close()
	var gets int64
	for range scans {
		row := c.dice.Uint64N(uint64(*rows))
		r.must(second(s.Get(r.ctx, rowKey('r', row))))
		gets -= r.Env.Store.Stats().Gets
		it := s.Scan(r.ctx, kv.Span{Start: rowKey('r', row+200), End: rowKey('r', row+210)}, kv.Ascending)
		for it.Next() {
		}
		r.must(it.Err())
		it.Close()
		gets += r.Env.Store.Stats().Gets
	}
	b.ReportMetric(float64(gets)/scans, "GETs/cold-scan")
}

// reportCheckpoints puts a copy to work. At peak load, each of these has 15 s.
func (c *catalog) reportCheckpoints(b *testing.B, r *rig, d *db.DB) {
	const checkpoints = 3
	var worst time.Duration
	before := r.Env.Store.Stats().BytesWritten
	for range checkpoints {
		began := time.Now()
		c.sell(r, d, commitsPerCheckpoint)
		r.must(d.Checkpoint(r.ctx))
		worst = max(worst, time.Since(began))
	}
	b.ReportMetric(worst.Seconds(), "s-worst-checkpoint")
	b.ReportMetric(float64(r.Env.Store.Stats().BytesWritten-before)/checkpoints/1e6, "MB/checkpoint")
}

// check reads every key of a copy, the rows in parts side by side.
func (c *catalog) check(ctx context.Context, s *db.Snapshot) error {
	const parts = 16
	cuts := [][]byte{nil}
	for i := range parts {
		cuts = append(cuts, rowKey('r', uint64(i**rows/parts)))
	}
	cuts = append(cuts, []byte("s"), nil)
	var found [256]atomic.Int64
	var indexSum atomic.Uint64
	var scans errgroup.Group
	for i := range cuts[1:] {
		scans.Go(func() error {
			it := s.Scan(ctx, kv.Span{Start: cuts[i], End: cuts[i+1]}, kv.Ascending)
			defer it.Close()
			for it.Next() {
				table, n := it.Key()[0], binary.BigEndian.Uint64(it.Key()[1:])
				found[table].Add(1)
				switch {
				case table == 'i':
					indexSum.Add(n)
				case table == 'r' && bytes.Equal(it.Value(), rowValue(n, c.versions[n])):
				case table == 's' && bytes.Equal(it.Value(), saleValue(n)):
				default:
					return fmt.Errorf("%c %d is wrong", table, n)
				}
			}
			return it.Err()
		})
	}
	err := scans.Wait()
	got, want := []int64{found['i'].Load(), found['r'].Load(), found['s'].Load()}, []int64{int64(c.sales), int64(*rows), int64(c.sales)}
	if err == nil && (!slices.Equal(got, want) || indexSum.Load() != c.indexSum) {
		err = fmt.Errorf("found %v index entries, rows and sales, want %v; or the entries are wrong", got, want)
	}
	return err
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// watchHeap returns a function that stops watching, and gives the most that a collection found alive.
func watchHeap() (stop func() uint64) {
	result := make(chan uint64)
	go func() {
		sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		for peak := uint64(0); ; {
			metrics.Read(sample)
			peak = max(peak, sample[0].Value.Uint64())
			select {
			case result <- peak:
				return
			case <-time.After(50 * time.Millisecond):
			}
		}
	}()
	return func() uint64 { return <-result }
}
