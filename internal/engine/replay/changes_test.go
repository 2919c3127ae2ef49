package replay

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

func TestMergedPiecesEqualCommitsAppliedInTurn(t *testing.T) {
	for seed, keys := range []int{10, 1000, 100_000} {
		dice := rand.New(rand.NewPCG(uint64(seed), 0))
		key := func() []byte { return fmt.Appendf(nil, "%06d", dice.IntN(keys)) }
		apply := func(state map[string]string, b kv.Batch) {
			for _, span := range b.Clears {
				maps.DeleteFunc(state, func(key, _ string) bool { return span.Contains([]byte(key)) })
			}
			for _, w := range b.Writes {
				delete(state, string(w.Key))
				if w.Value.Exists() {
					state[string(w.Key)] = string(w.Value)
				}
			}
		}
		want := map[string]string{}
		for range keys / 10 {
			want[string(key())] = "before"
		}
		got := maps.Clone(want)

		var pieces stack
		var seq base.Seq
		for range 40 {
			var g gatherer
			for range 1 + dice.IntN(4000) {
				seq++
				b := kv.Batch{Writes: []kv.Write{{Key: key()}}}
				if dice.IntN(5) > 0 {
					b.Writes[0].Value = kv.NewValue(fmt.Append(nil, seq))
				}
				if dice.IntN(10_000) == 0 {
					b.Clears = []kv.Span{kv.Prefix(key()[:2+dice.IntN(5)])}
				}
				apply(want, b)
				g.add(base.Commit{Seq: seq}, b)
			}
			pieces.push(g.finish())
		}
		all := pieces.mergeAll()
		apply(got, all.Batch)
		if all.Check() != nil || all.First != 1 || all.Last.Seq != seq || !maps.Equal(got, want) {
			t.Errorf("with %d keys, commits %d to %d give %d keys, not %d: %v", keys, all.First, all.Last.Seq, len(got), len(want), all.Check())
		}
	}
}

// Every commit clears a range, as emptying a small table does. That about doubles the work.
// Comparing each clear with each write multiplies it by dozens at least, on any machine.
func TestManyClearsAreNotQuadratic(t *testing.T) {
	const commits = 100_000
	cost := func(clears bool) time.Duration {
		began := processorTime(t)
		var pieces stack
		for half := range 2 {
			var g gatherer
			for i := half * commits / 2; i < (half+1)*commits/2; i++ {
				key := fmt.Appendf(nil, "%06d", i)
				batch := kv.Batch{Writes: []kv.Write{{Key: key, Value: kv.NewValue(key)}}}
				if clears {
					batch.Clears = []kv.Span{kv.Point(key)}
				}
				g.add(base.Commit{Seq: base.Seq(i + 1)}, batch)
			}
			pieces.push(g.finish())
		}
		if all := pieces.mergeAll(); len(all.Writes) != commits {
			t.Errorf("%d of %d writes are left", len(all.Writes), commits)
		}
		return processorTime(t) - began
	}
	if without, with := cost(false), cost(true); with > 10*without {
		t.Errorf("the commits cost %v, and %v without their clears", with, without)
	}
}

// processorTime does not count the time that the process has waited for a busy machine.
func processorTime(t *testing.T) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func TestGatheredClearsTakeOnlyEarlierWrites(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 0))
	key := func() []byte { return fmt.Appendf(nil, "%02d", dice.IntN(40)) }
	for range 300 {
		var pieces stack
		var seq base.Seq
		written, cleared := map[string]string{}, map[string]bool{}
		for range 1 + dice.IntN(4) {
			var g gatherer
			for range 1 + dice.IntN(30) {
				seq++
				b := kv.Batch{Writes: []kv.Write{{Key: key(), Value: kv.NewValue(fmt.Append(nil, seq))}}}
				if dice.IntN(4) == 0 {
					b.Clears = []kv.Span{{Start: key()[:dice.IntN(3)], End: key()[:dice.IntN(3)]}}
					for i := range 40 {
						if k := fmt.Sprintf("%02d", i); b.Clears[0].Contains([]byte(k)) {
							delete(written, k)
							cleared[k] = true
						}
					}
				}
				written[string(b.Writes[0].Key)] = string(b.Writes[0].Value)
				g.add(base.Commit{Seq: seq}, b)
			}
			pieces.push(g.finish())
		}
		all, got := pieces.mergeAll(), map[string]string{}
		for _, w := range all.Writes {
			got[string(w.Key)] = string(w.Value)
		}
		if !maps.Equal(got, written) {
			t.Fatalf("the writes are %v, want %v", got, written)
		}
		for i := range 40 {
			k := fmt.Sprintf("%02d", i)
			if slices.ContainsFunc(all.Clears, func(s kv.Span) bool { return s.Contains([]byte(k)) }) != cleared[k] {
				t.Fatalf("the clears %q are wrong about %s", all.Clears, k)
			}
		}
	}
}
