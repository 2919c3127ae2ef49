package expr

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/document"
	"github.com/varvedb/varve/internal/sql/partial"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/sqlmode"
	"github.com/varvedb/varve/internal/sql/timespan"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/zone"
)

// This file reads a value of any type as a date or a TIME.

const day = 24 * time.Hour

var (
	delimitedMoment = regexp.MustCompile(`^(\d{1,4})[[:punct:]]+(\d\d?)[[:punct:]]+(\d\d?)(?:(?:T|[[:punct:]\s]+)(\d\d?)(?:[[:punct:]]+(\d\d?)(?:[[:punct:]]+(\d\d?)(\.\d*)?([-+]\d\d:\d\d|Z)?)?)?)?(\D|$)`)
	longMoment      = regexp.MustCompile(`^(\d{4})(\d\d)(\d\d)(?:T?(\d\d)(\d\d)(\d\d)(\.\d*)?())?(\D|$)`)
	shortMoment     = regexp.MustCompile(`^(\d\d)(\d\d)(\d\d?)(?:T?(\d\d?)(\d\d?)?(\d\d?)?(\.\d*)?())?(\D|$)`)

	delimitedSpan = regexp.MustCompile(`^(-?)(?:(\d{1,9}) +(\d{1,9})(?::(\d+))?|(\d{1,18}):(\d+))(?::(\d+))?(\.\d*)?`)
	exponent      = regexp.MustCompile(`^[eE][-+]?\d`) // which makes digits a number that is no TIME
	compactSpan   = regexp.MustCompile(`^(-?)(\d{0,18})(\.\d*)?`)
)

// maxTimeText is as much of a string as is read for a date or a TIME.
const maxTimeText = 128

// reading is the outcome of reading a value as a date.
type reading struct {
	time.Time      // which may be the zero date
	ok        bool // it is a date
	timed     bool // it came with a time of day
	offset    bool // and with an offset from UTC
	trailing  bool // something else followed it
	zeroPart  bool // it would be a date, but its month or its day is 0
	badDay    bool // it would be a date, but its month has fewer days

	incomplete *incompleteDate // as it was written, if it has a zeroPart
}

// incompleteDate has a month or a day that is 0. Some functions read its parts, in any sql_mode. See also package partial.
type incompleteDate struct {
	year, month, day int
	clock            time.Duration
}

func (d incompleteDate) part(name string) int {
	return map[string]int{"year": d.year, "quarter": (d.month + 2) / 3, "month": d.month, "day": d.day}[name]
}

// incompleteDate reads an argument, if it is such a date.
func (a *Arguments) incompleteDate(i int) (incompleteDate, bool) {
	if kindOf(a.at(i).t).isTemporal() && !isPartial(a.values[i]) {
		return incompleteDate{}, false
	}
	r := a.at(i).moment(a.Env)
	if r.incomplete == nil || kindOf(a.at(i).t).isNumber() && a.Float(i) < 101 { // MySQL takes no smaller number for a date
		return incompleteDate{}, false
	} else if r.trailing {
		a.Env.warn(sqlerr.WrongValue.Number, "Truncated incorrect datetime value: '%.128s'", a.Text(i))
	}
	return *r.incomplete, true
}

// leastDateNumber stands for 2000-01-01. MySQL reads no smaller number as a date, not even as a partial one.
const leastDateNumber = 101

// partialDate returns the value that stands for x, if its reading is an incomplete date that MySQL would keep and that Varve can.
// A table's own expressions make none of text or of a number, since they must go on computing what they always have.
func (x datum) partialDate(env *Env, r reading) (time.Time, bool) {
	d := r.incomplete
	if t, isDate := asTime(x.v); isDate || d == nil || d.clock != 0 || r.trailing || r.offset {
		return t, isDate && d != nil
	} else if env == nil || env.Rules != QueryRules || env.refusesPartialDate() || kindOf(x.t).isNumber() && x.float(nil) < leastDateNumber {
		return time.Time{}, false
	}
	return partial.Date(d.year, d.month, d.day), true
}

