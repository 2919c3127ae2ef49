package mend

import (
	"math"
	"regexp"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/timespan"
)

// wholeDecimal matches a cast to DECIMAL(10) or DECIMAL(10,0), which only its text tells.
var wholeDecimal = regexp.MustCompile(`\(\d+\)\)$`)

func mendCast(ctx *sql.Context, c *expression.Convert) (sql.Expression, error) {
	switch from, to := c.Child.Type(ctx), c.Type(ctx); {
	case types.IsJSON(to):
		return keepIntegers(ctx, c)
	case timespan.Is(to):
		return mendSpanCast(c), nil
	case types.IsTextOnly(to):
		return mapChildren(ctx, c, 0, asText)
	case types.IsDecimal(to) && wholeDecimal.MatchString(c.String()): // it would keep the fraction
		return &call{c, to, func(a *arguments) any {
			if a.values[0] = a.unmended(); a.values[0] == nil {
				return nil
			}
			return decimalOf(ratOf(a.decimal(0)), 0)
		}}, nil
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
