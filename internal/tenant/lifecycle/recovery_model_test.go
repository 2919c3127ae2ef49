package lifecycle_test

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
	"github.com/varvedb/varve/internal/tenant/system"
)

var recoverySeeds = flag.Uint64("recovery-seeds", 8, "how many seeds TestRecoveriesMatchAModel runs")

// tenant is what a name stands for at some moment.
type tenant struct {
	id   base.DatabaseID
	word string
	pace int
}

// moment is the model of a cluster. Of the system, it asks only for the IDs of new databases.
type moment struct {
	at        base.Timestamp
	tenants   map[string]tenant
	passwords map[string]string
}

func (m moment) accounts() (accounts [][]byte) {
	for _, user := range slices.Sorted(maps.Keys(m.passwords)) {
		accounts = append(accounts, []byte(user+":"+m.passwords[user]))
	}
	return accounts
}

// life is a cluster to which random things happen.
type life struct {
	*rig
	*rand.Rand
	moment
	past    []moment
	dropped map[string][]tenant
	excuse  string // of the last recovery that was not whole
}

var someNames = []string{"a", "b", "c"}

func (l *life) pass() {
	time.Sleep(10 * time.Second)
	l.at = base.TimestampOf(time.Now())
	l.past = append(l.past, moment{l.at, maps.Clone(l.tenants), maps.Clone(l.passwords)})
	time.Sleep(10 * time.Second)
}

func (l *life) write(name string) {
	d := l.tenants[name]
	d.word = fmt.Sprint(l.Uint32())
	l.say(name, d.word)
	l.tenants[name] = d
}

func (l *life) bury(name string) {
	if d, ok := l.tenants[name]; ok {
		l.dropped[name] = append(l.dropped[name], d)
		delete(l.tenants, name)
	}
}

func (l *life) change() {
	name, other := someNames[l.IntN(3)], someNames[l.IntN(3)]
	d, exists := l.tenants[name]
	_, taken := l.tenants[other]
	then := l.past[l.IntN(len(l.past))]
	switch dice := l.IntN(10); {
	case dice == 0:
		row := system.Row{Key: []byte(name), Value: fmt.Append(nil, l.Uint32()), Deleted: name == other}
		l.must(l.System.Apply(l.ctx, system.Change{AccountRows: []system.Row{row}}))
		l.passwords[name] = string(row.Value)
		if row.Deleted {
			delete(l.passwords, name)
		}
	case !exists && dice < 4 && len(l.dropped[name]) > 0:
		l.must(second(l.Undrop(l.ctx, name, "")))
		last := len(l.dropped[name]) - 1
		l.tenants[name], l.dropped[name] = l.dropped[name][last], l.dropped[name][:last]
	case !exists && dice < 7 && then.tenants[other] != (tenant{}):
		made, err := l.Restore(l.ctx, then.tenants[other].id.String(), then.at, name)
		l.must(cmp.Or(err, l.SetPace(l.ctx, name, 0)))
		l.tenants[name] = tenant{made.ID, then.tenants[other].word, 0}
	case !exists && dice < 9 && taken:
		made, err := l.Branch(l.ctx, other, name)
		l.must(err)
		l.tenants[name] = tenant{made.ID, l.tenants[other].word, l.tenants[other].pace}
	case !exists:
		l.tenants[name] = tenant{id: l.create(name).ID()}
		l.write(name)
	case dice < 3:
		l.drop(name)
		l.bury(name)
	case dice < 7 && name != other:
		l.must(l.Rename(l.ctx, name, "", other, true))
		l.bury(other)
		l.tenants[other] = d
		delete(l.tenants, name)
	case dice == 7:
		d.pace = 10 + l.IntN(100)
		l.must(l.SetPace(l.ctx, name, d.pace))
		l.tenants[name] = d
	default:
		l.write(name)
	}
}

// runBackup is varve backup, of a name or with "" of everything. It is interrupted once goOn is false.
func (r *rig) runBackup(url, name string, goOn func() bool) {
	store, err := r.Env.Stores.At(r.ctx, url)
	r.must(err)
	databases := []system.Database{{Name: name}}
	if name == "" {
		state, err := r.BackupSystem(r.ctx, store, "cluster")
		r.must(err)
		databases = state.Databases()
	}
	for _, d := range databases {
		if !goOn() {
			return
		}
		r.must(second(r.Backup(r.ctx, lifecycle.BackupRequest{Database: d.Name, URL: url})))
	}
	departures, err := r.Departures(r.ctx, store, name)
	r.must(err)
	for i := 0; i < len(departures) && goOn(); i++ {
		r.must(second(r.LastRound(r.ctx, lifecycle.BackupRequest{Database: departures[i].ID.String(), URL: url}, departures[i].Until)))
	}
}

func toTheEnd() bool { return true }

