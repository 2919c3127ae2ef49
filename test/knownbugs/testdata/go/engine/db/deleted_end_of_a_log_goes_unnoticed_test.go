package db_test

import (
	"testing"
	"time"
)

// The closing segment goes too, so nothing is left of the last commit.
func TestKnownBugTheDeletionOfEveryTraceOfACommitIsNamed(t *testing.T) {
	// Shows as: it opened, with map[first:]
	inWorld(t, func(w *world) {
		d, crash, lastSegments := w.ownerOf("own", w.env("a"))
		w.commit(d, set("first", ""))
		w.commit(d, set("second", ""))
		time.Sleep(aMoment)
		crash()
		time.Sleep(2 * time.Minute)
		names := lastSegments()
		w.must(w.objects.Delete(w.Context(), names))
		w.wantNamed(w.env("b"), d.ID(), names)
	})
}
