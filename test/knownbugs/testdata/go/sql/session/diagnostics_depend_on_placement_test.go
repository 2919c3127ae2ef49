package session_test

import "testing"

func TestKnownBugGetDiagnosticsFollowsASyntaxErrorInAForwardedTransaction(t *testing.T) {
	s, _, _ := forwardedSession(t)
	runnerOn(t, s)("create database d", "use d", "create table t (id int)", "begin", "insert into t values (1)")
	s.Query("selec")
	// Shows as: GET DIAGNOSTICS cannot follow
	if _, err := s.Query("get diagnostics condition 1 @e = mysql_errno"); err != nil {
		t.Error(err)
	}
}
