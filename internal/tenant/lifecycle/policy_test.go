package lifecycle_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tenant/hosting"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

var (
	fleetSize   = flag.Int("tenants", 100, "how many databases TestAPolicyForAFleet has")
	policySeeds = flag.Uint64("policy-seeds", 6, "how many histories TestAPolicyThroughFaults runs")
)

const (
	idleAfter = time.Minute
	vaultURL  = "s3://vault"
	day       = 24 * time.Hour
)

// region is a cluster of one node, on slow and stale stores. The node can be killed and replaced.
type region struct {
	*rig
	store, vault *simstore.Store
	keeper       *lifecycle.Keeper
	stopKeeper   func()
	adoption     string
	processes    atomic.Int64
}

func withRegion(t *testing.T, seed uint64, test func(*region)) {
	synctest.Test(t, func(t *testing.T) { test(newRegion(t, seed, newSlowStore(t, seed))) })
}

func newSlowStore(t testing.TB, seed uint64) *simstore.Store {
	store := simstore.New(simstore.NewMemory(), seed)
	store.SetFaults(simstore.Typical())
	t.Cleanup(store.Close)
	return store
}

func newRegion(t testing.TB, seed uint64, vault *simstore.Store) *region {
	g := &region{store: newSlowStore(t, seed+1), vault: vault}
	g.start(t)
	g.beginAt(version.Latest)
	g.state()
	return g
}

func (g *region) process() string { return fmt.Sprintf("%p-%d", g, g.processes.Load()) }

func (g *region) start(t testing.TB) {
	g.processes.Add(1)
	r, process := &rig{t: t, ctx: t.Context()}, g.process()
	cfg := dbtest.NewEnv(t, g.store.Bucket(process)).EnvConfig
	cfg.OpenStore = func(context.Context, string) (objstore.Bucket, error) { return g.vault.Bucket(process), nil }
	env := db.NewEnv(cfg)
	r.node = hosting.New(hosting.Config{Env: env, Wake: r.wake, IdleAfter: idleAfter})
	r.must(r.node.Create(r.ctx, base.SystemDatabase))
	r.Manager = lifecycle.Start(lifecycle.Config{
		Env: env, Host: r.node, System: system.NewCache(system.Local{Opener: r.node}, env.Clock), Retention: time.Hour,
		Grants: func(*system.State, string) []string { return nil }, Roster: rosterOf,
	})
	g.rig, g.keeper = r, r.NewKeeper(g.identity())
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	keeper := g.keeper
	running.Go(func() { keeper.Run(ctx) })
	stopKeeper := func() {
		cancel()
		running.Wait()
	}
	g.stopKeeper = stopKeeper
	t.Cleanup(r.stop)
	t.Cleanup(stopKeeper)
	if g.processes.Load() > 1 {
		r.state()
	}
}

func (g *region) identity() lifecycle.Identity {
	adoption := g.adoption
	return lifecycle.Identity{Cluster: fmt.Sprintf("%p", g), Adoption: func(context.Context) (string, error) { return adoption, nil }}
}

// kill lets the node send nothing more to either store.
func (g *region) kill() {
	g.store.SetOutage(g.process(), simstore.Refuse)
	g.vault.SetOutage(g.process(), simstore.Refuse)
	for _, id := range g.node.Held() {
		g.node.Abort(id)
	}
	g.stopKeeper()
	g.stop()
}

func (g *region) setPolicy(retention time.Duration) {
	g.t.Helper()
	g.must(second(g.keeper.SetPolicy(g.ctx, vaultURL, retention)))
}

// write commits as a client does, which keeps the database open.
func (g *region) write(id base.DatabaseID, word string) error {
	m, err := g.node.Open(g.ctx, id)
	if err == nil {
		_, err = m.Run(g.ctx, txn.Options{}, func(t *txn.Txn) error { return t.Put(g.ctx, []byte("k"), kv.NewValue([]byte(word))) })
	}
	return err
}

// add makes a database that has one commit.
func (g *region) add(name, word string) (base.DatabaseID, error) {
	d := system.Database{Name: name, ID: base.NewDatabaseID()}
	err := g.node.Create(g.ctx, d.ID)
	if err == nil {
		err = g.System.Apply(g.ctx, system.Change{Link: []system.Database{d}})
	}
	if err == nil {
		err = g.write(d.ID, word)
	}
	return d.ID, err
}

