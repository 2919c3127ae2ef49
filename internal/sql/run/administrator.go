package run

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/output"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/planner"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/txnmode"
	"github.com/varvedb/varve/internal/txn"
)

// administrator runs the statements that act on the cluster: accounts, KILL, read-only modes and commands.
type administrator struct {
	*core
	tx      *txnManager
	retrier *retrier
	planner *planner.Planner
}

// administer runs a statement on accounts, or FLUSH, which has nothing to do. It refuses any other.
func (a *administrator) administer(ctx *sql.Context, req *Request, out *output.Buffer) error {
	st := req.Statement
	flush, flushes := st.AST.(*sqlparser.Flush)
	if !flushes && st.Kind != parse.Account {
		return sqlerr.Unsupported.New("This statement is not supported: %.80s", st.Text) // the library cannot print every tree
	} else if a.access.ConfinedTo() != "" {
		return sqlerr.Unsupported.New("This statement is not supported in a stored procedure: %.80s", sqlparser.String(st.AST))
	}
	out.Begin(nil, nil)
	switch {
	case flushes && !slices.Contains([]string{"privileges", "table", "tables", "binary logs", "engine logs"}, strings.ToLower(flush.Option.Name)):
		return sqlerr.Unsupported.New("FLUSH %.40s is not supported", flush.Option.Name)
	case flushes && a.FeedDatabase() != "": // as a dump does before it asks for its position
		a.access.NeedsNone()
		return nil
	case flushes:
		return a.access.Authorize(ctx, []plan.Privilege{{Type: sql.PrivilegeType_Reload}})
	case req.Describe:
		return nil
	}
	a.run.addIrreversible()
	a.run.Add(rerun.TookEffect)
	own, reader := a.access.Actor(), a.engine.grants.Reader()
	roles := account.Roles(reader, own.User, own.Host)
	return account.Execute(ctx, a.engine.system, st, account.Actor{
		User: own.User, Host: own.Host, Privileges: a.access.Privileges(ctx), Roles: roles, Database: a.state.GetCurrentDatabase(),
		Spellings: a.engine.catalog.Spellings(ctx, a.engine.reach),
	})
}

// kill runs KILL QUERY or KILL CONNECTION on a session of this node.
func (a *administrator) kill(ctx *sql.Context, id uint32, connection bool) error {
	switch victim := a.engine.processes.Find(id); {
	case victim == nil:
		return sqlerr.NoSuchConnection.New("Unknown thread id: %d", id)
	case !a.process.SameAccount(victim) && !a.access.HasGlobal(ctx, sql.PrivilegeType_Super):
		return sqlerr.NotOwner.New("You are not owner of thread %d", id)
	default:
		a.access.NeedsNone()
		if err := victim.Cancel(connection); err != nil {
			return sqlerr.NoSuchConnection.New("Thread %d is disconnected, but its last statement may still commit: %v", id, err)
		}
	}
	return nil
}

// alterReadOnly runs ALTER DATABASE ... READ ONLY, which like other DDL first commits the open transaction.
func (a *administrator) alterReadOnly(ctx *sql.Context, alter *parse.AlterReadOnly) error {
	name := cmp.Or(alter.Database, a.state.GetCurrentDatabase())
	if name == "" {
		return sql.ErrNoDatabaseSelected.New()
	}
	if err := a.access.AuthorizeDatabase(ctx, name, sql.PrivilegeType_Alter); err != nil {
		return err
	}
	if a.tx.mode() == txnmode.ReadLocks {
		return txn.ErrReadOnly
	}
	if err := a.retrier.commitImplicitly(ctx); err != nil {
		return err
	}
	return a.modes.SetDatabase(ctx, name, alter.On)
}

// refuseIgnoredClauses stops an administrative statement that would succeed without doing what it says.
func refuseIgnoredClauses(st *parse.Statement) error {
	if st.Kind == parse.Account {
		return account.Check(st)
	}
	if flush, ok := st.AST.(*sqlparser.Flush); ok && flush.Option.ReadLock {
		return sqlerr.Unsupported.New("FLUSH TABLES WITH READ LOCK is not supported; for a consistent dump, use --single-transaction")
	}
	return nil
}
