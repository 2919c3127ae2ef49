package session

import (
	"context"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// holds reports whether the session has a privilege on everything. No trigger or procedure has.
func (s *Session) holds(ctx *sql.Context, privilege sql.PrivilegeType) bool {
	if s.run.confinedTo != "" {
		return false
	}
	all := s.engine.Grants().UserActivePrivilegeSet(ctx)
	return all.Has(privilege) || all.Has(sql.PrivilegeType_Super)
}

// administer runs a statement on accounts, or FLUSH, which has nothing to do. It refuses any other.
func (s *Session) administer(ctx *sql.Context, req *request, out *output) error {
	st := req.statement
	flush, flushes := st.AST.(*sqlparser.Flush)
	if !flushes && st.Kind != parse.Account {
		return sqlerr.Unsupported.New("This statement is not supported: %.80s", st.Text) // the library cannot print every tree
	} else if s.run.confinedTo != "" {
		return sqlerr.Unsupported.New("This statement is not supported in a stored procedure: %.80s", sqlparser.String(st.AST))
	}
	out.begin(nil, nil)
	switch {
	case flushes && !slices.Contains([]string{"privileges", "table", "tables", "binary logs", "engine logs"}, strings.ToLower(flush.Option.Name)):
		return sqlerr.Unsupported.New("FLUSH %.40s is not supported", flush.Option.Name)
	case flushes:
		return s.authorize(ctx, []plan.Privilege{{Type: sql.PrivilegeType_Reload}})
	case req.describe:
		return nil
	}
	s.run.irreversible = true
	own, reader := s.actor(), s.engine.Grants().Reader()
	roles := reader.GetToUserRoleEdges(mysql_db.RoleEdgesToKey{ToUser: own.User, ToHost: own.Host})
	reader.Close()
	return account.Execute(ctx, s.engine.system, st.AST,
		account.Actor{User: own.User, Host: own.Host, Privileges: s.privileges(ctx), Roles: roles, Database: s.GetCurrentDatabase()})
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