func (g *region) mustAdd(name, word string) base.DatabaseID {
	id, err := g.add(name, word)
	g.must(err)
	return id
}

func (g *region) longestLag() (lag time.Duration) {
	for _, a := range g.keeper.Arrears() {
		lag = max(lag, a.Lag)
	}
	return lag
}

// awaitRest returns when no tenant's database is open or owed.
func (g *region) awaitRest(limit time.Duration) {
	g.t.Helper()
	for began := time.Now(); g.node.Len() > 1 || len(g.state().AllOwed()) > 0; time.Sleep(10 * time.Second) {
		if time.Since(began) > limit {
			g.t.Fatalf("after %v, %d databases are open and %d are owed: %v", limit, g.node.Len()-1, len(g.state().AllOwed()), g.keeper.Arrears())
		}
	}
}

// recoverAll does what varve recover --all does, in a new region. It returns what each database says, by its name.
func (g *region) recoverAll(at base.Timestamp) map[string]string {
	g.t.Helper()
	west, request := newRegion(g.t, 7, g.vault), lifecycle.RecoveryRequest{URL: vaultURL, At: at}
	defer west.kill()
	found, err := west.FindCluster(g.ctx, request)
	if err != nil || len(found.Lacks) > 0 {
		g.t.Fatalf("the cluster of %v lacks %q: %v", at, found.Lacks, err)
	}
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(100)
	words := map[string]string{}
	for _, d := range found.Databases {
		group.Go(func() error {
			request := request
			request.Database, request.As, request.Settings = d.ID.String(), d.Name, new(found.Own[d.ID])
			word, err := west.recoverOne(request)
			if err != nil {
				return fmt.Errorf("recovering %s to %v: %w", d.Name, at, err)
			}
			mu.Lock()
			defer mu.Unlock()
			words[d.Name] = word
			return nil
		})
	}
	g.must(group.Wait())
	return words
}

func (g *region) recoverOne(request lifecycle.RecoveryRequest) (word string, _ error) {
	made, err := g.Recover(g.ctx, request)
	if err != nil {
		return "", err
	}
	m, err := g.node.Open(g.ctx, made.ID)
	if err != nil {
		return "", err
	}
	defer g.node.Release(made.ID)
	_, err = m.Run(g.ctx, txn.Options{ReadOnly: true}, func(t *txn.Txn) error {
		value, err := t.Get(g.ctx, []byte("k"), txn.Access{})
		if value.Exists() {
			word = string(value.Data())
		}
		return err
	})
	return word, err
}

func (g *region) expectRecovered(at base.Timestamp, want map[string]string) {
	g.t.Helper()
	if got := g.recoverAll(at); !maps.Equal(got, want) {
		g.t.Errorf("a recovery to %v gave %.2000s, not %.2000s", at, fmt.Sprint(got), fmt.Sprint(want))
	}
}

func (g *region) backupOf(id base.DatabaseID) *backup.Manifest {
	store, err := g.Env.Stores.At(g.ctx, vaultURL)
	g.must(err)
	m, err := store.Last(g.ctx, id, backup.Glance)
	g.must(err)
	return m
}

// requestsFor counts those that the node has sent for some databases, to either store.
func (g *region) requestsFor(ids []base.DatabaseID) (n int64) {
	vault, err := g.Env.Stores.At(g.ctx, vaultURL)
	g.must(err)
	for _, id := range ids {
		for _, stats := range []objstore.Stats{g.Env.StoreFor(id).Stats(), vault.Backups.For(id.String()).Stats()} {
			n += stats.Creates + stats.Gets + stats.Lists + stats.Deletes
		}
	}
	return n
}

func requestsTo(store *simstore.Store) int64 {
	u := store.Stats().Usage
	return u.Puts + u.Gets + u.Lists + u.Deletes
}

func aTimeApart() base.Timestamp {
	time.Sleep(2 * time.Second)
	defer time.Sleep(2 * time.Second)
	return base.TimestampOf(time.Now())
}

