package mend

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/timespan"
)

// digitsOf returns how many fractional digits of a second the expressions have at most, unless only their values tell.
func digitsOf(ctx *sql.Context, all ...sql.Expression) (digits int, known bool) {
	for _, e := range all {
		literal, isLiteral := e.(*expression.Literal)
		span, hasDigits := e.Type(ctx).(timespan.Type)
		switch t := e.Type(ctx); {
		case hasDigits:
			digits = max(digits, span.Digits)
		case types.IsTime(t):
			digits = max(digits, precisionOf(t))
		case isExact(t):
			digits = max(digits, scaleOf(t))
		case isLiteral && types.IsText(t):
			_, fraction, _ := strings.Cut(strings.Trim(literal.String(), "'"), ".")
			digits = max(digits, len(fraction))
		case t != types.Null:
			return timespan.MaxDigits, false
		}
	}
	return min(digits, timespan.MaxDigits), true
}

// spanType returns the type of a TIME that is computed from the expressions.
func spanType(ctx *sql.Context, from ...sql.Expression) sql.Type {
	if digits, known := digitsOf(ctx, from...); known {
		return timespan.Of(digits)
	}
	return types.Time
}

// momentType is spanType for a DATETIME.
func momentType(ctx *sql.Context, from ...sql.Expression) sql.Type {
	digits, _ := digitsOf(ctx, from...)
	return types.MustCreateDatetimeType(sqltypes.Datetime, digits)
}

// spellSpans has a TIME compared with strings as a TIME, and with a column of numbers as a number.
// It reports whether it has changed an operand.
func spellSpans(ctx *sql.Context, operands []sql.Expression) (spelled bool) {
	if !slices.ContainsFunc(operands, func(e sql.Expression) bool { return timespan.Is(e.Type(ctx)) }) {
		return false
	}
	numeric := slices.ContainsFunc(operands, func(e sql.Expression) bool { return isNumeric(e.Type(ctx)) && !isConstant(e) })
	for i, e := range operands {
		literal, isLiteral := e.(*expression.Literal)
		switch t := e.Type(ctx); {
		case numeric:
			if spelled = true; timespan.Is(t) {
				operands[i] = asNumber(ctx, e)
			}
		case isLiteral && !types.IsTime(t):
			if span, err := timespan.Parse(ctx, literal.Val); err == nil {
				operands[i], spelled = expression.NewLiteral(types.Timespan(span.Microseconds()), types.Time), true
			}
		case types.IsText(t):
			operands[i], spelled = &call{&converted{e, t}, types.Time, toSpan}, true
		}
	}
	return spelled
}

// castDigits matches the end of a cast to TIME(n), which only its text tells.
var castDigits = regexp.MustCompile(`\(([0-6])\)\)$`)

func mendSpanCast(c *expression.Convert) sql.Expression {
	t := timespan.Of(0)
	if m := castDigits.FindStringSubmatch(c.String()); m != nil {
		t.Digits, _ = strconv.Atoi(m[1])
	}
	return &call{c, t, toSpan}
}

func toSpan(a *arguments) any {
	if span, ok := a.span(0); ok {
		return a.clamp(span)
	}
	return nil
}

// clamp returns the nearest value of the result's type.
func (a *arguments) clamp(span time.Duration) any {
	if span.Abs() > timespan.Max {
		a.ctx.Warn(sqlerr.WrongValue.Number, "Truncated incorrect time value: '%v'", span)
	}
	return a.convert(max(min(span, timespan.Max), -timespan.Max))
}

// spanFunctions are those that go-mysql-server lacks.
var spanFunctions = []added{
	{"addtime", 2, sumType, func(a *arguments) any { return addSpan(a, 1) }},
	{"subtime", 2, sumType, func(a *arguments) any { return addSpan(a, -1) }},
	{"sec_to_time", 1, spanType, func(a *arguments) any { return a.clamp(a.seconds(0)) }},
	{"maketime", 3, func(ctx *sql.Context, args ...sql.Expression) sql.Type { return spanType(ctx, args[2]) }, makeTime},
	{"makedate", 2, func(*sql.Context, ...sql.Expression) sql.Type { return types.Date }, makeDate},
}

func (a *arguments) seconds(i int) time.Duration {
	const ample = 1e8
	return time.Duration(math.Round(max(min(a.float(i), ample), -ample)*1e6)) * time.Microsecond
}

func sumType(ctx *sql.Context, args ...sql.Expression) sql.Type {
	switch t := args[0].Type(ctx); {
	case timespan.Is(t):
		return spanType(ctx, args...)
	case types.IsTime(t):
		return momentType(ctx, args...)
	}
	return types.LongText
}

func addSpan(a *arguments, sign time.Duration) any {
	span, ok := a.span(1)
	if !ok || a.hasDate(1) {
		return nil
	}
	if a.hasDate(0) {
		moment, ok := a.date(0)
		if moment = moment.Add(sign * span); !ok || moment.Year() < 1 || moment.Year() > 9999 {
			return nil
		} else if !types.IsText(a.result) {
			return moment
		}
		return momentText(moment)
	}
	start, ok := a.span(0)
	if !ok {
		return nil
	} else if !types.IsText(a.result) {
		return a.clamp(start + sign*span)
	}
	a.result = types.Time
	a.values[0], a.types[0] = a.clamp(start+sign*span), types.Time
	return a.text(0)
}

func makeTime(a *arguments) any {
	hours, minutes, seconds := a.count(0, 0), a.count(1, 0), a.seconds(2)
	if minutes < 0 || minutes > 59 || seconds < 0 || seconds >= time.Minute {
		return nil
	}
	span := time.Duration(min(max(hours, -hours), math.MaxInt16))*time.Hour + time.Duration(minutes)*time.Minute + seconds
	if hours < 0 {
		span = -span
	}
	return a.clamp(span)
}

func makeDate(a *arguments) any {
	year, day := a.count(0, 0), a.count(1, 0)
	if year < 0 || day < 1 {
		return nil
	} else if year < 100 {
		year = fullYear(year)
	}
	if date := time.Date(year, 1, day, 0, 0, 0, 0, time.UTC); date.Year() <= 9999 {
		return date
	}
	return nil
}

// mendTimeCase returns nil unless the results of a CASE are all dates or all TIMEs. It keeps their digits.
func mendTimeCase(ctx *sql.Context, c *expression.Case) sql.Expression {
	branches, otherwise := slices.Clone(c.Branches), cmp.Or(c.Else, sql.Expression(expression.NewLiteral(nil, types.Null)))
	results := []sql.Expression{otherwise}
	for _, b := range branches {
		results = append(results, b.Value)
	}
	t := blend(ctx, results)
	if t == nil || !timespan.Is(t) && !types.IsTime(t) {
		return nil
	}
	for i, b := range branches {
		branches[i].Value = widen(ctx, b.Value, t)
	}
	return expression.NewCase(c.Expr, branches, widen(ctx, otherwise, t))
}

// mendSpanAssignment gives a user variable or a string the text of a TIME, which has its digits.
func mendSpanAssignment(ctx *sql.Context, set *expression.SetField) sql.Expression {
	if _, isVariable := set.LeftChild.(*expression.UserVar); !isVariable && !types.IsText(set.LeftChild.Type(ctx)) || !timespan.Is(set.RightChild.Type(ctx)) {
		return nil
	}
	return expression.NewSetField(set.LeftChild, asText(ctx, set.RightChild))
}
