package session_test

import (
	"strings"
	"testing"
	"time"
)

// writeUntil changes row 1 twice a second until a slow statement has its reply. The other transaction only reads that row.
func (l *slowLog) writeUntil(reply <-chan string) {
	writer := l.connect("use d", "set innodb_lock_wait_timeout = 1")
	for len(reply) == 0 {
		time.Sleep(time.Second / 2)
		if got := replyTo(writer, "update t set n = n + 1 where id = 1"); strings.Contains(got, "1205") {
			l.Errorf("the writer got %s", got)
		}
	}
}

func TestKnownBugAProceduresRetryMakesNoWriterTimeOut(t *testing.T) {
	// Shows as: the writer got error 1205
	withSlowLog(t, func(l *slowLog) {
		s := l.connect("use d", `create procedure p() begin declare x int; insert into child values (1, null); start transaction;
			select n into x from t where id = 1; set @ignored = sleep(2); insert into child values (x + 2, null); commit; end`)
		l.writeUntil(l.start(s, "call p()"))
	})
}

func TestKnownBugAHugeReplayMakesNoWriterTimeOut(t *testing.T) {
	// Shows as: the writer got error 1205
	withSlowLog(t, func(l *slowLog) {
		s := l.connect("use d", "create table digits (i int primary key)", "insert into digits values (0), (1), (2), (3), (4), (5), (6), (7), (8), (9)",
			"create table big (id int primary key)", "create table copy (id int primary key, n int)",
			"insert into big select a.i * 10000 + b.i * 1000 + c.i * 100 + d.i * 10 + e.i from digits a, digits b, digits c, digits d, digits e")
		l.writeUntil(l.start(s, "insert into copy select big.id, t.n + sleep(3 * (big.id = 0)) from t, big where t.id = 1"))
	})
}
