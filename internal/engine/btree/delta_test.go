package btree

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/page"
)

func TestScatteredWritesLeaveLeavesAlone(t *testing.T) {
	run(t, func(f *fixture) {
		f.apply(puts(0, 50_000, 1, "a"))
		f.chill()
		leaves := f.list(page.Leaf)
		f.apply(puts(0, 50_000, 40, "b"))
		if f.Gets.Load() != 0 || !slices.Equal(f.list(page.Leaf), leaves) {
			f.Fatal("leaves were read or written")
		}
	})
}

func TestAppendsDoNotWait(t *testing.T) {
	run(t, func(f *fixture) {
		for i := 0; i < 10_000; i += 500 {
			f.apply(puts(i, i+500, 1, "a"))
		}
		if deltas := f.list(page.Delta); len(deltas) > 0 {
			f.Fatalf("%d delta pages", len(deltas))
		}
	})
}

func TestAppendsDoNotWaitAmongScatteredWrites(t *testing.T) {
	run(t, func(f *fixture) {
		f.apply(puts(0, 2000, 1, "a"))
		f.apply(kv.Batch{Writes: append(puts(0, 2000, leafKeys, "b").Writes, puts(2000, 2100, 1, "a").Writes...)})
		if f.root.Keys != 2100 {
			f.Fatalf("the leaves have %d keys", f.root.Keys)
		}
	})
}

func TestNodesEmptyAtDifferentTimes(t *testing.T) {
	run(t, func(f *fixture) {
		f.apply(puts(0, 100_000, 1, "a"))
		leaves, total := len(f.list(page.Leaf)), 0
		for i := range 20 {
			freed := len(f.apply(puts(i, 100_000, leafKeys, "b")).Freed)
			total += freed
			if freed > leaves/2 {
				f.Fatalf("one Apply replaced %d pages of %d", freed, leaves)
			}
		}
		if total < leaves {
			f.Fatalf("only %d pages were replaced: the writes never went down", total)
		}
	})
}

// hurry gives each leaf of a loaded table 30 writes, which is more than may usually wait.
func (f *fixture) hurry(keys int) {
	f.shape.Lazy = true
	for i := range 10 {
		f.apply(puts(i, keys, leafKeys/3, "b"))
	}
	f.shape.Lazy = false
}

func TestALazyApplyLeavesMoreWaiting(t *testing.T) {
	run(t, func(f *fixture) {
		f.apply(puts(0, 20_000, 1, "a"))
		leaves := f.list(page.Leaf)
		f.hurry(20_000)
		if !slices.Equal(f.list(page.Leaf), leaves) {
			f.Fatal("leaves were written")
		}
		f.chill()
		f.list(page.Interior)
		f.shape.Lazy = true
		f.apply(puts(10, 20_000, 10*leafKeys, "c"))
		if f.Gets.Load() != 0 {
			f.Fatalf("%d pages were read", f.Gets.Load())
		}
		f.apply(puts(0, 20_000, 2, "d"))
		if slices.Contains(f.list(page.Leaf), leaves[0]) {
			f.Fatal("there is no limit")
		}
	})
}

func TestOverfullNodesEmptyAtDifferentTimes(t *testing.T) {
	run(t, func(f *fixture) {
		f.apply(puts(0, 100_000, 1, "a"))
		f.hurry(100_000)
		old := make(map[pack.Pointer]bool)
		for _, leaf := range f.list(page.Leaf) {
			old[leaf.Page] = true
		}
		leaves := len(old)
		for i := range 20 {
			before := len(old)
			for _, freed := range f.apply(puts(i, 100_000, leafKeys, "c")).Freed {
				delete(old, freed)
			}
			if before-len(old) > leaves/2 {
				f.Fatalf("one Apply replaced %d leaves of %d", before-len(old), leaves)
			}
		}
		if len(old) > leaves*3/4 {
			f.Fatalf("%d leaves of %d are still as they were", len(old), leaves)
		}
	})
}

func TestATrickleMakesFewPages(t *testing.T) {
	run(t, func(f *fixture) {
		f.apply(puts(0, 1500, 1, "a"))
		for i := range 60 {
			f.apply(puts(i*25, i*25+1, 1, "b"))
		}
		if deltas := f.list(page.Delta); len(deltas) == 0 || len(deltas) > 3 {
			f.Fatalf("%d delta pages", len(deltas))
		}
	})
}

