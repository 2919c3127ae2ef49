package quota

import (
	"testing"
	"testing/synctest"
	"time"
)

// docs/promises.md: "A database keeps its share of connections, processors, cache and store". Each session
// begins a transaction with a brief statement, and then they all send a long one.
func TestKnownBugOpenTransactionsStayNearTheirDatabasesLimit(t *testing.T) {
	// Shows as: statements are running under a limit of 1
	synctest.Test(t, func(t *testing.T) {
		shares := New(Limits{})
		seats := seatsOf(t, shares, "greedy", 150)
		Restrain(shares, "greedy", 1)
		for _, seat := range seats {
			seat.Begin(t.Context(), true)
			seat.End()
		}
		for _, seat := range seats {
			go seat.Begin(t.Context(), false)
		}
		time.Sleep(time.Second)
		if running := seats[0].tenant.gate.running.Load(); running > 10 {
			t.Errorf("after a second, %d statements are running under a limit of 1", running)
		}
		time.Sleep(WaitLimit)
	})
}