func TestAPolicyForAFleet(t *testing.T) {
	withRegion(t, 1, func(g *region) {
		g.must(g.SetClusterRetention(g.ctx, 14*day))
		ids, want := make([]base.DatabaseID, *fleetSize), map[string]string{}
		var making errgroup.Group
		making.SetLimit(100)
		for i := range ids {
			name := fmt.Sprint("t", i)
			want[name] = name
			making.Go(func() (err error) {
				ids[i], err = g.add(name, name)
				g.node.Release(ids[i])
				return err
			})
		}
		g.must(making.Wait())
		busy, began, spent := g.mustAdd("busy", "0"), time.Now(), requestsTo(g.store)+requestsTo(g.vault)
		g.setPolicy(0)

		var worst time.Duration // a busy database stays close while the others have their first rounds
		mostOpen := 0
		for i := 0; i < 60 || len(g.state().AllOwed()) > 1; i++ {
			want["busy"] = fmt.Sprint(i)
			g.must(g.write(busy, want["busy"]))
			time.Sleep(time.Second)
			worst, mostOpen = max(worst, time.Since(max(g.backupOf(busy).Periods.Until(), base.TimestampOf(began)).Time())), max(mostOpen, g.node.Len())
		}
		t.Logf("%d databases were covered in %v, by %d requests, with at most %d open; the busy one was at most %v behind",
			len(ids), time.Since(began), requestsTo(g.store)+requestsTo(g.vault)-spent, mostOpen, worst)
		if worst > 30*time.Second {
			t.Errorf("the busy database's backup was %v behind", worst)
		}

		time.Sleep(time.Hour + time.Duration(len(ids))*time.Second/10) // in which the collector looks at each once
		g.awaitRest(time.Hour)
		own, vault, tenants := requestsTo(g.store), requestsTo(g.vault), g.requestsFor(ids)
		time.Sleep(time.Hour)
		own, vault, tenants = requestsTo(g.store)-own, requestsTo(g.vault)-vault, g.requestsFor(ids)-tenants
		t.Logf("an idle hour took %d requests to the cluster's store and %d to the backup's", own, vault)
		if rounds := int64(time.Hour / (20 * time.Second)); tenants > 0 || vault > 15*rounds { // of the system database
			t.Errorf("idle databases cost %d requests, and the backup's store got %d", tenants, vault)
		}
		at := base.TimestampOf(time.Now().Add(-30 * time.Second))
		g.kill()
		g.expectRecovered(at, want)
	})
}

// story drives a region at random, and knows what each name should hold.
type story struct {
	*region
	random  *rand.Rand
	words   map[base.DatabaseID]string
	dropped []system.Database
	steps   int
}

func (h *story) now() map[string]string {
	words := map[string]string{}
	for _, d := range h.state().Databases() {
		words[d.Name] = h.words[d.ID]
	}
	return words
}

func (h *story) step() {
	h.steps++
	word, name, other := fmt.Sprint("w", h.steps), fmt.Sprint("d", h.random.IntN(6)), fmt.Sprint("d", h.random.IntN(6))
	d, exists := h.state().Lookup(name)
	_, taken := h.state().Lookup(other)
	switch choice := h.random.IntN(14); {
	case !exists && choice < 3 && len(h.dropped) > 0:
		h.must(second(h.Undrop(h.ctx, h.dropped[0].ID.String(), name)))
		h.dropped = h.dropped[1:]
	case !exists:
		h.words[h.mustAdd(name, word)] = word
	case choice < 4:
		h.must(h.write(d.ID, word))
		h.words[d.ID] = word
	case choice == 4:
		h.drop(name)
		h.dropped = append(h.dropped, d)
	case choice < 7 && name != other:
		h.must(h.Rename(h.ctx, name, "", other, taken))
	case choice == 7 && !taken:
		made, err := h.Branch(h.ctx, name, other)
		h.must(err)
		h.words[made.ID] = h.words[d.ID]
	case choice < 10: // the next node is never asked for the database
		h.must(h.write(d.ID, word))
		h.words[d.ID] = word
		h.kill()
		h.start(h.t)
	case choice == 10:
		h.closeIdle(d.ID)
	case choice == 11:
		h.vault.SetOutage(h.process(), simstore.Refuse)
		process := h.process()
		time.AfterFunc(time.Duration(h.random.IntN(200))*time.Second, func() {
			if process == h.process() {
				h.vault.SetOutage(process, simstore.NoOutage)
			}
		})
	default:
		time.Sleep(time.Duration(h.random.IntN(240)) * time.Second)
	}
}

