package expr

import (
	"math"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/timespan"
	"github.com/varvedb/varve/internal/sql/value"
)

// digitsOf returns how many fractional digits of a second the expressions have at most. Those
// of a constant string are as it is written, which pins a Param.
func (b *Builder) digitsOf(all ...Expr) (digits int, known bool) {
	for _, e := range all {
		if k := kindOf(e.Type()); k.isTemporal() || k.isExact() || k == kindNull {
			digits = max(digits, scaleOf(e.Type()))
		} else if x, ok := b.fold(e); ok && k.isString() {
			_, fraction, _ := strings.Cut(x.spelled(), ".")
			digits = max(digits, countDigits(fraction))
		} else {
			return timespan.MaxDigits, false
		}
	}
	return min(digits, timespan.MaxDigits), true
}

// spanOf is the Result of a TIME that has the digits of the arguments from first on.
func spanOf(first int) Result {
	return Result{"TIME", func(d *draft) sql.Type {
		digits, _ := d.b.digitsOf(d.args[first:]...)
		return timespan.Of(digits)
	}}
}

// momentOf is the Result of a DATETIME that has the digits of the first n arguments.
func momentOf(n int) Result {
	return Result{"DATETIME", func(d *draft) sql.Type {
		digits, _ := d.b.digitsOf(d.args[:min(n, len(d.args))]...)
		return momentType(digits)
	}}
}

var (
	toDate = Returns(types.Date)
	// formatted is the Result of a function whose second argument is a layout.
	formatted = Result{"text", func(d *draft) sql.Type {
		common := d.b.derive(d.args[1])
		d.level = common.level
		return stringType(common.collation, widthIn(common.collation, d.args[1])*maxFieldBytes)
	}}
	spanSum = Result{"that of the first, or text", func(d *draft) sql.Type {
		if k := kindOf(d.args[0].Type()); k == kindSpan {
			return spanOf(0).settle(d)
		} else if k.hasDate() {
			return momentOf(2).settle(d)
		}
		return d.b.timeTextType()
	}}
)

// maxFieldBytes is the most that a byte of a layout becomes, as in %r.
const maxFieldBytes = 6

var dateFunctions = []*Function{
	datePart("year", true), datePart("quarter", true), datePart("month", true), datePart("day dayofmonth", true),
	datePart("dayofyear", false), datePart("dayofweek", false), datePart("weekday", false), datePart("weekofyear", false),
	datePart("to_days", false), datePart("to_seconds", false),
	spanPart("hour"), spanPart("minute"), spanPart("second"), spanPart("microsecond"), spanPart("time_to_sec"),
	{"monthname", "d", ReturnsText(9), MayBeNull, nil, ofMonth(func(t time.Time) value.Value { return value.Text(t.Month().String()) })},
	{"dayname", "d", ReturnsText(9), MayBeNull, nil, ofDate(func(t time.Time) value.Value { return value.Text(t.Weekday().String()) })},
	{"last_day", "d", toDate, MayBeNull, nil, ofMonth(func(t time.Time) value.Value { return value.Time(lastDay(t)) })},
	{"week", "d[i", toInt64, MayBeNull | TakesNull, nil, func(a *Arguments) value.Value { return week(a, false) }},
	{"yearweek", "d[i", toInt64, MayBeNull | TakesNull, nil, func(a *Arguments) value.Value { return week(a, true) }},
	{"date", "d", toDate, MayBeNull, nil, toResultType},
	{"time", "t", spanOf(0), MayBeNull, nil, toResultType},
	{"timestamp datetime", "d[t", momentOf(2), MayBeNull, nil, timestamp},
	{"from_days", "i", toDate, 0, nil, fromDays},
	{"makedate", "ii", toDate, MayBeNull, nil, makeDate},
	{"maketime", "iin", spanOf(2), MayBeNull, nil, makeTime},
	{"sec_to_time", "n", spanOf(0), 0, nil, func(a *Arguments) value.Value { return a.clamp(a.seconds(0)) }},
	{"datediff", "dd", toInt64, MayBeNull, nil, dateDiff},
	{"timediff", "tt", spanOf(0), MayBeNull, nil, timeDiff},
	{"addtime", "tt", spanSum, MayBeNull, nil, func(a *Arguments) value.Value { return addSpan(a, 1) }},
	{"subtime", "tt", spanSum, MayBeNull, nil, func(a *Arguments) value.Value { return addSpan(a, -1) }},
	{Name: "adddate", Operands: "di", Traits: MayBeNull, Result: builtBy("that of the first, or text", func(b *Builder, args []Expr) (Expr, error) {
		return b.AddInterval(args[0], args[1], "day", false)
	})},
	{Name: "subdate", Operands: "di", Traits: MayBeNull, Result: builtBy("that of the first, or text", func(b *Builder, args []Expr) (Expr, error) {
		return b.AddInterval(args[0], args[1], "day", true)
	})},
	{"period_add", "ii", toInt64, 0, nil, func(a *Arguments) value.Value {
		months := a.period(0) + int64(a.count(1, 0))
		return value.Int(months/12*100 + months%12 + 1)
	}},
	{"period_diff", "ii", toInt64, 0, nil, func(a *Arguments) value.Value { return value.Int(a.period(0) - a.period(1)) }},
	{"date_format", "ds", formatted, MayBeNull, times(2 * maxFieldBytes), formatDate},
	{"time_format", "ts", formatted, MayBeNull, times(2 * maxFieldBytes), formatSpan},
	{"str_to_date", "ss", Result{"DATE, TIME or DATETIME", parsedType}, MayBeNull, times(maxFieldBytes), parseDate},
}

