package run

import (
	"errors"
	"time"

	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/ticket"
	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/planner"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/workmem"
)

// guest serves a client of another node. It implements forward.Session, by turning each message into a call of its Local.
type guest struct {
	*Local
	pingedAt time.Time // by its client's node: see backdated.go
}

func (e *Engine) newGuest(in *forward.Inbound) forward.Session {
	s := e.newLocal(in.Client, Conn{ID: in.Connection, Account: in.Account, Address: in.Address, Close: in.Close, Overtaken: in.Overtaken, ReadFile: in.ReadFile}, in.Peer())
	s.guestOf = in
	s.vars.ResetToDefaults()
	if e.cluster.Courier != nil {
		s.courier = e.cluster.Courier(in.Peer())
	}
	return &guest{Local: s}
}

// Decode implements forward.Session.
func (g *guest) Decode(statement []byte) (*parse.Statement, error) {
	return g.engine.plans.Statements.Decode(statement, func(bytes int64) error { return g.parser.AffordTree(g.process.Context(), bytes) })
}

// Handle implements forward.Session.
func (g *guest) Handle(message *forward.Request, stream func(*sqltypes.Result) error) (reply forward.Reply) {
	req := g.NewRequest(planner.Input{Statement: message.Statement, Args: message.Args, Describe: message.Describe})
	req.Spared, req.MayHold, req.Suspect, req.OnReplica = message.Spared, message.Held, message.Suspect, message.OnReplica
	req.Progress, req.forwardedAt = message.Progress, message.Sent
	var result *Result
	var err error
	if state := message.State; state != nil {
		err = g.adopt(state, g.backdatingOf(state))
		g.locks.Borrowed = state.Flags.Has(forward.LendsLocks)
	}
	if message.RowCount != nil {
		g.state.GetLastQueryInfo().RowCount.Store(*message.RowCount)
	}
	asked := g.tx.asked.At
	switch {
	case errors.Is(err, workmem.ErrExhausted):
		return forward.Reply{Declined: err}
	case err == nil && message.Op == forward.Run:
		result, err = g.serve(req, message, func(batch *Result) error { return stream(&batch.Wire) })
		reply.Waited = g.bearer.Waited()
	case message.Op == forward.Confirm:
		if err = g.Confirm(); err != nil {
			g.tx.abort()
		}
	case message.Op == forward.Ping:
		g.pingedAt = time.Now()
	case message.Op == forward.Release:
		g.locks.ReleaseTables()
		g.locks.ReleaseNamed()
	}
	reply.State, reply.Progress = g.Export(), req.Progress
	reply.State.Flags = reply.State.Flags.With(forward.WantsTime, g.courier != nil)
	if reply.State.Flags.Has(forward.MomentIsAge) && !g.tx.asked.At.Equal(asked) {
		reply.State.Moment = justAsked
	}
	if elsewhere, moved := err.(*base.Elsewhere); moved {
		reply.Elsewhere, reply.State.Flags = elsewhere, reply.State.Flags.With(forward.JustLeft, elsewhere.JustLeft)
	} else if err != nil {
		reply.Err, reply.State.Flags = sqlerr.Translate(err), reply.State.Flags.With(forward.MustWrite, err == ErrMustWrite).With(forward.OpensNothing, req.OpensNothing)
	} else if result != nil {
		reply.Result, reply.Earlier = result.Wire, result.EarlierWire
	}
	if g.state.WarningCount() > 0 {
		reply.Warnings = g.state.Warnings()
	}
	return reply
}

// serve takes the counts and the ticket of the client's node, since this one may not have seen the statement before.
func (g *guest) serve(req *Request, message *forward.Request, stream Stream) (result *Result, err error) {
	if message.Age > 0 {
		g.ticket = ticket.Aged(message.Age)
	}
	ctx := g.BeginRequest(req)
	defer g.EndRequest()
	req.Counts = message.Counts
	g.bearer.Spend(message.Waited)
	if err = g.Enter(); err == nil || g.Bound() {
		result, err = g.Run(ctx, req, stream)
	}
	if req.MustFinish(ctx, err) {
		result, err = g.Run(g.process.Context(), req, stream)
	}
	err, rollBack := g.Explain(ctx, req, err)
	if rollBack {
		g.tx.abort()
	}
	g.NoteError(err)
	return result, err
}
