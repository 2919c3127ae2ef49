package doctor

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
)

// Prediction is for small transactions on one database, at a steady rate. It
// covers the log alone: not their statements, checkpoints or storage.
type Prediction struct {
	CommitsPerSecond  float64 `json:"commits_per_second"`
	P50Millis         float64 `json:"p50_ms"`
	P99Millis         float64 `json:"p99_ms"`
	RequestsPerSecond float64 `json:"requests_per_second"`
	DollarsPerMonth   float64 `json:"dollars_per_month"`
}

// logModel is what a prediction needs to know of a log.
type logModel struct {
	pace    wal.Pace
	segment func(*rand.Rand) time.Duration // draws how long one takes to be won
	dollars float64                        // for one
}

// inMainStore gives each segment one of the measured times.
func inMainStore(pace wal.Pace, creates []time.Duration) logModel {
	return logModel{pace, func(random *rand.Rand) time.Duration { return pick(random, creates) }, objstore.CreateDollars(1)}
}

func pick(random *rand.Rand, times []time.Duration) time.Duration {
	return times[random.IntN(len(times))]
}

func predictAll(log logModel) (all []Prediction) {
	for _, rate := range []float64{1, 10, 100, 1000, 5000} {
		all = append(all, predict(log, rate))
	}
	return all
}

// predict plays commits that arrive at random against the log's own pacer. A commit is durable
// when the first of the segments sent after it lands. It leaves out the hedges of a quiet log.
func predict(log logModel, rate float64) Prediction {
	const commits = 200_000
	random := rand.New(rand.NewPCG(1, 2))
	arrivals, now := make([]time.Duration, commits), time.Duration(0)
	for i := range arrivals {
		now += time.Duration(random.ExpFloat64() / rate * float64(time.Second))
		arrivals[i] = now
	}
	sends := log.pace.Schedule(arrivals)
	requests := float64(len(sends)) / now.Seconds()

	waits, landed := make([]time.Duration, commits), time.Duration(math.MaxInt64)
	for i, arrival := range slices.Backward(arrivals) {
		for ; len(sends) > 0 && sends[len(sends)-1] >= arrival; sends = sends[:len(sends)-1] {
			landed = min(landed, sends[len(sends)-1]+log.segment(random))
		}
		waits[i] = landed - arrival
	}
	slices.Sort(waits)
	return Prediction{
		CommitsPerSecond: rate, P50Millis: quantileMillis(waits, 0.5), P99Millis: quantileMillis(waits, 0.99),
		RequestsPerSecond: math.Round(10*requests) / 10,
		DollarsPerMonth:   math.Round(log.dollars * requests * objstore.BillingMonth.Seconds()),
	}
}
