package mend

import (
	"cmp"
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/document"
	"github.com/varvedb/varve/internal/sql/row"
)

// documentText is text that is about to be read as JSON. Left to go-mysql-server,
// every number in it would become a float, and a 64-bit id another id.
type documentText struct{ sql.Expression }

func (d *documentText) Children() []sql.Expression { return []sql.Expression{d.Expression} }

func (d *documentText) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &documentText{children[0]}, nil
}

func (d *documentText) Eval(ctx *sql.Context, r sql.Row) (any, error) {
	v, err := d.Expression.Eval(ctx, r)
	if err != nil {
		return nil, err
	}
	return row.KeepIntegers(v), nil
}

// keepIntegers has e read its first argument exactly. It returns nil if it does already.
func keepIntegers(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	if text := e.Children()[0]; mayLoseDigits(ctx, text) {
		return e.WithChildren(ctx, &documentText{text})
	}
	return nil, nil
}

func mayLoseDigits(ctx *sql.Context, e sql.Expression) bool {
	switch e := e.(type) {
	case *documentText:
		return false
	case *expression.Literal:
		_, parsed := row.KeepIntegers(e.Value()).(types.JSONDocument)
		return parsed && types.IsText(e.Type(ctx))
	}
	t := e.Type(ctx)
	return types.IsText(t) || types.IsDeferredType(t)
}

// asDocument takes any value for a document. A string is not parsed.
func asDocument(ctx context.Context, v any) (any, error) {
	v, err := sql.UnwrapAny(ctx, v)
	if doc, ok := v.(sql.JSONWrapper); ok && err == nil {
		return doc.ToInterface(ctx)
	}
	return v, err
}

// documentKey stands for a value that is compared with a document. go-mysql-server
// would compare numbers as floats, and hash documents by their text.
type documentKey struct{ sql.Expression }

func (*documentKey) Type(*sql.Context) sql.Type   { return types.LongBlob }
func (k *documentKey) Children() []sql.Expression { return []sql.Expression{k.Expression} }

func (*documentKey) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &documentKey{children[0]}, nil
}

func (k *documentKey) Eval(ctx *sql.Context, r sql.Row) (any, error) {
	v, err := k.Expression.Eval(ctx, r)
	if err != nil || v == nil {
		return nil, err
	}
	v, err = asDocument(ctx, v)
	return document.AppendKey(nil, v), err
}

// Comparable returns what to sort or group by in place of e.
func Comparable(ctx *sql.Context, e sql.Expression) sql.Expression {
	if types.IsJSON(e.Type(ctx)) {
		return &documentKey{e}
	}
	return e
}

func comparableOrder(ctx *sql.Context, conditions sql.SortConditions) sql.SortConditions {
	conditions = slices.Clone(conditions)
	for i, c := range conditions {
		conditions[i].Expr = Comparable(ctx, c.Expr)
	}
	return conditions
}

// keyDocuments replaces the operands of a comparison, or parts of them if they
// are tuples, where one is a document. It reports whether any was.
func keyDocuments(ctx *sql.Context, operands []sql.Expression) (keyed bool) {
	if first, ok := operands[0].(expression.Tuple); ok {
		return keyTuples(ctx, operands, len(first))
	}
	has := func(is func(sql.Type) bool) bool {
		return slices.ContainsFunc(operands, func(e sql.Expression) bool { return is(e.Type(ctx)) })
	}
	if !has(types.IsJSON) || has(types.IsTime) || has(types.IsTimespan) || has(types.IsTuple) {
		return false
	}
	for i, e := range operands {
		operands[i] = &documentKey{asTextOrNumber(ctx, e)}
	}
	return true
}

func keyTuples(ctx *sql.Context, operands []sql.Expression, width int) (keyed bool) {
	for _, e := range operands {
		if tuple, ok := e.(expression.Tuple); !ok || len(tuple) != width {
			return false
		}
	}
	parts := make([]sql.Expression, len(operands))
	for column := range width {
		for i, e := range operands {
			parts[i] = e.Children()[column]
		}
		if keyDocuments(ctx, parts) {
			for i, e := range operands {
				tuple := slices.Clone(e.(expression.Tuple))
				tuple[column], operands[i], keyed = parts[i], tuple, true
			}
		}
	}
	return keyed
}

// withDocumentKeys is for CASE document WHEN.
func withDocumentKeys(ctx *sql.Context, c *expression.Case) *expression.Case {
	branches := slices.Clone(c.Branches)
	for i, b := range branches {
		branches[i].Cond = &documentKey{asTextOrNumber(ctx, b.Cond)}
	}
	return expression.NewCase(&documentKey{c.Expr}, branches, c.Else)
}

// sortDocuments returns nil unless n sorts by a document.
func sortDocuments(ctx *sql.Context, node sql.Node) (sql.Node, error) {
	n, ok := node.(sql.Expressioner)
	if _, isCase := node.(*plan.CaseStatement); !ok || isCase {
		return nil, nil
	}
	keys := slices.Clone(n.Expressions())
	if !slices.ContainsFunc(keys, func(e sql.Expression) bool { return types.IsJSON(e.Type(ctx)) }) {
		return nil, nil
	}
	for i, e := range keys {
		keys[i] = Comparable(ctx, e)
	}
	return n.WithExpressions(ctx, keys...)
}

// exactJSON is the type to compare documents in, where they are still wanted afterwards.
type exactJSON struct{ types.JsonType }

func (t exactJSON) Compare(ctx context.Context, a, b any) (int, error) {
	if a == nil || b == nil {
		return t.JsonType.Compare(ctx, a, b)
	}
	a, errA := asDocument(ctx, a)
	b, errB := asDocument(ctx, b)
	return document.Compare(a, b), cmp.Or(errA, errB)
}

// mendExtremeDocument is for MIN and MAX.
func mendExtremeDocument(ctx *sql.Context, a sql.Aggregation) sql.Expression {
	if of := a.Children()[0]; types.IsJSON(of.Type(ctx)) {
		if exact, err := a.WithChildren(ctx, &converted{of, exactJSON{}}); err == nil {
			return (&aggregate{exact.(sql.Aggregation), types.JSON, nil}).WithId(a.Id())
		}
	}
	return nil
}
