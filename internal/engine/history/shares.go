package history

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/ledger"
)

// Shares reports whether a copy still has a record of any of its ancestors' packs
// or archives, and if it has none, whether it has of their blobs.
func (t Timeline) Shares(ctx context.Context) (pages, blobs bool, err error) {
	m := t.Manifest
	inherited := func(id base.ObjectID) bool { return id.Epoch <= m.Inherited() }
	pages = slices.ContainsFunc(m.Archives, func(a base.ArchiveRef) bool { return inherited(a.ID) })
	// The ledger's newest pages have no accounts yet, but were written with its carry.
	if carry := m.Checkpoint.Ledger.Carry; !carry.IsZero() && inherited(carry.Pack) {
		pages = true
	}
	look := func(id base.ObjectID) error {
		if pages = pages || inherited(id); pages {
			return ledger.ErrStop
		}
		return nil
	}
	// An ancestor's IDs, and its commits, come before the copy's own.
	first := func(found *bool, id base.ObjectID) error {
		*found = *found || inherited(id)
		return ledger.ErrStop
	}
	for _, read := range []func() error{
		func() error { return t.Ledger.Packs(ctx, func(p ledger.Pack) error { return first(&pages, p.ID) }) },
		func() error {
			return t.Ledger.Archives(ctx, func(a base.ArchiveRef) error { return first(&pages, a.ID) })
		},
		func() error { return t.Ledger.DeadPacks(ctx, func(d ledger.Dead) error { return look(d.ID) }) },
		func() error { return t.Ledger.Blobs(ctx, func(b ledger.Blob) error { return first(&blobs, b.ID) }) },
	} {
		if !pages && err == nil {
			err = read()
		}
	}
	return pages, blobs, err
}
