package session

import (
	"context"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/sql/past"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/tablelock"
	"github.com/varvedb/varve/internal/txn"
	"github.com/varvedb/varve/internal/txn/lock"
)

// transaction is the session's open transaction or, between transactions, the
// one around the running statement.
type transaction struct {
	open       bool // it outlasts the running statement
	explicit   bool // a statement opened it, not autocommit = 0
	readOnly   bool
	upgradable bool // it is read-only only until it tries to write
	tableLocks bool // LOCK TABLES opened it

	// main is on the one database that the transaction belongs to: the first whose rows it used.
	// The planner and information_schema may also read the schemas of other databases. They do
	// that in auxiliary transactions, which end with the statement.
	main       *dbTxn
	auxiliary  []*dbTxn
	pastReads  []*past.Reader // of what the statement reads AS OF a time
	savepoints []savepoint

	log replayLog
}

// dbTxn is a transaction on one database.
type dbTxn struct {
	*txn.Txn
	database *storage.Database
	origin   txn.Savepoint

	uses          tablelock.Uses
	tableReleases uint64 // how many LOCK TABLES had ended before its snapshot was taken
}

// Abort ends the transaction, if that has not ended, and stops it from holding off LOCK TABLES.
func (l *dbTxn) Abort() {
	l.Txn.Abort()
	l.database.TableLocks.Finish(&l.uses)
}

// rollbackPoint is a point to roll back to. Its zero value is the beginning of the transaction.
type rollbackPoint struct {
	in *dbTxn
	at txn.Savepoint
}

type savepoint struct {
	name  string
	point rollbackPoint
}

// Txn implements storage.Session.
func (s *Session) Txn(_ *sql.Context, d *storage.Database) (*txn.Txn, error) {
	return s.txnOn(d, s.run.executing && !s.run.readsCatalog)
}

// txnOn returns the transaction on a database, which becomes the main one if its rows are to be used.
func (s *Session) txnOn(d *storage.Database, forRows bool) (*txn.Txn, error) {
	tx := &s.tx
	s.run.touched = true
	s.noteUse(d)
	for _, reader := range tx.pastReads {
		if reader.Database == d {
			return reader.Txn, nil
		}
	}
	if err := s.checkStatement(d); err != nil {
		return nil, err
	}
	if tx.main != nil {
		if tx.main.database == d {
			return tx.main.Txn, nil
		}
		// The main database may have stopped and been opened again under the same name.
		if err := tx.main.database.Manager().DB().Err(); err != nil {
			return nil, err
		}
	}
	if d.Elsewhere() != nil {
		return nil, s.needs(d.Elsewhere())
	}
	i := slices.IndexFunc(tx.auxiliary, func(l *dbTxn) bool { return l.database == d })
	if i < 0 {
		i = len(tx.auxiliary)
		tx.auxiliary = append(tx.auxiliary, s.beginOn(d))
	}
	aux := tx.auxiliary[i]
	if forRows {
		if err := tx.promote(aux); err != nil {
			return nil, err
		}
	}
	return aux.Txn, nil
}

func (s *Session) beginOn(d *storage.Database) *dbTxn {
	s.lastOpened = d
	t := d.Manager().Begin(txn.Options{
		ReadOnly:     s.tx.readOnly,
		OneShot:      !s.tx.open,
		Wary:         s.replayFailed,
		Pipelined:    s.tx.open && s.pipelines(d),
		Extrapolate:  row.Extrapolate,
		KeepsLocks:   s.vars.KeepLocks,
		Client:       s.shedClient(),
		LockTimeout:  s.lockTimeout(),
		StoreTimeout: s.vars.StoreTimeout,
		Stalls:       (*storeWaits)(s),
		Failures:     s,
		Queues:       s.tracker,
		LockWaits:    &s.meter.lockWaits,
		Label:        lock.Label(s.process.ID),
		Afford:       s.onWrites,
	})
	return &dbTxn{Txn: t, database: d, origin: t.Savepoint(), tableReleases: d.TableLocks.Releases()}
}

// promote makes an auxiliary transaction the main one.
func (tx *transaction) promote(aux *dbTxn) error {
	if tx.main != nil {
		return sqlerr.TwoDatabases.New("A transaction cannot span databases, and this one would use both '%s' and '%s'",
			tx.main.database.Name(), aux.database.Name())
	}
	tx.main = aux
	tx.auxiliary = slices.DeleteFunc(tx.auxiliary, func(l *dbTxn) bool { return l == aux })
	return nil
}

func (tx *transaction) endAuxiliary() {
	for _, aux := range tx.auxiliary {
		aux.Abort()
	}
	for _, reader := range tx.pastReads {
		reader.Close()
	}
	tx.auxiliary, tx.pastReads = nil, nil
}

func (tx *transaction) wrote() bool {
	return tx.main != nil && tx.main.Wrote() || slices.ContainsFunc(tx.auxiliary, (*dbTxn).Wrote)
}

