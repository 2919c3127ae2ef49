package cluster_test

import (
	"sync/atomic"
	"testing"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/value"
)

// begun counts the calls of HAS_BEGUN(), which show that a statement is running, and not just being planned.
var begun atomic.Int64

func init() {
	expr.Define(&expr.Function{Name: "has_begun", Result: expr.ReturnsText(1), Traits: expr.Varies, Eval: func(*expr.Arguments) value.Value {
		begun.Add(1)
		return value.Text("")
	}})
}

var writingFunction = []string{
	"create table log (x int)", "create function note() returns int begin insert into log values (1); return 1; end",
	"create view noted as select d.note() n", "create function logged() returns int return (select count(*) from log)",
}

func TestAQueryThatWritesThroughAFunctionIsInDoubtWhenItsOwnerIsLost(t *testing.T) {
	r := newRig(t, nil)
	const waits = "do has_begun(), sleep(600);"
	r.dial("b", "root@/d").must(
		"create function bump() returns int begin "+waits+" update t set v = v + 1; return 1; end", "create view bumps as select bump() n",
		"create function peek() returns int begin "+waits+" return (select v from t); end", "create view peeks as select peek() n")
	start := func(query string) <-chan string {
		c := r.dial("a", "root@/d").must("prepare s from 'select n from bumps'")
		before := begun.Load()
		outcome := c.start(query)
		eventually(t, query+" runs", func() bool { return begun.Load() > before })
		return outcome
	}
	inDoubt := []<-chan string{start("select bump()"), start("select n from bumps"), start("do bump()"), start("set @x = (select n from bumps)"), start("execute s")}
	read := start("select n from peeks")
	r.nodes["b"].inbound.Cut()
	for i, outcome := range inDoubt {
		if got := <-outcome; got != "error 50002" {
			t.Errorf("write %d: %s", i, got)
		}
	}
	if got := <-read; got != "error 50001" {
		t.Errorf("the read: %s", got)
	}
}

func TestAReplicaRunsOnlyTheFunctionsThatRead(t *testing.T) {
	r := newReplicaRig(t)
	admin := r.dial("b", "root@/d").must(writingFunction...)
	for node := range r.nodes {
		c := r.reader(node).must("select note()", "select n from noted")
		c.expect("(1)", "select n from noted where 1 = ?", 1)
		r.wantReplica("a function that reads", func() { c.expect("(3)", "select logged()") })
		r.beginOnReplica(c)
		c.expect("error 1792", "select n from noted")
		c.expect("(3)", "select logged()")
		c.must("commit")
		admin.must("delete from log")
	}
}

func TestABranchCallsItsOwnFunctions(t *testing.T) {
	r := newRig(t, nil)
	source := r.dial("a", "root@/d").must(writingFunction...).must("call varve.branch('d', 'copy')")
	r.dial("a", "root@/copy").must("select n from noted").expect("(1)", "select logged()")
	source.expect("(0)", "select logged()")
}
