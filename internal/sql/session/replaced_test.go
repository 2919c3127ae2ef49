package session_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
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
	"github.com/varvedb/varve/internal/tenant/hosting"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// placed is a node that serves only the databases whose owner it is.
type placed struct {
	*hosting.Node
	self  rpc.ID
	owner func(base.DatabaseID) rpc.ID
}

func (p placed) Open(ctx context.Context, id base.DatabaseID) (*txn.Manager, error) {
	if owner := p.owner(id); owner != p.self {
		return nil, &base.Elsewhere{DB: id, Node: string(owner)}
	}
	return p.Node.Open(ctx, id)
}

// twoOwners is three nodes that hear of a change of names only when they ask. The old database is called d, and the next e.
type twoOwners struct {
	store     system.Local
	old, next system.Database
	engines   map[string]*session.Engine
	names     map[string]*system.Cache
}

// newTwoOwners calls sendsBack whenever the new owner looks for the old database.
func newTwoOwners(t *testing.T, sendsBack func()) twoOwners {
	alone, host := sqltest.NewEngineOn(t, simstore.NewMemory())
	runnerOn(t, rootSession(t, alone))("create database d", "create table d.t (v int)", "insert into d.t values (1)",
		"create database e", "create table e.t (v int)", "insert into e.t values (2)")
	store := system.Local{Opener: host}
	state, err := new(system.Follower).Advance(t.Context(), store.Read)
	if err != nil {
		t.Fatal(err)
	}
	old, next := state.WithSystem()["d"], state.WithSystem()["e"]

	peers := map[string]*rpc.Network{"old owner": rpctest.Listen(t), "new owner": rpctest.Listen(t), "neither": rpctest.Listen(t)}
	engines, names := map[string]*session.Engine{}, map[string]*system.Cache{}
	for node, network := range peers {
		cache := system.NewCache(store, clock.System{})
		cfg := session.Config{System: cache, WorkBytes: sqltest.WorkBytes, Logger: slog.Default()}
		cfg.Cluster.Peers, cfg.Cluster.Limits.Sessions = network, 10
		cfg.Host = placed{host, network.Self(), func(id base.DatabaseID) rpc.ID {
			if id == next.ID {
				return peers["new owner"].Self()
			} else if id == old.ID && node == "new owner" {
				sendsBack()
			}
			return peers["old owner"].Self()
		}}
		engines[node], names[node] = session.NewEngine(cfg), cache
		t.Cleanup(cache.Close)
		t.Cleanup(engines[node].Close)
		cache.CatchUp(t.Context())
	}
	return twoOwners{store, old, next, engines, names}
}

// The new database's owner is the last to hear that it has the name, and hears only after it has sent the statement back many times.
func TestAReplacedDatabaseIsNotTakenForTwo(t *testing.T) {
	for _, client := range []string{"old owner", "new owner", "neither"} {
		t.Run(client, func(t *testing.T) {
			var untilHeard atomic.Int64
			var c twoOwners
			c = newTwoOwners(t, func() {
				if untilHeard.Add(-1) == 0 {
					c.names["new owner"].CatchUp(t.Context())
				}
			})
			store, old, next, engines, names := c.store, c.old, c.next, c.engines, c.names
			s := rootSession(t, engines[client])
			if _, err := s.Query("select * from d.t, e.t"); !sqlerr.TwoDatabases.Is(err) {
				t.Fatalf("a read of both gives %v", err)
			}

			err := store.Apply(t.Context(), system.Change{
				Unlink: []system.Database{old, next}, Link: []system.Database{{Name: "d", ID: next.ID}},
				Bury: []system.Tombstone{system.Dropping(old, clock.System{}.Wall())},
			})
			if err != nil {
				t.Fatal(err)
			}
			names["old owner"].CatchUp(t.Context())
			untilHeard.Store(8)
			if got := runnerOn(t, s)("select v from d.t").Wire.Rows[0][0].ToString(); got != "2" {
				t.Errorf("the read gives %s", got)
			}
		})
	}
}

// Two renames that overlap pass a name on as a replacement does, but leave both databases with names.
func TestASwappedDatabaseIsNotTakenForTwo(t *testing.T) {
	for _, client := range []string{"old owner", "new owner", "neither"} {
		for _, untilHeard := range []int64{1, 2, 3, 4} {
			t.Run(fmt.Sprint(client, untilHeard), func(t *testing.T) {
				var mistakes atomic.Int64
				var finish func()
				c := newTwoOwners(t, func() {
					if mistakes.Add(-1) == 0 {
						finish()
					}
				})
				now := clock.System{}.Wall()
				bound := system.Former{Database: c.old, Turn: 1, Until: base.TimestampOf(now.Add(time.Hour)), Succeeded: base.TimestampOf(now)}
				exact := bound
				exact.Until = exact.Succeeded - 1
				finish = func() {
					c.names["new owner"].CatchUp(t.Context())
					if err := c.store.Apply(t.Context(), system.Change{Forget: []system.Former{bound}, Record: []system.Former{exact}}); err != nil {
						t.Error(err)
					}
				}
				s := rootSession(t, c.engines[client])
				err := c.store.Apply(t.Context(), system.Change{
					Unlink: []system.Database{c.old, c.next}, Link: []system.Database{{Name: "d", ID: c.next.ID}, {Name: "old", ID: c.old.ID}},
					Record: []system.Former{bound},
				})
				if err != nil {
					t.Fatal(err)
				}
				c.names["old owner"].CatchUp(t.Context())
				mistakes.Store(untilHeard)
				if got := runnerOn(t, s)("select v from d.t").Wire.Rows[0][0].ToString(); got != "2" {
					t.Errorf("the read gives %s", got)
				}
				if _, err := s.Query("select * from d.t, old.t"); !sqlerr.TwoDatabases.Is(err) {
					t.Errorf("a read of both gives %v", err)
				}
			})
		}
	}
}

