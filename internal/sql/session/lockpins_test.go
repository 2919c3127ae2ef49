package session_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/run"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqltest"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Once a node has confirmed that it killed a forwarded session, the client may release its lock and take it again.
// The context of that session's commit ends only a little later, so the commit cannot rely on it.
func TestAKilledSessionGetsNoPermitThoughItsConnectionHasTheLock(t *testing.T) {
	s := newLockRig(t, time.Minute).rival
	if got := replyTo(s, "select get_lock('leader', 60)"); got != "[[1]]" {
		t.Fatal(got)
	}
	permit, err := s.Local().Locks().Pin(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	permit.Close()
	s.Kill()
	if permit, err = s.Local().Locks().Pin(t.Context()); err == nil {
		permit.Close()
		t.Error("it may commit")
	}
}

// distantOwner applies changes as another node does, which knows nothing of the sender's context.
type distantOwner struct {
	system.Store
	onTheWay func()
}

func (d *distantOwner) Apply(ctx context.Context, change system.Change) error {
	d.onTheWay()
	return d.Store.Apply(context.WithoutCancel(ctx), change)
}

// The owner asks for the pin after the session has been killed, but before its statement has noticed.
func TestAKilledSessionChangesNoAccountThoughItsConnectionHasTheLock(t *testing.T) {
	_, host := sqltest.NewEngineOn(t, simstore.NewMemory())
	owner := &distantOwner{onTheWay: func() {}}
	names := system.NewCache(owner, clock.System{})
	defer names.Close()
	owner.Store = system.Local{Opener: host, Pin: names.Pin}
	cfg := session.Config{Host: host, System: names, WorkBytes: sqltest.WorkBytes, Logger: slog.Default()}
	cfg.Cluster.Peers = rpctest.Listen(t)
	engine := session.NewEngine(cfg)
	defer engine.Close()
	root := sql.Client{User: "root", Address: "localhost"}
	holder, reader := engine.NewSession(root, session.Conn{}), engine.NewSession(root, session.Conn{})
	defer holder.Close()
	defer reader.Close()
	for _, query := range []string{"select get_lock('migration', 60)", "create user early"} {
		if _, err := holder.Query(query); err != nil {
			t.Fatalf("%s: %v", query, err)
		}
	}

	owner.onTheWay = holder.Kill
	holder.Query("create user late")
	if _, err := names.Refresh(t.Context()); err != nil {
		t.Fatal(err)
	}
	if got := replyTo(reader, "select user from mysql.user where user in ('early', 'late')"); got != "[[early]]" {
		t.Errorf("the accounts are %s", got)
	}
}

// sameNumber gives every node one number, as a node that restarts may happen to draw the number that it had.
type sameNumber struct{ run.Roster }

func (sameNumber) Number() uint32 { return 1 }

// A pin names its connection. So a write that a dead node had forwarded must not find its ID on a new holder of its lock.
func TestANodeThatRestartsDoesNotRepeatItsConnectionIDs(t *testing.T) {
	_, host := sqltest.NewEngineOn(t, simstore.NewMemory())
	names := system.NewCache(system.Local{Opener: host}, clock.System{})
	defer names.Close()
	first := map[uint32]bool{}
	for range 3 {
		cfg := session.Config{Host: host, System: names, WorkBytes: sqltest.WorkBytes, Logger: slog.Default()}
		cfg.Cluster.Roster = sameNumber{}
		engine := session.NewEngine(cfg)
		first[engine.NewConnectionID()] = true
		engine.Close()
	}
	if len(first) == 1 {
		t.Errorf("each start begins with %v", first)
	}
}
