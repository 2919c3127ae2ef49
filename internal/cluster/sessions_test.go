package cluster_test

import (
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/server"
)

func TestASessionOutlastsMoves(t *testing.T) {
	r := newRig(t, nil)
	admin, c := r.dial("a", "root@/"), r.dial("a", "root@/d")
	c.must("insert into t (v) values (20)", "set sql_mode = 'ANSI_QUOTES', innodb_lock_wait_timeout = 7",
		`select v, v / 4, 'é', x'00ff', null, cast('{"a": 1}' as json), timestamp('2020-01-02 03:04:05'), 1e0
			into @v, @d, @s, @b, @n, @j, @t, @f from t where id = 1`,
		`prepare p from 'select "v" from t where id = ? for share'`, "prepare gone from 'select 1'", "deallocate prepare gone", "set @one = 1, names latin1")
	prepared, err := c.PrepareContext(t.Context(), `select "v" from t where id = ?`)
	if err != nil {
		t.Fatal(err)
	}
	c.must("set sql_mode = ''")
	const everything = `select @v, @d, @d + 1, hex(@s), hex(@b), @n, json_extract(@j, '$.a'), @t, @f, last_insert_id(), last_commit_time(), database(),
		connection_id(), @@innodb_lock_wait_timeout, @@character_set_client, @@sql_mode, current_user() from t where id = 1`
	want := c.run(everything)
	t.Log(want)
	for _, node := range []string{"c", "a", "b"} {
		admin.must("call varve.move('d', '" + node + "')")
		c.expect(want, everything)
		c.expect("(10)", "execute p using @one")
		c.expect("error 1243", "execute gone")
		if got := render(prepared.QueryContext(t.Context(), 2)); got != "(20)" {
			t.Errorf("on %s: %s", node, got)
		}
	}
}

// The nodes here share their globals, so time stands in for place: a session begins
// under one value, and its stand-in on the owner under another.
func TestASessionIgnoresTheGlobalsOfTheOwner(t *testing.T) {
	r := newLoneRig(t, nil)
	admin, eager := r.dial("a", "root@/"), r.dial("a", "root@/d")
	admin.must("set global autocommit = 0, global time_zone = '+05:00'")
	careful := r.dial("a", "root@/d")
	eager.expect("ok", "insert into t values (2, 20)")
	eager.expect("(SYSTEM)", "select @@time_zone from t where id = 1")
	admin.must("set global autocommit = 1, global time_zone = 'SYSTEM'")

	careful.must("insert into t values (3, 30)", "rollback")
	careful.expect("(+05:00)", "select @@time_zone from t where id = 1")
	admin.expect("(1) (2)", "select id from d.t")
}

func TestNothingIsCommittedToADatabaseThatHasLostItsName(t *testing.T) {
	r := newRig(t, nil)
	admin := r.dial("a", "root@/")
	for _, node := range []string{"b", "c"} { // a client of the owner, and of another
		admin.must("call varve.move('d', 'b')", "call varve.branch('d', 'fixed')")
		c := r.dial(node, "root@/d").must("begin", "update t set v = 11")
		admin.must("call varve.replace_database('fixed', 'd')")
		c.expect("error 50001", "commit")
		c.expect("(10)", "select v from t")
	}
}

func TestAMoveEndsOnlyTransactionsThatHaveUsedTheDatabase(t *testing.T) {
	r := newRig(t, nil)
	for i, node := range []string{"a", "b", "c"} { // a client of a third node, of the target, and of the owner
		admin := r.dial("a", "root@/").must("call varve.move('d', 'c')")
		wrote := r.dial(node, "root@/d").must("begin", "update t set v = 0")
		read := r.dial(node, "root@/d").must("begin", "select * from t")
		begun := r.dial(node, "root@/d").must("select * from t", "begin", "savepoint s")
		readOnly := r.dial(node, "root@/d").must("select * from t", "set transaction read only")
		admin.must("call varve.move('d', 'b')")
		wrote.expect("error 50001", "commit")
		read.expect("error 50001", "select * from t")
		readOnly.expect("error 1792", "update t set v = 1")
		begun.must("update t set v = 1", "rollback to s", "insert into t (v) values (0)", "commit")
		wrote.expect("(10 "+string(rune('2'+i))+")", "select sum(v), count(*) from t")
	}
}

