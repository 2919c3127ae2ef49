package manifest

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
)

// The time is virtual. The limit is the simulation's for any step of a recovery.
func TestClaimOvertakesABusyWriter(t *testing.T) {
	var took []time.Duration
	synctest.Test(t, func(t *testing.T) {
		store := start(t, simstore.Typical())
		writer := claim(t, store, time.Second)
		for range 500 {
			fenced := make(chan struct{})
			go func(busy *Chain) {
				defer close(fenced)
				for busy.Update(t.Context(), func(m *Manifest) { m.Epochs = m.Epochs[len(m.Epochs)-1:] }) == nil {
					time.Sleep(100 * time.Millisecond)
				}
			}(writer)
			time.Sleep(time.Second)
			began := time.Now()
			writer = claim(t, store, time.Second)
			took = append(took, time.Since(began))
			<-fenced
		}
	})
	slices.Sort(took)
	slowest := took[len(took)-1]
	t.Logf("a claim took %v at the median, and %v at most", took[len(took)/2], slowest)
	if slowest > 30*time.Second {
		t.Fail()
	}
}
