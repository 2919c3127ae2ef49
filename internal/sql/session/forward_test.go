package session_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/sqltest"
	"github.com/varvedb/varve/internal/sql/tenant"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// unreliable is a way to the system database that can be cut.
type unreliable struct {
	system.Store
	cut atomic.Bool
}

func (u *unreliable) Read(ctx context.Context, at system.Position) (*system.Delta, error) {
	if u.cut.Load() {
		return nil, base.ErrNotCommitted
	}
	return u.Store.Read(ctx, at)
}

// forwardedSession returns a session whose databases another node owns, its own node's
// cache of names, and the way from both nodes to the system database.
func forwardedSession(t *testing.T) (*session.Session, *system.Cache, *unreliable) {
	front, names, store := forwardingEngine(t)
	return rootSession(t, front), names, store
}

func forwardingEngine(t *testing.T) (*session.Engine, *system.Cache, *unreliable) {
	_, host := sqltest.NewEngineOn(t, simstore.NewMemory())
	store := &unreliable{Store: system.Local{Opener: host}}
	start := func(cfg session.Config, peers *rpc.Network) (*session.Engine, *system.Cache) {
		cfg.System, cfg.Cluster.Peers = system.NewCache(store, clock.System{}), peers
		cfg.WorkBytes, cfg.Logger, cfg.Cluster.Limits.Sessions = sqltest.WorkBytes, slog.Default(), 10
		engine := session.NewEngine(cfg)
		t.Cleanup(cfg.System.Close)
		t.Cleanup(engine.Close)
		return engine, cfg.System
	}
	far := rpctest.Listen(t)
	start(session.Config{Host: host}, far)
	front, names := start(session.Config{Host: sqltest.Absent{Node: host, Owner: far.Self()}}, rpctest.Listen(t))
	return front, names, store
}

func rootSession(t *testing.T, e *session.Engine) *session.Session {
	s := e.NewSession(sql.Client{User: "root", Address: "localhost"}, session.Conn{})
	t.Cleanup(s.Close)
	return s
}

