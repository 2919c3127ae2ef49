package expr

import (
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/timespan"
	"github.com/varvedb/varve/internal/sql/value"
)

// These are the specifiers of DATE_FORMAT that Go has a layout for, and those that stand for several.
var (
	layouts   = [256]string{'a': "Mon", 'b': "Jan", 'c': "1", 'e': "2", 'j': "002", 'M': "January", 'W': "Monday", 'Y': "2006", 'y': "06"}
	shorthand = strings.NewReplacer("%%", "%%", "%T", "%H:%i:%s", "%r", "%h:%i:%s %p")
	weekModes = map[byte]int{'U': 0, 'u': 1, 'V': 2, 'X': 2, 'v': 3, 'x': 3}
)

const dateSpecifiers, clockSpecifiers = "abcDdejMmUuVvWwXxYy", "fHhIiklprSsT"

func formatDate(a *Arguments) value.Value {
	if d, ok := a.incompleteDate(0); ok {
		return formatMoment(a.Text(1), func(specifier byte) string { return d.field(a, specifier) }, d.clock)
	} else if t, ok := a.anyDate(0); ok {
		return formatMoment(a.Text(1), fieldsOf(t), clockOf(t))
	}
	return value.Null
}

func fieldsOf(t time.Time) func(specifier byte) string {
	return func(specifier byte) string { return dateField(specifier, t) }
}

// field is dateField. It refuses those of weeks and of days of the year, for which MySQL gives numbers that mean nothing.
func (d incompleteDate) field(a *Arguments, specifier byte) string {
	switch {
	case !strings.ContainsRune("YybcMmDde", rune(specifier)):
		a.Fail(sqlerr.Unsupported.New("%%%c is not supported for a date with a zero month or day", specifier))
		return ""
	case d.month == 0 && strings.ContainsRune("bcMm", rune(specifier)), d.day == 0 && strings.ContainsRune("Dde", rune(specifier)):
		return dateField(specifier, types.ZeroTime)
	}
	return dateField(specifier, time.Date(d.year, time.Month(max(d.month, 1)), max(d.day, 1), 0, 0, 0, 0, time.UTC))
}

// formatSpan is TIME_FORMAT, whose hours may be more than a day's.
func formatSpan(a *Arguments) value.Value {
	span, ok := a.span(0)
	text, printable := asString(formatMoment(a.Text(1), fieldsOf(types.ZeroTime), span.Abs()))
	if !ok || !printable {
		return value.Null
	} else if span < 0 {
		return value.Text("-" + text)
	}
	return value.Text(text)
}

// formatMoment returns NULL if the layout is empty, or asks the zero date what it cannot tell.
func formatMoment(layout string, dateField func(specifier byte) string, clock time.Duration) value.Value {
	if layout == "" {
		return value.Null
	} else if strings.Contains(layout, "T") || strings.Contains(layout, "r") {
		layout = shorthand.Replace(layout)
	}
	var text strings.Builder
	text.Grow(len(layout) + 8)
	for i := 0; i < len(layout); i++ {
		if layout[i] != '%' || i == len(layout)-1 {
			text.WriteByte(layout[i])
		} else {
			i++
			if !strings.ContainsRune(dateSpecifiers, rune(layout[i])) {
				text.WriteString(clockField(layout[i], clock))
			} else if field := dateField(layout[i]); field != "" {
				text.WriteString(field)
			} else {
				return value.Null
			}
		}
	}
	return value.Text(text.String())
}

func dateField(specifier byte, t time.Time) string {
	switch {
	case t.Equal(types.ZeroTime):
		return map[byte]string{'c': "0", 'D': "0th", 'd': "00", 'e': "0", 'm': "00", 'Y': "0000", 'y': "00"}[specifier]
	case specifier == 'Y' && t.Year() >= 1000:
		return strconv.Itoa(t.Year())
	case specifier == 'm':
		return twoDigits(int(t.Month()))
	case specifier == 'd':
		return twoDigits(t.Day())
	case layouts[specifier] != "":
		return t.Format(layouts[specifier])
	case specifier == 'w':
		return strconv.Itoa(int(t.Weekday()))
	case specifier == 'D' && t.Day()/10 != 1 && t.Day()%10 <= 3:
		return strconv.Itoa(t.Day()) + []string{"th", "st", "nd", "rd"}[t.Day()%10]
	case specifier == 'D':
		return strconv.Itoa(t.Day()) + "th"
	case specifier == 'X', specifier == 'x':
		year, _ := weekOf(t, weekModes[specifier])
		return fmt.Sprintf("%04d", year)
	}
	_, week := weekOf(t, weekModes[specifier])
	return twoDigits(week)
}

