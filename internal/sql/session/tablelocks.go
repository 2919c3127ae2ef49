package session

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/past"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/tablelock"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

var (
	errLockedForRead = sqlerr.Code{Number: 1099, State: "HY000"}
	errNotLocked     = sqlerr.Code{Number: 1100, State: "HY000"}
	errUnlocked      = fmt.Errorf("%w: a table was unlocked after the snapshot was taken", txn.ErrConflict)
)

// lockTables runs LOCK TABLES. If all the locks are READ, the session cannot write, and what it wants is to see the
// tables stand still. It gets a snapshot, which does that without stopping a database for the length of a dump.
func (s *Session) lockTables(ctx *sql.Context, lock *sqlparser.LockTables) error {
	if err := s.commit(ctx); err != nil {
		return err
	}
	s.releaseTables()
	d, claims, err := s.claimsOf(ctx, lock)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(lock.Tables, locksForWrite) {
		if s.locking.database != nil && s.locking.database != d && s.namedLocks.HoldsAny() {
			return sqlerr.Unsupported.New("Release this session's named locks before it locks the tables of another database")
		}
		s.locking.tables, err = d.LockTables(s.waiting(ctx), claims, s.vars.SchemaLockTimeout, s.vars.StoreTimeout)
		s.locking.database = d
		return lockError(err, "")
	}
	if err := s.begin(ctx, &parse.Begin{ReadOnly: true}); err != nil {
		return err
	}
	s.tx.tableLocks = true
	for _, c := range claims { // the snapshot is taken at the first read, so after any holder of a WRITE lock has finished
		if err := s.UseTable(ctx, d, c); err != nil && err != errUnlocked {
			s.abort()
			return err
		}
	}
	return nil
}

func locksForWrite(t *sqlparser.TableAndLockType) bool {
	return t.Lock != sqlparser.LockRead && t.Lock != sqlparser.LockReadLocal
}

// claimsOf checks the tables of a LOCK TABLES. The database is nil if they are all the node's own, and only read.
func (s *Session) claimsOf(ctx *sql.Context, lock *sqlparser.LockTables) (d *storage.Database, claims []tablelock.Claim, err error) {
	writes := slices.ContainsFunc(lock.Tables, locksForWrite)
	s.tx.readOnly = true
	defer s.abort()
	for _, locked := range lock.Tables {
		name := locked.Table.(*sqlparser.AliasedTableExpr).Expr.(sqlparser.TableName)
		database, table := name.DbQualifier.String(), name.Name.String()
		if database == "" {
			database = s.GetCurrentDatabase()
		}
		switch {
		case database == "":
			return nil, nil, sql.ErrNoDatabaseSelected.New()
		case !storedDatabase(database) && writes:
			return nil, nil, sqlerr.Unsupported.New("The tables of %s cannot be locked along with a WRITE lock", database)
		case !storedDatabase(database):
			continue
		case d != nil && !system.SameName(d.Name(), database):
			return nil, nil, sqlerr.TwoDatabases.New("LOCK TABLES cannot span databases")
		}
		needed := []plan.Privilege{{Type: sql.PrivilegeType_Select, Database: database, Table: table}}
		if writes {
			needed = append(needed, plan.Privilege{Type: sql.PrivilegeType_LockTables, Database: database, Table: table})
		}
		if err := s.access.Authorize(ctx, needed); err != nil {
			return nil, nil, err
		}
		if d, err = s.open(ctx, database); err != nil {
			return nil, nil, err
		}
		if err := s.checkLockable(ctx, d, table, writes); err != nil {
			return nil, nil, err
		}
		claim := tablelock.Claim{Table: catalog.Fold(table)}
		if locksForWrite(locked) {
			claim.Mode = tablelock.Write
		}
		claims = append(claims, claim)
	}
	return d, claims, nil
}

func (s *Session) checkLockable(ctx *sql.Context, d *storage.Database, name string, writes bool) error {
	if d.Elsewhere() != nil {
		return s.needs(d.Elsewhere())
	}
	if table, err := d.Table(ctx, name); table != nil || err != nil {
		return err
	}
	_, err := s.view(ctx, d, name)
	if err == nil && writes {
		err = sqlerr.Unsupported.New("A view cannot be locked along with a WRITE lock; name its tables")
	}
	if unconfirmed := s.confirm(ctx); unconfirmed != nil {
		return unconfirmed
	}
	return err
}

// unlockTables runs UNLOCK TABLES, which commits only if the session has locked some.
func (s *Session) unlockTables(ctx *sql.Context) error {
	if !s.tx.tableLocks && s.locking.tables == nil {
		return nil
	}
	defer s.releaseTables()
	return s.commit(ctx)
}

func (s *Session) releaseTables() {
	if s.locking.tables != nil {
		s.locking.tables.Release()
		s.locking.tables = nil
	}
}

// UseTable implements storage.Session.
func (s *Session) UseTable(ctx *sql.Context, d *storage.Database, c tablelock.Claim) error {
	if slices.ContainsFunc(s.tx.pastReads, func(v *past.Reader) bool { return v.Database == d }) {
		return nil
	}
	if s.locking.tables != nil && s.locking.database != d {
		if err := s.locking.database.Manager().DB().Err(); err != nil {
			return err // the lock went with that tenure
		}
		return errNotLocked.New("Table '%s' was not locked with LOCK TABLES", c.Table)
	}
	if _, err := s.txnOn(d, true); err != nil {
		return err
	}
	main := s.tx.main
	if main.uses.Has(c) {
		return nil
	}
	if err := d.TableLocks.Use(s.waiting(ctx), &main.uses, c, s.locking.tables, s.vars.SchemaLockTimeout); err != nil {
		return lockError(err, c.Table)
	}
	// A transaction that writes is validated, and one that has answered a statement must keep its snapshot, as in MySQL.
	if !s.tx.readOnly || len(s.tx.log.requests) > 0 || s.tx.log.lost || s.run.streamed || s.run.irreversible {
		return nil
	}
	if releases := d.TableLocks.Releases(); releases != main.tableReleases {
		main.tableReleases = releases
		return errUnlocked
	}
	return nil
}

// waiting returns a context in which a wait does not count as the statement's own work.
func (s *Session) waiting(ctx context.Context) context.Context {
	return base.WithStallObserver(ctx, (*storeWaits)(s))
}

func lockError(err error, table string) error {
	switch {
	case errors.Is(err, tablelock.ErrTimeout):
		return sqlerr.LockTimeout.New("Lock wait timeout exceeded; try restarting transaction")
	case errors.Is(err, tablelock.ErrLockedForRead):
		return errLockedForRead.New("Table '%s' was locked with a READ lock and can't be updated", table)
	}
	return err
}
