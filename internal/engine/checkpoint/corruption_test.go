package checkpoint_test

import (
	"bytes"
	"flag"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/btree/btreetest"
	"github.com/varvedb/varve/internal/engine/checkpoint"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/page"
)

// corrupted is a history some of whose pages have been corrupted.
type corrupted struct {
	*history
	sizes    checkpoint.Sizes
	putBacks []func() error
	repaired bool // they have all been called
	// doubtful are the keys that may be unreadable: a corrupt page is on their path, and they
	// have not been written or cleared since.
	doubtful map[string]bool
}

// corrupt spoils a page of the main tree, and starts again with an empty cache.
func (h *corrupted) corrupt(t *rapid.T) {
	all := btreetest.Pages(ctx, h.pages, h.newest().Data)
	kind := rapid.SampledFrom([]page.Kind{page.Delta, page.Interior, page.Leaf}).Draw(t, "kind")
	ofKind := slices.DeleteFunc(slices.Clone(all), func(p btreetest.Page) bool { return p.Kind != kind })
	if len(ofKind) == 0 {
		return
	}
	victim, remove := ofKind[rapid.Uint64().Draw(t, "victim")*2654435761%uint64(len(ofKind))], rapid.Bool().Draw(t, "remove")
	if remove && len(h.putBacks) > 0 {
		remove = false // a later pack may hold the quarantine's own pages, without which nothing can be read
	}
	putBack, err := btreetest.Corrupt(ctx, h.bucket, h.Lineage, victim.Pointer, remove)
	check(t, err)
	h.putBacks, h.pages = append(h.putBacks, putBack), h.Pages()
	for _, p := range all {
		if p.Pointer != victim.Pointer && (!remove || p.Pack != victim.Pack) {
			continue
		}
		for _, key := range btreetest.Keys() {
			h.doubtful[string(key)] = h.doubtful[string(key)] || p.Keys.Contains(key)
		}
	}
	// Half of the time, a checkpoint is the first to meet the page, as it is after a failover.
	if rapid.Bool().Draw(t, "noticed") {
		if _, err := h.pages.Read(ctx, victim.Pointer); !base.IsCorruption(err) {
			t.Fatalf("the corrupt page gave %v", err)
		}
		h.verify(t)
	}
}

func (h *corrupted) step(t *rapid.T) {
	blobs := append([]base.BlobRef{h.newBlob()}, h.blobs[max(0, len(h.blobs)-4):]...)
	in := checkpoint.Input{Changes: h.drawChanges(t, blobs), Blobs: blobs[:2], Sizes: h.sizes, MayQuarantine: true}
	if packs := h.packs(t); len(packs) > 0 && rapid.IntRange(0, 3).Draw(t, "evacuate") == 3 {
		in.Evacuate = rapid.SliceOfN(rapid.SampledFrom(packs), 1, 5).Draw(t, "packs")
	}
	if rapid.IntRange(0, 3).Draw(t, "flush") == 3 {
		var err error
		in.Flush, _, err = btree.Open(h.pages, h.newest().Data).PlanFlush(ctx, btree.FlushScope{MaxPages: 1000})
		check(t, err)
	}
	unaware := len(h.putBacks) > 0 && !h.repaired && len(h.pages.CorruptPacks()) == 0 && h.newest().Quarantine.IsZero()
	h.write(t, in)
	maps.DeleteFunc(h.doubtful, func(key string, _ bool) bool {
		_, written := kv.Search(in.Changes.Writes, []byte(key))
		return written || slices.ContainsFunc(in.Changes.Clears, func(s kv.Span) bool { return s.Contains([]byte(key)) })
	})
	if unaware {
		h.doubtAbsentKeys()
	}
	if len(h.putBacks) > 0 {
		h.verify(t)
	}
}

// doubtAbsentKeys is for a checkpoint that knew of no corruption. It gives a range that it has emptied
// to a neighbour that it has not read, which is just as if that one had been corrupted a moment later.
func (h *corrupted) doubtAbsentKeys() {
	for _, key := range btreetest.Keys() {
		if !h.models[h.newest().Number][string(key)].Exists() {
			h.doubtful[string(key)] = true
		}
	}
}

// verify checks that no read is wrong, and that only those of doubtful keys fail.
func (h *corrupted) verify(t *rapid.T) {
	keys, model := h.newest().Keys(h.pages), h.models[h.newest().Number]
	check(t, keys.Prefetch(ctx, btreetest.Keys()))
	for _, key := range btreetest.Keys() {
		got, err := keys.Get(ctx, key)
		if base.IsCorruption(err) && h.doubtful[string(key)] {
			continue
		}
		if want := model[string(key)]; err != nil || !bytes.Equal(got, want) {
			t.Fatalf("Get(%q) = %q, %v; want %q", key, got, err, want)
		}
	}
	span := btreetest.Span(t)
	_, _, err := keys.Estimate(ctx, span)
	check(t, err)
	if err := model.Verify(ctx, keys, span); !base.IsCorruption(err) {
		check(t, err)
	}
}

func (h *corrupted) putBack(t *rapid.T) {
	for _, putBack := range slices.Backward(h.putBacks) {
		check(t, putBack())
	}
	time.Sleep(time.Minute)
	h.pages, h.doubtful, h.repaired = h.Pages(), map[string]bool{}, true
}

// Checkpoints go on whichever pages are corrupt. Once the objects are put back, every checkpoint
// is whole, its accounts are right, and the quarantine empties itself.
func TestCorruptPagesAgainstModel(t *testing.T) {
	// Each history takes a fifth of a second. Ask for more than 100 of them with -rapid.checks.
	if checks := flag.Lookup("rapid.checks"); checks.Value.String() == checks.DefValue {
		check(t, checks.Value.Set("25"))
		defer checks.Value.Set(checks.DefValue)
	}
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			h := &corrupted{history: newHistory(), doubtful: map[string]bool{}}
			h.sizes = checkpoint.Sizes{Shape: btreetest.Shape(t), PackBytes: rapid.SampledFrom([]int{5000, 500, 0}).Draw(t, "packBytes")}
			h.write(t, checkpoint.Input{Changes: btreetest.Load(), Sizes: h.sizes})
			for i := range 10 {
				if i == 3 || i > 3 && rapid.IntRange(0, 3).Draw(t, "again") == 3 {
					h.corrupt(t)
				}
				h.step(t)
			}
			h.putBack(t)
			for range 5 {
				if !h.newest().Quarantine.IsZero() {
					h.step(t)
				}
			}
			if q := h.newest().Quarantine; !q.IsZero() && len(h.putBacks) < 5 || q.IsZero() && !q.Tombstones.IsZero() {
				t.Fatalf("the quarantine is still %+v", q)
			}
			for _, state := range []ledger.Checkpoint{h.states[rapid.IntRange(4, 11).Draw(t, "checked")], h.newest()} {
				check(t, h.models[state.Number].Verify(ctx, state.Keys(h.pages), kv.Span{}))
				_, err := checkpoint.Check(ctx, h.pages, state)
				check(t, err)
			}
			h.collectAllBut(t, h.states[rapid.IntRange(1, 11).Draw(t, "keep")].Number)
		})
	})
}
