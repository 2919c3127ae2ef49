package write

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/value"
)

// Drivers work out the ids of all the rows of an INSERT ... VALUES from the first, so those must be
// consecutive whoever else is inserting. As in InnoDB, the first row that needs a number reserves
// one for every row of the statement, and those that go unused are lost. A row that gives its own
// number moves the rest past it, and if that is beyond the reservation, the rows that remain make another.
// A statement whose rows cannot be counted beforehand reserves one at a time.

type numbering struct {
	reserved   plan.Numbers
	reservedAt int    // the number of the row that made the first reservation
	lastUsed   uint64 // the highest that a row of this statement has
}

// number gives a row its AUTO_INCREMENT value, if it asks for one.
func (e *edit) number(values value.Row) (drawn bool, err error) {
	if e.auto < 0 {
		return false, nil
	}
	r, given := e.run, values[e.auto]
	if !given.IsNull() && (integer(given) != 0 || sql.LoadSqlMode(r.ctx).ModeEnabled(sql.NoAutoValueOnZero)) {
		if given.Form() == value.FormUint || int64(integer(given)) > 0 {
			r.lastUsed = max(r.lastUsed, integer(given))
		}
		return false, nil
	}
	if r.lastUsed >= r.reserved.Last {
		if r.reserved, err = e.rows.Reserve(r.numbersWanted(), r.lastUsed); err != nil {
			return false, err
		}
	}
	next := r.reserved.First
	if step := r.reserved.Step; r.lastUsed >= next && r.lastUsed < r.reserved.Last {
		next += ((r.lastUsed-next)/step + 1) * step
	}
	r.lastUsed = max(r.lastUsed, next)
	return true, e.put(values, e.auto, value.Uint(next), types.Uint64, r.applying)
}

func (r *run) numbersWanted() int {
	if r.reservedAt == 0 {
		r.reservedAt = r.applying
	}
	return max(1, r.rowCount-(r.applying-r.reservedAt))
}

// noteInsertID keeps for the client the first number that was drawn and stored, or else that of the last row.
func (e *edit) noteInsertID(values value.Row, drawn bool) {
	if e.auto >= 0 && !e.run.generated {
		e.run.insertID, e.run.generated = integer(values[e.auto]), drawn
	}
}

// integer returns the value of an AUTO_INCREMENT column in two's complement.
func integer(v value.Value) uint64 {
	switch v.Form() {
	case value.FormUint:
		return v.Uint()
	case value.FormInt:
		return uint64(v.Int())
	case value.FormFloat:
		n, _, _ := types.Int64.Convert(context.Background(), v.Float())
		return integer(row.Unbox(n))
	}
	return 0
}
