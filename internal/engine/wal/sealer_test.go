package wal

import (
	"slices"
	"testing"
)

func TestAStoreCountsOnlyIfItsMarkerIsReadAfterThePresentWindowIsSealed(t *testing.T) {
	s := newSealer(3, 4, 10)
	want := func(counted int, markers ...sealStep) {
		t.Helper()
		got := slices.DeleteFunc(s.next(), func(step sealStep) bool { return !step.marker })
		if n, _ := s.tally(); n != counted || !slices.Equal(got, markers) {
			t.Fatalf("%d stores count, and it reads markers %v; want %d and %v", n, got, counted, markers)
		}
	}
	want(0)
	for store := range 2 {
		for slot := range s.window {
			sealOutcome{sealStep: sealStep{store: store, slot: 11 + slot}}.apply(s)
		}
	}
	first, second := sealStep{store: 0, slot: 10, marker: true}, sealStep{store: 1, slot: 10, marker: true}
	want(0, first, second)
	sealOutcome{sealStep: first}.apply(s)
	want(1)

	// The third store has a segment, so neither the marker that has been read nor the one on its way counts.
	sealOutcome{sealStep: sealStep{store: 2, slot: 11}, taken: true}.apply(s)
	sealOutcome{sealStep: second}.apply(s)
	want(0)
	sealOutcome{sealStep: sealStep{store: 0, slot: 15}}.apply(s)
	want(0, sealStep{store: 0, slot: 11, marker: true})
}
