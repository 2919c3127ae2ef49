package expr

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/row"
)

// These are for callers that hold go-mysql-server's boxed values, such as the variables of a session or a routine.

// EvalBoxed is Eval.
func EvalBoxed(env *Env, e Expr) (any, error) {
	v, err := e.Eval(env)
	if err != nil {
		return nil, err
	}
	return row.Box(env.Ctx, e.Type(), v)
}

// StoreBoxed is Store.
func StoreBoxed(env *Env, v any, from, to sql.Type) (any, error) {
	return Bounds{}.StoreBoxed(env, v, from, to)
}

// StoreBoxed is Store.
func (b Bounds) StoreBoxed(env *Env, v any, from, to sql.Type) (any, error) {
	stored, misfit := b.Store(env, row.Unbox(v), from, to)
	boxed, err := row.Box(env.Ctx, to, stored)
	return boxed, cmp.Or(err, misfit)
}

// TextBoxed is Text.
func TextBoxed(env *Env, v any, t sql.Type) (string, error) { return Text(env, row.Unbox(v), t) }

// BoxedBytes is ValueBytes. It also takes what is no value of SQL, and counts that as small.
func BoxedBytes(v any) int64 {
	switch v.(type) {
	case string, []byte, sql.JSONWrapper, sql.AnyWrapper, types.GeometryValue:
		return ValueBytes(row.Unbox(v))
	}
	return cellBytes
}
