package session_test

import (
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqltest"
)

func TestForwardedSessionsPipeline(t *testing.T) {
	front, _, _ := sqltest.NewForwardingEngine(t, simstore.NewMemory())
	connect := func() func(...string) *session.Result {
		s := front.NewSession(sql.Client{User: "root", Address: "localhost"}, session.Conn{})
		t.Cleanup(s.Close)
		return func(queries ...string) (result *session.Result) {
			for _, query := range queries {
				var err error
				if result, err = s.Query(query); err != nil {
					t.Fatalf("%s: %v", query, err)
				}
			}
			return result
		}
	}
	// One sets the variable before it is forwarded, and the other after.
	const on, lock = "set varve_pipeline_hot_rows = on, innodb_lock_wait_timeout = 5", "select n from t where id = 1 for update"
	leader, follower := connect(), connect()
	leader(on, "create database d", "use d", "create table t (id int primary key, n int)", "insert into t values (1, 0)")
	follower("use d", "select * from t", on)

	leader("begin", lock, "update t set n = 1 where id = 1")
	if got := follower("begin", lock).Wire.Rows[0][0].ToString(); got != "1" {
		t.Errorf("the follower saw %s", got)
	}
	leader("commit")
	follower("commit")
}

func TestAFollowerSurvivesATimeoutOnAnotherRow(t *testing.T) {
	withSlowLog(t, func(l *slowLog) {
		takeRow := []string{"use d", "set varve_pipeline_hot_rows = on", "set innodb_lock_wait_timeout = 5",
			"begin", "select n from t where id = 1 for update", "update t set n = n + 1 where id = 1"}
		l.connect("use d", "begin", "delete from t where id = 2")
		leader, follower := l.connect(takeRow...), l.connect(takeRow...)

		// The first row leaves a warning, so the reply waits for the leader after the second has timed out.
		reply := l.start(follower, "insert ignore into t values (3, 0, 0, 0), (2, 0, 0, 0)")
		time.Sleep(7 * time.Second)
		l.must(leader, "commit")
		if got := <-reply; got != "error 1205" {
			l.Errorf("got %s", got)
		}
		l.must(follower, "commit")
		if got := replyTo(leader, "select n from t where id = 1"); got != "[[2]]" {
			l.Errorf("the row has %s", got)
		}
	})
}

// followIdleLeader returns a leader that is left idle, and a session that has taken row 1 from it.
func (l *slowLog) followIdleLeader() (leader, follower *session.Session) {
	takeRow := []string{"use d", "set varve_pipeline_hot_rows = on", "set innodb_lock_wait_timeout = 5",
		"begin", "select n from t where id = 1 for update", "update t set n = n + 1 where id = 1"}
	return l.connect(takeRow...), l.connect(takeRow...)
}

func TestAFollowerWaitsOnceForAnIdleLeader(t *testing.T) {
	const off, scan, goOn = "set varve_pipeline_hot_rows = off; ", "select sum(n) from t", "declare continue handler for 1205 begin end; "
	for _, body := range []string{"set @x = 1; " + scan, off + "select 1", off + scan, goOn + off + scan, goOn + scan + "; signal sqlstate '45000'",
		goOn + scan + "; set @x = get_lock('a', 0); signal sqlstate '45000'"} {
		runWithSlowLog(t, body, func(l *slowLog) {
			l.connect("use d", "create procedure p() begin "+body+"; end")
			leader, follower := l.followIdleLeader()
			began := time.Now()
			if got, waited := replyTo(follower, "call p()"), time.Since(began); got != "error 50001" || waited.Round(time.Second) != 5*time.Second {
				l.Errorf("got %s after %v", got, waited)
			}
			l.must(follower, "select @@autocommit")
			if got := replyTo(follower, "commit"); got != "error 50001" {
				l.Errorf("its commit gives %s", got)
			}
			l.must(leader, "commit")
			if got := replyTo(leader, "select n from t where id = 1"); got != "[[1]]" {
				l.Errorf("the row has %s", got)
			}
		})
	}
}

func TestASetThatTimesOutOnALeaderHasNoEffect(t *testing.T) {
	for _, setting := range []string{"varve_pipeline_hot_rows = off", "varve_durable_reads = 1"} {
		runWithSlowLog(t, setting, func(l *slowLog) {
			const settings = "select @x, @@varve_pipeline_hot_rows, @@varve_durable_reads"
			leader, follower := l.followIdleLeader()
			before := replyTo(follower, settings)
			if got := replyTo(follower, "set @x = 1, "+setting); got != "error 1205" {
				l.Errorf("the SET got %s", got)
			}
			if got := replyTo(follower, settings); got != before {
				l.Errorf("the settings were %s, and are %s", before, got)
			}
			// The next try has its own time to wait.
			reply := l.start(follower, "set "+setting)
			time.Sleep(4 * time.Second)
			l.must(leader, "commit")
			if got := <-reply; got != "ok 0" {
				l.Errorf("the second SET got %s", got)
			}
			l.must(follower, "commit")
			if got := replyTo(leader, "select n from t where id = 1"); got != "[[2]]" {
				l.Errorf("the row has %s", got)
			}
		})
	}
}

func TestAFollowerThatHasTimedOutStillWaitsToCommit(t *testing.T) {
	withSlowLog(t, func(l *slowLog) {
		leader, follower := l.followIdleLeader()
		if got := replyTo(follower, "select sum(n) from t"); got != "error 1205" {
			l.Errorf("the scan got %s", got)
		}
		reply := l.start(follower, "commit")
		time.Sleep(4 * time.Second)
		l.must(leader, "commit")
		if got := <-reply; got != "ok 0" {
			l.Errorf("the commit got %s", got)
		}
	})
}

func TestASetThatWaitsForALeaderWhoRollsBackGetsAConflict(t *testing.T) {
	withSlowLog(t, func(l *slowLog) {
		leader, follower := l.followIdleLeader()
		reply := l.start(follower, "set varve_pipeline_hot_rows = off")
		l.must(leader, "rollback")
		if got := <-reply; got != "error 1213" {
			l.Errorf("got %s", got)
		}
	})
}
