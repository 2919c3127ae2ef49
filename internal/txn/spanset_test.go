package txn

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/varvedb/varve/internal/engine/kv"
)

func TestSpanSetHoldsExactlyWhatWasAddedAndItsOutlineNoLess(t *testing.T) {
	keys := rapid.SliceOfN(rapid.ByteRange(0, 5), 1, 4)
	spans := rapid.Custom(func(t *rapid.T) kv.Span {
		key := keys.Draw(t, "key")
		switch kind := rapid.IntRange(0, 30).Draw(t, "kind"); {
		case kind == 30:
			return kv.Span{Start: key}
		case kind > 25:
			return kv.Prefix(key)
		}
		return kv.Point(key)
	})
	rapid.Check(t, func(t *rapid.T) {
		var set, outlined spanSet
		added := rapid.SliceOfN(spans, 30, 80).Draw(t, "added")
		for _, span := range added {
			set.add(span)
			outlined.add(span)
		}
		n := rapid.IntRange(1, 10).Draw(t, "n")
		outline := outlined.outline(n)
		for _, probe := range rapid.SliceOfN(spans, 50, 50).Draw(t, "probes") {
			batch := kv.Batch{Clears: []kv.Span{probe}}
			if probe.IsPoint() {
				batch = kv.Batch{Writes: []kv.Write{{Key: probe.Start}}}
			}
			changes, want := footprintOf(batch, nil), slices.ContainsFunc(added, probe.Overlaps)
			if _, got := set.touchedBy(&changes); got != want {
				t.Fatalf("%v touches the set: %v", probe, got)
			}
			if len(outline) > n || want && !slices.ContainsFunc(outline, probe.Overlaps) {
				t.Fatalf("outline %v, probe %v", outline, probe)
			}
		}
	})
}
