package server_test

import (
	"database/sql"
	"fmt"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/simstore"
)

// Only the operator has asked for pipelining. The first transaction adds 1 to two rows, and never commits.
func TestKnownBugPipeliningShowsNoUncommittedWrite(t *testing.T) {
	// Shows as: the second transaction read 1 and 0
	cfg := config(simstore.NewMemory(), "127.0.0.1:0", "")
	cfg.PipelineHotRows = true
	p, err := startWith(t.Context(), t, cfg)
	must(t, err)
	must(t, exec(p, "root", "create database d; create table d.t (id int primary key, n int); insert into d.t values (1, 0), (2, 0)"))
	pool, err := sql.Open("mysql", fmt.Sprintf("root@tcp(%s)/d?multiStatements=true&innodb_lock_wait_timeout=1", p.MySQLAddr))
	must(t, err)
	defer pool.Close()
	leader, err := pool.Begin()
	must(t, err)
	follower, err := pool.Begin()
	must(t, err)
	defer follower.Rollback()
	defer leader.Rollback()

	_, err = leader.Exec("select n into @n from t where id = 1 for update; update t set n = n + 1 where id = 1; update t set n = n + 1 where id = 2")
	must(t, err)
	var first, second int
	if err := follower.QueryRow("select n from t where id = 1 for update").Scan(&first); err != nil && !strings.Contains(err.Error(), "1205") {
		t.Fatal(err)
	}
	must(t, follower.QueryRow("select n from t where id = 2").Scan(&second))
	if first != 0 || second != 0 {
		t.Errorf("the second transaction read %d and %d", first, second)
	}
}
