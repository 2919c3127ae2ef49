package mend

import (
	"math/big"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/timespan"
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

// mendInterval is a mender for DATE_ADD, DATE_SUB, and + or - with an interval.
// go-mysql-server's wrap around, drop fractions, and give a time of day to a date.
func mendInterval(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	at := slices.IndexFunc(e.Children(), func(e sql.Expression) bool { _, ok := e.(*expression.Interval); return ok })
	if at < 0 {
		return nil, nil
	}
	interval, start := e.Children()[at].(*expression.Interval), e.Children()[1-at]
	operator, _ := e.(*expression.Arithmetic)
	_, subtracts := e.(*function.DateSub)
	s := shift{unitsOf(interval.Unit), at, subtracts || operator != nil && operator.Op == "-"}
	if _, twice := start.(*expression.Interval); s.units == nil || twice || operator != nil && (operator.Op == "*" || s.back && at == 0) {
		return nil, nil // for the planner to refuse
	}
	return &call{e, s.resultOf(ctx, start, interval.Child, operator != nil), s.eval}, nil
}

type shift struct {
	units []unit
	at    int // which argument is the interval
	back  bool
}

func (s shift) last() unit { return s.units[len(s.units)-1] }

func (s shift) resultOf(ctx *sql.Context, start, amount sql.Expression, byOperator bool) sql.Type {
	digits, _ := digitsOf(ctx, start)
	if added, _ := digitsOf(ctx, amount); s.last().name == "MICROSECOND" {
		digits = timespan.MaxDigits
	} else if len(s.units) == 1 && s.last().name == "SECOND" {
		if digits = max(digits, added); added > 0 && types.IsText(amount.Type(ctx)) {
			digits = timespan.MaxDigits
		}
	}
	t := start.Type(ctx)
	if l, ok := start.(*expression.Literal); ok && byOperator && types.IsText(t) { // it prints as the string would, and may match an index
		text, _ := l.Val.(string)
		if _, timed, _ := parseMoment(text, nil); timed {
			t = types.Datetime
		} else {
			t = types.Date
		}
		if digits > 0 {
			return types.LongText
		}
	}
	switch {
	case timespan.Is(t):
		return timespan.Of(digits)
	case types.IsDateType(t) && s.last().isOfDays():
		return types.Date
	case types.IsTime(t):
		return types.MustCreateDatetimeType(sqltypes.Datetime, digits)
	}
	return types.LongText
}

var digitRuns = regexp.MustCompile(`\d+`)

// amount returns the interval in the months or microseconds that its units are counted in.
func (s shift) amount(a *arguments) (int64, bool) {
	total := new(big.Int)
	switch last := s.last(); {
	case len(s.units) > 1:
		text := strings.TrimSpace(a.text(s.at))
		parts := digitRuns.FindAllString(text, len(s.units)+1)
		if len(parts) > len(s.units) {
			return 0, false
		} else if n := len(parts) - 1; last.name == "MICROSECOND" && n >= 0 && len(parts[n]) < timespan.MaxDigits {
			parts[n] = (parts[n] + "00000")[:timespan.MaxDigits]
		}
		for i, u := range s.units[len(s.units)-len(parts):] { // those that are missing are the largest
			total.Add(total, new(big.Int).Mul(big.NewInt(int64(atoi(parts[i]))), big.NewInt(u.size)))
		}
		if strings.HasPrefix(text, "-") {
			total.Neg(total)
		}
	case last.name == "SECOND":
		seconds := a.exact(s.at)
		total.SetString(seconds.Mul(seconds, big.NewRat(last.size, 1)).FloatString(0), 10)
	default:
		total.Mul(a.whole(s.at), big.NewInt(last.size))
	}
	if s.back {
		total.Neg(total)
	}
	const tenThousandYears = 10_000 * 366 * 86400e6
	return total.Int64(), total.CmpAbs(big.NewInt(tenThousandYears)) < 0 && (!s.last().months || total.BitLen() < 20)
}

func (s shift) eval(a *arguments) any {
	amount, fits := s.amount(a)
	if timespan.Is(a.result) {
		span, ok := a.span(1 - s.at)
		if end := span.Microseconds() + amount; ok && fits && !s.last().months && max(end, -end) <= timespan.Max.Microseconds() {
			return types.Timespan(end)
		}
		return a.overflowed()
	}
	t, ok := a.date(1 - s.at)
	if !ok {
		return nil
	} else if s.last().months {
		first := t.AddDate(0, int(amount), 1-t.Day())
		t = first.AddDate(0, 0, min(t.Day(), lastDay(first).Day())-1)
	} else {
		t = time.UnixMicro(t.UnixMicro() + amount).UTC()
	}
	if !fits || !inRange(t) {
		return a.overflowed()
	} else if !types.IsText(a.result) {
		return t
	} else if _, timed, _ := a.moment(1 - s.at); !timed && s.last().isOfDays() {
		return t.Format(time.DateOnly)
	}
	return momentText(t)
}

func (a *arguments) overflowed() any {
	const code = 1441
	a.ctx.Warn(code, "Datetime function: datetime field overflow")
	return nil
}

// momentText has a fraction only if that is not 0.
func momentText(t time.Time) string {
	return strings.TrimSuffix(t.Format("2006-01-02 15:04:05.000000"), ".000000")
}

// retypeDates gives the dates that a projection passes on the types that
// mendInterval has since given them. It returns nil if they have those.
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
