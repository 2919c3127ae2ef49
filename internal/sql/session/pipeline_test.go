package session_test

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqltest"
)

func TestForwardedSessionsPipeline(t *testing.T) {
	front, _, _ := sqltest.NewForwardingEngine(t, simstore.NewMemory())
	connect := func() func(...string) *session.Result {
		s := front.NewSession(sql.Client{User: "root", Address: "localhost"}, session.Conn{})
		t.Cleanup(s.Close)
		return func(queries ...string) (result *session.Result) {
			for _, query := range queries {
				var err error
				if result, err = s.Query(query); err != nil {
					t.Fatalf("%s: %v", query, err)
				}
			}
			return result
		}
	}
	// One sets the variable before it is forwarded, and the other after.
	const on, lock = "set varve_pipeline_hot_rows = on, innodb_lock_wait_timeout = 5", "select n from t where id = 1 for update"
	leader, follower := connect(), connect()
	leader(on, "create database d", "use d", "create table t (id int primary key, n int)", "insert into t values (1, 0)")
	follower("use d", "select * from t", on)

	leader("begin", lock, "update t set n = 1 where id = 1")
	if got := follower("begin", lock).Wire.Rows[0][0].ToString(); got != "1" {
		t.Errorf("the follower saw %s", got)
	}
	leader("commit")
	follower("commit")
}
