package session_test

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqltest"
)

func TestAnOwnerHearsOfWhatItHasMissed(t *testing.T) {
	front, _, _ := sqltest.NewEnginesBetween(t, simstore.NewMemory(), rpctest.Listen(t), rpctest.Listen(t))
	s := front.NewSession(sql.Client{User: "root", Address: "localhost"}, session.Conn{})
	run := runnerOn(t, s)
	run("create database d", "select get_lock('global', 0)", "use d", "create table t (id int)", "select get_lock('own', 0)",
		"set autocommit = 0", "lock tables t write", "insert into t values (1)")
	s.Query("selec")
	if got := firstRow(run("select row_count(), count(*) from t")); got != "-1 1" {
		t.Errorf("after a syntax error in a transaction, got %s", got)
	}
	s.Reset()
	run = runnerOn(t, rootSession(t, front))
	if got := firstRow(run("select is_free_lock('global')")) + firstRow(run("use d", "set lock_wait_timeout = 1", "select is_free_lock('own'), count(*) from t")); got != "11 0" {
		t.Errorf("after a reset, got %s", got)
	}
}
