package session

import (
	"testing"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/peer"
)

func TestWhichLostRequestsAreSentAgain(t *testing.T) {
	sentAgain, failed, inDoubt := peer.ErrNotSent, base.ErrNotCommitted, base.ErrUnknownOutcome
	for _, test := range []struct {
		name    string
		request lostRequest
		want    error
	}{
		{"a read that was never sent", lostRequest{}, sentAgain},
		{"an autocommit write that was never sent", lostRequest{mayCommit: true}, sentAgain},
		{"a read in flight", lostRequest{mayHaveStarted: true}, failed},
		{"an autocommit write in flight", lostRequest{mayHaveStarted: true, mayCommit: true}, inDoubt},
		{"a statement of a transaction, never sent", lostRequest{inTransaction: true}, failed},
		{"a statement of a transaction, in flight", lostRequest{mayHaveStarted: true, inTransaction: true}, failed},
		{"a COMMIT that was never sent", lostRequest{mayCommit: true, inTransaction: true}, failed},
		{"a COMMIT in flight", lostRequest{mayHaveStarted: true, mayCommit: true, inTransaction: true}, inDoubt},
		{"a read of a killed session, never sent", lostRequest{sessionEnded: true}, failed},
		{"a write of a killed session, never sent", lostRequest{mayCommit: true, sessionEnded: true}, failed},
		{"a write of a killed session, in flight", lostRequest{mayHaveStarted: true, mayCommit: true, sessionEnded: true}, inDoubt},
	} {
		if got := test.request.outcome(); got != test.want {
			t.Errorf("%s: got %v, want %v", test.name, got, test.want)
		}
	}
}
