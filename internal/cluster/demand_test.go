package cluster

import "testing"

// The figures are in processors, of which each node has two.
func TestOverloadedNodeLooksFullerThanOneThatCompletesMore(t *testing.T) {
	demand := func(estimated, busy float64) float64 { return estimated * effortScale(estimated, busy, 2) }
	if overloaded, sound := demand(0.055, 1.9), demand(0.125, 1.3); overloaded < 1.8 || sound > 1.3 {
		t.Errorf("the overloaded node's databases want %.2f, and the sound one's %.2f", overloaded, sound)
	}
	if quiet := demand(0.001, 2); quiet > 0.1 {
		t.Errorf("a quiet database on a node that is busy forwarding wants %.2f", quiet)
	}
	if idle := demand(0, 0); idle != 0 {
		t.Errorf("an idle database wants %v", idle)
	}
}
