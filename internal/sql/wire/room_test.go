package wire_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/sql/sqltest"
	"github.com/varvedb/varve/internal/sql/wire"
)

// stuckUploads is a bucket in which no blob is created until a channel is closed.
type stuckUploads struct {
	objstore.Bucket
	until chan struct{}
}

func (b stuckUploads) Create(ctx context.Context, name string, data []byte) error {
	if strings.Contains(name, "blob") {
		select {
		case <-b.until:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return b.Bucket.Create(ctx, name, data)
}

// A client may use FOR UPDATE as a mutex. If another gets the row in the middle of its
// transaction it must be told, even though a replay would give the same replies.
func TestAClientIsToldThatItsLockWasGivenUp(t *testing.T) {
	for _, ending := range []string{"the upload ends", "KILL QUERY"} {
		t.Run(ending, func(t *testing.T) {
			t.Parallel()
			bucket := stuckUploads{simstore.NewMemory(), make(chan struct{})}
			limits := dbtest.NewEnv(t, bucket).EnvConfig
			limits.UploadBytes = 1
			r := &rig{t: t}
			r.engine, r.node = sqltest.NewEngineIn(t, db.NewEnv(limits))
			r.listen(wire.Config{Engine: r.engine})
			r.dial("root@/").must("create database d")
			other := r.dial("root@/d").must("create table t (id int primary key, image longblob)", "insert into t values (1, null)")
			holder := r.dial("root@/d").must("set varve_pipeline_hot_rows = on")
			id := strings.Trim(holder.run("select connection_id()"), "()")

			const lock = "select id from t where id = 1 for update"
			holder.must("begin", lock, "insert into t values (2, repeat('a', 100000))")
			reply := make(chan string, 1)
			go func() { reply <- holder.run("insert into t values (3, repeat('b', 100000))") }()
			other.must("begin", lock, "commit")
			if ending == "KILL QUERY" {
				other.must("kill query " + id)
				defer close(bucket.until)
			} else {
				close(bucket.until)
			}
			if got := <-reply; got != "error 1213" {
				t.Errorf("the statement during which the row was lost got %s", got)
			}
		})
	}
}

func TestAClientKeepsItsLockThroughAnUpload(t *testing.T) {
	t.Parallel()
	bucket := stuckUploads{simstore.NewMemory(), make(chan struct{})}
	r := &rig{t: t}
	r.engine, r.node = sqltest.NewEngineIn(t, dbtest.NewEnv(t, bucket))
	r.listen(wire.Config{Engine: r.engine})
	r.dial("root@/").must("create database d")
	other := r.dial("root@/d").must("create table t (id int primary key, image longblob)", "insert into t values (1, null)")
	holder := r.dial("root@/d")

	const lock = "select id from t where id = 1 for update"
	holder.must("begin", lock, "insert into t values (2, repeat('a', 100000))")
	reply := make(chan string, 1)
	go func() { reply <- holder.run("commit") }()
	other.must("set innodb_lock_wait_timeout = 2", "begin") // a lone waiter would get the row after 1 s
	if got := other.run(lock); got != "error 1205" {
		t.Errorf("another client asked for the row, and got %s", got)
	}
	close(bucket.until)
	if got := <-reply; strings.HasPrefix(got, "error") {
		t.Errorf("COMMIT got %s", got)
	}
}

// Only the node's cache keeps trees between statements, and these are too large for it.
func TestADatabaseDoesNotKeepItsTriggersParsed(t *testing.T) {
	r, c := withTable(t, wire.Config{})
	r.expectAccounted(t, 4<<20, func() {
		for n := range 3 {
			c.must(fmt.Sprintf("create trigger g%d before insert on t for each row set @a = 1 in (%s1)", n, strings.Repeat("1,", 40_000)))
		}
		c.must("delete from t where id = -1")
	})
}

func TestAShortageFreesTheTextOfTriggers(t *testing.T) {
	r, c := withTable(t, wire.Config{})
	for n := range 3 {
		c.must(fmt.Sprintf("create trigger g%d before insert on t for each row set @a = '%s'", n, strings.Repeat("a", 1<<20)))
	}
	c.must("delete from t where id = -1")
	before := liveBytes()
	r.engine.DropCaches()
	if freed := before - liveBytes(); freed < 9<<19 {
		t.Errorf("%d bytes were freed, of 3 MiB as stored and 3 MiB decoded", freed)
	}
	c.must("insert into t values (3, 30)").expect("(1048576)", "select length(@a)")
}

func TestAnImportsLargeChunkAsksForRoom(t *testing.T) {
	r, c := withTable(t, wire.Config{})
	columns := "id int"
	for n := range 15 {
		columns += fmt.Sprintf(", s%d varchar(4000) character set latin1 default '%s'", n, strings.Repeat("s", 4000))
	}
	c.must("create table wide ("+columns+")", "alter table wide start import 'x'", "set varve_import_chunk = 0")
	root := r.dial("root@/d")
	id, ended := strings.Trim(c.run("select connection_id()"), "()"), make(chan string, 1)
	go func() {
		ended <- c.run("insert into wide (id) values " + strings.Repeat("(1), ", 450) + "(sleep(600))")
	}()
	eventually(t, "the chunk is counted", func() bool { return r.engine.Stats().WorkBytes > 11<<20 })
	eventually(t, "it stops", func() bool {
		root.run("kill query " + id)
		return len(ended) > 0
	})
}

func TestAJobOnASmallTableIsCharged(t *testing.T) {
	r, root := withTable(t, wire.Config{})
	root.must("create table s (id int primary key, v int)", "insert into s "+thousand+"select a.i*10 + b.i, 0 from n a, n b where b.i <= 2")
	holder, c := r.dial("root@/d").must("begin", "select v from s limit 1 for update"), r.dial("root@/d")
	eventually(t, "no memory is taken", func() bool { return r.engine.Stats().WorkBytes == 0 })
	ended := make(chan string, 1)
	go func() { ended <- c.run("alter table s modify v decimal(10, 2)") }()
	eventually(t, "the job is counted", func() bool { return r.engine.Stats().WorkBytes > 8<<20 })
	holder.must("commit")
	if answer := <-ended; strings.HasPrefix(answer, "error") {
		t.Error(answer)
	}
}
