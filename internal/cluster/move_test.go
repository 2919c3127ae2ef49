package cluster_test

import (
	"strings"
	"sync"
	"testing"
)

func TestConcurrentMovesOfOneDatabaseAllSucceed(t *testing.T) {
	r := newRig(t, nil)
	admin := r.dial("a", "root@/d")
	movers := map[string]*client{"a": r.dial("a", "root@/"), "c": r.dial("c", "root@/")}
	for range 3 {
		var moves sync.WaitGroup
		for node, mover := range movers {
			moves.Go(func() { mover.expect("ok", "call varve.move('d', '"+node+"')") })
		}
		moves.Wait()
		admin.must("update t set v = v + 1", "call varve.move('d', 'b')")
	}
	admin.expect("(13)", "select v from t")
}

func TestKillQueryStopsAMoveThatWaitsForAStatement(t *testing.T) {
	r := newRig(t, nil)
	admin := r.dial("a", "root@/d").must("create table log (n int primary key)",
		"create procedure two() begin insert into log values (1); update t set v = v + 1; end")
	holder := r.dial("a", "root@/d").must("begin", "select * from t for update")
	called := r.dial("a", "root@/d").start("call two()")
	eventually(t, "it has committed", func() bool { return admin.run("select n from log") == "(1)" })
	mover, killer := r.dial("a", "root@/"), r.dial("a", "root@/")
	id := strings.Trim(mover.run("select connection_id()"), "()")
	moved := mover.start("call varve.move('d', 'c')")
	eventually(t, "the move is running", func() bool { return strings.Contains(killer.run("show processlist"), "varve.move") })
	killer.must("kill query " + id)
	if got := <-moved; got != "error 1317" {
		t.Errorf("the move got %s", got)
	}
	holder.must("rollback")
	if got := <-called; got != "ok" {
		t.Errorf("the CALL got %s", got)
	}
}

func TestAMoveOrADrainWaitsForANodeThatIsBrieflySilent(t *testing.T) {
	r := newRig(t, nil)
	admin, onlooker := r.dial("a", "root@/"), r.dial("a", "root@/")
	for _, call := range [][2]string{{"call varve.move('d', 'c')", "ok"}, {"call varve.drain('c')", "(c)"}} {
		r.nodes["c"].inbound.Cut()
		answered := admin.start(call[0])
		eventually(t, "its silence is noticed", func() bool { return strings.Contains(onlooker.run("call varve.nodes()"), " down ") })
		r.nodes["c"].inbound.Repair()
		if got := <-answered; got != call[1] {
			t.Errorf("%s got %s", call[0], got)
		}
	}
}
