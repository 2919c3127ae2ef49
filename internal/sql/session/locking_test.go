package session_test

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqltest"
	"github.com/varvedb/varve/internal/sql/tenant"
	"github.com/varvedb/varve/internal/tenant/hosting"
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

// lockRig is a node far, which owns every database, and a node near, which reaches it through a wire.
type lockRig struct {
	bucket    objstore.Bucket
	host      *hosting.Node
	near, far *rpc.Network
	wire      *rpctest.Wire
	// holder is a client of near, and rival of far.
	holder, rival *session.Session
}

func newLockRig(t *testing.T, failureTimeout time.Duration) *lockRig {
	r := &lockRig{bucket: simstore.NewMemory()}
	_, r.host = sqltest.NewEngineOn(t, r.bucket)
	names := system.NewCache(system.Local{Opener: r.host}, clock.System{})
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
	listen := func() (*rpc.Network, *rpctest.Wire) {
		listener := rpctest.Listener(t)
		wire := rpctest.NewWire(t, listener.Addr().String())
		n := rpc.Listen(listener, rpc.Config{Self: rpc.NewID(wire.Address), Key: rpctest.Key(), FailureTimeout: failureTimeout})
		t.Cleanup(n.Close)
		return n, wire
	}
	r.near, _ = listen()
	r.far, r.wire = listen()
	r.rival = connect(r.host, r.far)
	r.holder = connect(sqltest.Absent{Node: r.host, Owner: r.far.Self()}, r.near)
	return r
}

func TestAHandoverLeavesAGracePeriodIfAHolderIsOutOfReach(t *testing.T) {
	t.Parallel()
	r := newLockRig(t, time.Minute)
	if _, err := r.holder.Query("select get_lock('leader', 0)"); err != nil {
		t.Fatal(err)
	}
	r.wire.Cut()
	defer r.wire.Repair()
	r.host.Close()
	// TestAHandoverDoesNotCutAGracePeriodShort shows what the next owner makes of this.
	claim, err := db.LastOwner(t.Context(), dbtest.NewEnv(t, r.bucket), base.SystemDatabase)
	if err != nil || !claim.Released || claim.Unfinished == 0 {
		t.Errorf("the next owner may grant the lock at once: %+v, %v", claim, err)
	}
}

// The client's node may take as long as the owner to find that their connection has failed.
func TestALockOutlastsItsBrokenLink(t *testing.T) {
	t.Parallel()
	r := newLockRig(t, 2*time.Second) // so that a busy machine does not break the link too soon
	near, far, holder, rival := r.near, r.far, r.holder, r.rival
	began := time.Now()
	if _, err := holder.Query("select get_lock('leader', 60)"); err != nil {
		t.Fatal(err)
	}
	near.Close()
	got := replyTo(rival, "select get_lock('leader', 600)")
	if waited := time.Since(began); got != "[[1]]" || waited < far.CutLimit() {
		t.Errorf("got %s after %v", got, waited)
	}
}

func TestAHandoverDoesNotCutAGracePeriodShort(t *testing.T) {
	for _, take := range waysToLock {
		withSlowLog(t, func(l *slowLog) {
			holder := l.connect("use d", take)
			l.store.SetOutage("node", simstore.Refuse)
			defer l.store.SetOutage("node", simstore.NoOutage)
			root := sql.Client{User: "root", Address: "localhost"}
			second, node := sqltest.NewEngineOn(l.T, l.store.Bucket("second"))
			reader := second.NewSession(root, session.Conn{})
			l.must(reader, "select * from d.t")
			reader.Close()
			node.Close()
			third, _ := sqltest.NewEngineOn(l.T, l.store.Bucket("third"))
			rival := third.NewSession(root, session.Conn{})
			defer rival.Close()
			l.must(rival, "use d", take)
			if !holder.Ended() {
				l.Errorf("%s has two holders", take)
			}
		})
	}
}

func TestAReadOnlyTransactionThatSharesRowsStillWaitsForWhatItShows(t *testing.T) {
	withSlowLog(t, func(l *slowLog) {
		s := l.connect("use d", "set varve_durable_reads = 0", "start transaction read only", "select n from t where id = 1 for share")
		defer func(reply <-chan string) { <-reply }(l.start(l.connect("use d"), "update t set n = 7 where id = 2"))
		began := time.Now()
		if got := replyTo(s, "select n from t where id = 2"); got != "[[7]]" || time.Since(began) == 0 {
			l.Errorf("got %s after %v", got, time.Since(began))
		}
	})
}
