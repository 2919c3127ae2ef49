package procedure

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// IsArithmetic reports whether an expression of a routine has only operators, constants and the routine's own variables.
// It cannot then read a database or the clock, or change anything.
func IsArithmetic(e sqlparser.Expr, in Variables) bool {
	switch e := e.(type) {
	case *sqlparser.SQLVal, *sqlparser.NullVal, sqlparser.BoolVal:
		return true
	case *sqlparser.ColName:
		v := in.Find(e.Qualifier.Name.String(), e.Name.String())
		return v != nil && !strings.HasPrefix(v.name, "@") && !types.IsTime(v.Type) && !types.IsTimespan(v.Type) // a TIME may be given today's date
	case *sqlparser.ParenExpr:
		return IsArithmetic(e.Expr, in)
	case *sqlparser.UnaryExpr:
		return IsArithmetic(e.Expr, in)
	case *sqlparser.NotExpr:
		return IsArithmetic(e.Expr, in)
	case *sqlparser.IsExpr:
		return IsArithmetic(e.Expr, in)
	case *sqlparser.BinaryExpr:
		return IsArithmetic(e.Left, in) && IsArithmetic(e.Right, in)
	case *sqlparser.ComparisonExpr:
		return e.Escape == nil && IsArithmetic(e.Left, in) && IsArithmetic(e.Right, in)
	case *sqlparser.AndExpr:
		return IsArithmetic(e.Left, in) && IsArithmetic(e.Right, in)
	case *sqlparser.OrExpr:
		return IsArithmetic(e.Left, in) && IsArithmetic(e.Right, in)
	}
	return false
}
