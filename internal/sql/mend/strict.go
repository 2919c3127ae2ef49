package mend

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"
	"strings"
	"time"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// StrictError returns the error that a write which has just run should have failed with.
// go-mysql-server only warns of a division by zero, and stores NULL, and we only warn of a zero date or a bad time.
func StrictError(ctx *sql.Context, ast sqlparser.Statement) error {
	insert, _ := ast.(*sqlparser.Insert)
	update, _ := ast.(*sqlparser.Update)
	mustBeExact := insert != nil && insert.Ignore == "" || update != nil && update.Ignore == ""
	if mode := sql.LoadSqlMode(ctx); !mustBeExact || !mode.Strict() {
		return nil
	}
	for _, warning := range ctx.Warnings() {
		if warning.Code == sqlerr.DivisionByZero.Number {
			return sqlerr.DivisionByZero.New("Division by 0")
		} else if strings.HasPrefix(warning.Message, zeroDate) || strings.HasPrefix(warning.Message, "Truncated incorrect time value") {
			return sqlerr.WrongValue.New("%s", warning.Message)
		}
	}
	return nil
}

const zeroDate = "Incorrect date value: '0000-00-00'"

// WarnOfZeroDates is for a row about to be written, in place of before unless that is nil.
func WarnOfZeroDates(ctx *sql.Context, schema sql.Schema, before, r sql.Row) {
	for i, v := range r {
		if t, ok := v.(time.Time); !ok || !t.Equal(types.ZeroTime) || before != nil && before[i] == v {
			continue
		}
		if mode := sql.LoadSqlMode(ctx); mode.ModeEnabled("NO_ZERO_DATE") || mode.ModeEnabled(sql.Traditional) {
			ctx.Warn(sqlerr.WrongValue.Number, "%s for column '%s'", zeroDate, schema[i].Name)
		}
	}
}
