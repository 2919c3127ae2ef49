// Package sqlerr turns errors into the MySQL codes that tell a client what to
// do next. docs/errors.md describes them for users.
package sqlerr

import (
	"context"
	"errors"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/base/ticket"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/history"
	"github.com/varvedb/varve/internal/sql/spill"
	"github.com/varvedb/varve/internal/sql/workmem"
	"github.com/varvedb/varve/internal/tenant/quota"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// Code is an error's number and SQLSTATE.
type Code struct {
	Number int
	State  string
}

// Varve's own codes are in the range that MySQL leaves to third parties.
var (
	NotCommitted   = Code{50001, "40000"}
	UnknownOutcome = Code{50002, "40003"}
	Replaced       = Code{50003, "40000"}
	NoLease        = Code{50004, "40000"}
	TooLarge       = Code{50005, "54000"}
	TwoDatabases   = Code{50006, "0A000"}
	Corrupted      = Code{50007, "HY000"}
	Suspended      = Code{50020, "HY000"}
)

// These mean what they mean in MySQL.
var (
	DatabaseExists     = Code{1007, "HY000"}
	TooManyConnections = Code{1040, "08004"}
	OutOfResources     = Code{1041, "HY000"}
	DatabaseDenied     = Code{1044, "42000"}
	AccessDenied       = Code{1045, "28000"}
	UnknownDatabase    = Code{1049, "42000"}
	Syntax             = Code{1064, "42000"}
	NoSuchConnection   = Code{1094, "HY000"}
	NotOwner           = Code{1095, "HY000"}
	BadDatabaseName    = Code{1102, "42000"}
	Failed             = Code{1105, "HY000"}
	NoSuchGrant        = Code{1141, "42000"}
	TableDenied        = Code{1142, "42000"}
	PacketTooLarge     = Code{1153, "08S01"}
	UnsafeUpdate       = Code{1175, "HY000"}
	ActiveTransaction  = Code{1192, "HY000"}
	DatabaseBusy       = Code{1203, "42000"}
	LockTimeout        = Code{1205, "HY000"}
	WrongArguments     = Code{1210, "HY000"}
	Conflict           = Code{1213, "40001"}
	NeedsPrivilege     = Code{1227, "42000"}
	WrongSetting       = Code{1231, "42000"}
	Unsupported        = Code{1235, "42000"}
	NoBinaryLog        = Code{1381, "HY000"}
	NoFileAccess       = Code{1290, "HY000"}
	ReadOnlyServer     = Code{1290, "HY000"}
	ResultTooLarge     = Code{1301, "HY000"}
	Interrupted        = Code{1317, "70100"}
	WrongValue         = Code{1292, "22007"}
	UnknownTimeZone    = Code{1298, "HY000"}
	DivisionByZero     = Code{1365, "22012"}
	WrongLiteral       = Code{1525, "HY000"}
	WrongString        = Code{1366, "HY000"}
	TooManyParams      = Code{1390, "HY000"}
	NoSuchAccount      = Code{1396, "HY000"}
	TooDeep            = Code{1436, "HY000"}
	TooManyPrepared    = Code{1461, "42000"}
	SeveralResults     = Code{1312, "0A000"}
	NameTooLong        = Code{1470, "HY000"}
	UnknownPlugin      = Code{1524, "HY000"}
	InTransaction      = Code{1568, "25001"}
	Overflow           = Code{1690, "22003"}
	ReadOnly           = Code{1792, "25006"}
	Internal           = Code{1815, "HY000"}
	BadPassword        = Code{1819, "HY000"}
	BadPasswordHash    = Code{1827, "HY000"}
	TimedOut           = Code{3024, "HY000"}
	BadLockName        = Code{3057, "42000"}
	UserLockDeadlock   = Code{3058, "HY000"}
	BadPath            = Code{3143, "42000"}
	PathIsPlural       = Code{3149, "42000"}
	PathIsRoot         = Code{3153, "42000"}
	PathNotCell        = Code{3165, "42000"}
	OutOfMemory        = Code{3170, "HY000"}
	NeedsTLS           = Code{3159, "HY000"}
	Locked             = Code{3572, "HY000"}
	ReadOnlyDatabase   = Code{3989, "HY000"}
)

// New returns an error with this code.
func (c Code) New(format string, args ...any) *mysql.SQLError {
	return mysql.NewSQLError(c.Number, c.State, format, args...)
}

// Is reports whether the client would see err with this code.
func (c Code) Is(err error) bool { return err != nil && Translate(err).Num == c.Number }

// engineErrors is in order of precedence. A commit whose outcome is unknown
// must never be reported as anything that invites a retry.
var engineErrors = []struct {
	err    error
	code   Code
	advice string
}{
	{base.ErrUnknownOutcome, UnknownOutcome, "The commit may or may not have happened; check before running it again"},
	{base.ErrFenced, Replaced, "This node was replaced and nothing was committed; reconnect and retry"},
	{version.ErrNotFinalised, Unsupported, "The upgrade of this cluster has not been finalised"},
	{base.ErrTooLarge, TooLarge, "Over a size limit; nothing was changed"},
	{txn.ErrDeadlock, Conflict, "Deadlock found when trying to get lock; try restarting transaction"},
	{txn.ErrGaveWay, Conflict, "This transaction was rolled back, because others wanted a row that it had locked; try restarting transaction"},
	{txn.ErrConflict, Conflict, "Another transaction changed what this one read; try restarting transaction"},
	{txn.ErrShed, Conflict, "Too many transactions want the same row, so this one was rolled back; try restarting transaction after a pause. varve status names the row"},
	{base.ErrNotCommitted, NotCommitted, "Not committed; safe to retry"},
	{txn.ErrLockTimeout, LockTimeout, "Lock wait timeout exceeded; try restarting transaction"},
	{ticket.ErrExpired, LockTimeout, "Lock wait timeout exceeded; try restarting transaction"},
	{txn.ErrReadOnly, ReadOnly, "Cannot execute statement in a READ ONLY transaction"},
	{quota.ErrOverloaded, NotCommitted, "Not committed; safe to retry after a pause"},
	{txn.ErrUploadBacklog, OutOfResources, "The link to the store is full. The statement changed nothing; roll back, and retry after a pause"},
	{txn.ErrHoldingUp, OutOfResources, "Nothing was changed; roll back or reconnect, and retry after a pause"},
	{quota.ErrNoPacketMemory, OutOfResources, "Nothing was changed, so try again"},
	{workmem.ErrExhausted, OutOfMemory, "Out of memory; the statement changed nothing. Make it handle fewer rows or smaller values at once"},
	{spill.ErrFull, OutOfResources, "The statement changed nothing. Make it sort or group fewer rows at once, or raise --spill-size"},
	{spill.ErrFailed, OutOfResources, "The node's disk failed the statement, which changed nothing; safe to retry"},
	{base.ErrClosed, NotCommitted, "Not committed; safe to retry"},
	{base.ErrSnapshotExpired, NotCommitted, "Not committed; safe to retry"},
	{contain.ErrPanicked, Internal, "Internal error"},
	{context.Canceled, Interrupted, "Query execution was interrupted"},
	{base.ErrNoLease, NoLease, "The store did not confirm this node's lease; discard what was read and retry"},
	{context.DeadlineExceeded, NotCommitted, "The store did not answer in time; not committed, safe to retry"},
}

// Translate returns err as the client should see it.
func Translate(err error) *mysql.SQLError {
	cause := Cause(err)
	if coded, ok := errors.AsType[*mysql.SQLError](cause); ok {
		return coded
	}
	if corruption, ok := errors.AsType[*base.CorruptionError](cause); ok && !errors.Is(cause, base.ErrUnknownOutcome) {
		return Corrupted.New("%v", corruption)
	}
	if outside, ok := errors.AsType[*history.RangeError](cause); ok {
		return WrongArguments.New("%v", outside)
	}
	if doubt, ok := errors.AsType[*history.DoubtError](cause); ok {
		return WrongArguments.New("%v", doubt)
	}
	if twin, ok := errors.AsType[*system.SpellingError](cause); ok {
		return BadDatabaseName.New("%v", twin)
	}
	for _, e := range engineErrors {
		if errors.Is(cause, e.err) {
			return e.code.New("%s (%v)", e.advice, cause)
		}
	}
	if errors.Is(cause, txn.ErrLocked) { // some drivers know it by MySQL's exact words
		return Locked.New("Statement aborted because lock(s) could not be acquired immediately and NOWAIT is set.")
	}
	return translateSQL(sql.UnwrapError(err))
}

// Cause strips the wrappers of go-mysql-server, which errors.Is cannot see through.
func Cause(err error) error {
	for {
		err = sql.UnwrapError(err)
		wrapper, ok := err.(interface{ Cause() error })
		if !ok || wrapper.Cause() == nil {
			return err
		}
		err = wrapper.Cause()
	}
}

// IsTransient reports whether err has the number of a passing condition that fails only its statement, such as a timeout.
func IsTransient(err error) bool {
	switch Translate(err).Num {
	case Interrupted.Number, LockTimeout.Number, Locked.Number, Internal.Number, OutOfMemory.Number, OutOfResources.Number, Suspended.Number:
		return true
	}
	return false
}

// EndsTransaction reports whether a statement that fails with err takes its
// whole transaction with it. That is what SQLSTATE class 40 means.
func EndsTransaction(err error) bool { return err != nil && Translate(err).State[:2] == "40" }
