package wire_test

import (
	"context"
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
			holder := r.dial("root@/d")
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

func TestAClientMayKeepItsLockThroughAnUpload(t *testing.T) {
	t.Parallel()
	bucket := stuckUploads{simstore.NewMemory(), make(chan struct{})}
	r := &rig{t: t}
	r.engine, r.node = sqltest.NewEngineIn(t, dbtest.NewEnv(t, bucket))
	r.listen(wire.Config{Engine: r.engine})
	r.dial("root@/").must("create database d")
	other := r.dial("root@/d").must("create table t (id int primary key, image longblob)", "insert into t values (1, null)")
	holder := r.dial("root@/d").must("set varve_keep_locks_during_uploads = 1")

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
