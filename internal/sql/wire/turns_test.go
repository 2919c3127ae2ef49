package wire_test

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/sql/wire"
	"github.com/varvedb/varve/internal/tenant/quota"
)

// runInTurns gives a saturated node's statements their turns until a query is answered, and counts them.
func runInTurns(r *rig, callNext func(), c *client, query string) (answer string, turns int) {
	answered := make(chan string, 1)
	go func() { answered <- c.run(query) }()
	for len(answered) == 0 {
		if r.engine.Shares().Stats().Waiting > 0 {
			callNext()
			turns++
		}
		time.Sleep(time.Millisecond)
	}
	return <-answered, turns
}

func withNumbers(t *testing.T) (*rig, *client) {
	r := newRig(t, wire.Config{})
	r.dial("root@/d").must("create table n (i int primary key)",
		"insert into n with recursive s (i) as (select 0 union all select i + 1 from s where i < 999) select i from s")
	return r, r.dial("root@/d")
}

func TestAStatementWaitsForATurnAgainAfterSleeping(t *testing.T) {
	r, c := withNumbers(t)
	callNext, relieve := quota.Saturate(r.engine.Shares())
	defer relieve()
	if answer, turns := runInTurns(r, callNext, c, "select sum(if(i = 0, sleep(0.15), 1)) from n"); answer != "(999)" || turns < 2 {
		t.Errorf("got %s in %d turns", answer, turns)
	}
}

func TestAClientThatStopsReadingHoldsUpNobody(t *testing.T) {
	r, c := withNumbers(t)
	slow := r.dialRaw()
	callNext, relieve := quota.Saturate(r.engine.Shares())
	defer relieve()
	slow.write(0, []byte("\x03select repeat('a', 10000) from n a, n b"))
	for r.engine.Shares().Stats().Waiting == 0 {
		time.Sleep(time.Millisecond)
	}
	for range 100 { // the other has turns too, until its socket is full
		if answer, _ := runInTurns(r, callNext, c, "select i from n where i = 1"); answer != "(1)" {
			t.Fatalf("got %s", answer)
		}
	}
}
