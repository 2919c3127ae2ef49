package clock_test

import (
	"testing"
	"time"
)

// Requests take up to 200 ms, so the errors are just over the tolerance and a round trip.
func TestASoundingShowsEveryErrorThatItShouldAndNoOther(t *testing.T) {
	requests := 0
	for seed := range uint64(1500) {
		b, wrongBy := newBench(t, seed), []time.Duration{0, 340 * ms, -340 * ms}[seed%3]
		b.ask(3)
		b.SurelyFreshFor()
		b.elapsed += time.Second + b.upTo(time.Second)
		b.storeSkew = wrongBy
		sounding := b.Sound(b.Wall())
		for wait, wanted := sounding.Next(); wanted; wait, wanted = sounding.Next() {
			b.elapsed += wait + b.upTo(2*ms)
			b.ask(1)
			requests++
		}
		if doubts := b.Doubts(); (len(doubts) > 0) != (wrongBy != 0) {
			t.Fatalf("seed %d: an error of %v leaves the doubts %v", seed, wrongBy, doubts)
		}
	}
	if requests > 1500*4 {
		t.Errorf("the soundings took %d requests", requests)
	}
}
