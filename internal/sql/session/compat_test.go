package session_test

import (
	"fmt"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqltest"
)

func TestAnOwnerOfEitherReleaseHearsOfWhatItHasMissed(t *testing.T) {
	for _, latest := range []version.Cluster{version.Release030 - 1, version.Release030} {
		t.Run(fmt.Sprint(latest), func(t *testing.T) {
			build := version.Supported
			build.Latest = latest
			front, _, _ := sqltest.NewEnginesBetween(t, simstore.NewMemory(), rpctest.Listen(t), rpctest.ListenAs(t, build))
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
		})
	}
}

func TestAClientOfThePreviousReleaseLosesNoTransactionToReadCommitted(t *testing.T) {
	build := version.Supported
	build.Latest = version.Release030 - 1
	front, owner, _ := sqltest.NewEnginesBetween(t, simstore.NewMemory(), rpctest.ListenAs(t, build), rpctest.Listen(t))
	run := runnerOn(t, rootSession(t, front))
	run("create database d", "create table d.t (id int)", "set autocommit = 0, transaction_isolation = 'READ-COMMITTED'", "select * from d.t")
	runnerOn(t, rootSession(t, owner))("insert into d.t values (1)")
	if got := firstRow(run("select count(*) from d.t")); got != "0" {
		t.Errorf("its snapshot has %s rows", got)
	}
}
