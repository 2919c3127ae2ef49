package mend

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// ordering compares what sortKeys returns, or the first few of them. It keeps its first error.
type ordering struct {
	ctx        *sql.Context
	conditions sql.SortConditions
	types      []sql.Type
	err        error
}

func newOrdering(ctx *sql.Context, conditions sql.SortConditions) *ordering {
	o := &ordering{ctx: ctx, conditions: conditions}
	for _, c := range conditions {
		t := Padded(c.Expr.Type(ctx))
		if types.IsJSON(t) {
			t = exactJSON{}
		}
		o.types = append(o.types, t)
	}
	return o
}

func sortKeys(ctx *sql.Context, conditions sql.SortConditions, row sql.Row) (keys sql.Row, err error) {
	keys = make(sql.Row, len(conditions))
	for i := 0; i < len(keys) && err == nil; i++ {
		keys[i], err = conditions[i].Expr.Eval(ctx, row)
	}
	return keys, err
}

func (o *ordering) compare(a, b sql.Row) (order int) {
	for i := 0; i < len(a) && order == 0 && o.err == nil; i++ {
		switch {
		case a[i] == nil && b[i] == nil:
		case a[i] == nil:
			order = -1
		case b[i] == nil:
			order = 1
		default:
			order, o.err = o.types[i].Compare(o.ctx, a[i], b[i])
		}
		if o.conditions[i].Order == sql.Descending {
			order = -order
		}
	}
	return order
}
