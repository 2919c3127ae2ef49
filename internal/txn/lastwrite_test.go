package txn

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

func TestChainsOfWritesAgreeWithAWalkOfAllCommits(t *testing.T) {
	var keys [][]byte // which crowd into two slots
	for i := 0; len(keys) < 6; i++ {
		if key := fmt.Appendf(nil, "%d", i); xxh3.Hash(key)%writeSlots < 2 {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	random := rand.New(rand.NewPCG(1, 2))
	recent := new(recentCommits)
	recent.init(1 << 15)
	for seq := base.Seq(1); seq < 20_000; seq += 1 + base.Seq(random.IntN(20)/19) {
		var batch kv.Batch
		var kept []Parts
		for i, key := range keys {
			if random.IntN(2+6*i) == 0 {
				batch.Writes = append(batch.Writes, kv.Write{Key: key})
				kept = append(kept, (AllParts&^Part(random.IntN(6)/4))*Parts(min(random.IntN(8), 1)))
			}
		}
		if random.IntN(200) == 0 {
			batch.Clears = []kv.Span{kv.Point(keys[0])}
		}
		f := footprintOf(batch, kept)
		f.seq = seq
		recent.recordLocked(f, new(window))
		recent.trim(new(sync.Mutex))

		w := recent.load()
		after := max(w.floor, seq-min(seq, base.Seq(random.IntN(30))))
		upTo := after + base.Seq(random.IntN(int(seq-after)+1))
		for _, key := range keys {
			read := shownRead{span: kv.Point(key), unused: Parts(random.IntN(4)), anyWrite: random.IntN(4) == 0}
			if got, want := recent.lastChange(read, after, upTo), w.lastChange(read, after, upTo); got != want {
				t.Fatalf("the last change to %+v in (%d, %d] is %d, not %d", read, after, upTo, want, got)
			}
		}
	}
}
