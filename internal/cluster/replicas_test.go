package cluster_test

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/simstore"
)

// replicaReads returns how many transactions have read from a replica on a node.
func (r *rig) replicaReads(node string) (n int) {
	reply, err := http.Get("http://" + r.nodes[node].HTTPAddr.String() + "/metrics")
	if err != nil {
		r.t.Fatal(err)
	}
	defer reply.Body.Close()
	text, _ := io.ReadAll(reply.Body)
	fmt.Sscan(string(regexp.MustCompile(`\nvarve_replica_reads_total (\d+)`).FindSubmatch(text)[1]), &n)
	return n
}

// newReplicaRig gives d a replica on c, and none on a.
func newReplicaRig(t *testing.T) *rig {
	r := newRig(t, nil)
	r.dial("a", "root@/").must("call varve.drain('a')", "call varve.set_replicas('d', 1)")
	for node := range r.nodes {
		reader := r.reader(node)
		eventually(t, "the replica answers", func() bool { return r.usesReplica(func() { reader.expect("(10)", "select v from t") }) })
	}
	return r
}

func (r *rig) reader(node string) *client {
	return r.dial(node, "root@/d").must("set varve_read_from = 'replica'")
}

func (r *rig) usesReplica(work func()) bool {
	before := r.replicaReads("c")
	work()
	return r.replicaReads("c") > before
}

// wantReplica repeats work, since a replica that a busy machine has stalled passes its reads on.
func (r *rig) wantReplica(what string, work func()) {
	r.t.Helper()
	eventually(r.t, what+" runs on the replica", func() bool { return r.usesReplica(work) || r.t.Failed() })
}

// beginOnReplica leaves a transaction open there.
func (r *rig) beginOnReplica(c *client) {
	r.wantReplica("a transaction", func() { c.must("start transaction read only", "select v from t") })
}

func TestReplicasAnswerReadsAndTheOwnerAllElse(t *testing.T) {
	r := newReplicaRig(t)
	r.dial("b", "root@/d").must("create view w as select v from t", "create procedure p() select v from t",
		"create table images (id int primary key, body longblob)", "insert into images values (1, repeat('x', 1000000))")
	for node := range r.nodes {
		c := r.reader(node)
		for i := range 5 {
			c.must(fmt.Sprint("update t set v = ", i))
			r.wantReplica("a prepared query", func() { c.expect(fmt.Sprintf("(%d)", i), "select v from t where id = ?", 1) })
		}
		c.must("update t set v = 10")
		r.wantReplica("a view", func() { c.expect("(10)", "select * from w") })
		r.wantReplica("a download", func() { c.expect("(1)", "select body = repeat('x', 1000000) from images") })
		r.wantReplica("a consistent snapshot", func() { c.must("start transaction read only, with consistent snapshot", "commit") })
		bare := r.dial(node, "root@/").must("set varve_read_from = 'REPLICA'")
		r.wantReplica("a qualified name", func() { bare.expect("(10)", "select v from d.t") })
		bare.must("set autocommit = 0, transaction_read_only = 1")
		r.wantReplica("an implicit transaction", func() { bare.must("select v from d.t", "commit") })

		for _, statements := range []string{
			"select v from t for update", "select v from t for share", "begin; select v from t; commit", "call p()", "show create table t",
			"select get_lock('m', 60) from t; select v from t; select release_lock('m')", "lock tables t read; select v from t; unlock tables",
			"start transaction with consistent snapshot; select v from t; update t set v = 10; commit",
			"set transaction isolation level read committed; start transaction read only; select v from t; commit",
			"set varve_read_from = 'owner'; select v from t; set varve_read_from = 'replica'",
		} {
			if r.usesReplica(func() { c.must(strings.Split(statements, "; ")...) }) {
				t.Errorf("%s ran on the replica, for a client of %s", statements, node)
			}
		}
		c.expect("(10)", "select v from t as of now(6)")
		c.expect("(10 t)", "select v, table_name from t, information_schema.tables where table_schema = 'd' and table_name = 't'")
		c.expect("(1)", "select 1")
	}
}

