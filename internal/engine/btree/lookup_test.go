package btree

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/page"
)

// dropLeaves takes the leaves and delta pages out of the cache, as time would, but not what was derived from them.
func (f *fixture) dropLeaves() {
	for _, root := range append(f.list(page.Leaf), f.list(page.Delta)...) {
		f.Evict(root.Page)
	}
}

func (f *fixture) wantGets(most int64) {
	f.Helper()
	if gets := f.Gets.Load(); gets > most {
		f.Fatalf("%d requests, and wanted at most %d", gets, most)
	}
}

func TestACachedRowOutlivesItsLeafAndFollowsItsKey(t *testing.T) {
	run(t, func(f *fixture) {
		f.apply(puts(0, 4000, 2, "a"))
		f.chill()
		f.want(1000, "a")
		f.must(f.Prefetch(ctx, [][]byte{key(2000), key(3000)}))
		f.dropLeaves()
		f.want(1000, "a")
		f.want(2000, "a")
		f.must(f.Prefetch(ctx, [][]byte{key(1000), key(3000)}))
		f.wantGets(0)

		// One row moves to a delta page, and then all go to new leaves.
		f.apply(puts(2000, 2001, 1, "b"))
		f.dropLeaves()
		f.want(2000, "b")
		f.wantGets(0)
		before := f.Tree
		f.apply(puts(1, 4000, 2, "c"))
		f.dropLeaves()
		f.want(1000, "a")
		f.want(2000, "b")
		f.Tree = before // which queries read until the new tree is published
		f.want(1000, "a")
		f.want(2000, "b")
		f.wantGets(0)
	})
}

func TestAFilterSparesTheChecksOfNewKeys(t *testing.T) {
	run(t, func(f *fixture) {
		absent := func(residue int) {
			for i := residue; i < 8000; i += 4 {
				f.want(i, "")
			}
		}
		f.apply(puts(0, 8000, 4, "a"))
		f.chill()
		absent(1)
		f.dropLeaves()
		absent(2)
		f.wantGets(30) // of 2,000, in 40 leaves

		f.apply(puts(1, 8000, 4, "b")) // which splits every leaf
		f.dropLeaves()
		absent(3)
		f.wantGets(30)
		f.dropLeaves()
		for i := 1; i < 8000; i += 4 {
			f.want(i, "b")
		}
	})
}

// Every version of a tree must go on giving its own answers, whatever is cached of the others.
func TestCachedRowsAndFiltersNeverChangeAnAnswer(t *testing.T) {
	type version struct {
		Tree
		values map[int]kv.Value
	}
	const keys = 600
	run(t, func(f *fixture) {
		random, versions := rand.New(rand.NewPCG(1, 2)), []version{{f.Tree, map[int]kv.Value{}}}
		f.shape = Shape{LeafBytes: 300, InteriorBytes: 400, WritesPerPage: 3}
		for range 150 {
			values, b := maps.Clone(versions[len(versions)-1].values), kv.Batch{}
			if from := random.IntN(10 * keys); from < keys {
				b.Clears = []kv.Span{span(from, from+30)}
				maps.DeleteFunc(values, func(i int, _ kv.Value) bool { return from <= i && i < from+30 })
			}
			for i, gap := 0, 1+random.IntN(100); i < keys; i += 1 + random.IntN(gap) {
				values[i] = nil
				if n := random.IntN(4); n > 0 { // so few that a key often gets an old value back
					values[i] = kv.NewValue(fmt.Append(nil, n))
				}
				b.Writes = append(b.Writes, kv.Write{Key: key(i), Value: values[i]})
			}
			f.apply(b)
			versions = append(versions, version{f.Tree, values})
			f.dropLeaves()
			for range 100 {
				v, i := versions[max(0, len(versions)-1-random.IntN(4))], random.IntN(keys)
				if random.IntN(10) == 0 {
					f.must(v.Prefetch(ctx, [][]byte{key(i), key(i + 1)}))
				}
				if got, err := v.Get(ctx, key(i)); err != nil || !bytes.Equal(got, v.values[i]) {
					f.Fatalf("key %d is %q, %v; want %q", i, got, err, v.values[i])
				}
			}
		}
	})
}

func TestWarmingBringsRowsAndFilters(t *testing.T) {
	run(t, func(f *fixture) {
		use := func() {
			for i := 0; i < 20000; i += 200 {
				f.want(i, "a")
				f.want(20001+i, "")
			}
		}
		f.apply(puts(0, 40000, 2, "a"))
		f.chill()
		use()
		f.dropLeaves()
		m, err := f.BuildHeatMap(ctx, false)
		f.must(err)
		m, err = DecodeHeatMap(m.Encode())
		f.must(err)

		f.chill()
		if trips := f.trips(func() { f.must(f.Warm(ctx, m, new(atomic.Int64))) }); trips > f.root.Level+2 {
			f.Errorf("warming took %d trips", trips)
		}
		f.dropLeaves()
		use()
		f.wantGets(3)

		plain, err := f.BuildHeatMap(ctx, true)
		f.must(err)
		if _, err := (codec.Format{Magic: "VHOT", Version: 1}).Open(plain.Encode()); err != nil {
			f.Errorf("release 0.1.0 could not open a plain map: %v", err)
		}
		for c := plain.cursor(); c.more; c.advance() {
			if c.nextKind != runStep || storedHeats[c.nextHeat] > 3 {
				f.Fatalf("a plain map has a step of kind %d and heat %d", c.nextKind, c.nextHeat)
			}
		}
	})
}

func TestAHeatMapLeavesOutCachedRowsThatHaveBeenDeleted(t *testing.T) {
	run(t, func(f *fixture) {
		f.apply(puts(0, 4000, 2, "a"))
		f.chill()
		f.must(f.Prefetch(ctx, [][]byte{key(1000), key(2000), key(3000), key(3500)}))
		f.apply(puts(3000, 3001, 1, "b"))
		f.apply(kv.Batch{Clears: []kv.Span{span(500, 1500)}, Writes: []kv.Write{{Key: key(2000)}}})
		m, err := f.BuildHeatMap(ctx, false)
		f.must(err)
		var got []byte
		for _, heat := range []cache.Heat{cache.Warm, cache.Reused, cache.Hot} {
			for key := range m.rows(heat) {
				got = append(got, key...)
			}
		}
		for i, want := range map[int]bool{1000: false, 2000: false, 3000: true, 3500: true} {
			if bytes.Contains(got, key(i)) != want {
				f.Errorf("key %d is in the map: %v", i, !want)
			}
		}
	})
}
