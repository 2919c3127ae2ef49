package manifest_test

import (
	"testing"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/manifest"
)

func TestAFoldedPinHoldsAllThatItsPinsDidAndNoMore(t *testing.T) {
	alone := manifest.Pin{For: base.DatabaseID{1}, Hold: manifest.Hold{Checkpoint: 6, Through: 20, After: 40, Last: 45}}
	m := manifest.Manifest{Number: 10, History: manifest.History{Pins: []manifest.Pin{
		{For: base.DatabaseID{2}, Hold: manifest.Hold{Checkpoint: 7, Through: 8, BlobsOnly: true}},
		alone,
		{For: base.DatabaseID{3}, Hold: manifest.Hold{Checkpoint: 7, Through: 9, After: 50, Last: 60}},
		{For: base.DatabaseID{4}, Hold: manifest.Hold{Checkpoint: 7, Through: 12}},
		{For: base.DatabaseID{5}, Hold: manifest.Hold{Checkpoint: 7, Through: 9, After: 50, Last: 55}},
	}}}
	earlier := m.Pins
	m.FoldPins()
	want := manifest.Pin{For: m.Pins[0].For, Hold: manifest.Hold{Checkpoint: 7, Through: 12, After: 50, Last: 60}, Folded: 9}
	if len(m.Pins) != 2 || m.Pins[0] != want || m.Pins[1] != alone {
		t.Errorf("the pins are %+v", m.Pins)
	}
	for _, p := range earlier {
		if p.For == want.For {
			t.Errorf("the release of %v would release the folded pin", p.For)
		}
	}
}
