package wire_test

import (
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/sql/wire"
)

func TestForwardedScriptsOfTemporaryTables(t *testing.T) {
	forEachScenario(t, func(script string) bool { return strings.Contains(script, "create temporary") }, runScript)
}

func TestTemporaryTablesEndWithTheSession(t *testing.T)          { endsWithTheSession(t) }
func TestForwardedTemporaryTablesEndWithTheSession(t *testing.T) { endsWithTheSession(t) }

func endsWithTheSession(t *testing.T) {
	const comResetConnection, create = "\x1f", "create temporary table d.x as select repeat('a', 4000000) as s"
	r := newRig(t, wire.Config{})
	c := r.dialRaw()
	c.mustRun(create)
	if used := r.engine.Stats().WorkBytes; used < 3e6 {
		t.Errorf("the table is charged %d bytes", used)
	}
	c.expectReply(0, comResetConnection)
	eventually(t, "its memory is free", func() bool { return r.engine.Stats().WorkBytes == 0 })
	c.mustRun(create)
}

func TestTemporaryTablesCommitNothing(t *testing.T) {
	r := newRig(t, wire.Config{})
	c := r.dial("root@/d").must("create table t as select 1 as v")
	logged := func() (records uint64) {
		for _, m := range r.node.All() {
			records += uint64(m.DB().Last().Seq)
		}
		return records
	}
	before := logged()
	c.must("create temporary table x (id int auto_increment primary key) select * from t", "alter table x add b longblob, add key (v)",
		"update x set b = repeat('a', 1000000)", "truncate x", "drop table x")
	c.must("update t set v = 2")
	if got := logged() - before; got != 1 {
		t.Errorf("%d records were logged, and not just the one of the ordinary table", got)
	}
}
