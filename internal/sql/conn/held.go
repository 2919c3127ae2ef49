package conn

import (
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// A client that has already sent its next statement is not waiting for this one's reply. So the reply is held, and the
// statement does not wait for the store with its locks taken. What it has shown stays in the transaction's record,
// as after a statement of a CALL, and the next confirmation or the commit covers it.
//
// Invariant: a held reply leaves only after a confirmation, a COMMIT or a ROLLBACK has succeeded. If the transaction
// ends in any other way, errors replace the held replies, and the session forgets what those statements left in it.

type heldReplies struct {
	any  bool  // some are not confirmed
	void error // what must replace them

	// These are of the command between its Sending and its Returned.
	involved bool // it may add to them, or decide their fate
	ends     bool // it is a COMMIT or a ROLLBACK
}

// Held reports whether the replies so far must still be kept back. An error must replace each one that has been.
func (s *State) Held() (held bool, void error) { return s.held.any, s.held.void }

// MayHold reports whether the present command has any bearing on held replies.
func (s *State) MayHold() bool { return s.held.any || s.pipeline.followed }

// Holding reports whether the present command must be followed by Returned.
func (s *State) Holding() bool { return s.held.involved }

func (s *State) sending(e Sending) Effects {
	ends := e.Statement.Is(parse.Ends)
	if !ends && !e.Statement.StaysInTransaction() {
		return Effects{ConfirmHeld: s.held.any}
	}
	s.held.involved, s.held.ends = true, ends
	return Effects{Mark: !s.held.any, MayHold: s.pipeline.followed && !ends}
}

func (s *State) returned(e Returned) Effects {
	s.held.involved = false
	if s.held.any && e.Err != nil && (s.held.ends || sqlerr.EndsTransaction(e.Err) || !e.Bound) {
		return s.voidHeld(e.Err, !s.held.ends)
	}
	s.held.any = e.Withheld
	return Effects{Unmark: !e.Withheld}
}

func (s *State) confirmed(e Confirmed) Effects {
	if e.Err != nil {
		return s.voidHeld(e.Err, true)
	}
	s.held.any = false
	return Effects{Unmark: true}
}

// voidHeld takes whether the client may go on believing in its transaction.
func (s *State) voidHeld(cause error, lost bool) Effects {
	s.held.any, s.held.void = false, sqlerr.EndingTransaction(cause)
	if lost {
		s.lose(s.held.void)
	}
	return Effects{Void: true, Unmark: true, Changed: true, Err: s.held.void}
}
