package quota

import (
	"testing"
	"time"
)

// They were admitted by an idle node, before their database had opened.
func TestKnownBugACrowdThatWaitedForItsDatabaseIsAnsweredOrRefusedSoon(t *testing.T) {
	// Shows as: the last was answered after
	simulate(t, func(n *node) {
		began := time.Now()
		for _, seat := range seatsOf(n.T, n.shares, "moved", 1200) {
			n.clients.Go(func() {
				if seat.Begin(n.Context(), cost(50*slice), Refusable) != nil {
					return
				}
				defer seat.End()
				seat.StallBegan()
				time.Sleep(time.Second)
				seat.StallEnded()
				for range 50 {
					n.compute(slice)
					seat.Yield(n.Context())
				}
			})
		}
		n.clients.Wait()
		if took := time.Since(began); took > 2*maxWait {
			n.Errorf("the last was answered after %v", took)
		}
	})
}
