package storage

import (
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/mend"
)

func unresolved(text string) *sql.ColumnDefaultValue {
	if text == "" {
		return nil
	}
	return sql.NewUnresolvedColumnDefaultValue(text)
}

// expressionText returns SQL that parses back into e.
func expressionText(ctx *sql.Context, e *sql.ColumnDefaultValue) string {
	if e == nil {
		return ""
	}
	switch e.Expr.(type) {
	case *sql.UnresolvedColumnDefault, sql.UnresolvedColumnDefault:
		return e.Expr.String()
	}
	printable := *e
	printable.Expr, _, _ = transform.Expr(ctx, e.Expr, func(_ *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		switch e := e.(type) {
		case *expression.GetField:
			return e.WithTable("").WithQuotedNames(sql.GetSchemaFormatter(sql.EngineOverrides{}), true), transform.NewTree, nil
		case *expression.Literal:
			return printableLiteral(e), transform.NewTree, nil
		}
		return e, transform.SameTree, nil
	})
	if mended, err := mend.Printable(ctx, printable.Expr); err == nil {
		printable.Expr = mended
	}
	return printable.String()
}

// printableLiteral replaces the literals that print as something else than they are.
func printableLiteral(l *expression.Literal) *expression.Literal {
	switch v := l.Value().(type) {
	case string:
		if v != "" && (types.IsBinaryType(l.Typ) || !utf8.ValidString(v)) {
			return expression.NewLiteral([]byte(v), types.LongBlob)
		}
		return expression.NewLiteral(v, types.LongText)
	case []byte:
		if len(v) == 0 {
			return expression.NewLiteral("", types.LongText)
		}
	case types.Timespan:
		return expression.NewLiteral(v.String(), types.LongText)
	case time.Time:
		return expression.NewLiteral(v.Format(sql.TimestampDatetimeLayout), types.LongText)
	}
	return l
}

// compile returns the schema with its expressions parsed, to be evaluated on whole rows.
func (l *layout) compile(ctx *sql.Context, more ...*sql.Column) (schema sql.Schema, err error) {
	defer func() {
		if refusal := recover(); refusal != nil { // the only way that this builder reports one
			err = errors.Join(sql.ErrInvalidColumnDefaultValue.New(l.def.Name), fmt.Errorf("%+v", refusal))
		}
	}()
	schema = planbuilder.NewBuilderForColumnDefaultResolution(ctx, sql.EngineOverrides{}).ResolveSchemaDefaults(l.database, l.def.Name, append(l.copySchema(ctx), more...))
	bind := func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if field, ok := e.(*expression.GetField); ok {
			return field.WithIndex(l.def.ColumnNamed(field.Name())), transform.NewTree, nil
		}
		return correctExpression(ctx, e)
	}
	for _, c := range schema {
		for _, e := range []*sql.ColumnDefaultValue{c.Default, c.Generated} {
			if e != nil {
				if e.Expr, _, err = transform.Expr(ctx, e.Expr, bind); err == nil {
					e.Expr, err = mend.Expression(ctx, e.Expr)
				}
				if err != nil {
					return nil, err
				}
			}
		}
	}
	return schema, nil
}

// columnsIn lists the columns that e refers to.
func columnsIn(ctx *sql.Context, e *sql.ColumnDefaultValue) (names []string) {
	if e != nil {
		transform.InspectExpr(ctx, e.Expr, func(_ *sql.Context, e sql.Expression) bool {
			if field, ok := e.(*expression.GetField); ok {
				names = append(names, field.Name())
			}
			return false
		})
	}
	return names
}
