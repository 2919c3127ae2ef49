package run

import (
	"context"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// Caller is who sent a statement.
type Caller struct {
	Account string // USER@HOST, as it was created
	Client  string // the address that it connected from
	IsSuper bool   // set only for a Command
}

type callerKey struct{}

// CallerOf returns who called the Command that was given ctx.
func CallerOf(ctx context.Context) Caller {
	caller, _ := ctx.Value(callerKey{}).(Caller)
	return caller
}

// audit logs a statement that has changed who may do what or a global setting, has killed a session, or has destroyed something. One that
// failed has changed nothing, and any client can send those as fast as it likes, so it is left out.
func (c *core) audit(st *parse.Statement, err error) {
	if !st.Is(parse.ChangesSystem|parse.Administers|parse.Destroys) || err != nil && !sqlerr.UnknownOutcome.Is(err) {
		return
	}
	caller := c.caller()
	log := c.engine.log.With("account", caller.Account, "client", caller.Client, "statement", st.Redacted(), "current_database", c.state.GetCurrentDatabase())
	if err != nil {
		log.Warn("an administrative statement may or may not have taken effect")
		return
	}
	log.Info("an administrative statement is done")
}

func (c *core) caller() Caller {
	account := c.process.Client.User + "@" + c.process.Client.Address
	if user := c.access.Account(); user != nil {
		account = user.User + "@" + user.Host
	}
	return Caller{Account: account, Client: c.process.Address}
}
