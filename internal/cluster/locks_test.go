package cluster_test

import (
	"strings"
	"testing"
)

// disconnected sends a ping, which reaches only the node that the client is connected to.
func (c *client) disconnected() bool { return c.PingContext(c.t.Context()) != nil }

// The system database is on a, and d on b, so the three nodes are a lock's home, the database's owner, and neither.
func TestANamedLockWithNoDatabaseIsOneInTheClusterAndFollowsItsHolder(t *testing.T) {
	r := newRig(t, nil)
	for node, otherNode := range map[string]string{"a": "b", "b": "c", "c": "a"} {
		holder, other := r.dial(node, "root@/"), r.dial(otherNode, "root@/")
		holder.must("set @n = 1, lock_wait_timeout = 7")
		holder.expect("(1 1 1)", "select get_lock('migrate', 0), get_lock('migrate', 0), get_lock('more', 0)")
		other.expect("(0)", "select get_lock('migrate', 0)")
		holder.expect("(10)", "select v from d.t")
		holder.must("set @n = 2, lock_wait_timeout = default")
		holder.expect("(1 2 31536000)", "select is_used_lock('migrate') = connection_id(), @n, @@lock_wait_timeout")
		holder.must("use d", "create table u (id int)", "drop table u", "begin", "select * from t for update")
		other.expect("(0 0)", "select get_lock('migrate', 0), release_lock('migrate')")
		holder.expect("(1 1)", "select is_used_lock('migrate') = connection_id(), release_lock('migrate')")
		other.expect("(0)", "select get_lock('migrate', 0)")
		holder.expect("(1 NULL)", "select release_lock('migrate'), release_lock('migrate')")
		other.expect("(1 0 1)", "select get_lock('migrate', 0), get_lock('more', 0), release_lock('migrate')")
		holder.expect("(1)", "select release_all_locks()")
		other.expect("(1 1)", "select get_lock('more', 0), release_lock('more')")
		holder.must("commit")
	}
}

func TestTheHolderOfALockIsDisconnectedWhenItsHomeMoves(t *testing.T) {
	r := newRig(t, nil)
	root := r.dial("c", "root@/").must("create database e", "create table e.t (id int)")
	for _, c := range []struct {
		moves string
		takes []string
	}{
		{"d", []string{"use d", "select get_lock('a', 0)"}},
		{"e", []string{"use d", "select get_lock('a', 0)", "use e", "select get_lock('b', 0)"}},
		{"e", []string{"lock tables d.t write", "lock tables e.t write"}},
		{"mysql", []string{"select get_lock('a', 0)", "select * from d.t"}},
	} {
		for _, node := range []string{"a", "b"} {
			root.must("call varve.move('d', 'b')", "call varve.move('e', 'b')", "call varve.move('mysql', 'a')")
			holder := r.dial(node, "root@/").must(c.takes...)
			root.must("call varve.move('" + c.moves + "', 'c')")
			eventually(t, "the holder is disconnected", holder.disconnected)
		}
	}
}

func TestAForwardedStatementThatWasKilledDoesNotCommit(t *testing.T) {
	r := newRig(t, nil)
	for i := range 10 {
		holder, victim := r.dial("c", "root@/d").must("begin", "select * from t for update"), r.dial("c", "root@/d")
		id := strings.Trim(victim.run("select connection_id()"), "()")
		ended := victim.start("update t set v = 0")
		eventually(t, "it waits", func() bool {
			return holder.run("select count(*) from information_schema.processlist where id = "+id+" and info like 'update%'") == "(1)"
		})
		holder.must([]string{"kill query ", "kill "}[i%2]+id, "commit")
		<-ended
		holder.expect("(10)", "select v from t for update")
	}
}

// The lock is on a, the row on b and the client on c. Its write must not land under the lock's next holder.
func TestAWriteThatIsCutOffDoesNotOutliveItsNamedLock(t *testing.T) {
	r := newRig(t, nil)
	blocker := r.dial("b", "root@/d").must("begin", "select * from t for update")
	holder := r.dial("c", "root@/").must("select get_lock('counter', 0)")
	ended := holder.start("update d.t set v = 0")
	eventually(t, "it waits", func() bool {
		return blocker.run("select count(*) from information_schema.processlist where info like 'update%'") != "(0)"
	})
	r.nodes["b"].inbound.Strand()
	if got := <-ended; got != "error 50002" {
		t.Errorf("got %s", got)
	}
	holder.must("select release_lock('counter')")
	blocker.must("rollback")
	r.dial("b", "root@/d").expect("(10)", "select v from t for update")
}

func TestTheLossOfAReadLockDisconnectsItsHolder(t *testing.T) {
	r := newRig(t, nil)
	for _, node := range []string{"a", "b"} {
		root := r.dial("c", "root@/").must("call varve.move('d', 'b')")
		holder := r.dial(node, "root@/d").must("lock tables t read local", "select * from t")
		root.must("call varve.move('d', 'c')", "update d.t set v = v + 1")
		holder.expect("disconnected", "select v from t")
	}
}

