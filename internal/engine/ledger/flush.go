package ledger

import (
	"context"

	"github.com/varvedb/varve/internal/base"
)

// FlushPass is how far a pass has got that sends waiting writes down to their leaves.
// It is here, and not in the manifest, because that is kept for ever and must hold no keys.
type FlushPass struct {
	BlobsOnly bool // there is one pass of each kind
	Began     base.Timestamp
	Through   base.Seq // the pass covers the commits up to this one
	Resume    []byte   // the key that it has reached, or empty once it has ended
}

// FlushPass returns the last pass of a kind. If there has been none, it began at zero.
func (l Ledger) FlushPass(ctx context.Context, blobsOnly bool) (FlushPass, error) {
	d, _, err := get(ctx, l, flushTable, FlushPass{BlobsOnly: blobsOnly})
	d.BlobsOnly = blobsOnly
	return d, err
}
