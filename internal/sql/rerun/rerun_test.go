package rerun

import "testing"

func TestDecide(t *testing.T) {
	for _, test := range []struct {
		name  string
		facts Facts
		want  Action
	}{
		{"a conflict", Facts{Failure: Conflict, InTransaction: true}, Replay},
		{"a conflict after rows were sent", Facts{Failure: Conflict, Effects: Streamed}, Fail},
		{"a conflict in a transaction that has no log", Facts{Failure: Conflict, Unlogged: true}, Fail},
		{"a conflict that costs the client a lock", Facts{Failure: Conflict, MustTell: true}, Fail},
		{"one conflict too many", Facts{Failure: Conflict, Tries: MaxReplays + 1}, Fail},
		{"a move under a session that it has ended", Facts{Failure: Moved, SessionEnded: true}, Fail},
		{"a conflict in LOAD DATA", Facts{Failure: Conflict, Effects: Irreversible}, Fail},
		{"a conflict after a procedure's COMMIT", Facts{Failure: Conflict, Effects: Irreversible | Committed}, FailInDoubt},

		{"the first statement finds that the database has moved", Facts{Failure: Moved}, StartOver},
		{"a later one does", Facts{Failure: Moved, InTransaction: true}, Fail},
		{"DDL does, having committed what preceded it", Facts{Failure: Moved, InTransaction: true, Effects: CommittedFirst | Committed}, CarryOn},
		{"a move after rows were sent", Facts{Failure: Moved, Effects: Streamed}, Fail},
		{"DDL that has begun to work", Facts{Failure: Moved, Effects: CommittedFirst | Irreversible}, Fail},

		{"the database is closed under an autocommit statement", Facts{Failure: Closed, Tries: 1}, StartOver},
		{"for the third time", Facts{Failure: Closed, Tries: 3}, Fail},
		{"under a transaction", Facts{Failure: Closed, Tries: 1, InTransaction: true}, Fail},
		{"under DDL that has committed what preceded it", Facts{Failure: Closed, Tries: 1, InTransaction: true, Effects: CommittedFirst}, CarryOn},

		{"any other failure", Facts{}, Fail},
		{"any other failure after a commit", Facts{Effects: Committed}, FailInDoubt},

		{"a read that was never sent", Facts{Failure: LinkLost}, StartOver},
		{"an autocommit write that was never sent", Facts{Failure: LinkLost, MayCommit: true}, StartOver},
		{"a read in flight", Facts{Failure: LinkLost, MayHaveStarted: true}, FailNotCommitted},
		{"an autocommit write in flight", Facts{Failure: LinkLost, MayHaveStarted: true, MayCommit: true}, FailInDoubt},
		{"a statement of a transaction, never sent", Facts{Failure: LinkLost, InTransaction: true}, FailNotCommitted},
		{"a statement of a transaction, in flight", Facts{Failure: LinkLost, MayHaveStarted: true, InTransaction: true}, FailNotCommitted},
		{"a COMMIT that was never sent", Facts{Failure: LinkLost, MayCommit: true, InTransaction: true}, FailNotCommitted},
		{"a COMMIT in flight", Facts{Failure: LinkLost, MayHaveStarted: true, MayCommit: true, InTransaction: true}, FailInDoubt},
		{"a read of a killed session, never sent", Facts{Failure: LinkLost, SessionEnded: true}, FailNotCommitted},
		{"a write of a killed session, never sent", Facts{Failure: LinkLost, MayCommit: true, SessionEnded: true}, FailNotCommitted},
		{"a write of a killed session, in flight", Facts{Failure: LinkLost, MayHaveStarted: true, MayCommit: true, SessionEnded: true}, FailInDoubt},
	} {
		if got := Decide(test.facts); got != test.want {
			t.Errorf("%s: got %v, want %v", test.name, got, test.want)
		}
	}
}

func TestNothingThatHasLeftATraceRunsAgain(t *testing.T) {
	for failure := Other; failure <= LinkLost; failure++ {
		for bits := range 1 << 10 {
			bit := func(i int) bool { return bits>>i&1 == 1 }
			f := Facts{failure, 1, Effects(bits & 15), bit(4), bit(5), bit(6), bit(7), bit(8), bit(9)}
			traced := f.Has(Streamed | Irreversible)
			if failure == LinkLost {
				traced = f.MayHaveStarted
			}
			if action := Decide(f); traced && action >= Replay {
				t.Errorf("%+v: action %v", f, action)
			}
		}
	}
}
