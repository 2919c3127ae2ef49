package btree

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/pack/packtest"
	"github.com/varvedb/varve/internal/engine/page"
	"github.com/varvedb/varve/internal/lab/simstore"
)

var ctx = context.Background()

const roundTrip = 100 * time.Millisecond

// fixture is a tree of small pages on a store that takes exactly a roundTrip.
type fixture struct {
	*testing.T
	*packtest.Env
	Tree
	shape Shape
}

func run(t *testing.T, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		store := simstore.New(simstore.NewMemory(), 1)
		defer store.Close()
		store.SetFaults(simstore.Faults{Latency: simstore.Fixed(roundTrip)})
		env := packtest.New(store.Bucket("test"))
		test(&fixture{t, env, Open(env.Pages(), Root{}), Shape{LeafBytes: 2000, InteriorBytes: 1500}})
	})
}

func (f *fixture) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func key(i int) []byte { return fmt.Appendf(nil, "%08d", i) }

func span(from, to int) kv.Span { return kv.Span{Start: key(from), End: key(to)} }

// puts sets every step-th key to 24 times fill, or deletes it if fill is empty.
func puts(from, to, step int, fill string) (b kv.Batch) {
	for i := from; i < to; i += step {
		w := kv.Write{Key: key(i)}
		if fill != "" {
			w.Value = kv.NewValue(bytes.Repeat([]byte(fill), 24))
		}
		b.Writes = append(b.Writes, w)
	}
	return b
}

func (f *fixture) apply(b kv.Batch, flushes ...kv.Span) Effects {
	f.Helper()
	w := f.pages.NewWriter(ctx, f.NewID, pack.DefaultBytes)
	defer w.Close()
	root, effects, err := f.Apply(ctx, w, f.shape, b, flushes...)
	f.must(err)
	w.Flush()
	f.must(w.Wait())
	f.root = root
	return effects
}

// chill empties the cache and the counts.
func (f *fixture) chill() {
	f.pages = f.Pages()
	f.Reset()
}

// trips returns how many times do waited for the store.
func (f *fixture) trips(do func()) int {
	start := time.Now()
	do()
	return int(time.Since(start) / roundTrip)
}

// list checks the tree and returns its pages of one kind. It caches the interior ones.
func (f *fixture) list(kind page.Kind) (roots []Root) {
	f.Helper()
	f.must(f.Check(ctx, NewCensus()))
	var visit func(Root)
	visit = func(root Root) {
		if root.kind() == kind {
			roots = append(roots, root)
		}
		if root.Level > 0 {
			n, err := f.read(ctx, root)
			f.must(err)
			children, _ := f.children(n)
			deltas, _ := f.deltas(n)
			for _, below := range append(children, deltas...) {
				visit(below)
			}
		}
	}
	visit(f.root)
	f.Reset()
	return roots
}

func (f *fixture) want(i int, fill string) {
	f.Helper()
	got, err := f.Get(ctx, key(i))
	if want := puts(i, i+1, 1, fill).Writes[0].Value; err != nil || !bytes.Equal(got, want) || (got == nil) != (want == nil) {
		f.Fatalf("key %d is %q, %v; want %q", i, got, err, want)
	}
}

func (f *fixture) count(it kv.Iterator, limit int) (n int) {
	f.Helper()
	defer it.Close()
	for n < limit && it.Next() {
		n++
	}
	f.must(it.Err())
	return n
}
