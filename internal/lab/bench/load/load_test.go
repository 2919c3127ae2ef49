package load

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestZipfMatchesItsDefinition(t *testing.T) {
	const n, draws, s = 100_000, 500_000, 0.99
	z, random, counts := NewZipf(n, s), rand.New(rand.NewPCG(1, 2)), make([]float64, n)
	for range draws {
		counts[z.Draw(random)]++
	}
	weights := make([]float64, n+1)
	for rank := 1; rank <= n; rank++ {
		weights[rank] = weights[rank-1] + math.Pow(float64(rank), -s)
	}
	got := 0.0
	for rank := 1; rank <= n; rank++ {
		got += counts[uint64(rank)*z.stride%n] / draws
		if want := weights[rank] / weights[n]; slices.Contains([]int{1, 10, 1000, 20_000}, rank) && math.Abs(got-want) > 0.003 {
			t.Errorf("the first %d ranks have %.4f of the draws, want %.4f", rank, got, want)
		}
	}
}

func TestAStallCountsAgainstEveryArrivalBehindIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var waits Waits
		stall := 5 * time.Second
		err := Schedule{PerSecond: 1000, Duration: 10 * time.Second, Workers: 1}.Run(t.Context(), func(_ int, due time.Time) error {
			time.Sleep(stall)
			stall = 0
			waits.Record(time.Since(due))
			return nil
		})
		if s := waits.Take(); err != nil || s.Count < 9500 || s.Count > 10500 || s.P99 < 4800*time.Millisecond {
			t.Errorf("got %+v, %v", s, err)
		}
	})
}