// twoDigits spells a number that is not negative with at least two digits. Below 100 it allocates nothing.
func twoDigits(n int) string {
	if n < 10 {
		return "00010203040506070809"[2*n:][:2]
	}
	return strconv.Itoa(n)
}

func clockField(specifier byte, clock time.Duration) string {
	switch hours := int(clock / time.Hour); specifier {
	case 'H':
		return twoDigits(hours)
	case 'k':
		return strconv.Itoa(hours)
	case 'h', 'I':
		return twoDigits((hours+11)%12 + 1)
	case 'l':
		return strconv.Itoa((hours+11)%12 + 1)
	case 'p':
		return []string{"AM", "PM"}[hours/12%2]
	case 'i':
		return twoDigits(int(spanParts["minute"](clock)))
	case 'S', 's':
		return twoDigits(int(spanParts["second"](clock)))
	case 'f':
		return fmt.Sprintf("%06d", spanParts["microsecond"](clock))
	}
	return string([]byte{specifier})
}

// parsedType returns the type of STR_TO_DATE, which has the parts that a constant layout names.
func parsedType(d *draft) sql.Type {
	layout, ok := d.b.fold(d.args[1])
	if !ok {
		return types.DatetimeMaxPrecision
	}
	text := strings.ReplaceAll(layout.text(), "%%", "")
	has := func(specifiers string) bool {
		return strings.ContainsFunc(specifiers, func(r rune) bool { return strings.Contains(text, "%"+string(r)) })
	}
	switch {
	case !has(clockSpecifiers):
		return types.Date
	case has(dateSpecifiers) && has("f"):
		return types.DatetimeMaxPrecision
	case has(dateSpecifiers):
		return types.Datetime
	case has("f"):
		return timespan.Of(timespan.MaxDigits)
	}
	return timespan.Of(0)
}

// parseDate is STR_TO_DATE. A date that lacks a part is NULL, as in MySQL's default mode.
func parseDate(a *Arguments) value.Value {
	s := dateScanner{rest: a.Text(0), fields: map[byte]int{}}
	layout := shorthand.Replace(a.Text(1))
	for i := 0; i < len(layout) && !s.failed; i++ {
		if s.rest = strings.TrimLeft(s.rest, " \t\r\n"); s.rest == "" {
			break
		} else if layout[i] == '%' && i < len(layout)-1 {
			i++
			s.scan(layout[i])
		} else if !unicode.IsSpace(rune(layout[i])) {
			s.failed, s.rest = s.rest[0] != layout[i], s.rest[1:]
		}
	}
	t, ok := s.moment(timespan.Is(a.call.t))
	switch {
	case !ok:
		f := s.fields
		text := fmt.Sprintf("%04d-%02d-%02d %02d:%02d:%02d", f['Y'], f['m'], f['d'], f['H']+f['h'], f['i'], f['s'])
		if !s.failed && f['f']+f['j']+f['U'] == 0 && !timespan.Is(a.call.t) {
			if t, ok := (datum{value.Text(text), types.LongText}).asPartialDate(a.Env); ok {
				return value.Time(t)
			}
		}
		a.Env.refuseIfKept(reading{zeroPart: !s.failed && f['Y']*f['m']*f['d'] == 0, badDay: !s.failed && f['d'] > 28}, a.Text(0))
		a.Env.warn(errWrongForFunction.Number, "Incorrect datetime value: '%.100s' for function str_to_date", a.Text(0))
		return value.Null
	case timespan.Is(a.call.t):
		return spanValue(clockOf(t))
	}
	return value.Time(t)
}

type dateScanner struct {
	rest   string
	fields map[byte]int // by one specifier for each
	week   byte         // the specifier of the week's number, if there is one
	failed bool
}

