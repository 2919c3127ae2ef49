package session_test

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/varvedb/varve/internal/txn/hotrows"
)

func TestOnlyLockedReadsAreProvisionalAtADatabasesLevel(t *testing.T) {
	const (
		count, add = "update t set n = n + 1 where id = 1", "insert into t values (9, 0, 0, 9)"
		read       = "select n from t where id = 1"
		lock       = read + " for update"
		copied     = lock + ";insert into capped values (2, 1)"

		always, never, unlessPipelined = "locked pipelined", "", "locked"
	)
	for _, c := range []struct{ pending, before, query, reply, waitsAt string }{
		{count, "", lock, "[[1]]", never},
		{count, "", "select n from t where tag = 1 for update", "[[1]]", never},
		{count, "", "select max(n) from t for update", "[[1]]", never},
		{count, "", "update t set n = 2 where id = 1 and n = 1", "ok 1", never},
		{"update stock set n = 1", "", "select n from stock where code = 1 for update", "[[1]]", never},
		{"update stock set n = 1", "", "update stock set n = n - 1 where id = 1", "ok 1", never},
		{count, lock + ";" + count, "insert into child values (1, 1)", "ok 1", never},
		{count, lock + ";" + add, "insert into child values (1, 9)", "ok 1", never},
		{count, lock + ";" + count, "select price from t where id = 1", "[[5]]", never},
		{count, count + ";" + add, "select n from t where id = 9", "[[0]]", never},

		{count, "", read, "[[1]]", always},
		{count, "", "select max(n) from t", "[[1]]", always},
		{count, "", read + " for share", "[[1]]", always},
		{count, "select n from t where id = 2 for update", read, "[[1]]", always},
		{count, "", "update capped set n = (" + read + ")", "ok 1", always},
		{count, "set varve_durable_reads = 1", lock, "[[1]]", always},
		{count, "set varve_pipeline_hot_rows = off", lock, "[[1]]", always},
		{count, copied + ";set varve_durable_reads = 1", "select n from capped where id = 2", "[[1]]", always},
		{count, "rollback", lock, "[[1]]", always},
		{count, "start transaction read only", read, "[[1]]", always},
		{count, lock, "commit", "ok 0", always},
		{count, lock, "rollback", "ok 0", always},
		{count, copied, "insert into capped values (2, 1)", "error 1062", always},
		{count, "select n into @n from t where id = 1 for update", "select exp(@n * 1000)", "error 1690", always},
		{count, "select n into @n from t where id = 1 for update", "signal sqlstate '45000' set message_text = @n", "error 1644", always},
		{add, "", add, "error 1062", always},
		{add, "", "insert ignore into t values (9, 0, 0, 9)", "ok 0", always},

		{count, lock, read, "[[1]]", unlessPipelined},
		{count, count, read, "[[2]]", unlessPipelined},
		{count, copied, "select n from capped where id = 2", "[[1]]", unlessPipelined},
		{count, copied, "select max(n) from capped", "[[1]]", unlessPipelined},
		{count, copied, "call peek()", "[[1]]", unlessPipelined},
	} {
		for _, level := range []hotrows.Level{hotrows.Locked, hotrows.Pipelined} {
			runWithSlowLog(t, string(level)+"/"+c.query, func(l *slowLog) {
				l.engine.SetHotRows(level)
				reader := l.connect("use d", "create procedure peek() select n from capped where id = 2", "begin")
				committed := l.start(l.connect("use d"), c.pending)
				l.must(reader, strings.FieldsFunc(c.before, func(r rune) bool { return r == ';' })...)
				if len(committed) > 0 {
					l.Fatalf("%q has waited", c.before)
				}
				reply := replyTo(reader, c.query)
				synctest.Wait()
				if waited := len(committed) > 0; reply != c.reply || waited != strings.Contains(c.waitsAt, string(level)) {
					l.Errorf("after %q and %q: got %s, want %s; waited: %v", c.pending, c.before, reply, c.reply, waited)
				}
				<-committed
			})
		}
	}
}

// A plain read of a row that is usually written next queues for it, and in a pipelined session it would follow the row's holder.
func TestAPlainReadFollowsNoLeaderAtADatabasesLevel(t *testing.T) {
	withSlowLog(t, func(l *slowLog) {
		const read, count = "select n from t where id = 1", "update t set n = n + 1 where id = 1"
		l.engine.SetHotRows(hotrows.Pipelined)
		leader := l.connect("use d")
		for range 10 {
			l.must(leader, "begin", read, count, "commit")
		}
		l.must(leader, "begin", read+" for update", count)
		if reply := replyTo(l.connect("use d", "begin"), read); reply != "[[10]]" {
			l.Errorf("got %s", reply)
		}
	})
}
