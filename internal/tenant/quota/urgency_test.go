package quota

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/txn/lock"
)

func TestAStatementThatAMoveAwaitsDoesNotRotateWithACrowd(t *testing.T) {
	const crowd, slices = 200, 50
	simulate(t, func(n *node) {
		urgency := new(lock.Urgency)
		defer new(lock.Table).Hurry([]*lock.Urgency{urgency})()
		seats, began := seatsOf(n.T, n.shares, "moved", crowd), time.Now()
		seats[0].SetUrgency(urgency)
		for i, seat := range seats {
			n.clients.Go(func() {
				seat.Begin(n.Context(), cost(slices), Admitted)
				defer seat.End()
				for range slices {
					n.compute(slice)
					seat.Yield(n.Context())
				}
				if took := time.Since(began); i == 0 && took > crowd*slices*slice/4 {
					n.Errorf("it took %v", took)
				}
			})
		}
		n.clients.Wait()
	})
}