// asPartialDate is partialDate for a value that has not been read. It reads it only if the sql_mode allows such dates.
func (x datum) asPartialDate(env *Env) (time.Time, bool) {
	if t, isDate := asTime(x.v); isDate {
		return t, partial.Rank(t) > 0
	} else if env == nil || env.Rules != QueryRules || env.refusesPartialDate() {
		return time.Time{}, false
	}
	return x.partialDate(env, x.moment(env))
}

func (env *Env) refusesPartialDate() bool {
	return sql.LoadSqlMode(env.Ctx).ModeEnabled(sql.NoZeroInDate)
}

func isZeroDate(t time.Time) bool { return t.Unix() < startOfYear0 && partial.Rank(t) == 0 }

func clockOf(t time.Time) time.Duration {
	if partial.Rank(t) > 0 {
		return 0
	}
	return t.Sub(t.Truncate(day))
}

func (env *Env) now() time.Time { return zone.Of(env.Ctx).Clock(env.Ctx.QueryTime()) }

// spelled returns the text of a value, without an exponent if it is a number.
func (x datum) spelled() (text string) {
	if doc, ok := row.DocumentOf(x.v); ok {
		if inner, ok := document.Scalar(doc).(string); ok {
			x.v = value.Text(inner)
		}
	}
	if kindOf(x.t).isNumber() {
		text = x.decimal(nil).Text('f')
	} else {
		text = strings.Trim(x.text(), blanks)
	}
	return text[:min(len(text), maxTimeText)]
}

func (x datum) moment(env *Env) reading {
	switch x.v.Form() {
	case value.FormDatetime:
		v := x.v.Time()
		if partial.Rank(v) > 0 {
			year, month, day := partial.Parts(v)
			return reading{timed: kindOf(x.t) != kindDate, zeroPart: true, incomplete: &incompleteDate{year, month, day, 0}}
		}
		return reading{Time: v, ok: true, timed: kindOf(x.t) != kindDate}
	case value.FormDuration:
		if env.ForIndex {
			env.refusal = ErrReadsToday
		}
		env.ReadLocally = true
		return reading{Time: env.now().Truncate(day).Add(spanIn(x.v)), ok: true, timed: true}
	}
	text := x.spelled()
	if x.isNumberInDocument() && env.Rules != OldTableRules { // an old table may have kept such a date
		return reading{}
	} else if kindOf(x.t).isNumber() {
		whole, _, _ := strings.Cut(text, ".")
		widths := []int{len("yymmdd"), len("yyyymmdd"), len("yymmddhhmmss"), len("yyyymmddhhmmss")}
		i := slices.IndexFunc(widths, func(width int) bool { return len(whole) <= width })
		if i < 0 || whole[0] == '-' {
			return reading{}
		} else if whole == "0" && !x.decimal(nil).IsZero() { // to MySQL, the zero date and a fraction of a second
			return reading{zeroPart: true}
		}
		text = strings.Repeat("0", widths[i]-len(whole)) + text
		if i < 2 {
			text = text[:widths[i]]
		}
	}
	r := parseMoment(text, env.offsetZone())
	if r.offset {
		env.ReadLocally = true
	}
	return r
}

