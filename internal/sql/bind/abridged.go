package bind

import (
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/value"
)

// literalRows gives the literals of an abridged INSERT the values that binding them would.
type literalRows struct{ *parse.Rows }

func textType(ctx *sql.Context) sql.Type {
	if ctx.GetCollation() == sql.Collation_binary {
		return types.LongBlob
	}
	return types.CreateLongText(ctx.GetCollation())
}

// Each implements plan.Literals.
func (r literalRows) Each(ctx *sql.Context, visit func([]value.Value, []sql.Type) error) (err error) {
	values, valueTypes, text := make([]value.Value, r.Width()), make([]sql.Type, r.Width()), textType(ctx)
	for row := range r.All() {
		for i, literal := range row {
			if values[i], valueTypes[i], err = valueOf(literal, text); err != nil {
				return err
			}
		}
		if err := visit(values, valueTypes); err != nil {
			return err
		}
	}
	return nil
}

// valueOf makes an expression only of the rarer kinds of number.
func valueOf(literal parse.Literal, text sql.Type) (value.Value, sql.Type, error) {
	switch {
	case literal.Null:
		return value.Null, types.Null, nil
	case literal.Type == sqlparser.StrVal:
		return value.Text(literal.Text), text, nil
	case literal.Type == sqlparser.IntVal:
		n, err := strconv.ParseInt(literal.Text, 10, 64)
		if err == nil {
			return value.Int(n), types.Int64, nil
		}
	}
	e, err := translator{}.literal(&sqlparser.SQLVal{Type: literal.Type, Val: []byte(literal.Text)})
	if err != nil {
		return value.Null, nil, err
	}
	v, err := e.Eval(&expr.Env{})
	return v, e.Type(), err
}
