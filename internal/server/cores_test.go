package server

import "testing"

func TestGovernorGrowsAtOnceAndShrinksSlowly(t *testing.T) {
	g := governor{cores: 32, most: 32}
	for _, step := range []struct {
		wanted       float64
		checks, want int
	}{
		{3, calmChecks - 1, 32},
		{3, 1, minCores},
		{30, 4, 32},
		{9, 2 * calmChecks, 16},
		{9, 10 * calmChecks, 16},
	} {
		for range step.checks {
			g.observe(min(step.wanted, float64(g.cores)), 0)
		}
		if g.cores != step.want {
			t.Fatalf("after %d checks with work for %v cores, it uses %d, want %d", step.checks, step.wanted, g.cores, step.want)
		}
	}
}

func TestGovernorGrowsWhenTheHostWithholdsItsCores(t *testing.T) {
	g := governor{cores: minCores, most: 32}
	if cores := g.observe(1, 0.5); cores <= minCores {
		t.Fatalf("it stays at %d cores", cores)
	}
}