func (tx *transaction) currentPoint() rollbackPoint {
	if tx.main == nil {
		return rollbackPoint{}
	}
	return rollbackPoint{tx.main, tx.main.Savepoint()}
}

func (tx *transaction) rollbackTo(m rollbackPoint) {
	switch {
	case tx.main == nil:
	case tx.main == m.in:
		tx.main.RollbackTo(m.at)
	default:
		tx.main.RollbackTo(tx.main.origin)
	}
}

func (tx *transaction) findSavepoint(name string) (int, error) {
	i := slices.IndexFunc(tx.savepoints, func(p savepoint) bool { return strings.EqualFold(p.name, name) })
	if i < 0 {
		return 0, sql.ErrSavepointDoesNotExist.New(name)
	}
	return i, nil
}

func (tx *transaction) setSavepoint(name string) {
	if i, err := tx.findSavepoint(name); err == nil {
		tx.savepoints = slices.Delete(tx.savepoints, i, i+1)
	}
	tx.savepoints = append(tx.savepoints, savepoint{name, tx.currentPoint()})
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

// confirm returns nil if what the running statement has read may be told to the
// client. Inside a read-write transaction that needs only the lease: its reads
// are provisional until it ends.
func (s *Session) confirm(ctx context.Context) error {
	s.tracker.StallBegan()
	defer s.tracker.StallEnded()
	if err := s.confirmAuxiliary(ctx); err != nil {
		return err
	}
	switch main := s.tx.main; {
	case main == nil || !s.run.touched:
		return nil
	case s.tx.open && !s.vars.DurableReads:
		return main.ConfirmLease(ctx)
	default:
		return main.Confirm(ctx)
	}
}

// confirmAuxiliary confirms the other databases that the statement has looked at, since nothing later will. An
// idle database renews its lease with a trip to the store, and information_schema may have read hundreds.
func (s *Session) confirmAuxiliary(ctx context.Context) error {
	confirm := (*txn.Txn).Confirm
	if len(s.tx.auxiliary) == 0 {
		return nil
	} else if s.run.request.describe {
		confirm = (*txn.Txn).ConfirmLease // some drivers prepare every statement, and must not wait for the log
	}
	if len(s.tx.auxiliary) == 1 {
		return confirm(s.tx.auxiliary[0].Txn, ctx)
	}
	var group errgroup.Group
	for _, aux := range s.tx.auxiliary {
		group.Go(func() error { return confirm(aux.Txn, ctx) })
	}
	return group.Wait()
}

// tryCommit commits once. KILL QUERY cannot interrupt it, since that would only
// turn an outcome that is about to be known into an unknown one.
func (s *Session) tryCommit() error {
	if s.tx.main == nil {
		return nil
	}
	if s.tx.main.Wrote() {
		if err := s.engine.catalog.Confirm(s.process.Context(), s.tx.main.database); err != nil {
			return err
		}
		if err := s.readOnly.CheckWritable(s.tx.main.database); err != nil {
			return err
		}
	}
	s.tracker.StallBegan() // a procedure may commit in the middle of its statement
	commit, err := s.tx.main.Commit(s.process.Context())
	s.tracker.StallEnded()
	if err == nil && commit.Seq != 0 {
		s.lastCommit, s.replayFailed = commit, false
		s.engine.commits.Add(1)
	}
	return err
}

// commit ends the open transaction, if there is one, whether or not it succeeds.
func (s *Session) commit(ctx context.Context) error {
	defer s.abort()
	err := s.tryCommit()
	for isConflict(err) {
		if err = s.restart(ctx, err); err != nil {
			return err
		}
		err = s.tryCommit()
	}
	return err
}

// rollback ends the transaction, and returns nil once what it read is known to be true.
func (s *Session) rollback(ctx context.Context) error {
	defer s.abort()
	if s.tx.main == nil {
		return nil
	}
	err := s.tx.main.Rollback(ctx)
	for isConflict(err) { // it has read a write that did not commit
		if err = s.restart(ctx, err); err != nil {
			return err
		}
		err = s.tx.main.Rollback(ctx)
	}
	return err
}

// abort ends the transaction at once. It is harmless if that has ended.
func (s *Session) abort() {
	if s.tx.main != nil {
		s.tx.main.Abort()
	}
	if s.tx.main != nil || s.tx.explicit {
		s.nextReadOnly = nil
	}
	s.tx.endAuxiliary()
	s.tx.log.forget(s.engine.replayBudget)
	s.tx = transaction{}
	s.keep(&s.kept.writes, 0)
}

// defaultReadOnly reports whether a transaction that does not say is read-only.
func (s *Session) defaultReadOnly() bool {
	if s.nextReadOnly != nil {
		return *s.nextReadOnly
	}
	return s.vars.ReadOnly
}

func isConflict(err error) bool {
	return err != nil && txn.Restartable(sqlerr.Cause(err))
}
