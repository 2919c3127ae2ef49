package btree

import (
	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
)

// Effects is what a change to a tree means for the accounts, apart from the
// pages that it wrote, all of which are live.
type Effects struct {
	// Freed pages are not in the new tree.
	Freed []pack.Pointer
	// Detached subtrees are not in the new tree either, but have not been read:
	// their pages and blobs count as live until they are given to Release.
	Detached []Root
	// Leaked subtrees could not be released, because their top pages are corrupt. Those
	// pages are freed, but whatever they referred to counts as live for ever.
	Leaked []Root
	// Blobs has an item for each reference gained or lost.
	Blobs []BlobChange
}

// BlobChange is a change in the number of references to a blob.
type BlobChange struct {
	ID    base.ObjectID
	Bytes int64
	Refs  int64
}

// Add adds other's effects to e's.
func (e *Effects) Add(other Effects) {
	e.Freed = append(e.Freed, other.Freed...)
	e.Detached = append(e.Detached, other.Detached...)
	e.Leaked = append(e.Leaked, other.Leaked...)
	e.Blobs = append(e.Blobs, other.Blobs...)
}

func (e *Effects) refer(v kv.Value, refs int64) {
	if !v.HasBlobs() {
		return
	}
	for _, blob := range v.Blobs() {
		e.Blobs = append(e.Blobs, BlobChange{blob.ID, blob.Bytes, refs})
	}
}

// Drop takes a subtree out of the tree without reading it.
func (e *Effects) Drop(root Root) {
	switch {
	case root.IsZero():
	case root.Level == 0 && !root.Blobs:
		e.Freed = append(e.Freed, root.Page)
	default:
		e.Detached = append(e.Detached, root)
	}
}
