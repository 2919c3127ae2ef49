package db_test

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
)

// The owner dies before its closing segment. The successor was no standby, so the store is all that it has to go by.
func TestKnownBugADeletedLastSegmentIsNamedByASuccessorThatNeverHeardOfIt(t *testing.T) {
	// Shows as: keys are first, want first second
	inWorld(t, func(w *world) {
		d := w.open("a", db.Options{})
		w.commit(d, set("first", ""))
		w.commit(d, set("second", ""))
		d.Abort()
		time.Sleep(2 * time.Minute)
		w.must(w.objects.Delete(w.Context(), w.lastOwnSegments()))

		d, err := db.Open(w.Context(), w.env("b"), w.id, db.Options{})
		if base.IsCorruption(err) {
			return
		}
		w.must(err)
		defer d.Abort()
		w.wantKeys(d, "first", "second")
	})
}
