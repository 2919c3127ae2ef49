package wire_test

import (
	"testing"

	"github.com/varvedb/varve/internal/sql/wire"
)

func TestAStepThatRunsAgainFindsItsVariablesAsTheyWere(t *testing.T) {
	r, a := withTable(t, wire.Config{})
	a.must("create table charges (amount int)", "set @total = 100",
		"create function charge() returns int modifies sql data begin declare price int; select v into price from t where id = 1; insert into charges values (price); do sleep(0.2); return price; end",
		"create procedure bill(inout total int) begin declare runs int default 0; select total + charge(), runs + 1 into total, runs; set @runs = runs; end")
	b, answer := r.dial("root@/d"), make(chan string, 1)
	go func() { answer <- a.run("call bill(@total)") }()
	for len(answer) == 0 {
		b.must("update t set v = v + 1 where id = 1")
	}
	if got := <-answer; got != "ok" {
		t.Fatal(got)
	}
	a.expect("(100 1)", "select @total - amount, @runs from charges")
}
