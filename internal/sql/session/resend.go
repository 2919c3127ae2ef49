package session

import (
	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/peer"
)

// lostRequest is what is known of a forwarded request whose link has failed.
type lostRequest struct {
	// mayHaveStarted is false only with proof: the request was not written to the
	// link in full, or the other node said as it stopped that it would not run it.
	mayHaveStarted bool
	mayCommit      bool // running it could make something durable
	inTransaction  bool // the lost node held the session's reads or writes
	sessionEnded   bool // the session was killed, or lost its named locks with the node
}

// outcome decides whether the request may be sent to another node, which it says
// with peer.ErrNotSent. Otherwise it returns the error that the client is to get.
//
// A request that may have started is never sent again, even if it only reads. It may
// be the reason why its node died, and would then end the successor too. A node that
// is out of memory looks just like one that is paused or cut off, so the way in which
// the link failed is not considered.
func (r lostRequest) outcome() error {
	switch {
	case r.mayHaveStarted && r.mayCommit:
		return base.ErrUnknownOutcome
	case r.mayHaveStarted, r.inTransaction, r.sessionEnded:
		return base.ErrNotCommitted
	}
	return peer.ErrNotSent
}
