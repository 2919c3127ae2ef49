package conn

import (
	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/txnmode"
)

// When the command that was to open a transaction has failed, with whatever error, the statements behind it would each commit alone.
//
// The session cannot just enter txnmode.Lost, since drivers send no ROLLBACK after a BEGIN that has failed, and a pool would
// keep a connection that refuses everything. So a client may try again, or roll back. If it goes on instead, it is disconnected.

// failedOpener is a command that may have left its client believing in a transaction that there is not.
type failedOpener struct {
	opening parse.Opening
	cause   *mysql.SQLError
	// excused says that a client which has heard the error may go on, as it would with MySQL.
	excused bool
	unheard bool // the next command was sent before the error had reached the client
}

func (s *State) noteOpener(e OpenerFailed) {
	if e.Opening <= s.opener.opening || e.InTransaction && e.Opening == parse.OpensOne {
		return
	}
	cause := sqlerr.Translate(e.Err)
	if !sqlerr.EndsTransaction(cause) || sqlerr.UnknownOutcome.Is(cause) { // what is refused for its sake has not run
		cause = sqlerr.NotCommitted.New("error %d: %s", cause.Num, cause.Message)
	}
	mysqlRefusesToo := !e.Bounds && !MayPass(e.Err) && !sqlerr.Unsupported.Is(e.Err)
	s.opener = failedOpener{opening: e.Opening, cause: cause, excused: e.Opening == parse.MayOpen || mysqlRefusesToo, unheard: e.SentAhead}
}

// refuseBehindOpener returns an error if a command would commit alone only because an opener has failed.
func (s *State) refuseBehindOpener(c Command) error {
	if s.opener.excused && !s.opener.unheard {
		s.opener = failedOpener{}
	}
	failed := s.opener
	if failed.opening == parse.OpensNothing {
		return nil
	}
	role := c.RoleIn(s.Mode)
	bounds, chooses := role == txnmode.Begin || role == txnmode.Rollback, c.SetsAutocommit && !c.Describes
	s.running.behind, s.running.mendsOpener = failed.opening, chooses || bounds && failed.opening == parse.OpensOne
	switch {
	case failed.opening == parse.OpensOne && failed.unheard: // the end of its transaction is on the way too
		s.opener = failedOpener{}
		s.lose(failed.cause)
	case role == txnmode.Aside, bounds, chooses:
	case s.Mode.Open(), s.Mode == txnmode.Lost:
	default:
		return sqlerr.Code{Number: failed.cause.Num, State: failed.cause.State}.New(
			"Not run, and the connection is closed: the command that was to begin this transaction had failed (%s)", failed.cause.Message)
	}
	return nil
}

// leaveOpener lowers the guard once a command has put the opener's failure right.
func (s *State) leaveOpener(c Command, err error) {
	if s.running.behind == parse.OpensNothing {
		return
	}
	if err == nil && s.running.mendsOpener {
		s.opener = failedOpener{}
	}
	// A client hears of a failed CALL, if the end of its transaction is the last command that it has sent.
	if c.Ends && s.opener.opening == parse.MayOpen {
		s.opener.unheard = s.pipeline.followed
	}
}
