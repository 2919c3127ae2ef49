package wire_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/sql/wire"
)

// Sellers go on until the server has predicted many of their writes. Now and then one breaks the trend.
func TestPredictedWritesLoseNoUpdate(t *testing.T) {
	t.Parallel()
	r := newRig(t, wire.Config{})
	admin := r.dial("root@/d").must(
		"create table photos (id int primary key, title text, sold int, stock bigint)", "insert into photos values (1, 'Heron', 0, 0)",
		"create table orders (edition int primary key)")
	enough := func() (enough bool) {
		for _, m := range r.node.All() {
			enough = enough || m.Stats().Predictions >= 200
		}
		return enough
	}
	var sellers sync.WaitGroup
	var turns, copies atomic.Int64
	deadline := time.Now().Add(waitLimit)
	for range 8 {
		c := r.dial("root@/d").must("set varve_pipeline_hot_rows = on")
		sellers.Go(func() {
			for !enough() && time.Now().Before(deadline) {
				wanted := 1
				if turns.Add(1)%100 == 0 {
					wanted = 3
				}
				if sell(c, wanted) {
					copies.Add(int64(wanted))
				}
			}
		})
	}
	sellers.Wait()
	if !enough() {
		t.Error("too few writes were predicted")
	}
	got := admin.run("select sold, -stock, (select max(edition) from orders) from photos")
	if want := admin.run(fmt.Sprintf("select %d, %[1]d, %[1]d", copies.Load())); got != want {
		t.Errorf("the books say %s, want %s", got, want)
	}
}

// sell reports whether the sale committed. The only error that it may get is 1213.
func sell(c *client, copies int) bool {
	run := func(statement string) (reply string, ok bool) {
		reply = c.run(statement)
		if strings.HasPrefix(reply, "error") && reply != "error 1213" {
			c.t.Errorf("%s: %s", statement, reply)
		}
		return reply, !strings.HasPrefix(reply, "error")
	}
	if _, ok := run("begin"); !ok {
		return false
	}
	reply, ok := run("select sold from photos where id = 1 for update")
	edition := fmt.Sprint(strings.Trim(reply, "()"), " + ", copies)
	time.Sleep(time.Millisecond) // so that a queue forms
	for _, statement := range []string{
		fmt.Sprintf("update photos set sold = %s, stock = stock - %d where id = 1", edition, copies), "insert into orders values (" + edition + ")", "commit",
	} {
		if ok {
			_, ok = run(statement)
		}
	}
	return ok
}

// GET_LOCK keeps the slow client from being replayed, so it is no failed replay that spares its second try.
func TestASlowLeaderIsEvictedOnlyOnce(t *testing.T) {
	t.Parallel()
	const followers, waiters = 15, 4
	var script strings.Builder
	say := func(format string, args ...any) { fmt.Fprintf(&script, format+"\n", args...) }
	crowd := func(row int) {
		for i := range 1 + followers + waiters {
			name := fmt.Sprint("s", row, "_", i)
			if i == 0 {
				name = "slow"
			}
			say("%s: set varve_pipeline_hot_rows = on\n%[1]s: begin", name)
			if i == 0 {
				say("slow: select get_lock('x', 0)")
			}
			if i > followers {
				say("%s: select id from t where id = %d for update => blocks", name, row)
			} else {
				say("%s: select id from t where id = %d for update\n%[1]s: update t set v = v + 1 where id = %[2]d", name, row)
			}
		}
	}
	crowd(1)
	say("s1_%d: ... => (1)\nslow: commit => error 1213", followers+1)
	crowd(2)
	say("other: select sleep(0.5)\nslow: commit")
	for i := waiters; i > 0; i-- { // or the test would end only when their waits time out
		say("other: kill {s1_%d}\nother: kill {s2_%[1]d}", followers+i)
	}
	runScript(t, script.String())
}
