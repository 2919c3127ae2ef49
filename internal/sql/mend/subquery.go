package mend

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/sortkey"
)

// mendInSubquery takes over in two cases. If the sides are not alike, go-mysql-server
// rounds the left to the type of the right. And the join that it makes of NOT IN
// forgets that a NULL on either side makes the answer unknown.
func mendInSubquery(ctx *sql.Context, in *plan.InSubquery, negated bool) sql.Expression {
	left := in.LeftChild
	subquery, ok := in.RightChild.(*plan.Subquery)
	if !ok || types.IsTuple(left.Type(ctx)) || len(subquery.Query.Schema(ctx)) != 1 {
		return nil
	}
	column := subquery.Query.Schema(ctx)[0]
	l, r := left.Type(ctx), column.Type
	common := keyType(ctx, left, expression.NewGetField(0, r, "", true))
	if common == nil || alike(l, r, common) && !(negated && (left.IsNullable(ctx) || column.Nullable)) {
		return nil
	}
	return &inSubquery{left: left, subquery: subquery, common: common}
}

// collateInSubquery is for what the planner has not made a join of. go-mysql-server would
// hash trailing spaces, and the text in a row in no collation at all.
func collateInSubquery(ctx *sql.Context, in *plan.InSubquery) sql.Expression {
	subquery, ok := in.RightChild.(*plan.Subquery)
	if !ok {
		return nil
	}
	if !types.IsTuple(in.LeftChild.Type(ctx)) {
		if common := commonOfTexts(ctx, []sql.Expression{in.LeftChild, expression.NewGetField(0, subquery.Type(ctx), "", true)}); sortkey.Pads(common) {
			return &inSubquery{left: in.LeftChild, subquery: subquery, common: common}
		}
	} else if commonOfRows(ctx, in.Children()) != nil {
		return &rowInSubquery{inSubquery: inSubquery{left: in.LeftChild, subquery: subquery}}
	}
	return nil
}

// mendExists keeps the planner from making a join of a subquery that aggregates
// with no GROUP BY. That has a row even if nothing matches.
func mendExists(e *plan.ExistsSubquery) sql.Expression {
	for n := e.Query.Query; len(n.Children()) == 1; n = n.Children()[0] {
		if group, ok := n.(*plan.GroupBy); ok && len(group.GroupByExprs) == 0 {
			return &converted{e, types.Boolean}
		}
	}
	return nil
}

func alike(l, r, common sql.Type) bool {
	if text, ok := common.(sql.StringType); ok {
		return r.(sql.StringType).Collation() == text.Collation()
	}
	return l.Equals(r) && !types.IsJSON(l) || types.IsInteger(common)
}

// inSubquery is IN (SELECT one column).
type inSubquery struct {
	left     sql.Expression
	subquery *plan.Subquery
	common   sql.Type

	keys    map[string]struct{} // kept if the subquery's rows are the same each time
	hasNull bool
}

func (in *inSubquery) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	v, err := in.left.Eval(ctx, row)
	if err == nil && (in.keys == nil || !in.subquery.CanCacheResults()) {
		err = in.load(ctx, row)
	}
	if err != nil || len(in.keys) == 0 && !in.hasNull {
		return false, err
	} else if v == nil {
		return nil, nil
	}
	key, err := appendKey(ctx, nil, in.common, v)
	if _, found := in.keys[string(key)]; found || !in.hasNull {
		return found, err
	}
	return nil, err
}

func (in *inSubquery) load(ctx *sql.Context, row sql.Row) error {
	values, err := in.subquery.EvalMultiple(ctx, row)
	if err != nil {
		return err
	}
	keys, hasNull := make(map[string]struct{}, len(values)), false
	for _, v := range values {
		key, err := appendKey(ctx, nil, in.common, v)
		if err != nil {
			return err
		}
		keys[string(key)], hasNull = struct{}{}, hasNull || v == nil
	}
	in.keys, in.hasNull = keys, hasNull
	return nil
}

