package session

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/varvedb/varve/internal/sql/mend"
)

// defineFunctions returns the functions that go-mysql-server's binder sees.
func (e *Engine) defineFunctions() map[string]sql.Function {
	byName := map[string]sql.Function{}
	for _, f := range mend.Functions() {
		byName[f.FunctionName()] = f
	}
	byName["load_file"] = sql.FunctionN{Name: "load_file", Fn: func(*sql.Context, ...sql.Expression) (sql.Expression, error) { return nil, errNoFiles }}
	return byName
}
