package cache

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
)

func TestMemoryLimitHoldsAtEveryMoment(t *testing.T) {
	const limit = 1 << 20
	c := newClient(t, nil, Config{MemoryBytes: limit})
	var workers sync.WaitGroup
	for seed := range uint64(4) {
		workers.Go(func() {
			rng := rand.New(rand.NewPCG(seed, 0))
			for range 10_000 {
				n := rng.IntN(1 + rng.IntN(1000))
				c.get(keyOf(n), Class(n%3), 1+n*37%20_000)
				if rng.IntN(10) == 0 {
					c.Evict(keyOf(n))
				}
				if used := c.Stats().MemoryBytes; used > limit {
					t.Errorf("%d bytes in use", used)
					return
				}
			}
		})
	}
	workers.Wait()
	var reachable int64
	for e := range c.memory.all {
		reachable += e.bytes()
	}
	if stats := c.Stats(); reachable != stats.MemoryBytes || reachable != stats.Databases[testDB].MemoryBytes || reachable < limit/2 {
		t.Errorf("%d bytes are reachable, but stats are %+v", reachable, stats)
	}
}

func TestHotPagesInMemorySurvive(t *testing.T) {
	for name, class := range map[string]Class{"a scan": Scan, "images": Bulk, "cold lookups": Point} {
		bubble(t, name, func(t *testing.T) {
			c := inMemory(t, 1000)
			for range 3 {
				c.read(0, 800, Point)
			}
			c.read(1000, 11_000, class)
			if held := c.held(0, 800); held != 800 {
				t.Errorf("%d of 800 are left", held)
			}
		})
	}
}

func TestReadAheadIsKeptUntilUsedAndNoLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := inMemory(t, 1000)
		for range 3 {
			c.read(0, 1000, Point)
		}
		const ahead = 80
		for from := 1000; from < 9000; from += ahead {
			for n := from; n < from+ahead; n++ {
				page := contentOf(keyOf(n), pageBytes)
				c.Put(keyOf(n), Scan, page, page)
			}
			if fetches := c.read(from, from+ahead, Scan); fetches > 0 {
				t.Fatalf("%d pages read ahead at %d were lost", fetches, from)
			}
		}
		if held := c.held(0, 1000); held < 890 {
			t.Errorf("%d hot pages of 1000 are left", held)
		}
	})
}

func TestMemoryFollowsAShiftingHotSet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := inMemory(t, 1000)
		for from := 0; from < 3000; from += 1000 {
			for range 20 {
				c.read(from, from+600, Point)
			}
			if fetches := c.read(from, from+600, Point); fetches > 30 {
				t.Errorf("from %d: %d of 600 still miss", from, fetches)
			}
		}
	})
}

func TestLookupDoesNotAllocate(t *testing.T) {
	c := inMemory(t, 10)
	c.get(keyOf(0), Point, pageBytes)
	if allocs := testing.AllocsPerRun(100, func() {
		c.Lookup(keyOf(0))
		c.Lookup(keyOf(1))
	}); allocs != 0 {
		t.Errorf("%v allocations", allocs)
	}
}

// all yields the entries, without locking: those that come or go meanwhile may
// be missed or, rarely, repeated.
func (m *memory) all(yield func(*entry) bool) {
	for i := range m.shards {
		for j := range m.shards[i].buckets {
			for e := m.shards[i].buckets[j].Load(); e != nil; e = e.next.Load() {
				if !yield(e) {
					return
				}
			}
		}
	}
}
