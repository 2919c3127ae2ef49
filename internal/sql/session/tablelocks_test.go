package session_test

import (
	"context"
	"log/slog"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqltest"
	"github.com/varvedb/varve/internal/sql/tenant"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// partialHost owns every database but the one that is called far.
type partialHost struct {
	sqltest.Absent
	names *system.Cache
}

func (h partialHost) Open(ctx context.Context, id base.DatabaseID) (*txn.Manager, error) {
	if far, exists := h.names.Last().Lookup("far"); exists && far.ID == id {
		return h.Absent.Open(ctx, id)
	}
	return h.Node.Open(ctx, id)
}

// A session's statements follow it to another node, where UNLOCK TABLES would find no lock.
func TestASessionDoesNotLeaveItsTableLocksBehind(t *testing.T) {
	_, host := sqltest.NewEngineOn(t, simstore.NewMemory())
	names := system.NewCache(system.Local{Opener: host}, clock.System{})
	t.Cleanup(names.Close)
	start := func(host tenant.Host, peers *rpc.Network) *session.Engine {
		cfg := session.Config{Host: host, System: names, WorkBytes: sqltest.WorkBytes, Logger: slog.Default()}
		cfg.Cluster.Peers, cfg.Cluster.Limits.Sessions = peers, 10
		engine := session.NewEngine(cfg)
		t.Cleanup(engine.Close)
		return engine
	}
	far := rpctest.Listen(t)
	start(host, far)
	front := start(partialHost{sqltest.Absent{Node: host, Owner: far.Self()}, names}, rpctest.Listen(t))
	connect := func(queries ...string) *session.Session {
		s := front.NewSession(sql.Client{User: "root", Address: "localhost"}, session.Conn{ID: front.NewConnectionID()})
		t.Cleanup(s.Close)
		for _, query := range queries {
			if _, err := s.Query(query); err != nil {
				t.Fatalf("%s: %v", query, err)
			}
		}
		return s
	}

	connect("create database near", "create database far", "create table far.t (id int)", "create table near.t (id int)")
	for _, query := range []string{"select * from far.t", "show tables from far", "create table far.u (id int)"} {
		holder := connect("lock tables near.t write")
		holder.Query(query) // it may be refused
		if _, err := holder.Query("unlock tables"); err != nil {
			t.Fatal(err)
		}
		if _, err := connect("set lock_wait_timeout = 1").Query("select * from near.t"); err != nil {
			t.Fatalf("after %s: %v", query, err)
		}
	}
	connect("lock tables near.t write", "lock tables far.t write", "select * from far.t")
}
