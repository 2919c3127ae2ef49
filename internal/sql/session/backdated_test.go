package session_test

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/sqltest"
)

// The workers of a parallel dump connect with no database.
func TestASnapshotOfNoDatabaseIsOfTheTimeThatItWasAskedFor(t *testing.T) {
	withSlowLog(t, func(l *slowLog) {
		worker, other := l.connect("start transaction with consistent snapshot"), l.connect("use d")
		time.Sleep(time.Microsecond) // the virtual clock stands still otherwise
		<-l.start(other, "update t set n = 1 where id = 1")
		for _, step := range [][2]string{
			{"select sum(n) from d.t", "[[0]]"}, {"update d.t set n = 5 where id = 2", "error 1213"},
			{"start transaction with consistent snapshot", "ok 0"}, {"select sum(n) from d.t", "[[1]]"}, {"update d.t set n = 5 where id = 2", "ok 1"},
		} {
			if got := replyTo(worker, step[0]); got != step[1] {
				l.Errorf("%s: got %s, want %s", step[0], got, step[1])
			}
		}
	})
}

func TestAForwardedSnapshotOfNoDatabaseHasNothingFromAfterTheLock(t *testing.T) {
	front, owner, _ := sqltest.NewForwardingEngine(t, simstore.NewMemory())
	run, worker := runnerOn(t, rootSession(t, owner)), rootSession(t, front)
	run("create database d", "use d", "create table t (n int)", "insert into t values (0)", "lock tables t read")
	runnerOn(t, worker)("start transaction with consistent snapshot")
	run("unlock tables", "update t set n = 1")
	began := time.Now()
	result, err := worker.Query("select n from d.t")
	if err != nil && !sqlerr.NotCommitted.Is(err) {
		t.Error(err)
	} else if err == nil && firstRow(result) != "0" && time.Since(began) < time.Second { // which is all that is allowed for the message
		t.Error("it shows a commit from after the lock")
	}
}

func TestANamedLockBringsASnapshotOfNoDatabaseUpToDate(t *testing.T) {
	withSlowLog(t, func(l *slowLog) {
		worker := l.connect("start transaction with consistent snapshot")
		time.Sleep(time.Microsecond)
		l.connect("update d.capped set n = 1")
		l.must(worker, "do get_lock('l', 0)")
		if got := replyTo(worker, "select n from d.capped"); got != "[[1]]" {
			l.Errorf("got %s", got)
		}
	})
}
