package db_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/page"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

var scaleMB = flag.Int("scale.mb", 0, "megabytes of rows for TestScale, which is skipped without them")

const rowsPerMB = 1000

// TestScale measures what should not grow with a database: see journal/scale.md.
// It is a benchmark, but only a test can have virtual time.
func TestScale(t *testing.T) {
	if *scaleMB == 0 {
		t.Skip("needs -scale.mb")
	}
	synctest.Test(t, func(t *testing.T) {
		disk, err := simstore.OpenDisk(t.TempDir(), false)
		w := &world{T: t, id: base.DatabaseID{1}}
		w.must(err)
		defer disk.Close()
		w.store = simstore.New(disk, 1)
		defer w.store.Close()
		w.store.SetFaults(simstore.Typical())
		w.must(db.Create(t.Context(), w.env("creator"), w.id))

		d := w.open("loader", db.Options{})
		w.bulkLoad(d)
		w.logShape(d, disk)
		w.must(d.Close(t.Context()))
		d = w.measureOpen("idle", 0)
		for round := range 3 {
			w.traffic(d, uint64(2*round))
			w.must(d.Close(t.Context()))
			d = w.measureOpen("handover", round)
			w.traffic(d, uint64(2*round+1))
			d.Abort()
			d = w.measureOpen("crash", round)
		}
		d.Abort()
	})
}

// scaleRow returns a row of 1 KB that compresses by half, and ends with its number.
func scaleRow(n uint64, random *rand.ChaCha8) kv.Write {
	key, data := binary.BigEndian.AppendUint64([]byte("table/01"), n), make([]byte, 976, 984)
	random.Read(data[:500])
	return kv.Write{Key: key, Value: kv.NewValue(binary.BigEndian.AppendUint64(data, n))}
}

func (w *world) bulkLoad(d *db.DB) {
	var commits errgroup.Group
	commits.SetLimit(32)
	for mb := range uint64(*scaleMB) {
		commits.Go(func() error {
			var seed [32]byte
			binary.BigEndian.PutUint64(seed[:], mb)
			random, b := rand.NewChaCha8(seed), kv.Batch{}
			for i := range uint64(rowsPerMB) {
				b.Writes = append(b.Writes, scaleRow(mb*rowsPerMB+i, random))
			}
			_, err := d.Commit(w.Context(), b)
			return err
		})
	}
	w.must(commits.Wait())
	w.must(d.Checkpoint(w.Context()))
}

// logShape logs the tree's depth, and its fan-out in a sample of packs.
func (w *world) logShape(d *db.DB, objects objstore.Bucket) {
	packs, err := objects.List(w.Context(), w.id.String()+"/pack/", "", 300)
	w.must(err)
	entries := make(map[int][]int)
	for _, entry := range packs {
		object, err := objects.Get(w.Context(), entry.Name, objstore.Range{})
		w.must(err)
		id, _ := layout.ParseShared(w.id, entry.Name)
		w.must(pack.Walk(id, object, func(_ pack.Pointer, p page.Page) { entries[p.Level()] = append(entries[p.Level()], p.Len()) }))
	}
	median := func(s []int) int { return slices.Sorted(slices.Values(s))[len(s)/2] }
	stored := w.store.Stats().ByKind["pack"]
	w.Logf("%d levels, %d rows a leaf, %d leaves a parent; %d packs of %d MB in all",
		d.Manifest().Checkpoint.Data.Level+1, median(entries[0]), median(entries[1]), stored.Objects, stored.BytesStored/1e6)
}

// traffic rewrites a row 5,000 times a second for 25 s, with a Zipf skew over all the rows.
func (w *world) traffic(d *db.DB, seed uint64) {
	const perMillisecond, scatter = 5, 2654435761
	rows, random := uint64(*scaleMB)*rowsPerMB, rand.NewChaCha8([32]byte{31: 1 + byte(seed)})
	ranks := rand.NewZipf(rand.New(random), 1.01, 1, rows-1)
	waits := make([]time.Duration, 25_000*perMillisecond)
	var commits sync.WaitGroup
	for i := range waits {
		b := kv.Batch{Writes: []kv.Write{scaleRow(ranks.Uint64()*scatter%rows, random)}}
		commits.Go(func() {
			start := time.Now()
			if _, err := d.Commit(w.Context(), b); err != nil {
				w.Error(err)
			}
			waits[i] = time.Since(start)
		})
		if i%perMillisecond == 0 {
			time.Sleep(time.Millisecond)
		}
	}
	commits.Wait()
	slices.Sort(waits)
	w.Logf("commits: p50 %d ms, p99 %d ms", waits[len(waits)/2].Milliseconds(), waits[len(waits)*99/100].Milliseconds())
}

// measureOpen opens the database on a new node, and reads one row.
func (w *world) measureOpen(after string, round int) *db.DB {
	env := w.env(fmt.Sprint(after, round))
	time.Sleep(time.Millisecond) // for the last owner to let go of its memory
	heap, before, start := heapBytes(), w.store.Stats(), time.Now()
	d := w.openIn(env, db.Options{})
	took, used := time.Since(start), w.store.Stats()
	heap = heapBytes() - heap

	n := uint64(*scaleMB) * rowsPerMB * uint64(round+1) / 4
	s, err := d.Snapshot()
	w.must(err)
	defer s.Close()
	value, err := s.Get(w.Context(), scaleRow(n, rand.NewChaCha8([32]byte{})).Key)
	w.must(err)
	if !value.Exists() || binary.BigEndian.Uint64(value[len(value)-8:]) != n {
		w.Errorf("row %d is wrong", n)
	}
	read := time.Since(start) - took
	m, err := w.store.Bucket("observer").Get(w.Context(), layout.Manifest(w.id, d.Manifest().Number), objstore.Range{})
	w.must(err)
	w.Logf("%s: open %d ms, %d requests, %d KB read, heap %+d KB, manifest %d B; first read %d ms", after, took.Milliseconds(),
		used.Gets+used.Puts+used.Lists-before.Gets-before.Puts-before.Lists, (used.BytesOut-before.BytesOut)/1e3, heap/1e3, len(m), read.Milliseconds())
	return d
}

func heapBytes() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // pools take two
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}
