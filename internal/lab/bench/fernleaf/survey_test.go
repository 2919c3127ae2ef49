//go:build survey

package fernleaf

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"
)

var (
	surveySeed  = flag.Uint64("survey", 1, "the seed of the survey's traffic")
	surveyTrip  = flag.Duration("round-trip", 2*time.Millisecond, "of the survey's clients")
	surveyShare = flag.Float64("share", 0.03, "of the survey's transactions that are of one kind of other writer")
	surveyFull  = flag.Bool("full", false, "survey the mix at its full rate, on 100,000 photos")
	surveyLevel = flag.String("level", "pipelined", "the survey's level for hot rows")
)

// TestSurveyVariety prints how each variety of the mix fares. It fails only on a wrong answer.
func TestSurveyVariety(t *testing.T) {
	varieties := map[string]Variety{
		"usual": {}, "plain": {PlainReads: 0.05}, "batches": {Batches: 0.002},
		"writers": {OtherWriters: 0.05}, "all": {PlainReads: 0.05, Batches: 0.002, OtherWriters: 0.05},
		"heavy": {PlainReads: 0.2, Batches: 0.01, OtherWriters: 0.2},
	}
	for _, w := range allWriters {
		varieties[w] = Variety{OtherWriters: *surveyShare, Writers: []Writer{w}}
	}
	for name, variety := range varieties {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cfg := scaledMix(*surveySeed, variety)
			cfg.HotRows = *surveyLevel
			if *surveyFull {
				cfg.Rate, cfg.ReadRate, cfg.Photos, cfg.Accounts, cfg.Connections = 5000, 2000, 100_000, 50_000, 2000
			}
			r, restarts := onVirtualTime(t, cfg, *surveyTrip)
			var line strings.Builder
			fmt.Fprintf(&line, "%-10s %4.0f/s p50 %3.0f p99 %4.0f  reads %3.0f  retried %4.1f%% refused %4d unsent %3d replays %4d ", name, r.CommitsPerSecond,
				r.Plain.P50, r.Plain.P99, r.ReadWaits.P99, 100*float64(r.Retried)/float64(r.Commits), r.Refusals, r.Unsent, restarts)
			fmt.Printf("%s edits %4.0f cooler %4.0f others %4.0f batches %4.0f plain readers %4.0f\n", &line, r.Edits.P99, r.Cooler.P99, r.OtherWriters.P99, r.Batches.P99, r.PlainReaders.P99)
		})
	}
}
