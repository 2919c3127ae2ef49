package btree

import (
	"bytes"
	"context"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// References to blobs are counted only in leaves. So a write that adds one must reach its leaf in the same Apply,
// or the blob would be taken for garbage. But most writes of a row that has an image leave the image alone.
// Such a write can wait in a delta page, uncounted, because the value that it replaces keeps the blob
// alive until the write reaches the leaf and is counted in its place.
//
// Invariant: every blob in a delta page's value is also in the value that the key's leaf has.

// lookupWave is how many old values are fetched at once.
const lookupWave = 1024

// findNewReferences returns, in order, the keys whose writes may refer to a blob that their old values do not.
func (a *applier) findNewReferences(ctx context.Context, writes []kv.Write) (keys [][]byte, _ error) {
	var withBlobs []kv.Write
	for _, w := range writes {
		if w.Value.HasBlobs() {
			withBlobs = append(withBlobs, w)
		}
	}
	for wave := range slices.Chunk(withBlobs, lookupWave) {
		waveKeys := make([][]byte, len(wave))
		for i, w := range wave {
			waveKeys[i] = w.Key
		}
		if !a.shape.BuffersBlobs || !a.root.Blobs || a.root.Level == 0 {
			keys = append(keys, waveKeys...)
			continue
		}
		if err := a.Prefetch(ctx, waveKeys); err != nil && !base.IsCorruption(err) {
			return nil, err
		}
		for _, w := range wave {
			old, err := a.get(ctx, w.Key)
			if err != nil && !base.IsCorruption(err) { // the write goes down, and meets the corruption there
				return nil, err
			}
			if !refersToAll(old, w.Value.Blobs()) {
				keys = append(keys, w.Key)
			}
		}
	}
	return keys, nil
}

func refersToAll(v kv.Value, blobs []base.BlobRef) bool {
	held := v.Blobs()
	for _, blob := range blobs {
		if !slices.ContainsFunc(held, func(h base.BlobRef) bool { return h.ID == blob.ID }) {
			return false
		}
	}
	return true
}

// urgent reports whether a write for the slot adds a reference to a blob, or is likely to remove one.
// Someone who deletes an image does not expect it to be kept until its neighbours change.
func (a *applier) urgent(s *slot) bool {
	if len(s.writes) == 0 {
		return false
	}
	i, _ := slices.BinarySearchFunc(a.newReferences, s.bounds.Start, bytes.Compare)
	if i < len(a.newReferences) && s.bounds.Contains(a.newReferences[i]) {
		return true
	}
	return s.root.Blobs && slices.ContainsFunc(s.writes, func(w kv.Write) bool { return !w.Value.Exists() })
}
