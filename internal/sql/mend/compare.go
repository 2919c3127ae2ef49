package mend

import (
	"fmt"
	"math/big"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/timespan"
	"github.com/varvedb/varve/internal/sql/zone"
)

func mendComparison(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	operands := e.Children()
	_, equality := e.(*expression.Equals)
	if equality && plainEquality(ctx, operands[0], operands[1]) {
		return nil, nil
	}
	if operands = unify(ctx, operands, !equality); operands == nil {
		return nil, nil
	}
	return e.WithChildren(ctx, operands...)
}

// mendNullSafeEquals also hides a <=> between columns. A join that sees one lets
// NULL match NULL in its other equalities too.
func mendNullSafeEquals(ctx *sql.Context, e *expression.NullSafeEquals) sql.Expression {
	if operands := unify(ctx, e.Children(), false); operands != nil {
		e = expression.NewNullSafeEquals(operands[0], operands[1])
	}
	if isConstant(e.Left()) || isConstant(e.Right()) {
		return e
	}
	return &converted{e, types.Boolean}
}

// plainEquality spares the commonest conditions, which are right as they are.
func plainEquality(ctx *sql.Context, left, right sql.Expression) bool {
	l, r := left.Type(ctx), right.Type(ctx)
	if types.IsTextOnly(l) && types.IsTextOnly(r) {
		const ofLiteral = 4
		_, coercibility := sql.GetCoercibility(ctx, right)
		return coercibility == ofLiteral && isColumn(left)
	}
	return types.IsInteger(l) && types.IsInteger(r) && !isConstant(left) && (l != types.Uint64 && r != types.Uint64 || l == r)
}

func mendInList(ctx *sql.Context, in *expression.InTuple) sql.Expression {
	list, ok := in.Right().(expression.Tuple)
	if !ok {
		return nil
	}
	operands := unify(ctx, append([]sql.Expression{in.Left()}, list...), false)
	if operands == nil {
		return nil
	}
	return expression.NewInTuple(operands[0], expression.Tuple(operands[1:]))
}

// mendTextList is for a list that the planner has moved into a derived table, where the
// column has its own type again. Two types of text would be hashed in no collation.
func mendTextList(ctx *sql.Context, in *expression.HashInTuple) (sql.Expression, error) {
	own := in.Left().Type(ctx).(sql.StringType)
	listed, ok := in.Right().Children()[0].Type(ctx).(sql.StringType)
	if !ok || own.Equals(listed) || own.Collation() != listed.Collation() {
		return nil, nil
	}
	return expression.NewHashInTuple(ctx, &converted{in.Left(), listed}, in.Right())
}

// unify returns the operands of a comparison with one type, or nil to leave them as they are.
func unify(ctx *sql.Context, operands []sql.Expression, ordering bool) []sql.Expression {
	if isPadded(ctx, operands[0]) {
		return nil
	}
	operands = slices.Clone(operands)
	if keyDocuments(ctx, operands) || spellDates(ctx, operands) {
		return operands
	}
	spellMembers(ctx, operands, ordering)
	spellBytes(ctx, operands)
	spelled := spellSpans(ctx, operands)
	spelled = spellNumbers(ctx, operands) || spelled
	common := commonType(ctx, operands)
	if common == nil && spelled {
		return operands
	} else if common == nil {
		return nil
	}
	mayBeFractions := 0 // counting the column that they would be looked for in
	for _, e := range operands {
		if !isConstant(e) || !ordering && isFraction(e) {
			mayBeFractions++
		}
	}
	for i, e := range operands {
		operands[i] = convert(ctx, e, common, mayBeFractions > 1)
	}
	return operands
}

