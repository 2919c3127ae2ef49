package write

import (
	"fmt"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/sql/plan"
)

// counts is what has become of the rows so far.
type counts struct {
	records  int // that the input has given
	applying int // the number of the one that is being applied

	inserted, deleted int
	matched, changed  int // by an UPDATE or an upsert

	insertID  uint64
	generated bool // insertID is the first AUTO_INCREMENT number that was drawn and stored
}

// info is the text in the reply to a write. Some drivers parse it.
type info string

func (i info) String() string { return string(i) }

func newInfo(format string, numbers ...any) fmt.Stringer {
	return info(fmt.Sprintf(format, numbers...))
}

const (
	updateInfo  = "Rows matched: %d  Changed: %d  Warnings: %d"
	recordsInfo = "Records: %d  Duplicates: %d  Warnings: %d"
)

var oneRowUpdated = newInfo(updateInfo, 1, 1, 0)

// report sets the reply, and what ROW_COUNT() and its kin will return.
func (r *run) report() {
	last := r.ctx.GetLastQueryInfo()
	touched := r.changed
	if r.ctx.Client().Capabilities&mysql.CapabilityClientFoundRows != 0 {
		touched = r.matched
	}
	ok := types.OkResult{RowsAffected: uint64(r.inserted + r.deleted + r.changed + touched), InsertID: r.insertID}
	skipped := r.records - r.inserted - r.changed
	switch {
	case r.Kind == plan.Update:
		last.FoundRows.Store(int64(r.matched))
		ok.RowsAffected, ok.Info = uint64(touched), oneRowUpdated
		if r.matched != 1 || r.changed != 1 || r.warned != 0 {
			ok.Info = newInfo(updateInfo, r.matched, r.changed, r.warned)
		}
	case r.Kind == plan.Delete, r.Kind == plan.Truncate, r.singleRow:
	case r.File != nil:
		ok.Info = newInfo("Records: %d  Deleted: %d  Skipped: %d  Warnings: %d", r.records, r.deleted, skipped, r.warned)
	case r.Ignore:
		ok.Info = newInfo(recordsInfo, r.records, skipped, r.warned)
	case r.Input != nil:
		ok.Info = newInfo(recordsInfo, r.records, r.deleted+r.changed, r.warned)
	default:
		ok.Info = newInfo(recordsInfo, r.records, r.deleted+touched, r.warned)
	}
	if r.inserted == 0 && (r.changed == 0 || r.Input != nil) {
		ok.InsertID = 0
	}
	if r.generated && !r.KeepsInsertID {
		last.LastInsertId.Store(int64(r.insertID))
	} else if r.env.SetInsertID && r.Kind != plan.Delete {
		ok.InsertID = uint64(last.LastInsertId.Load())
	}
	last.RowCount.Store(int64(ok.RowsAffected))
	r.env.OK = ok
}
