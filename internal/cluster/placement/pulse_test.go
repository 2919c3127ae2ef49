package placement

import (
	"testing"
	"time"
)

// ward is nodes whose pulses beat in step.
type ward struct {
	*View
	pulses []Pulse
}

func newWard(nodes int) *ward { return &ward{clusterOf(nodes), make([]Pulse, nodes)} }

// beat gives each node its lag, in milliseconds, so many times. It returns the most nodes that were slow at once.
func (w *ward) beat(times int, cpuShare float64, lags ...time.Duration) (most int) {
	for range times {
		slow := 0
		for i, lag := range lags {
			p, n := &w.pulses[i], w.Nodes[nodeID(i)]
			p.Beat(w.View, n.ID, Signs{Lag: lag * time.Millisecond, CPUShare: cpuShare})
			n.Lag, n.Slow = p.Lag, p.Slow
			w.Nodes[n.ID] = n
			if n.Slow {
				slow++
			}
		}
		most = max(most, slow)
	}
	return most
}

func TestOnlyANodeThatIsFarSlowerThanItsPeersIsSlow(t *testing.T) {
	for name, c := range map[string]struct {
		lags     []time.Duration
		cpuShare float64
		beats    int
		want     int
	}{
		"one of three":        {[]time.Duration{200, 0, 0}, 0.1, badBeats, 1},
		"one of two":          {[]time.Duration{200, 15}, 0.1, badBeats, 1},
		"a zone":              {[]time.Duration{200, 200, 0, 0, 0, 0}, 0.1, badBeats, 2},
		"for a few seconds":   {[]time.Duration{5000, 0, 0}, 0.1, badBeats - 1, 0},
		"all":                 {[]time.Duration{200, 200, 200}, 0.1, 100, 0},
		"most":                {[]time.Duration{200, 200, 0}, 0.1, 100, 0},
		"five times":          {[]time.Duration{200, 40, 40}, 0.1, 100, 0},
		"too little to hurt":  {[]time.Duration{20, 0, 0}, 0.1, 100, 0},
		"through its own use": {[]time.Duration{200, 0, 0}, 0.95, 100, 0},
		"alone":               {[]time.Duration{200}, 0.1, 100, 0},
	} {
		if got := newWard(len(c.lags)).beat(c.beats, c.cpuShare, c.lags...); got != c.want {
			t.Errorf("%s: %d were slow", name, got)
		}
	}
}

func TestASlowPathToTheStoreCountsButASlowStoreDoesNot(t *testing.T) {
	const quick, slow = 120 * time.Millisecond, 1200 * time.Millisecond
	for _, c := range []struct {
		own   time.Duration
		peers []time.Duration
		want  bool
	}{
		{slow, []time.Duration{quick, slow, quick}, true},
		{slow, []time.Duration{slow, quick, slow}, false},
		{slow, nil, false},
		{quick, []time.Duration{time.Millisecond}, false},
	} {
		var p Pulse
		for range badBeats {
			p.Beat(clusterOf(4), "n0", Signs{FarFromStore: FarFromStore(c.own, c.peers)})
		}
		if p.Slow != c.want {
			t.Errorf("%v against %v: slow is %v", c.own, c.peers, p.Slow)
		}
	}
}

func TestEachRelapseDoublesTheWaitForWork(t *testing.T) {
	w := newWard(3)
	for _, wait := range []int{firstProbation, 2 * firstProbation, 4 * firstProbation} {
		w.beat(badBeats, 0.1, 200, 0, 0)
		w.beat(wait-1, 0.1, 0, 0, 0)
		if !w.pulses[0].Slow || w.beat(1, 0.1, 0, 0, 0) != 0 {
			t.Errorf("it was not well after exactly %d beats", wait)
		}
	}
}
