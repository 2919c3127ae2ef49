package cluster

import "testing"

func TestStandbyGoesToWhoeverAColdStartWouldCostMuch(t *testing.T) {
	for _, c := range []struct {
		load  float64
		bytes int64
		want  bool
	}{
		{100, 0, true},
		{90, 1 << 20, false},
		{30, 150 << 20, true},
		{5, 150 << 20, false},
		{1, 10 << 30, true},
		{0.01, 200 << 30, false},
	} {
		if got := worthAStandby(c.load, c.bytes); got != c.want {
			t.Errorf("at %v a second with %d MiB cached: %v", c.load, c.bytes>>20, got)
		}
	}
}
