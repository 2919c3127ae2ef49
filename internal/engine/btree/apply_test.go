package btree

import (
	"bytes"
	"errors"
	"testing"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/page"
)

// leafKeys is how many of the test's keys fill a leaf.
const leafKeys = 2000 / (8 + 25 + 8)

func TestPagesStayFull(t *testing.T) {
	const keys = 2100
	for name, batch := range map[string]func(i int) kv.Batch{
		"ascending":   func(i int) kv.Batch { return puts(i*21, i*21+21, 1, "a") },
		"descending":  func(i int) kv.Batch { return puts(keys-i*21-21, keys-i*21, 1, "a") },
		"interleaved": func(i int) kv.Batch { return puts(i, keys, 100, "a") },
	} {
		run(t, func(f *fixture) {
			for i := range 100 {
				f.apply(batch(i))
			}
			for _, leaf := range f.list(page.Leaf) {
				if leaf.Keys < leafKeys*2/3 || leaf.Keys > leafKeys*3/2+1 {
					f.Fatalf("%s: a leaf has %d keys, and %d fill one", name, leaf.Keys, leafKeys)
				}
			}
		})
	}
}

func TestUnderfullPagesJoin(t *testing.T) {
	run(t, func(f *fixture) {
		f.apply(puts(0, 10_000, 1, "a"))
		for i := 0; i < 10_000; i += 200 {
			f.apply(puts(i+1, i+200, 1, ""))
		}
		if leaves := f.list(page.Leaf); len(leaves) > 50/(leafKeys/4)+1 || f.root.Level > 1 {
			f.Fatalf("50 keys are in %d leaves, under a root at level %d", len(leaves), f.root.Level)
		}
		f.apply(puts(0, 10_000, 1, ""))
		if f.root != (Root{}) {
			f.Fatalf("an empty tree has root %+v", f.root)
		}
	})
}

func TestSeparatorsAreShort(t *testing.T) {
	run(t, func(f *fixture) {
		b := puts(0, 200, 1, "a")
		for i := range b.Writes {
			b.Writes[i].Key = append(b.Writes[i].Key, make([]byte, 300)...)
		}
		f.apply(b)
		root, err := f.read(ctx, f.root)
		f.must(err)
		for i := 1; i < root.Len(); i++ {
			if len(root.Key(i)) > 8 {
				f.Fatalf("separator %q", root.Key(i))
			}
		}
	})
}

func TestLargestKeysAndValues(t *testing.T) {
	run(t, func(f *fixture) {
		b := puts(0, 40, 1, "a")
		for i := range b.Writes {
			b.Writes[i].Key = append(make([]byte, kv.MaxKeyBytes-8), b.Writes[i].Key...)
		}
		for _, i := range []int{7, 8, 9, 10, 11, 39} {
			b.Writes[i].Value = kv.NewValue(make([]byte, kv.MaxValueBytes-1))
		}
		f.apply(b)
		f.chill()
		f.must(f.Check(ctx, NewCensus()))
		for _, w := range b.Writes {
			if got, err := f.Get(ctx, w.Key); err != nil || !bytes.Equal(got, w.Value) {
				f.Fatalf("got %d bytes, %v", len(got), err)
			}
		}
		b.Writes[7].Value = append(b.Writes[7].Value, 0)
		if _, _, err := f.Apply(ctx, nil, f.shape, b); !errors.Is(err, base.ErrTooLarge) {
			f.Fatalf("got %v", err)
		}
	})
}

func TestChangingNothingWritesNothing(t *testing.T) {
	run(t, func(f *fixture) {
		f.apply(puts(0, 5000, 1, "a"))
		before := f.root
		f.Reset()
		for _, b := range []kv.Batch{{}, puts(0, 5000, 1, "a"), puts(5000, 6000, 1, ""), {Clears: []kv.Span{span(6000, 7000)}}} {
			if e := f.apply(b); f.root != before || len(e.Freed) > 0 || f.Puts.Load() > 0 {
				f.Fatalf("root %+v after %d PUTs", f.root, f.Puts.Load())
			}
		}
	})
}

func TestClearReadsOnlyItsEdges(t *testing.T) {
	run(t, func(f *fixture) {
		f.apply(puts(0, 50_000, 1, "a"))
		before := NewCensus()
		f.must(f.Check(ctx, before))
		levels := int64(f.root.Level + 1)
		f.chill()
		e := f.apply(kv.Batch{Clears: []kv.Span{span(30_000, 49_000), span(1000, 30_000)}})
		if f.Gets.Load() > 4*levels || f.root.Keys != 2000 || len(e.Detached) == 0 {
			f.Fatalf("%d reads left %d keys and detached %d subtrees", f.Gets.Load(), f.root.Keys, len(e.Detached))
		}
		freed := len(e.Freed)
		for len(e.Detached) > 0 {
			var err error
			f.Reset()
			e, err = Release(ctx, f.pages, e.Detached, 3)
			f.must(err)
			if f.Gets.Load() > 3 {
				f.Fatalf("a step of 3 pages made %d reads", f.Gets.Load())
			}
			freed += len(e.Freed)
		}
		if int64(freed) < before.Pages*95/100 {
			f.Fatalf("freed %d of %d pages", freed, before.Pages)
		}
	})
}

func TestColdLeavesAreReadTogether(t *testing.T) {
	run(t, func(f *fixture) {
		f.apply(puts(0, 50_000, 1, "a"))
		leaves := int64(len(f.list(page.Leaf)))
		f.chill()
		trips := f.trips(func() { f.apply(puts(0, 50_000, 2, "b")) })
		if trips > f.root.Level+3 || f.Gets.Load() > leaves/10 {
			f.Fatalf("%d leaves took %d reads in %d round trips", leaves, f.Gets.Load(), trips)
		}
	})
}

func TestHotPagesStayHot(t *testing.T) {
	run(t, func(f *fixture) {
		f.apply(puts(0, 10_000, 1, "a"))
		f.chill()
		f.want(5000, "a")
		f.apply(puts(0, 10_000, 1, "b"))
		if f.trips(func() { f.want(5000, "b") }) != 0 || f.trips(func() { f.want(9000, "b") }) != 1 {
			f.Fatal("memory should hold the interior pages, and the one leaf that was in use")
		}
	})
}