func TestStatementsThatMentionDatabasesOnSeveralNodes(t *testing.T) {
	r := newRig(t, nil)
	c := r.dial("a", "root@/d").must("create database e collate utf8mb4_general_ci", "call varve.move('e', 'c')",
		"create table e.u like d.t", "create view e.w as select 1", "insert into e.u (v) values (5)")
	c.expect("(d t 2) (e u 2) (e w NULL)",
		"select table_schema, table_name, auto_increment from information_schema.tables where table_schema in ('d', 'e') order by 1, 2")
	c.expect("(utf8mb4_general_ci)", "select default_collation_name from information_schema.schemata where schema_name = 'e'")
	c.expect("(5)", "select v from e.u")
	c.expect("(5)", "select v from e.u as of '"+strings.Trim(c.run("select last_commit_time()"), "()")+"'")
	c.expect("error 50006", "select * from t, e.u")
	c.expect("error 50006", "insert into e.u select id + 1, v from t")

	c.must("begin", "update t set v = 11")
	c.expect("error 50006", "update e.u set v = 6")
	c.expect("(4)", "select count(*) from information_schema.columns where table_name in ('t', 'u') and table_schema in ('d', 'e')")
	c.must("use e", "create table x (id int)") // which commits first
	c.expect("(11)", "select v from d.t")

	c.must("drop database d")
	for node := range r.nodes {
		r.dial(node, "root@/").expect("error 1049", "select * from d.t")
	}
}

func TestKillFromAnyNode(t *testing.T) {
	r := newRig(t, nil)
	r.dial("a", "root@/").must("create user u", "grant all on d.* to u")
	for node := range r.nodes {
		holder := r.dial("c", "root@/d").must("begin", "select * from t for update")
		victim, killer := r.dial("a", "root@/d"), r.dial(node, "root@/d")
		id := strings.Trim(victim.run("select connection_id()"), "()")
		blocked := victim.start("update t set v = 0")
		eventually(t, "it waits on the owner", func() bool {
			return r.dial("b", "root@/").run("select command from information_schema.processlist where id = "+id) == "(Query)"
		})
		r.dial(node, "u@/d").expect("error 1095", "kill query "+id)
		killer.must("kill query " + id)
		if got := <-blocked; got != "error 1317" {
			t.Errorf("killed from %s: %s", node, got)
		}
		killer.must("kill " + strings.Trim(holder.run("select connection_id()"), "()"))
		victim.expect("(10)", "select v from t for update")
		holder.expect("disconnected", "commit")
	}
}

func TestEveryNodeHasHeardWhenRevokeReturns(t *testing.T) {
	r := newRig(t, nil)
	admin := r.dial("b", "root@/").must("create user u")
	r.nodes["c"].toEtcd.Cut()
	eventually(t, "etcd has lost c", func() bool { return !strings.Contains(admin.run("call varve.nodes()"), "(c ") })
	for _, owner := range []string{"a", "b"} { // a new owner must know whom the last one served
		admin.must("grant select on d.* to u")
		clients := []*client{r.dial("a", "u@/d"), r.dial("b", "u@/d"), r.dial("c", "u@/d")}
		clients[0].expect("(10)", "select v from t")
		admin.must("call varve.move('mysql', '"+owner+"')", "revoke select on d.* from u")
		for _, c := range clients {
			c.expect("error 1044", "use d")
			c.expect("error 1044", "select v from d.t")
		}
	}
	r.dial("c", "u@/").expect("error 1227", "call varve.nodes()")
}

// Behind a firewall that rejects connections, a node looks as if its process had ended.
func TestRevokeWaitsForANodeThatOnlySeemsToHaveEnded(t *testing.T) {
	r := newRig(t, nil)
	admin := r.dial("a", "root@/").must("create user u", "grant select on d.* to u")
	c := r.dial("c", "u@/").must("use d")
	r.nodes["c"].inbound.Reject()
	revoked := admin.start("revoke select on d.* from u")
	select {
	case <-revoked:
		c.expect("error 1044", "use d")
	case <-time.After(2 * failureTimeout): // it may wait for the age of a copy, but the test need not
		r.nodes["c"].Close()
		if got := <-revoked; got != "ok" {
			t.Errorf("once the node has ended: %s", got)
		}
	}
}