func TestAPolicyThroughFaults(t *testing.T) {
	for seed := range *policySeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			withRegion(t, seed, func(g *region) {
				h := &story{region: g, random: rand.New(rand.NewPCG(seed, 0)), words: map[base.DatabaseID]string{}}
				g.must(g.SetClusterRetention(g.ctx, day))
				g.setPolicy(0)
				past := map[base.Timestamp]map[string]string{}
				for i := range 80 {
					h.step()
					if i%16 == 15 {
						past[aTimeApart()] = h.now()
					}
				}
				g.awaitRest(30 * time.Minute)
				time.Sleep(time.Minute)
				past[base.TimestampOf(time.Now().Add(-30*time.Second))], past[backup.End] = h.now(), h.now()
				g.kill()
				for _, at := range slices.Sorted(maps.Keys(past)) {
					g.expectRecovered(at, past[at])
				}
			})
		})
	}
}

func TestTheNextNodeBacksUpWhatAKilledOneHadNot(t *testing.T) {
	withRegion(t, 1, func(g *region) {
		id := g.mustAdd("shop", "first")
		g.setPolicy(0)
		g.awaitRest(10 * time.Minute)
		g.vault.SetOutage(g.process(), simstore.Refuse)
		g.must(g.write(id, "second"))
		g.kill()
		g.start(g.t)
		time.Sleep(30 * time.Second)
		g.kill()
		g.expectRecovered(backup.End, map[string]string{"shop": "second"})
	})
}

func TestANodeThatStopsBacksUpItsLastCommits(t *testing.T) {
	withRegion(t, 1, func(g *region) {
		id := g.mustAdd("shop", "first")
		g.setPolicy(0)
		time.Sleep(30 * time.Second)
		g.must(g.write(id, "second"))
		g.stopKeeper()
		g.kill()
		g.expectRecovered(backup.End, map[string]string{"shop": "second"})
	})
}

func TestAnOutageOfTheBackupsStoreIsReportedAndKeepsNothingOpen(t *testing.T) {
	withRegion(t, 1, func(g *region) {
		id, untouched := g.mustAdd("shop", "first"), g.mustAdd("studio", "only")
		g.setPolicy(0)
		g.awaitRest(10 * time.Minute)
		g.vault.SetOutage(g.process(), simstore.Refuse)
		g.must(g.write(id, "second"))
		during := aTimeApart()
		time.Sleep(5 * time.Hour) // which is longer than the database's own retention
		arrears := g.keeper.Arrears()
		if arrears[untouched].Lag > 0 || arrears[id].Lag < 5*time.Hour || arrears[id].Lag > 5*time.Hour+time.Minute || arrears[id].Failure == "" {
			t.Errorf("in the outage, the arrears are %+v", arrears)
		}
		if g.node.Holds(id) {
			t.Error("the outage keeps the database open")
		}
		g.vault.SetOutage(g.process(), simstore.NoOutage)
		time.Sleep(2 * time.Minute)
		if lag := g.longestLag(); lag > 30*time.Second {
			t.Errorf("after the outage, the lag is %v", lag)
		}
		g.expectRecovered(during, map[string]string{"shop": "second", "studio": "only"})
	})
}

func TestADatabaseThatIsIdleForLongerThanItsRetentionLeavesNoGap(t *testing.T) {
	withRegion(t, 1, func(g *region) {
		id := g.mustAdd("shop", "first")
		g.setPolicy(0)
		g.awaitRest(10 * time.Minute)
		time.Sleep(time.Hour)
		idle := aTimeApart()
		time.Sleep(time.Minute)
		g.stopKeeper() // or every day would take thousands of rounds of the system database
		time.Sleep(backup.PinLife + day)
		g.must(g.write(id, "second"))
		for g.open("shop").Manifest().Horizon <= idle {
			time.Sleep(10 * time.Second)
			g.must(g.write(id, "second"))
		}
		g.kill()
		g.start(g.t)
		g.awaitRest(30 * time.Minute)
		if periods := g.backupOf(id).Periods; !periods.Hold(idle) {
			t.Fatalf("the periods %v lack %v", periods, idle)
		}
		g.expectRecovered(idle, map[string]string{"shop": "first"})
	})
}

