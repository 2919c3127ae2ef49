package expr

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/timespan"
	"github.com/varvedb/varve/internal/sql/value"
)

// unit is one that an interval may have. Its size is in months, or else in microseconds.
type unit struct {
	name   string
	size   int64
	months bool
}

// units has those that a compound such as DAY_SECOND spans next to each other.
var units = []unit{
	{"QUARTER", 3, true}, {"YEAR", 12, true}, {"MONTH", 1, true}, {"WEEK", 7 * 86400e6, false},
	{"DAY", 86400e6, false}, {"HOUR", 3600e6, false}, {"MINUTE", 60e6, false}, {"SECOND", 1e6, false}, {"MICROSECOND", 1, false},
}

// unitsOf returns nil for a name that is none.
func unitsOf(name string) []unit {
	names := strings.Split(strings.TrimPrefix(strings.ToUpper(name), "SQL_TSI_"), "_")
	first := slices.IndexFunc(units, func(u unit) bool { return u.name == names[0] })
	last := slices.IndexFunc(units, func(u unit) bool { return u.name == names[len(names)-1] })
	if first < 0 || last < first {
		return nil
	}
	return units[first : last+1]
}

func (u unit) isOfDays() bool { return u.months || u.size >= day.Microseconds() }

func errUnknownUnit(name string) error {
	return sqlerr.Syntax.New("'%.64s' is not a unit of time", name)
}

// shift is the addition or the subtraction of an interval.
type shift struct {
	units []unit
	back  bool
}

// AddInterval returns start + INTERVAL amount unit, or start minus that.
func (b *Builder) AddInterval(start, amount Expr, unitName string, back bool) (Expr, error) {
	s := shift{unitsOf(unitName), back}
	if s.units == nil {
		return nil, errUnknownUnit(unitName)
	} else if len(s.units) == 1 && s.last().name == "SECOND" {
		amount = asOperand(amount, 'n')
	} else if len(s.units) == 1 {
		amount = asOperand(amount, 'i')
	}
	format := "(%s + interval %s "
	if back {
		format = "(%s - interval %s "
	}
	c := apply(&Function{Name: "date_add", Traits: MayBeNull, Eval: s.eval}, s.resultOf(b, start, amount), forTime(start), amount)
	c.level = coercible
	return c.printedAs(format + strings.ToLower(unitName) + ")"), nil
}

func (s shift) last() unit { return s.units[len(s.units)-1] }

func (s shift) resultOf(b *Builder, start, amount Expr) sql.Type {
	k, digits := kindOf(start.Type()), scaleOf(start.Type())
	if !k.isTemporal() {
		return b.timeTextType()
	} else if s.last().name == "MICROSECOND" {
		digits = timespan.MaxDigits
	} else if len(s.units) == 1 && s.last().name == "SECOND" {
		added, _ := b.digitsOf(amount)
		digits = max(digits, added)
		if kindOf(amount.Type()).isString() && (added > 0 || b.Rules != OldTableRules) {
			digits = timespan.MaxDigits
		}
	}
	if k == kindSpan && (!s.units[0].isOfDays() || s.last().name == "MICROSECOND") { // otherwise it is a time of today
		return timespan.Of(digits)
	} else if k == kindDate && s.last().isOfDays() {
		return types.Date
	}
	return momentType(digits)
}

// timeTextType is that of a string to which time has been added. MySQL makes it a CHAR, which drivers can read a date from.
func (b *Builder) timeTextType() sql.Type {
	return types.MustCreateString(sqltypes.Char, 29, b.connection())
}

var digitRuns = regexp.MustCompile(`\d+`)

// amount returns the interval in the months or microseconds that its units are counted in.
func (s shift) amount(a *Arguments) (_ int64, fits bool) {
	var total integer
	switch last := s.last(); {
	case len(s.units) > 1:
		total, fits = s.compound(wholeCharacters(strings.Trim(a.Text(1), blanks), maxTimeText))
	case last.name == "SECOND":
		total, fits = microsecondsIn(a.exact(1))
	default:
		total, fits = a.whole(1).times(signed(last.size))
	}
	if s.back {
		total = total.negated()
	}
	const tenThousandYears = 10_000 * 366 * 86400e6
	return int64(total.bits()), fits && total.abs < tenThousandYears && (!s.last().months || total.abs < 1<<20)
}

// compound reads an interval such as '1:30'. The parts that are missing are the largest.
func (s shift) compound(text string) (total integer, fits bool) {
	parts := digitRuns.FindAllString(text, len(s.units)+1)
	if len(parts) > len(s.units) {
		return total, false
	} else if n := len(parts) - 1; s.last().name == "MICROSECOND" && n >= 0 && len(parts[n]) < timespan.MaxDigits {
		parts[n] = (parts[n] + "00000")[:timespan.MaxDigits]
	}
	for i, u := range s.units[len(s.units)-len(parts):] {
		part, partFits := signed(int64(atoi(parts[i]))).times(signed(u.size))
		if total, fits = total.plus(part); !fits || !partFits {
			return total, false
		}
	}
	return total.withSign(strings.HasPrefix(text, "-")), true
}