// commonType returns the type in which MySQL compares the operands, or nil if
// go-mysql-server needs no help.
func commonType(ctx *sql.Context, operands []sql.Expression) sql.Type {
	operands = slices.DeleteFunc(slices.Clone(operands), func(e sql.Expression) bool { return e.Type(ctx) == types.Null })
	all := func(is func(sql.Type) bool, literal func(any) bool) bool {
		return slices.ContainsFunc(operands, func(e sql.Expression) bool { return is(e.Type(ctx)) }) &&
			!slices.ContainsFunc(operands, func(e sql.Expression) bool {
				l, ok := e.(*expression.Literal)
				return !is(e.Type(ctx)) && !(ok && literal != nil && literal(l.Val))
			})
	}
	fits := func(t sql.Type) func(any) bool {
		return func(v any) bool {
			d := exactNumber(v)
			if d == nil {
				return false
			}
			n, inRange, err := t.Convert(ctx, d)
			return err == nil && inRange == sql.InRange && exactNumber(n).Cmp(d) == 0
		}
	}
	isNumber := func(v any) bool { return exactNumber(v) != nil }
	isTime := func(v any) bool { _, err := types.Time.ConvertToTimespan(v); return err == nil }
	switch {
	case !slices.ContainsFunc(operands, func(e sql.Expression) bool { _, ok := e.(*expression.Literal); return !ok }):
		return nil
	case all(types.IsTextOnly, nil):
		return commonText(ctx, operands)
	case all(timespan.Is, isTime):
		return types.Time
	case all(func(t sql.Type) bool { return types.IsInteger(t) && t != types.Uint64 }, fits(types.Int64)):
		return types.Int64
	case all(types.IsUnsigned, fits(types.Uint64)):
		return types.Uint64
	case all(isExact, isNumber):
		return types.InternalDecimalType
	case all(isNumeric, isNumber):
		return types.Float64
	}
	return nil
}

// commonCollation has the connection's give way in a tie. That is how a literal looks
// once it has passed through a derived table or a variable.
func commonCollation(ctx *sql.Context, operands []sql.Expression) (sql.CollationID, byte) {
	collation, coercibility := coercibilityOf(ctx, operands[0])
	for _, e := range operands[1:] {
		other, otherCoercibility := coercibilityOf(ctx, e)
		if coercibility == otherCoercibility && collation != other && collation == ctx.GetCollation() && !strings.HasSuffix(collation.Name(), "_bin") {
			collation = other
		}
		collation, coercibility = sql.ResolveCoercibility(collation, coercibility, other, otherCoercibility)
	}
	return collation, coercibility
}

// coercibilityOf knows that a subquery has the collation of its column.
func coercibilityOf(ctx *sql.Context, e sql.Expression) (sql.CollationID, byte) {
	const ofColumn = 2
	if _, ok := e.(*plan.Subquery); ok && types.IsTextOnly(e.Type(ctx)) {
		return e.Type(ctx).(sql.StringType).Collation(), ofColumn
	}
	return sql.GetCoercibility(ctx, e)
}

func commonText(ctx *sql.Context, operands []sql.Expression) sql.Type {
	collation, _ := commonCollation(ctx, operands)
	if collation == sql.Collation_binary || collation == sql.Collation_Unspecified {
		return nil
	}
	return types.CreateLongText(collation)
}

// exactNumber returns nil unless v is a number, or a string that is nothing but one.
func exactNumber(v any) *apd.Decimal {
	switch v := v.(type) {
	case string:
		if d, _, err := apd.NewFromString(v); err == nil && d.Form == apd.Finite && !strings.ContainsAny(v, "eE") {
			return d
		}
	case int8, int16, int32, int64, uint8, uint16, uint32, uint64, float64, *apd.Decimal:
		d, _ := types.InternalDecimalType.ConvertToDecimal(v)
		return d
	}
	return nil
}

func isFraction(e sql.Expression) bool {
	var fraction apd.Decimal
	if l, ok := e.(*expression.Literal); ok && exactNumber(l.Val) != nil {
		exactNumber(l.Val).Modf(nil, &fraction)
	}
	return !fraction.IsZero()
}

func isColumn(e sql.Expression) bool {
	_, ok := e.(*expression.GetField)
	return ok
}

func isConstant(e sql.Expression) bool {
	switch e.(type) {
	case *expression.Literal, interface{ LateBound() }:
		return true
	}
	return false
}