func parseMoment(text string, z *zone.Zone) reading {
	if r, ok := parseUsualMoment(text); ok {
		return r
	}
	var m []string
	for _, form := range []*regexp.Regexp{longMoment, delimitedMoment, shortMoment} {
		if m = form.FindStringSubmatch(text); m != nil {
			break
		}
	}
	if m == nil {
		return reading{}
	}
	r := reading{Time: types.ZeroTime, ok: true, timed: m[4] != "", trailing: m[9] != ""}
	if strings.Trim(strings.Join(m[1:8], ""), "0.") == "" {
		return r
	}
	year := atoi(m[1])
	if len(m[1]) == 2 {
		year = fullYear(year)
	}
	r.Time, r.ok = civil(year, atoi(m[2]), atoi(m[3]), atoi(m[4]), atoi(m[5]), atoi(m[6]))
	if month, date := atoi(m[2]), atoi(m[3]); !r.ok && month <= 12 && date <= 31 {
		_, hasClock := civil(year, 1, 1, atoi(m[4]), atoi(m[5]), atoi(m[6]))
		r.zeroPart, r.badDay = hasClock && month*date == 0, hasClock && month*date > 0
		if r.zeroPart {
			r.incomplete = &incompleteDate{year, month, date, clockOf(r.Time) + fractionOf(m[7])}
		}
	}
	r.Time = r.Add(fractionOf(m[7]))
	if m[8] != "" {
		offset, _ := time.ParseDuration(strings.Replace(m[8], ":", "h", 1) + "m")
		r.Time, r.offset = r.Add(-offset), true
		if z != nil {
			r.Time = z.Show(r.Time)
		}
	}
	r.ok = r.ok && inRange(r.Time)
	return r
}

// parseUsualMoment spares the spellings that drivers send a regular expression.
func parseUsualMoment(text string) (_ reading, ok bool) {
	const longest = "0000-00-00 00:00:00.000000"
	if len(text) != len(time.DateOnly) && (len(text) < len(time.DateTime) || len(text) == len(time.DateTime+".") || len(text) > len(longest)) {
		return reading{}, false
	}
	var parts [7]int
	part := 0
	for i := range len(longest) {
		c := longest[i] // what the text lacks is 0
		if i < len(text) {
			c = text[i]
		}
		switch {
		case longest[i] != '0' && c == longest[i]:
			part++
		case longest[i] == '0' && c-'0' <= 9:
			parts[part] = 10*parts[part] + int(c-'0')
		default:
			return reading{}, false
		}
	}
	t, ok := civil(parts[0], parts[1], parts[2], parts[3], parts[4], parts[5])
	return reading{Time: t.Add(time.Duration(parts[6]) * time.Microsecond), ok: true, timed: len(text) > len(time.DateOnly)}, ok
}

// refuseIfKept fails the call that is being evaluated if MySQL, in the session's sql_mode, would take
// for a date what Varve cannot hold. To go on with NULL or the zero date would lose the value.
func (env *Env) refuseIfKept(r reading, text string) {
	if !r.zeroPart && !r.badDay {
		return
	}
	mode := sql.LoadSqlMode(env.Ctx)
	if r.zeroPart && !mode.ModeEnabled(sql.NoZeroInDate) {
		env.refusal = sqlerr.Unsupported.New("The date '%.40s' is not supported here, as it has a zero month or day; give a whole date, "+
			"or add NO_ZERO_IN_DATE to sql_mode to have it treated as invalid", text)
	} else if r.badDay && mode.ModeEnabled(sql.AllowInvalidDates) {
		env.refusal = sqlerr.Unsupported.New("The date '%.40s' is not supported; correct it, or take ALLOW_INVALID_DATES out of sql_mode", text)
	}
}

// takeRefusal returns, just once, the error that refuseIfKept or encodeWhole has recorded.
func (env *Env) takeRefusal() error {
	err := env.refusal
	env.refusal = nil
	return err
}

func (x datum) warnOfDate(env *Env) {
	env.warn(sqlerr.WrongValue.Number, "Incorrect datetime value: '%.128s'", x.text())
}

// anyDate is moment, with a warning if the value is no date.
func (x datum) anyDate(env *Env) (time.Time, bool) {
	r := x.moment(env)
	if !r.ok && isPartial(x.v) { // which MySQL takes for NULL, wherever it needs a day of the calendar
		return r.Time, false
	} else if !r.ok {
		env.refuseIfKept(r, x.text())
		x.warnOfDate(env)
	} else if r.trailing {
		env.warn(sqlerr.WrongValue.Number, "Truncated incorrect datetime value: '%.128s'", x.text())
	}
	return r.Time, r.ok
}

