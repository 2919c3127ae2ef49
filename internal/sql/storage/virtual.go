package storage

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/zone"
	"github.com/varvedb/varve/internal/txn"
)

// Generated implements plan.Generator. Whatever reads or writes the column reports why it cannot be bound.
func (t *Table) Generated(ctx *sql.Context, ordinal int) expr.Expr {
	bound, err := t.layout.rules(ctx)
	if err != nil || t.isStale() {
		return nil
	} else if bound.local[ordinal] && (!bound.forIndex[ordinal] || zone.Of(ctx) != nil) {
		return nil // it was computed in UTC or in its writer's zone, and the query is computed in the session's
	} else if bound.mixes[ordinal] {
		return nil // an earlier build or a lenient write may have kept a value that a query would not compute: see expr.Recheck
	} else if l := t.layout; l.isUnconfirmed() && (l.mayHaveChanged(bound, ordinal) || !l.schema[ordinal].Virtual && l.respelled(bound, ordinal) != nil) {
		return nil // and so may the previous release
	} else if expr.DiffersFromQuery(ctx, bound.generated[ordinal], t.RulesOf(ordinal)) {
		return nil
	}
	return bound.generated[ordinal]
}

// RulesOf implements plan.Generator.
func (t *Table) RulesOf(ordinal int) expr.Rules { return RulesOf(t.Table.Columns[ordinal].QueryRules) }

// Unkeyed implements plan.Generator.
func (t *Table) Unkeyed(ctx *sql.Context) []int {
	if !t.layout.indexVirtual || zone.Of(ctx) == nil {
		return nil
	}
	bound, err := t.layout.rules(ctx)
	if err != nil {
		return t.layout.virtualColumns
	}
	return bound.unkeyed
}

// virtualRecipe is the least work that gives some virtual columns.
type virtualRecipe struct {
	decoder *value.Decoder // of whole rows, with only the stored columns that those read
	compute []int          // each after those that it reads
}

func (l *layout) recipeFor(ctx *sql.Context, columns []plan.ScanColumn) (*virtualRecipe, error) {
	bound, err := l.rules(ctx)
	if err != nil {
		return nil, err
	}
	recipe, stored, seen := &virtualRecipe{}, slices.Repeat([]int{value.Skip}, len(l.schema)), make([]bool, len(l.schema))
	var need func(ordinal int)
	need = func(ordinal int) {
		if !l.schema[ordinal].Virtual {
			stored[ordinal] = ordinal
		} else if !seen[ordinal] {
			seen[ordinal] = true
			for _, read := range ordinalsReadBy(bound.generated[ordinal]) {
				need(read)
			}
			recipe.compute = append(recipe.compute, ordinal)
		}
	}
	for _, c := range columns {
		need(c.Ordinal)
	}
	recipe.decoder = value.NewDecoder(l.format, stored)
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
	whole, err := l.decode(env.Ctx, recipe.decoder, stored, tx)
	if err != nil {
		return err
	}
	if z := l.zone(env.Ctx); z != nil {
		show(z, l.schema, whole)
	}
	_, err = l.generateIn(env, whole, recipe.compute, 0) // it was for the write to refuse a misfit
	for _, c := range r.virtual {
		env.Columns[c.ID] = whole[c.Ordinal]
	}
	return err
}
