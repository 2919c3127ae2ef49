package account

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

type opener struct{ manager *txn.Manager }

func (o opener) Open(context.Context, base.DatabaseID) (*txn.Manager, error) { return o.manager, nil }

// node counts what it exchanges with the owner of the system database.
type node struct {
	system.Store
	t                      *testing.T
	cache                  *system.Cache
	requests, bytes, stale atomic.Int64
	overtake               func() // runs once, between a statement's reads and its change
}

func newNode(t *testing.T, store system.Store) *node {
	n := &node{Store: store, t: t}
	n.cache = system.NewCache(n, clock.Runtime())
	n.cache.ReadGrantsWith(GrantedOtherwise)
	t.Cleanup(n.cache.Close)
	if err := Bootstrap(t.Context(), n.cache, ""); err != nil {
		t.Fatal(err)
	}
	return n
}

func onNode(t *testing.T, test func(*node)) {
	synctest.Test(t, func(t *testing.T) { test(newNode(t, system.Local{Opener: opener{txn.NewManager(dbtest.Open(t))}})) })
}

func (n *node) count(message any) {
	text, _ := json.Marshal(message)
	n.requests.Add(1)
	n.bytes.Add(int64(len(text)))
}

func (n *node) Read(ctx context.Context, at system.Position) (*system.Delta, error) {
	delta, err := n.Store.Read(ctx, at)
	n.count(delta)
	return delta, err
}

func (n *node) Apply(ctx context.Context, change system.Change) error {
	if overtake := n.overtake; overtake != nil {
		n.overtake = nil
		overtake()
	}
	n.count(change)
	err := n.Store.Apply(ctx, change)
	if errors.Is(err, system.ErrStale) {
		n.stale.Add(1)
	}
	return err
}

func (n *node) try(statement string) error {
	if name, ok := strings.CutPrefix(statement, "create database "); ok {
		return n.cache.Update(n.t.Context(), func(s *system.State) (system.Change, error) {
			return system.Change{Link: []system.Database{{Name: name, ID: base.NewDatabaseID()}}}, n.cache.CheckName(s, name)
		})
	}
	st, err := parse.ParseOne(statement, sqlparser.ParserOptions{})
	if err != nil {
		return err
	}
	return Execute(n.t.Context(), n.cache, st, Actor{Privileges: Held{PrivilegeSet: mysql_db.NewPrivilegeSetWithAllPrivileges()}})
}

func (n *node) run(script string) {
	for statement := range strings.SplitSeq(script, "; ") {
		if err := n.try(statement); err != nil {
			n.t.Errorf("%.100s: %v", statement, err)
		}
	}
}

// accounts also checks that the indexes are just those of the records.
func (n *node) accounts() *Reader {
	r, want := Read(n.cache.Last().Accounts), map[string]string{}
	for _, record := range r.all() {
		record.addRows(want)
	}
	if got := maps.Collect(r.scan("")); !maps.Equal(got, want) {
		n.t.Errorf("the rows lack %+v", difference(got, want))
	}
	return r
}

func signUp(name string) string {
	return strings.ReplaceAll("create database X; create user X identified by 'p'; grant all on X.* to X; "+
		"grant select on common.* to X; grant member to X; revoke drop on X.* from X", "X", name)
}

func TestAChangeCostsTheSameAmongAHundredTimesTheTenants(t *testing.T) {
	cost := func(tenants int) (requests, bytes int64) {
		onNode(t, func(n *node) {
			var names []string
			var databases system.Change
			for i := range tenants {
				names = append(names, fmt.Sprint("t", i))
				databases.Link = append(databases.Link, system.Database{Name: names[i], ID: base.NewDatabaseID()})
			}
			if err := n.cache.Apply(n.t.Context(), databases); err != nil {
				n.t.Fatal(err)
			}
			n.run(strings.ReplaceAll("create role member; create user X; grant select on common.* to X", "X", strings.Join(names, ",")))
			n.requests.Store(0)
			n.bytes.Store(0)
			n.run(signUp("acme") + "; drop user acme")
			requests, bytes = n.requests.Load(), n.bytes.Load()
		})
		return requests, bytes
	}
	fewRequests, fewBytes := cost(100)
	if requests, bytes := cost(10_000); requests != fewRequests || bytes > fewBytes+fewBytes/10 {
		t.Errorf("%d requests and %d bytes became %d and %d", fewRequests, fewBytes, requests, bytes)
	}
}

func TestTenantsThatSignUpAtOnceDoNotConflict(t *testing.T) {
	onNode(t, func(n *node) {
		const tenants = 50
		n.run("create role member; grant select, insert on news.* to member")
		var group sync.WaitGroup
		for i := range tenants {
			group.Go(func() { n.run(signUp(fmt.Sprint("t", i))) })
		}
		group.Wait()
		if count := len(n.accounts().all()); n.stale.Load() > 0 || count != tenants+2 {
			t.Errorf("%d conflicts, and %d accounts", n.stale.Load(), count)
		}
	})
}

