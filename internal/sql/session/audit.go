package session

import (
	"context"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// Caller is who sent a statement.
type Caller struct {
	Account string // USER@HOST, as it was created
	Client  string // the address that it connected from
}

type callerKey struct{}

// CallerOf returns who called the Command that was given ctx.
func CallerOf(ctx context.Context) Caller {
	caller, _ := ctx.Value(callerKey{}).(Caller)
	return caller
}

func (s *Session) caller() Caller {
	account := s.process.Client.User + "@" + s.process.Client.Address
	if user := s.access.Account(); user != nil {
		account = user.User + "@" + user.Host
	}
	return Caller{account, s.process.Address}
}

// audit logs a statement that has changed who may do what, or has destroyed something. One that
// failed has changed nothing, and any client can send those as fast as it likes, so it is left out.
func (s *Session) audit(st *parse.Statement, err error) {
	if !isAudited(st) || err != nil && !sqlerr.UnknownOutcome.Is(err) {
		return
	}
	caller := s.caller()
	log := s.engine.log.With("account", caller.Account, "client", caller.Client, "statement", st.Redacted(), "current_database", s.GetCurrentDatabase())
	if err != nil {
		log.Warn("an administrative statement may or may not have taken effect")
		return
	}
	log.Info("an administrative statement is done")
}

func isAudited(st *parse.Statement) bool {
	switch ast := st.AST.(type) {
	case *parse.DefineDatabase, *parse.Drop, *parse.SetReadOnly, *parse.AlterReadOnly:
		return true
	case *sqlparser.DDL:
		return ast.Action == sqlparser.TruncateStr || ast.Action == sqlparser.DropStr || st.Kind == parse.Account
	}
	return st.Kind == parse.Account
}
