package expr

import (
	"regexp"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// MySQL orders a computed TIME and a string by their text, and so finds 09:00:00 to be above '09:00' and below '8:00'.
// Beside a column, and for equality, its indexes and its plan decide, so Varve reads the string as a time.
//
// Elsewhere Varve reads a whole time as that time, and places the start of one, such as '09:00', where its text sorts.
// It refuses any other string, whose place would surprise whoever wrote it, and depends on the collation.

var (
	wholeTime   = regexp.MustCompile(`^-?\d{2,3}:[0-5]\d:[0-5]\d(\.\d+)?$`)
	startOfTime = regexp.MustCompile(`^(\d(\d(:([0-5](\d(:[0-5]?)?)?)?)?)?)?$`)
)

// placeTextAmongTimes converts, in place, the strings that MySQL would compare with a TIME's text.
func (b *Builder) placeTextAmongTimes(op Op, operands []Expr) {
	orders := op != Equal && op != NotEqual && op != NullSafeEqual
	if b.InTable || !orders || some(operands, kind.isNumber) || slices.ContainsFunc(operands, isTimeColumn) { // a table must go on computing what it has kept
		return
	}
	for i, e := range operands {
		// The text sorts just before a time, and no TIME lies in between. So the test decides which neighbour stands for it.
		shift := -time.Microsecond
		if len(operands) > 2 && i == 1 || len(operands) == 2 && (op == Less || op == GreaterOrEqual) == (i == 1) {
			shift = 0
		}
		if kindOf(e.Type()).isString() {
			operands[i] = apply(comparedText(shift), types.Time, e)
		}
	}
}

func isTimeColumn(e Expr) bool {
	_, ok := e.(*Column)
	return ok && kindOf(e.Type()) == kindSpan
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
