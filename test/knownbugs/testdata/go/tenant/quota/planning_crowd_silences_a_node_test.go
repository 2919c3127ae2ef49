package quota

import (
	"testing"
	"time"
)

// What a statement does between its wait and its first yield, such as planning, is not paced.
func TestKnownBugACrowdThatPlansAtOnceDoesNotSilenceTheNode(t *testing.T) {
	// Shows as: a heartbeat waited for
	simulate(t, func(n *node) {
		for _, seat := range seatsOf(n.T, n.shares, "moved", 2000) {
			n.clients.Go(func() {
				seat.Begin(n.Context(), cost(slice), Refusable)
				defer seat.End()
				seat.StallBegan()
				time.Sleep(time.Second)
				seat.StallEnded()
				n.compute(slice)
				seat.Yield(n.Context())
			})
		}
		time.Sleep(time.Second + slice)
		began := time.Now()
		n.compute(0)
		if waited := time.Since(began); waited > 800*ms {
			n.Errorf("a heartbeat waited for %v", waited)
		}
	})
}
