package session_test

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqltest"
	"github.com/varvedb/varve/internal/sql/tenant"
	"github.com/varvedb/varve/internal/tenant/system"
)

var waysToLock = []string{"select get_lock('leader', 0)", "lock tables t write"}

func TestALocksHolderIsDisconnectedBeforeASuccessorGrantsIt(t *testing.T) {
	for _, take := range waysToLock {
		withSlowLog(t, func(l *slowLog) {
			holder, latecomer := l.connect("use d", take), l.connect("use d", "set varve_store_timeout = 1")
			l.store.SetOutage("node", simstore.Refuse)
			defer l.store.SetOutage("node", simstore.NoOutage)
			successor, _ := sqltest.NewEngineOn(l.T, l.store.Bucket("successor"))
			rival := successor.NewSession(sql.Client{User: "root", Address: "localhost"}, session.Conn{})
			defer rival.Close()
			l.must(rival, "use d", take)
			if !holder.Ended() {
				l.Errorf("%s has two holders", take)
			}
			if got := replyTo(latecomer, "select is_used_lock('other'), get_lock('other', 0)"); got == "[[<nil> 1]]" {
				l.Error("the owner that was replaced granted a lock")
			}
		})
	}
}

func TestALockOutlastsIdlenessAndAShortOutage(t *testing.T) {
	for _, take := range waysToLock {
		withSlowLog(t, func(l *slowLog) {
			holder := l.connect("use d", take)
			time.Sleep(3 * db.Grace)
			l.store.SetOutage("node", simstore.Refuse)
			time.Sleep(db.Grace / 2)
			l.store.SetOutage("node", simstore.NoOutage)
			time.Sleep(3 * db.Grace)
			synctest.Wait()
			l.must(holder, "select * from t")
		})
	}
}

// The client's node may take as long as the owner to find that their connection has failed.
func TestALockOutlastsItsBrokenLink(t *testing.T) {
	_, host := sqltest.NewEngineOn(t, simstore.NewMemory())
	names := system.NewCache(system.Local{Opener: host}, clock.System{})
	t.Cleanup(names.Close)
	var lastID uint32
	connect := func(host tenant.Host, peers *rpc.Network) *session.Session {
		cfg := session.Config{Host: host, System: names, WorkBytes: sqltest.WorkBytes, Logger: slog.Default()}
		cfg.Cluster.Peers, cfg.Cluster.Limits.Sessions = peers, 10
		engine := session.NewEngine(cfg)
		t.Cleanup(engine.Close)
		lastID++
		s := engine.NewSession(sql.Client{User: "root", Address: "localhost"}, session.Conn{ID: lastID})
		t.Cleanup(s.Close)
		return s
	}
	listen := func() *rpc.Network {
		listener := rpctest.Listener(t)
		n := rpc.Listen(listener, rpc.Config{Self: rpc.NewID(listener.Addr().String()), Key: rpctest.Key(), FailureTimeout: 200 * time.Millisecond})
		t.Cleanup(n.Close)
		return n
	}
	near, far := listen(), listen()
	rival := connect(host, far)
	holder := connect(sqltest.Absent{Node: host, Owner: far.Self()}, near)
	began := time.Now()
	for tries := 1; ; tries++ { // a busy machine may break the link too soon
		if _, err := holder.Query("select get_lock('leader', 60)"); err == nil {
			break
		} else if tries == 20 {
			t.Fatal(err)
		}
	}
	near.Close()
	got := replyTo(rival, "select get_lock('leader', 600)")
	if waited := time.Since(began); got != "[[1]]" || waited < far.CutLimit() {
		t.Errorf("got %s after %v", got, waited)
	}
}

// An earlier build is told only that the session has locks there, and sends back no list of them.
func TestALockWithNoDatabaseHoldsThroughAnEarlierBuild(t *testing.T) {
	front, owner, _ := sqltest.NewOlderEngines(t, simstore.NewMemory(), version.GlobalLocks)
	root := sql.Client{User: "root", Address: "localhost"}
	holder, rival := front.NewSession(root, session.Conn{ID: 1}), owner.NewSession(root, session.Conn{ID: 2})
	defer holder.Close()
	defer rival.Close()
	for _, step := range [][2]string{{"select get_lock('a', 0)", "[[0]]"}, {"set @x = 1", "[[0]]"}, {"select release_lock('a')", "[[1]]"}} {
		if _, err := holder.Query(step[0]); err != nil {
			t.Fatal(err)
		}
		if got := replyTo(rival, "select is_free_lock('a')"); got != step[1] {
			t.Errorf("after %s, is_free_lock gave %s", step[0], got)
		}
	}
}
