package storage

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/txn"
)

// A reply does not wait for the commits that changed a number which it only copies: see txn/copied.go.

func (l *layout) place() txn.Place { return txn.Place(l.primary.def.ID) }

// getRow reads a row by its own key, for readPoint.
func (r *reader) getRow(ctx *sql.Context, tx *txn.Txn, key []byte) (kv.Value, error) {
	into, _ := r.scan.Copies.Into.(*Table)
	if into == nil || into.db != r.table.db || r.virtual != nil {
		return tx.Get(ctx, key, r.access)
	}
	bound, err := into.layout.rules(ctx)
	if err != nil {
		return nil, err
	}
	copied, checked := txn.Parts(0), txn.LastPart
	for _, c := range r.scan.Copies.Columns {
		copied |= txn.Part(c.From)
		if bound.constrained&txn.Part(c.To) != 0 {
			checked |= txn.Part(c.From)
		}
	}
	return tx.GetToCopy(ctx, key, r.access, copied&^checked, into.layout.place())
}

// useCopiesInParent precedes the search for a parent, which tells of a copy by finding it. None is in a unique key.
func (w *tableWriter) useCopiesInParent(ref *reference) {
	isKey := func(ix *plan.Index) bool { return ix.Unique && slices.Equal(ix.Parts, ref.theirs) }
	if ref.other != nil && !slices.ContainsFunc(ref.other.Schema().Indexes, isKey) {
		w.tx.UseCopies(ref.other.layout.place())
	}
}
