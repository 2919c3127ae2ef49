package session

import (
	"cmp"
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// everyDatabase is the subject of a privilege that is held ON *.*.
const everyDatabase = "*"

// holds reports whether the session has a privilege on everything. No trigger or procedure has.
func (s *Session) holds(ctx *sql.Context, privilege sql.PrivilegeType) bool {
	return s.run.confinedTo == "" && s.engine.Grants().UserHasPrivileges(ctx, sql.NewPrivilegedOperation(sql.PrivilegeCheckSubject{Database: everyDatabase}, privilege))
}

// requireEverywhere checks a GRANT or REVOKE ON *.* again. go-mysql-server asks
// about a subject with no database, and takes that to mean the current one.
func (s *Session) requireEverywhere(ctx *sql.Context, n sql.AuthorizationCheckerNode, level plan.PrivilegeLevel) error {
	if level.Database != everyDatabase || n.CheckAuth(ctx, globalChecker{s.engine.Grants()}) {
		return nil
	}
	return sqlerr.NeedsPrivilege.New("Access denied; you need these privileges, and GRANT OPTION, ON *.*")
}

type globalChecker struct{ *mysql_db.MySQLDb }

func (c globalChecker) UserHasPrivileges(ctx *sql.Context, operations ...sql.PrivilegedOperation) bool {
	operations = slices.Clone(operations)
	for i := range operations {
		operations[i].Database = cmp.Or(operations[i].Database, everyDatabase)
	}
	return c.MySQLDb.UserHasPrivileges(ctx, operations...)
}

// mayAlter lets an account change itself. go-mysql-server compares only the name, not the host.
func (s *Session) mayAlter(ctx *sql.Context, user plan.UserName) error {
	if own := s.account(); own != nil && own.User == user.Name && own.Host == cmp.Or(user.Host, "%") ||
		s.holds(ctx, sql.PrivilegeType_CreateUser) || s.require(ctx, "mysql", sql.PrivilegeType_Update) == nil {
		return nil
	}
	return sqlerr.NeedsPrivilege.New("Access denied; you need the CREATE USER privilege to alter another account")
}

// account returns the account whose privileges the session has, or nil. Any goroutine may call it.
func (s *Session) account() *mysql_db.User {
	grants, client := s.engine.Grants(), s.process.client
	reader := grants.Reader()
	defer reader.Close()
	return grants.GetUser(reader, client.User, client.Address, false)
}

// Sync makes names and accounts less than system.MaxAge old, or fails.
//
// It disconnects the clients of accounts that have been dropped. They would keep
// their locks, and inherit the privileges of the next account with that name.
func (e *Engine) Sync(ctx context.Context) error {
	err := e.catalog.Sync(ctx)
	if version := uint64(e.catalog.Version()); e.swept.Load() != version && e.swept.Swap(version) != version {
		for _, s := range e.sessions.Range {
			if s := s.(*Session); s.conn.Close != nil && s.account() == nil {
				s.Kill()
			}
		}
	}
	return err
}
