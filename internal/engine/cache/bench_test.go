package cache

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"
)

func onRealDisk(b *testing.B, memoryBytes, diskBytes int64) client {
	dir := b.TempDir()
	return newClient(b, &directory{path: dir}, Config{MemoryBytes: memoryBytes, Dir: dir, DiskBytes: diskBytes})
}

// pace waits for the flusher, so that no put is dropped.
func (c client) pace() {
	for {
		c.disk.mu.Lock()
		behind := len(c.disk.sealed) > 2
		c.disk.mu.Unlock()
		if !behind {
			return
		}
		runtime.Gosched()
	}
}

// BenchmarkLookup descends a tree: one root, few interior pages, skewed leaves.
func BenchmarkLookup(b *testing.B) {
	const leaves = 100_000
	c, page := inMemory(b, 2*leaves), make([]byte, pageBytes)
	var keys [1 << 16]Key
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.01, 1, leaves)
	for i := range keys {
		keys[i] = keyOf([]int{0, rand.IntN(100), int(zipf.Uint64()), int(zipf.Uint64())}[i%4])
		c.Put(keys[i], Point, page, page)
	}
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for i := rand.IntN(len(keys)); pb.Next(); i++ {
			if _, ok := c.Lookup(keys[i%len(keys)]); !ok {
				b.Error("missed")
			}
		}
	})
}

// BenchmarkWarmUp fills a disk cache as fast as it will write, reclaiming too.
func BenchmarkWarmUp(b *testing.B) {
	for _, size := range []int{4 << 10, 16 << 10, 2 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			c, page := onRealDisk(b, 1, 1<<30), make([]byte, size)
			b.SetBytes(int64(size))
			for n := 0; b.Loop(); n++ {
				c.Put(keyOf(n), Point, page, nil)
				c.pace()
			}
			b.ReportMetric(float64(c.Stats().Disk.DroppedPuts), "dropped")
		})
	}
}

// BenchmarkDiskHit measures our overhead: the kernel has the files in memory.
func BenchmarkDiskHit(b *testing.B) {
	const pages = 50_000
	c := onRealDisk(b, 1, 512<<20)
	for n := range pages {
		c.get(keyOf(n), Point, pageBytes)
		c.pace()
	}
	time.Sleep(100 * time.Millisecond)
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			c.Get(context.Background(), keyOf(rand.IntN(pages)), Point, Source{Decode: identity})
		}
	})
}

// traffic is lookups with Zipf's skew. Optionally, a fifth of them replace their
// page, and each is accompanied by a page of a scan or as many bytes of images.
type traffic struct {
	pages         int
	churn, floods bool
}

// run returns the percentage of lookups, in the second half, that were hits.
func (w traffic) run(c client, lookups int, pace func()) float64 {
	rng := rand.New(rand.NewPCG(1, 1))
	zipf := rand.NewZipf(rng, 1.01, float64(w.pages)/1000, uint64(w.pages-1))
	current, next, hits := rng.Perm(w.pages), w.pages, 0
	for i := range lookups {
		n := &current[zipf.Uint64()]
		if !c.get(keyOf(*n), Point, pageBytes) && i >= lookups/2 {
			hits++
		}
		if w.churn && rng.IntN(5) == 0 {
			c.Evict(keyOf(*n))
			*n, next = next, next+1
			page := contentOf(keyOf(*n), pageBytes)
			c.Put(keyOf(*n), Point, page, page)
		}
		next++
		switch {
		case w.floods && i/10_000%2 == 0:
			c.get(keyOf(next-1), Scan, pageBytes)
		case w.floods && i%50 == 0:
			c.get(keyOf(next-1), Bulk, 50*pageBytes)
		}
		pace()
	}
	return 200 * float64(hits) / float64(lookups)
}

// BenchmarkHitRate reports on each tier alone, with room for 20,000 pages.
func BenchmarkHitRate(b *testing.B) {
	const room, lookups = 20_000, 600_000
	for _, w := range []traffic{
		{10 * room, false, false}, {10 * room, false, true}, {10 * room, true, false}, {10 * room, true, true},
		{room * 7 / 10, true, true},
	} {
		b.Run(fmt.Sprintf("memory/%+v", w), func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(w.run(inMemory(b, room), lookups, func() {}), "hit%")
			}
		})
		b.Run(fmt.Sprintf("disk/%+v", w), func(b *testing.B) {
			for b.Loop() {
				c := onRealDisk(b, 1, room*(pageBytes+100))
				b.ReportMetric(w.run(c, lookups, c.pace), "hit%")
				b.ReportMetric(float64(c.Stats().Disk.WrittenBytes>>20), "MiB-written")
			}
		})
	}
}