// recovers reports whether a recovery claims to be whole. It must then be right.
func (l *life) recovers(r lifecycle.RecoveryRequest, want tenant) bool {
	r.As = base.NewDatabaseID().String()[:20]
	got, err := l.Recover(l.ctx, r)
	if err != nil || len(got.Lacks) > 0 {
		l.excuse = fmt.Sprintf("%+v: %v %v", r, err, got.Lacks)
		return false
	}
	if pace := l.state().Settings(got.ID).Pace; got.Source != want.id || r.Settings != nil && pace != r.Settings.Pace {
		l.t.Fatalf("%+v gave %v with the pace %d, not %+v", r, got.Source, pace, want)
	}
	l.says(r.As, want.word)
	l.node.Release(got.ID)
	return true
}

// recoversAll is recovers for a cluster. A backup of release 0.3.0 has only each database's last settings.
func (l *life) recoversAll(url string, want moment, withSettings bool) bool {
	c, err := l.FindCluster(l.ctx, lifecycle.RecoveryRequest{URL: url, At: want.at})
	if err != nil || len(c.Lacks) > 0 {
		l.excuse = fmt.Sprintf("%s at %v: %v %v", url, want.at, err, c.Lacks)
		return false
	}
	if len(c.Databases) != len(want.tenants) || !slices.EqualFunc(c.Accounts, want.accounts(), bytes.Equal) {
		l.t.Fatalf("%s gave %v and %s, not %+v", url, c.Databases, c.Accounts, want)
	}
	whole := true
	for _, d := range c.Databases {
		if withSettings && c.Own[d.ID].Pace != want.tenants[d.Name].pace {
			l.t.Fatalf("%s gave %s the settings %+v, not those of %+v", url, d.Name, c.Own[d.ID], want)
		}
		whole = l.recovers(lifecycle.RecoveryRequest{Database: d.ID.String(), URL: url, At: want.at, Settings: new(c.Own[d.ID])}, want.tenants[d.Name]) && whole
	}
	return whole
}

// replicate copies the node's store to a new URL, but for some objects.
func (r *rig) replicate(late func(name string) bool) (url string) {
	replica := simstore.NewMemory()
	synctest.Wait()
	for _, name := range r.objects() {
		if data, err := r.Env.Store.Peek(r.ctx, name, objstore.Range{}, nil); err == nil && !late(name) {
			r.must(replica.Create(r.ctx, name, data))
		}
	}
	url = base.NewDatabaseID().String()
	r.others.Store(url, replica)
	return url
}

func (r *rig) objects() (names []string) {
	r.must(r.Env.Store.Walk(r.ctx, "", func(page []objstore.Entry) (string, error) {
		for _, entry := range page {
			names = append(names, entry.Name)
		}
		return names[len(names)-1], nil
	}))
	return names
}

// replicas returns a whole copy of the store, and some that lack objects. Each has a trace of
// all that it lacks, since it has a last commit, which changes nothing, of every database.
func (l *life) replicas() (urls []string) {
	earlier := l.objects()
	for name, d := range l.tenants {
		l.say(name, d.word)
	}
	l.must(l.System.Apply(l.ctx, system.Change{}))
	for _, share := range []float64{0, 0.02, 0.1, 0.3} {
		urls = append(urls, l.replicate(func(name string) bool { return slices.Contains(earlier, name) && l.Float64() < share }))
	}
	return urls
}

// Every recovery is exact, or says that it is not. After a run has ended, a backup has every moment since its first.
func TestRecoveriesMatchAModel(t *testing.T) {
	for seed := range *recoverySeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			withVault(t, func(r *rig, _ *simstore.Store) {
				l := &life{rig: r, Rand: rand.New(rand.NewPCG(seed, 0)), dropped: map[string][]tenant{}}
				l.tenants, l.passwords = map[string]tenant{"a": {id: r.create("a").ID()}}, map[string]string{}
				l.write("a")
				r.others.Store("one", simstore.NewMemory())
				backUp := func(goOn func() bool) {
					r.runBackup("all", "", goOn)
					if _, found := r.state().Find("a"); found {
						r.runBackup("one", "a", goOn)
					}
				}
				backUp(toTheEnd)
				for l.pass(); len(l.past) < 30 || l.tenants["a"] == (tenant{}); l.pass() {
					l.change()
					if l.IntN(5) == 0 {
						backUp(func() bool { return l.IntN(4) > 0 })
					}
				}
				backUp(toTheEnd)
				l.judge(l.replicas())
			})
		})
	}
}

func (l *life) judge(replicas []string) {
	l.at = backup.End
	for _, m := range append(l.past, l.moment) {
		if !l.recoversAll("all", m, true) {
			l.t.Fatalf("the backup lacks the cluster: %s", l.excuse)
		}
		for i, url := range replicas {
			if !l.recoversAll(url, m, true) && i == 0 && m.at == backup.End {
				l.t.Fatalf("a whole replica lacks the cluster: %s", l.excuse)
			}
		}
		for name, want := range m.tenants {
			for _, url := range []string{"all", "one", replicas[l.IntN(len(replicas))]} {
				if due := url == "all" || url == "one" && name == "a"; url == "one" && !due {
					continue
				} else if !l.recovers(lifecycle.RecoveryRequest{Database: name, URL: url, At: m.at}, want) && due {
					l.t.Fatalf("a backup lacks a database: %s", l.excuse)
				}
			}
		}
	}
}
