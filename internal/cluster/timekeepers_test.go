package cluster_test

import (
	"context"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/objstore"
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

func TestAPeerInTheSameZoneIsAskedOnlyIfItIsOnAnotherHost(t *testing.T) {
	for hostOfA, want := range map[string]string{"": "1", "b's": "1", "another": "2"} {
		t.Run(hostOfA, func(t *testing.T) {
			r := newRig(t, func(cfg *server.Config) {
				places := map[string][2]string{"a": {"east", hostOfA}, "b": {"east", "b's"}, "c": {"west", ""}}
				cfg.Cluster.Zone, cfg.Cluster.PhysicalHost = places[cfg.Cluster.Name][0], places[cfg.Cluster.Name][1]
			})
			time.Sleep(failureTimeout / 2) // in which it would have taken both
			eventually(t, "b has "+want, func() bool {
				_, metrics := r.fetch("b", "/metrics")
				return strings.Contains(metrics, "\nvarve_witnesses "+want+"\n")
			})
		})
	}
}

// timeless is a bucket that can stop answering the question of the time, and nothing else.
type timeless struct {
	objstore.Bucket
	silent *atomic.Bool
}

func (b timeless) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	for strings.HasSuffix(name, "/clock") && b.silent.Load() {
		if err := clock.Sleep(ctx, 10*time.Millisecond); err != nil {
			return nil, err
		}
	}
	return b.Bucket.Get(ctx, name, r)
}

// newWitnessRig is newRig for a test that keeps every witness from b, while b's log still reaches the store.
func newWitnessRig(t *testing.T, edit func(*server.Config)) (_ *rig, silence func(bool)) {
	silent := new(atomic.Bool)
	r := newRig(t, func(cfg *server.Config) {
		cfg.Options.Lease, cfg.Cluster.FailureTimeout = time.Minute, time.Minute
		if cfg.Cluster.Name == "b" {
			cfg.Bucket = timeless{cfg.Bucket, silent}
		}
		edit(cfg)
	})
	time.Sleep(time.Second)                                  // so that b has read its witnesses
	r.dial("b", "root@/").must("create database afterwards") // before it reads the names again
	silence = func(on bool) {
		silent.Store(on)
		for _, peer := range []string{"a", "c"} {
			if on {
				r.nodes[peer].inbound.Cut()
			} else {
				r.nodes[peer].inbound.Repair()
			}
		}
	}
	t.Cleanup(func() { silence(false) })
	return r, silence
}

const impatientDSN = "root@/d?multiStatements=true&varve_store_timeout=2"

// A node may have been frozen while a statement waited. So neither that statement's commit, nor the next
// statement of its packet, nor one in an open transaction, can do with the answer that came before.
func TestWorkThatIsUnderWayNeedsAWitnessToGoOn(t *testing.T) {
	r, silence := newWitnessRig(t, func(*server.Config) {})
	blocker := r.dial("b", impatientDSN).must("insert into t values (2, 20)", "begin", "select * from t for update")
	open := r.dial("b", impatientDSN).must("start transaction read only", "select * from t")
	write := r.dial("b", impatientDSN).start("update t set v = 11 where id = 1")
	pipeline := r.dial("b", impatientDSN).must("begin").start("select v into @v from t where id = 2 for update; select 1")
	eventually(t, "both wait", func() bool { return strings.Count(blocker.run("show processlist"), "where id") == 2 })
	silence(true)
	blocker.must("rollback")
	if got := <-write; got != "error 50002" { // it has been appended, and the store would take it
		t.Errorf("the write gave %s", got)
	}
	if got := <-pipeline; !strings.HasPrefix(got, "error 5000") {
		t.Errorf("the pipeline gave %s", got)
	}
	open.expect("error 50004", "select * from t")
	silence(false)
	r.dial("b", "root@/d").expect("(11)", "select v from t where id = 1 for update")
}

