package procedure

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/value"
)

// A Formula is an expression that has been bound to the variables of one call. To evaluate it again takes no
// search for its plan or its variables, and none of the work of a statement.
type Formula interface {
	// Evaluate returns nil and no error, having done nothing, if the expression must be planned again.
	// Otherwise its result is good until the next evaluation.
	Evaluate(ctx *sql.Context) (*Variable, error)
}

// Use says what the value of an expression is for.
type Use struct {
	ToStore  bool // in strict mode a bad value is then an error
	Tested   bool // by IF or a loop, where that is so only within a strict write or such a value
	Repeated bool // so a Formula is wanted
}

// maxFormulas bounds the plans that one call keeps from being collected.
const maxFormulas = 256

// evaluate returns a value that the caller must take before it evaluates anything else.
func (c *call) evaluate(s *scope, e *sqlparser.Expr, use Use) (_ *Variable, err error) {
	formula, asked := c.formulas[e]
	if formula != nil {
		if v, err := formula.Evaluate(c.ctx); v != nil || err != nil {
			return v, err
		}
	}
	use.Repeated = formula != nil || c.repeats && !asked && len(c.formulas) < maxFormulas
	c.evaluated, formula, err = c.host.Evaluate(c.ctx, e, s, use)
	if use.Repeated && err == nil {
		if c.formulas == nil {
			c.formulas = map[*sqlparser.Expr]Formula{}
		}
		c.formulas[e] = formula
	}
	return &c.evaluated, err
}

// take returns the result of an evaluation, and leaves no value there that nobody is charged for.
func (v *Variable) take() (taken value.Value) {
	taken, v.Value = v.Value, value.Null
	return taken
}
