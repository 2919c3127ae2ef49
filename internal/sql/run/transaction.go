package run

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/past"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/tablelock"
	"github.com/varvedb/varve/internal/sql/temporary"
	"github.com/varvedb/varve/internal/sql/txnmode"
	"github.com/varvedb/varve/internal/txn"
	"github.com/varvedb/varve/internal/txn/hotrows"
)

// transaction is the session's open transaction or, between transactions, the
// one around the running statement.
type transaction struct {
	// showedProvisional says that a reply has not waited for the commits that it showed.
	showedProvisional bool
	// withheld says that a reply is being held, and what it shows is not yet confirmed.
	withheld bool
	// unwitnessed is what it has done without waiting for a witness.
	unwitnessed unwitnessed
	// moment is the time of a dump's snapshot, unless main has that: see snapshotMoment.
	moment base.Timestamp
	// asked is when WITH CONSISTENT SNAPSHOT was said, if there was no database to take one of.
	asked txn.Backdating

	// main is on the one database that the transaction belongs to: the first whose rows it used.
	// The planner and information_schema may also read the schemas of other databases. They do
	// that in auxiliary transactions, which end with the statement.
	main         *dbTxn
	auxiliary    []*dbTxn
	oneAuxiliary [1]*dbTxn      // which auxiliary usually is
	pastReads    []*past.Reader // of what the statement reads AS OF a time
	savepoints   []*savepoint   // never changed in place, so that a statement can keep those that it began with
	temporary    *temporary.Work

	// schemas has the stamp of each schema that was read before there was a main transaction, by the
	// database's folded name. It is never changed in place. See schemareads.go.
	schemas map[string]uint64
	// schemasUnlogged says that the log lacks some of the statements that read them, as they ran on another node.
	schemasUnlogged bool

	log replayLog
}

// dbTxn is a transaction on one database.
type dbTxn struct {
	*txn.Txn
	database *storage.Database
	origin   txn.Savepoint
	policy   hotrows.Policy // when it began

	described     bool // more of its schema has been read than the default collation
	schemaChecked bool // against transaction.schemas, in this attempt

	uses          tablelock.Uses
	begunBy       uint64 // the number of a request
	tableReleases uint64 // how many LOCK TABLES had ended before its snapshot was taken
	keepsSnapshot bool   // the client asked for it, WITH CONSISTENT SNAPSHOT
}

// Abort ends the transaction, if that has not ended, and stops it from holding off LOCK TABLES.
func (t *dbTxn) Abort() {
	t.Txn.Abort()
	t.database.TableLocks.Finish(&t.uses)
}

// rollbackPoint is a point to roll back to. Its zero value is the beginning of the transaction.
type rollbackPoint struct {
	in        *dbTxn
	at        txn.Savepoint
	temporary *temporary.Savepoint
}

// savepointBytes allows for a savepoint, with its name.
const savepointBytes = 512

type savepoint struct {
	name  string
	point rollbackPoint
	// earlierBytes is the memory of overwritten rows that the savepoints before this one hold.
	earlierBytes int64
}

func (tx *transaction) endAuxiliary() {
	for _, aux := range tx.auxiliary {
		aux.Abort()
	}
	tx.auxiliary, tx.oneAuxiliary[0] = nil, nil
	tx.endPastReads(0)
}

// endPastReads closes all but the first few of the statement's readers of the past.
func (tx *transaction) endPastReads(kept int) {
	kept = min(kept, len(tx.pastReads))
	for _, reader := range tx.pastReads[kept:] {
		reader.Close()
	}
	tx.pastReads = slices.Delete(tx.pastReads, kept, len(tx.pastReads))
}

func (tx *transaction) wrote() bool {
	return tx.main != nil && tx.main.Wrote() || slices.ContainsFunc(tx.auxiliary, (*dbTxn).Wrote) || tx.temporary.Wrote()
}

