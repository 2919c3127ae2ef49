package checkpoint_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/btree/btreetest"
	"github.com/varvedb/varve/internal/engine/checkpoint"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/pack/packtest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

var small = checkpoint.Sizes{Shape: btree.Shape{LeafBytes: 300, InteriorBytes: 300}, PackBytes: 3000}

func example(seed int) kv.Batch {
	if seed%100 == 0 {
		return btreetest.Load()
	}
	return rapid.Custom(func(t *rapid.T) kv.Batch { return btreetest.Batch(t, nil) }).Example(seed)
}

func put(key string, blobs ...base.BlobRef) kv.Write {
	return kv.Write{Key: []byte(key), Value: kv.NewValue([]byte("data"), blobs...)}
}

func changes(writes ...kv.Write) checkpoint.Input {
	return checkpoint.Input{Changes: kv.Batch{Writes: writes}, Sizes: small}
}

func (h *history) deadBlobs(t fataler) []ledger.Dead {
	return slices.DeleteFunc(h.dead(t), func(d ledger.Dead) bool { return !d.IsBlob })
}

func TestABlobDiesWithItsLastReference(t *testing.T) {
	h := newHistory()
	shared, abandoned := h.newBlob(), h.newBlob()
	first := changes(put("a", shared), put("b", shared))
	first.Blobs = []base.BlobRef{shared, abandoned, abandoned}
	h.write(t, first)
	h.write(t, changes(put("a")))
	h.write(t, changes(kv.Write{Key: []byte("b")}, put("c", shared)))
	h.write(t, changes(put("c")))
	want := []ledger.Dead{
		{ID: abandoned.ID, IsBlob: true, Born: 1, Died: 1, Bytes: 1000, Commit: h.states[1].Commit},
		{ID: shared.ID, IsBlob: true, Born: 1, Died: 4, Bytes: 1000, Commit: h.states[4].Commit},
	}
	if got := h.deadBlobs(t); !slices.Equal(got, want) {
		t.Fatalf("dead blobs are %+v, want %+v", got, want)
	}
}

// withImages returns a database of 1000 rows, each with a blob of its own.
func withImages(t *testing.T) *history {
	h := newHistory()
	var writes []kv.Write
	for i := range 1000 {
		writes = append(writes, put(fmt.Sprintf("%04d", i), h.newBlob()))
	}
	h.write(t, changes(writes...))
	return h
}

func TestAnUpdateThatKeepsItsBlobWaitsInADeltaPage(t *testing.T) {
	h := withImages(t)
	before := h.newest().Data
	in := changes(kv.Write{Key: []byte("0100"), Value: kv.NewValue([]byte("longer data"), h.blobs[100])})
	in.Sizes.BuffersBlobs = true
	if after := h.write(t, in).Data; after.Bytes != before.Bytes {
		t.Errorf("the leaves have changed, from %+v to %+v", before, after)
	}
	h.checkReferences(t)
}

func TestADeletedBlobDoesNotWaitInADeltaPage(t *testing.T) {
	h := withImages(t)
	h.write(t, changes(kv.Write{Key: []byte("0100")}))
	h.write(t, changes(put("0700", h.newBlob())))
	if dead := h.deadBlobs(t); len(dead) != 2 {
		t.Fatalf("dead blobs are %+v", dead)
	}
}

func TestEvacuatedPacksDie(t *testing.T) {
	h := newHistory()
	for seed := range 6 {
		h.write(t, checkpoint.Input{Changes: example(seed), Sizes: small})
	}
	old := h.packs(t)
	for packs := range slices.Chunk(old, checkpoint.MaxEvacuations) {
		h.write(t, checkpoint.Input{Evacuate: packs})
	}
	h.write(t, checkpoint.Input{})
	for _, id := range old {
		if !slices.ContainsFunc(h.dead(t), func(d ledger.Dead) bool { return d.ID == id }) {
			t.Fatalf("pack %v is not dead", id)
		}
		check(t, h.bucket.Delete(ctx, []string{h.Lineage.Pack(id)}))
	}
	h.pages = h.Pages()
	state := h.write(t, checkpoint.Input{Evacuate: old})
	check(t, h.models[state.Number].Verify(ctx, btree.Open(h.pages, state.Data), kv.Span{}))
}

func TestAHugeClearIsReleasedInSteps(t *testing.T) {
	h := withImages(t)
	in := checkpoint.Input{Changes: kv.Batch{Clears: []kv.Span{{}}}, Sizes: small}
	in.Sizes.ReleasePages = 20
	for h.write(t, in).Ledger.Detached > 0 {
		in.Changes = kv.Batch{}
		_, err := checkpoint.Check(ctx, h.pages, h.newest())
		check(t, err)
	}
	if dead := h.deadBlobs(t); len(dead) != 1000 || len(h.states) < 6 || h.newest().Commit != h.states[2].Commit {
		t.Fatalf("%d blobs died in %d checkpoints", len(dead), len(h.states))
	}
}