func (s *dateScanner) scan(specifier byte) {
	switch specifier {
	case 'Y', 'y':
		if digits := s.digits('Y', map[byte]int{'Y': 4, 'y': 2}[specifier]); len(digits) <= 2 {
			s.fields['Y'] = fullYear(s.fields['Y'])
		}
	case 'm', 'c':
		s.digits('m', 2)
	case 'd', 'e', 'D':
		s.digits('d', 2)
		if specifier == 'D' {
			s.rest = s.rest[min(len("th"), len(s.rest)):]
		}
	case 'H', 'k':
		s.digits('H', 2)
	case 'h', 'I', 'l':
		s.digits('h', 2)
	case 'i', 's', 'S':
		s.digits(byte(unicode.ToLower(rune(specifier))), 2)
	case 'f':
		s.fields['f'] = int(fractionOf(s.digits('f', timespan.MaxDigits)))
	case 'j':
		s.digits('j', 3)
	case 'w':
		s.digits('w', 1)
	case 'U', 'u', 'V', 'v':
		s.digits('U', 2)
		s.week = specifier
	case 'X', 'x':
		s.digits(specifier, 4)
	case 'M', 'b':
		s.word('m', 1, 12, func(i int) string { return time.Month(i).String() })
	case 'W', 'a':
		s.word('w', 0, 6, func(i int) string { return time.Weekday(i).String() })
	case 'p':
		s.word('p', 0, 1, func(i int) string { return []string{"AM", "PM"}[i] })
	case '.':
		s.rest = strings.TrimLeftFunc(s.rest, func(r rune) bool { return unicode.IsPunct(r) || unicode.IsSymbol(r) })
	case '@':
		s.rest = strings.TrimLeftFunc(s.rest, unicode.IsLetter)
	case '#':
		s.rest = strings.TrimLeftFunc(s.rest, unicode.IsDigit)
	default:
		s.failed = true
	}
}

func (s *dateScanner) digits(field byte, most int) string {
	digits := s.rest[:countDigits(s.rest[:min(most, len(s.rest))])]
	s.fields[field], s.rest, s.failed = atoi(digits), s.rest[len(digits):], digits == ""
	return digits
}

// word takes a name, or as much of it as tells it from the others.
func (s *dateScanner) word(field byte, first, last int, name func(int) string) {
	rest := strings.TrimLeftFunc(s.rest, unicode.IsLetter)
	word, matches := strings.ToLower(s.rest[:len(s.rest)-len(rest)]), 0
	for i := first; i <= last; i++ {
		if strings.HasPrefix(strings.ToLower(name(i)), word) {
			s.fields[field], matches = i, matches+1
		}
	}
	s.rest, s.failed = rest, matches != 1
}

func (s *dateScanner) moment(clockOnly bool) (time.Time, bool) {
	f := s.fields
	_, hasHalf := f['p']
	if hour, ok := f['h']; ok {
		f['H'], s.failed = hour%12+12*f['p'], s.failed || hour < 1 || hour > 12
	} else if hasHalf {
		return time.Time{}, false
	}
	if clockOnly {
		f['Y'], f['m'], f['d'] = 2000, 1, 1
	} else if f['j'] > 0 {
		t := time.Date(f['Y'], 1, f['j'], 0, 0, 0, 0, time.UTC)
		f['Y'], f['m'], f['d'] = t.Year(), int(t.Month()), t.Day()
	} else if _, hasDay := f['w']; hasDay && s.week != 0 {
		t := s.dayInWeek()
		f['Y'], f['m'], f['d'] = t.Year(), int(t.Month()), t.Day()
	}
	t, ok := civil(f['Y'], f['m'], f['d'], f['H'], f['i'], f['s'])
	return t.Add(time.Duration(f['f'])), ok && !s.failed && f['Y'] > 0
}

// dayInWeek returns the date that a year, a week and a weekday name. %V goes with %X, %v with %x, and the others with %Y.
func (s *dateScanner) dayInWeek() time.Time {
	year, hasYear := s.fields[map[byte]byte{'U': 'Y', 'u': 'Y', 'V': 'X', 'v': 'x'}[s.week]]
	week, mode := s.fields['U'], weekModes[s.week]
	s.failed = s.failed || !hasYear || week > 53 || week == 0 && mode&2 != 0
	return firstWeek(year, mode).AddDate(0, 0, 7*(week-1)+(s.fields['w']-mode&1+7)%7)
}
