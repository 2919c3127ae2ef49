package cluster_test

import (
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/server"
)

const (
	asDumpTool = "root@/?connectionAttributes=program_name:mysqldump"
	listing    = "select table_name from information_schema.tables where table_schema = database()"
)

func TestAListingInASnapshotFailsOnceItsDatabaseHasMoved(t *testing.T) {
	r := newRig(t, nil)
	c := r.dial("b", "root@/d").must("start transaction with consistent snapshot", "select * from t")
	shows := r.dial("a", "root@/d").must("start transaction with consistent snapshot", "select * from t")
	c.expect("(t)", listing)
	r.dial("a", "root@/").must("call varve.move('d', 'c')", "rename table d.t to d.u")
	shows.expect("error 50001", "show tables")
	c.expect("error 50001", listing)
	c.expect("(u)", listing)
}

// The tools check no error after their last statement that uses rows.
func TestADumpSeesItsSnapshotsSchemaAfterItsDatabaseHasMoved(t *testing.T) {
	r := newRig(t, nil)
	root := r.dial("a", "root@/d")
	for _, node := range []string{"a", "b"} {
		root.must("call varve.move('d', 'b')", "create view w as select 1")
		dump := r.dial(node, asDumpTool).must("start transaction with consistent snapshot", "use d", "select * from t")
		root.must("call varve.move('d', 'c')", "drop view w")
		dump.must("set session character_set_results = 'binary'")
		dump.expect("(t) (w)", "show tables")
		dump.expect("(w)", "select table_name from information_schema.views where table_schema = 'd'")
		dump.expect("error 50001", "select * from t")
	}
}

func TestADumpsListingOutwaitsAnOutage(t *testing.T) {
	r := newRig(t, nil)
	dump, other := r.dial("a", asDumpTool).must("use d", "set varve_store_timeout = 1"), r.dial("a", "root@/d").must("set varve_store_timeout = 1")
	r.store.SetFaults(simstore.Faults{Outage: simstore.Refuse})
	eventually(t, "the lease has ended", func() bool { return other.run("select v from t") != "(10)" })
	tables := dump.start("show tables")
	time.Sleep(3 * time.Second)
	r.store.SetFaults(simstore.Faults{})
	if got := <-tables; got != "(t)" {
		t.Errorf("got %s", got)
	}
}

func TestADumpReadsEveryDatabaseAsOfOneMoment(t *testing.T) {
	r := newRig(t, nil)
	root := r.dial("a", "root@/").must("create database e", "create table e.s (v int)", "insert into e.s values (10)")
	for _, place := range []struct{ client, e string }{{"a", "b"}, {"b", "b"}, {"b", "c"}, {"c", "c"}} {
		root.must("call varve.move('e', '"+place.e+"')", "update d.t set v = 10", "update e.s set v = 10", "drop table if exists e.later")
		dump := r.dial(place.client, asDumpTool).must("start transaction with consistent snapshot")
		dump.expect("(d) (e) (information_schema) (mysql)", "show databases")
		dump.must("use d").expect("(t)", "show tables")
		root.must("update d.t set v = 11", "update e.s set v = 11", "create table e.later (v int)")
		plain := r.dial(place.client, "root@/e")
		plain.expect("(11)", "select v from s where v > 0") // its plan is now in the cache
		dump.expect("(10)", "select v from t")
		dump.must("use e", "savepoint sp").expect("(s)", "show tables")
		dump.expect("(s)", listing)
		dump.expect("(10)", "select v from s where v > 0")
		plain.expect("(11)", "select v from s where v > 0")
		root.must("call varve.move('e', 'a')")
		dump.must("rollback to sp").expect("(10)", "select v from s")
		dump.expect("error 1792", "delete from s")
		dump.must("use d").expect("(10)", "select v from t")
		dump.must("commit").expect("(11)", "select v from t")

		plain.must("start transaction with consistent snapshot", "use d").expect("error 50006", "select v from t")
	}
}

func TestADumpThatCannotReadItsMomentIsDisconnected(t *testing.T) {
	r := newRig(t, nil)
	root := r.dial("a", "root@/").must("create user u", "grant select on d.* to u", "create database e", "create table e.s (v int)")
	dump := r.dial("c", "u@/d?connectionAttributes=program_name:mysqldump").must("start transaction with consistent snapshot")
	root.must("grant select on e.* to u") // too late for that moment
	if got := dump.must("use e").run("show tables"); got == "(s)" {
		t.Errorf("got %s", got)
	}
	dump.expect("disconnected", "select 1")
}

func TestADumpHasWhatANodeWithALaterClockHasAcknowledged(t *testing.T) {
	r := newRig(t, func(cfg *server.Config) {
		if cfg.Cluster.Name == "c" {
			ahead := clock.NewFaulty(clock.Runtime())
			ahead.Set(900*time.Millisecond, 0) // which no reply of the store can show
			cfg.Clock = ahead
		}
	})
	r.dial("a", "root@/").must("create database e", "call varve.move('e', 'c')", "create table e.s (v int)", "do sleep(1)", "insert into e.s values (10)")
	dump := r.dial("a", asDumpTool).must("start transaction with consistent snapshot", "use d", "select * from t", "use e")
	dump.expect("(10)", "select v from s")
}

// The listing is too long for one batch, and the link to the owner breaks before its last row.
func TestADumpsLongListingOutlastsABrokenLink(t *testing.T) {
	reject := func(w *rpctest.Wire) {
		w.Reject()
		w.Repair()
	}
	for name, c := range map[string]struct {
		first []string
		fault func(*rpctest.Wire)
	}{
		"the owner's port refuses":       {nil, reject},
		"the same, after a read of rows": {[]string{"select * from t"}, reject},
		"its connections end":            {nil, (*rpctest.Wire).Strand},
		"they end after a read of rows":  {[]string{"select * from t"}, (*rpctest.Wire).Strand},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, nil)
			r.dial("a", "root@/d").must("create table wide (c" + strings.Join(strings.Split("0123456789", ""), " int, c") + " int)")
			onlooker := r.dial("b", "root@/")
			listed := r.dial("a", asDumpTool).must("use d", "start transaction with consistent snapshot").must(c.first...).start(`select repeat('x', 2000000), 'row',
				sleep(10 * (column_name = 'c9')) from information_schema.columns where table_schema = 'd' and table_name = 'wide'`)
			eventually(t, "the owner has come to the last row", func() bool {
				return onlooker.run("select count(*) from information_schema.processlist where info like 'select repeat%' and time >= 2") == "(1)"
			})
			c.fault(r.nodes["b"].inbound)
			if got := <-listed; strings.Count(got, "row") != 10 {
				t.Errorf("got %.100s", got)
			}
		})
	}
}

func TestADumpWhoseListingIsInterruptedIsDisconnected(t *testing.T) {
	dump := newRig(t, nil).dial("a", asDumpTool).must("use d")
	dump.expect("error 1193", "select @@only_some_servers_have_this")
	dump.must("set max_execution_time = 1").expect("error 3024", listing+" and not sleep(60)")
	dump.expect("disconnected", "select 1")
}