// A rename that could not record that every node had heard leaves only a bound. Hops prove nothing until that has passed.
func TestAnUnfinishedSwapIsDoubtedUntilItsBound(t *testing.T) {
	for _, left := range []time.Duration{time.Hour, -time.Hour} {
		for _, client := range []string{"old owner", "neither"} {
			t.Run(fmt.Sprint(client, left), func(t *testing.T) {
				const untilHeard = 2 * 7 // two lookups a visit; two rounds of proof take only four visits
				var mistakes atomic.Int64
				var c twoOwners
				c = newTwoOwners(t, func() {
					if mistakes.Add(1) == untilHeard {
						c.names["new owner"].CatchUp(t.Context())
					}
				})
				until := base.TimestampOf(clock.System{}.Wall().Add(left))
				s := rootSession(t, c.engines[client])
				for _, change := range []system.Change{ // apart, since a rename that is dated so long ago would be refused
					{Unlink: []system.Database{c.old, c.next}, Link: []system.Database{{Name: "d", ID: c.next.ID}, {Name: "old", ID: c.old.ID}}},
					{Record: []system.Former{{Database: c.old, Turn: 1, Until: until, Succeeded: until - 1}}},
				} {
					if err := c.store.Apply(t.Context(), change); err != nil {
						t.Fatal(err)
					}
				}
				c.names["old owner"].CatchUp(t.Context())
				if left < 0 {
					// It succeeds sooner only if the machine pauses, after which a node reads the names by itself.
					if _, err := s.Query("select v from d.t"); mistakes.Load() >= untilHeard || err != nil && !sqlerr.TwoDatabases.Is(err) {
						t.Errorf("after the bound, a read came back %d times and gave %v", mistakes.Load(), err)
					}
				} else if got := runnerOn(t, s)("select v from d.t").Wire.Rows[0][0].ToString(); got != "2" {
					t.Errorf("the read gives %s", got)
				}
			})
		}
	}
}

// lingering is a node that is slow to close a database that has lost its name.
type lingering struct{ placed }

func (lingering) Release(base.DatabaseID) {}

func TestATransactionWhoseDatabaseLosesItsNameCanBeRetried(t *testing.T) {
	for _, change := range []string{"replaced", "replaced by one that is elsewhere", "replaced by one that is elsewhere, and locked", "renamed"} {
		t.Run(change, func(t *testing.T) {
			alone, host := sqltest.NewEngineOn(t, simstore.NewMemory())
			runnerOn(t, rootSession(t, alone))("create database d", "create table d.t (v int)", "create database e", "create table e.t (v int)")
			names := system.NewCache(system.Local{Opener: host}, clock.System{})
			t.Cleanup(names.Close)
			names.CatchUp(t.Context())
			old, next := names.Last().WithSystem()["d"], names.Last().WithSystem()["e"]

			here, far := rpctest.Listen(t), rpctest.Listen(t)
			start := func(network *rpc.Network) *session.Engine {
				cfg := session.Config{System: names, WorkBytes: sqltest.WorkBytes, Logger: slog.Default()}
				cfg.Cluster.Peers, cfg.Cluster.Limits.Sessions = network, 10
				cfg.Host = lingering{placed{host, network.Self(), func(id base.DatabaseID) rpc.ID {
					if id == next.ID && strings.Contains(change, "elsewhere") {
						return far.Self()
					}
					return here.Self()
				}}}
				engine := session.NewEngine(cfg)
				t.Cleanup(engine.Close)
				return engine
			}
			start(far)
			s := rootSession(t, start(here))
			run := runnerOn(t, s)
			run("use d", "begin", "insert into d.t values (1)")
			if _, err := s.Query("select * from e.t"); !sqlerr.TwoDatabases.Is(err) {
				t.Fatalf("a read of another database gives %v", err)
			}

			read, renaming := "select * from d.t", system.Change{Unlink: []system.Database{old, next}, Link: []system.Database{{Name: "d", ID: next.ID}}}
			if change == "renamed" {
				read, renaming = "select * from f.t", system.Change{Unlink: []system.Database{old}, Link: []system.Database{{Name: "f", ID: old.ID}}}
			}
			if err := names.Apply(t.Context(), renaming); err != nil {
				t.Fatal(err)
			}
			first := read
			if strings.HasSuffix(change, "locked") {
				first = "select get_lock('l', 0)"
			}
			if _, err := s.Query(first); !sqlerr.NotCommitted.Is(err) {
				t.Fatalf("the transaction's next read gives %v", err)
			}
			if _, err := s.Query("commit"); !sqlerr.NotCommitted.Is(err) {
				t.Fatalf("its commit gives %v", err)
			}
			if rows := run(read).Wire.Rows; len(rows) != 0 {
				t.Errorf("there are %v", rows)
			}
		})
	}
}
