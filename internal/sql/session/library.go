package session

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/statement"
)

// runByLibrary runs the statements that go-mysql-server still binds, and checks the privileges
// of: those on accounts, and FLUSH, which has nothing to do. It refuses any other.
func (s *Session) runByLibrary(ctx *sql.Context, req *request, out *output) error {
	st := req.statement
	if _, flushes := st.AST.(*sqlparser.Flush); !flushes && st.Kind != statement.Account {
		return sqlerr.Unsupported.New("This statement is not supported: %.80s", st.Text) // the library cannot print every tree
	} else if s.run.confinedTo != "" {
		return sqlerr.Unsupported.New("This statement is not supported in a stored procedure: %.80s", sqlparser.String(st.AST))
	}
	out.begin(nil, nil)
	node, _, err := planbuilder.New(ctx, s.engine.library, nil).BindOnly(st.AST, st.Text, nil)
	if err != nil || req.describe || st.Kind != statement.Account {
		return err
	}
	if err := s.permit(ctx, node); err != nil {
		return err
	}
	s.run.irreversible = true
	return account.Execute(ctx, s.engine.system, st.AST, node.(sql.Databaser), s.holds(ctx, sql.PrivilegeType_CreateUser))
}

// permit closes the doors that go-mysql-server's privilege checks leave open.
func (s *Session) permit(ctx *sql.Context, node sql.Node) error {
	switch n := node.(type) {
	case *plan.Grant:
		return s.requireEverywhere(ctx, n, n.PrivilegeLevel)
	case *plan.Revoke:
		return s.requireEverywhere(ctx, n, n.PrivilegeLevel)
	case *plan.AlterUser:
		return s.mayAlter(ctx, n.User.UserName)
	case *plan.CreateUser, *plan.DropUser, *plan.CreateRole, *plan.DropRole, *plan.GrantRole, *plan.RevokeRole:
		return nil
	}
	return sqlerr.Unsupported.New("This statement on accounts is not supported")
}

// namesOnly lets go-mysql-server ask whether a database exists, and never look inside one.
type namesOnly struct{ engine *Engine }

func (p namesOnly) HasDatabase(ctx *sql.Context, name string) bool {
	return p.engine.catalog.HasDatabase(ctx, name)
}

func (namesOnly) Database(_ *sql.Context, name string) (sql.Database, error) {
	return nil, sql.ErrDatabaseNotFound.New(name)
}

func (namesOnly) AllDatabases(*sql.Context) []sql.Database { return nil }
