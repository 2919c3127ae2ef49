package btree

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"testing"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/page"
)

// aged has 50,000 keys, of which every 50th is newer and every 70th deleted, in delta pages.
func aged(t *testing.T, test func(f *fixture)) {
	run(t, func(f *fixture) {
		f.apply(puts(0, 50_000, 1, "a"))
		f.apply(puts(0, 50_000, 50, "b"))
		f.apply(puts(1, 50_000, 70, ""))
		f.chill()
		test(f)
	})
}

const agedKeys = 50_000 - 715

func TestWarmGetDoesNotAllocate(t *testing.T) {
	aged(t, func(f *fixture) {
		for _, k := range [][]byte{key(1234), key(1250), key(71), key(99_999)} {
			if n := testing.AllocsPerRun(10, func() { _, _ = f.Get(ctx, k) }); n != 0 {
				f.Errorf("Get(%s) allocates %v times", k, n)
			}
		}
	})
}

func TestColdGetReadsOnePage(t *testing.T) {
	aged(t, func(f *fixture) {
		f.list(page.Interior)
		for i, fill := range map[int]string{1234: "a", 10_000: "b", 21_001: "", 99_999: ""} {
			f.Reset()
			f.want(i, fill)
			if f.Gets.Load() != 1 {
				f.Errorf("key %d took %d reads", i, f.Gets.Load())
			}
		}
	})
}

func TestPrefetchWaitsOncePerLevel(t *testing.T) {
	aged(t, func(f *fixture) {
		var keys [][]byte
		for i := 49_999; i > 0; i -= 333 {
			keys = append(keys, key(i))
		}
		if trips := f.trips(func() { f.must(f.Prefetch(ctx, keys)) }); trips > f.root.Level+1 {
			f.Fatalf("%d round trips", trips)
		}
		f.Reset()
		for _, k := range keys {
			_, err := f.Get(ctx, k)
			f.must(err)
		}
		if f.Gets.Load() > 0 {
			f.Fatalf("%d pages were left to read", f.Gets.Load())
		}
	})
}

func TestScanReadsAheadInProportion(t *testing.T) {
	aged(t, func(f *fixture) {
		leaves := int64(len(f.list(page.Leaf)))
		for _, dir := range []kv.Direction{kv.Ascending, kv.Descending} {
			f.chill()
			f.count(f.Scan(ctx, kv.Span{}, dir), 0)
			if f.Gets.Load() != 0 {
				f.Fatal("a scan read before Next")
			}
			if trips := f.trips(func() { f.count(f.Scan(ctx, kv.Span{}, dir), 5) }); trips != f.root.Level+1 || f.Gets.Load() > 10 {
				f.Fatalf("5 keys took %d reads in %d round trips", f.Gets.Load(), trips)
			}
			f.chill()
			var n int
			trips := f.trips(func() { n = f.count(f.Scan(ctx, kv.Span{}, dir), math.MaxInt) })
			if n != agedKeys || trips > 16 || f.Gets.Load() > leaves/5 {
				f.Fatalf("%d keys in %d leaves took %d reads in %d round trips", n, leaves, f.Gets.Load(), trips)
			}
		}
	})
}

func TestScansShareABudget(t *testing.T) {
	aged(t, func(f *fixture) {
		room := func() (kib int) {
			for f.pages.ReadAhead().TryAcquire(1 << 10) {
				kib++
			}
			return kib
		}
		all := room()
		if n := f.count(f.Scan(ctx, kv.Span{}, kv.Ascending), math.MaxInt); n != agedKeys {
			f.Fatalf("with no room to read ahead, found %d keys", n)
		}
		f.chill()
		f.count(f.Scan(ctx, kv.Span{}, kv.Ascending), 300)
		if left := room(); left != all {
			f.Fatalf("a scan that stopped early left %d KiB of %d", left, all)
		}
	})
}

type stalls struct{ open, total atomic.Int64 }

func (s *stalls) StallBegan() {
	s.open.Add(1)
	s.total.Add(1)
}
func (s *stalls) StallEnded() { s.open.Add(-1) }

func TestScanReportsOnlyItsOwnWaits(t *testing.T) {
	aged(t, func(f *fixture) {
		var s stalls
		it := f.Scan(base.WithStallObserver(ctx, &s), span(0, 5000), kv.Ascending)
		defer it.Close()
		for more := true; more; {
			before := s.total.Load()
			waited := f.trips(func() { more = it.Next() }) > 0
			if waited && s.total.Load() == before || s.open.Load() != 0 {
				f.Fatalf("waited: %v, with %d stalls open", waited, s.open.Load())
			}
		}
	})
}

func TestCancelledScanFails(t *testing.T) {
	aged(t, func(f *fixture) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		it := f.Scan(ctx, kv.Span{}, kv.Ascending)
		for n := 0; it.Next(); n++ {
			if n == 500 {
				cancel()
			}
		}
		if !errors.Is(it.Err(), context.Canceled) || it.Next() || it.Err() == nil {
			f.Fatalf("got %v", it.Err())
		}
	})
}

func TestEstimate(t *testing.T) {
	aged(t, func(f *fixture) {
		for _, c := range [][2]int{{0, 50_000}, {100, 40_000}, {7000, 7500}, {300, 301}, {60_000, 70_000}, {9, 3}} {
			f.chill()
			keys, bytes, err := f.Estimate(ctx, span(c[0], c[1]))
			want := int64(max(0, min(c[1], 50_000)-c[0]))
			f.must(err)
			if max(keys-want, want-keys) > leafKeys || bytes != keys*33 || f.Gets.Load() > 2*int64(f.root.Level) {
				f.Errorf("%v: %d keys and %d bytes in %d reads", c, keys, bytes, f.Gets.Load())
			}
		}
		f.want(302, "a")
		if keys, _, _ := f.Estimate(ctx, span(302, 305)); keys != 3 {
			f.Errorf("%d keys in a cached leaf", keys)
		}
	})
}
