package run

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base/ticket"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/lockset"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/past"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/privilege"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/tablelock"
	"github.com/varvedb/varve/internal/sql/txnmode"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

var (
	errLockedForRead = sqlerr.Code{Number: 1099, State: "HY000"}
	errNotLocked     = sqlerr.Code{Number: 1100, State: "HY000"}
	errUnlocked      = fmt.Errorf("%w: a table was unlocked after the snapshot was taken", txn.ErrConflict)
)

// lockTables runs LOCK TABLES. If all the locks are READ LOCAL, the session also gets a snapshot.
func (l *lockHost) lockTables(ctx *sql.Context, lock *sqlparser.LockTables) error {
	if l.Borrowed {
		return lockset.ErrHeld
	}
	if err := l.retrier.commitImplicitly(ctx); err != nil {
		return err
	}
	l.ReleaseTables()
	d, claims, err := l.claimsOf(ctx, lock)
	if err == nil && d != nil {
		err = l.takeTables(ctx, d, lock, claims)
	}
	if err != nil || d != nil && !isLocal(lock) {
		return err
	}
	l.tx.machine.Step(txnmode.Opens(txnmode.ReadLocks))
	for _, c := range claims.All() { // the snapshot is taken at the first read, so after any holder of a WRITE lock has finished
		if err := l.useTable(ctx, d, c); err != nil && err != errUnlocked {
			l.tx.abort()
			return err
		}
	}
	return nil
}

// takeTables begins again if the statement has come to imply other tables while it waited.
func (l *lockHost) takeTables(ctx *sql.Context, d *storage.Database, st *sqlparser.LockTables, claims tablelock.Claims) error {
	const mostTries = 10
	for range mostTries {
		lock, err := d.TableLocks.Lock(l.waits.observe(ctx), claims, l.waiter(d))
		if err != nil {
			return lockError(err, "")
		}
		_, now, err := l.claimsOf(ctx, st)
		if err == nil && slices.Equal(now.All(), claims.All()) {
			return l.KeepTables(ctx, lock, d)
		}
		lock.Release()
		if err != nil {
			return err
		}
		claims = now
	}
	return lockError(tablelock.ErrTimeout, "")
}

// claimsOf checks the tables of a LOCK TABLES. The database is nil if they are all the node's own, and only read.
func (l *lockHost) claimsOf(ctx *sql.Context, lock *sqlparser.LockTables) (d *storage.Database, claims tablelock.Claims, err error) {
	writes := slices.ContainsFunc(lock.Tables, locksForWrite)
	l.tx.machine.Step(txnmode.Opens(txnmode.Reading))
	defer l.tx.abort()
	for _, locked := range lock.Tables {
		name := locked.Table.(*sqlparser.AliasedTableExpr).Expr.(sqlparser.TableName)
		database, table := name.DbQualifier.String(), name.Name.String()
		if database == "" {
			database = l.state.GetCurrentDatabase()
		}
		switch {
		case database == "":
			return nil, claims, sql.ErrNoDatabaseSelected.New()
		case !privilege.IsStored(database) && writes:
			return nil, claims, sqlerr.Unsupported.New("The tables of %s cannot be locked along with a WRITE lock", database)
		case !privilege.IsStored(database):
			continue
		case d != nil && !system.SameName(d.Name(), database):
			return nil, claims, sqlerr.TwoDatabases.New("LOCK TABLES cannot span databases")
		}
		if l.vars.Temporary.Find(database, table) != nil { // which needs no lock
			if d, err = l.databases.Open(ctx, database); err != nil {
				return nil, claims, err
			} else if d.Elsewhere() != nil {
				return nil, claims, l.tx.needs(d.Elsewhere())
			}
			continue
		}
		needed := []sql.PrivilegeType{sql.PrivilegeType_Select}
		if !l.dumping() || !isLocal(lock) { // an account that may read may dump, as it may hold writers off with FOR SHARE
			needed = append(needed, sql.PrivilegeType_LockTables)
		}
		if err := l.access.CheckVisible(ctx, database, table); err != nil {
			return nil, claims, err
		}
		if d, err = l.databases.Open(ctx, database); err != nil {
			return nil, claims, err
		}
		if err := l.access.AuthorizeMention(ctx, d, plan.Privilege{Database: database, Table: table}, needed...); err != nil {
			return nil, claims, err
		}
		if err := l.claim(ctx, d, &claims, table, locked); err != nil {
			return nil, claims, err
		}
	}
	return d, claims, nil
}

// claim checks that a table or view can be locked, and adds what that takes.
func (l *lockHost) claim(ctx *sql.Context, d *storage.Database, claims *tablelock.Claims, name string, locked *sqlparser.TableAndLockType) error {
	if d.Elsewhere() != nil {
		return l.tx.needs(d.Elsewhere())
	}
	named := tablelock.Claim{Table: catalog.Fold(name)}
	if locksForWrite(locked) {
		named.Mode = tablelock.Write
	}
	claims.Named = append(claims.Named, named)
	reach := reach{ctx: ctx, db: d, parser: l.parser, claims: claims}
	if table, err := d.Table(ctx, name); err != nil {
		return err
	} else if table != nil {
		return reach.table(name, named.Mode)
	}
	_, err := l.parser.View(ctx, d, name)
	if err == nil && locksForWrite(locked) {
		err = sqlerr.Unsupported.New("A view cannot be locked for WRITE; name its tables")
	} else if err == nil {
		err = reach.table(name, named.Mode)
	}
	if unconfirmed := l.tx.replies.confirm(ctx, err != nil); unconfirmed != nil {
		return unconfirmed
	}
	return err
}

