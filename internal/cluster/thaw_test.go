package cluster_test

import (
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/server"
)

func TestANodeCountsItsWitnesses(t *testing.T) {
	r := newRig(t, nil)
	counts := func(want string) func() bool {
		return func() bool {
			_, metrics := r.fetch("b", "/metrics")
			return strings.Contains(metrics, "\nvarve_witnesses "+want+"\n")
		}
	}
	eventually(t, "it has both peers", counts("2"))
	r.nodes["a"].inbound.Cut()
	r.nodes["c"].inbound.Cut()
	eventually(t, "it has none", counts("0"))
}

// A node may have been frozen while a statement waited. So neither that statement's commit, nor the next
// statement of its packet, nor one in an open transaction, can do with the answer that came before.
func TestWorkThatIsUnderWayNeedsAWitnessToGoOn(t *testing.T) {
	r := newRig(t, func(cfg *server.Config) { cfg.Options.Lease, cfg.Cluster.FailureTimeout = time.Minute, time.Minute })
	const dsn = "root@/d?multiStatements=true&varve_store_timeout=2"
	blocker := r.dial("b", dsn).must("insert into t values (2, 20)", "begin", "select * from t for update")
	open := r.dial("b", dsn).must("start transaction read only", "select * from t")
	write := r.dial("b", dsn).start("update t set v = 11 where id = 1")
	pipeline := r.dial("b", dsn).must("begin").start("select v into @v from t where id = 2 for update; select 1")
	eventually(t, "both wait", func() bool { return strings.Count(blocker.run("show processlist"), "where id") == 2 })
	r.nodes["a"].inbound.Cut()
	r.nodes["c"].inbound.Cut()
	r.store.SetOutage("b", simstore.BlackHole)
	defer r.nodes["a"].inbound.Repair()
	defer r.nodes["c"].inbound.Repair()
	defer r.store.SetOutage("b", simstore.NoOutage)
	blocker.must("rollback")
	if got := <-write; got != "error 50001" && got != "error 50004" {
		t.Errorf("the write gave %s", got)
	}
	if got := <-pipeline; !strings.HasPrefix(got, "error 5000") {
		t.Errorf("the pipeline gave %s", got)
	}
	open.expect("error 50004", "select * from t")
}
