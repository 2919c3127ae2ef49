package sim

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/sharedlog"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/lab/simstore"
)

// sharingFaults strike, along with all the others, in runs whose nodes have shared logs.
var sharingFaults = []fault{
	{"change of logs", 4, (*incident).changeLogs},
	{"trapped change of logs", 3, (*incident).trapChange},
	{"takeover during a change", 3, (*incident).takeOverMover},
	{"node failure", 3, (*incident).failNode},
	{"trapped closer", 3, (*incident).trapCloser},
	{"member ambush", 3, (*incident).ambushMember},
	{"reopening", 1, (*incident).reopen},
	{"shutdown", 1, (*incident).shutDown},
	{"stuck archives", 2, (*incident).blockArchives},
	{"collection", 4, (*incident).collect},
	{"restore", 2, (*incident).restore},
	{"peek", 3, (*incident).peek},
}

// shared turns a plan into one with several small tenants on few nodes, so that logs have many members.
func (p plan) shared(d dice) plan {
	p.sharing = true
	p.nodes, p.tenants, p.clients = 2+d.IntN(2), 2+d.IntN(3), 2+d.IntN(2)
	p.faultGap = oneOf(d, time.Second, 3*time.Second, 6*time.Second)
	return p
}

// drawSharing is called for each process, so one database's stays seldom have the same lease or window.
func drawSharing(d dice) *sharedlog.Config {
	return &sharedlog.Config{
		Lease:         oneOf(d, 300*ms, time.Second, 2*time.Second, 6*time.Second),
		Window:        oneOf[base.Slot](d, 1, 2, 3, 8, 32),
		Pace:          oneOf(d, wal.DefaultPace, wal.Pace{Base: 100, Max: 100, CommitsPerSegment: 1}),
		RecordEvery:   oneOf(d, 100*ms, time.Second, 5*time.Second),
		StuckAfter:    oneOf(d, time.Second, 5*time.Second, 30*time.Second),
		Backoff:       oneOf(d, ms, ms, 5*time.Second),
		MinDatabases:  oneOf(d, 1, 1, 2),
		DigestMembers: 1,
	}
}

// lease returns the longest lease that the instance can hold.
func (in *instance) lease() time.Duration {
	if in.env.Sharing == nil {
		return in.opts.Lease
	}
	return max(in.opts.Lease, in.env.Sharing.Lease)
}

// residents returns the instances that serve on a process, whether or not they have been replaced.
func (w *world) residents(p *process) (found []*instance) {
	for _, t := range w.tenants {
		for _, in := range w.instances(t) {
			if in.process == p && in.serving() {
				found = append(found, in)
			}
		}
	}
	return found
}

// flip asks a database to leave the kind of log that it is in.
func (in *instance) flip() {
	choice, to := db.LogShared, "a shared log"
	if s := in.db.Stats(); s.SharedLog && !s.PrivateLog {
		choice, to = db.LogOwn, "its own log"
	}
	in.world.tell("%s is to move %s to %s", in.name, in.tenant.name, to)
	in.db.ChooseLog(choice)
}

// changeLogs moves a tenant to and fro, often before its last stay has been dropped.
func (i *incident) changeLogs() {
	in := i.writer(i.tenant)
	if in == nil {
		return
	}
	gap := oneOf(i.dice, 300*ms, 2*time.Second, 5*time.Second)
	for range 1 + i.dice.IntN(5) {
		in.flip()
		time.Sleep(i.dice.between(0, gap))
	}
}

func (i *incident) trapChange() {
	if in := i.writer(i.tenant); in != nil {
		i.trap(in.process, oneOf(i.dice, "manifest", "manifest", "log manifest", "log", "archive"), in.flip)
	}
}

// takeOverMover has the claim and the manifest that adds a stay come in either order.
func (i *incident) takeOverMover() {
	in := i.writer(i.tenant)
	if in == nil {
		return
	}
	steps := []func(){in.flip, i.takeOver}
	first := i.dice.IntN(2)
	steps[first]()
	time.Sleep(i.dice.between(0, oneOf(i.dice, 300*ms, 2*time.Second)))
	steps[1-first]()
}

// failNode has the other nodes take all of the victim's tenants, so that several end one log together.
func (i *incident) failNode() {
	residents := i.residents(i.victim)
	takeAll := func() {
		gap := oneOf(i.dice, 0, 300*ms, 3*time.Second)
		for _, in := range residents {
			i.open(i.bystander(), in.tenant, i.dice)
			time.Sleep(i.dice.between(0, gap))
		}
	}
	switch i.dice.IntN(3) {
	case 0:
		i.victim.crash()
		takeAll()
	case 1:
		i.victim.pause(i.absence())
		takeAll()
		i.victim.awake()
	default:
		i.isolate(i.absence(), takeAll)
	}
}

// trapCloser stops a successor part of the way through ending a log. Others may then finish, and collect the log.
func (i *incident) trapCloser() {
	p := i.bystander()
	collector := i.newIncident(i.dice.fork())
	i.faults.Go(func() {
		time.Sleep(collector.dice.between(2*time.Second, 8*time.Second))
		collector.collect()
	})
	i.trap(p, oneOf(i.dice, "log manifest", "log manifest", "seal", "get", "list"), func() { i.open(p, i.tenant, i.dice) })
}