func TestRevokeWaitsForANodeThatEtcdHasLostToo(t *testing.T) {
	r := newRig(t, nil)
	admin := r.dial("a", "root@/").must("create user u", "grant select on d.* to u")
	c := r.dial("c", "u@/").must("use d")
	r.nodes["c"].toEtcd.Reject()
	r.nodes["c"].inbound.Reject()
	eventually(t, "etcd has lost c", func() bool { return !strings.Contains(admin.run("call varve.nodes()"), "(c ") })
	revoked := admin.start("revoke select on d.* from u")
	select {
	case <-revoked:
		c.expect("error 1044", "use d")
	case <-time.After(2 * failureTimeout):
		r.nodes["c"].Close()
		if got := <-revoked; got != "ok" {
			t.Errorf("once the node has ended: %s", got)
		}
	}
}

func TestDropIfExistsWaitsForADropThatNotEveryNodeHasHeardOf(t *testing.T) {
	r := newRig(t, nil)
	second := r.dial("b", "root@/")
	c := r.dial("c", "root@/").must("use d")
	r.nodes["c"].inbound.Reject()
	first := r.dial("a", "root@/").start("drop database d")
	eventually(t, "the drop is made", func() bool { return !strings.Contains(second.run("show databases"), "(d)") })
	again := second.start("drop database if exists d")
	select {
	case <-again:
		if got := c.run("show databases"); strings.Contains(got, "(d)") {
			t.Errorf("a node still has %s", got)
		}
		r.nodes["c"].Close()
	case <-time.After(2 * failureTimeout):
		r.nodes["c"].Close()
		if got := <-again; got != "ok" {
			t.Errorf("once the node has ended: %s", got)
		}
	}
	<-first
}

// A client that repeats a statement after 50002 takes "there is no such account" to mean that the first try holds.
func TestARepeatedChangeOfAccountsWaitsAsTheFirstDoes(t *testing.T) {
	r := newRig(t, nil)
	admin := r.dial("a", "root@/").must("create user u, v", "grant select on *.* to v", "grant select, insert on d.* to v")
	r.dial("c", "u@/")
	r.nodes["c"].inbound.Reject()
	watcher, repeats := r.dial("b", "root@/"), []struct{ statement, want string }{
		{"drop user u", "error 1396"},
		{"drop user if exists u", "ok"},
		{"revoke insert on d.* from v", "ok"},
		{"revoke select, insert on d.* from v", "error 1141"},
	}
	dropped := admin.start("drop user u")
	revoked := r.dial("a", "root@/").start("revoke select, insert on d.* from v")
	eventually(t, "both changes are made", func() bool {
		return strings.HasPrefix(watcher.run("show grants for u"), "error") && !strings.Contains(watcher.run("show grants for v"), "INSERT")
	})
	var replies []<-chan string
	for _, repeat := range repeats {
		replies = append(replies, r.dial("b", "root@/").start(repeat.statement))
	}
	time.Sleep(2 * failureTimeout) // they may wait for the age of a copy, but the test need not
	var early []string
	for i, reply := range replies {
		if len(reply) > 0 {
			early = append(early, repeats[i].statement)
		}
	}
	if early != nil && r.dial("c", "u@/").run("select 1") == "(1)" {
		t.Errorf("a node still has the old accounts, but these have returned: %q", early)
	}
	r.nodes["c"].Close()
	for i, reply := range replies {
		if got := <-reply; got != repeats[i].want {
			t.Errorf("once the node has ended, %s: %s", repeats[i].statement, got)
		}
	}
	<-dropped
	<-revoked
}