func TestAStatementThatIsOvertakenTakesEffectAfterTheOther(t *testing.T) {
	for _, race := range []struct{ slow, quick, failure, granted string }{
		{"grant insert on b.* to u", "revoke select on a.* from u", "", "b"},
		{"revoke select on b.* from u", "grant select on b.* to u", "", "a"},
		{"alter user u identified by 'p'", "drop user u; create user u", "", ""},
		{"grant r to u", "drop role r", "no account", "a"},
		{"drop role r", "grant r to u", "", "a"},
		{"create user w@'host'", "create user w@'HOST'", "exists", "a"},
		{"create database Shop", "grant select on shop.* to u", "differs only in case", "a shop"},
		{"grant select on shop.* to u", "create database Shop", "differs only in case", "a"},
		{"grant select on shop.* to u", "grant select on SHOP.* to v", "differs only in case", "a"},
		{"grant select on shop.t to u", "grant select on shop.T to v", "case", "a"},
	} {
		onNode(t, func(n *node) {
			n.run("create user u, v; create role r; grant select on a.* to u")
			n.overtake = func() { n.run(race.quick) }
			err := n.try(race.slow)
			n.run("create role if not exists r; grant select on ofrole.* to r")
			var granted []string
			for _, d := range Privileges(n.accounts(), Find(n.accounts(), "u", "%"), "").GetDatabases() {
				granted = append(granted, d.Name())
			}
			if (err != nil) != (race.failure != "") || !strings.Contains(fmt.Sprint(err), race.failure) || strings.Join(granted, " ") != race.granted {
				t.Errorf("%q after %q gave %v, and left grants on %v", race.slow, race.quick, err, granted)
			}
		})
	}
}

func TestAMigrationThatCrashesLeavesEveryAccountInOneFormOrTheOther(t *testing.T) {
	outcomes := map[bool]bool{}
	for crashAfter := time.Duration(0); crashAfter < 500*time.Millisecond; crashAfter += 35 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			bucket := simstore.New(simstore.NewMemory(), 1)
			t.Cleanup(bucket.Close)
			bucket.SetFaults(simstore.Faults{Latency: simstore.Typical().Latency})
			open := func() (*txn.Manager, system.Alone) {
				manager := txn.NewManager(dbtest.OpenIn(t, dbtest.NewEnv(t, bucket.Bucket("node")), base.SystemDatabase, dbtest.Unpaced()))
				return manager, system.NewAlone(opener{manager}, clock.Runtime(), system.Reader("new-1"+version.Supported.Tag()))
			}
			migrate := func(n *node) error {
				return n.cache.Update(t.Context(), func(s *system.State) (system.Change, error) {
					change, err := Upgraded(s.Accounts, time.Now(), func(_, _ string) ([]string, error) { return nil, nil })
					change.Finalise = version.Release030
					return change, err
				})
			}
			manager, store := open()
			old := system.Reader("old-1" + version.Range{Oldest: version.Oldest, Latest: version.OldestServed}.Tag())
			store.Invalidator.Read(t.Context(), old, system.Position{})
			n := newNode(t, store)
			store.Dismiss(t.Context(), old)
			n.run("create role member; grant select on news.items to member; " + signUp("acme") + "; grant member to acme with admin option")
			identity := IdentityOf(Find(n.accounts(), "acme", "%"))

			var migration sync.WaitGroup
			var failure error
			migration.Go(func() {
				time.Sleep(time.Microsecond) // or it would race with the first crash
				failure = migrate(n)
			})
			time.Sleep(crashAfter)
			manager.DB().Abort()
			migration.Wait()

			_, store = open()
			n = newNode(t, store)
			outcomes[n.cache.Last().Active(version.Release030)] = true
			for range 2 {
				state, accounts := n.cache.Last(), n.accounts()
				if migrated := len(state.Accounts.Data) == 0; migrated != state.Active(version.Release030) || failure == nil && !migrated {
					t.Fatalf("at cluster version %d, %d bytes are in the old form; the migration gave %v", state.Finalised, len(state.Accounts.Data), failure)
				}
				held := HeldBy(accounts, identity.find(accounts), "")
				if !held.OnTable("news", "items", sql.PrivilegeType_Select) || held.Database("acme").Count() != len(onDatabase)-1 ||
					!Roles(accounts, "acme", "%")[0].WithAdminOption || len(accounts.all()) != 3 {
					t.Errorf("after a crash at %v, the grants have changed", crashAfter)
				}
				if failure = migrate(n); failure != nil {
					t.Fatal(failure)
				}
			}
		})
	}
	if len(outcomes) != 2 {
		t.Errorf("every crash came on the same side of the commit: %v", outcomes)
	}
}