// permittedDate is anyDate, but makes no zero date of text or a number if the sql_mode refuses those. What a table keeps must not depend on the mode.
func (x datum) permittedDate(env *Env) (time.Time, bool) {
	t, ok := x.anyDate(env)
	if ok && isZeroDate(t) && !kindOf(x.t).isTemporal() && env != nil && env.Rules == QueryRules && env.refusesZeroDate() {
		x.warnOfDate(env)
		return t, false
	}
	return t, ok
}

func (env *Env) refusesZeroDate() bool {
	return sql.LoadSqlMode(env.Ctx).ModeEnabled(sqlmode.NoZeroDate)
}

// date is anyDate, but does not take the zero date for one.
func (x datum) date(env *Env) (time.Time, bool) {
	t, ok := x.anyDate(env)
	if ok && isZeroDate(t) {
		x.warnOfDate(env)
		return t, false
	}
	return t.UTC(), ok
}

// hasDate reports whether a value that may be a TIME is a date instead. Text is one only if
// it is long enough to have both a date and a time.
func (x datum) hasDate(env *Env) bool {
	if k := kindOf(x.t); k.isTemporal() {
		return k.hasDate()
	}
	whole, _, _ := strings.Cut(x.spelled(), ".")
	if len(whole) < len("20101112131") || !strings.ContainsAny(whole, " T") && strings.ContainsAny(whole, ":-") {
		return false
	}
	r := x.moment(env)
	if r.timed {
		env.refuseIfKept(r, whole)
	}
	return r.ok && r.timed
}

// anySpan reads a value as a TIME, which may be out of range.
func (x datum) anySpan(env *Env) (span time.Duration, ok, trailing bool) {
	if x.v.Form() == value.FormDuration {
		return spanIn(x.v), true, false
	} else if kindOf(x.t) == kindJSON && env.Rules != OldTableRules && !strings.Contains(x.spelled(), ":") {
		return 0, false, false
	}
	x, first, last := x.inMicroseconds()
	if x.hasDate(env) { // MySQL rounds only once the date is gone, so it can reach 24:00:00
		r := x.moment(env)
		return clockOf(r.Time) + first, true, r.trailing
	}
	text := x.spelled()
	if strings.HasPrefix(text, "-") {
		last = -last
	}
	span, ok, trailing = parseSpan(text)
	return span + last, ok, trailing // as in MySQL
}

var beyondMicroseconds = regexp.MustCompile(`^([^.]*\.\d{6})(\d+)`)

// inMicroseconds cuts a text's fraction to six digits. It returns what rounding would add, by the first of the others and by the last.
func (x datum) inMicroseconds() (_ datum, first, last time.Duration) {
	if kindOf(x.t) != kindText {
		return x, 0, 0
	}
	text := x.spelled()
	m := beyondMicroseconds.FindStringSubmatch(text)
	if m == nil {
		return x, 0, 0
	}
	return datum{value.Text(m[1] + text[len(m[0]):]), types.LongText}, fractionOf("000000" + m[2]), fractionOf("000000" + m[2][len(m[2])-1:])
}

// isNumberInDocument finds a number that, unlike others, is no date.
func (x datum) isNumberInDocument() bool {
	if kindOf(x.t) != kindJSON {
		return false
	}
	return x.number().Form() != value.FormBytes
}

// forTime takes an operand that is read as a date or a TIME. MySQL reads the text of a COALESCE or a NULLIF of documents, and so takes its number for one.
func forTime(e Expr) Expr {
	if kindOf(e.Type()) != kindJSON || !givesTextForTime(e) {
		return e
	}
	return apply(documentsText, stringType(sql.Collation_utf8mb4_bin, unbounded), e).printedAs("%s")
}

