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

	// home is the one database that the transaction belongs to: the first whose
	// rows it used. The planner, and information_schema, may also look into
	// others. Those are guests, and last no longer than the statement.
	home       *leg
	guests     []*leg
	visits     []*past.Visit // of the statement, to what it reads AS OF a time
	savepoints []savepoint

	history history
}

// leg is a transaction on one database.
type leg struct {
	*txn.Txn
	database *storage.Database
	origin   txn.Savepoint

	uses          tablelock.Uses
	tableReleases uint64 // how many LOCK TABLES had ended before its snapshot was taken
}

// Abort ends the transaction, if that has not ended, and stops it from holding off LOCK TABLES.
func (l *leg) Abort() {
	l.Txn.Abort()
	l.database.TableLocks.Finish(&l.uses)
}

// mark is a point to roll back to. The zero mark is the beginning.
type mark struct {
	leg *leg
	at  txn.Savepoint
}

type savepoint struct {
	name string
	mark mark
}

// Txn implements storage.Session.
func (s *Session) Txn(_ *sql.Context, d *storage.Database) (*txn.Txn, error) {
	return s.txnOn(d, s.run.executing && !s.run.readsCatalog)
}

// txnOn returns the transaction on a database, which becomes the home if its rows are to be used.
func (s *Session) txnOn(d *storage.Database, forRows bool) (*txn.Txn, error) {
	tx := &s.tx
	s.run.touched = true
	s.noteUse(d)
	for _, visit := range tx.visits {
		if visit.Database == d {
			return visit.Txn, nil
		}
	}
	if err := s.checkStatement(d); err != nil {
		return nil, err
	}
	if tx.home != nil {
		if tx.home.database == d {
			return tx.home.Txn, nil
		}
		// Home may have stopped and been opened again under the same name.
		if err := tx.home.database.Manager().DB().Err(); err != nil {
			return nil, err
		}
	}
	if d.Elsewhere() != nil {
		return nil, s.needs(d.Elsewhere())
	}
	i := slices.IndexFunc(tx.guests, func(l *leg) bool { return l.database == d })
	if i < 0 {
		i = len(tx.guests)
		tx.guests = append(tx.guests, s.beginLeg(d))
	}
	guest := tx.guests[i]
	if forRows {
		if err := tx.settle(guest); err != nil {
			return nil, err
		}
	}
	return guest.Txn, nil
}

func (s *Session) beginLeg(d *storage.Database) *leg {
	s.lastOpened = d
	t := d.Manager().Begin(txn.Options{
		ReadOnly:     s.tx.readOnly,
		OneShot:      !s.tx.open,
		Wary:         s.replayFailed,
		Pipelined:    s.tx.open && s.pipelines(d),
		Extrapolate:  row.Extrapolate,
		KeepsLocks:   s.settings.keepLocks,
		Client:       s.shedClient(),
		LockTimeout:  s.lockTimeout(),
		StoreTimeout: s.settings.storeTimeout,
		Stalls:       (*storeWaits)(s),
		Failures:     s,
		Queues:       s.tracker,
		LockWaits:    &s.meter.lockWaits,
		Label:        lock.Label(s.conn.ID),
		Afford:       s.onWrites,
	})
	return &leg{Txn: t, database: d, origin: t.Savepoint(), tableReleases: d.TableLocks.Releases()}
}

// settle makes a guest the home.
func (tx *transaction) settle(guest *leg) error {
	if tx.home != nil {
		return sqlerr.TwoDatabases.New("A transaction cannot span databases, and this one would use both '%s' and '%s'",
			tx.home.database.Name(), guest.database.Name())
	}
	tx.home = guest
	tx.guests = slices.DeleteFunc(tx.guests, func(l *leg) bool { return l == guest })
	return nil
}

func (tx *transaction) dismissGuests() {
	for _, guest := range tx.guests {
		guest.Abort()
	}
	for _, visit := range tx.visits {
		visit.End()
	}
	tx.guests, tx.visits = nil, nil
}

func (tx *transaction) wrote() bool {
	return tx.home != nil && tx.home.Wrote() || slices.ContainsFunc(tx.guests, (*leg).Wrote)
}

func (tx *transaction) mark() mark {
	if tx.home == nil {
		return mark{}
	}
	return mark{tx.home, tx.home.Savepoint()}
}

func (tx *transaction) rollbackTo(m mark) {
	switch {
	case tx.home == nil:
	case tx.home == m.leg:
		tx.home.RollbackTo(m.at)
	default:
		tx.home.RollbackTo(tx.home.origin)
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
	tx.savepoints = append(tx.savepoints, savepoint{name, tx.mark()})
}

func (tx *transaction) rollbackToSavepoint(name string) error {
	i, err := tx.findSavepoint(name)
	if err == nil {
		tx.rollbackTo(tx.savepoints[i].mark)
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
	if err := s.confirmGuests(ctx); err != nil {
		return err
	}
	switch home := s.tx.home; {
	case home == nil || !s.run.touched:
		return nil
	case s.tx.open && !s.settings.durableReads:
		return home.ConfirmLease(ctx)
	default:
		return home.Confirm(ctx)
	}
}

// confirmGuests confirms the other databases that the statement has looked at, since nothing later will. An
// idle database renews its lease with a trip to the store, and information_schema may have read hundreds.
func (s *Session) confirmGuests(ctx context.Context) error {
	confirm := (*txn.Txn).Confirm
	if len(s.tx.guests) == 0 {
		return nil
	} else if s.run.request.describe {
		confirm = (*txn.Txn).ConfirmLease // some drivers prepare every statement, and must not wait for the log
	}
	if len(s.tx.guests) == 1 {
		return confirm(s.tx.guests[0].Txn, ctx)
	}
	var sideBySide errgroup.Group
	for _, guest := range s.tx.guests {
		sideBySide.Go(func() error { return confirm(guest.Txn, ctx) })
	}
	return sideBySide.Wait()
}

// tryCommit commits once. KILL QUERY cannot interrupt it, since that would only
// turn an outcome that is about to be known into an unknown one.
func (s *Session) tryCommit() error {
	if s.tx.home == nil {
		return nil
	}
	if s.tx.home.Wrote() {
		if err := s.engine.catalog.Confirm(s.process.life, s.tx.home.database); err != nil {
			return err
		}
		if err := s.checkWritable(s.tx.home.database); err != nil {
			return err
		}
	}
	s.tracker.StallBegan() // a procedure may commit in the middle of its statement
	commit, err := s.tx.home.Commit(s.process.life)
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
	if s.tx.home == nil {
		return nil
	}
	err := s.tx.home.Rollback(ctx)
	for isConflict(err) { // it has read a write that did not commit
		if err = s.restart(ctx, err); err != nil {
			return err
		}
		err = s.tx.home.Rollback(ctx)
	}
	return err
}

// abort ends the transaction at once. It is harmless if that has ended.
func (s *Session) abort() {
	if s.tx.home != nil {
		s.tx.home.Abort()
	}
	if s.tx.home != nil || s.tx.explicit {
		s.nextReadOnly = nil
	}
	s.tx.dismissGuests()
	s.tx.history.forget(s.engine.replayBudget)
	s.tx = transaction{}
	s.keep(&s.kept.writes, 0)
}

// defaultReadOnly reports whether a transaction that does not say is read-only.
func (s *Session) defaultReadOnly() bool {
	if s.nextReadOnly != nil {
		return *s.nextReadOnly
	}
	return s.settings.readOnly
}

func isConflict(err error) bool {
	return err != nil && txn.Restartable(sqlerr.Cause(err))
}