// convert gives e the type t. A column stays one, so that its indexes can serve,
// unless they would be searched for the wrong value.
func convert(ctx *sql.Context, e sql.Expression, t sql.Type, fractions bool) sql.Expression {
	own := e.Type(ctx)
	switch e := e.(type) {
	case interface{ LateBound() }:
		return e.(sql.Expression)
	case *expression.Literal:
		return convertLiteral(ctx, e, t)
	}
	column, ok := e.(*expression.GetField)
	switch text, isText := t.(sql.StringType); {
	case own.Equals(t):
		return e
	case isText && own.(sql.StringType).Collation() != text.Collation():
		ok = false
	case !ok && (types.IsInteger(t) || isText && text.Collation() == sql.Collation_Default):
		return e // it compares rightly as it is, and may have an index of its own
	case fractions && types.IsInteger(own) && !types.IsInteger(t):
		ok = false // a join would round 1.5 to look for it
	}
	if !ok {
		return &converted{e, t}
	}
	return expression.NewGetFieldWithTable(column.Index(), int(column.TableId()), t, column.Database(), column.Table(), column.Name(), column.IsNullable(ctx)).
		WithId(column.Id())
}

func convertLiteral(ctx *sql.Context, l *expression.Literal, t sql.Type) sql.Expression {
	if l.Typ.Equals(t) {
		return l
	}
	v := l.Val
	if d := exactNumber(v); d != nil && types.IsNumber(t) {
		v = d
	}
	if !types.IsText(t) && !types.IsDecimal(t) {
		var err error
		if v, _, err = t.Convert(ctx, v); err != nil {
			return l
		}
	}
	return expression.NewLiteral(v, t)
}

// spellDates reads 20200201, or any string, beside a date as MySQL does, and
// a date beside any other number as a number. It reports whether it has changed an operand.
func spellDates(ctx *sql.Context, operands []sql.Expression) (spelled bool) {
	at := slices.IndexFunc(operands, func(e sql.Expression) bool { return types.IsTime(e.Type(ctx)) })
	if at < 0 {
		return false
	}
	for i, e := range operands {
		if date := asDate(ctx, e, operands[at].Type(ctx)); date != nil {
			operands[i], spelled = date, true
		}
	}
	if slices.ContainsFunc(operands, func(e sql.Expression) bool { return isNumeric(e.Type(ctx)) }) { // as in made > 0
		for i, e := range operands {
			operands[i] = asNumber(ctx, e)
		}
		return true
	}
	return spelled
}

// asDate returns nil to leave an operand as it is. A constant string must be a date, and any other that is none is the zero date.
func asDate(ctx *sql.Context, e sql.Expression, beside sql.Type) sql.Expression {
	l, isLiteral := e.(*expression.Literal)
	switch t := e.Type(ctx); {
	case isLiteral && types.IsInteger(t) && l.Val != nil:
		a := &arguments{ctx: ctx, values: []any{l.Val}, types: []sql.Type{t}}
		if date, timed, ok := a.moment(0); !ok || date.Equal(types.ZeroTime) {
			return nil
		} else if !timed && types.IsDateType(beside) {
			return expression.NewLiteral(date, types.Date)
		} else {
			return expression.NewLiteral(date, types.DatetimeMaxPrecision)
		}
	case !types.IsText(t) || isConstant(e) && !isLiteral:
		return nil
	case isLiteral:
		if date, ok := zone.Of(ctx).WithOffset(l.Val); ok {
			return expression.NewLiteral(date, types.DatetimeMaxPrecision)
		} else if _, _, err := types.DatetimeMaxPrecision.Convert(ctx, l.Val); err == nil {
			return nil
		} else if date, _, ok := parseMoment(strings.TrimSpace(fmt.Sprintf("%s", l.Val)), zone.Of(ctx)); ok {
			return expression.NewLiteral(date, types.DatetimeMaxPrecision)
		}
	}
	return reading(e, types.DatetimeMaxPrecision, func(a *arguments) any {
		date, ok := a.anyDate(0)
		if !ok && isLiteral {
			a.check(sqlerr.WrongLiteral.New("Incorrect DATE value: '%.100s'", a.text(0)))
		} else if !ok {
			return types.ZeroTime
		}
		return date
	})
}

