package mend

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/planbuilder/dateparse"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/timespan"
)

func mendDateFunction(ctx *sql.Context, name string, e sql.Expression) sql.Expression {
	switch name {
	case "hour":
		return clockFunction(e, e.Type(ctx), func(d time.Duration) any { return int64(d.Abs() / time.Hour) })
	case "minute":
		return clockFunction(e, e.Type(ctx), func(d time.Duration) any { return int64(d.Abs() / time.Minute % 60) })
	case "second":
		return clockFunction(e, e.Type(ctx), func(d time.Duration) any { return int64(d.Abs() / time.Second % 60) })
	case "time_to_sec":
		return clockFunction(e, types.Int64, func(d time.Duration) any { return int64(d / time.Second) })
	case "time":
		return &call{e, spanType(ctx, e.Children()...), toSpan}
	case "timediff":
		return &call{e, spanType(ctx, e.Children()...), timeDiff}
	case "microsecond":
		return clockFunction(e, e.Type(ctx), func(d time.Duration) any { return d.Abs().Microseconds() % 1e6 })
	case "time_format":
		return &call{e, e.Type(ctx), formatSpan}
	case "extract":
		return &call{e, e.Type(ctx), extractFromSpan}
	case "datediff":
		return &call{e, e.Type(ctx), dateDiff}
	case "week":
		return &call{e, e.Type(ctx), week}
	case "date_add", "date_sub":
		return mendDateAdd(ctx, e)
	case "datetime": // which is TIMESTAMP, and would have the type of its argument
		if of := e.Children()[0]; types.IsDateType(of.Type(ctx)) || types.IsText(of.Type(ctx)) {
			if mayHaveFraction(ctx, of) {
				return &call{e, types.DatetimeMaxPrecision, (*arguments).unmended}
			}
			return &call{e, types.Datetime, (*arguments).unmended}
		}
	case "str_to_date":
		return &call{e, e.Type(ctx), parseDate}
	}
	return nil
}

// span returns an argument that is a TIME, or a string like one. go-mysql-server
// would make it a time of day, though it may be negative or over 24 hours.
func (a *arguments) span(i int) (time.Duration, bool) {
	if text, ok := a.values[i].(string); !timespan.Is(a.types[i]) && (!ok || !strings.Contains(text, ":") || strings.LastIndex(text, "-") > 0) {
		return 0, false
	}
	span, err := timespan.Parse(a.ctx, a.values[i])
	return a.bound(span), err == nil
}

func clockFunction(e sql.Expression, result sql.Type, of func(time.Duration) any) sql.Expression {
	return &call{e, result, func(a *arguments) any {
		if span, ok := a.span(0); ok {
			return a.convert(of(span))
		}
		return a.unmended()
	}}
}

// dateDiff does not stop at 292 years, as a time.Duration does.
func dateDiff(a *arguments) any {
	const day = 24 * time.Hour
	to, toKnown := a.date(0)
	from, fromKnown := a.date(1)
	if !toKnown || !fromKnown {
		return a.unmended()
	}
	return (to.Truncate(day).Unix() - from.Truncate(day).Unix()) / int64(day/time.Second)
}

// week numbers weeks by the three bits of WEEK's mode.
func week(a *arguments) any {
	t, ok := a.date(0)
	if !ok || t.Year() == 0 {
		return a.unmended()
	}
	mode := a.count(1, 0)
	firstDay, spansYears, needsFourDays := time.Weekday(mode&1), mode&2 != 0, mode&1 != mode>>2&1
	daysSinceFirstWeek := func(year int) int {
		anchor := time.Date(year, 1, 7, 0, 0, 0, 0, time.UTC) // a day that is always in week 1
		if needsFourDays {
			anchor = anchor.AddDate(0, 0, -3)
		}
		return int(t.Truncate(24*time.Hour).Sub(anchor).Hours())/24 + int(anchor.Weekday()-firstDay+7)%7
	}
	days := daysSinceFirstWeek(t.Year())
	if spansYears && days < 0 {
		days = daysSinceFirstWeek(t.Year() - 1)
	} else if spansYears && daysSinceFirstWeek(t.Year()+1) >= 0 {
		days = 0
	}
	return a.convert((days + 7) / 7)
}

