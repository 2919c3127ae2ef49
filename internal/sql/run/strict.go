package run

import (
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/procedure"
)

// failsOnBadValue reports whether a division by zero or the like is an error in an expression of a routine that has a strict sql_mode.
// As in MySQL, it is in a value for a variable. In a condition it is only if the routine was called for such a value, or by a strict write.
func (h *routineHost) failsOnBadValue(use procedure.Use) bool {
	return use.ToStore || use.Tested && h.run.strict
}

// beginValue tells the functions that an expression calls what it is for. endValue takes the result.
func (h *routineHost) beginValue(use procedure.Use) (wasStrict bool) {
	wasStrict, h.run.strict = h.run.strict, h.run.strict || use.ToStore && h.vars.Strict
	return wasStrict
}

func (h *routineHost) endValue(wasStrict bool) { h.run.strict = wasStrict }

// isStrictWrite reports whether a bad value fails the running statement.
func (h *routineHost) isStrictWrite() bool {
	switch ast := h.run.statement.AST.(type) {
	case *sqlparser.Insert:
		return h.vars.Strict && ast.Ignore == ""
	case *sqlparser.Update:
		return h.vars.Strict && ast.Ignore == ""
	case *sqlparser.Delete:
		return h.vars.Strict && !parse.Ignores(ast)
	}
	return false
}
