package histogram

import (
	"slices"
	"testing"
	"time"
)

func TestQuantilesAreCloseToTheTruth(t *testing.T) {
	var h Histogram
	for wait := 50 * time.Millisecond; wait < 200*time.Millisecond; wait += 100 * time.Microsecond {
		h.Observe(wait)
	}
	for share, want := range map[float64]time.Duration{0.1: 65 * time.Millisecond, 0.5: 125 * time.Millisecond, 0.99: 198500 * time.Microsecond} {
		if got := h.Counts().Quantile(share); (got - want).Abs() > time.Millisecond {
			t.Errorf("quantile %v is %v, want %v", share, got, want)
		}
	}
}

func TestBucketsIncludeTheirUpperEnd(t *testing.T) {
	var h Histogram
	for _, wait := range []time.Duration{0, 100 * time.Millisecond, 100*time.Millisecond + 1, time.Hour} {
		h.Observe(wait)
	}
	c := h.Counts()
	if c.AtMost(100*time.Millisecond) != 2 || c.AtMost(time.Minute) != 3 || c.Total() != 4 || c.Quantile(1) != time.Minute {
		t.Errorf("got %v", c)
	}
}

func TestSinceUndoesPlus(t *testing.T) {
	var h Histogram
	h.Observe(time.Second)
	before := h.Counts()
	if idle := h.Counts().Since(before); idle != nil || idle.Quantile(0.5) != 0 {
		t.Errorf("nothing happened, but got %v", idle)
	}
	h.Observe(time.Millisecond)
	if recent := h.Counts().Since(before); len(recent) != 1 || !slices.Equal(recent.Plus(before), h.Counts()) {
		t.Errorf("got %v", recent)
	}
}

func BenchmarkObserve(b *testing.B) {
	var h Histogram
	for b.Loop() {
		h.Observe(104 * time.Millisecond)
	}
}
