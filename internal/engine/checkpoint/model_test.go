package checkpoint_test

import (
	"context"
	"encoding/json"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/btree/btreetest"
	"github.com/varvedb/varve/internal/engine/checkpoint"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/pack/packtest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

var ctx = context.Background()

type fataler interface {
	Helper()
	Fatalf(format string, args ...any)
}

func check(t fataler, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

// history is a database and all the checkpoints that it has had.
type history struct {
	*packtest.Env
	bucket *simstore.Memory
	pages  *pack.Store
	states []ledger.Checkpoint // by Number
	models []btreetest.Model
	blobs  []base.BlobRef
}

func newHistory() *history {
	h := &history{bucket: simstore.NewMemory(), states: []ledger.Checkpoint{{}}, models: []btreetest.Model{{}}}
	h.Env = packtest.New(h.bucket)
	h.pages = h.Pages()
	return h
}

func (h *history) newest() ledger.Checkpoint { return h.states[len(h.states)-1] }

func (h *history) newBlob() base.BlobRef {
	h.blobs = append(h.blobs, base.BlobRef{ID: h.NewID(), Bytes: 1000, Sums: []uint64{7}})
	return h.blobs[len(h.blobs)-1]
}

// write makes the next checkpoint, by way of JSON as a manifest would.
func (h *history) write(t fataler, in checkpoint.Input) ledger.Checkpoint {
	t.Helper()
	in.Commit = h.newest().Commit
	if len(in.Changes.Writes)+len(in.Changes.Clears) > 0 {
		in.Commit = base.Commit{Seq: in.Commit.Seq + 10, Time: in.Commit.Time + 1000}
	}
	written, err := checkpoint.Write(ctx, h.pages, h.NewID, h.newest(), in)
	check(t, err)
	text, err := json.Marshal(written)
	check(t, err)
	var state ledger.Checkpoint
	check(t, json.Unmarshal(text, &state))
	if state != written || len(text) > 1000 {
		t.Fatalf("state %+v came back from %s as %+v", written, text, state)
	}
	h.states = append(h.states, state)
	h.models = append(h.models, h.models[len(h.models)-1].Apply(in.Changes))
	return state
}

func (h *history) dead(t fataler) (dead []ledger.Dead) {
	check(t, ledger.Open(h.pages, h.newest()).Dead(ctx, func(d ledger.Dead) error {
		dead = append(dead, d)
		return nil
	}))
	return dead
}

func (h *history) packs(t fataler) (ids []base.ObjectID) {
	check(t, ledger.Open(h.pages, h.newest()).Packs(ctx, func(p ledger.Pack) error {
		ids = append(ids, p.ID)
		return nil
	}))
	return ids
}

// reachable counts the newest checkpoint's two trees.
func (h *history) reachable(t fataler) *btree.Census {
	census := btree.NewCensus()
	for _, root := range []btree.Root{h.newest().Data, h.newest().Ledger.Tree} {
		check(t, btree.Open(h.pages, root).Check(ctx, census))
	}
	return census
}

func (h *history) storedBytes(t fataler) (total int64) {
	for after := ""; ; {
		objects, err := h.bucket.List(ctx, "", after, objstore.MaxBatch)
		check(t, err)
		if len(objects) == 0 {
			return total
		}
		for _, o := range objects {
			total, after = total+o.Bytes, o.Name
		}
	}
}

func (h *history) drawChanges(t *rapid.T, blobs []base.BlobRef) kv.Batch {
	if rapid.IntRange(0, 2).Draw(t, "edits") == 2 {
		return h.models[h.newest().Number].Edits(t, blobs[0])
	}
	return btreetest.Batch(t, blobs)
}

// checkReferences checks that a leaf counts each reference that a reader can see.
func (h *history) checkReferences(t fataler) {
	counted := h.reachable(t).BlobRefs
	for key, value := range h.models[h.newest().Number] {
		distinct := map[base.ObjectID]bool{}
		for _, blob := range value.Blobs() {
			distinct[blob.ID] = true
		}
		for id := range distinct {
			if counted[id] == 0 {
				t.Fatalf("key %q refers to %v, which no leaf counts", key, id)
			}
			counted[id]--
		}
	}
}

func (h *history) step(t *rapid.T, sizes checkpoint.Sizes) {
	// Old blobs too, even dead ones, so that references are shared and move.
	blobs := append([]base.BlobRef{h.newBlob()}, h.blobs[max(0, len(h.blobs)-4):]...)
	in := checkpoint.Input{Changes: h.drawChanges(t, blobs), Blobs: blobs[:2], Sizes: sizes}
	in.Sizes.Lazy = rapid.Bool().Draw(t, "lazy")
	if rapid.IntRange(0, 3).Draw(t, "evacuate") == 3 {
		in.Evacuate = rapid.SliceOfN(rapid.SampledFrom(append(h.packs(t), h.NewID())), 1, 5).Draw(t, "packs")
	}
	if rapid.IntRange(0, 5).Draw(t, "flush") == 5 {
		var err error
		in.Flush, _, err = btree.Open(h.pages, h.newest().Data).PlanFlush(ctx, btree.FlushScope{From: btreetest.Span(t).Start, MaxPages: 20})
		check(t, err)
	}
	if rapid.IntRange(0, 2).Draw(t, "uncached") == 0 {
		h.pages = h.Open(1) // so that it cannot read a new page before its pack is durable
	}
	state := h.write(t, in)
	if rapid.IntRange(0, 2).Draw(t, "restart") == 0 || h.pages.Cached(state.Data.Page) == nil {
		h.pages = h.Pages()
	}
	check(t, h.models[state.Number].Verify(ctx, btree.Open(h.pages, state.Data), btreetest.Span(t)))
	if len(in.Evacuate) > 0 {
		for id := range h.reachable(t).LiveBytes {
			if slices.Contains(in.Evacuate, id) {
				t.Fatalf("pack %v was not emptied", id)
			}
		}
	}
	h.checkReferences(t)
	totals, err := checkpoint.Check(ctx, h.pages, state)
	check(t, err)

	// Nothing leaks: every byte in the bucket is in some account.
	unaccounted := h.storedBytes(t) + int64(len(h.blobs))*1000 - totals.PackBytes - totals.BlobBytes - totals.DeadBytes
	if unaccounted != 0 {
		t.Fatalf("%d bytes are in no account; totals are %+v", unaccounted, totals)
	}
}

// collectAllBut deletes every pack that the ledger says checkpoint keep does
// without, and checks that it does, and that the same goes for blobs.
func (h *history) collectAllBut(t *rapid.T, keep ledger.Number) {
	for _, d := range h.dead(t) {
		if d.Born <= keep && keep < d.Died {
			continue
		}
		if !d.IsBlob {
			check(t, h.bucket.Delete(ctx, []string{h.Lineage.Pack(d.ID)}))
		}
		for key, value := range h.models[keep] {
			if slices.ContainsFunc(value.Blobs(), func(ref base.BlobRef) bool { return ref.ID == d.ID }) {
				t.Fatalf("checkpoint %d needs %+v for key %q", keep, d, key)
			}
		}
	}
	for _, n := range []ledger.Number{keep, h.newest().Number} {
		pages := h.Pages()
		check(t, h.models[n].Verify(ctx, h.states[n].Keys(pages), kv.Span{}))
		_, err := checkpoint.Check(ctx, pages, h.states[n])
		check(t, err)
	}
}

func TestAgainstModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := newHistory()
		sizes := checkpoint.Sizes{
			Shape:        btreetest.Shape(t),
			PackBytes:    rapid.SampledFrom([]int{5000, 0, 20_000, 500}).Draw(t, "packBytes"),
			ReleasePages: rapid.SampledFrom([]int{1, 10, 0}).Draw(t, "releasePages"),
		}
		const steps = 16
		if rapid.IntRange(0, 5).Draw(t, "empty") < 5 {
			h.write(t, checkpoint.Input{Changes: btreetest.Load(), Sizes: sizes})
		}
		for h.newest().Number < steps {
			h.step(t, sizes)
		}
		var listed []ledger.Checkpoint
		check(t, ledger.Open(h.pages, h.newest()).Checkpoints(ctx, func(s ledger.Checkpoint) error {
			listed = append(listed, s)
			return nil
		}))
		if !slices.Equal(listed, h.states[1:steps]) {
			t.Fatalf("history is %+v, want %+v", listed, h.states[1:steps])
		}
		h.collectAllBut(t, ledger.Number(rapid.IntRange(1, steps).Draw(t, "keep")))
	})
}
