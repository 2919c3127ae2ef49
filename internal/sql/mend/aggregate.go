package mend

import (
	"math/big"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// quotientDigits is how many more fractional digits a mean has than its terms.
const quotientDigits = 4

// aggregate is one of go-mysql-server's, with another type and perhaps another way to compute it.
type aggregate struct {
	sql.Aggregation
	result sql.Type
	buffer func(*sql.Context, *aggregate) sql.AggregationBuffer // nil to keep the library's
}

// mendAggregate keeps SUM and AVG exact, where go-mysql-server's are always DOUBLE,
// and keeps the variance of integers from being rounded to an integer.
func mendAggregate(ctx *sql.Context, a sql.Aggregation) sql.Expression {
	switch a.(type) {
	case *aggregation.Sum:
		return mendTotal(ctx, a, 0)
	case *aggregation.Avg:
		return mendTotal(ctx, a, quotientDigits)
	case *aggregation.BitAnd, *aggregation.BitOr, *aggregation.BitXor:
		mended, _ := mapChildren(ctx, a, 0, asBits)
		return mended
	case *aggregation.JSONObjectAgg:
		mended, _ := mendPairs(ctx, a)
		return mended
	case *aggregation.Min, *aggregation.Max:
		return mendExtremeDocument(ctx, a)
	case *aggregation.StdDevPop, *aggregation.StdDevSamp, *aggregation.VarPop, *aggregation.VarSamp:
		return inFloats(ctx, a)
	}
	return nil
}

func mendTotal(ctx *sql.Context, a sql.Aggregation, moreDigits int) sql.Expression {
	if numeric, _ := mapChildren(ctx, a, 0, asTerm); numeric != nil {
		a = numeric.(sql.Aggregation)
	}
	if t := a.Children()[0].Type(ctx); isExact(t) {
		return &aggregate{a, decimalType(scaleOf(t) + moreDigits), newTotal}
	}
	return inFloats(ctx, a)
}

// asTerm leaves strings to asFloat.
func asTerm(ctx *sql.Context, e sql.Expression) sql.Expression {
	if t := e.Type(ctx); types.IsText(t) || types.IsJSON(t) {
		return e
	}
	return asNumeric(ctx, e)
}

func asBits(ctx *sql.Context, e sql.Expression) sql.Expression {
	if t := e.Type(ctx); types.IsInteger(t) || t == types.Null {
		return e
	}
	return reading(e, types.Uint64, func(a *arguments) any {
		if _, isBytes := a.values[0].([]byte); isBytes && !IsHexadecimal(a.operands[0]) {
			a.check(sqlerr.Unsupported.New("BIT_AND, BIT_OR and BIT_XOR are not supported on binary strings"))
		}
		return a.bits(0)
	})
}

func inFloats(ctx *sql.Context, a sql.Aggregation) sql.Expression {
	mended := &aggregate{a, types.Float64, nil}
	if converted, _ := mapChildren(ctx, mended, 0, asFloat); converted != nil {
		return converted
	}
	return mended
}

// nullIfEmpty is JSON_ARRAYAGG, which of no rows is not an empty array.
type nullIfEmpty struct{ sql.AggregationBuffer }

func newArrayBuffer(ctx *sql.Context, a *aggregate) sql.AggregationBuffer {
	buffer, _ := a.Aggregation.NewBuffer(ctx) // it cannot fail
	return nullIfEmpty{buffer}
}

func (b nullIfEmpty) Eval(ctx *sql.Context) (any, error) {
	v, err := b.AggregationBuffer.Eval(ctx)
	doc, _ := v.(types.JSONDocument)
	if array, ok := doc.Val.([]any); ok && len(array) == 0 {
		return nil, err
	}
	return v, err
}

func (a *aggregate) Type(*sql.Context) sql.Type { return a.result }
func (*aggregate) IsNullable(*sql.Context) bool { return true }

// Unmended returns the aggregate of go-mysql-server's that e stands for, or else e.
func Unmended(e sql.Expression) sql.Expression {
	if a, ok := e.(*aggregate); ok {
		return a.Aggregation
	}
	return e
}

func (a *aggregate) NewBuffer(ctx *sql.Context) (sql.AggregationBuffer, error) {
	if a.buffer == nil {
		return a.Aggregation.NewBuffer(ctx)
	}
	return a.buffer(ctx, a), nil
}

func (a *aggregate) with(e sql.Expression) *aggregate {
	return &aggregate{e.(sql.Aggregation), a.result, a.buffer}
}

func (a *aggregate) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	e, err := a.Aggregation.WithChildren(ctx, children...)
	if err != nil {
		return nil, err
	}
	return a.with(e).WithId(a.Id()), nil
}

func (a *aggregate) WithId(id sql.ColumnId) sql.IdExpression { return a.with(a.Aggregation.WithId(id)) }

func (a *aggregate) WithWindow(ctx *sql.Context, window *sql.WindowDefinition) sql.WindowAdaptableExpression {
	return a.with(a.Aggregation.WithWindow(ctx, window))
}

// total is the SUM or the AVG of exact numbers.
type total struct {
	of    *aggregate
	term  sql.Expression
	seen  keySet // nil unless DISTINCT
	sum   apd.Decimal
	count int64
}

func newTotal(_ *sql.Context, a *aggregate) sql.AggregationBuffer {
	t := &total{of: a, term: a.Children()[0]}
	if distinct, ok := t.term.(*expression.DistinctExpression); ok {
		t.term, t.seen = distinct.Child, keySet{}
	}
	return t
}

func (t *total) Update(ctx *sql.Context, row sql.Row) error {
	v, err := evalUnrounded(ctx, t.term, row)
	if err != nil || v == nil {
		return err
	}
	if t.seen != nil {
		if key, err := appendKey(ctx, nil, t.term.Type(ctx), v); err != nil || !t.seen.add(key) {
			return err
		}
	}
	term, err := types.InternalDecimalType.ConvertToDecimal(v)
	if err == nil {
		t.count++
		_, err = apd.BaseContext.Add(&t.sum, &t.sum, term)
	}
	return err
}

func (t *total) Eval(ctx *sql.Context) (any, error) {
	if t.count == 0 {
		return nil, nil
	}
	if _, isMean := t.of.Aggregation.(*aggregation.Avg); isMean {
		mean := ratOf(&t.sum)
		return decimalOf(mean.Quo(mean, big.NewRat(t.count, 1)), scaleOf(t.of.result)), nil
	} else if scale := scaleOf(t.of.result); int(-t.sum.Exponent) > scale && hasQuotient(ctx, t.term) {
		return decimalOf(ratOf(&t.sum), scale), nil
	}
	return new(apd.Decimal).Set(&t.sum), nil
}

func (*total) Dispose(*sql.Context) {}
