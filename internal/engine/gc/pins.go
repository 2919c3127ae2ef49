package gc

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/manifest"
)

// gone returns the pins whose copies are all gone.
func (c *Collector) gone(ctx context.Context, m *manifest.Manifest, p Policy) ([]base.DatabaseID, error) {
	released, _, err := p.partition(ctx, m.Pins)
	for _, pin := range m.Pins {
		if err == nil && pin.Folded != 0 && c.everyCopy(ctx, pin, p, func(base.DatabaseID) bool { return false }) {
			released = append(released, pin.For)
		}
	}
	return released, err
}

// partition divides the copies of those pins that are not folded.
func (p Policy) partition(ctx context.Context, pins []manifest.Pin) (gone, left []base.DatabaseID, err error) {
	for _, pin := range pins {
		if pin.Folded == 0 {
			left = append(left, pin.For)
		}
	}
	if len(left) > 0 {
		gone, err = p.Gone(ctx, slices.Clone(left))
	}
	return gone, slices.DeleteFunc(left, func(id base.DatabaseID) bool { return slices.Contains(gone, id) }), err
}

// everyCopy reports whether something is true of each copy of a pin, but for a folded pin's copies that are gone.
// It stops at the first of which that is false. If it cannot find them all it reports false, which only keeps the pin.
func (c *Collector) everyCopy(ctx context.Context, pin manifest.Pin, p Policy, holds func(base.DatabaseID) bool) bool {
	if pin.Folded == 0 {
		return holds(pin.For)
	}
	pins, err := pin.Unfold(ctx, c.env.StoreFor(c.id), c.id)
	if err != nil {
		return false
	}
	_, left, err := p.partition(ctx, pins)
	if err != nil || slices.ContainsFunc(left, func(id base.DatabaseID) bool { return !holds(id) }) {
		return false
	}
	return !slices.ContainsFunc(pins, func(inner manifest.Pin) bool { return inner.Folded != 0 && !c.everyCopy(ctx, inner, p, holds) })
}

// narrow adds to maintenance the pins whose copies have outgrown them.
func (c *Collector) narrow(ctx context.Context, m *manifest.Manifest, p Policy, maintenance *db.Maintenance) {
	for _, pin := range m.Pins {
		if slices.Contains(maintenance.Unpin, pin.For) {
			continue
		}
		var anyBlobs bool
		outgrown := c.everyCopy(ctx, pin, p, func(id base.DatabaseID) bool {
			pages, blobs := c.shares(ctx, id)
			anyBlobs = anyBlobs || blobs
			return !pages && !(blobs && pin.BlobsOnly)
		})
		if outgrown && anyBlobs {
			maintenance.Narrow = append(maintenance.Narrow, pin.For)
		} else if outgrown {
			maintenance.Unpin = append(maintenance.Unpin, pin.For)
		}
	}
}

// shares reports whether a copy may still need its ancestors' pages, and their blobs.
//
// A copy forgets an ancestor's object just when it would have deleted one of its
// own. So what any of its manifests no longer lists, it will never need again, and
// a stale one only keeps a pin longer. So does one that cannot be read.
func (c *Collector) shares(ctx context.Context, id base.DatabaseID) (pages, blobs bool) {
	// A copy that is still being made has no manifest, and Peek does not wait for one.
	if _, err := manifest.Peek(ctx, c.env.StoreFor(id), id, 1); err != nil {
		return true, true
	}
	t, err := c.peek(ctx, id)
	if err == nil {
		pages, blobs, err = t.Shares(ctx)
	}
	return pages || err != nil, blobs || err != nil
}
