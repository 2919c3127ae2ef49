package session

import (
	"context"
	"errors"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/conn"
	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/txn"
)

// A client that has already sent its next statement is not waiting for this one's reply. So the reply is held, and the
// statement does not wait for the store with its locks taken. What it has shown stays in the transaction's record,
// as after a statement of a CALL, and the next confirmation or the commit covers it.
//
// Invariant: a held reply leaves only after a confirmation, a COMMIT or a ROLLBACK has succeeded. If the transaction
// ends in any other way, errors replace the held replies, and the session forgets what those statements left in it.

// heldReplies is kept by the client's own node. The node that runs the transaction has transaction.withheld.
type heldReplies struct {
	offered bool       // the next request is followed by another
	early   bool       // the next request was sent before the last was answered
	any     bool       // some are not confirmed
	void    error      // what must replace them
	from    savedState // the session before the first
	unmark  func()
}

func (h *heldReplies) begin(req *request) {
	req.followedByAnother, req.early = h.offered, h.early
	h.offered, h.early, h.void = false, h.offered, nil
}

// OfferToHold says that another statement has arrived behind the next. Its Execute must be followed by Held.
func (s *Session) OfferToHold() { s.held.offered = true }

// Held reports whether the replies so far must still be kept back. An error must replace each one that has been.
func (s *Session) Held() (bool, error) { return s.held.any, s.held.void }

// ConfirmHeld waits until the held replies may leave. An error must replace each of them, and has ended the transaction.
func (s *Session) ConfirmHeld() error {
	if !s.held.any {
		return nil
	}
	err := s.router.confirmWithheld()
	if err != nil {
		err = s.voidHeld(err, true)
	}
	s.stopHolding()
	return err
}

// runHolding runs a request that may add to the held replies, or decide their fate.
func (s *Session) runHolding(ctx context.Context, req *request, stream func(*Result) error) (*Result, error) {
	h, st := &s.held, s.prepared.named(req.Statement)
	_, ends := st.AST.(*parse.End)
	if !ends && !staysInTransaction(st) {
		if err := s.ConfirmHeld(); err != nil {
			return nil, err
		}
		return s.runIfAllowed(ctx, req, stream)
	}
	if !h.any {
		h.from = s.tx.save()
		h.from.variables, h.unmark = s.vars.Mark() // which also hears of what another node sets
	} else if send := stream; send != nil {
		stream = func(batch *Result) error {
			h.any = false // a batch is confirmed with all that came before it
			return send(batch)
		}
	}
	req.held = req.followedByAnother && !ends
	result, err := s.runIfAllowed(ctx, req, stream)
	if h.any && err != nil && (ends || sqlerr.EndsTransaction(err) || s.tx.main == nil && !s.router.inRemoteTransaction()) {
		err = s.voidHeld(err, !ends)
	}
	if h.any = s.tx.withheld || s.router.remote.flags.Has(forward.Withheld); !h.any {
		s.stopHolding()
	}
	return result, err
}

// staysInTransaction is false for a statement that may have an effect outside it. For a trigger's, see forbidReplay.
func staysInTransaction(st *parse.Statement) bool {
	switch st.AST.(type) {
	case sqlparser.SelectStatement, *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete, *sqlparser.Set,
		*sqlparser.Savepoint, *sqlparser.RollbackSavepoint, *sqlparser.ReleaseSavepoint:
		return !st.Is(parse.MayCommit | parse.CommitsItself | parse.Vouches | parse.UsesNamedLocks)
	}
	return false
}

func (s *Session) stopHolding() {
	s.held.unmark()
	s.held.any, s.held.from, s.held.unmark = false, savedState{}, nil
}

// voidHeld returns the error that replaces the held replies. A variable or a warning could show what they would have.
func (s *Session) voidHeld(cause error, lost bool) error {
	if s.router.inRemoteTransaction() {
		s.router.loseLink(cause, rerun.Facts{})
	}
	err := endingTransaction(cause)
	if lost {
		s.tx.abort()
		s.tell(conn.HeldRepliesLost{Err: err})
	}
	tables := s.vars.Temporary
	s.retrier.restore(&s.held.from)
	if s.vars.Temporary != tables && sqlerr.UnknownOutcome.Is(sqlerr.Translate(err)) {
		s.tx.doubtTemporary()
	}
	s.router.noteLocalChange()
	s.held.void = err
	return err
}

// confirmWithheld does so wherever the transaction is.
func (r *router) confirmWithheld() error {
	if r.local.tx.withheld {
		return r.local.tx.confirmWithheld()
	} else if !r.inRemoteTransaction() {
		return errors.New("the transaction has ended")
	}
	reply, err := r.remote.link.Run(r.local.process.Context(), &forward.Request{Op: forward.Confirm}, forward.Client{})
	if err != nil {
		return r.loseLink(err, rerun.Facts{})
	}
	r.remote.takeFlags(reply.State.Flags, r.local)
	if reply.Err != nil {
		return reply.Err
	}
	return nil
}

// confirmWithheld confirms what the held replies show. Its error ends the transaction.
func (tx *txnManager) confirmWithheld() error {
	if !tx.withheld {
		return nil
	}
	if err := tx.main.ConfirmShown(tx.process.Context()); err != nil {
		return tx.unanswerable(err)
	}
	tx.withheld = false
	return nil
}

// confirmBeforeEffect is confirmWithheld in the middle of a statement.
func (tx *txnManager) confirmBeforeEffect() error {
	if !tx.withheld {
		return nil
	}
	tx.tracker.StallBegan()
	defer tx.tracker.StallEnded()
	return tx.run.fail(tx.confirmWithheld())
}

// commitWithheld commits once. The client may get its error for any held statement and read
// no further, so once the commit has been appended, no error may say that it had no effect.
func (tx *txnManager) commitWithheld() error {
	tx.lastDurable = tx.lastCommit
	if err := tx.commitWith(&tx.pending); err != nil {
		tx.pending = txn.Pending{}
		return err
	} else if err := tx.awaitPending(); err != nil {
		return sqlerr.UnknownOutcome.New("The transaction may have been committed; check before running it again (%s)", sqlerr.Translate(err).Message)
	}
	return nil
}