// daysBefore1970 is TO_DAYS('1970-01-01').
const daysBefore1970 = 719528

var dateParts = map[string]func(time.Time) int{
	"year":    time.Time.Year,
	"quarter": func(t time.Time) int { return int(t.Month()+2) / 3 },
	"month":   func(t time.Time) int { return int(t.Month()) },
	"week": func(t time.Time) int {
		_, week := weekOf(t, 0)
		return week
	},
	"day":       time.Time.Day,
	"dayofyear": time.Time.YearDay,
	"dayofweek": func(t time.Time) int { return int(t.Weekday()) + 1 },
	"weekday":   func(t time.Time) int { return int(t.Weekday()+6) % 7 },
	"weekofyear": func(t time.Time) int {
		_, week := t.ISOWeek()
		return week
	},
	"to_days":    func(t time.Time) int { return int(dayNumber(t)) },
	"to_seconds": func(t time.Time) int { return int(t.Unix()) + daysBefore1970*86400 },
}

func ofDate(part func(time.Time) value.Value) func(*Arguments) value.Value {
	return func(a *Arguments) value.Value {
		if t, ok := a.date(0); ok {
			return part(t)
		}
		return value.Null
	}
}

// ofMonth is ofDate for a function that does not need the day, which may therefore be 0.
func ofMonth(part func(time.Time) value.Value) func(*Arguments) value.Value {
	ofOthers := ofDate(part)
	return func(a *Arguments) value.Value {
		if d, ok := a.incompleteDate(0); ok && d.month > 0 {
			return part(time.Date(d.year, time.Month(d.month), 1, 0, 0, 0, 0, time.UTC))
		}
		return ofOthers(a)
	}
}

// datePart is NULL for the zero date and for an incomplete one, unless those have the part.
func datePart(names string, inZeroDate bool) *Function {
	part := dateParts[strings.Fields(names)[0]]
	ofOthers := ofDate(func(t time.Time) value.Value { return value.Int(int64(part(t))) })
	return &Function{names, "d", toInt64, MayBeNull, nil, func(a *Arguments) value.Value {
		if v := a.values[0]; v.Form() == value.FormDatetime && !v.IsPartialDate() {
			return value.Int(int64(part(v.Time())))
		} else if r := a.at(0).moment(a.Env); inZeroDate && r.ok && isZeroDate(r.Time) {
			if _, permitted := a.anyDate(0); permitted {
				return value.Int(0)
			}
			return value.Null
		} else if inZeroDate && r.zeroPart {
			if d, ok := a.incompleteDate(0); ok {
				return value.Int(int64(d.part(a.call.name())))
			}
		}
		return ofOthers(a)
	}}
}

func spanPart(name string) *Function {
	part := spanParts[name]
	return &Function{name, "t", toInt64, MayBeNull, nil, func(a *Arguments) value.Value {
		if span, ok := a.span(0); ok {
			return value.Int(part(span))
		}
		return value.Null
	}}
}

