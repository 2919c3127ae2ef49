package session_test

import (
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

func TestALossOutlastsTheIncidentalStatementThatFoundIt(t *testing.T) {
	for _, incidental := range []string{"select 1", "/* ping */", "show warnings", "use d", "prepare p from 'select 1'",
		"set net_write_timeout = 600", "set names utf8mb4", "select 1 from dual union select 2", "select count(*) from information_schema.tables t where t.table_name = 't'"} {
		for _, c := range []struct {
			setting, next string
			fails         bool
		}{
			{"auto", "commit", true},
			{"auto", "begin", false},
			{"auto", "set autocommit = 1", true},
			{"auto", "rollback", false},
			{"off", "rollback", true}, // or it would vouch for provisional reads
		} {
			s, names, store := forwardedSession(t)
			run := runnerOn(t, s)
			run("create database d", "use d", "create table t (id int)", "set varve_durable_reads = '"+c.setting+"'", "set autocommit = 0", "insert into t values (1)")
			s.Query("selec") // so that SHOW WARNINGS stays on this node
			store.cut.Store(true)
			names.CatchUp(t.Context())
			if _, err := s.Query("show warnings"); !sqlerr.NotCommitted.Is(err) {
				t.Fatalf("got %v", err)
			}
			store.cut.Store(false)
			run(incidental)
			if open, _ := s.InTransaction(); !open {
				t.Errorf("after %q, the transaction seems to have ended", incidental)
			}
			if _, err := s.Query(c.next); sqlerr.NotCommitted.Is(err) != c.fails || !c.fails && err != nil {
				t.Errorf("after %q, %q gives %v", incidental, c.next, err)
			}
			if rows := run("rollback", "insert into t values (2)", "commit", "select * from t").Wire.Rows; len(rows) != 1 {
				t.Errorf("after %q and %q, there are %v", incidental, c.next, rows)
			}
		}
	}
}

// Frameworks ignore the errors of RELEASE SAVEPOINT, and carry on with the outer transaction.
func TestALossOutlastsAStatementAboutASavepoint(t *testing.T) {
	for _, statement := range []string{"savepoint b", "release savepoint a", "rollback to a", "unlock tables"} {
		s, names, store := forwardedSession(t)
		run := runnerOn(t, s)
		run("create database d", "use d", "create table t (id int)", "set autocommit = 0", "savepoint a", "insert into t values (1)")
		s.Query("selec") // so that SHOW WARNINGS stays on this node
		store.cut.Store(true)
		names.CatchUp(t.Context())
		if _, err := s.Query("show warnings"); !sqlerr.NotCommitted.Is(err) {
			t.Fatalf("got %v", err)
		}
		store.cut.Store(false)
		for _, next := range []string{statement, statement, "insert into t values (2)"} {
			if _, err := s.Query(next); !sqlerr.NotCommitted.Is(err) {
				t.Errorf("after %q, %q gives %v", statement, next, err)
			}
		}
		if rows := run("rollback", "savepoint a", "insert into t values (3)", "commit", "select * from t").Wire.Rows; len(rows) != 1 {
			t.Errorf("after %q, there are %v", statement, rows)
		}
	}
}

// An application may catch the error of a statement that cannot end its transaction in MySQL, and carry on.
func TestTheSecondHalfOfALostTransactionDoesNotCommit(t *testing.T) {
	for _, begin := range []string{"begin", "set autocommit = 0"} {
		for _, optional := range []string{"select * from t", "set @a = (select max(id) from t)", "analyze table t", "insert into t values (3)"} {
			s, _, _ := forwardedSession(t)
			run := runnerOn(t, s)
			run("create database d", "use d", "create table t (id int)", begin, "insert into t values (1)")
			s.CutLink()
			for _, query := range []string{optional, "insert into t values (2)", "insert into t values (2)", "commit", "commit"} {
				if _, err := s.Query(query); !sqlerr.NotCommitted.Is(err) {
					t.Errorf("%s, %s: %s gives %v", begin, optional, query, err)
				}
			}
			if rows := run("select * from t").Wire.Rows; len(rows) > 0 {
				t.Errorf("%s, %s: there are %v", begin, optional, rows)
			}
		}
	}
}

// The client takes its transaction for begun, though no statement has reached a row.
func TestWithAutocommitOffALossLastsThoughTheFirstWriteHadFailed(t *testing.T) {
	s, names, store := forwardedSession(t)
	run := runnerOn(t, s)
	run("create database d", "use d", "create table t (id int)", "select * from t", "set autocommit = 0")
	s.Query("insert int t values (1)")
	store.cut.Store(true)
	names.CatchUp(t.Context())
	if _, err := s.Query("show warnings"); !sqlerr.NotCommitted.Is(err) {
		t.Fatalf("got %v", err)
	}
	store.cut.Store(false)
	for _, query := range []string{"insert into t values (2)", "set autocommit = 1"} {
		if _, err := s.Query(query); !sqlerr.NotCommitted.Is(err) {
			t.Errorf("%s gives %v", query, err)
		}
	}
	if rows := run("rollback", "select * from t").Wire.Rows; len(rows) > 0 {
		t.Errorf("there are %v", rows)
	}
}

func TestNothingThatTrailsACommitSaysThatItIsSafeToRetry(t *testing.T) {
	for _, c := range []struct {
		query, want string
		samePacket  bool
	}{
		{"set autocommit = 1", "ok 0", false},
		{"select last_insert_id()", "error 50002", false},
		{"select release_lock('a')", "error 50002", false},
		{"select get_lock('a', 1)", "error 50001", false},
		{"select * from t", "error 50002", true},
		{"select * from t", "error 50001", false},
	} {
		s, names, store := forwardedSession(t)
		runnerOn(t, s)("create database d", "use d", "create table t (id int)", "set autocommit = 0", "insert into t values (1)", "commit")
		s.CutLink()
		store.cut.Store(true)
		names.CatchUp(t.Context())
		if c.samePacket {
			s.ContinuePacket()
		}
		if got := replyTo(s, c.query); got != c.want {
			t.Errorf("%s gives %s", c.query, got)
		}
	}
}

func TestAPrepareThatAFaultHasFailedDiscardsTheOldStatement(t *testing.T) {
	s, names, store := forwardedSession(t)
	runnerOn(t, s)("create database d", "use d", "create table t (id int)", "prepare s from 'select 1'", "select * from t")
	s.CutLink()
	store.cut.Store(true)
	names.CatchUp(t.Context())
	prepared := replyTo(s, "prepare s from 'select 2'")
	store.cut.Store(false)
	if executed := replyTo(s, "execute s"); !strings.HasPrefix(prepared, "error 5000") || executed != "error 1243" {
		t.Errorf("PREPARE gives %s, and then EXECUTE %s", prepared, executed)
	}
}
