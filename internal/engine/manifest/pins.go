package manifest

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/objstore"
)

// Pin is the hold of a database that was branched or restored from this one, or of many that share a checkpoint.
//
// When a manifest has too many pins, those on each checkpoint are folded into one, which holds all that any of them did.
// A folded pin does not list its copies. It points to the last manifest that did, since no manifest is ever deleted.
// That manifest's pins on the checkpoint may include an earlier folded one.
type Pin struct {
	// For is the copy. A folded pin has a random ID, so that no release which was planned before the fold applies to it.
	For base.DatabaseID `json:"for"`
	Hold
	// Folded, unless it is zero, is the number of the manifest that has the pins which this one stands for. It needs version.Release050.
	Folded uint64 `json:"folded,omitempty"`
}

// MaxPins keeps a manifest under about 25 KB. At so many, pins are folded, and a branch can share a checkpoint
// only if that is pinned already. It does not limit restores.
const MaxPins = 256

// PinsOn returns the pins on a checkpoint.
func (h History) PinsOn(checkpoint ledger.Number) []Pin {
	return slices.DeleteFunc(slices.Clone(h.Pins), func(p Pin) bool { return p.Checkpoint != checkpoint })
}

// FoldPins leaves one pin on each checkpoint. Every pin of m must also be in the manifest before m.
func (m *Manifest) FoldPins() {
	var folded []Pin
	index := map[ledger.Number]int{}
	for _, p := range m.Pins {
		if i, shared := index[p.Checkpoint]; shared {
			folded[i] = Pin{For: base.NewDatabaseID(), Hold: folded[i].with(p.Hold), Folded: m.Number - 1}
		} else {
			index[p.Checkpoint], folded = len(folded), append(folded, p)
		}
	}
	m.Pins = folded
}

// with returns the union of the holds of two pins on one checkpoint. If both have archives, those begin at that checkpoint.
// So the union holds no object that neither pin held, and which may have been deleted.
func (h Hold) with(other Hold) Hold {
	if other.Last > h.Last {
		h.After, h.Last = other.After, other.Last
	}
	h.Through, h.BlobsOnly = max(h.Through, other.Through), h.BlobsOnly && other.BlobsOnly
	return h
}

// Unfold returns the pins that a folded pin of a database stands for. One of them may be folded too.
func (p Pin) Unfold(ctx context.Context, store *objstore.Client, db base.DatabaseID) ([]Pin, error) {
	earlier, err := Read(ctx, store, db, p.Folded)
	if err != nil {
		return nil, err
	}
	return earlier.PinsOn(p.Checkpoint), nil
}
