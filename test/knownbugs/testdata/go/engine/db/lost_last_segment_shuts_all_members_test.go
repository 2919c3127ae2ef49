package db_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/objstore"
)

// One tenant's commit is in the last segment of a dead node's shared log, and a bit of that segment flips.
// Its neighbour has nothing in the segment: all its rows are in its own checkpoint.
func TestKnownBugACorruptLastSegmentShutsOnlyTheDatabasesThatHadPartsInIt(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.openTenants(w.store.Bucket("a"), 6)
		w.commit(a.dbs[1], set("neighbour", ""))
		w.must(a.dbs[1].Checkpoint(w.Context()))
		time.Sleep(2 * time.Second)
		w.wantShared(true, a.dbs...)
		w.commit(a.dbs[0], set("first", ""))
		w.commit(a.dbs[0], set("second", ""))
		a.crash()
		time.Sleep(time.Minute) // for requests that are still on their way

		epochs := a.dbs[0].Manifest().Epochs
		log := epochs[len(epochs)-1].Stay.Log
		slots, err := w.objects.List(w.Context(), layout.EpochPrefix(log, layout.SharedEpoch), "", objstore.MaxBatch)
		w.must(err)
		last := slots[len(slots)-1].Name
		good, err := w.objects.Get(w.Context(), last, objstore.Range{})
		w.must(err)
		bad := bytes.Clone(good)
		bad[len(bad)/2] ^= 1
		w.must(w.objects.Put(w.Context(), last, bad))

		b := w.env("b")
		for range 3 {
			var d *db.DB
			if d, err = db.Open(w.Context(), b, tenantID(1), db.Options{}); err == nil {
				defer d.Abort()
				w.wantKeys(d, "neighbour")
				return
			}
			time.Sleep(time.Hour)
		}
		w.Errorf("two hours later the neighbour still cannot be opened: %v", err)
	})
}
