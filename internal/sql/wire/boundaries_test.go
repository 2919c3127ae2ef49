package wire_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/wire"
)

func TestRefusedImplicitCommitSaysThatTheTransactionEnded(t *testing.T) {
	r, admin := withTable(t, wire.Config{})
	admin.must("create procedure commits() commit")
	c := r.dial("root@/d").must("set autocommit = 0")
	for _, statement := range []string{"create table z (a int)", "lock tables t write", "begin", "call commits()", "set autocommit = 1", "analyze table t"} {
		c.must("update t set v = 0")
		admin.must("alter database d read only = 1")
		c.expect("error 50001", statement)
		admin.must("alter database d read only = 0")
		c.expect("error 50001", "commit")
		c.expect("(0 10)", "select @@autocommit, v from t where id = 1")
	}
}

func TestForwardedStartKeepsSetTransaction(t *testing.T) {
	r, _ := withTable(t, wire.Config{})
	c := r.dial("root@/d").must("set transaction read only", "start transaction with consistent snapshot")
	c.expect("error 1792", "insert into t values (3, 30)")
}

// Whatever a CALL would have answered, it must not say it of commits that the store does not have.
func TestCallWaitsForItsStatementsToBeDurable(t *testing.T) {
	const writes = "insert into t values (3, 30); insert into t values (4, 40); set @ran = 1; "
	for name, rest := range map[string]string{
		"OK":                "",
		"rows":              "select id from t;",
		"many rows":         "select repeat('x', 300000) from t;",
		"an error":          "insert into t values (3, 0);",
		"a rollback":        "rollback;",
		"a lock's release":  "set @ran = release_lock('x');",
		"a new transaction": "start transaction;",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, c := withTable(t, wire.Config{})
			c.must("create procedure p() begin "+writes+rest+" end", "set varve_store_timeout = 1")
			before := r.engine.Stats().Commits
			r.store.SetOutage("first", simstore.OneWay)
			c.expect("error 50002", "call p()")
			r.store.SetOutage("first", simstore.NoOutage)
			c.must("set varve_store_timeout = 30")
			c.expect("(NULL)", "select @ran")
			if appended := r.engine.Stats().Commits - before; appended != 2 {
				t.Errorf("%d commits were appended, so the first statement has waited for the store", appended)
			}
		})
	}
}

func TestCallThatHasCommittedNeverSaysThatNothingChanged(t *testing.T) {
	_, c := withTable(t, wire.Config{})
	c.must("create procedure p(code int) begin update t set v = v + 1 where id = 1; signal sqlstate 'HY000' set mysql_errno = code; end",
		"create procedure q() begin update t set v = v + 1 where id = 1; signal sqlstate '40001'; end")
	c.expect("error 50002", "call p(3170)")
	c.expect("error 50002", "call q()")
	c.expect("(12)", "select v from t where id = 1")
}

// A statement that loses a conflict runs again by itself, though the CALL has committed others.
func TestContendedCallsRunEachStatementOnce(t *testing.T) {
	const clients, calls = 6, 15
	r, root := withTable(t, wire.Config{})
	root.must("create table log (n int)", `create procedure p() begin
		update t set v = v + 1 where id = 1;
		insert into log select (@n := @n + 1) + 0 * sum(v) + sleep(0.001) from t;
		update t set v = v + 1 where id = 2; end`)
	var group sync.WaitGroup
	for range clients {
		c := r.dial("root@/d").must("set @n = 0")
		group.Go(func() {
			for range calls {
				c.expect("ok", "call p()")
			}
			c.expect(fmt.Sprintf("(%d)", calls), "select @n")
		})
	}
	group.Wait()
	root.expect(fmt.Sprintf("(%d) (%d)", 10+clients*calls, 20+clients*calls), "select v from t")
	root.expect(fmt.Sprintf("(%d %d)", clients*calls, calls), "select count(*), max(n) from log")
}

// A client that is told 1317 may well run the CALL again.
func TestKillQueryDoesNotFailACallThatEndedWithItsCommit(t *testing.T) {
	r, c := withTable(t, wire.Config{})
	c.must("create procedure p() begin start transaction; insert into t values (3, 30); commit; end")
	killer, id := r.dial("root@/d"), strings.Trim(c.run("select connection_id()"), "()")
	appended := func() (commits uint64) {
		for _, m := range r.node.All() {
			commits += m.Stats().Commits
		}
		return commits
	}
	before, called := appended(), make(chan string, 1)
	r.store.SetOutage("first", simstore.OneWay)
	go func() { called <- c.run("call p()") }()
	for appended() == before && len(called) == 0 {
		time.Sleep(time.Millisecond)
	}
	killer.must("kill query " + id)
	r.store.SetOutage("first", simstore.NoOutage)
	if got := <-called; got != "ok" {
		t.Errorf("the CALL got %s", got)
	}
	c.expect("(30)", "select v from t where id = 3")
}