func TestTransactionOnAReplicaKeepsItsSnapshot(t *testing.T) {
	r := newReplicaRig(t)
	writer := r.dial("b", "root@/d").must("create procedure p() select v from t")
	for node := range r.nodes {
		c := r.reader(node)
		writer.must("update t set v = 10")
		r.beginOnReplica(c)
		writer.must("update t set v = 11")
		c.must("savepoint s", "show tables", "show create table t", "show columns from t", "explain select * from t where v = 1", "rollback to s")
		c.expect("(1)", "select count(*) from information_schema.tables where table_schema = 'd'")
		c.expect("error 1792", "update t set v = 12")
		c.expect("error 1792", "select v from t for update")
		c.expect("error 1235", "select get_lock('m', 0)")
		c.expect("error 1235", "select v from t as of now(6)")
		c.expect("(10)", "call p()")
		c.expect("error 1235", "select v from t for share")
		c.must("commit").expect("(11)", "select v from t")
	}
}

func TestTransactionOnAReplicaDescribesItsSnapshot(t *testing.T) {
	r := newReplicaRig(t)
	writer, c := r.dial("b", "root@/d").must("create table gone (id int auto_increment primary key)"), r.reader("c")
	r.beginOnReplica(c)
	writer.must("alter table t add w int", "drop table gone", "create table later (id int)")
	for _, event := range []string{"do 0", "call varve.move('d', 'c')"} {
		writer.must(event)
		c.must("describe t", "show index from t", "show triggers", "show create table gone")
		c.expect("(gone) (t)", "show tables")
		c.expect("(2)", "select count(*) from information_schema.columns where table_schema = 'd' and table_name = 't'")
		c.expect("(1 10)", "select * from t")
	}
}

func TestQueryWhoseFunctionNeedsTheOwnerGoesThereBeforeItSendsRows(t *testing.T) {
	r := newReplicaRig(t)
	r.dial("b", "root@/d").must("create table job (id int primary key, body text)",
		"insert job with recursive n (i) as (select 1 union all select i + 1 from n where i < 900) select i, repeat('x', 1000) from n",
		"create function locked() returns int return is_used_lock('job')",
		"create function listed() returns int return (select count(*) from information_schema.tables where table_schema = 'd')")
	c := r.reader("c")
	expect := func(call, last string) { // the rows fill several batches
		got := c.run("select repeat(body, 10), if(id = 900, " + call + ", 0) from job")
		if strings.Count(got, "x 0)") != 899 || !strings.HasSuffix(got, "x "+last+")") {
			t.Errorf("with %s, got %d rows, which end with %s", call, strings.Count(got, "("), got[max(0, len(got)-30):])
		}
	}
	for call, last := range map[string]string{"ifnull(locked(), 1)": "1", "listed()": "2"} {
		r.wantReplica("the same query without a function", func() { expect("7", "7") })
		expect(call, last)
	}
}

func TestReplicaFollowsChangesOfSchema(t *testing.T) {
	r := newReplicaRig(t)
	writer, c := r.dial("b", "root@/d"), r.reader("c")
	r.wantReplica("the query", func() { c.expect("(1 10)", "select * from t") })
	writer.must("alter table t add w int default 7", "create index by_v on t (v)")
	r.wantReplica("the query", func() { c.expect("(1 10 7)", "select * from t") })
	r.wantReplica("the lookup", func() { c.expect("(1)", "select id from t force index (by_v) where v = 10") })
	writer.must("drop table t")
	c.expect("error 1146", "select * from t")
	writer.must("drop database d", "create database d", "create table d.t (other int)", "insert into d.t values (5)")
	c.expect("(5)", "select * from t")
}

func TestAccountReadsFromReplicasUntilItIsRevoked(t *testing.T) {
	r := newReplicaRig(t)
	const attribute = `{"varve_read_from": "replica"}`
	root := r.dial("a", "root@/").must("create user reports attribute '" + attribute + "'")
	root.expect("("+attribute+")", "select attribute from information_schema.user_attributes where user = 'reports'")
	again := strings.Trim(root.run("show create user reports"), "()")
	root.must("drop user reports", again, "grant select on d.* to reports")
	for _, bad := range []string{`{"varve_read_from": "near"}`, `{"varve_read_from": []}`, `varve_read_from`, `{}`} {
		root.expect("error 1210", "alter user reports attribute '"+bad+"'")
	}
	c := r.dial("b", "reports@/d")
	read := func() { c.expect("(10)", "select v from t") }
	r.wantReplica("its query", read)
	c.expect("error 1227", "alter user root attribute '"+attribute+"'")
	root.must(`alter user 'reports'@'%' attribute '{"varve_read_from": null}'`)
	c = r.dial("b", "reports@/d") // a node that only forwards looks at the accounts when somebody logs in
	if r.usesReplica(read) {
		t.Error("the account still reads from the replica")
	}
	root.must("alter user reports attribute '" + attribute + "'")
	c = r.dial("b", "reports@/d")
	r.beginOnReplica(c)
	root.must("revoke select on d.* from reports")
	if got := c.run("select v from t"); !strings.HasPrefix(got, "error") {
		t.Errorf("after REVOKE it got %s", got)
	}
}