// ambushMember leaves a shared lease no slack. The writer renews it, and loses only the replies that
// would tell it of a seal. Someone else may end or collect the log first. Then the tenant is taken,
// and its old writer is asked for a read as soon as the successor serves.
func (i *incident) ambushMember() {
	old := i.writer(i.tenant)
	if old == nil {
		return
	}
	i.editWeather(func(f *simstore.Faults) { f.Latency = simstore.Between(ms, 5*ms) })
	ctx, cancel := context.WithTimeout(old.ctx, 3*old.lease())
	defer cancel()
	c := old.newClient(i.dice.fork())
	c.expect(c.markOnly(ctx))
	if i.dice.chance(0.5) {
		c.expect(old.db.Checkpoint(ctx)) // which archives its parts, so that the log can be collected
	}
	i.isolate(2*old.lease(), func() {
		for _, other := range i.residents(old.process) {
			if other != old && i.dice.chance(0.7) {
				i.open(i.bystander(), other.tenant, i.dice)
			}
		}
		time.Sleep(i.dice.between(0, old.lease()/4))
		i.collectOn(i.bystander(), 0)
		next := &instance{process: i.bystander(), tenant: i.tenant, opts: drawOptions(i.dice)}
		if i.launch(next, i.dice.fork()) && next.await(2*old.lease()) {
			c.expect(c.read(ctx, c.db.Snapshot, []step{c.drawRead()}))
		}
	})
}

// reopen has a node take a tenant from itself, and so close its own log.
func (i *incident) reopen() {
	if in := i.writer(i.tenant); in != nil {
		i.tell("%s aborts %s", in.name, i.tenant.name)
		in.db.Abort()
		i.open(in.process, i.tenant, i.dice)
	}
}

// shutDown stops a node in good order, if its patience lasts. Its log then has no members.
func (i *incident) shutDown() {
	p := i.victim
	p.awake()
	i.tell("%s shuts down", p.name)
	ctx, cancel := context.WithTimeout(p.ctx, oneOf(i.dice, 500*ms, 10*time.Second, 10*time.Second))
	defer cancel()
	var closing sync.WaitGroup
	for _, in := range i.residents(p) {
		closing.Go(func() { _ = in.db.Close(ctx) }) // after a failure it is taken by force
	}
	closing.Wait()
	p.env.Close(ctx)
	p.crash()
}

// blockArchives has one member hold the floor down, while its commits and the others' go on.
func (i *incident) blockArchives() {
	d := i.absence()
	i.tell("the archives of %s are stuck for %v", i.tenant.name, d.Round(ms))
	i.mu.Lock()
	i.tenant.archivesStuckUntil = time.Now().Add(d)
	i.mu.Unlock()
	time.Sleep(i.dice.between(0, d))
	if i.dice.chance(0.3) {
		i.takeOver()
	}
	i.awaitArchives(context.Background(), i.tenant)
}

// awaitArchives returns when a tenant's archives can be written, or ctx has ended.
func (w *world) awaitArchives(ctx context.Context, t *tenant) {
	w.mu.Lock()
	left := time.Until(t.archivesStuckUntil)
	w.mu.Unlock()
	if left > 0 {
		sleep(ctx, left)
	}
}

// tenantOf returns the tenant that an object belongs to, or nil.
func (w *world) tenantOf(name string) *tenant {
	w.mu.Lock()
	defer w.mu.Unlock()
	i := slices.IndexFunc(w.tenants, func(t *tenant) bool { return strings.HasPrefix(name, t.id.String()) })
	if i < 0 {
		return nil
	}
	return w.tenants[i]
}

// collectorLinger outlasts every late request, and every error of a clock.
const collectorLinger = 24 * time.Hour

// collect runs a collector with little or no grace, which therefore closes some logs that are alive.
func (i *incident) collect() {
	p, grace := i.process(i.dice.IntN(i.plan.nodes)), oneOf(i.dice, 0, 0, time.Second, 5*time.Second)
	if i.dice.chance(0.3) {
		request := oneOf(i.dice, "log manifest", "seal", "delete")
		i.trap(p, request, func() { i.faults.Go(func() { i.collectOn(p, grace) }) })
		return
	}
	i.collectOn(p, grace)
}

func (w *world) collectOn(p *process, grace time.Duration) {
	w.tell("%s collects logs", p.name)
	ctx, cancel := context.WithTimeout(p.ctx, time.Minute)
	defer cancel()
	_, err := sharedlog.Collector{Store: p.env.Store, LogStores: p.env.LogStores, Clock: p.env.Clock, Grace: grace, Linger: collectorLinger}.Pass(ctx)
	if err != nil && ctx.Err() == nil && !errors.Is(err, wal.ErrLogStores) {
		w.fail("unexpected error: collecting logs on %s: %v", p.name, err)
	}
}

// checkLogsAreCollected runs when every tenant has been handed over and every process has gone.
// Nothing must then be left of the shared logs but their manifests, seals and waivers.
func (w *world) checkLogsAreCollected() {
	p := w.start("collector", "")
	for range 3 { // one to end and sweep, one for what landed late, and one for the index
		w.collectOn(p, time.Second)
		time.Sleep(2 * collectorLinger)
	}
	p.crash()
	w.running.Wait()
	if w.plan.quick {
		w.zones.checkSwept()
	}
	for _, entry := range w.objects.all(layout.SharedLogs) {
		if kindOf(entry.Name) != "log manifest" && !wal.LooksSealed(entry) && !w.objects.isWaiver(entry.Name) {
			w.fail("leak: %s outlives its log", entry.Name)
		}
	}
}