// Each node looks for deadlocks among its own locks, so a session must not hold a lock on one and wait on another.
func TestWaitsForNamedLocksFormNoCycleAcrossNodes(t *testing.T) {
	r := newRig(t, nil)
	r.dial("c", "root@/").must("create database e", "create table e.t (id int)", "call varve.move('d', 'b')", "call varve.move('e', 'c')")
	for _, node := range []string{"a", "b", "c"} {
		holder := r.dial(node, "root@/d").must("select get_lock('x', 0)", "use e")
		holder.expect("error 1235", "select get_lock('y', -1)")
		holder.must("use d", "select release_lock('x')", "use e")
		holder.expect("(1 1)", "select get_lock('y', -1), release_lock('y')")
	}
}

func TestTheHolderOfANamedLockMayDoAllButLockOnAnotherNode(t *testing.T) {
	r := newRig(t, nil)
	r.dial("c", "root@/").must("create database e", "create table e.t (id int)", "insert into e.t values (7)", "call varve.move('d', 'b')", "call varve.move('e', 'c')")
	holder, other := r.dial("b", "root@/d").must("select get_lock('x', 0)"), r.dial("c", "root@/d")
	holder.expect("(7)", "select id from e.t")
	holder.must("update t set v = 11", "show create table e.t", "use e", "create index i on t (id)", "alter table t add n int", "alter table t drop n",
		"create procedure releases() select release_all_locks()", "prepare takes from 'select get_lock(''y'', 0)'")
	for _, begin := range []string{"commit", "begin"} {
		holder.must(begin, "update t set id = id + 1", "update t set id = id - 1").expect("(7)", "select id from t")
		for _, query := range []string{"insert into t values (get_lock('y', 0))", "call releases()", "lock tables t write", "select release_all_locks()", "execute takes", "set @y = (select GET_LOCK('y', 0))"} {
			holder.expect("error 1235", query)
		}
	}
	other.expect("(0)", "select get_lock('x', 0)")
	holder.must("commit", "use d", "insert into e.t values (8)", "update t set v = release_lock('x')")
	other.expect("(7) (8)", "select id from e.t order by id")
	other.expect("(1)", "select get_lock('x', 0)")
}

// The lock would end with its home, and so would the session, perhaps before it had the answer.
func TestASessionCannotDropTheDatabaseThatKeepsItsNamedLock(t *testing.T) {
	r := newRig(t, nil)
	root := r.dial("a", "root@/").must("create database e", "call varve.move('e', 'c')", "create table e.t (id int)")
	for node, before := range map[string]string{"a": "select 1", "b": "select * from e.t"} { // which leaves b forwarding to c
		holder := r.dial(node, "root@/d").must("select get_lock('m', 60)", "prepare s from 'drop database if exists D'")
		for _, drop := range []string{"drop database d", "execute s"} {
			holder.must(before).expect("error 1235", drop)
		}
		holder.expect("(10 1)", "select v, release_lock('m') from t")
	}
	holder := r.dial("c", "root@/").must("select get_lock('global', 60)", "use d", "select get_lock('m', 60)", "select release_lock('m')")
	holder.must("drop database d").expect("(1)", "select release_lock('global')")
	root.expect("error 1049", "use d")
}

// The lock is on a, and the statement runs on b, which has only the session's word for it.
func TestIsUsedLockAsksTheLocksHome(t *testing.T) {
	r := newRig(t, nil)
	holder := r.dial("c", "root@/").must("select get_lock('leader', 0)", "use d", "select * from t")
	r.nodes["a"].inbound.Cut()
	if got := holder.run("select is_used_lock('leader') = connection_id()"); got == "(1)" {
		t.Error("the session is told that it has a lock whose home cannot be reached")
	}
}

// The end of the holder's session is queued behind the large values that others are reading.
func TestAHolderBehindAFullLinkIsDisconnectedBeforeItsLockPassesOn(t *testing.T) {
	r := newRig(t, nil)
	holder, next := r.dial("c", "root@/d").must("select get_lock('leader', 0)"), r.dial("b", "root@/d")
	var readers []*client
	for range 40 {
		readers = append(readers, r.dial("c", "root@/d").must("select * from t"))
	}
	r.nodes["b"].inbound.Narrow(256 << 10)
	for _, reader := range readers {
		ended := reader.start("select repeat('a', 1000000) from t")
		defer func() { <-ended }()
	}
	defer r.nodes["b"].inbound.Narrow(0)
	next.must("do sleep(1)", "call varve.move('d', 'a')")
	next.expect("(1)", "select get_lock('leader', 60)")
	if !holder.disconnected() {
		t.Error("two clients have the lock")
	}
}
