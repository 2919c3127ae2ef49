package wire_test

import (
	"regexp"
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

// A temporary table has no database under it. So this finds any statement that reaches for one.
func TestNoScriptPanicsOnTemporaryTables(t *testing.T) {
	forEachScenario(t, func(script string) bool { return !unsuitable.MatchString(script) }, func(t *testing.T, script string) {
		c := newRig(t, wire.Config{}).dial("root@/d").must("create temporary table t (id int primary key, v int)", "insert into t values (1, 10), (2, 20)")
		for _, line := range scriptLine.FindAllStringSubmatch(script, -1) {
			query, _, _ := strings.Cut(strings.Replace(line[2], "create table", "create temporary table", 1), " => ")
			if c.run(query) == "error 1815" {
				t.Errorf("%s: %v", query, c.lastErr)
			}
		}
	})
}

// unsuitable matches the scripts that wait, panic on purpose, or could change what all tests share.
var unsuitable = regexp.MustCompile(`(?i)global|persist|panics|sleep|=> (blocks|queues)`)
