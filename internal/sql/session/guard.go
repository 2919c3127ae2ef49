package session

import (
	"context"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/conn"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/txnmode"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Package conn decides what a client may run after a failure. This file tells it what happens, and does what it says.

// runIfAllowed runs a request, unless an earlier failure forbids that.
func (s *Session) runIfAllowed(ctx context.Context, req *request, stream func(*Result) error) (*Result, error) {
	if s.process.Forwarded { // the client's own node has decided
		return s.runAnywhere(ctx, req, stream)
	}
	s.guards.Mode = s.tx.mode
	calm := s.guards.Calm()
	if !calm {
		effects := s.tell(conn.Arrived{Command: s.commandOf(req), Pipeline: s.pipelineOf(req)})
		if !effects.Run {
			return nil, effects.Err
		}
		req.suspect = effects.Suspect
	}
	began := conn.Transaction{Mode: s.tx.mode, Provisional: s.tx.showedProvisional, Moment: s.tx.snapshotMoment()}
	result, err := s.runAnywhere(ctx, req, stream)
	if calm && err == nil {
		return result, nil
	}
	ran := conn.Ran{Command: s.commandOf(req), Pipeline: s.pipelineOf(req), Err: err, Autocommit: s.vars.Autocommit, Began: began}
	if effects := s.tell(ran); effects.Err != nil {
		return nil, effects.Err
	}
	return result, err
}

// tell passes an event to the guards, and carries out its effects on the session.
func (s *Session) tell(event conn.Event) (effects conn.Effects) {
	s.guards.Mode = s.tx.mode
	s.guards, effects = conn.Step(s.guards, event)
	if effects.RollBack {
		s.tx.abort()
	}
	s.tx.mode = s.guards.Mode
	if effects.AsOf != 0 {
		s.tx.moment = effects.AsOf
	}
	if effects.Changed {
		s.router.noteLocalChange()
	}
	s.released = s.released || effects.Disconnect
	return effects
}

// noteAnswer follows each statement on the client's own node.
func (s *Session) noteAnswer(st *parse.Statement, err error) {
	if err == nil && s.guards.Calm() {
		return
	}
	if err != nil && conn.MayPass(err) {
		switch ast := st.AST.(type) { // they may not have come as far as discarding the old statement
		case *sqlparser.Prepare:
			s.discardPrepared(ast.Name)
		case *sqlparser.Deallocate:
			s.discardPrepared(ast.Name)
		}
	}
	s.tell(conn.Answered{Command: s.classify(st), Err: err, SentAhead: s.pipelines()})
}

func (s *Session) discardPrepared(name string) {
	s.vars.SetPrepared(strings.ToLower(name), nil)
	s.router.noteLocalChange()
}

// NoteFailure follows each command that has failed. It takes the statement that failed, if that was parsed, and all the text that has not been.
func (s *Session) NoteFailure(st *parse.Statement, unparsed string, err error) {
	failed := conn.OpenerFailed{Err: err, SentAhead: s.pipelines()}
	if st != nil && !parse.IsEmpty(unparsed) {
		s.tell(conn.RestSkipped{Err: err, SentAhead: failed.SentAhead})
	}
	if !s.vars.Autocommit {
		return
	}
	if st != nil {
		st = s.prepared.named(st)
		_, unknown := st.AST.(*sqlparser.Execute)
		if unknown || st.Kind == parse.Control || setsAutocommit(st) || st.Is(parse.Calls) && !s.callOpensNothing {
			unparsed = st.Text + "\n;" + unparsed
		}
		failed.Bounds = st.Kind == parse.Control && st.Is(parse.UsesRows)
	}
	failed.Opening = parse.OpeningOf(unparsed, s.vars.Parser)
	failed.InTransaction, _ = s.InTransaction()
	s.tell(failed)
}

// CheckKept implements expr.Keeper. No handler can catch its error.
func (s *Session) CheckKept() error {
	if req := s.run.request; req == nil || !req.suspect {
		return nil
	}
	return s.run.fail(sqlerr.NotCommitted.New("A trigger or a view reads a variable, or LAST_INSERT_ID(), that a command which failed may have been meant to set"))
}

// DependsOnHearing is conn.State.DependsOnHearing.
func (s *Session) DependsOnHearing() bool { return s.guards.DependsOnHearing() }

// TakePresumedLoss is conn.State.TakePresumedLoss.
func (s *Session) TakePresumedLoss() bool { return s.guards.TakePresumedLoss() }

// SentEarly says that the client sent its next command before the last reply had reached it. It takes what TakePresumedLoss said of that reply.
func (s *Session) SentEarly(behindLoss bool) {
	s.held.early = true
	s.tell(conn.SentEarly{BehindLoss: behindLoss})
}

func (s *Session) pipelines() bool { return s.conn.Pipelines != nil && s.conn.Pipelines() }

func (s *Session) pipelineOf(req *request) conn.Pipeline {
	return conn.Pipeline{Early: req.early, Followed: req.followedByAnother, SentAhead: s.pipelines()}
}

func (s *Session) commandOf(req *request) conn.Command {
	c := s.classify(s.prepared.named(req.Statement))
	c.Describes, c.Noticed = req.Describe, c.Noticed && !req.Describe
	c.ErrorIgnored = !s.dumping() && listsTablesForTool(req)
	return c
}

// classify describes a statement for the guards.
func (s *Session) classify(st *parse.Statement) conn.Command {
	callsStored := bind.HasStoredCall(s.template, st.AST)
	c := conn.Command{
		Role: txnmode.Step, SetsAutocommit: setsAutocommit(st), Locks: st.Kind == parse.Write,
		MayWrite: st.Is(parse.Writes | parse.Calls), StandsAlone: st.Is(parse.StandsAlone), Noticed: st.Is(parse.Writes | parse.MayCommit),
	}
	leavesSessionAlone := !st.Is(parse.UsesSession) && !callsStored
	switch ast := st.AST.(type) {
	case *parse.Begin:
		c.Role, c.Plain = txnmode.Begin, true
	case *parse.End:
		c.Role, c.Plain, c.Ends, c.Chains = roleOfEnd(ast), true, true, ast.Chain
	case *sqlparser.Savepoint, *sqlparser.RollbackSavepoint, *sqlparser.ReleaseSavepoint:
		c.Plain = true
	case *sqlparser.UnlockTables:
		c.Role, c.Noticed = txnmode.Unlock, false
	case *sqlparser.Use:
		c.Uses, c.Leaves = true, !system.SameName(ast.DBName.String(), s.GetCurrentDatabase())
	case sqlparser.SelectStatement:
		c.Plain, c.Noticed = leavesSessionAlone, c.Noticed || st.Is(parse.UsesRows)
	case *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete, *parse.Show:
		c.Plain = leavesSessionAlone
	}
	if !st.Is(parse.UsesRows|parse.MayCommit|parse.Vouches) && !callsStored {
		c.Role = txnmode.Aside
	}
	return c
}

func roleOfEnd(end *parse.End) txnmode.Event {
	switch {
	case !end.Keep:
		return txnmode.Rollback
	case end.Chain: // its client goes on as if a transaction were open
		return txnmode.ImplicitCommit
	}
	return txnmode.Commit
}

func setsAutocommit(st *parse.Statement) bool {
	_, sets := st.AST.(*sqlparser.Set)
	return sets && st.Is(parse.MayCommit)
}

// listsTablesForTool reports whether a request is spelled as by mysql_list_tables, of MariaDB's C library or of MySQL's. Their dump
// tools take its failure for a database with no tables, and would report success. They notice only that the connection has ended.
// This is for one whose name a proxy has not passed on: see runForDump.
func listsTablesForTool(req *request) bool {
	show, ok := req.Statement.AST.(*parse.Show)
	return ok && !req.Describe && (req.Statement.Text == "show tables" || show.Subject == "tables" && show.Pattern == "%" && !show.Full)
}
