package storage

import (
	"github.com/cockroachdb/apd/v3"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/txn"
)

// A reply does not wait for the commits that changed a number, if it would be the same after any of them: see txn/extremes.go.

// guarded returns the columns that a read by the primary key uses only for guards, if the transaction can gain by that.
func (r *reader) guarded(tx *txn.Txn) (parts txn.Parts) {
	if len(r.scan.Guards) == 0 || !tx.ShowsParts() || r.virtual != nil || !r.paths[0].index.isPrimary() {
		return 0
	}
	for _, g := range r.scan.Guards {
		parts |= txn.Part(g.Ordinal)
	}
	return parts &^ txn.LastPart
}

// readGuarded is the end of readPoint. It has the reply wait for each guard that might have had another answer.
func (r *reader) readGuarded(env *expr.Env, tx *txn.Txn, key []byte, yield func() error) error {
	access := r.access
	access.Unused |= r.guarded(tx)
	value, err := tx.Get(env.Ctx, key, access)
	if err != nil || !value.Exists() {
		return err
	}
	l := r.table.layout
	for _, g := range r.scan.Guards {
		meter := l.format.Gauge(g.Ordinal)
		holdsAt := func(units int64) (_ bool, err error) {
			boxed, _, err := l.schema[g.Ordinal].Type.Convert(env.Ctx, apd.New(units, meter.Exponent()))
			env.Columns[g.ID] = row.Unbox(boxed)
			if err != nil {
				return false, err
			}
			return expr.Holds(env, g.Condition)
		}
		tx.UseUnlessSteady(key, txn.Part(g.Ordinal), meter, func(least, most int64) bool {
			low, lowErr := holdsAt(least)
			high, highErr := holdsAt(most)
			return low == high && lowErr == nil && highErr == nil
		})
	}
	return r.emit(env, tx, &r.paths[0], key, value, yield)
}

// TakesFrom implements plan.Writer.
func (w *tableWriter) TakesFrom(key []byte, ordinal int, amount int64) {
	w.tx.UseUnlessSteady(key, txn.Part(ordinal), w.format.Gauge(ordinal), func(least, _ int64) bool { return least > amount })
}
