package session

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/mend"
	"github.com/varvedb/varve/internal/sql/timespan"
)

// This file has what a dump needs if it is to load again.

// printChecks makes constraints print as they were written, to be stored or shown.
// The plans that have them are never cached, so they can be changed in place.
func printChecks(ctx *sql.Context, checks ...*sql.CheckConstraint) (err error) {
	for i := 0; i < len(checks) && err == nil; i++ {
		checks[i].Expr, err = mend.Printable(ctx, checks[i].Expr)
	}
	return err
}

// printColumns does the same for the expressions of columns. SHOW CREATE TABLE would
// also print the default of an ENUM or a SET as a number in quotes, which names no
// member, or the wrong one.
func printColumns(ctx *sql.Context, n *plan.ShowCreateTable) (err error) {
	schema := n.TargetSchema().Copy()
	for _, column := range schema {
		for _, e := range []**sql.ColumnDefaultValue{&column.Default, &column.Generated} {
			if *e == nil {
				continue
			}
			printable := **e
			if printable.Expr, err = mend.Printable(ctx, printable.Expr); err != nil {
				return err
			}
			if types.IsEnum(column.Type) || types.IsSet(column.Type) {
				printable.OutType = types.LongText
			}
			if timespan.Is(column.Type) && printable.IsLiteral() {
				printable.Expr, printable.OutType = mend.SpanText(ctx, printable.Expr, column.Type), types.LongText
			}
			*e = &printable
		}
	}
	changed, err := n.WithTargetSchema(schema)
	if err == nil {
		*n = *changed.(*plan.ShowCreateTable)
	}
	return err
}
