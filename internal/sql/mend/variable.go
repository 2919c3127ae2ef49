package mend

import (
	"context"
	"reflect"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/timespan"
)

// sealed is a procedure's body that go-mysql-server takes for one statement, and so does not take apart.
type sealed struct {
	sqlparser.Statement
	spec sqlparser.ProcedureSpec
}

type defining struct{}

// Binding returns the context in which to bind a statement. CREATE PROCEDURE must see into the body, to check it.
func Binding(ctx *sql.Context, ast sqlparser.Statement) *sql.Context {
	if ddl, ok := ast.(*sqlparser.DDL); ok && ddl.ProcedureSpec != nil {
		return ctx.WithContext(context.WithValue(ctx.Context, defining{}, true))
	}
	return ctx
}

// SimplifyRoutine lets a trigger or a procedure be checked as it is made. The planner knows few of the conditions
// of handlers, and finds neither NEW nor a variable in ON DUPLICATE KEY UPDATE. Only the text is stored.
func SimplifyRoutine(ast sqlparser.Statement) {
	if ddl, ok := ast.(*sqlparser.DDL); !ok || ddl.TriggerSpec == nil && ddl.ProcedureSpec == nil {
		return
	}
	walkFields(reflect.ValueOf(ast), func(node sqlparser.SQLNode) {
		switch node := node.(type) {
		case *sqlparser.Insert:
			node.OnDup = nil
		case *sqlparser.BeginEndBlock:
			simplifyHandlers(node)
		}
	})
}

// simplifyHandlers leaves one that runs the statements of all, as the planner allows no two alike.
func simplifyHandlers(block *sqlparser.BeginEndBlock) {
	var all *sqlparser.BeginEndBlock
	block.Statements = slices.DeleteFunc(block.Statements, func(st sqlparser.Statement) bool {
		declare, ok := st.(*sqlparser.Declare)
		if !ok || declare.Handler == nil {
			return false
		} else if all != nil {
			all.Statements = append(all.Statements, declare.Handler.Statement)
			return true
		}
		all = &sqlparser.BeginEndBlock{Statements: sqlparser.Statements{declare.Handler.Statement}}
		declare.Handler.Statement = all
		declare.Handler.ConditionValues = []sqlparser.DeclareHandlerCondition{{ValueType: sqlparser.DeclareHandlerCondition_SqlException}}
		return false
	})
}

func seal(ctx context.Context, ast sqlparser.Statement) {
	if ctx.Value(defining{}) != nil {
		SimplifyRoutine(ast)
	} else if ddl, ok := ast.(*sqlparser.DDL); ok && ddl.ProcedureSpec != nil {
		ddl.ProcedureSpec.Body = sealed{ddl.ProcedureSpec.Body, *ddl.ProcedureSpec}
	}
}

// Definition returns the syntax of a stored procedure that a plan calls.
func Definition(p *plan.Procedure) sqlparser.ProcedureSpec { return p.Ops[0].PrimaryData.(sealed).spec }

// DeclaredType returns the type of a variable in a statement that Syntax has seen.
func DeclaredType(declared sqlparser.ColumnType) (sql.Type, error) {
	if strings.EqualFold(declared.Type, "time") && declared.Length == nil {
		return declaredSpan(declared), nil
	}
	return types.ColumnTypeToType(&declared)
}

// Assign converts a value for a variable, as for a column in strict mode.
func Assign(ctx *sql.Context, v any, from, to sql.Type) (any, error) {
	v, err := sql.UnwrapAny(ctx, v)
	if v == nil || err != nil {
		return nil, err
	}
	switch {
	case types.IsJSON(to):
		v = row.KeepIntegers(v)
	case types.IsText(to), hasMembers(to) && !isNumeric(from):
		v, err = textOf(ctx, from, v)
	case types.IsNumber(to):
		v, err = asNumber(ctx, expression.NewLiteral(v, from)).Eval(ctx, nil)
	}
	if err != nil {
		return nil, err
	}
	convert := to.Convert
	if rounding, ok := to.(sql.RoundingNumberType); ok {
		convert = rounding.ConvertRound
	}
	converted, inRange, err := convert(ctx, v)
	if err == nil && inRange != sql.InRange {
		err = sql.ErrValueOutOfRange.New(v, to)
	}
	return converted, err
}

// Recast prepares a value for a column of another kind, where its conversion depends on the type that it had.
func Recast(ctx *sql.Context, v any, from, to sql.Type) (any, error) {
	_, isText := v.(string)
	switch printed := IsKeptAsText(from); {
	case isText || from == nil:
		return v, nil
	case printed && (types.IsText(to) || hasMembers(from) && hasMembers(to) && v != uint16(0)), types.IsFloat(from) && types.IsText(to):
		return textOf(ctx, from, v)
	case printed && !hasMembers(from) && (types.IsInteger(to) || types.IsFloat(to) || types.IsDecimal(to)):
		return asNumber(ctx, expression.NewLiteral(v, from)).Eval(ctx, nil)
	case types.IsTime(to) && (types.IsInteger(from) || types.IsDecimal(from)):
		if digits, err := textOf(ctx, from, v); len(digits) >= len("yyyymmdd") || err != nil {
			return digits, err
		}
	}
	return v, nil
}

// IsKeptAsText reports whether a user variable keeps only the text of a value of t.
func IsKeptAsText(t sql.Type) bool {
	_, isSetting := t.(sql.SystemVariableType)
	return !isSetting && (types.IsTime(t) || timespan.Is(t) || hasMembers(t))
}

// UserValue returns a value as a user variable keeps it, which is as a number or a string.
func UserValue(ctx *sql.Context, v any, t sql.Type) (any, sql.Type, error) {
	if v == nil || !IsKeptAsText(t) {
		return v, t, nil
	}
	text, err := textOf(ctx, t, v)
	return text, stringType(ctx, expression.NewLiteral(v, t)), err
}
