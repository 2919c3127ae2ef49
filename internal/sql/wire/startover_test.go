package wire_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/wire"
)

// hooks has, by name, what HOOK(name) is to do the next time that a statement evaluates it.
var hooks sync.Map

func init() {
	expr.Define(&expr.Function{Name: "hook", Operands: "x", Result: expr.ReturnsText(1), Eval: func(a *expr.Arguments) value.Value {
		if hook, ok := hooks.LoadAndDelete(a.Text(0)); ok {
			hook.(func())()
		}
		return value.Text("0")
	}})
}

// closeAfterNextInsert closes the rig's database between the next write to the table items and its commit, as a move does, and then calls next.
func closeAfterNextInsert(r *rig, c *client, next func()) {
	c.must("create table items (id int auto_increment primary key, parent int) auto_increment = 500",
		"create trigger closes after insert on items for each row begin declare ignored int; set ignored = hook(concat('"+r.t.Name()+"', 0 * new.id)); end")
	hooks.Store(r.t.Name()+"0", func() {
		for _, id := range r.node.Held() {
			if id != base.SystemDatabase {
				r.node.Release(id)
				r.node.Released(context.Background(), id)
			}
		}
		next()
	})
}

func TestStatementThatStartsOverReadsTheSameLastInsertID(t *testing.T) {
	r, c := withTable(t, wire.Config{})
	closeAfterNextInsert(r, c, func() {})
	c.must("create table orders (id int auto_increment primary key)", "insert into orders values ()", "set @n = 0",
		"insert into items (parent) values (last_insert_id() + (@n := @n + 10))")
	c.expect("(11 10)", "select parent, @n from items")
	if _, waiting := hooks.Load(t.Name() + "0"); waiting {
		t.Error("the database was not closed")
	}
}

// The first run's number is given out again when the database opens, so a replay must use the second run's.
func TestStatementThatStartsOverForgetsItsNumbers(t *testing.T) {
	r, c := withTable(t, wire.Config{})
	other := r.dial("root@/d")
	closeAfterNextInsert(r, c, func() { other.expect("ok", "insert into items (parent) values (2)") })
	c.must("begin", "insert into items (parent) select id from t where id = 1 and v >= 0")
	other.must("update t set v = 11 where id = 1")
	c.must("commit")
	c.expect("(500 2) (501 1)", "select * from items")
}

func TestStatementThatIsNotCommittedLeavesItsSessionAlone(t *testing.T) {
	r, c := withTable(t, wire.Config{})
	closeAfterNextInsert(r, c, func() {})
	c.must("set @n = last_insert_id(7)", "begin", "update t set v = 0")
	c.expect("error 50001", "insert into items (parent) values (@n := @n + 1)")
	c.expect("(7 7)", "select @n, last_insert_id()")
}

func TestSetThatHasTakenEffectIsNotInterrupted(t *testing.T) {
	r, c := withTable(t, wire.Config{})
	killer, id := r.dial("root@/d"), strings.Trim(c.run("select connection_id()"), "()")
	hooks.Store(t.Name()+"0", func() { killer.expect("ok", "kill query "+id) })
	got := c.run("set autocommit = hook(concat('" + t.Name() + "', 0 * connection_id())) + 0 > 0")
	c.expect(map[string]string{"ok": "(0)", "error 1317": "(1)"}[got], "select @@autocommit")
}

func TestRunningProcedureKeepsItsDatabaseBusy(t *testing.T) {
	r, c := withTable(t, wire.Config{})
	var open atomic.Uint64
	hooks.Store(t.Name(), func() {
		for id, m := range r.node.All() {
			if id != base.SystemDatabase {
				stats := m.Stats()
				open.Add(stats.Begun - stats.Ended)
			}
		}
	})
	c.must("create procedure p(name text) begin insert into t values (3, 30); set name = hook(name); end", "call p('"+t.Name()+"')")
	if open.Load() == 0 {
		t.Error("between the procedure's statements, the database could have been closed as idle")
	}
}

func TestReplayedTransactionIsToldWhenADeadlockTakesItsLock(t *testing.T) {
	r, other := withTable(t, wire.Config{})
	other.must("create table mutex (id int primary key)", "insert into mutex values (1)")
	b := &actor{client: r.dial("root@/d").must("begin", "update t set v = v + 1 where id = 2"), blocked: make(chan string, 1)} // the older, so it wins
	a := r.dial("root@/d").must("begin", "select id from t where id = 1 and v >= 0", "select id from mutex where id = 1 for update")
	other.must("update t set v = v + 1 where id = 1")
	a.must("update t set v = v + 1 where id = 1") // a harmless replay

	b.step(r, other, "select id from mutex where id = 1 for update", "queues")
	wentOn := make(chan string, 1)
	go func() { wentOn <- a.run("update t set v = v + 1 where id = 2") }()
	gotB := b.step(r, other, "...", "")
	b.must("commit")
	if gotA := <-wentOn; gotA != "error 1213" || gotB != "(1)" {
		t.Errorf("the holder of the mutex got %s, and the session that waited for it got %s", gotA, gotB)
	}
}

// The procedure's only commit is appended, but never becomes durable.
func TestCallThatIsNotCommittedLeavesItsSessionAlone(t *testing.T) {
	r, c := withTable(t, wire.Config{})
	c.must("set @n = last_insert_id(7)", `create procedure p() begin
		update t set v = last_insert_id(v + 1) + hook('`+t.Name()+`') where id = 1;
		set @n = @n + 1;
	end`)
	reached, replaced := make(chan struct{}), make(chan struct{})
	hooks.Store(t.Name(), func() {
		close(reached)
		<-replaced
	})
	var caller sync.WaitGroup
	caller.Go(func() { c.expect("error 50003", "call p()") })
	<-reached
	startOn(t, r.store, "second", wire.Config{}).dial("root@/d").must("update t set v = 21 where id = 2")
	close(replaced)
	caller.Wait()
	c.expect("(7 7 10)", "select @n, last_insert_id(), v from t where id = 1")
}
