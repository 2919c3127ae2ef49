package storage

import (
	"context"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// CountDisplaced corrects the result of a plan, if it is a REPLACE. go-mysql-server
// counts one displaced row for each new one, though each unique key may displace another.
func CountDisplaced(n sql.Node, result sql.RowIter) sql.RowIter {
	switch n := n.(type) {
	case *plan.TriggerExecutor:
		return CountDisplaced(n.Left(), result)
	case *plan.InsertInto:
		if n.IsReplace {
			if target, err := plan.GetInsertable(n.Destination); err == nil {
				return &replacement{RowIter: result, table: target.Name()}
			}
		}
	}
	return result
}

// replacement follows a REPLACE, which deletes the row that refused its own, and tries again.
type replacement struct {
	sql.RowIter
	table string

	refused   bool   // the last insert was, and nothing has been deleted since
	displaced int    // by the row that is being inserted
	uncounted uint64 // by go-mysql-server
}

type replacementKey struct{}

func (r *replacement) Next(ctx *sql.Context) (sql.Row, error) {
	row, err := r.RowIter.Next(ctx.WithContext(context.WithValue(ctx.Context, replacementKey{}, r)))
	if err == nil && types.IsOkResult(row) {
		ok := types.GetOkResult(row)
		ok.RowsAffected += r.uncounted
		ctx.GetLastQueryInfo().RowCount.Store(int64(ok.RowsAffected))
		row = sql.Row{ok}
	}
	return row, err
}

// replacementOf returns nil unless the statement is a REPLACE into t.
func replacementOf(ctx *sql.Context, t *table) *replacement {
	if r, ok := ctx.Value(replacementKey{}).(*replacement); ok && strings.EqualFold(r.table, t.Name()) {
		return r
	}
	return nil
}

func (r *replacement) inserted(err error) {
	if r.refused = err != nil; !r.refused {
		r.uncounted += uint64(max(r.displaced-1, 0))
		r.displaced = 0
	}
}

func (r *replacement) deleted() {
	if r.refused { // any more are a foreign key's doing
		r.refused = false
		r.displaced++
	}
}
