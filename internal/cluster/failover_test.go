package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/cluster"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/server"
)

func TestAnOwnerThatNobodyCanReach(t *testing.T) {
	r := newRig(t, nil)
	open := r.dial("a", "root@/d").must("begin", "insert into t values (2, 0)")
	committing := r.dial("a", "root@/d").must("begin", "insert into t values (3, 0)")
	writing, reading := r.dial("c", "root@/d").must("select * from t"), r.dial("c", "root@/d").must("select * from t")
	local, idle := r.dial("b", "root@/d"), r.dial("c", "root@/d").must("select * from t")

	r.nodes["b"].inbound.Cut()
	outcomes := map[string]<-chan string{
		"error 50001": open.start("insert into t values (4, 0)"),
		"error 50002": committing.start("commit"),
	}
	read := reading.start("select v from t where id = 1")
	if got := writing.run("insert into t values (5, 0)"); got != "error 50002" {
		t.Errorf("an autocommit write: %s", got)
	}
	for want, outcome := range outcomes {
		if got := <-outcome; got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	if got := <-read; got != "error 50001" {
		t.Errorf("a read that may have been running on the lost node: %s", got)
	}
	reading.expect("(10)", "select v from t where id = 1")
	idle.expect("(10)", "select v from t where id = 1") // it had sent nothing, so it notices nothing
	// Nothing was sent again, and the old owner's own clients follow the database.
	successor := r.owner("a", "d")
	for range 10 {
		local.must("update t set v = v + 1")
		writing.must("update t set v = v + 1")
	}
	r.nodes["b"].inbound.Repair() // which delivers the commits that were in doubt
	open.expect("error 50001", "select * from t")
	open.must("rollback").expect("(1 30)", "select * from t")
	if now := r.owner("a", "d"); now != successor || now == "b" {
		t.Errorf("it went to %s, and then to %s", successor, now)
	}
}

func TestOnlyTheOwnerIsReadyForADatabase(t *testing.T) {
	r := newRig(t, nil)
	ready := func(database string) (nodes string) {
		for _, name := range []string{"a", "b", "c"} {
			reply, err := http.Get("http://" + r.nodes[name].HTTPAddr.String() + "/readyz/" + database)
			if err != nil {
				t.Fatal(err)
			}
			reply.Body.Close()
			if reply.StatusCode == http.StatusOK {
				nodes += name
			}
		}
		return nodes
	}
	eventually(t, "b alone is ready", func() bool { return ready("d") == "b" })
	r.dial("a", "root@/d").must("call varve.move('d', 'c')", "select * from t")
	eventually(t, "c alone is ready", func() bool { return ready("D") == "c" })
	if nodes := ready("nothing"); nodes != "" {
		t.Errorf("%s are ready for a database that does not exist", nodes)
	}
}

func TestAnOwnerThatIsCutOffFromTheStore(t *testing.T) {
	r := newRig(t, nil)
	local, forwarded := r.dial("b", "root@/d"), r.dial("a", "root@/d")
	r.store.SetOutage("b", simstore.BlackHole)
	local.expect("error 50002", "update t set v = 0")
	local.must("update t set v = v + 1")
	forwarded.expect("(11)", "select v from t")
	forwarded.expect("error 1105", "call varve.move('d', 'b')")
}

// readOnly is a bucket that rejects every create while it is told to.
type readOnly struct {
	objstore.Bucket
	rejects *atomic.Bool
}

func (b readOnly) Create(ctx context.Context, name string, data []byte) error {
	if b.rejects.Load() {
		return objstore.ErrRejected
	}
	return b.Bucket.Create(ctx, name, data)
}

func TestAnOwnerThatCanReadTheStoreButNotWriteIsReplaced(t *testing.T) {
	var rejects atomic.Bool
	r := newRig(t, func(cfg *server.Config) {
		cfg.Cluster.FailureTimeout = time.Second
		if cfg.Cluster.Name == "b" {
			cfg.Bucket = readOnly{cfg.Bucket, &rejects}
		}
	})
	c := r.dial("a", "root@/d")
	rejects.Store(true)
	defer rejects.Store(false)
	eventually(t, "a commit succeeds", func() bool { return c.run("update t set v = v + 1") == "ok" })
}

// longFailureTimeout is for a test that nothing moves, which any heartbeat that a busy machine delays would fail.
// Its fault lasts as many of these as it would of the usual ones.
const longFailureTimeout = 3 * failureTimeout

func withLongFailureTimeout(cfg *server.Config) { cfg.Cluster.FailureTimeout = longFailureTimeout }

func TestNothingMovesInAnOutageOfTheWholeStore(t *testing.T) {
	r := newRig(t, withLongFailureTimeout)
	c := r.dial("a", "root@/d")
	r.store.SetFaults(simstore.Faults{Outage: simstore.Refuse})
	outcome := c.start("update t set v = 11")
	time.Sleep(2 * longFailureTimeout)
	r.store.SetFaults(simstore.Faults{})
	time.Sleep(longFailureTimeout) // the others try to take the database as the outage ends
	if got := <-outcome; got != "ok" || r.owner("a", "d") != "b" {
		t.Errorf("%s, on %s", got, r.owner("a", "d"))
	}
}

func TestAnOwnerThatIsCutOffFromEtcdKeepsItsDatabase(t *testing.T) {
	r := newRig(t, withLongFailureTimeout)
	admin, c := r.dial("a", "root@/"), r.dial("c", "root@/d").must("begin", "update t set v = 11")
	r.nodes["b"].toEtcd.Cut()
	eventually(t, "etcd has lost b", func() bool { return strings.Contains(admin.run("call varve.nodes()"), "no etcd") })
	time.Sleep(longFailureTimeout)
	admin.expect("(10)", "select v from d.t")
	r.nodes["b"].toEtcd.Repair()
	eventually(t, "b is back", func() bool { return strings.Contains(admin.run("call varve.nodes()"), "(b up ") })
	c.must("commit")
}

func TestFailoverNeedsNoEtcd(t *testing.T) {
	r := newRig(t, nil)
	c := r.dial("a", "root@/d")
	for _, m := range r.nodes {
		m.toEtcd.Cut()
	}
	r.nodes["b"].inbound.Cut()
	c.must("select * from t", "update t set v = 11")
	r.dial("c", "root@/d").expect("(11)", "select v from t")
}

func TestClosedDatabasesStillOpenAfterADrainThatEtcdMissed(t *testing.T) {
	r := newRig(t, nil)
	admin := r.dial("c", "root@/")
	// Every node is to place new databases on c.
	admin.must("call varve.move('mysql', 'c')", "call varve.drain('b')", "call varve.drain('a')")
	for name := range r.nodes {
		c := r.dial(name, "root@/")
		eventually(t, "each has seen the drains", func() bool { return strings.Count(c.run("call varve.nodes()"), " up ") == 1 })
	}
	for _, m := range r.nodes {
		m.toEtcd.Cut()
	}
	time.Sleep(4 * time.Second)        // the leases lapse
	admin.run("call varve.drain('c')") // which finds no successor, but leaves c draining
	for i := range 12 {                // by its own view, c would send most of these away
		admin.must(fmt.Sprint("create database e", i), fmt.Sprint("create table e", i, ".t (id int)"))
	}
}

func TestDrain(t *testing.T) {
	r := newRig(t, nil)
	admin := r.dial("a", "root@/d").must("call varve.move('mysql', 'b')", "call varve.drain('b')", "call varve.drain('')")
	for _, name := range []string{"e", "f", "g", "h"} {
		admin.must("create database "+name, "create table "+name+".t (id int)")
	}
	eventually(t, "all is on c", func() bool { return strings.Count(admin.run("call varve.owners()"), " c ") == 6 })
	admin.expect("error 1105", "call varve.move('d', 'b')")
	admin.expect("error 1105", "call varve.drain('c')")
	admin.expect("(10)", "select v from t")
	admin.must("call varve.undrain('b')", "call varve.move('d', 'b')")
	admin.expect("error 1210", "call varve.move('d', 'z')")
	admin.expect("error 1210", "call varve.move('z', 'b')")
}

func TestStoppingTheOwnerLeavesNothingInDoubt(t *testing.T) {
	r := newRig(t, nil)
	admin := r.dial("b", "root@/d")
	// It is still running when the database has moved and the node stops.
	slow := r.dial("a", "root@/d").start("insert into t (v) select v + sleep(1) from t")
	eventually(t, "it runs", func() bool {
		return admin.run("select count(*) from information_schema.processlist where info like 'insert%'") == "(1)"
	})
	r.nodes["b"].Close()
	if got := <-slow; got != "ok" {
		t.Errorf("got %s", got)
	}
	r.dial("c", "root@/d").expect("(2)", "select count(*) from t")
}

func TestANodeWithAnotherStoreDoesNotStart(t *testing.T) {
	r := newRig(t, nil)
	r.edit = func(cfg *server.Config) { cfg.Bucket = simstore.NewMemory() }
	if err := r.start("mistyped", "secret"); !errors.Is(err, cluster.ErrWrongStore) {
		t.Errorf("got %v", err)
	}
}

func TestANodeWithAnotherSecretDoesNotStart(t *testing.T) {
	r := newRig(t, nil)
	if err := r.start("z", "guess"); !errors.Is(err, rpc.ErrWrongSecret) {
		t.Errorf("got %v", err)
	}
}
