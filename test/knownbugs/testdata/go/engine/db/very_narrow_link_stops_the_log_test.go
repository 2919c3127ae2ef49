package db_test

import (
	"context"
	"crypto/rand"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/lab/simstore"
)

// The tries of a window share the link, so none gains enough bytes to count as moving, and all are cut off and sent again.
func TestKnownBugTheLogGoesOnOverALinkOfAFewKilobytes(t *testing.T) {
	// Shows as: which needs the link for 17 s: ... deadline exceeded
	inWorld(t, func(w *world) {
		d := w.open("a", db.Options{})
		w.store.SetFaults(simstore.Faults{Latency: simstore.Between(50*time.Millisecond, 200*time.Millisecond), TotalBandwidth: 6_000})
		ctx, cancel := context.WithTimeout(w.Context(), 30*time.Minute)
		defer cancel()
		for i := range 5 {
			value := make([]byte, 100_000)
			rand.Read(value)
			if _, err := d.Commit(ctx, set(rand.Text(), string(value))); err != nil {
				w.Fatalf("commit %d, which needs the link for 17 s: %v", i+1, err)
			}
		}
	})
}