func (tx *transaction) currentPoint() rollbackPoint {
	if tx.main == nil {
		return rollbackPoint{}
	}
	return rollbackPoint{tx.main, tx.main.Savepoint(), tx.temporary.Savepoint()}
}

func (tx *transaction) rollbackTo(point rollbackPoint) {
	tx.temporary.RollbackTo(point.temporary)
	switch {
	case tx.main == nil:
	case tx.main == point.in:
		tx.main.RollbackTo(point.at)
	default:
		tx.main.RollbackTo(tx.main.origin)
	}
}

// statementStart is where a statement began, in case it fails.
type statementStart struct {
	point      rollbackPoint
	savepoints []*savepoint
	ended      int // how many transactions the session had ended
}

func (tx *txnManager) startStatement() statementStart {
	return statementStart{tx.currentPoint(), tx.savepoints, tx.ended}
}

// undoStatement undoes what a statement that has failed did in the present transaction.
func (tx *txnManager) undoStatement(start statementStart) {
	if start.ended != tx.ended {
		start = statementStart{}
	}
	tx.rollbackTo(start.point)
	tx.savepoints = start.savepoints
}

// begun is false for a transaction that is open only because autocommit is off, and has done nothing.
func (tx *txnManager) begun() bool {
	return tx.mode().Open() && (tx.mode().Explicit() || tx.main != nil || len(tx.savepoints) > 0)
}

func (tx *transaction) findSavepoint(name string) (int, error) {
	i := slices.IndexFunc(tx.savepoints, func(p *savepoint) bool { return strings.EqualFold(p.name, name) })
	if i < 0 {
		return 0, sql.ErrSavepointDoesNotExist.New(name)
	}
	return i, nil
}

func (tx *transaction) setSavepoint(name string) {
	others := slices.DeleteFunc(slices.Clone(tx.savepoints), func(p *savepoint) bool { return strings.EqualFold(p.name, name) })
	added := &savepoint{name: strings.Clone(name), point: tx.currentPoint()} // name may be part of a long statement
	tx.savepoints = append(others, added)
	for i, later := range tx.savepoints[1:] {
		added.earlierBytes += tx.savepoints[i].point.at.BytesNotIn(later.point.at) + tx.savepoints[i].point.temporary.BytesNotIn(later.point.temporary)
	}
}

func (tx *transaction) rollbackToSavepoint(name string) error {
	i, err := tx.findSavepoint(name)
	if err == nil {
		tx.rollbackTo(tx.savepoints[i].point)
		tx.savepoints = tx.savepoints[:i+1]
	}
	return err
}

func (tx *transaction) releaseSavepoint(name string) error {
	i, err := tx.findSavepoint(name)
	if err == nil {
		tx.savepoints = tx.savepoints[:i]
	}
	return err
}

func isConflict(err error) bool {
	return err != nil && txn.Restartable(sqlerr.Cause(err))
}

// bareTransaction is a transaction without its reads and writes. It is all that can move to another node.
type bareTransaction struct {
	mode       txnmode.Mode
	next       characteristics
	schemas    map[string]uint64
	savepoints []*savepoint

	showedProvisional bool
	moment            base.Timestamp
	asked             txn.Backdating
}

func (tx *txnManager) bare() bareTransaction {
	return bareTransaction{tx.mode(), tx.next, tx.schemas, tx.savepoints, tx.showedProvisional, tx.moment, tx.asked}
}

// resume follows abort. A replay would not set the savepoints again, so any of them disables replay.
func (tx *txnManager) resume(b bareTransaction) {
	tx.transaction, tx.next = transaction{schemas: b.schemas, schemasUnlogged: len(b.schemas) > 0, showedProvisional: b.showedProvisional, moment: b.moment, asked: b.asked}, b.next
	tx.machine.Step(txnmode.Opens(b.mode))
	for _, p := range b.savepoints {
		tx.savepoints, tx.log.lost = append(tx.savepoints, &savepoint{name: p.name}), true
	}
}
