package pack_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/pack/packtest"
	"github.com/varvedb/varve/internal/engine/page"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

var ctx = context.Background()

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// noise returns n pages that do not compress.
func noise(kind page.Kind, n, pageBytes int) (pages []pack.NewPage) {
	for i := range n {
		data := make([]byte, pageBytes)
		_, _ = rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}).Read(data)
		level := 0
		if kind == page.Interior {
			level = 1
		}
		p, block := page.Encode(kind, level, []kv.Write{{Key: fmt.Append(nil, i), Value: kv.NewValue(data)}}, nil)
		pages = append(pages, pack.NewPage{Page: p, Block: block})
	}
	return pages
}

func write(t testing.TB, env *packtest.Env, s *pack.Store, packBytes int, pages []pack.NewPage) ([]pack.Pointer, []pack.Info) {
	w := s.NewWriter(ctx, env.NewID, packBytes)
	defer w.Close()
	ptrs, err := w.Append(pages)
	must(t, err)
	infos := w.Flush()
	must(t, w.Wait())
	return ptrs, infos
}

func TestPacksDescribeThemselves(t *testing.T) {
	bucket := simstore.NewMemory()
	env := packtest.New(bucket)
	pages := slices.Concat(noise(page.Leaf, 20, 1000), noise(page.Interior, 3, 100), noise(page.Leaf, 5, 10))
	ptrs, infos := write(t, env, env.Pages(), 8000, pages)
	found := 0
	for _, info := range infos {
		object, err := bucket.Get(ctx, env.Lineage.Pack(info.ID), objstore.Range{})
		must(t, err)
		kinds, got := map[page.Kind]bool{}, pack.Info{ID: info.ID, Bytes: int64(len(object))}
		must(t, pack.Walk(info.ID, object, func(ptr pack.Pointer, p page.Page) {
			if i := slices.Index(ptrs, ptr); i < 0 || !bytes.Equal(p, pages[i].Page) {
				t.Errorf("%v is not a page that was written", ptr)
			}
			found, kinds[p.Kind()], got.PageBytes = found+1, true, got.PageBytes+int64(ptr.Length)
		}))
		if got != info || len(kinds) != 1 {
			t.Errorf("pack %+v is really %+v, with kinds %v", info, got, kinds)
		}
	}
	if found != len(pages) || len(infos) != 4 {
		t.Errorf("found %d pages in %d packs", found, len(infos))
	}
}

func TestNewPagesAreCachedByHeat(t *testing.T) {
	env := packtest.New(simstore.NewMemory())
	s, pages := env.Pages(), noise(page.Leaf, 2, 100)
	pages[1].Heat = pack.Hot
	ptrs, _ := write(t, env, s, pack.DefaultBytes, pages)
	s.Retire(ptrs)
	if s.Cached(ptrs[0]) != nil || s.Cached(ptrs[1]) == nil {
		t.Fatal("memory should hold the hot page alone")
	}
	s.EvictRetired()
	if s.Cached(ptrs[1]) != nil {
		t.Fatal("a retired page stayed in memory")
	}
}

func TestUploadsAreParallelAndBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := simstore.New(simstore.NewMemory(), 1)
		defer store.Close()
		store.SetFaults(simstore.Faults{Latency: simstore.Fixed(100 * time.Millisecond)})
		env, start := packtest.New(store.Bucket("a")), time.Now()
		write(t, env, env.Pages(), 1, noise(page.Leaf, 64, 100))
		if took := time.Since(start); took < 400*time.Millisecond || took > 800*time.Millisecond {
			t.Fatalf("64 packs took %v", took)
		}
	})
}

// On virtual time, so that a busy machine causes no hedged reads.
func TestReaderJoinsNeighbours(t *testing.T) { synctest.Test(t, testReaderJoinsNeighbours) }

func testReaderJoinsNeighbours(t *testing.T) {
	env := packtest.New(simstore.NewMemory())
	pages := noise(page.Leaf, 300, 10_000)
	ptrs, _ := write(t, env, env.Pages(), pack.DefaultBytes, pages)
	all := rand.New(rand.NewPCG(1, 1)).Perm(300)
	for _, c := range []struct {
		which []int
		gets  int64
	}{{[]int{5, 3, 4, 4}, 1}, {[]int{0, 2, 7}, 1}, {[]int{0, 20, 40}, 3}, {all, 3}} {
		for _, use := range []pack.Use{pack.ForScan, pack.Once} {
			want := []pack.Pointer{{}}
			for _, i := range c.which {
				want = append(want, ptrs[i])
			}
			s := env.Pages()
			env.Reset()
			got, err := s.NewReader(pack.NewGate(1)).Read(ctx, want, use)
			must(t, err)
			for at, i := range c.which {
				if !bytes.Equal(got[at+1], pages[i].Page) || (s.Cached(ptrs[i]) == nil) != (use == pack.Once) {
					t.Fatalf("page %d is wrong, or wrongly cached for use %d", i, use)
				}
			}
			if env.Gets.Load() != c.gets {
				t.Errorf("%d pages took %d requests, want %d", len(c.which), env.Gets.Load(), c.gets)
			}
		}
	}
}

func TestCorruptionNamesThePack(t *testing.T) {
	for name, corruption := range map[string]func([]byte) []byte{
		"flipped": func(b []byte) []byte {
			b[len(b)-20] ^= 1
			return b
		},
		"truncated": func(b []byte) []byte { return b[:len(b)-20] },
		"missing":   func([]byte) []byte { return nil },
	} {
		synctest.Test(t, func(t *testing.T) {
			bucket := simstore.NewMemory()
			env := packtest.New(bucket)
			ptrs, _ := write(t, env, env.Pages(), pack.DefaultBytes, noise(page.Leaf, 3, 100))
			object := env.Lineage.Pack(ptrs[0].Pack)
			data, err := bucket.Get(ctx, object, objstore.Range{})
			must(t, err)
			must(t, bucket.Delete(ctx, []string{object}))
			if data = corruption(data); data != nil {
				must(t, bucket.Create(ctx, object, data))
			}
			_, one := env.Pages().Read(ctx, ptrs[2])
			_, many := env.Pages().NewReader(nil).Read(ctx, ptrs, pack.ForScan)
			for _, err := range []error{one, many} {
				if d, ok := errors.AsType[*base.CorruptionError](err); !ok || d.Object != object {
					t.Errorf("%s: got %v", name, err)
				}
			}
		})
	}
}

func FuzzWalk(f *testing.F) {
	f.Add(codec.AppendBytes(nil, noise(page.Leaf, 1, 10)[0].Block))
	f.Fuzz(func(t *testing.T, body []byte) {
		object := codec.End(append(pack.Format.Begin(0), body...))
		_ = pack.Walk(base.ObjectID{}, object, func(ptr pack.Pointer, _ page.Page) {
			r := codec.NewReader(pack.AppendPointer(nil, ptr))
			if codec.Sum(object[ptr.Offset:][:ptr.Length]) != ptr.Sum || pack.ReadPointer(r) != ptr || r.Finish() != nil {
				t.Fatalf("bad pointer %v", ptr)
			}
		})
	})
}
