package mend

import (
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/timespan"
)

// daysBefore1970 is TO_DAYS('1970-01-01').
const daysBefore1970 = 719528

var dateParts = map[string]func(time.Time) any{
	"year":       func(t time.Time) any { return t.Year() },
	"quarter":    func(t time.Time) any { return int(t.Month()+2) / 3 },
	"month":      func(t time.Time) any { return int(t.Month()) },
	"monthname":  func(t time.Time) any { return t.Month().String() },
	"day":        func(t time.Time) any { return t.Day() },
	"dayofmonth": func(t time.Time) any { return t.Day() },
	"dayofyear":  func(t time.Time) any { return t.YearDay() },
	"dayofweek":  func(t time.Time) any { return int(t.Weekday()) + 1 },
	"weekday":    func(t time.Time) any { return int(t.Weekday()+6) % 7 },
	"dayname":    func(t time.Time) any { return t.Weekday().String() },
	"weekofyear": func(t time.Time) any { _, week := t.ISOWeek(); return week },
	"to_days":    func(t time.Time) any { return dayNumber(t) },
	"last_day":   func(t time.Time) any { return lastDay(t) },
	"date":       func(t time.Time) any { return t.Truncate(day) },
}

var spanParts = map[string]func(time.Duration) int64{
	"hour":        func(d time.Duration) int64 { return int64(d.Abs() / time.Hour) },
	"minute":      func(d time.Duration) int64 { return int64(d.Abs() / time.Minute % 60) },
	"second":      func(d time.Duration) int64 { return int64(d.Abs() / time.Second % 60) },
	"microsecond": func(d time.Duration) int64 { return d.Abs().Microseconds() % 1e6 },
	"time_to_sec": func(d time.Duration) int64 { return int64(d / time.Second) },
}

func mendDateFunction(ctx *sql.Context, name string, e sql.Expression) sql.Expression {
	if part := dateParts[name]; part != nil {
		return &call{e, e.Type(ctx), func(a *arguments) any { return datePart(a, name, part) }}
	} else if part := spanParts[name]; part != nil {
		return &call{e, types.Int64, func(a *arguments) any {
			if span, ok := a.span(0); ok {
				return part(span)
			}
			return nil
		}}
	}
	switch name {
	case "time":
		return &call{e, spanType(ctx, e.Children()...), toSpan}
	case "timediff":
		return &call{e, spanType(ctx, e.Children()...), timeDiff}
	case "time_format":
		return &call{e, e.Type(ctx), formatSpan}
	case "date_format":
		return &call{e, e.Type(ctx), formatDate}
	case "extract":
		return &call{e, types.Int64, extractUnits}
	case "datediff":
		return &call{e, e.Type(ctx), dateDiff}
	case "timestampdiff":
		return &call{e, e.Type(ctx), timestampDiff}
	case "week", "yearweek":
		return &call{e, e.Type(ctx), func(a *arguments) any { return week(a, name == "yearweek") }}
	case "from_days":
		return &call{e, types.Date, fromDays}
	case "date_add", "date_sub":
		mended, _ := mendInterval(ctx, e)
		return mended
	case "datetime", "timestamp": // which would have the type of its argument
		if len(e.Children()) == 1 {
			return &call{e, momentType(ctx, e.Children()...), toMoment}
		}
	case "str_to_date":
		return &call{e, parsedType(e.Children()[1]), parseDate}
	}
	return nil
}

func datePart(a *arguments, name string, part func(time.Time) any) any {
	switch t, ok := a.anyDate(0); {
	case !ok:
		return nil
	case !t.Equal(types.ZeroTime):
		return a.convert(part(t))
	case name == "date":
		return t
	case slices.Contains([]string{"year", "quarter", "month", "day", "dayofmonth"}, name):
		return a.convert(0)
	}
	a.warnOfDate(0)
	return nil
}

// toMoment gives an argument the type of the result, which is DATE or DATETIME.
func toMoment(a *arguments) any {
	t, ok := a.anyDate(0)
	if digits := precisionOf(a.result); digits < 0 {
		t = t.Truncate(day)
	} else {
		t = t.Round(timespan.Of(digits).Unit())
	}
	if !ok || t.Year() > 9999 {
		return nil
	}
	return t
}

func dayNumber(t time.Time) int64 {
	return t.Truncate(day).Unix()/int64(day/time.Second) + daysBefore1970
}