// runnerOn returns a function that runs statements which must succeed, and returns the last one's result.
func runnerOn(t *testing.T, s *session.Session) func(...string) *session.Result {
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

func TestRowCountFollowsASyntaxErrorAtHome(t *testing.T) {
	s, _, _ := forwardedSession(t)
	run := runnerOn(t, s)
	run("create database d", "use d", "create table t (id int)", "insert into t values (1)")
	s.Query("selec")
	if got := run("select row_count()").Wire.Rows[0][0].ToString(); got != "-1" {
		t.Errorf("ROW_COUNT() is %s", got)
	}
}

func TestRowCountFollowsAStatementAtHomeWhileTheTransactionIsAway(t *testing.T) {
	for _, begin := range []string{"begin", "set autocommit = 0"} {
		front, _, _ := forwardingEngine(t)
		s, idle := rootSession(t, front), rootSession(t, front)
		run := runnerOn(t, s)
		run("create database d", "use d", "create table t (id int)", begin, "savepoint early")
		for _, c := range []struct {
			home func()
			want string
		}{
			{func() { s.Query("selec") }, "-1"},
			{func() { s.Prepare("selec ?") }, "-1"},
			{func() { s.Query("kill query 12345") }, "-1"},
			{func() {
				s.Query("selec")
				run("show warnings")
			}, "-1"},
			{func() { run(fmt.Sprint("kill query ", idle.ID())) }, "0"},
		} {
			run("insert into t values (1)")
			c.home()
			if got := run("select row_count()").Wire.Rows[0][0].ToString(); got != c.want {
				t.Errorf("after %q, ROW_COUNT() is %s, and not %s", begin, got, c.want)
			}
			if rows := run("show warnings").Wire.Rows; len(rows) != 0 {
				t.Errorf("SHOW WARNINGS gives %v", rows)
			}
		}
		run("savepoint late", "insert into t values (2)")
		s.Query("selec")
		if rows := run("select 1", "rollback to late", "commit", "select * from t").Wire.Rows; len(rows) != 5 {
			t.Errorf("there are %v", rows)
		}
	}
}

func TestWarningCountFollowsAStatementToAnotherNode(t *testing.T) {
	s, _, _ := forwardedSession(t)
	run := runnerOn(t, s)
	run("create database d", "use d", "create table t (warnings int, errors int)")
	const note = "insert into t values (@@warning_count, @@error_count)"
	for _, begin := range []string{"select 1", "begin"} {
		run(begin, "select '1x' + 0, '2x' + 0", note, note)
		s.Query("selec")
		rows := run(note, "commit", "select concat(warnings, errors) from t order by 1").Wire.Rows
		if len(rows) != 3 || rows[0][0].ToString() != "00" || rows[1][0].ToString() != "11" || rows[2][0].ToString() != "20" {
			t.Errorf("after %q, the counts are %v", begin, rows)
		}
		run("delete from t")
	}
}

func TestShowWarningsHasAnErrorAtHomeWhileTheTransactionIsAway(t *testing.T) {
	s, _, _ := forwardedSession(t)
	run := runnerOn(t, s)
	run("create database d", "use d", "create table t (id int)", "set autocommit = 0")
	shows := func(code string) {
		t.Helper()
		if rows := run("show warnings").Wire.Rows; len(rows) != 1 || rows[0][1].ToString() != code {
			t.Errorf("SHOW WARNINGS gives %v, and not %s", rows, code)
		}
		if open, _ := s.InTransaction(); !open {
			t.Error("the transaction seems to have ended")
		}
	}
	for failing, code := range map[string]string{"selec": "1064", "kill query 12345": "1094"} {
		run("insert into t values (1)", "select '1x' + 0")
		shows("1292")
		s.Query(failing)
		shows(code)
		shows(code)
	}
	if rows := run("commit", "select * from t").Wire.Rows; len(rows) != 2 {
		t.Errorf("there are %v", rows)
	}
}

func TestShowWarningsHasTheErrorOfAStatementThatWasNeverSent(t *testing.T) {
	front, _, _ := forwardingEngine(t)
	killed := false // each statement is then interrupted as it begins
	s := front.NewSession(sql.Client{User: "root", Address: "localhost"}, session.Conn{Overtaken: func() bool { return killed }})
	t.Cleanup(s.Close)
	run := runnerOn(t, s)
	run("create database d", "use d", "create table t (id int)", "begin", "insert into t values (1)", "select '1x' + 0")
	killed = true
	if _, err := s.Query("insert into t values (2)"); !sqlerr.Interrupted.Is(err) {
		t.Fatalf("the statement gives %v", err)
	}
	killed = false
	if rows := run("show warnings").Wire.Rows; len(rows) != 1 || rows[0][1].ToString() != "1317" {
		t.Errorf("SHOW WARNINGS gives %v", rows)
	}
	if rows := run("commit", "select * from t").Wire.Rows; len(rows) != 1 {
		t.Errorf("there are %v", rows)
	}
}

// KILL runs on the client's node while the transaction is on another.
func TestAnErrorAtHomeEndsTheTransactionThatIsAway(t *testing.T) {
	s, names, store := forwardedSession(t)
	run := runnerOn(t, s)
	run("create database d", "use d", "create table t (id int)", "begin", "insert into t values (1)")
	store.cut.Store(true)
	names.CatchUp(t.Context())
	if _, err := s.Query("kill query 12345"); !sqlerr.NotCommitted.Is(err) {
		t.Fatalf("got %v", err)
	}
	store.cut.Store(false)
	if rows := run("begin", "insert into t values (1)", "commit", "select * from t").Wire.Rows; len(rows) != 1 {
		t.Errorf("after one retry there are %v", rows)
	}
}

// unopening can make a database, but not open it.
type unopening struct{ tenant.Host }

func (unopening) Open(context.Context, base.DatabaseID) (*txn.Manager, error) {
	return nil, base.ErrNotCommitted
}

// The name is one commit, and the collation another.
func TestHalfACreateDatabaseIsNotCalledUncommitted(t *testing.T) {
	_, host := sqltest.NewEngineOn(t, simstore.NewMemory())
	names := system.NewCache(system.Local{Opener: host}, clock.System{})
	defer names.Close()
	engine := session.NewEngine(session.Config{Host: unopening{host}, System: names, WorkBytes: sqltest.WorkBytes, Logger: slog.Default()})
	defer engine.Close()
	s := engine.NewSession(sql.Client{User: "root", Address: "localhost"}, session.Conn{})
	defer s.Close()
	_, err := s.Query("create database d collate utf8mb4_0900_bin")
	if _, made := names.Last().Lookup("d"); !made || !sqlerr.UnknownOutcome.Is(err) {
		t.Errorf("made is %v, with %v", made, err)
	}
}

func TestWarningsBeyondThoseKeptAreCountedOnAnotherNode(t *testing.T) {
	s, _, _ := forwardedSession(t)
	run := runnerOn(t, s)
	run("create database d", "use d", "create table t (s text)",
		"insert into t with recursive n (i) as (select 1 union all select i + 1 from n where i < 50) select 'x' from n",
		"select sum(a.s + 0) from t a, t b")
	if kept := len(s.Library().Warnings()); kept > 1025 {
		t.Errorf("the session keeps %d warnings", kept)
	}
	if count := run("select @@warning_count from t limit 1").Wire.Rows[0][0].ToString(); count != "2500" {
		t.Errorf("@@warning_count is %s", count)
	}
}

func TestASnapshotThatStartsOverOnTheOwnerInheritsReadOnly(t *testing.T) {
	front, _, _ := forwardingEngine(t)
	runnerOn(t, rootSession(t, front))("create database d", "use d", "create table t (id int)")
	s := rootSession(t, front)
	run := runnerOn(t, s)
	run("use d", "start transaction read only", "start transaction with consistent snapshot")
	if _, err := s.Query("insert into t values (1)"); err == nil || sqlerr.Translate(err).Num != 1792 {
		t.Errorf("got %v", err)
	}
	run("commit", "insert into t values (1)")
}

func TestAGlobalLockTravelsAsItWasSpelled(t *testing.T) {
	_, owner, _ := sqltest.NewForwardingEngine(t, simstore.NewMemory())
	s := rootSession(t, owner)
	run := runnerOn(t, s)
	run("do get_lock('Job', 0)")
	state := s.Local().Export()
	if !slices.Equal(state.GlobalLocks, []string{"Job"}) {
		t.Errorf("it sends %q", state.GlobalLocks)
	}
	other := rootSession(t, owner)
	state.Flags &^= forward.KeepsGlobalLocks
	other.Local().Adopt(&state)
	if got := firstRow(runnerOn(t, other)("select release_lock('JOB')")); got != "1" {
		t.Errorf("a session that was sent the lock released %s", got)
	}
}
