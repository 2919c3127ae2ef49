package wire_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/sql/wire"
)

// One account, which has three databases, keeps four slow reads of the past going in each.
func TestKnownBugATenantCanReadItsPastWhateverItsNeighboursDo(t *testing.T) {
	r := newRig(t, wire.Config{})
	root := r.dial("root@/d").must("create user hog identified by 'p'", "create user victim identified by 'p'", "grant all on d.* to victim")
	victim := r.dial("victim:p@/d").must("create table t (id int primary key)", "insert into t values (7)")
	moment := func(c *client) string { return strings.Trim(c.run("select last_commit_time()"), "()") }
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for i := range 3 {
		root.must(fmt.Sprint("create database h", i), fmt.Sprintf("grant all on h%d.* to hog", i))
		dsn := fmt.Sprint("hog:p@/h", i)
		writer := r.dial(dsn).must("create table t (id int primary key)")
		for n := range 4 {
			at := moment(writer.must(fmt.Sprintf("insert into t values (%d)", n)))
			go r.dial(dsn).ExecContext(ctx, "select sleep(100) from t as of '"+at+"'")
		}
	}
	time.Sleep(3 * time.Second)
	victim.expect("(7)", "select id from t as of '"+moment(victim)+"'")
	t.Log(victim.lastErr)
}
