package session

import (
	"context"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/txnmode"
)

// Any request may be the one to find that the transaction is lost. But in MySQL only a write, a locking read or a COMMIT can
// lose a transaction and keep its connection, so applications and drivers carry on after the errors of others. They
// would commit the second half alone. The client's own node therefore remembers a loss: see txnmode.Lost.

// loss is what ended a transaction.
type loss struct {
	cause *mysql.SQLError
	// misleading says that it may have shown what was not durable, and that the application may not have heard
	// of the loss. A ROLLBACK that succeeded would then vouch for what it read.
	misleading bool
	// moment is the time of its snapshot, if it was a dump's. Statements that use no rows go on seeing that.
	moment base.Timestamp
	// presumedHeard says that the last request lost an open transaction, and left the session idle as MySQL does.
	presumedHeard bool
}

// PresumesLossHeard reports, once, that a statement has lost its transaction, and that the next would run outside it.
func (s *Session) PresumesLossHeard() (presumes bool) {
	presumes, s.loss.presumedHeard = s.loss.presumedHeard, false
	return presumes
}

// SentEarly says that the client sent its next command before the last reply had reached it. It takes what PresumesLossHeard said of that reply.
func (s *Session) SentEarly(behindLoss bool) {
	s.held.early, s.opener.unheard, s.setup.unheard = true, true, s.setup.unheard || s.setup.fresh
	if behindLoss {
		s.tx.mode = txnmode.Lost
		s.router.noteLocalChange()
	}
}

func (l loss) repeated() error {
	return sqlerr.Code{Number: l.cause.Num, State: l.cause.State}.New(
		"Not run: an earlier error ended this transaction, so send ROLLBACK or BEGIN first (%s)", l.cause.Message)
}

// runUnlessLost runs a request, if the mode of the transaction lets it, and follows the transaction into a failed mode or out of one.
func (s *Session) runUnlessLost(ctx context.Context, req *request, stream func(*Result) error) (*Result, error) {
	before := s.tx.mode
	if !before.Failed() {
		return s.runNotingLoss(ctx, req, stream)
	}
	event := s.eventOf(req)
	if event == txnmode.Aside && before == txnmode.Lost && req.early && s.sentAhead(req) { // its client has not heard of the loss
		event = txnmode.Step
	}
	after, action := before.On(event)
	s.tx.mode = txnmode.Idle
	if action == txnmode.RunAside && before == txnmode.Lost && s.loss.moment != 0 {
		s.tx.mode, s.tx.moment = txnmode.Past, s.loss.moment
	}
	s.router.noteLocalChange()
	var result *Result
	var err error
	if action == txnmode.Proceed { // it may begin the next transaction, and lose that
		result, err = s.runNotingLoss(ctx, req, stream)
	} else if action != txnmode.RepeatLoss {
		result, err = s.runAnywhere(ctx, req, stream)
	}
	switch {
	case action == txnmode.RepeatLoss, action == txnmode.UnlockAndRepeatLoss:
		result, err = nil, s.loss.repeated()
		s.loss.misleading = s.loss.misleading && !s.reachesApplication(req)
	case action == txnmode.RunAside:
	case event == txnmode.Begin && err != nil:
		after = before
	case event == txnmode.Rollback && before == txnmode.Lost && s.loss.misleading:
		return nil, s.loss.cause
	default:
		return result, err
	}
	s.tx.abort() // with autocommit off, the request may have opened another
	s.tx.mode = after
	s.router.noteLocalChange()
	return result, err
}

// eventOf tells a request only as finely as a failed mode needs.
func (s *Session) eventOf(req *request) txnmode.Event {
	st := s.prepared.named(req.Statement)
	// A lost transaction refuses prepares too. A driver may send the execution of one that succeeds behind the application's ROLLBACK.
	if req.Describe && s.tx.mode != txnmode.Lost || !st.Is(parse.UsesRows|parse.MayCommit|parse.Vouches) && !bind.HasStoredCall(s.template, st.AST) {
		return txnmode.Aside
	}
	switch ast := st.AST.(type) {
	case *parse.Begin:
		return txnmode.Begin
	case *sqlparser.UnlockTables:
		return txnmode.Unlock
	case *parse.End:
		if ast.Keep && ast.Chain { // its client goes on as if a transaction were open
			return txnmode.ImplicitCommit
		} else if ast.Keep {
			return txnmode.Commit
		}
		return txnmode.Rollback
	}
	return txnmode.Step
}

// reachesApplication reports whether a request is a query of rows, a write or a commit, whose errors no driver or framework keeps to itself.
func (s *Session) reachesApplication(req *request) bool {
	st := s.prepared.named(req.Statement)
	_, selects := st.AST.(sqlparser.SelectStatement)
	_, unlocks := st.AST.(*sqlparser.UnlockTables)
	return !req.Describe && !unlocks && (st.Is(parse.Writes|parse.MayCommit) || selects && st.Is(parse.UsesRows))
}

// runNotingLoss runs a request in a mode that is not a failed one, and enters one if its error ends the transaction.
func (s *Session) runNotingLoss(ctx context.Context, req *request, stream func(*Result) error) (*Result, error) {
	before, provisional, moment := s.tx.mode, s.tx.showedProvisional, s.tx.snapshotMoment()
	result, err := s.runAnywhere(ctx, req, stream)
	if !sqlerr.EndsTransaction(err) || s.process.Forwarded {
		return result, err
	}
	st := s.prepared.named(req.Statement)
	// With autocommit off, a client is always in a transaction. The mode does not show one whose statements have all failed early.
	if !before.Open() && !st.Is(parse.StandsAlone) {
		before = txnmode.Default(s.vars.Autocommit, false)
	}
	after, action := before.On(failureEvent(st, req.Describe, s.sentAhead(req), err))
	_, ends := st.AST.(*parse.End)
	if after.Failed() {
		s.tx.mode, s.loss = after, loss{cause: sqlerr.Translate(err), misleading: provisional && !s.reachesApplication(req), moment: moment}
	} else if before.Open() && !ends {
		s.loss = loss{cause: sqlerr.Translate(err), presumedHeard: true}
	}
	s.released = s.released || action == txnmode.Disconnect || !sqlerr.Conflict.Is(err) && !s.dumping() && listsTablesForTool(req)
	return result, err
}

// failureEvent says how sure it is that a client takes a statement's error for the end of its transaction.
func failureEvent(st *parse.Statement, onlyDescribed, sentAhead bool, err error) txnmode.Event {
	end, _ := st.AST.(*parse.End)
	switch {
	case onlyDescribed, end != nil && end.Chain:
	case sentAhead && end == nil: // what follows would commit alone
	case sqlerr.Conflict.Is(err) && (st.Kind == parse.Write || end != nil), end != nil && !end.Keep:
		return txnmode.Expected
	case end != nil:
		return txnmode.FailedCommit
	}
	return txnmode.Unexpected
}

// listsTablesForTool reports whether a request is spelled as by mysql_list_tables, of MariaDB's C library or of MySQL's. Their dump
// tools take its failure for a database with no tables, and would report success. They notice only that the connection has ended.
// This is for one whose name a proxy has not passed on: see runForDump.
func listsTablesForTool(req *request) bool {
	show, ok := req.Statement.AST.(*parse.Show)
	return ok && !req.Describe && (req.Statement.Text == "show tables" || show.Subject == "tables" && show.Pattern == "%" && !show.Full)
}
