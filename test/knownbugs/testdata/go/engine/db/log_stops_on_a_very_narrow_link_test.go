package db_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/lab/simstore"
)

// The commits are a megabyte in all, which the slower link could carry in 17 s. The faster link is the control.
func TestKnownBugALogMakesProgressOnASlowLink(t *testing.T) {
	for _, rate := range []simstore.Bandwidth{200_000, 60_000} {
		t.Run(fmt.Sprint(int(rate), " bytes a second"), func(t *testing.T) {
			inWorld(t, func(w *world) {
				d := w.open("a", db.Options{})
				faults := simstore.Typical()
				faults.TotalBandwidth = rate
				w.store.SetFaults(faults)
				ctx, cancel := context.WithTimeout(w.Context(), 30*time.Minute)
				defer cancel()
				const commits = 50
				ended := make(chan error)
				for range commits {
					value := make([]byte, 20_000)
					rand.Read(value)
					go func() {
						_, err := d.Commit(ctx, set(rand.Text(), string(value)))
						ended <- err
					}()
				}
				failed := 0
				for range commits {
					if <-ended != nil {
						failed++
					}
				}
				if failed > 0 {
					w.Errorf("%d of %d commits of 20 KB were not durable after half an hour", failed, commits)
				}
				w.store.SetFaults(simstore.Typical())
				w.commit(d, set("afterwards", ""))
			})
		})
	}
}
