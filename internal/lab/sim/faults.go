package sim

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/lab/simstore"
)

// A fault runs in a goroutine of its own, so faults overlap. It returns once it has healed.
type fault struct {
	name   string
	weight int
	strike func(*incident)
}

var faults = []fault{
	{"takeover", 2, (*incident).takeOver},
	{"duel", 2, (*incident).duel},
	{"crash", 2, (*incident).crash},
	{"pause", 3, (*incident).pause},
	{"cut off", 3, (*incident).cutOff},
	{"ambush", 1, (*incident).ambush},
	{"trapped writer", 2, (*incident).trapWriter},
	{"trapped successor", 3, (*incident).trapSuccessor},
	{"handover", 2, (*incident).handOver},
	{"standby", 3, (*incident).standBy},
	{"flood", 2, (*incident).flood},
	{"outage", 1, (*incident).outage},
	{"weather", 2, (*incident).changeWeather},
	{"clock jump", 1, (*incident).jumpClock},
	{"bad disk", 1, (*incident).spoilDisk},
}

// incident is what a fault has to work with.
type incident struct {
	*world
	dice   dice
	tenant *tenant
	node   int      // the victim's
	victim *process // the tenant's writer, if it has one
}

// storm strikes with the plan's faults, and returns when the last has healed.
func (w *world) storm() {
	d := w.dice("storm")
	menu, kinds := []fault{faults[0]}, faults
	if w.plan.sharing {
		kinds = slices.Concat(faults, sharingFaults)
	}
	if w.plan.quick {
		kinds = slices.Concat(kinds, quickFaults)
	}
	for _, f := range kinds {
		if d.chance(0.6) {
			menu = append(menu, slices.Repeat([]fault{f}, f.weight)...)
		}
	}
	w.newIncident(d.fork()).changeWeather()
	for range w.plan.faults {
		w.placeTenants(d.fork())
		if w.plan.replicas && d.chance(0.5) {
			w.faults.Go(w.newIncident(d.fork()).standBy)
		}
		time.Sleep(d.between(0, w.plan.faultGap))
		if d.chance(0.02) {
			w.lull(d.between(time.Minute, 10*time.Minute))
		}
		f, i := oneOf(d, menu...), w.newIncident(d.fork())
		w.count("fault: "+f.name, 1)
		w.faults.Go(func() { f.strike(i) })
	}
	w.faults.Wait()
}

// placeTenants finds a node for each tenant that no process is looking after.
func (w *world) placeTenants(d dice) {
	node := -1
	for _, t := range w.tenants {
		if len(w.instances(t)) > 0 {
			continue
		}
		if node < 0 || !w.plan.sharing || d.chance(0.2) { // a log is of more interest with several members
			node = d.IntN(w.plan.nodes)
		}
		w.open(w.process(node), t, d)
	}
}

// lull lets time pass without clients. That costs next to nothing, however long.
func (w *world) lull(d time.Duration) {
	w.tell("clients rest for %v", d.Round(time.Second))
	w.mu.Lock()
	w.lullUntil = time.Now().Add(d)
	w.mu.Unlock()
	time.Sleep(d)
}

func (w *world) newIncident(d dice) *incident {
	i := &incident{world: w, dice: d, tenant: oneOf(d, w.tenants...), node: d.IntN(w.plan.nodes)}
	if in := w.writer(i.tenant); in != nil {
		w.mu.Lock()
		if node := slices.Index(w.nodes, in.process); node >= 0 {
			i.node = node
		}
		w.mu.Unlock()
	}
	i.victim = w.process(i.node)
	return i
}

func (i *incident) bystander() *process {
	return i.process((i.node + 1 + i.dice.IntN(i.plan.nodes-1)) % i.plan.nodes)
}

// absence is how long a process is away: from less than any lease to more than a
// successor needs to take over, archive the old log and delete it.
func (i *incident) absence() time.Duration {
	return i.dice.between(100*ms, oneOf(i.dice, 2*time.Second, 10*time.Second, 20*time.Second))
}

func (i *incident) takeOver() { i.open(i.bystander(), i.tenant, i.dice) }

func (i *incident) maybeTakeOver() {
	time.Sleep(i.dice.between(0, time.Second))
	if i.dice.chance(0.8) {
		i.takeOver()
	}
}

