package session

import (
	"cmp"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

var errNoFiles = sqlerr.NoFileAccess.New("Varve gives SQL no access to the server's files; use LOAD DATA LOCAL, or the client, instead")

// go-mysql-server allocates whatever the counts in a geometry's bytes say, so 13
// bytes can end the process, and there are too many ways to make it convert bytes
// for each to be guarded. Only an account that is trusted anyway may make geometries.
var errSpatial = sqlerr.NeedsPrivilege.New("Access denied; you need the SUPER privilege for spatial types and functions")

// permit closes the doors that go-mysql-server's privilege checks leave open.
func (s *Session) permit(ctx *sql.Context, node sql.Node) error {
	switch n := node.(type) {
	case *plan.Grant:
		return s.requireEverywhere(ctx, n, n.PrivilegeLevel)
	case *plan.Revoke:
		return s.requireEverywhere(ctx, n, n.PrivilegeLevel)
	case *plan.AlterUser:
		return s.mayAlter(ctx, n.User.UserName)
	case sql.TableNode:
		// Privileges are not checked in the bodies of triggers and views. And a
		// tenant's trigger must not borrow those of an administrator who fires it.
		if isGrantTable(n) && (s.run.confinedTo != "" || !s.engine.Grants().UserHasPrivileges(ctx,
			sql.NewPrivilegedOperation(sql.PrivilegeCheckSubject{Database: "mysql", Table: n.Name()}, sql.PrivilegeType_Select))) {
			return sqlerr.TableDenied.New("SELECT command denied for table 'mysql.%s'", n.Name())
		}
	case *plan.CreateSpatialRefSys: // it would change the whole process
		return sqlerr.Unsupported.New("CREATE SPATIAL REFERENCE SYSTEM is not supported")
	case *plan.StartTransaction, *plan.Commit, *plan.Rollback, *plan.CreateSavepoint, *plan.RollbackSavepoint,
		*plan.ReleaseSavepoint, *plan.LockTables, *plan.UnlockTables, *plan.Kill, *plan.Use:
		return errInTrigger // anywhere else, the session has run them itself
	}
	return nil
}

func (s *Session) require(ctx *sql.Context, database string, privilege sql.PrivilegeType) error {
	if s.engine.Grants().UserHasPrivileges(ctx, sql.NewPrivilegedOperation(sql.PrivilegeCheckSubject{Database: database}, privilege)) {
		return nil
	}
	return sql.ErrDatabaseAccessDeniedForUser.New("'"+s.Client().User+"'", database)
}

func isGrantTable(table sql.TableNode) bool {
	return table.Database() != nil && table.Database().Name() == "mysql"
}

// authorizer is go-mysql-server's check of privileges, which it runs on each
// table that a statement names.
type authorizer struct{ sql.AuthorizationHandler }

func (a authorizer) HandleAuth(ctx *sql.Context, state sql.AuthorizationQueryState, auth sqlparser.AuthInformation) error {
	if auth.AuthType == sqlparser.AuthType_PROCESS {
		return nil // everybody may list their own sessions
	}
	if len(auth.TargetNames) > 0 && strings.EqualFold(cmp.Or(auth.TargetNames[0], ctx.GetCurrentDatabase()), sql.InformationSchemaDatabaseName) {
		sessionOf(ctx).run.readsCatalog = true
		if auth.AuthType == sqlparser.AuthType_SELECT {
			return nil // it shows each account only what that may see
		}
	}
	if sessionOf(ctx).run.procedures.inTrigger && namesOnly(auth, ctx.GetCurrentDatabase()) {
		return nil // its maker's privileges were checked
	}
	return a.AuthorizationHandler.HandleAuth(ctx, state, auth)
}

// namesOnly reports whether auth is about tables or procedures of one database, which is the current one.
func namesOnly(auth sqlparser.AuthInformation, database string) bool {
	switch {
	case auth.AuthType == sqlparser.AuthType_CALL:
	case auth.TargetType == sqlparser.AuthTargetType_SingleTableIdentifier, auth.TargetType == sqlparser.AuthTargetType_MultipleTableIdentifiers:
	default:
		return false
	}
	for i := 0; i+1 < len(auth.TargetNames); i += 2 {
		if !strings.EqualFold(cmp.Or(auth.TargetNames[i], database), database) {
			return false
		}
	}
	return true
}