func givesTextForTime(e Expr) bool {
	switch e := e.(type) {
	case *shared:
		return givesTextForTime(e.body)
	case *choice:
		return e.coalesces || e.isNullIf || slices.ContainsFunc(e.results(), givesTextForTime)
	case *Column:
		return e.Merged && givesTextForTime(e.Of)
	}
	return false
}

var documentsText = &Function{Name: "documents_text", Eval: func(a *Arguments) value.Value { return value.Text(a.at(0).spelled()) }}

// span is anySpan, with a warning and the nearest TIME if the value is not quite one.
func (x datum) span(env *Env) (time.Duration, bool) {
	if x.v.Form() == value.FormUint && kindOf(x.t) == kindUnsigned { // whose sign MySQL overlooks here
		x = datum{value.Int(int64(x.v.Uint())), types.Int64}
	}
	span, ok, trailing := x.anySpan(env)
	if !ok || trailing || span.Abs() > timespan.Max {
		env.warn(sqlerr.WrongValue.Number, "Truncated incorrect time value: '%.128s'", x.text())
	}
	return clampSpan(span), ok
}

func clampSpan(span time.Duration) time.Duration { return max(min(span, timespan.Max), -timespan.Max) }

func spanValue(span time.Duration) value.Value { return value.Duration(span.Microseconds()) }

// parseSpan returns the nearest below, and false, if there are over 59 minutes or seconds.
func parseSpan(text string) (span time.Duration, ok, trailing bool) {
	var hours, minutes, seconds int
	m := delimitedSpan.FindStringSubmatch(text)
	if m != nil {
		hours, minutes, seconds = 24*atoi(m[2])+atoi(m[3]+m[5]), atoi(m[4]+m[6]), atoi(m[7])
	} else if m = compactSpan.FindStringSubmatch(text); m[2]+m[3] == "" || len(m[2]) > len("4294967295") || exponent.MatchString(text[len(m[0]):]) {
		return 0, false, false
	} else {
		n := atoi(m[2])
		hours, minutes, seconds = n/10000, n/100%100, n%100
	}
	span = time.Duration(min(hours, 999)) * time.Hour
	switch {
	case minutes > 59:
		span += time.Hour - time.Microsecond
	case seconds > 59:
		span += time.Duration(minutes+1)*time.Minute - time.Microsecond
	default:
		span, ok = span+time.Duration(minutes*60+seconds)*time.Second+fractionOf(m[len(m)-1]), true
	}
	if m[1] != "" {
		span = -span
	}
	return span, ok, len(m[0]) < len(text)
}

// CheckLiteral refuses a literal such as DATE '2021-02-29'. Its kind is DATE, TIME or DATETIME.
func CheckLiteral(ctx *sql.Context, kind, text string) error {
	trimmed := datum{value.Text(text), types.LongText}.spelled()
	r := parseMoment(trimmed, nil)
	ok := (r.ok || r.zeroPart && !sql.LoadSqlMode(ctx).ModeEnabled(sql.NoZeroInDate)) && !r.trailing && r.timed == (kind == "DATETIME")
	if kind == "TIME" {
		span, isSpan, trailing := parseSpan(trimmed)
		ok = isSpan && !trailing && span.Abs() <= timespan.Max
	}
	if !ok {
		return sqlerr.WrongLiteral.New("Incorrect %s value: '%.100s'", kind, text)
	}
	return nil
}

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
	y, m, d := t.Date()
	return t, m == time.Month(month) && d == date && hour < 24 && minute < 60 && second < 60 && 0 <= y && y <= 9999
}

func inRange(t time.Time) bool { return startOfYear0 <= t.Unix() && t.Unix() < startOfYear10000 }

// These are in seconds since 1970.
const startOfYear0, startOfYear10000 = -daysBefore1970 * 86400, 253402300800
