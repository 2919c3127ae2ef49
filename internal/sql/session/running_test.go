package session_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqltest"
	"github.com/varvedb/varve/internal/tenant/system"
)

func TestATemporaryTableIsNotReadOnceItsCallIsLost(t *testing.T) {
	front, owner, _ := sqltest.NewForwardingEngine(t, simstore.NewMemory())
	s, watch := rootSession(t, front), runnerOn(t, rootSession(t, owner))
	runnerOn(t, s)("create database d", "use d", "create table t (id int)", "create temporary table x (id int)",
		"create procedure p() begin insert into x values (1); insert into t values (1); do sleep(600); end")
	cut, reply := s.LinkCutter(), make(chan string)
	go func() { reply <- replyTo(s, "call p()") }()
	for firstRow(watch("select count(*) from d.t")) == "0" {
		time.Sleep(time.Millisecond)
	}
	cut()
	if called, read := <-reply, replyTo(s, "select * from x"); called != "error 50002" || read != "error 1137" {
		t.Errorf("the CALL gave %s, and the table %s", called, read)
	}
}

func TestAnInteractiveClientHasItsOwnTimeout(t *testing.T) {
	e := sqltest.NewEngine(t)
	run := runnerOn(t, rootSession(t, e))
	run("set global interactive_timeout = 77")
	defer run("set global interactive_timeout = default")
	for capabilities, want := range map[uint32]string{0: "[[28800]]", session.ClientInteractive: "[[77]]"} {
		s := e.NewSession(sql.Client{User: "root", Address: "localhost", Capabilities: capabilities}, session.Conn{ID: 9})
		if got := replyTo(s, "select @@wait_timeout"); got != want {
			t.Errorf("with capabilities %x, got %s", capabilities, got)
		}
		s.Close()
	}
}

// No other statement begins on the procedure's node, which could bring its accounts up to date.
func TestAProcedureOnAQuietNodeHearsOfARevoke(t *testing.T) {
	_, host := sqltest.NewEngineOn(t, simstore.NewMemory())
	start := func() (*session.Engine, *system.Cache) {
		names := system.NewCache(system.Local{Opener: host}, clock.System{})
		e := session.NewEngine(session.Config{Host: host, System: names, WorkBytes: sqltest.WorkBytes, Logger: slog.Default()})
		t.Cleanup(names.Close)
		t.Cleanup(e.Close)
		return e, names
	}
	busy, _ := start()
	admin := runnerOn(t, rootSession(t, busy))
	admin("create database d", "use d", "create table t (id int primary key)", "insert into t values (1)", "create user u", "grant all on d.* to u",
		"create procedure p() sql security invoker begin select id into @id from t for update; delete from t; end")
	holder := runnerOn(t, rootSession(t, busy))
	holder("begin", "select * from d.t for update")

	quiet, names := start()
	s, reply := quiet.NewSession(sql.Client{User: "u", Address: "%"}, session.Conn{ID: 9}), make(chan string)
	defer s.Close()
	go func() { reply <- replyTo(s, "call d.p()") }()
	for waiting := false; !waiting; time.Sleep(time.Millisecond) {
		for _, m := range host.All() {
			waiting = waiting || m.Stats().Locks.Waiting > 0
		}
	}
	admin("revoke delete on d.* from u")
	names.CatchUp(t.Context()) // as a cluster has each node do before the REVOKE returns
	holder("rollback")
	if got := <-reply; got != "error 1142" {
		t.Errorf("got %s", got)
	}
}

// twoNodes is the roster of node 1, which knows of one other.
type twoNodes struct{ other rpc.ID }

func (twoNodes) Number() uint32           { return 1 }
func (r twoNodes) Numbered(uint32) rpc.ID { return r.other }

func TestAKillReachesAnotherNode(t *testing.T) {
	far := rpctest.Listen(t)
	_, owner, host := sqltest.NewEnginesBetween(t, simstore.NewMemory(), rpctest.Listen(t), far)
	root, names := sql.Client{User: "root", Address: "localhost"}, system.NewCache(system.Local{Opener: host}, clock.System{})
	near := session.NewEngine(session.Config{
		Host: sqltest.Absent{Node: host, Owner: far.Self()}, System: names, WorkBytes: sqltest.WorkBytes, Logger: slog.Default(),
		Cluster: session.Cluster{Peers: rpctest.Listen(t), Roster: twoNodes{far.Self()}},
	})
	t.Cleanup(names.Close)
	t.Cleanup(near.Close)
	victim, killer := owner.NewSession(root, session.Conn{ID: 7}), near.NewSession(root, session.Conn{ID: near.NewConnectionID()})
	defer victim.Close()
	defer killer.Close()
	if got := replyTo(killer, "kill query 7"); got != "ok 0" {
		t.Errorf("got %s", got)
	}
}
