package session

import (
	"errors"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/mend"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/statement"
)

// builder sees every node of a plan just before it runs, wherever the node came
// from: a client, a trigger, a view or a procedure. It refuses some, runs those
// that change the system database, and leaves the rest to the next builder.
type builder struct{ next sql.NodeExecBuilder }

func (b builder) Build(ctx *sql.Context, node sql.Node, row sql.Row) (sql.RowIter, error) {
	s := sessionOf(ctx)
	unwindIf(ctx.Err()) // each turn of a join, a recursion or a trigger's loop builds a node
	if err := s.permit(ctx, node); err != nil {
		return nil, err
	}
	switch n := node.(type) {
	case *plan.CreateDB:
		return s.createDatabase(ctx, n)
	case *plan.CreateSchema:
		return s.createDatabase(ctx, n.CreateDB)
	case *plan.DropDB:
		return s.dropDatabase(ctx, n)
	case *plan.DropSchema:
		return s.dropDatabase(ctx, n.DropDB)
	case *plan.CreateUser, *plan.AlterUser, *plan.DropUser, *plan.CreateRole, *plan.DropRole,
		*plan.Grant, *plan.GrantRole, *plan.Revoke, *plan.RevokeRole:
		return s.changeAccounts(ctx, n.(sql.Databaser))
	case *plan.Distinct, *plan.OrderedDistinct, *plan.SetOp, *plan.RecursiveCte, *plan.Window:
		return mend.Build(ctx, s.engine.analyzer.ExecBuilder, n, row)
	case *plan.JSONTable:
		return mend.Build(ctx, s.engine.analyzer.ExecBuilder, n, row)
	case *plan.ShowCreateTable:
		if err := errors.Join(printColumns(ctx, n), printChecks(ctx, n.Checks()...)); err != nil {
			return nil, err
		}
	case *plan.CreateTable:
		if err := printChecks(ctx, n.Checks()...); err != nil {
			return nil, err
		}
	case *plan.CreateView:
		if err := checkViewColumns(n); err != nil {
			return nil, err
		}
		if err := s.freezeColumns(ctx, n); err != nil {
			return nil, err
		}
	case *plan.AlterTableCollation:
		if s.run.statement.Converts() {
			return affected(0), convertTable(ctx, n)
		}
	case *plan.CreateCheck:
		if err := printChecks(ctx, n.Check); err != nil {
			return nil, err
		}
	case *plan.TableCopier: // it would add the rows to a table that is there already
		if create, ok := n.Destination.(*plan.CreateTable); ok && create.IfNotExists() {
			if _, exists, err := n.Database().GetTableInsensitive(ctx, create.Name()); exists || err != nil {
				return affected(0), err
			}
		}
	}
	return b.next.Build(ctx, node, row)
}

func affected(rows int) sql.RowIter { return sql.RowsToRowIter(sql.Row{types.NewOkResult(rows)}) }

// errInTrigger guards statements whose privileges nobody checks inside a trigger.
var errInTrigger = sqlerr.Unsupported.New("This statement is not supported inside a trigger or a block")

// createDatabase goes around go-mysql-server's catalog, which would hold up every
// statement on the node for as long as the store takes.
func (s *Session) createDatabase(ctx *sql.Context, n *plan.CreateDB) (sql.RowIter, error) {
	if s.run.statement.Kind != statement.Define {
		return nil, errInTrigger
	}
	var err error
	req := s.run.request
	if !req.Created {
		err = s.engine.catalog.Create(ctx, n.DbName)
	}
	if n.IfNotExists && sql.ErrDatabaseExists.Is(err) {
		s.Warn(&sql.Warning{Level: "Note", Code: sqlerr.Translate(err).Num, Message: err.Error()})
		return affected(1), nil
	}
	req.Created = err == nil // so the statement can go on where the new database is placed
	if err != nil || n.Collation == catalog.DefaultCollation || n.Collation == sql.Collation_Unspecified {
		return affected(1), err
	}
	d, err := s.engine.catalog.Open(ctx, n.DbName)
	if err != nil {
		return nil, err
	}
	return affected(1), d.SetCollation(ctx, n.Collation)
}

func (s *Session) dropDatabase(ctx *sql.Context, n *plan.DropDB) (sql.RowIter, error) {
	if s.run.statement.Kind != statement.Define {
		return nil, errInTrigger
	}
	s.tx.dismissGuests() // the planner may have looked into it
	err := s.engine.catalog.Drop(ctx, n.DbName)
	if n.IfExists && sql.ErrDatabaseNotFound.Is(err) {
		s.Warn(&sql.Warning{Level: "Note", Code: mysql.ERDbDropExists, Message: err.Error()})
		return affected(0), nil
	}
	s.run.irreversible = true
	if err == nil && strings.EqualFold(s.GetCurrentDatabase(), n.DbName) {
		s.SetCurrentDatabase("")
	}
	return affected(1), err
}

func (s *Session) changeAccounts(ctx *sql.Context, n sql.Databaser) (sql.RowIter, error) {
	if s.run.statement.Kind != statement.Account {
		return nil, errInTrigger
	}
	s.run.irreversible = true
	return affected(0), account.Execute(ctx, s.engine.system, s.run.statement.AST, n, s.holds(ctx, sql.PrivilegeType_CreateUser))
}
