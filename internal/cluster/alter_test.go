package cluster_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/server"
)

// tripwire is a bucket that, once armed, stops the first large write for as long as it is told.
type tripwire struct {
	objstore.Bucket
	armed *atomic.Pointer[func()]
}

func (w tripwire) Create(ctx context.Context, name string, data []byte) error {
	if len(data) > 2<<10 {
		if trip := w.armed.Swap(nil); trip != nil {
			(*trip)()
		}
	}
	return w.Bucket.Create(ctx, name, data)
}

// A large table is indexed or rewritten in many commits. The owner changes as the first batch of rows is stored.
func TestAnAlterAcrossAChangeOfOwnerIsWholeOrNothing(t *testing.T) {
	for _, way := range []string{"move", "failover"} {
		for kind, clauses := range map[string]string{"index": "add unique index by_v (v)", "rewrite": "modify v decimal(12), add unique index by_v (v)"} {
			t.Run(way+"/"+kind, func(t *testing.T) { testAlterAcross(t, way, "alter table t add column w int default 7, "+clauses) })
		}
	}
}

func testAlterAcross(t *testing.T, way, alter string) {
	const rows = 4096
	var armed atomic.Pointer[func()]
	r := newRig(t, func(cfg *server.Config) { cfg.Bucket = tripwire{cfg.Bucket, &armed} })
	c, admin, writer := r.dial("a", "root@/d"), r.dial("a", "root@/"), r.dial("c", "root@/d")
	for n := 1; n < rows; n *= 2 {
		c.must(fmt.Sprintf("insert into t select id + %d, v + %[1]d from t", n))
	}
	tripped := make(chan struct{})
	armed.Store(new(func() {
		if way == "failover" {
			r.store.SetOutage("b", simstore.OneWay) // the batch lands, unknown to its writer
		}
		close(tripped)
		time.Sleep(failureTimeout / 4)
	}))
	outcome := c.start(alter)
	<-tripped
	written := writer.start("update t set v = -1 where id = 2")
	if way == "move" {
		admin.must("call varve.move('d', 'c')")
	}

	answer, altered := <-outcome, func() bool { return strings.Contains(c.run("show create table t"), "by_v") }
	switch done := altered(); {
	case answer == "ok" && done, answer == "error 50002" && way == "failover", answer == "error 50001" && !done && way == "failover":
	default:
		t.Fatalf("the answer was %s, and the table is %s", answer, c.run("show create table t"))
	}
	t.Log(answer)
	if !altered() {
		c.expect("error 1054", "select w from t")
		c.must(alter)
	}
	if got := <-written; got != "ok" {
		writer.must("update t set v = -1 where id = 2")
	}
	if owner := r.owner("a", "d"); owner == "b" {
		t.Errorf("it is still on %s", owner)
	}
	want := fmt.Sprintf("(%d %d %d)", rows, rows*(rows+19)/2-12, 7*rows)
	c.expect(want, "select count(*), cast(sum(v) as signed), cast(sum(w) as signed) from t where id > 0")
	c.expect(want, "select count(*), cast(sum(v) as signed), cast(sum(w) as signed) from t force index (by_v) where v > -5")
	c.expect("error 1062", "insert into t (v) values (-1)")
	c.must("insert into t (v) values (11)") // which row 2 had when the first batch was made
}