// unlockTables runs UNLOCK TABLES, which commits only if the session has locked some.
func (l *lockHost) unlockTables(ctx *sql.Context) error {
	if l.tx.mode() != txnmode.ReadLocks && !l.HoldsTables() {
		return nil
	}
	defer l.ReleaseTables()
	return l.retrier.commitImplicitly(ctx)
}

// useTable waits for any LOCK TABLES that is in the way, and holds off later ones until the transaction ends.
func (l *lockHost) useTable(ctx *sql.Context, d *storage.Database, c tablelock.Claim) error {
	if slices.ContainsFunc(l.tx.pastReads, func(v *past.Reader) bool { return v.Database == d }) {
		return nil
	}
	held, heldIn := l.Tables()
	if held != nil && heldIn != d {
		if err := heldIn.Err(); err != nil {
			return err // the lock was lost when its database closed
		}
		return errNotLocked.New("Table '%s' was not locked with LOCK TABLES", c.Table)
	}
	if _, err := l.tx.on(d, true); err != nil {
		return err
	}
	main := l.tx.main
	if main.uses.Has(c) {
		return nil
	}
	var awaited tablelock.Awaited
	if held != nil || !d.TableLocks.TryUse(&main.uses, c, l.process.Label) {
		var err error
		if awaited, err = d.TableLocks.Use(l.waits.observe(ctx), &main.uses, c, held, l.waiter(d)); err != nil {
			return lockError(err, c.Table)
		}
	}
	// The snapshot may show the work of a lock's holder half done, or not at all.
	releases := d.TableLocks.Releases()
	if releases == main.tableReleases && len(awaited) == 0 || main.keepsSnapshot {
		return nil
	}
	main.tableReleases = releases
	switch first := main.uses.Len() == 1; {
	case (main.begunBy == l.run.number || first) && l.tx.replayable():
		return errUnlocked
	case awaited.BeganBefore(main.Seq()), first:
		return l.tx.seeLastHolder()
	case len(awaited) > 0:
		main.CatchUp() // unless what it has read has changed: then it keeps a snapshot from before the lock, as in MySQL
	default:
		main.Refresh()
	}
	return nil
}

func (l *lockHost) waiter(d *storage.Database) tablelock.Waiter {
	return tablelock.Waiter{
		Session: l.process.Label, Bearer: &l.bearer, Timeout: l.vars.SchemaLockTimeout, Database: d.Manager().DB(), Visible: d.Manager().Source().Visible,
		WaitsForItself: func() bool {
			// Nobody waits for a transaction that holds nothing, and the searches of a crowd of those would stall every row lock.
			if main := l.tx.main; main != nil && main.uses.Len() == 0 && !l.HoldsUpOthers() {
				return false
			}
			return l.engine.locks.Table.WaitsFor(l.process.Label, l.process.Label, d.Manager(), &d.TableLocks)
		},
	}
}

func locksForWrite(t *sqlparser.TableAndLockType) bool {
	return t.Lock != sqlparser.LockRead && t.Lock != sqlparser.LockReadLocal
}

func isLocal(lock *sqlparser.LockTables) bool {
	return !slices.ContainsFunc(lock.Tables, func(t *sqlparser.TableAndLockType) bool { return t.Lock != sqlparser.LockReadLocal })
}

func lockError(err error, table string) error {
	switch {
	case errors.Is(err, tablelock.ErrTimeout), errors.Is(err, ticket.ErrExpired):
		return sqlerr.LockTimeout.New("Lock wait timeout exceeded; try restarting transaction")
	case errors.Is(err, tablelock.ErrDeadlock):
		return sqlerr.Conflict.New("Deadlock found when trying to get lock; try restarting transaction")
	case errors.Is(err, tablelock.ErrLockedForRead):
		return errLockedForRead.New("Table '%s' was locked with a READ lock and can't be updated", table)
	}
	return err
}

// UseTable implements storage.Session.
func (s *host) UseTable(ctx *sql.Context, d *storage.Database, c tablelock.Claim) error {
	st := s.run.statement
	if c.Mode == tablelock.ForUpdate {
		c.Mode = tablelock.Read // if it is only a view's
		if st.Is(parse.Writes | parse.Calls | parse.Locks) {
			c.Mode = tablelock.Write
		}
	}
	if c.Mode == tablelock.Write && (s.vars.Temporary != nil || st.Kind == parse.Define) {
		_, action := s.tx.mode().On(txnmode.Write)
		if err := cmp.Or(s.tx.admit(action), s.tx.refuseWrite(d)); err != nil {
			return err
		}
	}
	return s.locks.useTable(ctx, d, c)
}
