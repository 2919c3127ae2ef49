package db_test

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
)

// A segment lists its members at each of its ends. The neighbour has no commit in this one.
func TestKnownBugALastSegmentDamagedAtBothEndsShutsNoNeighbour(t *testing.T) {
	// Shows as: taking over database ... is corrupt
	inWorld(t, func(w *world) {
		a := w.sharing(w.store.Bucket("a"), 3)
		w.commit(a.dbs[1], set("neighbour", ""))
		w.commit(a.dbs[0], set("first", ""))
		w.commit(a.dbs[0], set("second", ""))
		a.crash()
		time.Sleep(time.Minute)
		for _, name := range w.lastSharedSegments(a) {
			data := append([]byte(nil), w.object(name)...)
			data[10] ^= 1
			data[len(data)-14] ^= 1
			w.must(w.objects.Put(w.Context(), name, data))
		}
		w.wantKeys(dbtest.OpenIn(w, w.env("b"), tenantID(1), db.Options{}), "neighbour")
	})
}
