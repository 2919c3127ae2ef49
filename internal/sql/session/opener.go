package session

import (
	"context"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/txnmode"
)

// Invariant: no statement that its client meant for a transaction commits alone. loss.go sees to that once the transaction is
// open, and this file when the command that was to open it has failed, with whatever error.
//
// The session cannot just stay in txnmode.Lost, since drivers send no ROLLBACK after a BEGIN that has failed, and a pool would
// keep a connection that refuses everything. So a client may try again, or roll back. If it goes on instead, it is disconnected.

// failedOpener is a command that may have left its client believing in a transaction that there is not.
type failedOpener struct {
	opening parse.Opening
	cause   *mysql.SQLError
	// excused says that a client which has heard the error may go on, as it would with MySQL.
	excused bool
	unheard bool // the next command was sent before the error had reached the client
}

// OpenerFailed reports whether it matters, for that reason or for that of setup.go, if the client has heard its last error.
func (s *Session) OpenerFailed() bool {
	return s.opener.opening != parse.OpensNothing || s.setup.fresh || s.setup.endangers != noDependents
}

// NoteFailure follows each command that has failed. It takes the statement that failed, if that was parsed, and all the text that has not been.
func (s *Session) NoteFailure(st *parse.Statement, unparsed string, err error) {
	if st != nil && !parse.IsEmpty(unparsed) && mayPass(err) { // any of that may have been a setup
		s.failSetup(err, false)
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
	}
	opening := parse.OpeningOf(unparsed, s.vars.Parser)
	if open, _ := s.InTransaction(); opening <= s.opener.opening || open && opening == parse.OpensOne {
		return
	}
	cause := sqlerr.Translate(err)
	if !sqlerr.EndsTransaction(cause) || sqlerr.UnknownOutcome.Is(cause) { // what is refused for its sake has not run
		cause = sqlerr.NotCommitted.New("error %d: %s", cause.Num, cause.Message)
	}
	s.opener = failedOpener{opening, cause, opening == parse.MayOpen || isMistake(st, err), s.conn.Pipelines()}
}

// isMistake reports whether MySQL too would have refused a statement, which is nil if it did not parse.
func isMistake(st *parse.Statement, err error) bool {
	bounds := st != nil && st.Kind == parse.Control && st.Is(parse.UsesRows)
	return !bounds && !mayPass(err) && !sqlerr.Unsupported.Is(err)
}

// mayPass reports whether the same statement may succeed another time.
func mayPass(err error) bool {
	return sqlerr.EndsTransaction(err) || isTransient(err) || sqlerr.DatabaseBusy.Is(err)
}

func setsAutocommit(st *parse.Statement) bool {
	_, sets := st.AST.(*sqlparser.Set)
	return sets && st.Is(parse.MayCommit)
}

// runBehindOpener runs a request, unless it would commit alone only because an opener has failed.
func (s *Session) runBehindOpener(ctx context.Context, req *request, stream func(*Result) error) (*Result, error) {
	if err := s.refuseBehindSetup(req); err != nil {
		return nil, err
	}
	if s.opener.excused && !s.opener.unheard {
		s.opener = failedOpener{}
	}
	failed := s.opener
	if failed.opening == parse.OpensNothing {
		return s.runUnlessLost(ctx, req, stream)
	}
	event, open := s.eventOf(req), s.tx.mode.Open() || s.tx.mode == txnmode.Lost
	bounds, chooses := event == txnmode.Begin || event == txnmode.Rollback, !req.Describe && setsAutocommit(s.prepared.named(req.Statement))
	switch {
	case failed.opening == parse.OpensOne && failed.unheard: // the end of its transaction is on the way too
		s.opener, s.tx.mode, s.loss = failedOpener{}, txnmode.Lost, loss{cause: failed.cause}
	case event != txnmode.Aside && !open && !bounds && !chooses:
		s.released = true
		return nil, sqlerr.Code{Number: failed.cause.Num, State: failed.cause.State}.New(
			"Not run, and the connection is closed: the command that was to begin this transaction had failed (%s)", failed.cause.Message)
	}
	result, err := s.runUnlessLost(ctx, req, stream)
	if err == nil && (chooses || bounds && failed.opening == parse.OpensOne) {
		s.opener = failedOpener{}
	}
	s.opener.noteBatchEnd(req)
	return result, err
}

// noteBatchEnd takes a client to hear of a failed CALL, if the end of its transaction is the last that it has sent.
func (f *failedOpener) noteBatchEnd(req *request) {
	if _, ends := req.Statement.AST.(*parse.End); ends && f.opening == parse.MayOpen {
		f.unheard = req.followedByAnother
	}
}