func TestReplicaShowsNothingThatATableLockHides(t *testing.T) {
	r := newReplicaRig(t)
	c := r.reader("c").must("set lock_wait_timeout = 1")
	holder := r.dial("b", "root@/d").must("lock tables t write", "update t set v = 11")
	c.expect("error 1205", "select v from t")
	holder.must("update t set v = 12", "unlock tables")
	r.wantReplica("the query", func() { c.expect("(12)", "select v from t") })
}

func TestReadsGoToTheOwnerWhenThereIsNoReplica(t *testing.T) {
	r := newReplicaRig(t)
	c := r.reader("a").must("call varve.set_replicas('d', 0)")
	eventually(t, "the replica is gone", func() bool { return c.run("call varve.replicas('d')") == "ok" })
	if r.usesReplica(func() { c.expect("(10)", "select v from t") }) {
		t.Error("it still answers")
	}
	c.expect("error 1210", "call varve.set_replicas('d', 16)")
	c.expect("error 1210", "call varve.set_replicas('d', 'many')")
}

func TestTransactionOnAReplicaOutlastsItsPromotion(t *testing.T) {
	r := newReplicaRig(t)
	c := r.reader("a")
	r.beginOnReplica(c)
	r.dial("a", "root@/d").must("call varve.move('d', 'c')", "update t set v = 11")
	c.expect("(10)", "select v from t")
	c.must("commit").expect("(11)", "select v from t")
	eventually(t, "the old owner is the replica", func() bool { return c.run("select v from t") == "(11)" && r.replicaReads("b") > 0 })
}

func TestTransactionOnAReplicaIsEndedBySetButNotByAProcedure(t *testing.T) {
	r := newReplicaRig(t)
	r.dial("b", "root@/d").must("create procedure p() begin commit; update t set v = 11; end")
	for node := range r.nodes {
		c := r.reader(node).must("set autocommit = 0")
		r.beginOnReplica(c)
		c.expect("error 1235", "call p()")
		c.expect("(10)", "select v from t")
		c.must("set autocommit = 1", "update t set v = 10")
	}
}

func TestTransactionOnAReplicaGoesOnUnderTheNextOwnersLease(t *testing.T) {
	r := newReplicaRig(t)
	c := r.reader("c")
	r.beginOnReplica(c)
	r.store.SetOutage("b", simstore.Refuse)
	writer := r.dial("c", "root@/d")
	eventually(t, "a successor has outwaited the lease", func() bool { return !strings.HasPrefix(writer.run("update t set v = 11"), "error") })
	c.expect("(10)", "select v from t")
	c.must("commit")
}

func TestTransactionOnAReplicaStopsInAnOutage(t *testing.T) {
	r := newReplicaRig(t)
	c := r.reader("c").must("set varve_store_timeout = 5")
	r.beginOnReplica(c)
	for node := range r.nodes {
		r.store.SetOutage(node, simstore.Refuse)
		defer r.store.SetOutage(node, simstore.NoOutage)
	}
	eventually(t, "the lease ends", func() bool { return c.run("select v from t") == "error 50004" })
}

func TestAFunctionOnAReplicaCannotHandleTheLossOfItsDatabase(t *testing.T) {
	for _, loss := range []string{"drop database d", "call varve.rename_database('d', 'z')", "call varve.replace_database('other', 'd')"} {
		t.Run(loss, func(t *testing.T) {
			r := newReplicaRig(t)
			root := r.dial("c", "root@/")
			r.dial("b", "root@/d").must("create database other", "create table other.t (v int)", `create function f() returns int begin
				declare exit handler for sqlexception return 0;
				while (select count(*) from t) + sleep(0.01) >= 0 do begin end; end while; return 1; end`)
			c := r.reader("c")
			r.beginOnReplica(c)
			answer := c.start("select f()")
			eventually(t, "it runs", func() bool {
				if len(answer) > 0 {
					t.Fatalf("it ended early, with %s", <-answer)
				}
				return root.run("select count(*) from information_schema.processlist where command = 'Query' and id <> connection_id()") != "(0)"
			})
			root.must(loss, "do 1")
			if got := <-answer; !strings.HasPrefix(got, "error") {
				t.Errorf("got %s", got)
			}
		})
	}
}