// parseDate is STR_TO_DATE, which would ignore PM, and take February 31 for a day in March.
func parseDate(a *arguments) any {
	v, text, layout := a.unmended(), strings.ToUpper(a.text(0)), a.text(1)
	t, ok := v.(time.Time)
	if !ok {
		return v
	}
	has := func(specifiers string) bool {
		return strings.ContainsFunc(specifiers, func(r rune) bool { return strings.Contains(layout, "%"+string(r)) })
	}
	if has("de") && has("mcbM") && t.Day() <= 3 && monthOf(a) != t.Month() {
		const wrongValue = 1411
		a.ctx.Warn(wrongValue, "Incorrect datetime value: '%s' for function str_to_date", a.text(0))
		return nil
	}
	if afternoon := strings.Contains(text, "PM"); has("pr") && afternoon && t.Hour() < 12 {
		return t.Add(12 * time.Hour)
	} else if has("hIlr") && !afternoon && t.Hour() == 12 {
		return t.Add(-12 * time.Hour)
	}
	return t
}

// monthOf parses a date again with its day read as seconds, which cannot spill into the next month.
func monthOf(a *arguments) time.Month {
	layout := strings.NewReplacer("%%", "%%", "%d", "%S", "%e", "%S").Replace(a.text(1))
	v, _ := dateparse.ParseDateWithFormat(a.text(0), layout)
	t, _ := v.(time.Time)
	return t.AddDate(0, 0, 1).Month() // day 0 is the last of the month before
}

func mayHaveFraction(ctx *sql.Context, e sql.Expression) bool {
	t := e.Type(ctx)
	if literal, ok := e.(*expression.Literal); ok && types.IsText(t) {
		return strings.Contains(literal.String(), ".")
	}
	return types.IsText(t) || types.IsFloat(t) || types.IsDecimal(t) && scaleOf(t) > 0
}

// exactInterval counts seconds that may have a fraction in microseconds, as any count is made whole.
func exactInterval(ctx *sql.Context, interval *expression.Interval) *expression.Interval {
	if interval.Unit != "SECOND" || !mayHaveFraction(ctx, interval.Child) {
		return interval
	}
	million := expression.NewLiteral(int64(time.Second/time.Microsecond), types.Int64)
	return expression.NewInterval(expression.NewMult(interval.Child, million), "MICROSECOND")
}

func mendDateAdd(ctx *sql.Context, e sql.Expression) sql.Expression {
	if interval, ok := e.Children()[1].(*expression.Interval); ok {
		if exact := exactInterval(ctx, interval); exact != interval {
			e, _ = e.WithChildren(ctx, e.Children()[0], exact) // it has as many children as before
			return cmp.Or(mendDateArithmetic(ctx, e), e)
		}
	}
	return mendDateArithmetic(ctx, e)
}

