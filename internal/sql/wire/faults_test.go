package wire_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/wire"
)

// Each of these replies depends on data, so none may be given without the lease.
var dependentReplies = []string{
	"select v from t where id = 1",
	"select v from t where id = 9",
	"select count(*) from t",
	"update t set v = 0 where id = 9",
	"insert into t values (1, 0)",
	"select * from nowhere",
	"show tables",
}

func TestNoReplyWithoutTheLease(t *testing.T) {
	r, root := withTable(t, wire.Config{})
	type probe struct {
		*client
		query string
	}
	var probes []probe
	dial := func(setup ...string) *client {
		return r.dial("root@/d").must("set varve_store_timeout = 1").must(setup...)
	}
	for _, query := range dependentReplies {
		probes = append(probes, probe{dial(), query}, probe{dial("begin"), query})
	}
	probes = append(probes,
		probe{dial("start transaction read only"), "select * from t"},
		probe{dial("begin", "select * from t"), "commit"},
		probe{dial("begin", "select * from t"), "rollback"},
		probe{dial(), "select repeat('x', 300000) from t"}) // its first row would be streamed
	r.store.SetOutage("first", simstore.Refuse)
	root.expect("(0)", "select sleep(0.3)") // the lease lapses
	var group sync.WaitGroup
	for _, p := range probes {
		group.Go(func() {
			rows, err := p.QueryContext(t.Context(), p.query)
			if got := outcome(err); got != "error 50004" {
				t.Errorf("%s: got %s", p.query, got)
			}
			if err == nil {
				rows.Close()
			}
		})
	}
	group.Wait()
	r.store.SetOutage("first", simstore.NoOutage)
	root.expect("(1 10) (2 20)", "select * from t")
}

func TestCommitInAnOutageIsInDoubt(t *testing.T) {
	r, c := withTable(t, wire.Config{})
	c.must("set varve_store_timeout = 1", "begin", "insert into t values (3, 30)")
	r.store.SetOutage("first", simstore.OneWay)
	c.expect("error 50002", "commit")
	r.store.SetOutage("first", simstore.NoOutage)
	c.must("insert into t values (4, 40)", "rollback") // no transaction is left attached
	c.expect("(1) (2) (3) (4)", "select id from t")
}

func TestReplacedNodeAnswersNothingStale(t *testing.T) {
	r, root := withTable(t, wire.Config{})
	root.must("create user u identified by 'p'", "grant select on d.* to u")
	writer := r.dial("root@/d").must("begin", "insert into t values (3, 30)")
	reader := r.dial("root@/d").must("start transaction read only", "select * from t")

	second := startOn(t, r.store, "second", wire.Config{})
	second.dial("root@/d").must("update t set v = 11 where id = 1")
	second.dial("u:p@/d").expect("(11)", "select v from t where id = 1")

	reader.expect("error 50003", "select v from t where id = 1")
	writer.expect("error 50003", "commit")
	root.expect("(1 11) (2 20)", "select * from t") // it has taken the database back
}

func TestDurableReads(t *testing.T) {
	r, root := withTable(t, wire.Config{})
	eager, careful := r.dial("root@/d").must("set varve_durable_reads = 0"), r.dial("root@/d").must("set varve_durable_reads = 1")
	r.store.SetFaults(simstore.Faults{Latency: simstore.Fixed(50 * time.Millisecond)})
	done := make(chan string)
	go func() { done <- r.dial("root@/d").run("update t set v = 11 where id = 1") }()
	eventually(t, "the update is visible", func() bool { return eager.must("begin").run("select v from t where id = 1") == "(11)" })
	careful.must("begin").expect("(11)", "select v from t where id = 1")
	root.expect("(11)", "select v from t where id = 1") // a snapshot of what is durable
	<-done
}

func TestShutdownAnswersRunningCommits(t *testing.T) {
	r, root := withTable(t, wire.Config{})
	c, done := r.dial("root@/d"), make(chan string)
	go func() { done <- c.run("insert into t values (3, sleep(0.5))") }()
	eventually(t, "the insert runs", func() bool {
		return len(done) > 0 || root.run("select count(*) from information_schema.processlist where info like 'insert%'") == "(1)"
	})
	r.server.Close()
	if got := <-done; got != "ok" {
		t.Errorf("got %s", got)
	}
}

