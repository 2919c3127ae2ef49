package checkpoint_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/blob"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/checkpoint"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/pack/packtest"
	"github.com/varvedb/varve/internal/lab/simstore"
)

// A cache may drop a prefetched page before it is used. That must not cost a
// checkpoint one round trip after another.
func TestAccountsAreReadInParallelThroughASmallCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 100 * time.Millisecond
		store := simstore.New(simstore.NewMemory(), 1)
		defer store.Close()
		store.SetFaults(simstore.Faults{Latency: simstore.Fixed(roundTrip)})
		env := packtest.New(store.Bucket("node"))

		sizes := checkpoint.Sizes{Shape: btree.Shape{LeafBytes: 256}}
		add, remove := checkpoint.Input{Sizes: sizes}, checkpoint.Input{Sizes: sizes, Changes: kv.Batch{Clears: []kv.Span{{}}}}
		add.Commit, remove.Commit = base.Commit{Seq: 1, Time: 1}, base.Commit{Seq: 2, Time: 2}
		for i := range 4000 {
			ref := blob.Describe(env.NewID(), []byte("an image"))
			add.Blobs = append(add.Blobs, ref)
			add.Changes.Writes = append(add.Changes.Writes, kv.Write{Key: fmt.Appendf(nil, "%04d", i), Value: kv.NewValue(nil, ref)})
		}
		state, err := checkpoint.Write(t.Context(), env.Pages(), env.NewID, ledger.Checkpoint{}, add)
		if err != nil {
			t.Fatal(err)
		}

		start := time.Now()
		if _, err := checkpoint.Write(t.Context(), env.Open(16<<10), env.NewID, state, remove); err != nil {
			t.Fatal(err)
		}
		if trips := int(time.Since(start) / roundTrip); trips > 150 { // one for each page would be over 500
			t.Errorf("the checkpoint took %d round trips", trips)
		}
	})
}
