// Package session is the client's end of a session. It lives on the node that the client is connected to, and keeps all
// that must outlast a change of owner. It runs no statement itself. For each command, Session.Serve asks package conn
// whether it may run, has the router hand it to the run.Runner of its database's node, and asks conn what to tell the client.
//
//	serve.go   the path of one command
//	events.go  what is told to package conn, and how its effects are carried out
//	router.go  which node runs a request
//	remote.go  the Runner that is a link to another node
//
// Invariants:
//   - Nothing here looks at a syntax tree.
//   - A request is sent again only if a Runner has said that it left the session as it was, or if package rerun allows it.
package session

import (
	"context"

	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/varvedb/varve/internal/sql/conn"
	"github.com/varvedb/varve/internal/sql/feed"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/run"
	"github.com/varvedb/varve/internal/sql/txnmode"
	"github.com/varvedb/varve/internal/tenant/quota"
)

// Session is one client's end. It has the state of the run.Session on its own node, wherever its requests run.
//
// Only Interrupt, Kill, CheckTimeouts and RunningSince may be called while another goroutine is using it.
type Session struct {
	*run.Session
	local  *run.Local
	router router
	state  conn.State
	held   run.Mark // the session before the first held reply
	pin    feed.Pin

	// These are of the last command.
	ranAsWrite   bool
	opensNothing bool // see run.Request.OpensNothing
}

// Close rolls back the open transaction and frees the session's locks.
func (s *Session) Close() {
	s.router.remote.close()
	s.router.parked.close()
	s.local.Close()
}

// Reset is Close for a client that stays connected, and so may count on its locks being free on other nodes too.
func (s *Session) Reset() {
	s.router.remote.release()
	s.router.parked.release()
	s.Close()
}

// OutlastingReset returns a function that gives a new session this one's current database and roles, which a reset keeps in MySQL, and so what has failed to set them.
func (s *Session) OutlastingReset() (carryOver func(*Session) error) {
	state := s.state
	state.Step(conn.Reset{})
	carryState := s.local.OutlastingReset()
	return func(next *Session) error {
		next.state = state
		next.state.IsBuiltIn = next.IsBuiltIn
		return carryState(next.local)
	}
}

// InTransaction is run.Session.InTransaction, as the client is told it. A lost transaction stays open until the client ends it.
func (s *Session) InTransaction() (open, readOnly bool) {
	open, readOnly = s.Session.InTransaction()
	return open || s.state.Mode == txnmode.Lost, readOnly
}

// Parse returns the first statement of text, ready for Execute. If several are allowed, it also returns the rest.
func (s *Session) Parse(text string, several bool) (st *parse.Statement, args []sqltypes.Value, rest string, err error) {
	if st, args, rest, err = s.Session.Parse(text, several); err != nil {
		s.router.noteLocalChange()
	}
	return st, args, rest, err
}

// Prepare parses a statement that may have placeholders. It will run in the database that is current now.
func (s *Session) Prepare(text string) (*parse.Statement, error) {
	st, err := s.Session.Prepare(text)
	if err != nil {
		s.router.noteLocalChange()
	}
	return st, err
}

// Query runs one statement and returns all its rows.
func (s *Session) Query(text string) (*Result, error) {
	defer s.FinishStatement()
	st, args, _, err := s.Parse(text, false)
	if err != nil {
		return nil, err
	}
	return s.Execute(st, args, nil)
}

// Execute is Serve for a client that has sent nothing behind the statement.
func (s *Session) Execute(st *parse.Statement, args []sqltypes.Value, stream run.Stream) (*Result, error) {
	return s.Serve(Order{Statement: st, Args: args, Stream: stream})
}

// Use makes a database the current one.
func (s *Session) Use(name string) error {
	_, err := s.Execute(parse.Use(name), nil, nil)
	return err
}

// Description is what is known of a statement before it runs.
type Description struct {
	Columns      []*querypb.Field
	Placeholders []*querypb.Field // none, if any value will do for each
}

// Describe returns the description of a statement, without running it.
func (s *Session) Describe(st *parse.Statement) (d Description, _ error) {
	if !run.IsDescribed(st) {
		return d, nil
	}
	result, err := s.Serve(Order{Statement: st, describe: true})
	if err != nil {
		return d, err
	} else if len(result.EarlierWire) > 0 {
		d.Placeholders = result.EarlierWire[0].Fields
	}
	d.Columns = result.Wire.Fields
	return d, nil
}

// FinishStatement gives back the memory of the last statement. Call it when its result has been sent.
func (s *Session) FinishStatement() { s.local.FinishStatement() }

// RanAsWrite reports whether the last statement may have written, whether or not its syntax says so.
func (s *Session) RanAsWrite() bool { return s.ranAsWrite }

// Sender says whom the session's next large packet is charged to.
func (s *Session) Sender() quota.Sender {
	sender := s.local.Sender()
	if s.router.remote.holdsLocks() {
		sender.Holding = quota.HoldsSessionLocks
	} else if s.router.remote.Bound() {
		sender.Holding = max(sender.Holding, quota.HoldsTransaction)
	}
	return sender
}

// AwaitMemory is run.Runner.AwaitMemory, wherever the transaction is.
func (s *Session) AwaitMemory(ctx context.Context, wait func(context.Context) error) error {
	return s.router.owner().AwaitMemory(ctx, wait)
}
