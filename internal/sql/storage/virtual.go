package storage

import (
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/kv"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/txn"
)

// generatedExprs returns, by ordinal, the expressions of the generated columns, and nil for
// the others. In them the table's column i has the ColumnID i+1.
func (l *layout) generatedExprs(ctx *sql.Context) ([]expr.Expr, error) {
	if bound := l.generated.Load(); bound != nil {
		return *bound, nil
	}
	bound := make([]expr.Expr, len(l.def.Columns))
	for i, c := range l.def.Columns {
		if c.Generated == "" {
			continue
		}
		e, err := tableExpression(ctx, l.planned, c.Generated)
		if err != nil {
			return nil, err
		}
		bound[i] = e
	}
	l.generated.Store(&bound)
	return bound, nil
}

// generateColumns computes, in place and in the given order, some generated columns of a whole
// row. A value that does not fit its column becomes the nearest that does: it was for the write to refuse it.
func (l *layout) generateColumns(ctx *sql.Context, r sql.Row, ordinals []int) error {
	bound, err := l.generatedExprs(ctx)
	if err != nil {
		return err
	}
	env := &expr.Env{Ctx: ctx, Columns: slices.Concat(sql.Row{nil}, r)}
	for _, i := range ordinals {
		v, err := bound[i].Eval(env)
		if err != nil {
			return err
		}
		v, err = expr.Store(env, v, bound[i].Type(), l.schema[i].Type)
		if _, misfit := errors.AsType[*expr.Misfit](err); err != nil && !misfit {
			return err
		}
		r[i], _ = l.bounds[i].apply(v)
		env.Columns[i+1] = r[i]
	}
	return nil
}

// virtualRecipe is the least work that gives some virtual columns.
type virtualRecipe struct {
	decoder *row.Decoder // of whole rows, with only the stored columns that those read
	compute []int        // each after those that it reads
}

func (l *layout) recipeFor(ctx *sql.Context, columns []plan.ScanColumn) (*virtualRecipe, error) {
	bound, err := l.generatedExprs(ctx)
	if err != nil {
		return nil, err
	}
	recipe, stored, seen := &virtualRecipe{}, slices.Repeat([]int{row.Skip}, len(bound)), make([]bool, len(bound))
	var need func(ordinal int)
	need = func(ordinal int) {
		if !l.schema[ordinal].Virtual {
			stored[ordinal] = ordinal
		} else if !seen[ordinal] {
			seen[ordinal] = true
			for _, id := range plan.Reads(bound[ordinal]).IDs() {
				need(int(id) - 1)
			}
			recipe.compute = append(recipe.compute, ordinal)
		}
	}
	for _, c := range columns {
		need(c.Ordinal)
	}
	recipe.decoder = l.format.Decoder(stored)
	return recipe, nil
}

func (r *reader) computeVirtual(env *expr.Env, tx *txn.Txn, stored kv.Value) (err error) {
	l, recipe := r.table.layout, r.recipe.Load()
	if recipe == nil {
		recipe, err = l.recipeFor(env.Ctx, r.virtual)
		if err != nil {
			return err
		}
		r.recipe.Store(recipe)
	}
	whole, err := decode(env.Ctx, recipe.decoder, stored, tx)
	if err != nil {
		return err
	}
	if z := l.zone(env.Ctx); z != nil {
		show(z, l.schema, whole)
	}
	err = l.generateColumns(env.Ctx, whole, recipe.compute)
	for _, c := range r.virtual {
		env.Columns[c.ID] = whole[c.Ordinal]
	}
	return err
}

// TEMPORARY: this becomes bind.TableExpression.
func tableExpression(*sql.Context, *plan.Schema, string) (expr.Expr, error) { panic("todo") }
