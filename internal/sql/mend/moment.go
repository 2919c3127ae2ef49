package mend

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/timespan"
	"github.com/varvedb/varve/internal/sql/zone"
)

// This file reads a value of any type as a date or a TIME. go-mysql-server knows few of the
// spellings, and drops the end of what it cannot read, so that February 29 may become February 2.

const day = 24 * time.Hour

var (
	delimitedMoment = regexp.MustCompile(`^(\d{1,4})[[:punct:]]+(\d\d?)[[:punct:]]+(\d\d?)(?:(?:T|[[:punct:]\s]+)(\d\d?)(?:[[:punct:]]+(\d\d?)(?:[[:punct:]]+(\d\d?)(\.\d*)?([-+]\d\d:\d\d)?)?)?)?(?:\D|$)`)
	longMoment      = regexp.MustCompile(`^(\d{4})(\d\d)(\d\d)(?:T?(\d\d)(\d\d)(\d\d)(\.\d*)?())?(?:\D|$)`)
	shortMoment     = regexp.MustCompile(`^(\d\d)(\d\d)(\d\d?)(?:T?(\d\d?)(\d\d?)?(\d\d?)?(\.\d*)?())?(?:\D|$)`)

	delimitedSpan = regexp.MustCompile(`^(-?)(?:(\d{1,9}) +(\d{1,9})(?::(\d+))?|(\d{1,18}):(\d+))(?::(\d+))?(\.\d*)?`)
	compactSpan   = regexp.MustCompile(`^(-?)(\d{0,18})(\.\d*)?`)
)

func atoi(digits string) int {
	n, _ := strconv.Atoi(digits)
	return n
}

// fractionOf rounds what follows a number of seconds, point included, to microseconds.
func fractionOf(text string) time.Duration {
	return (time.Duration(atoi((strings.TrimPrefix(text, ".") + "0000000")[:7])) * 100).Round(time.Microsecond)
}

func fullYear(twoDigits int) int { return 1970 + (twoDigits+30)%100 }

// civil returns false where time.Date would carry over.
func civil(year, month, date, hour, minute, second int) (time.Time, bool) {
	t := time.Date(year, time.Month(month), date, hour, minute, second, 0, time.UTC)
	return t, t.Month() == time.Month(month) && t.Day() == date && hour < 24 && minute < 60 && second < 60 && inRange(t)
}

func inRange(t time.Time) bool { return t.Year() >= 0 && t.Year() <= 9999 }

// spelled returns the text of an argument, without an exponent if it is a number.
func (a *arguments) spelled(i int) string {
	if !isNumeric(a.types[i]) {
		return strings.TrimSpace(a.text(i))
	}
	var text string
	if d, ok := a.values[i].(*apd.Decimal); ok {
		text = d.Text('f')
	} else if text = a.whole(i).String(); types.IsFloat(a.types[i]) {
		text = strconv.FormatFloat(a.float(i), 'f', -1, 64)
	}
	return text
}

// moment returns an argument as a date, which may be the zero date, and whether it came with a time of day.
func (a *arguments) moment(i int) (t time.Time, timed, ok bool) {
	switch v := a.values[i].(type) {
	case time.Time:
		return v.UTC(), !types.IsDateType(a.types[i]), true
	case types.Timespan:
		return a.now().Truncate(day).Add(v.AsTimeDuration()), true, true
	}
	text := a.spelled(i)
	if whole, _, _ := strings.Cut(text, "."); isNumeric(a.types[i]) {
		for _, width := range []int{6, 8, 12, 14} {
			if len(whole) <= width {
				if text = strings.Repeat("0", width-len(whole)) + text; width <= 8 {
					text = text[:width]
				}
				break
			}
		}
		if len(whole) > 14 || strings.HasPrefix(whole, "-") {
			return t, false, false
		}
	}
	return parseMoment(text, zone.Of(a.ctx))
}

