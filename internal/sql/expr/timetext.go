package expr

import (
	"regexp"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/timespan"
)

// MySQL reads a string beside a TIME as a time only if it is a constant beside a column, or a variable that an index
// is searched for. Otherwise it compares the TIME's text, and so finds 09:00:00 to be above '09:00' and below '8:00'.
//
// There Varve reads a whole time as that time, and places the start of one, such as '09:00', where its text sorts.
// It refuses any other string, whose place would surprise whoever wrote it, and depends on the collation.

var (
	wholeTime   = regexp.MustCompile(`^-?\d{2,3}:[0-5]\d:[0-5]\d(\.\d+)?$`)
	startOfTime = regexp.MustCompile(`^(\d(\d(:([0-5](\d(:[0-5]?)?)?)?)?)?)?$`)
)

// placeTextAmongTimes converts, in place, the strings that MySQL would compare with a TIME's text.
func (b *Builder) placeTextAmongTimes(op Op, operands []Expr) {
	if b.InTable || some(operands, kind.isNumber) || meetsTimeColumn(op, operands) { // a table must go on computing what it has kept
		return
	}
	for i, e := range operands {
		// The text sorts just before a time, and no TIME lies in between. So the test decides which neighbour stands for it.
		shift := -time.Microsecond
		switch {
		case op == Equal, op == NotEqual, op == NullSafeEqual:
			shift = timespan.Max + time.Hour
		case len(operands) > 2 && i == 1, len(operands) == 2 && (op == Less || op == GreaterOrEqual) == (i == 1):
			shift = 0
		}
		if kindOf(e.Type()).isString() {
			operands[i] = apply(comparedText(shift), types.Time, e)
		}
	}
}

func meetsTimeColumn(op Op, operands []Expr) bool {
	subject, others := operands[0], operands[1:]
	if len(operands) == 2 && kindOf(subject.Type()) != kindSpan {
		subject, others = operands[1], operands[:1]
	}
	column, ok := subject.(*Column)
	searches := op == Equal || op == NullSafeEqual
	return ok && kindOf(column.T) == kindSpan && (!column.Computed || column.Materialized) &&
		!slices.ContainsFunc(others, func(e Expr) bool { return !IsGiven(e) || !searches && Contains(e, isVariable) })
}

func isVariable(e Expr) bool {
	_, isUsers := e.(*UserVariable)
	p, isParam := e.(*Param)
	return isUsers || isParam && p.OfRoutine
}

func comparedText(shift time.Duration) *Function {
	return &Function{Name: "as_time_by_text", Eval: func(a *Arguments) any {
		text := a.Text(0)
		if wholeTime.MatchString(text) {
			return comparedSpan.Eval(a)
		} else if !startOfTime.MatchString(text) {
			return a.Fail(sqlerr.Unsupported.New("Comparing '%.40s' with this TIME is not supported, as MySQL would compare them as text; "+
				"write it as hh:mm:ss, or CAST it AS TIME", text))
		}
		span, _, _ := value{text + "00:00:00"[len(text):], types.LongText}.anySpan(a.Env)
		return spanValue(span + shift)
	}}
}
