package replay

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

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