func parseMoment(text string, z *zone.Zone) (t time.Time, timed, ok bool) {
	m := longMoment.FindStringSubmatch(text)
	if m == nil {
		m = delimitedMoment.FindStringSubmatch(text)
	}
	if m == nil {
		m = shortMoment.FindStringSubmatch(text)
	}
	if m == nil {
		return t, false, false
	} else if strings.Trim(strings.Join(m[1:], ""), "0.") == "" {
		return types.ZeroTime, m[4] != "", true
	}
	year := atoi(m[1])
	if len(m[1]) == 2 {
		year = fullYear(year)
	}
	t, ok = civil(year, atoi(m[2]), atoi(m[3]), atoi(m[4]), atoi(m[5]), atoi(m[6]))
	if t = t.Add(fractionOf(m[7])); m[8] != "" {
		offset, _ := time.ParseDuration(strings.Replace(m[8], ":", "h", 1) + "m")
		t = z.Clock(t.Add(-offset))
	}
	return t, m[4] != "", ok && inRange(t)
}

// anyDate is moment, with a warning if the argument is no date.
func (a *arguments) anyDate(i int) (time.Time, bool) {
	t, _, ok := a.moment(i)
	if !ok {
		a.warnOfDate(i)
	}
	return t, ok
}

func (a *arguments) warnOfDate(i int) {
	a.ctx.Warn(sqlerr.WrongValue.Number, "Incorrect datetime value: '%.100s'", a.text(i))
}

// date is anyDate, but for the zero date.
func (a *arguments) date(i int) (time.Time, bool) {
	t, _, ok := a.moment(i)
	if ok = ok && !t.Equal(types.ZeroTime); !ok {
		a.warnOfDate(i)
	}
	return t, ok
}

// hasDate reports whether an argument that may be a TIME is a date instead. Text is only if it is long enough to have both.
func (a *arguments) hasDate(i int) bool {
	switch a.values[i].(type) {
	case time.Time:
		return true
	case types.Timespan:
		return false
	}
	whole, _, _ := strings.Cut(a.spelled(i), ".")
	_, timed, ok := a.moment(i)
	return ok && timed && len(whole) >= len("20101112131") && (strings.ContainsAny(whole, " T") || !strings.ContainsAny(whole, ":-"))
}

// span reads an argument as a TIME, and gives the nearest to one that is out of range. It warns of one that is none.
func (a *arguments) span(i int) (span time.Duration, ok bool) {
	if v, isSpan := a.values[i].(types.Timespan); isSpan {
		return v.AsTimeDuration(), true
	} else if a.hasDate(i) {
		t, _, _ := a.moment(i)
		return t.Sub(t.Truncate(day)), true
	}
	if span, ok = parseSpan(a.spelled(i)); !ok || span.Abs() > timespan.Max {
		a.ctx.Warn(sqlerr.WrongValue.Number, "Truncated incorrect time value: '%.100s'", a.text(i))
	}
	return max(min(span, timespan.Max), -timespan.Max), ok
}

func parseSpan(text string) (time.Duration, bool) {
	var hours, minutes, seconds int
	m := delimitedSpan.FindStringSubmatch(text)
	if m != nil {
		hours, minutes, seconds = 24*atoi(m[2])+atoi(m[3]+m[5]), atoi(m[4]+m[6]), atoi(m[7])
	} else if m = compactSpan.FindStringSubmatch(text); m[2]+m[3] == "" || len(m[2]) > len("4294967295") {
		return 0, false
	} else {
		n := atoi(m[2])
		hours, minutes, seconds = n/10000, n/100%100, n%100
	}
	span, _ := time.ParseDuration(fmt.Sprintf("%dh%dm%ds", min(hours, 999), minutes, seconds))
	if span += fractionOf(m[len(m)-1]); m[1] != "" {
		span = -span
	}
	return span, minutes < 60 && seconds < 60
}

// CheckLiteral refuses a literal such as DATE '2021-02-29'. Its kind is DATE, TIME or DATETIME.
func CheckLiteral(kind, text string) error {
	_, _, ok := parseMoment(strings.TrimSpace(text), nil)
	if kind == "TIME" {
		span, isSpan := parseSpan(strings.TrimSpace(text))
		ok = isSpan && span.Abs() <= timespan.Max
	}
	if !ok {
		return sqlerr.WrongLiteral.New("Incorrect %s value: '%.100s'", kind, text)
	}
	return nil
}

// compared returns a string as it is compared with a date. One that is no date is the zero date.
func compared(ctx *sql.Context, text string) time.Time {
	if date, _, ok := parseMoment(strings.TrimSpace(text), zone.Of(ctx)); ok {
		return date
	}
	return types.ZeroTime
}
