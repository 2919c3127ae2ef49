package bind

// TEMPORARY: these are about to be implemented in scalar.go.

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/expr"
)

type translator struct {
	build   *expr.Builder
	operand func(sqlparser.Expr) expr.Expr
}

func (t translator) translate(sqlparser.Expr) (expr.Expr, error) { panic("todo") }

func DeclaredType(sqlparser.ColumnType, sql.CollationID) (sql.Type, error) { panic("todo") }
