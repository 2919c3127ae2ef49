package soak

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/bench/load"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/stores"
)

var (
	warmGB    = flag.Float64("warm-gb", 10, "size of BenchmarkWarmUp's working set")
	heatEvery = flag.Duration("heat-every", time.Second, "time between heat maps; a day means none")
)

const warmRowBytes = 1000

// BenchmarkWarmUp takes a database over with an empty disk, under 5,000 reads a
// second:
//
//	scripts/with-simstore --total-bandwidth 500MB -- go test ./internal/lab/bench/soak -run NONE -bench WarmUp -timeout 1h
func BenchmarkWarmUp(b *testing.B) {
	if os.Getenv("AWS_ENDPOINT_URL") == "" {
		b.Skip("needs a store")
	}
	w := warmUp{B: b, run: &run{}, rows: uint64(*warmGB * 1e9 / warmRowBytes)}
	w.Seed = rand.Uint64()
	id := base.NewDatabaseID()
	w.withNode(id, db.Options{HeatEvery: *heatEvery}, func(d *db.DB, _ *db.Env) {
		w.fill(d)
		w.touch(d)
		w.must(w.read(d, 0)) // a survey follows each new snapshot
		time.Sleep(15 * time.Second)
	})
	w.withNode(id, db.Options{}, w.watch)
}

type warmUp struct {
	*testing.B
	*run
	rows uint64
}

func (w warmUp) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w warmUp) withNode(id base.DatabaseID, opts db.Options, use func(*db.DB, *db.Env)) {
	bucket, err := stores.Open(w.Context(), "s3://warm")
	w.must(err)
	dir := w.TempDir()
	defer os.RemoveAll(dir)
	c, err := cache.New(cache.Config{MemoryBytes: 1 << 30, Dir: dir, DiskBytes: int64(2 * *warmGB * 1e9)})
	w.must(err)
	defer c.Close()
	env := db.NewEnv(db.EnvConfig{Store: objstore.NewClient(bucket, objstore.Config{}), Cache: c})
	w.must(db.Create(w.Context(), env, id))
	d, err := db.Open(w.Context(), env, id, opts)
	w.must(err)
	use(d, env)
	w.must(d.Close(w.Context()))
}

func (w warmUp) fill(d *db.DB) {
	const batchRows, writers = 4000, 8
	start, done := time.Now(), make(chan error, writers)
	for range writers {
		done <- nil
	}
	for first := uint64(0); first < w.rows; first += batchRows {
		w.must(<-done)
		go func() {
			var batch kv.Batch
			for row := first; row < min(first+batchRows, w.rows); row++ {
				batch.Writes = append(batch.Writes, kv.Write{Key: key(rowPrefix, row), Value: w.value(row, warmRowBytes)})
			}
			_, err := d.Commit(w.Context(), batch)
			done <- err
		}()
	}
	for range writers {
		w.must(<-done)
	}
	w.must(d.Checkpoint(w.Context()))
	fmt.Printf("filled at %.0f MB/s\n", *warmGB*1e3/time.Since(start).Seconds())
}

// touch reads a row from every leaf, which makes them all the working set.
func (w warmUp) touch(d *db.DB) {
	s, err := d.Snapshot()
	w.must(err)
	defer s.Close()
	var keys [][]byte
	for row := uint64(0); row < w.rows; row += 4 {
		if keys = append(keys, key(rowPrefix, row)); len(keys) == 100_000 || row+4 >= w.rows {
			w.must(s.Prefetch(w.Context(), keys))
			keys = nil
		}
	}
}

func (w warmUp) read(d *db.DB, row uint64) error {
	s, err := d.Snapshot()
	if err != nil {
		return err
	}
	defer s.Close()
	got, err := s.Get(w.Context(), key(rowPrefix, row))
	if err == nil && !bytes.Equal(got, w.value(row, warmRowBytes)) {
		err = fmt.Errorf("row %d is wrong", row)
	}
	return err
}

func (w warmUp) watch(d *db.DB, env *db.Env) {
	const length, every = time.Minute, 4 * time.Second
	var waits load.Waits
	zipf, start, done := load.NewZipf(w.rows, 0.99), time.Now(), make(chan error)
	go func() {
		done <- load.Schedule{PerSecond: 5000, Duration: length, Workers: 5000}.Run(w.Context(), func(_ int, due time.Time) error {
			defer func() { waits.Record(time.Since(due)) }()
			return w.read(d, zipf.Draw(rand.New(rand.NewPCG(rand.Uint64(), 0))))
		})
	}()
	for warm, next := false, every; next <= length; time.Sleep(50 * time.Millisecond) {
		elapsed, readMB := time.Since(start), float64(env.Store.Stats().BytesRead)/1e6
		if !warm && d.Stats().Warm {
			warm = true
			fmt.Printf("warm after %.1f s and %.0f MB: %.0f MB/s\n", elapsed.Seconds(), readMB, readMB/elapsed.Seconds())
		}
		if elapsed >= next {
			s := waits.Take()
			fmt.Printf("%4.0f s %6.0f MB  p50 %5.1f  p99 %6.1f ms\n", next.Seconds(), readMB, s.P50.Seconds()*1e3, s.P99.Seconds()*1e3)
			next += every
		}
	}
	w.must(<-done)
}
