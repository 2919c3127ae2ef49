package histogram

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestQuantilesAreWithinABucketAtEveryScale(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, scale := range []time.Duration{50 * time.Microsecond, 3 * time.Millisecond, 120 * time.Millisecond, time.Minute} {
		var halves [2]Latencies
		var all []time.Duration
		for i := range 10000 {
			all = append(all, time.Duration(float64(scale)*math.Exp(random.NormFloat64())))
			halves[i%2].Observe(all[i])
		}
		halves[0].Add(halves[1])
		slices.Sort(all)
		for _, share := range []float64{0.5, 0.99} {
			got, want := halves[0].Quantile(share), all[int(share*float64(len(all)))]
			if (got - want).Abs() > want/bucketsPerDoubling {
				t.Errorf("quantile %v is %v, not %v", share, got, want)
			}
		}
	}
}

func TestWindowRetiresEverythingOnce(t *testing.T) {
	var w Window[int]
	retired, now := 0, time.Now()
	for i, step := range []time.Duration{0, Period / 2, Period, Period / 4, 5 * Period, Period} {
		now = now.Add(step)
		w.Advance(now, func(n int) { retired += n })
		w.Current++
		if retired+w.Previous+w.Current != i+1 || w.Covers(now) >= 2*Period || step > 2*Period && w.Previous != 0 {
			t.Fatalf("step %d: %+v, with %d retired", i, w, retired)
		}
	}
}