// mendDateArithmetic has whole days added to a date give a date, and hours added to a TIME a TIME.
func mendDateArithmetic(ctx *sql.Context, e sql.Expression) sql.Expression {
	start := e.Children()[0]
	interval, ok := e.Children()[1].(*expression.Interval)
	if !ok {
		return nil
	}
	isDate := types.IsDateType(start.Type(ctx))
	if l, ok := start.(*expression.Literal); ok {
		text, _ := l.Val.(string)
		_, err := time.Parse(time.DateOnly, text)
		isDate = isDate || err == nil && !types.IsText(e.Type(ctx))
	}
	switch unit := strings.ToUpper(interval.Unit); {
	case timespan.Is(start.Type(ctx)):
		if strings.Contains(unit, "MICROSECOND") {
			return &call{e, timespan.Of(timespan.MaxDigits), shiftSpan}
		}
		return &call{e, start.Type(ctx), shiftSpan}
	case isDate && !types.IsDateType(e.Type(ctx)) && strings.Contains(" DAY WEEK MONTH QUARTER YEAR YEAR_MONTH ", " "+unit+" "):
		return &call{e, types.Date, (*arguments).unmended}
	case types.IsTime(start.Type(ctx)) && precisionOf(start.Type(ctx)) > 0:
		if strings.Contains(unit, "MICROSECOND") {
			return &call{e, types.DatetimeMaxPrecision, shiftExactly}
		}
		return &call{e, momentType(ctx, start), shiftExactly}
	case types.IsTime(start.Type(ctx)) && types.IsTime(e.Type(ctx)) && precisionOf(e.Type(ctx)) > 0 && !strings.Contains(unit, "MICROSECOND"):
		return &call{e, types.Datetime, (*arguments).unmended}
	}
	return nil
}

// shiftExactly keeps the microseconds that the operators + and - would drop.
func shiftExactly(a *arguments) any {
	var err error
	if operator, ok := a.library.(*expression.Arithmetic); ok && operator.Op == "+" {
		a.library, err = function.NewDateAdd(a.ctx, operator.Children()...)
	} else if ok {
		a.library, err = function.NewDateSub(a.ctx, operator.Children()...)
	}
	if a.check(err); err != nil {
		return nil
	}
	return a.unmended()
}

// retypeDates gives the dates that a projection passes on the types that
// mendDateArithmetic has since given them. It returns nil if they have those.
func retypeDates(ctx *sql.Context, p *plan.Project) sql.Node {
	var retyped []sql.Expression
	for i, e := range p.Projections {
		column, ok := e.(*expression.GetField)
		if !ok || !types.IsTime(column.Type(ctx)) {
			continue
		}
		source := p.Child.Schema(ctx)
		if j := source.IndexOf(column.Name(), column.Table()); j >= 0 && types.IsTime(source[j].Type) && !source[j].Type.Equals(column.Type(ctx)) {
			if retyped == nil {
				retyped = slices.Clone(p.Projections)
			}
			retyped[i] = convert(ctx, column, source[j].Type, false)
		}
	}
	if retyped == nil {
		return nil
	}
	n, _ := p.WithExpressions(ctx, retyped...)
	return n
}

// mendSpanInterval is a mender for a TIME plus or minus an interval.
func mendSpanInterval(ctx *sql.Context, e sql.Expression) (_ sql.Expression, err error) {
	a := e.(*expression.Arithmetic)
	start, interval := a.LeftChild, a.RightChild
	if _, ok := start.(*expression.Interval); ok {
		start, interval = interval, start
	}
	if _, ok := interval.(*expression.Interval); !ok || !timespan.Is(start.Type(ctx)) {
		return nil, nil
	}
	shift := function.NewDateAdd
	if a.Op == "-" {
		shift = function.NewDateSub
	}
	if e, err = shift(ctx, start, interval); err != nil {
		return nil, err
	}
	return mendDateAdd(ctx, e), nil
}

func shiftSpan(a *arguments) any {
	span, _ := a.span(0)
	origin := time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)
	a.values[0], a.types[0] = origin.Add(span), types.DatetimeMaxPrecision
	if t, ok := a.unmended().(time.Time); ok && t.Sub(origin).Abs() <= timespan.Max {
		return types.Timespan(t.Sub(origin).Microseconds())
	} else if ok {
		a.bound(t.Sub(origin)) // for its warning
	}
	return nil
}

// timeDiff warns of the longest TIME, which go-mysql-server gives for any that is longer.
func timeDiff(a *arguments) any {
	v := a.unmended()
	if span, ok := v.(types.Timespan); ok && span.AsTimeDuration().Abs() >= timespan.Max {
		a.bound(timespan.Max + time.Second)
	}
	return v
}
