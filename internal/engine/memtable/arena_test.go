package memtable

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

func TestCommitsThatBringSpaceKeepEveryVersion(t *testing.T) {
	var table Table
	var batches []kv.Batch
	var cost int64
	for _, size := range []struct{ writes, most int }{{3, 10}, {9000, 300}, {1, 10}, {400, 400}, {12, 600 << 10}, {5000, 1}} {
		var b kv.Batch
		for i := range size.writes {
			value := bytes.Repeat([]byte{byte(rand.Int())}, 1+rand.IntN(size.most))
			b.Writes = append(b.Writes, kv.Write{Key: fmt.Appendf(nil, "%05d", i), Value: kv.NewValue(value)})
		}
		batches, cost = append(batches, b), cost+Cost(b)
		table.ApplyIn(NewSpace(b), base.Seq(len(batches)), b)
	}
	for i, b := range batches {
		for _, w := range b.Writes {
			if got, _ := table.Get(w.Key, base.Seq(i+1)); !bytes.Equal(got, w.Value) {
				t.Fatalf("commit %d has the wrong value for %s", i+1, w.Key)
			}
		}
	}
	if table.Bytes() > cost+2*maxChunkBytes {
		t.Errorf("%d bytes hold commits that cost %d", table.Bytes(), cost)
	}
}
