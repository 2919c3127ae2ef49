package txn

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/varvedb/varve/internal/engine/kv"
)

func TestKeptPartsFollowTheirWritesThroughSavepoints(t *testing.T) {
	type state struct {
		set  writeSet
		kept map[byte]Parts
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		now := state{kept: map[byte]Parts{}}
		var saved []state
		for range 80 {
			saved = append(saved, state{now.set.freeze(), maps.Clone(now.kept)})
			if random.IntN(15) == 0 {
				now = saved[random.IntN(len(saved))]
				now.kept = maps.Clone(now.kept)
			}
			key, kept := byte(random.IntN(12)), (AllParts&^Part(random.IntN(9)))*Parts(min(random.IntN(8), 1))
			if err := now.set.put(write{kv.Write{Key: []byte{key}, Value: value("v")}, kept}); err != nil {
				t.Fatal(err)
			}
			if earlier, ok := now.kept[key]; ok {
				kept &= earlier
			}
			now.kept[key] = kept
			f := footprintOf(now.set.batch())
			for i, key := range f.keys {
				if got, want := f.keptOf(i), now.kept[key[0]]; got != want || len(f.keys) != len(now.kept) {
					t.Fatalf("key %d of %d has kept %b, not %b", key[0], len(f.keys), got, want)
				}
			}
		}
	}
}
