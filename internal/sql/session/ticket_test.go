package session_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/sqltest"
)

var twoRows = []string{"create database d", "use d", "create table t (k int primary key, n int)", "insert into t values (1, 0), (2, 0)", "create table u (k int)"}

func lockRow(k int) string { return fmt.Sprintf("select n from t where k = %d for update", k) }

// inBackground returns the error of a statement, once that has ended.
func inBackground(s *session.Session, query string) <-chan error {
	answer := make(chan error, 1)
	go func() {
		_, err := s.Query(query)
		answer <- err
	}()
	return answer
}

// The first holder lets go after 30 s, and the second never does.
func TestARequestsWaitsShareOneTimeout(t *testing.T) {
	for _, c := range []struct {
		holds, query string
		want         time.Duration
	}{
		{lockRow(1), "update t set n = 1", 50 * time.Second},
		{lockRow(1), "call one_by_one()", 51 * time.Second}, // its commit has earned a second
		{lockRow(1), "call with_less_patience()", 40 * time.Second},
		{lockRow(1), "call try_twice()", 100 * time.Second}, // it has handled the first timeout
		{"lock tables u write", "update t set n = (select count(*) from u) where k = 2", 50 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			e := sqltest.NewEngine(t)
			s, brief, lasting := rootSession(t, e), rootSession(t, e), rootSession(t, e)
			runnerOn(t, s)(twoRows...)
			runnerOn(t, s)(
				"create procedure one_by_one() begin update t set n = 1 where k = 1; update t set n = 1 where k = 2; end",
				"create procedure with_less_patience() begin set innodb_lock_wait_timeout = 40; update t set n = 1; end",
				"create procedure try_twice() begin begin declare exit handler for 1205 do 0; update t set n = 1; end; update t set n = 1; end")
			runnerOn(t, brief)("use d", "begin", c.holds)
			runnerOn(t, lasting)("use d", "begin", lockRow(2))
			began, answer := time.Now(), inBackground(s, c.query)
			time.Sleep(30 * time.Second)
			runnerOn(t, brief)("rollback", "unlock tables")
			if err := <-answer; err == nil || time.Since(began).Round(time.Second) != c.want {
				t.Errorf("%s got %v after %v", c.query, err, time.Since(began))
			}
			began = time.Now()
			if _, err := s.Query(lockRow(2)); !sqlerr.LockTimeout.Is(err) || time.Since(began) < 40*time.Second {
				t.Errorf("the request after %s got %v after %v", c.query, err, time.Since(began))
			}
		})
	}
}

// The elder's first statement runs on its own node, so the owner meets the other transaction first.
func TestATransactionKeepsItsAgeWhenItIsForwarded(t *testing.T) {
	front, _, _ := forwardingEngine(t)
	elder, younger := rootSession(t, front), rootSession(t, front)
	runnerOn(t, younger)(twoRows...)
	runnerOn(t, elder)("begin", "set @first = 1")
	time.Sleep(500 * time.Millisecond) // an age travels without the time of its trip
	runnerOn(t, younger)("begin", lockRow(2))
	runnerOn(t, elder)("select n from d.t where k = 1 for update")
	first, second := inBackground(elder, "select n from d.t where k = 2 for update"), inBackground(younger, lockRow(1))
	if won, lost := <-first, <-second; won != nil || !sqlerr.Conflict.Is(lost) {
		t.Errorf("the elder got %v, and the younger %v", won, lost)
	}
}

func TestAChainedTransactionIsANewOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := sqltest.NewEngine(t)
		chained, elder := rootSession(t, e), rootSession(t, e)
		runnerOn(t, chained)(twoRows...)
		runnerOn(t, chained)("begin", lockRow(1))
		time.Sleep(time.Second)
		runnerOn(t, elder)("use d", "begin", lockRow(2))
		time.Sleep(time.Second)
		runnerOn(t, chained)("commit and chain", lockRow(1))
		first, second := inBackground(elder, lockRow(1)), inBackground(chained, lockRow(2))
		if won, lost := <-first, <-second; won != nil || !sqlerr.Conflict.Is(lost) {
			t.Errorf("the elder got %v, and the younger %v", won, lost)
		}
	})
}
