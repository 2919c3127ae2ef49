package session_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/sqltest"
	"github.com/varvedb/varve/internal/sql/tenant"
	"github.com/varvedb/varve/internal/tenant/hosting"
	"github.com/varvedb/varve/internal/tenant/quota"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// watchedHost tells of each attempt to open a tenant, whose error may then be replaced.
type watchedHost struct {
	tenant.Host
	opened func(error) error
}

func (h watchedHost) Open(ctx context.Context, id base.DatabaseID) (*txn.Manager, error) {
	manager, err := h.Host.Open(ctx, id)
	if id != base.SystemDatabase {
		err = h.opened(err)
	}
	return manager, err
}

// hostWithRows returns a host that has the table d.t, of 200 rows, and a way to start more engines.
func hostWithRows(t *testing.T) (*hosting.Node, func(tenant.Host, *rpc.Network) *session.Engine) {
	first, host := sqltest.NewEngineOn(t, simstore.NewMemory())
	runnerOn(t, rootSession(t, first))("create database d", "create table d.t (n bigint primary key)",
		"insert into d.t with recursive r(n) as (select 1 union all select n + 1 from r where n < 200) select n from r")
	return host, func(through tenant.Host, peers *rpc.Network) *session.Engine {
		cfg := session.Config{Host: through, System: system.NewCache(system.Local{Opener: host}, clock.System{}), WorkBytes: sqltest.WorkBytes, Logger: slog.Default()}
		cfg.Cluster.Peers, cfg.Cluster.Limits.Sessions = peers, 10
		engine := session.NewEngine(cfg)
		t.Cleanup(cfg.System.Close)
		t.Cleanup(engine.Close)
		return engine
	}
}

func isOverload(err error) bool {
	return sqlerr.NotCommitted.Is(err) && strings.Contains(err.Error(), "overloaded")
}

func TestALongStatementThatWaitedForItsDatabaseCanStillBeRefused(t *testing.T) {
	host, start := hostWithRows(t)
	flood, relieve := context.WithCancel(t.Context())
	var engine *session.Engine
	overwhelm := sync.OnceFunc(func() { quota.Overwhelm(flood, engine.Shares()) })
	engine = start(watchedHost{host, func(err error) error {
		overwhelm()
		return err
	}}, nil)
	for range 100 {
		engine.Shares().NewSeat().Move("d")
	}
	s := rootSession(t, engine)
	run := runnerOn(t, s)
	run("use d", "set @seen = 0", "begin")
	if _, err := s.Query("insert ignore into t select max(@seen := a.n * b.n * c.n) from t a, t b, t c"); !isOverload(err) {
		t.Errorf("it got %v", err)
	}
	relieve()
	if got := run("rollback", "select concat(count(*), ' ', @seen) from t").Wire.Rows[0][0].ToString(); got != "200 0" {
		t.Errorf("the rows and the variable are now %s", got)
	}
}

func TestAStatementThatWaitedForItsDatabaseWaitsForATurnBeforeItPlans(t *testing.T) {
	host, start := hostWithRows(t)
	var engine *session.Engine
	relieve := make(chan func(), 1)
	engine = start(watchedHost{host, func(err error) error {
		_, end := quota.Saturate(engine.Shares())
		relieve <- end
		return err
	}}, nil)
	s, answered := rootSession(t, engine), make(chan error, 1)
	go func() {
		_, err := s.Query("select n from d.t where n = 1")
		answered <- err
	}()
	for ; engine.Shares().Stats().Waiting == 0; time.Sleep(time.Millisecond) {
		if len(answered) > 0 {
			t.Fatalf("it ran without one: %v", <-answered)
		}
	}
	(<-relieve)()
	if err := <-answered; err != nil {
		t.Error(err)
	}
}

func TestAnOverloadedNodeRunsAStatementThatAPlannedMoveCutShort(t *testing.T) {
	host, start := hostWithRows(t)
	far := rpctest.Listen(t)
	quota.Overwhelm(t.Context(), start(host, far).Shares())
	for _, wasRunning := range []bool{false, true} {
		front := start(watchedHost{sqltest.Absent{Node: host, Owner: far.Self()}, func(err error) error {
			elsewhere, _ := errors.AsType[*base.Elsewhere](err)
			elsewhere.JustLeft = wasRunning
			return err
		}}, rpctest.Listen(t))
		if _, err := rootSession(t, front).Query("select * from d.t"); wasRunning && err != nil || !wasRunning && !isOverload(err) {
			t.Errorf("a statement that was running (%t) got %v", wasRunning, err)
		}
	}
}

// A CALL starts over in a new transaction. If that knew nothing of the last, it would lose the same conflict for ever.
func TestACallThatStartsOverLocksMoreEachTime(t *testing.T) {
	runWithSlowLog(t, "beside a busy row", func(l *slowLog) {
		s := l.connect("use d", "create table copies (n int)", `create procedure snap() begin start transaction;
			select n into @n from t where id = 1; set @ignored = sleep(0.5); insert into copies values (@n); commit; end`)
		defer l.repeat(2, 5*time.Millisecond, "update t set n = n + 1 where id = 1")()
		l.must(s, "call snap()")
	})
}

// A second move cancels the opening that the first one began.
func TestAStatementStartsAgainIfItsDatabaseIsClosedAsItOpens(t *testing.T) {
	host, start := hostWithRows(t)
	next := base.ErrClosed
	engine := start(watchedHost{host, func(error) (err error) {
		err, next = next, nil
		return err
	}}, nil)
	runnerOn(t, rootSession(t, engine))("alter table d.t add index (n)")
}
