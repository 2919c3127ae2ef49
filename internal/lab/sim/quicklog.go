package sim

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
)

// quickFaults strike, along with all the others, in runs that have log stores.
var quickFaults = []fault{
	{"log store out", 4, (*incident).cutOffLogStore},
	{"two log stores out", 3, (*incident).cutOffTwoLogStores},
	{"log store emptied", 3, (*incident).emptyLogStore},
	{"log store destroyed", 2, (*incident).destroyLogStore},
	{"log stores given up", 1, (*incident).giveUpLogStores},
	{"log store weather", 2, (*incident).changeLogWeather},
	{"forgotten seals", 5, (*incident).forgetSeals},
	{"forgotten segments", 5, (*incident).forgetSegments},
	{"zone failure", 3, (*incident).failZone},
}

// zones is a run's log stores, one in each of three zones. Any may be slow or cut off. The protocol
// survives the loss of only one, so only the store in the fragile zone is ever emptied or destroyed.
type zones struct {
	world   *world
	fragile int

	mu      sync.Mutex
	stores  map[string]*logStore // by URL, with those that have been replaced
	set     logstore.Set         // by zone
	givenUp bool
	markers int
	pools   []*logstore.Pool
}

type logStore struct {
	*simstore.Store
	objects   *storeWatcher
	destroyed bool
}

func newZones(w *world) *zones {
	z := &zones{world: w, fragile: w.dice("zones").IntN(3), stores: map[string]*logStore{}, set: make(logstore.Set, 3)}
	for zone := range z.set {
		z.takeOn(zone, "")
	}
	return z
}

// takeOn gives a zone's store a new marker, or if url is empty gives the zone a new store.
func (z *zones) takeOn(zone int, url string) {
	z.mu.Lock()
	defer z.mu.Unlock()
	if url == "" {
		url = fmt.Sprintf("sim://%d", len(z.stores))
		objects := z.world.objects.watchLogStore(url)
		z.stores[url] = &logStore{Store: simstore.New(objects, z.world.seed+uint64(len(z.stores))+1), objects: objects}
		z.stores[url].SetFaults(simstore.Zonal())
	} else if z.set[zone].URL != url {
		return // it has been replaced meanwhile
	}
	z.markers++
	ref := logstore.Ref{URL: url, Marker: fmt.Sprint(logstore.MarkerPrefix, z.markers)}
	_ = z.stores[url].objects.Create(context.Background(), ref.Marker, logstore.MarkerObject(ref.Marker)) // there are no faults down here
	z.set = slices.Clone(z.set)
	z.set[zone] = ref
	z.announceLocked()
}

func (z *zones) announceLocked() {
	for _, pool := range z.pools {
		if z.givenUp {
			pool.Want(nil)
		} else {
			pool.Want(z.set)
		}
	}
}

// poolFor returns a process's way to the stores, on which it is paused and trapped as it is on the way to the main store.
func (z *zones) poolFor(p *process, seed uint64) *logstore.Pool {
	pool := logstore.NewPool(logstore.Config{Client: objstore.Config{Seed: seed}, Open: func(_ context.Context, url string) (objstore.Bucket, error) {
		z.mu.Lock()
		defer z.mu.Unlock()
		return route{p, z.stores[url].Bucket(p.name)}, nil
	}})
	z.mu.Lock()
	defer z.mu.Unlock()
	z.pools = append(z.pools, pool)
	z.announceLocked()
	return pool
}

func (z *zones) in(zone int) *logStore {
	z.mu.Lock()
	defer z.mu.Unlock()
	return z.stores[z.set[zone].URL]
}

// sturdy returns the two zones that are not fragile, in either order.
func (z *zones) sturdy(d dice) (one, other int) {
	step := 1 + d.IntN(2)
	return (z.fragile + step) % 3, (z.fragile + 2*step) % 3
}

func (z *zones) edit(s *logStore, edit func(*simstore.Faults)) {
	z.mu.Lock()
	defer z.mu.Unlock()
	f := s.Faults()
	if f.ClientOutages == nil {
		f.ClientOutages = map[string]simstore.Outage{}
	}
	edit(&f)
	if !s.destroyed {
		s.SetFaults(f)
	}
}

// cut keeps a process from the stores of some zones, or every process if p is nil, until heal is called.
func (z *zones) cut(p *process, how simstore.Outage, zones ...int) (heal func()) {
	var stores []*logStore
	for _, zone := range zones {
		stores = append(stores, z.in(zone))
	}
	set := func(how simstore.Outage) {
		for _, s := range stores {
			z.edit(s, func(f *simstore.Faults) {
				if p == nil {
					f.Outage = how
				} else {
					f.ClientOutages[p.name] = how
				}
			})
		}
	}
	who := "everyone"
	if p != nil {
		who = p.name
	}
	z.world.tell("%s is cut off (%s) from the log stores of zones %v", who, how, zones)
	set(how)
	return func() {
		z.world.tell("%s reaches zones %v again", who, zones)
		set(simstore.NoOutage)
	}
}

// empty has the fragile store lose everything, and returns it.
func (z *zones) empty() *logStore {
	s := z.in(z.fragile)
	z.world.tell("log store %s, in zone %d, is emptied", s.objects.url, z.fragile)
	s.objects.empty()
	return s
}