func TestAnAdoptedCopyDoesNotFollowItsOriginalsPolicy(t *testing.T) {
	withRegion(t, 1, func(g *region) {
		id := g.mustAdd("shop", "first")
		g.setPolicy(0)
		g.awaitRest(10 * time.Minute)
		g.kill()
		g.adoption = "later"
		g.start(g.t)
		sent := requestsTo(g.vault)
		g.must(g.write(id, "second"))
		time.Sleep(10 * time.Minute)
		if requestsTo(g.vault) != sent || g.keeper.Arrears()[id].Failure == "" {
			t.Errorf("the copy has used the backup's store, or does not say why not: %+v", g.keeper.Arrears())
		}
		g.setPolicy(0)
		g.awaitRest(10 * time.Minute)
		g.expectRecovered(backup.End, map[string]string{"shop": "second"})
	})
}

func TestAnEndedPolicySendsNothing(t *testing.T) {
	withRegion(t, 1, func(g *region) {
		id := g.mustAdd("shop", "first")
		g.setPolicy(0)
		g.refused(g.keeper.EndPolicy(g.ctx, "s3://another"), lifecycle.ErrInvalid)
		g.must(g.keeper.EndPolicy(g.ctx, vaultURL))
		time.Sleep(time.Minute)
		sent := requestsTo(g.vault)
		g.must(g.write(id, "second"))
		time.Sleep(time.Hour)
		if requestsTo(g.vault) != sent || len(g.keeper.Arrears()) > 0 {
			t.Errorf("it goes on: %+v", g.keeper.Arrears())
		}
	})
}

func TestAShorterRetentionOfABackupWaitsThreeDays(t *testing.T) {
	withVault(t, func(r *rig, _ *simstore.Store) {
		r.create("shop")
		for i, step := range []struct{ after, ask, want time.Duration }{
			{0, 90 * day, 90 * day},
			{0, 10 * day, 90 * day},
			{2 * day, 0, 90 * day},
			{0, 20 * day, 90 * day}, // notice has been given of more
			{day + time.Minute, 0, 20 * day},
			{0, 5 * day, 20 * day},
			{2 * day, time.Hour, 20 * day}, // but not of this
			{2 * day, time.Hour, 20 * day},
			{0, 20 * day, 20 * day}, // which takes it back
			{2 * day, time.Hour, 20 * day},
			{3*day + time.Minute, time.Hour, time.Hour},
		} {
			time.Sleep(step.after)
			result, err := r.Backup(r.ctx, lifecycle.BackupRequest{Database: "shop", Retention: step.ask})
			r.must(err)
			if result.Retention != step.want {
				t.Errorf("after step %d the retention is %v, not %v", i, result.Retention, step.want)
			}
		}
	})
}

func TestAPolicyTakesBackAShorteningOfAnIdleDatabase(t *testing.T) {
	withRegion(t, 1, func(g *region) {
		id := g.mustAdd("shop", "first")
		for _, retention := range []time.Duration{90 * day, time.Hour} {
			g.setPolicy(retention)
			g.must(g.write(id, "again"))
			g.awaitRest(10 * time.Minute)
		}
		if m := g.backupOf(id); m.Retention != 90*day || m.Shortening.To != time.Hour {
			t.Errorf("the retention is %v, and is to be %+v", m.Retention, m.Shortening)
		}
		g.setPolicy(90 * day)
		g.awaitRest(10 * time.Minute)
		if m := g.backupOf(id); m.Shortening.To != 0 {
			t.Errorf("the retention is still to be %+v", m.Shortening)
		}
	})
}

func TestTheUpgradeComesBeforeAPolicyAndAShortening(t *testing.T) {
	withVaultAt(t, version.Release040, func(r *rig, _ *simstore.Store) {
		r.refused(second(r.NewKeeper(lifecycle.Identity{}).SetPolicy(r.ctx, "", 0)), version.ErrNotFinalised)
		r.create("shop")
		r.backUp("shop", false)
		result, err := r.Backup(r.ctx, lifecycle.BackupRequest{Database: "shop", Retention: time.Hour})
		if err != nil || result.Shortening != (backup.Shortening{}) {
			t.Errorf("the backup has %+v, which release 0.4.0 cannot read: %v", result.Shortening, err)
		}
	})
}