func (i *incident) duel() {
	gap := oneOf(i.dice, 0, 300*ms, 2*time.Second)
	for _, node := range i.dice.Perm(i.plan.nodes) {
		i.open(i.process(node), i.tenant, i.dice)
		time.Sleep(i.dice.between(0, gap))
	}
}

func (i *incident) crash() {
	i.victim.crash()
	time.Sleep(i.dice.between(0, time.Second))
	i.open(i.process(i.dice.IntN(i.plan.nodes)), i.tenant, i.dice)
}

func (i *incident) pause() {
	i.victim.pause(i.absence())
	i.maybeTakeOver()
	i.victim.awake()
}

func (i *incident) drawOutage() simstore.Outage {
	return oneOf(i.dice, simstore.Refuse, simstore.BlackHole, simstore.OneWay)
}

func (i *incident) cutOff() { i.isolate(i.absence(), i.maybeTakeOver) }

// ambush leaves a lease no slack. On a fast store, the writer renews it, is cut
// off and replaced at once, and is asked for a read as soon as its successor serves.
func (i *incident) ambush() {
	old := i.writer(i.tenant)
	if old == nil {
		return
	}
	i.editWeather(func(f *simstore.Faults) { f.Latency = simstore.Between(ms, 5*ms) })
	ctx, cancel := context.WithTimeout(old.ctx, 2*old.opts.Lease)
	defer cancel()
	c := old.newClient(i.dice.fork())
	c.expect(c.markOnly(ctx))
	i.isolate(2*old.opts.Lease, func() {
		next := &instance{process: i.bystander(), tenant: i.tenant, opts: drawOptions(i.dice)}
		if i.launch(next, i.dice.fork()) && next.await(2*old.opts.Lease) {
			c.expect(c.read(ctx, c.db.Snapshot, []step{c.drawRead()}))
		}
	})
}

func (i *incident) isolate(d time.Duration, meanwhile func()) {
	how := i.drawOutage()
	i.tell("%s is cut off (%s) for %v", i.victim.name, how, d.Round(ms))
	healed := time.After(d)
	i.editWeather(func(f *simstore.Faults) { f.ClientOutages[i.victim.name] = how })
	if i.plan.quick && i.dice.chance(0.8) {
		defer i.zones.cut(i.victim, how, 0, 1, 2)()
	}
	meanwhile()
	<-healed
	i.editWeather(func(f *simstore.Faults) { delete(f.ClientOutages, i.victim.name) })
}

func (i *incident) outage() {
	how, d := i.drawOutage(), i.absence()
	i.tell("the store is out (%s) for %v", how, d.Round(ms))
	i.editWeather(func(f *simstore.Faults) { f.Outage = how })
	time.Sleep(d)
	i.editWeather(func(f *simstore.Faults) { f.Outage = simstore.NoOutage })
}

func (i *incident) changeWeather() {
	next := drawWeather(i.dice)
	i.tell("the store is now %+v", next)
	i.editWeather(func(f *simstore.Faults) {
		next.Outage, next.ClientOutages = f.Outage, f.ClientOutages
		*f = next
	})
}

func (w *world) editWeather(edit func(*simstore.Faults)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f := w.store.Faults()
	if f.ClientOutages == nil {
		f.ClientOutages = map[string]simstore.Outage{}
	}
	edit(&f)
	w.store.SetFaults(f)
}

func (i *incident) trapWriter() { i.trap(i.victim, oneOf(i.dice, requestKinds...), func() {}) }

func (i *incident) trapSuccessor() {
	p := i.bystander()
	i.trap(p, oneOf(i.dice, "manifest", "manifest", "seal", "seal", "get", "list"), func() { i.open(p, i.tenant, i.dice) })
}

// trap crashes or pauses a process at one of its next requests of a kind, and
// then has another take over.
func (i *incident) trap(p *process, request string, provoke func()) {
	sprung, crash, d := make(chan struct{}), i.dice.chance(0.5), i.absence()
	t := &trap{request: request, skip: i.dice.IntN(3), after: i.dice.chance(0.5)}
	t.spring = func() {
		i.tell("%s is trapped at a request: %s, applied: %v", p.name, request, t.after)
		if crash {
			p.crash()
		} else {
			p.pause(d)
		}
		close(sprung)
	}
	p.setTrap(t)
	provoke()
	select {
	case <-sprung:
		i.maybeTakeOver()
		p.awake()
	case <-time.After(5 * time.Second):
		p.setTrap(nil)
	}
}

