package run

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/privilege"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// control runs a statement that acts on the session, and so needs no plan. It is never replayed.
func (s *Local) control(ctx *sql.Context, st *parse.Statement) error {
	switch ast := st.AST.(type) {
	case *parse.Begin:
		return s.boundaries.begin(ctx, ast)
	case *parse.End:
		return s.boundaries.end(ctx, ast)
	case *sqlparser.Set:
		return s.tx.setNext(ast)
	case *parse.SetReadOnly:
		return s.setReadOnly(ctx, ast)
	case *parse.AlterReadOnly:
		return s.admin.alterReadOnly(ctx, ast)
	case *sqlparser.LockTables:
		if !slices.ContainsFunc(ast.Tables, s.isStoredTable) {
			s.access.NeedsNone()
		}
		return s.locks.lockTables(ctx, ast)
	case *sqlparser.UnlockTables:
		return s.locks.unlockTables(ctx)
	case *sqlparser.Use:
		return s.use(ctx, ast.DBName.String())
	case *sqlparser.Kill:
		id, _ := strconv.ParseUint(sqlparser.String(ast.ConnID), 10, 32)
		if node := s.engine.nodeOf(uint32(id)); node != "" && s.guestOf == nil {
			s.access.NeedsNone() // that node checks
			return s.killElsewhere(ctx, node, st)
		}
		return s.admin.kill(ctx, uint32(id), ast.Connection)
	case *sqlparser.Prepare:
		s.tx.forgetLogIf(strings.HasPrefix(ast.Expr, "@"))
		return s.prepared.prepare(ctx, ast)
	case *sqlparser.Deallocate:
		return s.prepared.deallocate(ast)
	}
	return nil
}

func (s *Local) isStoredTable(locked *sqlparser.TableAndLockType) bool {
	name := locked.Table.(*sqlparser.AliasedTableExpr).Expr.(sqlparser.TableName)
	database := cmp.Or(name.DbQualifier.String(), s.state.GetCurrentDatabase())
	return privilege.IsStored(database) && s.vars.Temporary.Find(database, name.Name.String()) == nil
}

func (s *Local) use(ctx *sql.Context, name string) error {
	if err := s.access.CheckVisible(ctx, name, ""); err != nil {
		return err
	}
	name, err := s.databases.canonicalName(ctx, name)
	if err == nil {
		err = s.countAgainst(name)
	}
	if err == nil {
		err = s.forgetFileCharset()
	}
	if err == nil {
		s.state.SetCurrentDatabase(name)
	}
	return err
}

// setReadOnly runs SET GLOBAL read_only or super_read_only.
func (s *Local) setReadOnly(ctx *sql.Context, set *parse.SetReadOnly) error {
	if !s.access.HasGlobal(ctx, sql.PrivilegeType_Super) {
		return sqlerr.NeedsPrivilege.New("Access denied; you need the SUPER privilege for this operation")
	} else if s.tx.main != nil || s.run.request.BoundElsewhere {
		return sqlerr.ActiveTransaction.New("Can't execute the given command because you have active locked tables or an active transaction")
	}
	return s.modes.SetCluster(ctx, set)
}
