package session

import (
	"errors"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/account"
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
	}
	return b.next.Build(ctx, node, row)
}

func affected(rows int) sql.RowIter { return sql.RowsToRowIter(sql.Row{types.NewOkResult(rows)}) }

// errInTrigger guards statements whose privileges nobody checks inside a trigger.
var errInTrigger = sqlerr.Unsupported.New("This statement is not supported inside a trigger or a block")

func (s *Session) changeAccounts(ctx *sql.Context, n sql.Databaser) (sql.RowIter, error) {
	if s.run.statement.Kind != statement.Account {
		return nil, errInTrigger
	}
	s.run.irreversible = true
	return affected(0), account.Execute(ctx, s.engine.system, s.run.statement.AST, n, s.holds(ctx, sql.PrivilegeType_CreateUser))
}
