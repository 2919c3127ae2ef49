package bind

import (
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/statement"
)

// literalRows gives the literals of an abridged INSERT the values that binding them would.
type literalRows struct{ *statement.Rows }

func textType(ctx *sql.Context) sql.Type { return types.CreateLongText(ctx.GetCollation()) }

// Each implements plan.Literals. Only the rarer kinds of number go through an expression.
func (r literalRows) Each(ctx *sql.Context, visit func([]any, []sql.Type) error) error {
	values, valueTypes := make([]any, r.Width()), make([]sql.Type, r.Width())
	text, rare := textType(ctx), translator{build: &expr.Builder{Ctx: ctx}}
	for row := range r.All() {
		for i, literal := range row {
			if literal.Null {
				values[i], valueTypes[i] = nil, types.Null
				continue
			} else if literal.Type == sqlparser.StrVal {
				values[i], valueTypes[i] = literal.Text, text
				continue
			} else if literal.Type == sqlparser.IntVal {
				n, err := strconv.ParseInt(literal.Text, 10, 64)
				if err == nil {
					values[i], valueTypes[i] = n, types.Int64
					continue
				}
			}
			e, err := rare.translate(&sqlparser.SQLVal{Type: literal.Type, Val: []byte(literal.Text)})
			if err != nil {
				return err
			}
			values[i], _ = expr.Constant(e)
			valueTypes[i] = e.Type()
		}
		if err := visit(values, valueTypes); err != nil {
			return err
		}
	}
	return nil
}