func TestArchivesAreListedInOrder(t *testing.T) {
	h := newHistory()
	var want, got []base.ArchiveRef
	for i := range base.Seq(300) {
		want = append(want, base.ArchiveRef{
			ID: h.NewID(), First: base.Commit{Seq: 2*i + 1, Time: 5}, Last: base.Commit{Seq: 2*i + 2, Time: 6}, Bytes: 9, Sum: 1 << 63,
		})
	}
	h.write(t, checkpoint.Input{Log: checkpoint.Log{Archives: want[100:]}.Ready})
	h.write(t, checkpoint.Input{Log: checkpoint.Log{Archives: want[:101]}.Ready})
	check(t, ledger.Open(h.pages, h.newest()).Archives(ctx, func(a base.ArchiveRef) error {
		got = append(got, a)
		return nil
	}))
	if !slices.Equal(got, want) {
		t.Fatalf("got %v", got)
	}
}

func TestABranchSharesItsSourcesPages(t *testing.T) {
	source := newHistory()
	for seed := range 5 {
		source.write(t, checkpoint.Input{Changes: example(seed), Sizes: small})
	}
	before := source.storedBytes(t)
	branch := *source
	branch.Env = packtest.New(source.bucket)
	branch.Epoch = 2
	branch.Lineage = layout.Lineage{DB: base.DatabaseID{2}, Ancestors: []layout.Ancestor{{DB: source.Lineage.DB, Through: 1}}}
	branch.pages = branch.Pages()
	branch.write(t, changes(put("100")))
	if added := source.storedBytes(t) - before; added > before/4 {
		t.Fatalf("one write added %d bytes to %d", added, before)
	}
	for _, h := range []*history{source, &branch} {
		check(t, h.models[h.newest().Number].Verify(ctx, btree.Open(h.Pages(), h.newest().Data), kv.Span{}))
		_, err := checkpoint.Check(ctx, h.Pages(), h.newest())
		check(t, err)
	}
}

// Each checkpoint is first cut off part of the way, on a store with every fault.
func TestInterruptedOnAHostileStore(t *testing.T) {
	for seed := range 8 {
		synctest.Test(t, func(t *testing.T) {
			h := newHistory()
			store := simstore.New(h.bucket, uint64(seed))
			defer store.Close()
			store.SetFaults(simstore.Hostile())
			h.Env = packtest.New(store.Bucket("writer"))
			for i := range 8 {
				in := checkpoint.Input{Commit: h.newest().Commit, Changes: example(100*seed + i), Sizes: small}
				in.Evacuate = h.packs(t)[:min(i%3, len(h.packs(t)))]
				h.pages = h.Pages()
				short, cancel := context.WithTimeout(ctx, time.Duration(1+i)*170*time.Millisecond)
				if _, err := checkpoint.Write(short, h.pages, h.NewID, h.newest(), in); !errors.Is(err, context.DeadlineExceeded) {
					check(t, err)
				}
				cancel()
				state := h.write(t, in)
				check(t, h.models[state.Number].Verify(ctx, btree.Open(h.Pages(), state.Data), kv.Span{}))
				_, err := checkpoint.Check(ctx, h.Pages(), state)
				check(t, err)
			}
			if twice := store.Stats().WrittenTwice; len(twice) > 0 {
				t.Fatalf("written twice: %v", twice)
			}
		})
	}
}

// Whichever live pack is corrupt, Check names it, and a reader either names it or is right.
func TestCorruptionIsNeverAWrongAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHistory()
		for seed := range 6 {
			h.write(t, checkpoint.Input{Changes: example(seed), Sizes: small})
		}
		state, live := h.newest(), h.reachable(t)
		live.LiveBytes[state.Ledger.Carry.Pack]++
		for id := range live.LiveBytes {
			name := h.Lineage.Pack(id)
			good, err := h.bucket.Get(ctx, name, objstore.Range{})
			check(t, err)
			bad := slices.Clone(good)
			for i := 0; i < len(bad); i += 11 {
				bad[i] ^= 4
			}
			check(t, h.bucket.Put(ctx, name, bad))
			names := func(err error) bool {
				d, ok := errors.AsType[*base.CorruptionError](err)
				return ok && d.Object == name
			}
			if _, err := checkpoint.Check(ctx, h.Pages(), state); !names(err) {
				t.Fatalf("Check of damaged %s: %v", name, err)
			}
			if err := h.models[state.Number].Verify(ctx, btree.Open(h.Pages(), state.Data), kv.Span{}); !names(err) {
				check(t, err)
			}
			if _, err := checkpoint.Write(ctx, h.Pages(), h.NewID, state, checkpoint.Input{Commit: state.Commit, Changes: example(9)}); !names(err) {
				check(t, err)
			}
			check(t, h.bucket.Put(ctx, name, good))
		}
	})
}
