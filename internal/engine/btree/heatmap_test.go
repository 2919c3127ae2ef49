package btree

import (
	"testing"

	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/kv"
)

func TestHeatMapGivesEachSpanItsHottestKey(t *testing.T) {
	var m HeatMap
	for _, step := range []struct {
		key  string
		heat byte
	}{{"b", 1}, {"bb", 1}, {"bc", 3}, {"bcd", 0}, {"e", 2}} {
		m.set([]byte(step.key), step.heat)
	}
	decoded, err := DecodeHeatMap(m.Encode())
	if err != nil {
		t.Fatal(err)
	}
	c, bounds := decoded.cursor(), []string{"", "b", "bc", "c", "e", "f", ""}
	for i, want := range []byte{0, 1, 3, 0, 2, 2} {
		if got := c.over(kv.Span{Start: []byte(bounds[i]), End: []byte(bounds[i+1])}).hottest(); got != want {
			t.Errorf("from %q: heat %d, want %d", bounds[i], got, want)
		}
	}
}

func FuzzHeatMap(f *testing.F) {
	f.Add([]byte("\x03\x00\x02ab\x00\x01\x01c"))
	f.Fuzz(func(t *testing.T, steps []byte) {
		if m, err := DecodeHeatMap(codec.End(codec.Compress(heatFormat.Begin(0), steps))); err == nil {
			m.cursor().over(kv.Span{})
		}
	})
}