// spellNumbers reads a binary string beside a number as one, and 99 beside a YEAR as 1999.
// It reports whether it has changed an operand.
func spellNumbers(ctx *sql.Context, operands []sql.Expression) (spelled bool) {
	has := func(is func(sql.Type) bool) bool {
		return slices.ContainsFunc(operands, func(e sql.Expression) bool { return is(e.Type(ctx)) })
	}
	numbers, years := has(isNumeric), has(types.IsYear)
	for i, e := range operands {
		l, isLiteral := e.(*expression.Literal)
		if t := e.Type(ctx); numbers && types.IsText(t) && types.IsBinaryType(t) && (isLiteral || !isConstant(e)) {
			operands[i], spelled = asNumeric(ctx, e), true
		} else if isLiteral && IsHexadecimal(l) && has(types.IsBit) && len(l.Val.([]byte)) <= 8 {
			operands[i], spelled = expression.NewLiteral(new(big.Int).SetBytes(l.Val.([]byte)).Uint64(), types.Uint64), true
		} else if years && isLiteral && exactNumber(l.Val) != nil {
			if n, err := exactNumber(l.Val).Int64(); err == nil && n < 100 && (n > 0 || n == 0 && types.IsText(t) && l.Val != "0000") {
				operands[i], spelled = expression.NewLiteral(int16(fullYear(int(n))), types.Int16), true
			}
		}
	}
	return spelled
}

// spellBytes reads x'61' beside a column of text as a string, in that column's collation.
func spellBytes(ctx *sql.Context, operands []sql.Expression) {
	column := slices.IndexFunc(operands, func(e sql.Expression) bool { return isColumn(e) && types.IsTextOnly(e.Type(ctx)) })
	for i, e := range operands {
		if l, ok := e.(*expression.Literal); ok && column >= 0 && types.IsBinaryType(l.Typ) {
			if raw, ok := l.Val.([]byte); ok && utf8.Valid(raw) {
				operands[i] = expression.NewLiteral(string(raw), operands[column].Type(ctx).Promote())
			}
		}
	}
}

// spellMembers has an ENUM or SET compared with strings as a string. Only for
// equality with its own members is its number as good.
func spellMembers(ctx *sql.Context, operands []sql.Expression, ordering bool) {
	i := slices.IndexFunc(operands, func(e sql.Expression) bool { return hasMembers(e.Type(ctx)) })
	if i < 0 || slices.ContainsFunc(operands, func(e sql.Expression) bool { return types.IsNumber(e.Type(ctx)) }) {
		return
	}
	t := operands[i].Type(ctx)
	isStranger := func(e sql.Expression) bool {
		if l, ok := e.(*expression.Literal); ok {
			_, _, err := t.Convert(ctx, l.Val)
			return err != nil
		}
		return !e.Type(ctx).Equals(t)
	}
	if !ordering && !slices.ContainsFunc(operands, isStranger) {
		return
	}
	for i, e := range operands {
		if t := e.Type(ctx); hasMembers(t) {
			operands[i] = &converted{e, types.CreateLongText(t.(sql.TypeWithCollation).Collation())}
		}
	}
}

func hasMembers(t sql.Type) bool { return types.IsEnum(t) || types.IsSet(t) }

// converted is an operand in the type of its comparison. The planner cannot see a column in it.
type converted struct {
	sql.Expression
	as sql.Type
}

func (c *converted) Type(*sql.Context) sql.Type { return c.as }
func (c *converted) Children() []sql.Expression { return []sql.Expression{c.Expression} }

func (c *converted) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &converted{children[0], c.as}, nil
}

func (c *converted) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	collation, coercibility := coercibilityOf(ctx, c.Expression)
	if text, ok := c.as.(sql.StringType); ok {
		collation = text.Collation()
	}
	return collation, coercibility
}

func (c *converted) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	v, err := c.Expression.Eval(ctx, row)
	if own := c.Expression.Type(ctx); err == nil && v != nil && types.IsText(c.as) && needsPrinting(own) {
		return textOf(ctx, own, v)
	}
	return v, err
}
