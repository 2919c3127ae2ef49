package ledger

import (
	"context"

	"github.com/varvedb/varve/internal/base"
)

// Drain is how far a pass has got that sends waiting writes down to their leaves.
// It is here, and not in the manifest, because that is kept for ever and must hold no keys.
type Drain struct {
	BlobsOnly bool // there is one pass of each kind
	Began     base.Timestamp
	Through   base.Seq // the pass covers the commits up to this one
	Resume    []byte   // the key that it has reached, or empty once it has ended
}

// Drain returns the last pass of a kind. If there has been none, it began at zero.
func (l Ledger) Drain(ctx context.Context, blobsOnly bool) (Drain, error) {
	d, _, err := get(ctx, l, drainTable, Drain{BlobsOnly: blobsOnly})
	d.BlobsOnly = blobsOnly
	return d, err
}