// A client that loses its connection in a COMMIT must assume that it may have committed.
func TestShutdownAnswersTheNextStatementOfAnOpenTransaction(t *testing.T) {
	r, idle := withTable(t, wire.Config{})
	c := r.dial("root@/d").must("begin", "insert into t values (3, 30)")
	closed := make(chan struct{})
	go func() {
		r.server.Close()
		close(closed)
	}()
	eventually(t, "the server is stopping", func() bool { return idle.run("select 1") != "(1)" })
	c.expect("error 50003", "commit")
	<-closed
	r.listen(wire.Config{Engine: r.front})
	r.dial("root@/d").expect("(2)", "select count(*) from t")
}

// Every acknowledged transfer must be applied exactly once, and no other, however
// often it was replayed.
func TestContendedTransfers(t *testing.T) {
	const clients, rounds, accounts = 12, 40, 3
	r := newRig(t, wire.Config{})
	root := r.dial("root@/d").must(
		"create table account (id int primary key, name text, balance int)",
		"create table ledger (id bigint primary key auto_increment, account int, amount int)",
		"insert into account values (0, 'a', 0), (1, 'b', 0), (2, 'c', 0)")
	var mu sync.Mutex
	var want [accounts]int
	acknowledged := map[string]string{}
	var group sync.WaitGroup
	for i := range clients {
		c := r.dial([]string{"root@/d", "root@/d?interpolateParams=true"}[i%2])
		group.Go(func() {
			for range rounds {
				account, amount := rand.N(accounts), 1+rand.N(1000)
				if id, ok := transfer(c, account, amount, i%3 == 0); ok {
					mu.Lock()
					want[account] += amount
					acknowledged[id] = fmt.Sprintf("(%d %d)", account, amount)
					mu.Unlock()
				}
			}
		})
	}
	group.Wait()
	root.expect(fmt.Sprintf("(%d) (%d) (%d)", want[0], want[1], want[2]), "select balance from account")
	root.expect(fmt.Sprintf("(%d)", len(acknowledged)), "select count(*) from ledger")
	for id, row := range acknowledged {
		root.expect(row, "select account, amount from ledger where id = "+id)
	}
	t.Logf("%d of %d acknowledged; %+v", len(acknowledged), clients*rounds, r.engine.Stats())
}

// transfer adds to a balance, either in the server or, if it looks first, in the client.
func transfer(c *client, account, amount int, looks bool) (id string, ok bool) {
	c.run("begin")
	update, by := "update account set balance = balance + ? where id = ?", amount
	if looks {
		var balance int
		fmt.Sscanf(c.run("select balance from account where id = ?", account), "(%d)", &balance)
		update, by = "update account set balance = ? where id = ?", balance+amount
	} else {
		c.run("select name from account where id = ?", account)
	}
	got := c.run("insert into ledger (account, amount) values (?, ?)", account, amount)
	id = c.run("select last_insert_id()")
	if got == "ok" {
		got = c.run(update, by, account)
	}
	if got == "ok" {
		got = c.run("commit")
	}
	if got != "ok" && got != "error 1213" {
		c.t.Errorf("transfer: %s", got)
	}
	return id, got == "ok"
}

func TestReplayUploadsNoImageTwice(t *testing.T) {
	r, root := withTable(t, wire.Config{})
	root.must("create table images (data longblob)")
	image := make([]byte, 3<<20)
	rand.NewChaCha8([32]byte{}).Read(image)
	c := r.dial("root@/d").must("begin", "select count(v) from t")
	c.expect("ok", "insert into images values (?)", image)
	root.must("update t set v = 11 where id = 1")
	c.must("commit")
	if stats := r.store.Stats(); r.engine.Stats().Restarts == 0 || stats.ByKind["blob"].Objects != 2 {
		t.Errorf("%+v, %+v", r.engine.Stats(), stats)
	}
}

func TestHistoryIsBounded(t *testing.T) {
	r, root := withTable(t, wire.Config{})
	c := r.dial("root@/d")
	for _, test := range []struct {
		megabytes int
		want      string
	}{{20, "error 1213"}, {12, "ok"}, {12, "ok"}} { // the engine has 16 for all
		c.must("begin", "update t set v = v + 1 where id = 2")
		for range test.megabytes {
			c.expect("(2)", "select count(v) from t where ? is not null", make([]byte, 1<<20))
		}
		root.must("update t set v = v + 1 where id = 1")
		c.expect(test.want, "commit")
	}
}
