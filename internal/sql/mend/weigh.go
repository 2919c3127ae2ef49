package mend

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/sortkey"
)

// weighPadded returns the keys of operands that are all text or NULL, if they compare
// in a collation that pads. Otherwise it returns nil.
func weighPadded(ctx *sql.Context, operands []sql.Expression) []sql.Expression {
	if common := commonOfTexts(ctx, operands); sortkey.Pads(common) {
		return weigh(operands, common)
	}
	return nil
}

func commonOfTexts(ctx *sql.Context, operands []sql.Expression) sql.Type {
	if slices.ContainsFunc(operands, func(e sql.Expression) bool { return !types.IsTextOnly(e.Type(ctx)) && e.Type(ctx) != types.Null }) {
		return nil
	}
	return textAmong(ctx, operands)
}

func weigh(operands []sql.Expression, common sql.Type) (keys []sql.Expression) {
	for _, e := range operands {
		keys = append(keys, &weighed{e, common})
	}
	return keys
}

// commonOfRows returns the types in which the text in rows compares, with nil for
// their other values. It returns nil if there is no such text.
func commonOfRows(ctx *sql.Context, rows []sql.Expression) sql.Type {
	width := types.NumColumns(rows[0].Type(ctx))
	if slices.ContainsFunc(rows, func(e sql.Expression) bool { return types.NumColumns(e.Type(ctx)) != width }) {
		return nil
	} else if !types.IsTuple(rows[0].Type(ctx)) {
		return commonOfTexts(ctx, rows)
	}
	common, found := make(types.TupleType, width), false
	for i := range common {
		column := make([]sql.Expression, len(rows))
		for j, row := range rows {
			column[j] = element(ctx, row, i)
		}
		common[i] = commonOfRows(ctx, column)
		found = found || common[i] != nil
	}
	if !found {
		return nil
	}
	return common
}

// weighRows replaces the text in rows by its keys, in every collation: go-mysql-server
// would compare it in none. It returns nil if there is no such text.
func weighRows(ctx *sql.Context, rows []sql.Expression) []sql.Expression {
	common, ok := commonOfRows(ctx, rows).(types.TupleType)
	if !ok {
		return nil
	}
	rows = weigh(rows, common)
	for j, row := range rows {
		if tuple, ok := row.Children()[0].(expression.Tuple); ok { // which is to stay one
			tuple = slices.Clone(tuple)
			for i, t := range common {
				if t != nil {
					tuple[i] = &weighed{tuple[i], t}
				}
			}
			rows[j] = tuple
		}
	}
	return rows
}

// element returns one of a row's values, or for a subquery a column of that type.
func element(ctx *sql.Context, row sql.Expression, i int) sql.Expression {
	if tuple, ok := row.(expression.Tuple); ok {
		return tuple[i]
	}
	return expression.NewGetField(i, row.Type(ctx).(types.TupleType)[i], "", true)
}

// weighed is the key of a string, which compares and hashes as the string should.
// If in is a tuple, it is a row with keys for the values that have a type there.
type weighed struct {
	sql.Expression
	in sql.Type
}

func (w *weighed) Children() []sql.Expression { return []sql.Expression{w.Expression} }

func (w *weighed) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &weighed{children[0], w.in}, nil
}

func (w *weighed) Type(ctx *sql.Context) sql.Type { return typeOfKey(w.in, w.Expression.Type(ctx)) }

func typeOfKey(in, own sql.Type) sql.Type {
	row, ok := in.(types.TupleType)
	if in == nil {
		return own
	} else if !ok {
		return types.LongBlob
	}
	keys := make(types.TupleType, len(row))
	for i, t := range row {
		keys[i] = typeOfKey(t, own.(types.TupleType)[i])
	}
	return keys
}

func (w *weighed) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	v, err := w.Expression.Eval(ctx, row)
	if err != nil {
		return nil, err
	}
	return keyOf(ctx, w.in, v)
}

func keyOf(ctx *sql.Context, t sql.Type, v any) (_ any, err error) {
	if t == nil || v == nil {
		return v, nil
	}
	row, ok := t.(types.TupleType)
	if !ok {
		return appendKey(ctx, nil, t, v)
	}
	values := slices.Clone(v.([]any))
	for i := 0; i < len(values) && err == nil; i++ {
		values[i], err = keyOf(ctx, row[i], values[i])
	}
	return values, err
}