func TestNamedLocksAreOnePerDatabaseAndLostLoudly(t *testing.T) {
	r := newRig(t, nil)
	for _, node := range []string{"a", "b"} {
		holder, other := r.dial(node, "root@/d"), r.dial("c", "root@/d")
		other.must("call varve.move('d', 'b')")
		holder.expect("(1)", "select get_lock('migrate', 0)")
		other.expect("(0)", "select get_lock('migrate', 0)")
		other.must("call varve.move('d', 'c')")
		eventually(t, "the holder is disconnected", func() bool { return holder.run("select 1") == "disconnected" })
		other.expect("(1 1)", "select get_lock('migrate', 0), release_lock('migrate')")
	}
}

// A statement can hear of the move before the old owner has closed the database.
func TestAHolderOfTableLocksThatMeetsAMoveIsDisconnected(t *testing.T) {
	r := newRig(t, nil)
	for _, node := range []string{"a", "b", "a", "b"} {
		holder, other := r.dial(node, "root@/d"), r.dial("c", "root@/")
		other.must("call varve.move('d', 'b')")
		holder.must("lock tables t write")
		last := make(chan string)
		go func() {
			reply := "(10)"
			for reply == "(10)" || strings.HasPrefix(reply, "error 5000") {
				reply = holder.run("select v from t for update")
			}
			last <- reply
		}()
		other.must("call varve.move('d', 'c')")
		if reply := <-last; reply != "disconnected" {
			t.Errorf("the holder on %s got %s", node, reply)
		}
	}
}

func TestOneDatabaseCannotTakeEveryConnection(t *testing.T) {
	r := newRig(t, func(cfg *server.Config) { cfg.MaxPerDatabase = 2 })
	r.dial("a", "root@/").must("create user app", "grant all on d.* to app")
	first := r.dial("a", "app@/d").must("select * from t")
	r.dial("a", "app@/d").must("select * from t")
	if _, err := r.tryDial("a", "app@/d"); render(nil, err) != "error 1203" {
		t.Errorf("a third on one node: %v", err)
	}
	third := r.dial("c", "app@/d")
	third.expect("error 1203", "select * from t")
	for _, node := range []string{"a", "b"} { // an administrator still gets in
		r.dial(node, "root@/d").must("select * from t").Close()
	}
	r.dial("b", "root@/").must("create database e", "use e", "create table u (id int)")
	first.Close()
	eventually(t, "there is room", func() bool { return third.run("select v from t") == "(10)" })
}

func TestAnIdleDatabaseIsClosedAndCostsNothing(t *testing.T) {
	r := newRig(t, func(cfg *server.Config) { cfg.IdleAfter = 300 * time.Millisecond })
	c := r.dial("a", "root@/d").must("begin", "update t set v = 11")
	time.Sleep(time.Second)
	c.must("commit")
	eventually(t, "it has left the directory", func() bool { return r.owner("c", "d") == "" })
	eventually(t, "the store hears nothing for a second", func() bool {
		before := r.store.Stats().Usage
		time.Sleep(time.Second)
		return r.store.Stats().Usage == before
	})
	c.expect("(11)", "select v from t")
}

// Arithmetic keeps more digits than the 65 of the widest DECIMAL.
func TestAVariableWithMoreDigitsThanItsTypeFollowsItsSession(t *testing.T) {
	r := newRig(t, nil)
	r.dial("b", "root@/d").must("create table wide (n decimal(65, 30))", "insert into wide values ("+strings.Repeat("9", 35)+".5)")
	want := "(1" + strings.Repeat("0", 35) + ".5" + strings.Repeat("0", 29) + ")"
	for _, node := range []string{"b", "c"} {
		c := r.dial(node, "root@/d").must("select n + 1 into @v from wide")
		c.expect(want, "select @v")
		c.must("call varve.move('d', 'a')").expect(want, "select @v from wide")
		c.must("call varve.move('d', 'b')")
	}
}

// Arithmetic also keeps more places than the 30 that a client is shown.
func TestAVariableWithMorePlacesThanItsTypeFollowsItsSession(t *testing.T) {
	r := newRig(t, nil)
	for _, node := range []string{"b", "c"} {
		c := r.dial(node, "root@/d").must("select 0." + strings.Repeat("0", 29) + "1 * 0.001 into @v from t")
		c.expect("(1)", "select @v > 0")
		c.must("call varve.move('d', 'a')").expect("(1)", "select @v > 0 from t")
		c.must("call varve.move('d', 'b')")
	}
}
