package ledger

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// Known tells which objects a ledger has a record of, live or dead.
type Known struct {
	ledger Ledger
	// unordered are those whose rows cannot be found by ID.
	unordered IDSet
}

// IDSet takes a few bits for each ID, if they come in runs.
type IDSet map[base.ObjectID]uint64

func word(id base.ObjectID) (base.ObjectID, uint64) {
	return base.ObjectID{Epoch: id.Epoch, Number: id.Number / 64}, 1 << (id.Number % 64)
}

// Add enters an ID.
func (s IDSet) Add(id base.ObjectID) {
	at, bit := word(id)
	s[at] |= bit
}

// Has reports whether an ID has been entered.
func (s IDSet) Has(id base.ObjectID) bool {
	at, bit := word(id)
	return s[at]&bit != 0
}

// Known reads the rows of the dead packs and of the archives.
func (l Ledger) Known(ctx context.Context) (Known, error) {
	k := Known{l, IDSet{}}
	changes, err := l.readCarry(ctx)
	if err != nil {
		return k, err
	}
	k.unordered.Add(l.of.Ledger.Carry.Pack)
	for _, c := range changes {
		k.unordered.Add(c.ID)
	}
	if err := l.DeadPacks(ctx, func(d Dead) error {
		k.unordered.Add(d.ID)
		return nil
	}); err != nil {
		return k, err
	}
	return k, l.Archives(ctx, func(a base.ArchiveRef) error {
		k.unordered.Add(a.ID)
		return nil
	})
}

// Unrecorded returns those of ids, which are in order, that the ledger has no record
// of. It reads the accounts from the first to the last, so batches should not overlap.
func (k Known) Unrecorded(ctx context.Context, ids []base.ObjectID) ([]base.ObjectID, error) {
	ids = slices.DeleteFunc(slices.Clone(ids), k.unordered.Has)
	ids, err := absent(ctx, k.ledger, packTable, func(id base.ObjectID) Pack { return Pack{ID: id} }, func(p Pack) base.ObjectID { return p.ID }, ids)
	if err != nil {
		return nil, err
	}
	return absent(ctx, k.ledger, blobTable, func(id base.ObjectID) Blob { return Blob{ID: id} }, func(b Blob) base.ObjectID { return b.ID }, ids)
}

// absent merges ids with a table that is in order of ID, and returns those that have no row.
func absent[R any](ctx context.Context, l Ledger, t table[R], like func(base.ObjectID) R, idOf func(R) base.ObjectID, ids []base.ObjectID) (missing []base.ObjectID, _ error) {
	if len(ids) == 0 {
		return nil, nil
	}
	span := kv.Span{Start: t.key(like(ids[0])), End: kv.Successor(t.key(like(ids[len(ids)-1])))}
	err := scanSpan(ctx, l, t, span, func(row R) error {
		for id := idOf(row); len(ids) > 0 && ids[0].Compare(id) <= 0; ids = ids[1:] {
			if ids[0] != id {
				missing = append(missing, ids[0])
			}
		}
		return nil
	})
	return append(missing, ids...), err
}