func (a *Arguments) date(i int) (time.Time, bool)     { return a.at(i).date(a.Env) }
func (a *Arguments) anyDate(i int) (time.Time, bool)  { return a.at(i).permittedDate(a.Env) }
func (a *Arguments) span(i int) (time.Duration, bool) { return a.at(i).span(a.Env) }
func (a *Arguments) hasDate(i int) bool               { return a.at(i).hasDate(a.Env) }

// clamp returns the nearest TIME of the result's type.
func (a *Arguments) clamp(span time.Duration) value.Value {
	if span.Abs() > timespan.Max {
		a.Env.warn(sqlerr.WrongValue.Number, "Truncated incorrect time value: '%s'", appendSpan(nil, span, 0))
	}
	if kindOf(a.call.t) != kindSpan {
		return value.Text(datum{spanValue(clampSpan(span)), types.Time}.text())
	}
	return spanValue(clampSpan(span.Round(timespan.Of(scaleOf(a.call.t)).Unit())))
}

// moment returns a date and a time in the result's type. As text, it has a fraction only if that is not 0.
func (a *Arguments) moment(t time.Time) value.Value {
	if kindOf(a.call.t).hasDate() {
		return value.Time(roundMoment(t, a.call.t))
	}
	return value.Text(strings.TrimSuffix(momentText(t, true, timespan.MaxDigits), ".000000"))
}

func (a *Arguments) seconds(i int) time.Duration {
	const ample = 1e8
	return time.Duration(math.Round(max(min(a.Float(i), ample), -ample)*1e6)) * time.Microsecond
}

// period returns the months since the year 0 of a number such as 202401 or 2401.
func (a *Arguments) period(i int) int64 {
	n := a.count(i, 0)
	year, month := n/100, n%100
	if n <= 0 || month < 1 || month > 12 {
		a.Fail(sqlerr.WrongArguments.New("Incorrect arguments to %s", a.call.name()))
	} else if year < 100 {
		year = fullYear(year)
	}
	return int64(12*year + month - 1)
}

func timestamp(a *Arguments) value.Value {
	if len(a.values) == 1 {
		return toResultType(a)
	}
	t, isDate := a.date(0)
	if span, ok := a.span(1); isDate && ok && !a.hasDate(1) && inRange(t.Add(span)) {
		return a.moment(t.Add(span))
	}
	return value.Null
}

// timeDiff is NULL unless both are dates with times, both dates alone, or both TIMEs.
func timeDiff(a *Arguments) value.Value {
	if some(a.call.args, kind.hasDate) && !some(a.call.args, kindSpan.is) || a.hasDate(0) && a.hasDate(1) { // beside a date, text is one too
		to, from := a.at(0).endOfDifference(a.Env), a.at(1).endOfDifference(a.Env)
		if !to.ok || !from.ok || to.timed != from.timed {
			return value.Null
		}
		const ample = 10_000 * time.Hour
		return a.clamp(max(min(to.Sub(from.Time), ample), -ample))
	} else if a.hasDate(0) || a.hasDate(1) {
		return value.Null
	}
	to, toKnown := a.span(0)
	from, fromKnown := a.span(1)
	if !toKnown || !fromKnown || a.at(0).isNumberBeyondSpan(a.Env) || a.at(1).isNumberBeyondSpan(a.Env) {
		return value.Null
	}
	return a.clamp(to - from)
}

// endOfDifference reads a date for TIMEDIFF, to which the number 0 has a time of day, in any sql_mode.
func (x datum) endOfDifference(env *Env) reading {
	r := x.moment(env)
	if r.ok && isZeroDate(r.Time) && kindOf(x.t).isNumber() {
		r.timed = true
	} else {
		_, r.ok = x.permittedDate(env)
	}
	return r
}

func (x datum) isNumberBeyondSpan(env *Env) bool {
	span, _, _ := x.anySpan(env)
	return kindOf(x.t).isNumber() && span.Abs() > timespan.Max
}

func addSpan(a *Arguments, sign time.Duration) value.Value {
	span, ok := a.span(1)
	switch {
	case !ok || a.hasDate(1):
	case a.hasDate(0):
		if t, ok := a.date(0); ok && t.Add(sign*span).Year() > 0 && inRange(t.Add(sign*span)) {
			return a.moment(t.Add(sign * span))
		}
	default:
		if start, ok := a.span(0); ok {
			return a.clamp(start + sign*span)
		}
	}
	return value.Null
}

