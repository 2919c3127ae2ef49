package bundle

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/pack/packtest"
	"github.com/varvedb/varve/internal/engine/page"
	"github.com/varvedb/varve/internal/lab/simstore"
)

type fixture struct {
	*testing.T
	*packtest.Env
}

func run(t *testing.T, test func(fixture)) {
	synctest.Test(t, func(t *testing.T) { test(fixture{t, packtest.New(simstore.NewMemory())}) })
}

func (f fixture) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// node returns the Set of an empty node, which has no disk if diskBytes is zero.
func (f fixture) node(diskBytes int64) *Set {
	cfg := cache.Config{MemoryBytes: 64 << 20, DiskBytes: diskBytes}
	if diskBytes > 0 {
		cfg.Dir = f.TempDir()
	}
	c, err := cache.New(cfg)
	f.must(err)
	f.Cleanup(func() { c.Close() })
	return NewSet(f.Lineage.DB, f.Client, c, pack.NewStore(f.Client, c, f.Lineage))
}

// leaf returns a page of 16 KB, in a pack of its own.
func (f fixture) leaf() (pack.Item, []byte) {
	id, value := f.NewID(), make([]byte, 16_000)
	rand.NewChaCha8([32]byte{byte(id.Number), byte(id.Number >> 8)}).Read(value)
	_, block := page.Encode(page.Leaf, 0, []kv.Write{{Key: []byte("key"), Value: kv.NewValue(value)}}, nil)
	return pack.Item{Kind: pack.LeafItem, In: pack.Pointer{Pack: id, Length: uint32(len(block)), Sum: codec.Sum(block)}}, block
}

// inherit has a node load the bundles of another.
func (f fixture) inherit(to, from *Set) *Set {
	_, refs, err := DecodeMap(from.EncodeMap(btree.HeatMap{}))
	f.must(err)
	to.load(f.Context(), refs, new(atomic.Int64))
	return to
}

func (s *Set) count(items []pack.Item) (cached int) {
	for _, it := range items {
		if s.pages.Has(it) {
			cached++
		}
	}
	return cached
}

func always() bool { return true }

func TestPageThatDoesNotMatchItsPointerIsNotCached(t *testing.T) {
	run(t, func(f fixture) {
		honest, block := f.leaf()
		impostor, _ := f.leaf()
		contents, data := appendLine(appendLine(nil, honest, len(block)), impostor, len(block)), bytes.Repeat(block, 2)
		ref := Ref{ID: f.NewID(), contents: partOf(contents), data: partOf(data), heats: []byte{byte(cache.Hot), byte(cache.Hot)}}
		f.must(f.Client.Create(f.Context(), layout.Bundle(f.Lineage.DB, ref.ID), encode(contents, data), nil))
		for _, diskBytes := range []int64{0, 64 << 20} {
			s := f.node(diskBytes)
			s.load(f.Context(), []Ref{ref}, new(atomic.Int64))
			if !s.pages.Has(honest) || s.pages.Has(impostor) || len(s.bundles) > 0 {
				f.Errorf("with a disk of %d: cached %v and %v, and kept %d bundles", diskBytes, s.pages.Has(honest), s.pages.Has(impostor), len(s.bundles))
			}
		}
	})
}

func TestSmallNodeGetsTheRowsAndTheLeavesThatAreNowHottest(t *testing.T) {
	run(t, func(f fixture) {
		owner := f.node(128 << 20)
		var leaves, rows []pack.Item
		for i := range 2000 {
			leaf, block := f.leaf()
			row := pack.Item{Kind: pack.RowItem, In: leaf.In, Key: fmt.Append(nil, i)}
			f.must(owner.pages.Import(leaf, block, false))
			f.must(owner.pages.Import(row, kv.NewValue([]byte("value")), false))
			leaves, rows = append(leaves, leaf), append(rows, row)
		}
		for _, firstHot := range []int{0, 1500} {
			v := owner.Survey()
			for i := range leaves {
				heat := cache.Warm
				if firstHot <= i && i < firstHot+200 {
					heat = cache.Hot
				}
				v.Add(leaves[i], heat)
				v.Add(rows[i], cache.Warm)
			}
			f.must(v.Write(f.Context(), f.NewID, always))
		}
		next := f.inherit(f.node(18<<20), owner)
		if r, hot, all := next.count(rows), next.count(leaves[1500:1700]), next.count(leaves); r != len(rows) || hot != 200 || all > 1150 {
			f.Errorf("it has %d rows, %d hot leaves, and %d leaves in all", r, hot, all)
		}
	})
}

func TestBundlingThatIsCutShortGoesOnInTheNextSurveyAndDropsWhatHasLeft(t *testing.T) {
	run(t, func(f fixture) {
		owner := f.node(128 << 20)
		var leaves []pack.Item
		for range 600 {
			leaf, block := f.leaf()
			f.must(owner.pages.Import(leaf, block, false))
			leaves = append(leaves, leaf)
		}
		for i, want := range []struct {
			step, bundles int
			unfinished    bool
		}{{1, 1, true}, {1, 2, true}, {1, 3, false}, {1, 3, false}, {3, 3, false}, {3, 1, false}} {
			v, left := owner.Survey(), 1
			for i := 0; i < len(leaves); i += want.step {
				v.Add(leaves[i], cache.Warm)
			}
			f.must(v.Write(f.Context(), f.NewID, func() bool {
				left--
				return left >= 0
			}))
			if len(owner.bundles) != want.bundles || v.Unfinished != want.unfinished {
				f.Fatalf("after survey %d there are %d bundles; unfinished: %v", i, len(owner.bundles), v.Unfinished)
			}
			if got := f.inherit(f.node(64<<20), owner).count(leaves); !want.unfinished && got != len(leaves)/want.step {
				f.Errorf("after survey %d a node loads %d leaves", i, got)
			}
		}
	})
}

func FuzzDecoding(f *testing.F) {
	f.Add(appendLine(nil, pack.Item{Kind: pack.RowItem, Key: []byte("key")}, 3), []byte("row"))
	f.Add(appendLine(nil, pack.Item{Kind: pack.LeafItem}, 5), []byte("page"))
	f.Fuzz(func(t *testing.T, contents, data []byte) {
		_, _, _ = DecodeMap(codec.End(codec.Compress(codec.AppendBytes(listFormat.Begin(0), data), contents)))
		if _, err := Count(encode(contents, data)); err == nil {
			var joined []byte
			_ = eachLine(contents, maxItems, int64(len(data)), func(l line) { joined = append(joined, data[l.offset:][:l.size]...) })
			if !bytes.Equal(joined, data) {
				t.Errorf("the items make %q", joined)
			}
		}
	})
}
