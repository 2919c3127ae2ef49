package optimize

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
)

// These are the fractions of rows that meet a condition about which nothing is known.
const (
	equalSelectivity   = 0.1
	flagSelectivity    = 0.4
	boundSelectivity   = 1.0 / 3
	betweenSelectivity = 0.1
	unknownSelectivity = 0.5
)

func boundsSelectivity(r plan.Range) float64 {
	switch {
	case len(r.Low) > 0 && len(r.High) > 0:
		return betweenSelectivity
	case len(r.Low) > 0 || len(r.High) > 0:
		return boundSelectivity
	}
	return 1
}

// selectivity guesses the fraction of rows that meet all of some conditions.
func (e *estimator) selectivity(conditions ...expr.Expr) float64 {
	fraction := 1.0
	for _, c := range conditions {
		fraction *= e.selectivityOf(c)
	}
	return fraction
}

func (e *estimator) selectivityOf(c expr.Expr) float64 {
	switch c := c.(type) {
	case *expr.And:
		return e.selectivity(c.Operands...)
	case *expr.Or:
		missed := 1.0
		for _, operand := range c.Operands {
			missed *= 1 - e.selectivityOf(operand)
		}
		return 1 - missed
	case *expr.Not:
		return max(1-e.selectivityOf(c.Operand), equalSelectivity)
	case *expr.Comparison:
		switch c.Op {
		case expr.Equal, expr.NullSafeEqual:
			return e.equalitySelectivity(c.Left, c.Right)
		case expr.NotEqual:
			return 1 - equalSelectivity
		}
		return boundSelectivity
	case *expr.InList:
		return min(float64(len(c.List))*e.equalitySelectivity(c.Operand, nil), unknownSelectivity)
	case *expr.Between, *expr.Like:
		return betweenSelectivity
	}
	// IS NULL is among these: applications ask it of columns such as deleted_at, where it is mostly true.
	return unknownSelectivity
}

// equalitySelectivity assumes that the side with fewer distinct values has only values of the other.
func (e *estimator) equalitySelectivity(left, right expr.Expr) float64 {
	if distinct := max(e.distinctValues(left), e.distinctValues(right)); distinct > 0 {
		return 1 / distinct
	}
	if isFlag(left.Type()) {
		return flagSelectivity
	}
	if a, b := e.originOf(left).table, e.originOf(right).table; a != nil && b != nil && a != b {
		return min(1/min(a.rows(), b.rows()), equalSelectivity)
	}
	return equalSelectivity
}

// isFlag reports whether a type is one that is given to columns with a handful of values.
func isFlag(t sql.Type) bool {
	text, isText := t.(sql.StringType)
	return types.IsEnum(t) || t.Type() == sqltypes.Int8 || t.Type() == sqltypes.Uint8 || isText && text.MaxCharacterLength() == 1
}

func (e *estimator) originOf(value expr.Expr) origin {
	if c, ok := value.(*expr.Column); ok {
		return e.origins[c.ID]
	}
	return origin{}
}

// distinctValues estimates how many values a column has in its whole table. It is 0 unless an index begins with the column.
func (e *estimator) distinctValues(value expr.Expr) float64 {
	from := e.originOf(value)
	if from.table == nil {
		return 0
	}
	for _, index := range from.table.table.Schema().Indexes {
		if index.Kind == plan.Ordinary && len(index.Parts) > 0 && index.Parts[0] == from.ordinal {
			return max(from.table.rows()/from.table.rowsPerKey(index, 1), 1)
		}
	}
	return 0
}

// groups estimates how many distinct values some keys have among the rows that meet some conditions.
func (e *estimator) groups(keys []*expr.Column, rows float64, conditions []expr.Expr) float64 {
	groups := 1.0
	for _, key := range keys {
		if slices.ContainsFunc(conditions, func(c expr.Expr) bool { return equates(c, key.ID) }) {
			continue
		}
		if distinct := e.distinctValues(key); distinct > 0 {
			groups *= distinct
		} else {
			groups *= max(rows*unknownSelectivity, 1) // too few would make looking each one up seem cheap
		}
	}
	return min(groups, rows)
}

func equates(c expr.Expr, id expr.ColumnID) bool {
	comparison, ok := c.(*expr.Comparison)
	return ok && comparison.Op == expr.Equal && slices.ContainsFunc(c.Children(), func(side expr.Expr) bool {
		column, ok := side.(*expr.Column)
		return ok && column.ID == id
	})
}
