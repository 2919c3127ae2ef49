package mend

import (
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/timespan"
)

// castLength matches the length of a cast to DECIMAL, which only its text tells. The planner's own have none.
var castLength = regexp.MustCompile(`\((\d+)(?:,\s*(\d+))?\)\)$`)

func mendCast(ctx *sql.Context, c *expression.Convert) (sql.Expression, error) {
	switch from, to := c.Child.Type(ctx), c.Type(ctx); {
	case types.IsJSON(to):
		return keepIntegers(ctx, c)
	case timespan.Is(to):
		return mendSpanCast(c), nil
	case types.IsTextOnly(to):
		return mapChildren(ctx, c, 0, asText)
	case types.IsDecimal(to) && castLength.MatchString(c.String()):
		length := castLength.FindStringSubmatch(c.String())
		precision, _ := strconv.Atoi(length[1])
		scale, _ := strconv.Atoi(length[2])
		return &call{c, to, castToDecimal(precision, scale)}, nil
	case to == types.Int64 && from == types.Uint64:
		return &call{c, to, func(a *arguments) any { return int64(a.exact(0).Num().Uint64()) }}, nil
	case types.IsInteger(to) && types.IsFloat(from):
		return &call{c, to, func(a *arguments) any {
			a.values[0], a.types[0] = math.RoundToEven(a.float(0)), types.Float64
			return a.unmended()
		}}, nil
	case types.IsNumber(to):
		return mapChildren(ctx, c, 0, asNumber)
	}
	return nil, nil
}

// asNumber has a date read as its digits, as in 20200131.
func asNumber(ctx *sql.Context, e sql.Expression) sql.Expression {
	t := e.Type(ctx)
	if !types.IsTime(t) {
		return spanAsNumber(ctx, e)
	}
	layout, result := "20060102150405", sql.Type(types.Int64)
	if types.IsDateType(t) {
		layout = "20060102"
	} else if digits := precisionOf(t); digits > 0 {
		layout, result = layout+"."+strings.Repeat("0", digits), decimalType(digits)
	}
	return &call{&converted{e, t}, result, func(a *arguments) any {
		if t, ok := a.date(0); ok {
			return a.convert(t.Format(layout))
		}
		return a.convert(0)
	}}
}
