package db_test

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/layout"
)

// One tenant's commit is in a segment that goes missing. Its neighbour has written nothing
// to the shared log: all its rows are in its own checkpoint.
func TestKnownBugALostSegmentShutsOnlyTheDatabasesThatHadPartsInIt(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.openTenants(w.store.Bucket("a"), 6)
		w.commit(a.dbs[1], set("neighbour", ""))
		w.must(a.dbs[1].Checkpoint(w.Context()))
		time.Sleep(2 * time.Second)
		w.wantShared(true, a.dbs...)
		w.commit(a.dbs[0], set("first", ""))
		w.commit(a.dbs[0], set("second", ""))
		a.crash()
		epochs := a.dbs[0].Manifest().Epochs
		log := epochs[len(epochs)-1].Stay.Log
		w.must(w.objects.Delete(w.Context(), []string{layout.Slot(log, layout.SharedEpoch, 1)}))

		b := w.env("b")
		var err error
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
