package btree

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
)

// graft loads runs of keys, each given as its first and the one after its last.
func (f *fixture) graft(runs ...[2]int) error {
	w := f.pages.NewWriter(ctx, f.NewID, pack.DefaultBytes)
	defer w.Close()
	var grafts []Graft
	for _, run := range runs {
		g, err := WriteGraft(f.pages, w, f.shape, puts(run[0], run[1], 1, "g").Writes)
		f.must(err)
		grafts = append(grafts, g)
	}
	root, _, err := f.Graft(ctx, w, f.shape, false, grafts)
	w.Flush()
	f.must(w.Wait())
	if err == nil {
		f.root = root
	}
	return err
}

func TestGraftsFillGapsAmongWritesThatWait(t *testing.T) {
	const ranges, width = 12, 10_000
	for seed := range uint64(10) {
		run(t, func(f *fixture) {
			rng := rand.New(rand.NewPCG(seed, 0))
			keys := 0
			for _, r := range rng.Perm(ranges) {
				from, n := r*width, 1+rng.IntN(1+rng.IntN(2)*3000)
				if rng.IntN(2) == 0 {
					f.apply(puts(from, from+n, 1, "a"))
					f.apply(puts(from, from+n, 200, "b"))
					f.want(from, "b")
				} else {
					f.must(f.graft([2]int{from, from + n}, [2]int{from + n, from + 2*n}))
					f.must(f.graft([2]int{from + 2*n, from + 3*n}))
					n *= 3
					f.want(from+n-1, "g")
				}
				keys += n
				f.must(f.Check(ctx, NewCensus()))
				if got := f.count(f.Scan(ctx, kv.Span{}, kv.Ascending), ranges*width); got != keys {
					f.Fatalf("seed %d: the tree has %d keys, not %d", seed, got, keys)
				}
			}
		})
	}
}

func TestAGraftIsRefusedWhereKeysAre(t *testing.T) {
	run(t, func(f *fixture) {
		f.apply(puts(0, 50_000, 10, "a"))
		f.apply(puts(20_005, 20_006, 1, "b")) // which waits in a delta page
		for _, runs := range [][][2]int{{{10, 11}}, {{11, 21}}, {{20_001, 20_009}}, {{1, 9000}}, {{60_000, 60_010}, {60_009, 60_020}}} {
			if err := f.graft(runs...); !errors.Is(err, ErrOccupied) {
				f.Errorf("grafting %v: %v", runs, err)
			}
		}
	})
}
