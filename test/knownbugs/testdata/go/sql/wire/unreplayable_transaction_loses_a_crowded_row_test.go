package wire_test

import (
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/sql/wire"
)

// On a crowded row an UPDATE skips the queue and counts on a replay, even in a transaction that cannot be replayed.
// In MySQL each of these waits for its turn, and commits at the first try.
func TestKnownBugATransactionThatCannotBeReplayedStarves(t *testing.T) {
	r := newRig(t, wire.Config{})
	victim := r.dial("root@/d").must("create table stock (id int primary key, n int)", "insert into stock values (1, 0)",
		"create table loaded (a int)", "create table steps (a int)", "set varve_shed_hot_rows = 0",
		`create procedure batch() begin declare i, x int default 0; while i < 5 do
			start transaction; update stock set n = n + 1 where id = 1; set x = sleep(0.02); insert into steps values (i); commit;
			set i = i + 1; end while; end`)
	mysql.RegisterReaderHandler("t29", func() io.Reader { return strings.NewReader("1\n") })

	var stop atomic.Bool
	var crowd sync.WaitGroup
	defer crowd.Wait()
	defer stop.Store(true)
	for range 24 {
		c := r.dial("root@/d").must("set varve_shed_hot_rows = 0")
		crowd.Go(func() {
			for !stop.Load() {
				c.run("begin")
				c.run("update stock set n = n + 1 where id = 1")
				time.Sleep(5 * time.Millisecond)
				c.run("commit")
			}
		})
	}
	time.Sleep(time.Second)

	const tries = 30
	for name, statements := range map[string][]string{
		"after GET_LOCK":  {"begin", "select get_lock('a', 0), release_lock('a')", "update stock set n = n + 1 where id = 1", "select sleep(0.02)", "commit"},
		"after LOAD DATA": {"begin", "load data local infile 'Reader::t29' into table loaded", "update stock set n = n + 1 where id = 1", "select sleep(0.02)", "commit"},
		"in a procedure":  {"call batch()"},
	} {
		failed, last := 0, ""
		for range tries {
			for _, statement := range statements {
				if got := victim.run(statement); strings.HasPrefix(got, "error") {
					failed, last = failed+1, got
					break
				}
			}
		}
		if failed > tries/3 {
			t.Errorf("%s: %d of %d tries failed, the last with %s", name, failed, tries, last)
		}
	}
}
