package session

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/run"
)

// The node's side of SQL is package run's. These names let the layers above import only this package.
type (
	Config  = run.Config
	Cluster = run.Cluster
	Command = run.Command
	Conn    = run.Conn
	Result  = run.Result
)

// ClientInteractive is run.ClientInteractive.
const ClientInteractive = run.ClientInteractive

// CallerOf is run.CallerOf.
func CallerOf(ctx context.Context) run.Caller { return run.CallerOf(ctx) }

// Engine is a run.Engine that clients can connect to.
type Engine struct{ *run.Engine }

// NewEngine returns an engine. The caller closes cfg.System and cfg.Host after it.
func NewEngine(cfg Config) *Engine { return &Engine{run.NewEngine(cfg)} }

// NewSession starts a session for a client that has proved who it is.
func (e *Engine) NewSession(client sql.Client, conn Conn) *Session {
	local := e.NewLocal(client, conn)
	s := &Session{Session: &local.Session, local: local}
	s.router = router{local: local, remote: remote{local: local}, parked: remote{local: local}, pin: &s.pin}
	s.state.IsBuiltIn = local.IsBuiltIn
	s.Conn().Busy.Add(s)
	return s
}