func week(a *Arguments, withYear bool) value.Value {
	if a.values[0].IsNull() {
		return value.Null
	}
	t, ok := a.date(0)
	mode := 0
	if len(a.values) > 1 && !a.values[1].IsNull() {
		mode = int(a.bits(1) % 8)
	}
	shift := 0
	if t.Year() == 0 && t.Month() <= time.February && !isZeroDate(t) { // MySQL's year 0 is no leap year, and begins on the same day as 2006
		t, shift = t.AddDate(2006, 0, 0), 2006
	}
	if !ok {
		return value.Null
	} else if withYear {
		year, n := weekOf(t, mode|2)
		return value.Int(int64(100*(year-shift) + n))
	}
	_, n := weekOf(t, mode)
	return value.Int(int64(n))
}

var spanParts = map[string]func(time.Duration) int64{
	"hour":        func(d time.Duration) int64 { return int64(d.Abs() / time.Hour) },
	"minute":      func(d time.Duration) int64 { return int64(d.Abs() / time.Minute % 60) },
	"second":      func(d time.Duration) int64 { return int64(d.Abs() / time.Second % 60) },
	"microsecond": func(d time.Duration) int64 { return d.Abs().Microseconds() % 1e6 },
	"time_to_sec": func(d time.Duration) int64 { return int64(d / time.Second) },
}

func dayNumber(t time.Time) int64 {
	return t.Truncate(day).Unix()/int64(day/time.Second) + daysBefore1970
}

func lastDay(t time.Time) time.Time { return time.Date(t.Year(), t.Month()+1, 0, 0, 0, 0, 0, time.UTC) }

func fromDays(a *Arguments) value.Value {
	if t := time.Date(1970, 1, 1+a.count(0, 0)-daysBefore1970, 0, 0, 0, 0, time.UTC); t.Year() > 0 && inRange(t) {
		return value.Time(t)
	}
	return value.Time(types.ZeroTime)
}

func dateDiff(a *Arguments) value.Value {
	to, toKnown := a.date(0)
	from, fromKnown := a.date(1)
	if !toKnown || !fromKnown {
		return value.Null
	}
	return value.Int(dayNumber(to) - dayNumber(from))
}

// firstWeek returns the day on which week 1 begins, by the three bits of WEEK's mode.
func firstWeek(year, mode int) time.Time {
	firstDay, needsFourDays := time.Weekday(mode&1), mode&1 != mode>>2&1
	anchor := time.Date(year, 1, 7, 0, 0, 0, 0, time.UTC) // a day that is always in week 1
	if needsFourDays {
		anchor = anchor.AddDate(0, 0, -3)
	}
	return anchor.AddDate(0, 0, -int(anchor.Weekday()-firstDay+7)%7)
}

func weekOf(t time.Time, mode int) (year, week int) {
	spansYears := mode&2 != 0
	daysSinceFirstWeek := func(year int) int { return int(dayNumber(t) - dayNumber(firstWeek(year, mode))) }
	if year = t.Year(); spansYears && daysSinceFirstWeek(year) < 0 {
		year--
	} else if spansYears && daysSinceFirstWeek(year+1) >= 0 {
		year++
	}
	return year, (daysSinceFirstWeek(year) + 7) / 7
}

func makeTime(a *Arguments) value.Value {
	hours, minutes, seconds := a.count(0, 0), a.count(1, 0), a.seconds(2)
	if minutes < 0 || minutes > 59 || seconds < 0 || seconds >= time.Minute {
		return value.Null
	}
	span := time.Duration(min(max(hours, -hours), math.MaxInt16))*time.Hour + time.Duration(minutes)*time.Minute + seconds
	if hours < 0 {
		span = -span
	}
	return a.clamp(span)
}

func makeDate(a *Arguments) value.Value {
	year, day := a.count(0, 0), a.count(1, 0)
	if year < 0 || day < 1 {
		return value.Null
	} else if year < 100 {
		year = fullYear(year)
	}
	if date := time.Date(year, 1, day, 0, 0, 0, 0, time.UTC); date.Year() <= 9999 {
		return value.Time(date)
	}
	return value.Null
}
