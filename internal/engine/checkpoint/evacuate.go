package checkpoint

import (
	"context"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/quarantine"
)

// MaxEvacuations is the most packs that one checkpoint empties.
const MaxEvacuations = 32

// evacuate moves the live pages out of packs, in all of prev's trees. It waits
// for its uploads, since the rest of the checkpoint may have to read them.
func evacuate(ctx context.Context, pages *pack.Store, w *pack.Writer, prev ledger.Checkpoint, packs []base.ObjectID) (keys quarantine.Tree, data, accounts btree.Move, err error) {
	defer w.Close()
	// A pack that has died since it was chosen may already have been deleted.
	if packs, err = ledger.Open(pages, prev).Live(ctx, packs[:min(len(packs), MaxEvacuations)]); err != nil {
		return keys, data, accounts, err
	}
	e, err := btree.PlanEvacuation(ctx, pages, packs)
	if err != nil {
		return keys, data, accounts, err
	}
	if keys, data, err = prev.Keys(pages).Evacuate(ctx, w, e); err != nil {
		return keys, data, accounts, err
	}
	defer w.Vital()()
	if accounts, err = btree.Open(pages, prev.Ledger.Tree).Evacuate(ctx, w, e); err != nil {
		return keys, data, accounts, err
	}
	return keys, data, accounts, w.Wait()
}
