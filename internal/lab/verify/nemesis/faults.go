package nemesis

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/varvedb/varve/internal/lab/localcluster"
	"github.com/varvedb/varve/internal/lab/verify/netcut"
	"github.com/varvedb/varve/internal/lab/verify/record"
)

// need is what we must have in hand to bring a fault about.
type need int

const (
	aStore need = iota
	nodes
	aCluster // with etcd
	aQuickLog
)

type fault struct {
	name      string
	needs     need
	strike    func(*blow)
	total     bool // nothing need be committed while it lasts
	onRequest bool
}

var faults = []fault{
	{name: "kill", needs: nodes, strike: (*blow).kill},
	{name: "power-loss", needs: nodes, strike: (*blow).cutPower},
	{name: "stop", needs: nodes, strike: (*blow).stop},
	{name: "pause", needs: nodes, strike: (*blow).pause},
	{name: "cut-store", needs: nodes, strike: (*blow).cutStoreSomehow},
	{name: "cut-clients", needs: aCluster, strike: func(b *blow) { b.cutSomehow(&b.hit().Clients) }},
	{name: "cut-peers", needs: aCluster, strike: (*blow).cutPeers},
	{name: "cut-etcd", needs: aCluster, strike: func(b *blow) { b.cutSomehow(&b.hit().etcd) }},
	{name: "isolate", needs: aCluster, strike: (*blow).isolate},
	{name: "bad-disk", needs: nodes, strike: (*blow).spoilDisk},
	{name: "wrong-clock", needs: nodes, strike: (*blow).wrongClock},
	{name: "move", needs: aCluster, strike: (*blow).move},
	{name: "lose-etcd", needs: aCluster, strike: (*blow).loseEtcd},
	{name: "destroy-all", needs: nodes, strike: (*blow).destroyAll, total: true},
	{name: "corrupt-pack", needs: aCluster, strike: (*blow).corruptPacks, total: true},
	{name: "full-link", strike: (*blow).narrowLink, total: true},
	{name: "outage", strike: (*blow).shortOutage, total: true},
	{name: "cut-log-store", needs: aQuickLog, strike: (*blow).cutLogStore},
	{name: "cut-two-log-stores", needs: aQuickLog, strike: (*blow).cutTwoLogStores},
	{name: "empty-log-store", needs: aQuickLog, strike: (*blow).emptyLogStore},
	{name: "forget-seals", needs: aQuickLog, strike: (*blow).forgetSeals},
	{name: "lose-log-store", needs: aQuickLog, strike: (*blow).loseLogStore},
	{name: "lose-zone", needs: aQuickLog, strike: (*blow).loseZone},
	{name: "give-up-log-stores", needs: aQuickLog, strike: (*blow).giveUpLogStores},
	{name: "main-outage", needs: aQuickLog, strike: (*blow).cutMainStore, total: true},
	{name: "long-outage", strike: func(b *blow) { b.outageFor(10 * time.Minute) }, total: true, onRequest: true},
}

// Names lists the faults.
func Names() (names []string) {
	for _, f := range faults {
		names = append(names, f.name)
	}
	return names
}

// blow is one use of a fault.
type blow struct {
	*round
	record.Fault
	random *rand.Rand
	victim *Node
	role   string
	lasts  time.Duration // at least
	heal   func()
	// settle, unless it is nil, is called once service has returned, until it reports that the cluster could bear the next fault.
	settle func() bool
}

func (b *blow) say(format string, args ...any) {
	b.Detail = strings.TrimPrefix(b.Detail+", "+fmt.Sprintf(format, args...), ", ")
}

// undo adds a step to healing, before those that it has.
func (b *blow) undo(step func()) {
	rest := b.heal
	b.heal = func() {
		step()
		rest()
	}
}

// hit returns the victim, and names it.
func (b *blow) hit() *Node {
	if b.Detail == "" {
		b.say("%s (%s)", b.victim.name, b.role)
	}
	return b.victim
}

func (b *blow) kill() {
	b.hit().end((*localcluster.Process).Kill)
	b.undo(b.victim.start)
	fate := pick(b.random, []diskFate{{}, wiped, corrupted, old})
	fate.befall(b)
}

