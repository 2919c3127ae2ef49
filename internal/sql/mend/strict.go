package mend

import (
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// StrictError returns the error that a write must fail with, for a warning that is not among the earliest few.
// Expressions only warn of a bad value, and go on with NULL or the nearest that is good.
func StrictError(ctx *sql.Context, earlier int) error {
	if !sql.LoadSqlMode(ctx).Strict() {
		return nil
	}
	warnings := ctx.Warnings() // the latest first
	for _, warning := range slices.Backward(warnings[:max(len(warnings)-earlier, 0)]) {
		for _, code := range []sqlerr.Code{sqlerr.DivisionByZero, sqlerr.WrongValue, {Number: 1411, State: "HY000"}, {Number: 1441, State: "22008"}} {
			if warning.Code == code.Number {
				return code.New("%s", warning.Message)
			}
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
