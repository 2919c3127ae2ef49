package wire_test

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"testing"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqltest"
	"github.com/varvedb/varve/internal/sql/tenant"
	"github.com/varvedb/varve/internal/sql/wire"
	"github.com/varvedb/varve/internal/tenant/hosting"
	"github.com/varvedb/varve/internal/tenant/system"
)

// threeNodes returns an owner of every database, and two nodes that forward to it.
// Each loads the accounts only when it runs a statement or a login.
func threeNodes(t *testing.T) (owner, front, other *rig) {
	_, host := sqltest.NewEngineOn(t, simstore.NewMemory())
	names, far := newSystemCache(t, host), rpctest.Listen(t)
	absent := sqltest.Absent{Node: host, Owner: far.Self()}
	return startWireNode(t, host, names, far), startWireNode(t, absent, names, rpctest.Listen(t)), startWireNode(t, absent, names, rpctest.Listen(t))
}

func newSystemCache(t *testing.T, host *hosting.Node) *system.Cache {
	names := system.NewCache(system.Local{Opener: host}, clock.System{})
	t.Cleanup(names.Close)
	return names
}

func startWireNode(t *testing.T, host tenant.Host, names *system.Cache, peers *rpc.Network) *rig {
	cfg := session.Config{Host: host, System: names, WorkBytes: sqltest.WorkBytes, Logger: slog.Default()}
	cfg.Cluster.Peers, cfg.Cluster.Limits.Sessions = peers, 10
	r := &rig{t: t, engine: session.NewEngine(cfg)}
	t.Cleanup(r.engine.Close)
	r.listen(wire.Config{Engine: r.engine})
	return r
}

func TestAQuietNodeTellsADroppedAccountFromTheNextOfItsName(t *testing.T) {
	for _, where := range []string{"on the owner", "idle on another node", "forwarded"} {
		t.Run(where, func(t *testing.T) {
			owner, front, other := threeNodes(t)
			owner.dial("root@/").must("create database old", "create table old.t (id int)", "create database new", "create table new.t (id int)",
				"create user app identified by 'p'", "grant all on old.* to app")
			home := front
			if where == "on the owner" {
				home = owner
			}
			leftover := home.dial("app:p@/")
			if where == "forwarded" {
				leftover.expect("empty", "select * from old.t")
			}
			other.dial("root@/").must("drop user app", "create user app identified by 'p'", "grant all on new.* to app")

			// A forwarded session first loses its link to the owner.
			if got := leftover.run("select * from new.t"); got != "disconnected" && (where != "forwarded" || got != "error 50001") {
				t.Errorf("the dropped account's connection got %s", got)
			}
			leftover.expect("disconnected", "select * from new.t")
			home.dial("app:p@/").expect("empty", "select * from new.t")
		})
	}
}

func TestADroppedAccountCannotCommitOnAQuietNode(t *testing.T) {
	for _, forwarded := range []bool{false, true} {
		owner, home, other := threeNodes(t)
		root := owner.dial("root@/").must("create database d", "create table d.t (id int)", "create user app", "grant all on d.* to app")
		if !forwarded {
			home = owner
		}
		leftover := home.dial("app@/d").must("begin", "insert into t values (1)")
		other.dial("root@/").must("drop user app")
		if got := leftover.run("commit"); got == "ok" {
			t.Errorf("forwarded %v: the dropped account committed", forwarded)
		}
		root.expect("empty", "select * from d.t")
	}
}

func TestResettingAConnectionDoesNotReviveADroppedAccount(t *testing.T) {
	owner, _, other := threeNodes(t)
	owner.dial("root@/").must("create database d", "create user admin", "grant all on *.* to admin with grant option")
	leftover := owner.dialRaw()
	other.dial("admin@/").must("drop user root", "create user root", "grant all on *.* to root")
	leftover.command("\x1f")
	if reply := leftover.command("\x03create database e"); len(reply) > 0 && reply[0] != 0xff {
		t.Errorf("got %q", reply)
	}
}

func TestALoginTakesTheMostSpecificHost(t *testing.T) {
	web := httptest.NewTLSServer(nil) // for its certificate
	web.Close()
	hosts := []string{"localhost", "127.0.0.1", "127.0.0._", "127.0.0.%", "127.%", "%.1", "%"}
	for _, plugin := range []string{"mysql_native_password", "caching_sha2_password"} {
		r := newRig(t, wire.Config{TLS: &tls.Config{Certificates: web.TLS.Certificates}})
		root := r.dial("root@/").must("create user u@'10.%', u@'::1', u@'127.0.0.1_'")
		for i, host := range hosts {
			root.must(fmt.Sprintf("create user u@'%s' identified with %s by 'p%d'", host, plugin, i))
		}
		for i, host := range hosts {
			r.dial(fmt.Sprintf("u:p%d@/?tls=skip-verify", i)).expect("(u@"+host+")", "select current_user()")
			if host == "127.0.0.1" {
				if _, err := r.tryDial(fmt.Sprintf("u:p%d@/?tls=skip-verify", len(hosts)-1)); outcome(err) != "error 1045" {
					t.Errorf("the password of the widest account: %v", err)
				}
			}
			root.must("drop user u@'" + host + "'")
		}
	}
}

func TestALoginWithoutAPasswordHasItsAccountsHost(t *testing.T) {
	web := httptest.NewTLSServer(nil) // for its certificate
	web.Close()
	r := newRig(t, wire.Config{TLS: &tls.Config{Certificates: web.TLS.Certificates}})
	r.dial("root@/").must("create user u identified with caching_sha2_password")
	r.dial("u@/?tls=skip-verify").expect("(u@%)", "select current_user()")
}

// With no invalidation between them, the owner's copy of the accounts is as stale as it is just before it hears of a change.
func TestAnOwnerThatHasNotHeardOfANewAccountServesIt(t *testing.T) {
	_, host := sqltest.NewEngineOn(t, simstore.NewMemory())
	far := rpctest.Listen(t)
	owner := startWireNode(t, host, newSystemCache(t, host), far)
	front := startWireNode(t, sqltest.Absent{Node: host, Owner: far.Self()}, newSystemCache(t, host), rpctest.Listen(t))
	owner.dial("root@/").must("create database d", "create table d.t (id int)")
	front.dial("root@/").must("create user u", "grant select on d.* to u")
	front.dial("u@/").expect("empty", "select * from d.t")
}