func (in *inSubquery) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	subquery, ok := children[1].(*plan.Subquery)
	if !ok {
		return nil, expression.ErrUnsupportedInOperand.New(children[1])
	}
	return &inSubquery{left: children[0], subquery: subquery, common: in.common}, nil
}

func (in *inSubquery) Dispose(ctx *sql.Context) {
	in.keys = nil
	in.subquery.Dispose(ctx)
}

func (in *inSubquery) Children() []sql.Expression { return []sql.Expression{in.left, in.subquery} }
func (in *inSubquery) Resolved() bool             { return in.left.Resolved() && in.subquery.Resolved() }
func (in *inSubquery) String() string             { return fmt.Sprintf("(%s IN %s)", in.left, in.subquery) }
func (*inSubquery) Type(*sql.Context) sql.Type    { return types.Boolean }
func (*inSubquery) IsNullable(*sql.Context) bool  { return true }

// rowInSubquery is (a, b) IN (SELECT two columns).
type rowInSubquery struct {
	inSubquery
	whole        keySet     // the rows without a NULL
	all, partial [][]string // the keys of each row, and of those with a NULL, for which it is ""
}

func (in *rowInSubquery) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	e, err := in.inSubquery.WithChildren(ctx, children...)
	if err != nil {
		return nil, err
	}
	return &rowInSubquery{inSubquery: *e.(*inSubquery)}, nil
}

func (in *rowInSubquery) Dispose(ctx *sql.Context) {
	in.whole, in.all, in.partial = nil, nil, nil
	in.subquery.Dispose(ctx)
}

func (in *rowInSubquery) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	v, err := in.left.Eval(ctx, row)
	if err == nil && (in.whole == nil || !in.subquery.CanCacheResults()) {
		err = in.load(ctx, row)
	}
	if err != nil {
		return nil, err
	}
	keys, err := in.keysOf(ctx, v)
	candidates := in.partial
	if slices.Contains(keys, "") {
		candidates = in.all
	} else if _, found := in.whole[strings.Join(keys, "")]; found {
		return true, err
	}
	mayEqual := func(a, b string) bool { return a == b || a == "" || b == "" }
	if slices.ContainsFunc(candidates, func(other []string) bool { return slices.EqualFunc(keys, other, mayEqual) }) {
		return nil, err
	}
	return false, err
}

func (in *rowInSubquery) load(ctx *sql.Context, row sql.Row) error {
	common := make(types.TupleType, types.NumColumns(in.left.Type(ctx)))
	for i := range common {
		l, r := element(ctx, in.left, i), element(ctx, in.subquery, i)
		if common[i] = keyType(ctx, l, r); l.Type(ctx) == types.Null || r.Type(ctx) == types.Null {
			common[i] = types.LongBlob
		} else if common[i] == nil {
			return sql.ErrUnsupportedFeature.New(fmt.Sprintf("a row in IN (SELECT ...) that compares %s with %s", l.Type(ctx), r.Type(ctx)))
		}
	}
	rows, err := in.subquery.EvalMultiple(ctx, row)
	in.common, in.whole, in.all, in.partial = common, keySet{}, nil, nil
	for i := 0; i < len(rows) && err == nil; i++ {
		var keys []string
		if keys, err = in.keysOf(ctx, rows[i]); slices.Contains(keys, "") {
			in.partial = append(in.partial, keys)
		} else {
			in.whole[strings.Join(keys, "")] = struct{}{}
		}
		in.all = append(in.all, keys)
	}
	return err
}

func (in *rowInSubquery) keysOf(ctx *sql.Context, row any) ([]string, error) {
	weighed, err := keyOf(ctx, in.common, row)
	values, _ := weighed.([]any)
	keys := make([]string, types.NumColumns(in.common))
	for i, v := range values {
		key, _ := v.([]byte)
		keys[i] = string(key)
	}
	return keys, err
}