func (z *zones) calm() {
	z.mu.Lock()
	defer z.mu.Unlock()
	for _, s := range z.stores {
		if !s.destroyed {
			s.SetFaults(simstore.Zonal())
		}
	}
}

func (z *zones) close() {
	for _, s := range z.stores {
		s.Close()
	}
}

// checkSwept wants nothing left in the stores that still answer but markers and seals.
func (z *zones) checkSwept() {
	for url, s := range z.stores {
		entries, _ := s.objects.List(context.Background(), layout.SharedLogs, "", 1<<30)
		for _, entry := range entries {
			if !s.destroyed && !wal.LooksSealed(entry) {
				z.world.fail("leak: %s outlives its log in %s", entry.Name, url)
			}
		}
	}
}

func (i *incident) cutOffLogStore() {
	defer i.zones.cut(oneOf(i.dice, nil, i.victim), i.drawOutage(), i.dice.IntN(3))()
	healed := time.After(i.absence())
	if i.dice.chance(0.3) {
		i.peek()
	}
	i.maybeTakeOver()
	<-healed
}

// cutOffTwoLogStores should send a live writer to the main store, and keep a successor waiting unless that has happened.
func (i *incident) cutOffTwoLogStores() {
	defer i.zones.cut(oneOf(i.dice, nil, i.victim), i.drawOutage(), i.dice.Perm(3)[:2]...)()
	d := i.absence()
	healed := time.After(d)
	time.Sleep(i.dice.between(0, d))
	oneOf(i.dice, func() {}, i.peek, i.takeOver, i.crash)()
	<-healed
}

func (i *incident) emptyLogStore() {
	s := i.zones.empty()
	i.maybeTakeOver()
	time.Sleep(i.absence())
	if i.dice.chance(0.7) {
		i.zones.takeOn(i.zones.fragile, s.objects.url)
	}
}

func (i *incident) destroyLogStore() {
	s, how := i.zones.empty(), oneOf(i.dice, simstore.Refuse, simstore.BlackHole)
	i.zones.edit(s, func(f *simstore.Faults) {
		f.Outage, f.ClientOutages = how, nil
		s.SetFaults(*f)
		s.destroyed = true
	})
	i.maybeTakeOver()
	time.Sleep(i.absence())
	i.tell("log store %s is replaced", s.objects.url)
	i.zones.takeOn(i.zones.fragile, "")
}

func (i *incident) giveUpLogStores() {
	for _, givenUp := range []bool{true, false} {
		i.tell("the log stores are given up: %v", givenUp)
		i.zones.mu.Lock()
		i.zones.givenUp = givenUp
		i.zones.announceLocked()
		i.zones.mu.Unlock()
		time.Sleep(i.absence())
	}
}

func (i *incident) changeLogWeather() {
	for zone := range 3 {
		next := drawWeather(i.dice)
		if i.dice.chance(0.7) {
			next.Latency = simstore.Between(ms, oneOf(i.dice, 10*ms, 50*ms))
		}
		i.tell("the log store of zone %d is now %+v", zone, next)
		i.zones.edit(i.zones.in(zone), func(f *simstore.Faults) {
			next.Outage, next.ClientOutages = f.Outage, f.ClientOutages
			*f = next
		})
	}
}

// replaceAvoiding has the tenant taken over by a process that cannot reach one zone, and waits for that.
func (i *incident) replaceAvoiding(zone int) {
	p := i.bystander()
	defer i.zones.cut(p, i.drawOutage(), zone)()
	next := &instance{process: p, tenant: i.tenant, opts: drawOptions(i.dice)}
	if i.launch(next, i.dice.fork()) {
		next.await(10 * time.Second)
	}
}

// forgetSeals has a writer wake to find no seal: one store has never had them, and the other that it can reach has been emptied.
func (i *incident) forgetSeals() {
	sealed, unsealed := i.zones.sturdy(i.dice)
	const asleep = 10 * time.Second
	i.victim.pause(asleep)
	defer i.zones.cut(i.victim, oneOf(i.dice, simstore.Refuse, simstore.BlackHole), sealed)()
	i.replaceAvoiding(unsealed)
	s := i.zones.empty()
	i.victim.awake()
	time.Sleep(i.dice.between(0, time.Second))
	i.peek()
	i.zones.takeOn(i.zones.fragile, s.objects.url)
}

// forgetSegments has a successor find no segment: one store has never had them, and the other that it can reach has been emptied.
func (i *incident) forgetSegments() {
	holding, lacking := i.zones.sturdy(i.dice)
	heal := i.zones.cut(i.victim, oneOf(i.dice, simstore.Refuse, simstore.BlackHole), lacking)
	time.Sleep(i.dice.between(0, 2*time.Second))
	i.victim.crash()
	heal()
	emptied, after := make(chan *logStore, 1), i.dice.between(0, oneOf(i.dice, 0, 2*time.Second))
	i.faults.Go(func() {
		time.Sleep(after)
		emptied <- i.zones.empty()
	})
	i.replaceAvoiding(holding)
	i.zones.takeOn(i.zones.fragile, (<-emptied).objects.url)
}

// failZone loses the writer and a log store together.
func (i *incident) failZone() {
	defer i.zones.cut(nil, simstore.BlackHole, i.dice.IntN(3))()
	healed := time.After(i.absence())
	i.failNode()
	<-healed
}
