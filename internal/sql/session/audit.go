package session

import (
	"context"
	"log/slog"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/privilege"
	"github.com/varvedb/varve/internal/sql/process"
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

// auditor logs who changed privileges or destroyed something.
type auditor struct {
	state   *sql.BaseSession
	process *process.Process
	access  *privilege.Checker

	logger *slog.Logger
}

// record logs a statement that has changed who may do what, or has destroyed something. One that
// failed has changed nothing, and any client can send those as fast as it likes, so it is left out.
func (a *auditor) record(st *parse.Statement, err error) {
	if !st.Is(parse.ChangesSystem|parse.Destroys) || err != nil && !sqlerr.UnknownOutcome.Is(err) {
		return
	}
	caller := a.caller()
	log := a.logger.With("account", caller.Account, "client", caller.Client, "statement", st.Redacted(), "current_database", a.state.GetCurrentDatabase())
	if err != nil {
		log.Warn("an administrative statement may or may not have taken effect")
		return
	}
	log.Info("an administrative statement is done")
}

func (a *auditor) caller() Caller {
	account := a.process.Client.User + "@" + a.process.Client.Address
	if user := a.access.Account(); user != nil {
		account = user.User + "@" + user.Host
	}
	return Caller{account, a.process.Address}
}
