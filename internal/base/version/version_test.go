package version

import (
	"errors"
	"testing"
)

func TestAGateOnlyRises(t *testing.T) {
	var g Gate
	if g.Current() != Oldest || g.Active(Latest) {
		t.Fatalf("a new gate is at %d", g.Current())
	}
	g.Raise(Latest)
	g.Raise(Oldest)
	if !g.Active(Latest) {
		t.Fatalf("the gate fell to %d", g.Current())
	}
}

func TestRangesInNames(t *testing.T) {
	for name, want := range map[string]Range{
		"0a1b-00ff@node.v3-4.example:7000":     {Initial, Initial},
		"0a1b-00ff":                            {Initial, Initial},
		"0a1b-00ff" + Range{2, 15}.Tag():       {2, 15},
		"0a1b-00ff.v1-2@node.v3-4.example:700": {1, 2},
	} {
		if got := RangeOf(name); got != want {
			t.Errorf("%s: %v, want %v", name, got, want)
		}
	}
	r := Range{Previous, Latest}
	for c, fits := range map[Cluster]bool{Previous - 1: false, Previous: true, Latest: true, Latest + 1: false} {
		if errors.Is(r.CheckServes(c), ErrIncompatible) == fits || errors.Is(r.CheckPeer(Range{c, c}), ErrIncompatible) == fits {
			t.Errorf("%v with cluster version %d: fits should be %t", r, c, fits)
		}
	}
}

func TestAnEarlierReleasesStoreIsServedButItsNodeIsNoPeer(t *testing.T) {
	if err := Supported.CheckServes(Release020); err != nil {
		t.Error(err)
	}
	if err := Supported.CheckPeer(Range{Release020, Release030}); !errors.Is(err, ErrIncompatible) {
		t.Errorf("a node of release 0.3.0 gives %v", err)
	}
}