func (s shift) eval(a *Arguments) value.Value {
	amount, fits := s.amount(a)
	if kindOf(a.call.t) == kindSpan {
		span, ok := a.span(0)
		if end := span.Microseconds() + amount; ok && fits && max(end, -end) <= timespan.Max.Microseconds() {
			return value.Duration(end)
		}
		return a.overflowed()
	}
	t, ok := a.date(0)
	if !ok {
		return value.Null
	} else if !fits {
		return a.overflowed()
	} else if s.last().months {
		first := t.AddDate(0, int(amount), 1-t.Day())
		t = first.AddDate(0, 0, min(t.Day(), lastDay(first).Day())-1)
	} else {
		t = time.UnixMicro(t.UnixMicro() + amount).UTC()
	}
	if !inRange(t) {
		return a.overflowed()
	} else if !kindOf(a.call.t).hasDate() && s.last().isOfDays() && !a.at(0).moment(a.Env).timed {
		return value.Text(momentText(t, false, 0))
	}
	return a.moment(t)
}

func (a *Arguments) overflowed() value.Value {
	a.Env.warn(errTimeOverflow.Number, "Datetime function: datetime field overflow")
	return value.Null
}

// TimestampDiff returns how many whole units there are between two dates.
func (b *Builder) TimestampDiff(unitName string, from, to Expr) (Expr, error) {
	units := unitsOf(unitName)
	if len(units) != 1 {
		return nil, errUnknownUnit(unitName)
	}
	return apply(&Function{Name: "timestampdiff", Traits: MayBeNull, Eval: func(a *Arguments) value.Value {
		from, fromKnown := a.date(0)
		to, toKnown := a.date(1)
		switch {
		case !fromKnown || !toKnown:
			return value.Null
		case !units[0].months:
			return value.Int((to.UnixMicro() - from.UnixMicro()) / units[0].size)
		case to.Before(from):
			return value.Int(-wholeMonths(to, from) / units[0].size)
		}
		return value.Int(wholeMonths(from, to) / units[0].size)
	}}, types.Int64, forTime(from), forTime(to)).printedAs("timestampdiff(" + strings.ToLower(units[0].name) + ", %s, %s)"), nil
}

func wholeMonths(from, to time.Time) int64 {
	months := 12*(to.Year()-from.Year()) + int(to.Month()-from.Month())
	if to.Day() < from.Day() || to.Day() == from.Day() && clockOf(to) < clockOf(from) {
		months--
	}
	return int64(months)
}

// Extract returns EXTRACT(unit FROM e).
func (b *Builder) Extract(unitName string, e Expr) (Expr, error) {
	units := unitsOf(unitName)
	if units == nil {
		return nil, errUnknownUnit(unitName)
	}
	f := &Function{Name: "extract", Traits: MayBeNull, Eval: func(a *Arguments) value.Value { return extractUnits(a, units) }}
	c := apply(f, types.Int64, forTime(e))
	c.letters = "t"
	if units[len(units)-1].isOfDays() {
		c.letters = "d"
	}
	return c.printedAs("extract(" + strings.ToLower(unitName) + " from %s)"), nil
}

// extractUnits joins the digits of each unit, and gives them a TIME's sign.
func extractUnits(a *Arguments, wanted []unit) value.Value {
	t, x := types.ZeroTime, a.at(0)
	var span time.Duration
	var ok bool
	datePart := func(name string) int { return dateParts[name](t) }
	d, incomplete := incompleteDate{}, false
	if (wanted[len(wanted)-1].isOfDays() || isPartial(x.v)) && !strings.EqualFold(wanted[0].name, "week") {
		d, incomplete = a.incompleteDate(0)
	}
	if incomplete {
		t, ok, datePart = time.Time{}, true, d.part
	} else if wanted[len(wanted)-1].isOfDays() || a.hasDate(0) || strings.Count(x.spelled(), "-") == 2 && x.moment(a.Env).ok {
		t, ok = a.anyDate(0)
		span = clockOf(t)
	} else {
		span, ok = a.span(0)
	}
	if !ok {
		return value.Null
	}
	var n int64
	for _, u := range wanted {
		name := strings.ToLower(u.name)
		n *= 100
		if name == "microsecond" {
			n *= 1e4
		}
		if !u.isOfDays() {
			n += spanParts[name](span)
		} else if !isZeroDate(t) {
			n += int64(datePart(name))
		}
	}
	if span < 0 {
		return value.Int(-n)
	}
	return value.Int(n)
}