func lastDay(t time.Time) time.Time { return time.Date(t.Year(), t.Month()+1, 0, 0, 0, 0, 0, time.UTC) }

func fromDays(a *arguments) any {
	if t := time.Date(1970, 1, 1+a.count(0, 0)-daysBefore1970, 0, 0, 0, 0, time.UTC); t.Year() > 0 && inRange(t) {
		return t
	}
	return types.ZeroTime
}

func dateDiff(a *arguments) any {
	to, toKnown := a.date(0)
	from, fromKnown := a.date(1)
	if !toKnown || !fromKnown {
		return nil
	}
	return dayNumber(to) - dayNumber(from)
}

func timestampDiff(a *arguments) any {
	from, fromKnown := a.date(1)
	to, toKnown := a.date(2)
	if !toKnown || !fromKnown {
		return nil
	}
	a.values[1], a.values[2], a.types[1], a.types[2] = from, to, types.DatetimeMaxPrecision, types.DatetimeMaxPrecision
	return a.unmended()
}

// timeDiff is NULL unless both are dates with times, both dates alone, or both TIMEs.
func timeDiff(a *arguments) any {
	if a.hasDate(0) != a.hasDate(1) || types.IsDateType(a.types[0]) != types.IsDateType(a.types[1]) {
		return nil
	} else if a.hasDate(0) {
		to, _, _ := a.moment(0)
		from, _, _ := a.moment(1)
		return a.clamp(to.Sub(from))
	}
	to, toKnown := a.span(0)
	from, fromKnown := a.span(1)
	if !toKnown || !fromKnown {
		return nil
	}
	return a.clamp(to - from)
}

func week(a *arguments, withYear bool) any {
	t, ok := a.date(0)
	if mode := int(a.bits(1) % 8); !ok {
		return nil
	} else if t.Year() == 0 { // which MySQL does not take for a leap year
		a.values[0], a.types[0] = t, types.DatetimeMaxPrecision
		return a.unmended()
	} else if withYear {
		year, n := weekOf(t, mode|2)
		return a.convert(100*year + n)
	} else {
		_, n := weekOf(t, mode)
		return a.convert(n)
	}
}

// weekOf numbers weeks by the three bits of WEEK's mode.
func weekOf(t time.Time, mode int) (year, week int) {
	firstDay, spansYears, needsFourDays := time.Weekday(mode&1), mode&2 != 0, mode&1 != mode>>2&1
	daysSinceFirstWeek := func(year int) int {
		anchor := time.Date(year, 1, 7, 0, 0, 0, 0, time.UTC) // a day that is always in week 1
		if needsFourDays {
			anchor = anchor.AddDate(0, 0, -3)
		}
		return int(dayNumber(t)-dayNumber(anchor)) + int(anchor.Weekday()-firstDay+7)%7
	}
	if year = t.Year(); spansYears && daysSinceFirstWeek(year) < 0 {
		year--
	} else if spansYears && daysSinceFirstWeek(year+1) >= 0 {
		year++
	}
	return year, (daysSinceFirstWeek(year) + 7) / 7
}

// extractUnits is EXTRACT. It joins the digits of each of its units, and gives them a TIME's sign.
func extractUnits(a *arguments) any {
	wanted := unitsOf(a.text(0))
	if wanted == nil {
		return a.unmended()
	}
	var t time.Time
	var span time.Duration
	var ok bool
	if _, _, isDate := a.moment(1); wanted[len(wanted)-1].isOfDays() || a.hasDate(1) || isDate && strings.Count(a.spelled(1), "-") == 2 {
		t, ok = a.anyDate(1)
		span = t.Sub(t.Truncate(day))
	} else {
		t = types.ZeroTime
		span, ok = a.span(1)
	}
	if !ok {
		return nil
	}
	var n int64
	for _, u := range wanted {
		name := strings.ToLower(u.name)
		if n *= 100; name == "microsecond" {
			n *= 1e4
		}
		switch {
		case !u.isOfDays():
			n += spanParts[name](span)
		case t.Equal(types.ZeroTime):
		case name == "week":
			_, week := weekOf(t, 0)
			n += int64(week)
		default:
			n += int64(dateParts[name](t).(int))
		}
	}
	if span < 0 {
		return -n
	}
	return n
}
