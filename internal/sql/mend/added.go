package mend

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
)

// added is a function that go-mysql-server lacks.
type added struct {
	name   string
	arity  int
	result func(*sql.Context, ...sql.Expression) sql.Type
	eval   func(*arguments) any
}

func (f added) function() sql.Function {
	return sql.FunctionN{Name: f.name, Fn: func(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
		if len(args) != f.arity {
			return nil, sql.ErrInvalidArgumentNumber.New(f.name, f.arity, len(args))
		}
		return &call{spelling{args, f.name}, f.result(ctx, args...), f.eval}, nil
	}}
}

// spelling gives a call of an added function its arguments and its text.
type spelling struct {
	expression.Tuple
	name string
}

func (s spelling) String() string {
	args := make([]string, len(s.Tuple))
	for i, e := range s.Tuple {
		args[i] = e.String()
	}
	return s.name + "(" + strings.Join(args, ", ") + ")"
}

func (s spelling) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return spelling{children, s.name}, nil
}

func (s spelling) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	const ofLiteral = 4
	return ctx.GetCollation(), ofLiteral
}