// The write does not wait for a witness, so it first runs with a clock that is a freeze behind.
func TestAWriteThatWentAheadOfAThawIsNotCommitted(t *testing.T) {
	machine := clock.NewFaulty(clock.System{})
	r, silence := newWitnessRig(t, func(cfg *server.Config) {
		if cfg.Cluster.Name == "b" {
			cfg.Clock, cfg.Options.Lease = machine, time.Second // which the reopening waits out
		}
	})
	open := r.dial("b", "root@/d").must("begin", "select * from t")
	silence(true)
	frozen := time.Now()
	machine.Set(0, -1)
	time.Sleep(3 * time.Second)
	machine.Set(-time.Since(frozen), 0)
	commit := open.must("insert into t values (2, 20)").start("commit")
	r.nodes["a"].inbound.Repair()
	r.nodes["c"].inbound.Repair()
	if got := <-commit; got != "error 50001" {
		t.Errorf("the commit gave %s", got)
	}
	silence(false)
	r.dial("b", "root@/d").expect("(1 10)", "select * from t")
}

func TestOnlyThePlainOKOfAWriteNeedsNoWitness(t *testing.T) {
	r, silence := newWitnessRig(t, func(*server.Config) {})
	root := r.dial("b", "root@/d").must("create table noted (id int)", "create trigger notes before insert on noted for each row set @n = 1")
	// Each has a row of its own, whose ID stands for the question mark.
	plain := []string{"insert into t values (100 + ?, 0)", "update t set v = v + 1 where id = ?", "delete from t where id = ?"}
	others := []string{
		"select v from t where id = ?", "update t set v = 1 where id = 100 + ?", "update t set v = 1 where id between ? and ? + 0.5",
		"update t set v = (select count(*) from noted) + 1 where id = ?", "update t set v = last_insert_id(v + 1) where id = ?",
		"insert into t values (?, 0)", "insert ignore into t values (?, 0), (100 + ?, 0)", "insert into t select 100 + id, v from t where id = ?",
		"insert into noted values (?)", "delete from t where id = ? returning v", "insert into absent values (?)",
		"update t set v = get_lock('?', 0) where id = ?",
		"update t set v = 1 where id = ?; rollback",
	}
	begun := map[string]*client{}
	begin := func(statement string, setup ...string) string {
		id := strconv.Itoa(10 + len(begun))
		root.must("insert into t values (" + id + ", 0)")
		statement = strings.ReplaceAll(statement, "?", id)
		begun[statement] = r.dial("b", impatientDSN).must(setup...).must("begin", "select v from t where id = "+id)
		return statement
	}
	for _, list := range [][]string{plain, others} {
		for i := range list {
			list[i] = begin(list[i])
		}
	}
	others = append(others, begin("delete from t where id = ?", "set transaction isolation level read committed"), begin("delete from t where id = ?", "do get_lock('a', 10)"))
	fresh := r.dial("b", impatientDSN)

	silence(true)
	fresh.must("begin")
	for _, statement := range plain {
		begun[statement].must(statement)
	}
	waiting := map[string]<-chan string{"a first statement": fresh.start("insert into t values (99, 0)")}
	for _, statement := range others {
		waiting[statement] = begun[statement].start(statement)
	}
	for statement, reply := range waiting {
		if got := <-reply; !strings.HasPrefix(got, "error 5000") {
			t.Errorf("%s gave %s", statement, got)
		}
	}
	silence(false)
	for _, statement := range plain {
		begun[statement].must("set varve_store_timeout = 60", "commit")
	}
}

// While the forwarder's clock stands still, each of its requests seems to come just after the last question.
func TestAForwarderInAnotherZoneStandsInForTheWitness(t *testing.T) {
	for zoneOfC, want := range map[string]string{"west": "(10)", "east": "error 50004"} {
		t.Run(zoneOfC, func(t *testing.T) {
			forwarder := clock.NewFaulty(clock.System{})
			r, silence := newWitnessRig(t, func(cfg *server.Config) {
				cfg.Cluster.Zone, cfg.Cluster.PhysicalHost = "east", cfg.Cluster.Name
				if cfg.Cluster.Name == "c" {
					cfg.Cluster.Zone, cfg.Cluster.PhysicalHost, cfg.Clock = zoneOfC, "", forwarder
				}
			})
			const read = "select v from t"
			c := r.dial("c", impatientDSN).must("update t set v = 11", "update t set v = 10")
			time.Sleep(100 * time.Millisecond)
			forwarder.Set(0, -1)
			c.must(read, read)
			silence(true)
			c.expect(want, read)
			forwarder.Set(0, 0)
			time.Sleep(100 * time.Millisecond)
			c.expect("error 50004", read)
		})
	}
}