// cutPower differs from kill in that nobody hears a connection close, and the disk
// loses the ends of its files.
func (b *blow) cutPower() {
	n := b.hit()
	for _, link := range []*netcut.Link{&n.Clients, &n.peers, &n.etcd} {
		link.Set(netcut.HoldAll)
		b.undo(func() {
			link.Set(netcut.Refuse)
			link.Set(netcut.Whole)
		})
	}
	n.end((*localcluster.Process).Kill)
	torn.befall(b)
	b.undo(n.start)
}

func (b *blow) stop() {
	b.hit().end(func(p *localcluster.Process) {
		late := time.AfterFunc(2*b.Load.Patience, p.Kill)
		signalled := b.Load.Record.Now()
		p.Stop()
		b.Stopping = [2]time.Duration{signalled, b.Load.Record.Now()}
		if !late.Stop() {
			b.Load.Record.Alarm(serviceReturns, "%s had not ended %v after SIGTERM", p.Name, 2*b.Load.Patience)
		}
	})
	b.undo(b.victim.start)
}

func (b *blow) pause() {
	b.hit().signal((*localcluster.Process).Pause)
	b.undo(func() { b.victim.signal((*localcluster.Process).Resume) })
}

func (b *blow) cutSomehow(links ...*netcut.Link) {
	b.cut(pick(b.random, []netcut.Way{netcut.HoldAll, netcut.HoldRequests, netcut.HoldReplies, netcut.Refuse}), links...)
}

func (b *blow) cut(way netcut.Way, links ...*netcut.Link) {
	b.say("%s", way)
	for _, link := range links {
		link.Set(way)
		b.undo(func() { link.Set(netcut.Whole) })
	}
}

// cutPeers keeps the others from calling one node, or every node from every other.
func (b *blow) cutPeers() {
	if b.random.IntN(3) > 0 {
		b.cutSomehow(&b.hit().peers)
		return
	}
	var links []*netcut.Link
	for _, n := range b.Cluster.Nodes {
		links = append(links, &n.peers)
	}
	b.say("all nodes")
	b.cutSomehow(links...)
}

// isolate makes a zombie: its clients still reach it, but nothing else does.
func (b *blow) isolate() {
	b.cutStoreSomehow()
	b.cutSomehow(&b.victim.peers, &b.victim.etcd)
}

func (b *blow) spoilDisk() {
	b.hit()
	pick(b.random, []diskFate{wiped, corrupted, full}).befall(b)
}

func (b *blow) move() {
	args := []string{"move", pick(b.random, []string{b.Load.Database, b.Load.Database, "mysql"}), "--to", pick(b.random, b.Cluster.Nodes).name}
	if b.random.IntN(3) == 0 {
		args = []string{"drain", b.victim.name}
		b.undo(func() {
			b.await(b.Load.Patience/2, func() bool {
				_, err := b.Cluster.admin(b.ctx, 3*time.Second, "drain", b.victim.name, "--undo")
				return err == nil || !b.victim.ready() // a restart undoes it too
			})
		})
	}
	b.say("%s", strings.Join(args, " "))
	// It runs meanwhile, so that the round's other faults can catch it half done.
	done := make(chan struct{})
	go func() {
		defer close(done)
		b.Cluster.admin(b.ctx, 10*time.Second, args...)
	}()
	b.undo(func() { <-done })
}

func (b *blow) loseEtcd() {
	etcd := b.Cluster.etcd
	switch b.random.IntN(3) {
	case 0:
		b.say("paused")
		etcd.signal((*localcluster.Process).Pause)
		b.undo(func() { etcd.signal((*localcluster.Process).Resume) })
		return
	case 1:
		b.say("killed")
		etcd.end((*localcluster.Process).Kill)
	case 2:
		b.say("wiped")
		etcd.end((*localcluster.Process).Kill)
		os.RemoveAll(b.Cluster.Path(etcd.name))
	}
	b.undo(etcd.start)
}

func (b *blow) destroyAll() {
	b.Cluster.destroy()
	b.undo(b.Cluster.startAll)
}