func TestTagsMayCollide(t *testing.T) {
	run(t, func(f *fixture) {
		f.apply(puts(0, 1500, 1, "a"))
		root, err := f.read(ctx, f.root)
		f.must(err)
		r, twin := root.ruler(root.route(key(700))), kv.Write{Value: kv.NewValue([]byte("twin"))}
		for i := 0; twin.Key == nil || r.tag(twin.Key) != r.tag(key(700)); i++ {
			twin.Key = append(key(700), key(i)...)
		}
		filler := puts(1000, 1500, 10, "x").Writes // so that the next write starts a new delta page
		f.apply(kv.Batch{Writes: append([]kv.Write{twin}, filler...)})
		f.want(700, "a")
		f.apply(puts(700, 701, 1, "b"))
		f.want(700, "b")
		if got, err := f.Get(ctx, twin.Key); err != nil || string(got.Data()) != "twin" || len(f.list(page.Delta)) != 2 {
			f.Fatalf("got %q, %v", got, err)
		}
	})
}

func TestBandsRiseWithKeys(t *testing.T) {
	key := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0xff}), 0, 12)
	rapid.Check(t, func(t *rapid.T) {
		r := newRuler(key.Draw(t, "start"), key.Draw(t, "other"))
		keys := append(rapid.SliceOfN(key, 20, 20).Draw(t, "keys"), r.start, kv.Successor(r.start))
		slices.SortFunc(keys, bytes.Compare)
		if !slices.IsSortedFunc(keys, func(a, b []byte) int { return cmp.Compare(r.band(a), r.band(b)) }) {
			t.Fatalf("bands fall among %x", keys)
		}
	})
}

func TestAShortScanReadsOnlyTheDeltasItNeeds(t *testing.T) {
	run(t, func(f *fixture) {
		f.apply(puts(0, 1500, 1, "a"))
		for i := range 5 {
			f.apply(puts(i*9, 1500, leafKeys, "b"))
		}
		f.chill()
		if deltas := f.list(page.Delta); len(deltas) != 5 {
			f.Fatalf("%d delta pages", len(deltas))
		}
		if n := f.count(f.Scan(ctx, span(9*leafKeys+17, 9*leafKeys+20), kv.Ascending), 9); n != 3 || f.Gets.Load() != 2 {
			f.Fatalf("%d keys took %d reads", n, f.Gets.Load())
		}
	})
}

// FuzzInterior gives readers a node that has a good checksum and says anything
// at all about pages that exist.
func FuzzInterior(f *testing.F) {
	f.Add([]byte{}, []byte{}, 0)
	for at := range 24 {
		f.Add([]byte{1}, []byte{}, at)
		f.Add([]byte{}, []byte{2}, at)
	}
	flip := func(data, mask []byte, at int) []byte {
		data = append(slices.Clone(data), make([]byte, max(0, at+len(mask)-len(data)))...)
		for i, b := range mask {
			data[at+i] ^= b
		}
		return data
	}
	f.Fuzz(func(t *testing.T, entryMask, trailerMask []byte, at int) {
		run(t, func(f *fixture) {
			f.apply(puts(0, 150, 1, "a"))
			f.apply(puts(0, 150, 30, "b"))
			n, err := f.read(ctx, f.root)
			f.must(err)
			entries, trailer := n.Entries(), flip(n.Trailer(), trailerMask, int(uint(at)%20))
			entries[1].Value = flip(entries[1].Value, entryMask, int(uint(at)%26))
			p, block := page.Encode(page.Interior, 1, entries, trailer)
			w := f.pages.NewWriter(ctx, f.NewID, 1)
			defer w.Close()
			ptrs, err := w.Append([]pack.NewPage{{Page: p, Block: block}})
			f.must(errors.Join(err, w.Wait()))
			f.root.Page = ptrs[0]
			f.chill()

			checked := f.Check(ctx, NewCensus())
			_, got := f.Get(ctx, key(60))
			_, _, estimated := f.Estimate(ctx, span(55, 70))
			_, released := Release(ctx, f.pages, []Root{f.root}, 10)
			it := f.Scan(ctx, kv.Span{}, kv.Descending)
			for it.Next() {
			}
			for _, err := range []error{checked, got, estimated, released, it.Err(), f.Prefetch(ctx, [][]byte{key(60)})} {
				if _, corruption := errors.AsType[*base.CorruptionError](err); err != nil && (!corruption || checked == nil) {
					f.Fatalf("got %v, and from Check %v", err, checked)
				}
			}
			if checked == nil {
				f.want(60, "b")
				if f.count(f.Scan(ctx, kv.Span{}, kv.Ascending), math.MaxInt) != 150 {
					f.Fatal("Check passed a tree that has lost keys")
				}
			}
		})
	})
}
