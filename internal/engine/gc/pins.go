package gc

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/manifest"
)

func (p Policy) gone(ctx context.Context, m *manifest.Manifest) ([]base.DatabaseID, error) {
	if len(m.Pins) == 0 {
		return nil, nil
	}
	var pinning []base.DatabaseID
	for _, pin := range m.Pins {
		pinning = append(pinning, pin.For)
	}
	return p.Gone(ctx, pinning)
}

// narrow adds to maintenance the pins whose copies have outgrown them.
//
// A copy forgets an ancestor's object just when it would have deleted one of its
// own. So what any of its manifests no longer lists, it will never need again, and
// a stale one only keeps a pin longer. So does one that cannot be read.
func (c *Collector) narrow(ctx context.Context, m *manifest.Manifest, maintenance *db.Maintenance) {
	for _, pin := range m.Pins {
		if slices.Contains(maintenance.Unpin, pin.For) {
			continue
		}
		// A copy that is still being made has no manifest, and Peek does not wait for one.
		if _, err := manifest.Peek(ctx, c.env.StoreFor(pin.For), pin.For, 1); err != nil {
			continue
		}
		t, err := c.peek(ctx, pin.For)
		if err != nil {
			continue
		}
		switch pages, blobs, err := t.Shares(ctx); {
		case err != nil || pages:
		case !blobs:
			maintenance.Unpin = append(maintenance.Unpin, pin.For)
		case !pin.BlobsOnly:
			maintenance.Narrow = append(maintenance.Narrow, pin.For)
		}
	}
}
