package describe

import (
	"slices"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	stored "github.com/varvedb/varve/internal/sql/row"
)

// screen is a condition that reads nothing but a column that names the database, such as
// TABLE_SCHEMA LIKE 'shop%'. No index serves it, but it can be tried before a database is opened.
type screen struct {
	condition expr.Expr
	column    expr.ColumnID
}

// Screen implements plan.Screener.
func (t *table) Screen(scan *plan.Scan, conditions []expr.Expr) func(*expr.Env, func() error) error {
	var screens []screen
	for _, condition := range conditions {
		hasSubquery := false
		plan.EachSubquery(condition, func(*plan.Subquery) { hasSubquery = true })
		if hasSubquery || expr.Volatile(condition) {
			continue
		}
		reads := plan.Reads(condition).IDs()
		for _, c := range scan.Columns {
			if t.namesDatabase(c.Ordinal) && slices.Equal(reads, []expr.ColumnID{c.ID}) {
				screens = append(screens, screen{condition, c.ID})
			}
		}
	}
	return func(env *expr.Env, yield func() error) error { return t.read(env, scan, screens, yield) }
}

// rulesOut reports whether the condition holds for no row of a database.
// An error is left for the rows themselves to bring about.
func (s screen) rulesOut(env *expr.Env, database string) bool {
	quiet := env.Quiet()
	for _, value := range []any{database, nil} {
		quiet.Columns[s.column] = stored.Unbox(value)
		holds, err := expr.Holds(quiet, s.condition)
		if holds || err != nil {
			return false
		}
	}
	return true
}