// handOver moves a tenant in good order, though the successor may not wait.
func (i *incident) handOver() {
	if i.dice.chance(0.2) {
		i.takeOver()
	}
	i.closeWriter()
	i.open(i.process(i.dice.IntN(i.plan.nodes)), i.tenant, i.dice)
}

// closeWriter may be spoiled by another fault, or by a short deadline.
func (i *incident) closeWriter() {
	in := i.writer(i.tenant)
	if in == nil {
		return
	}
	in.awake()
	ctx, cancel := context.WithTimeout(in.ctx, oneOf(i.dice, 200*ms, 10*time.Second, 10*time.Second))
	defer cancel()
	i.tell("%s hands %s over", in.name, i.tenant.name)
	if in.db.Close(ctx) == nil {
		i.count("handovers", 1)
	}
}

// standBy follows a tenant through whatever else happens to it, and then takes it
// over, by agreement or by force.
func (i *incident) standBy() {
	p, opts := i.bystander(), drawOptions(i.dice)
	standby, err := db.Follow(p.ctx, p.env, i.tenant.id, opts)
	if err != nil {
		if p.ctx.Err() == nil {
			i.fail("unexpected error: on %s: %v", p.name, err)
		}
		return
	}
	i.tell("%s follows %s", p.name, i.tenant.name)
	if i.plan.replicas {
		defer i.serveReads(p, standby)()
	} else if i.world.dice("advice").chance(0.5) {
		ctx, stop := context.WithCancel(p.ctx)
		defer stop()
		i.faults.Go(func() { i.advise(ctx, standby) })
	}
	sleep(p.ctx, i.absence())
	if i.dice.chance(0.5) {
		ctx, cancel := context.WithTimeout(p.ctx, 5*time.Second)
		defer cancel()
		_ = standby.Warm(ctx) // it only saves time
		i.closeWriter()
	}
	if !i.launch(&instance{process: p, tenant: i.tenant, opts: opts, standby: standby}, i.dice.fork()) {
		standby.Close()
	}
}

// advise tells a standby the position of whoever believes itself to be the writer, rightly or not.
func (i *incident) advise(ctx context.Context, standby *db.Standby) {
	for sleep(ctx, 300*ms) {
		if all := i.instances(i.tenant); len(all) > 0 && all[0].serving() {
			standby.Advise(all[0].db.Position())
		}
	}
}

// flood sends more at once than segments can carry, so that the log spills its
// backlog, and replaces the writer meanwhile.
func (i *incident) flood() {
	in := i.writer(i.tenant)
	if in == nil || i.plan.large == 0 {
		return
	}
	i.tell("%s is flooded", in.name)
	ctx, cancel := context.WithTimeout(in.ctx, 10*time.Second)
	defer cancel()
	var clients sync.WaitGroup
	for range 5 {
		c := in.newClient(i.dice.fork())
		c.large = 0.6
		clients.Go(func() { c.expect(c.operate(ctx)) })
	}
	i.maybeTakeOver()
	clients.Wait()
}

func (i *incident) jumpClock() {
	i.victim.clock.jump(i.dice)
	i.tell("the clock of %s jumps to %v", i.victim.name, i.victim.clock.Wall())
}

// spoilDisk deletes a disk cache, or scribbles on it, while it is in use. Errors
// only mean that the cache got to a file first.
func (i *incident) spoilDisk() {
	if i.victim.disk == "" {
		return
	}
	i.tell("the disk of %s goes bad", i.victim.name)
	if i.dice.chance(0.5) {
		_ = os.RemoveAll(i.victim.disk)
		return
	}
	names, _ := filepath.Glob(filepath.Join(i.victim.disk, "*"))
	for _, name := range names {
		if data, _ := os.ReadFile(name); len(data) > 0 {
			for range 1 + len(data)/500 {
				data[i.dice.IntN(len(data))]++
			}
			_ = os.WriteFile(name, data, 0o600)
		}
	}
}
