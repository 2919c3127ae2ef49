package clock_test

import (
	"testing"
	"time"
)

func TestARememberedVerdictMissesNoStepPauseOrReply(t *testing.T) {
	b := newBench(t, 1)
	for range 100_000 {
		switch b.random.IntN(40) {
		case 0:
			b.machine.Set([]time.Duration{0, 0, 0, time.Second, -time.Second, time.Hour}[b.random.IntN(6)], 0)
		case 1:
			b.elapsed += b.upTo(time.Minute)
		case 2:
			b.Extend(b.upTo(time.Minute))
		case 3, 4:
			b.ask(1)
		}
		b.elapsed += b.upTo(ms / 10)
		wall, freshFor := b.WallAndFreshFor()
		if !wall.Equal(b.Wall()) || freshFor != b.FreshFor() {
			t.Fatalf("got %v, fresh for %v; want %v and %v", wall, freshFor, b.Wall(), b.FreshFor())
		}
	}
}
