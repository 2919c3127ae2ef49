package wire_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/simstore"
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

func TestNothingThatMayBeWrongIsReadAfterAnUnknownOutcome(t *testing.T) {
	const write, copied = "insert into t values (last_insert_id(3), @n := 30)", "insert into x select id from t"
	for name, c := range map[string]struct {
		statements []string
		rows       string
	}{
		"a CALL":                 {[]string{"call p()"}, "error 1137"},
		"a COMMIT":               {[]string{"begin", "insert into t values (3, 30)", copied, "commit"}, "error 1137"},
		"a write that spares it": {[]string{write}, "(7)"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, a := withTable(t, wire.Config{})
			a.must("create procedure p() begin start transaction; "+write+"; "+copied+"; prepare s from 'select 30'; commit; end",
				"create temporary table x select 7 as id")
			last := len(c.statements) - 1
			a.must("set varve_store_timeout = 1").must(c.statements[:last]...)
			r.store.SetOutage("first", simstore.OneWay)
			a.expect("error 50002", c.statements[last])
			r.store.SetOutage("first", simstore.NoOutage)
			a.must("set varve_store_timeout = 30", "rollback")
			a.expect("(NULL 0)", "select @n, last_insert_id()")
			a.expect("error 1243", "execute s")
			a.expect(c.rows, "select * from x")
			a.must("drop temporary table x", "create temporary table x (id int)").expect("empty", "select * from x")
		})
	}
}

func TestForwardedReadsAfterAnUnknownOutcome(t *testing.T) {
	TestNothingThatMayBeWrongIsReadAfterAnUnknownOutcome(t)
}

func TestATransactionSentAheadLeavesItsTemporaryTablesInDoubt(t *testing.T) {
	for _, change := range []string{"delete from x", "select remake()"} {
		r, a := withTable(t, wire.Config{})
		a.must("create function remake() returns int modifies sql data begin drop temporary table x; create temporary table x (id int); return 1; end")
		c := r.dialRaw()
		c.mustRun("create temporary table x select 7 as id")
		c.mustRun("set varve_store_timeout = 1")
		r.store.SetOutage("first", simstore.OneWay)
		c.expectAhead("ok 50002 50002 50002", "begin", "insert into t select id, 0 from x", change, "commit")
		r.store.SetOutage("first", simstore.NoOutage)
		c.expectAhead("ok ok 1137", "set varve_store_timeout = 30", "rollback", "select * from x")
	}
}

func TestForwardedTransactionSentAheadLeavesItsTemporaryTablesInDoubt(t *testing.T) {
	TestATransactionSentAheadLeavesItsTemporaryTablesInDoubt(t)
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
