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
	"github.com/varvedb/varve/internal/sql/privilege"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// administer runs a statement on accounts, or FLUSH, which has nothing to do. It refuses any other.
func (s *Session) administer(ctx *sql.Context, req *request, out *output) error {
	st := req.statement
	flush, flushes := st.AST.(*sqlparser.Flush)
	if !flushes && st.Kind != parse.Account {
		return sqlerr.Unsupported.New("This statement is not supported: %.80s", st.Text) // the library cannot print every tree
	} else if s.access.ConfinedTo() != "" {
		return sqlerr.Unsupported.New("This statement is not supported in a stored procedure: %.80s", sqlparser.String(st.AST))
	}
	out.begin(nil, nil)
	switch {
	case flushes && !slices.Contains([]string{"privileges", "table", "tables", "binary logs", "engine logs"}, strings.ToLower(flush.Option.Name)):
		return sqlerr.Unsupported.New("FLUSH %.40s is not supported", flush.Option.Name)
	case flushes:
		return s.access.Authorize(ctx, []plan.Privilege{{Type: sql.PrivilegeType_Reload}})
	case req.describe:
		return nil
	}
	s.run.irreversible = true
	own, reader := s.access.Actor(), s.engine.Grants().Reader()
	roles := reader.GetToUserRoleEdges(mysql_db.RoleEdgesToKey{ToUser: own.User, ToHost: own.Host})
	reader.Close()
	return account.Execute(ctx, s.engine.system, st.AST,
		account.Actor{User: own.User, Host: own.Host, Privileges: s.access.Privileges(ctx), Roles: roles, Database: s.GetCurrentDatabase()})
}

// Sync makes names and accounts less than system.MaxAge old, or fails.
//
// It disconnects the clients of accounts that have been dropped. They would keep
// their locks, and inherit the privileges of the next account with that name.
func (e *Engine) Sync(ctx context.Context) error {
	err := e.catalog.Sync(ctx)
	if version := uint64(e.catalog.Version()); e.swept.Load() != version && e.swept.Swap(version) != version {
		for p := range e.processes.All {
			if p.Connected() && privilege.FindAccount(e.grants, p.Client) == nil {
				p.Kill()
			}
		}
	}
	return err
}
