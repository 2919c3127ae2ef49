package wire_test

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/sql/wire"
)

// The second ALTER of a migration waits for an idle transaction for as long as that stays open.
func TestKnownBugAlterWaitsWithNoTimeout(t *testing.T) {
	r := newRig(t, wire.Config{})
	app, migration := r.dial("root@/d"), r.dial("root@/d")
	app.must("create table big (id int primary key, v int, w int)",
		"insert into big with recursive n (i) as (select 1 union all select i + 1 from n where i < 900) select i, i, i from n",
		"insert into big select id + 1000, v, w from big",
		"begin", "update big set v = v + 1 where id = 1")
	migration.must("set lock_wait_timeout = 1, innodb_lock_wait_timeout = 1", "alter table big add index (v)")
	app.must("update big set v = v + 1 where id = 2") // replayed, and then idle

	done := make(chan string, 1)
	go func() { done <- migration.run("alter table big add index (w)") }()
	select {
	case got := <-done:
		if got != "ok" && got != "error 1205" {
			t.Errorf("the ALTER gave %s", got)
		}
	case <-time.After(20 * time.Second):
		app.must("rollback")
		t.Errorf("with both timeouts at 1 s the ALTER still waited after 20 s, and gave %s once the transaction ended", <-done)
	}
}
