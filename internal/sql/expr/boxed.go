package expr

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/row"
)

// These are for callers that hold go-mysql-server's boxed values, such as a session's variables and the bounds of a scan.

// EvalBoxed is Eval.
func EvalBoxed(env *Env, e Expr) (any, error) {
	v, err := e.Eval(env)
	if err != nil {
		return nil, err
	}
	return row.Box(env.Ctx, e.Type(), v)
}

// BoxedBytes is ValueBytes. It also takes what is no value of SQL, and counts that as small.
func BoxedBytes(v any) int64 {
	switch v.(type) {
	case string, []byte, sql.JSONWrapper, sql.AnyWrapper, types.GeometryValue:
		return ValueBytes(row.Unbox(v))
	}
	return cellBytes
}
