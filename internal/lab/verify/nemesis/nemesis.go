// Package nemesis injures a cluster in rounds. Each round draws its weather, a cue
// to wait for, and one to three faults from the seed; it heals them, and waits for
// service to return. A seed repeats the draws, though not the machine's timing.
package nemesis

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/lab/simstore"
	store "github.com/varvedb/varve/internal/lab/simstore/service"
	"github.com/varvedb/varve/internal/lab/verify/record"
	"github.com/varvedb/varve/internal/lab/verify/workload"
)

// Nemesis is what a run's faults need.
type Nemesis struct {
	Cluster *Cluster // nil if the nodes are not ours, which leaves the store's faults
	Store   store.Control
	Load    *workload.Workload
	Faults  []string // from Names; empty for the usual ones
	Healthy int      // how many nodes serve when all is well
	Lease   time.Duration
	Out     io.Writer
}

// Run goes on starting rounds until the record's clock reaches end. It gives up
// early if service does not return, which the judge will then find.
func (n *Nemesis) Run(ctx context.Context, end time.Duration) error {
	usable, err := n.usable()
	if err != nil {
		return err
	}
	var deck []*fault
	for number := uint64(0); n.now() < end && ctx.Err() == nil; number++ {
		r := &round{Nemesis: n, ctx: ctx, random: rand.New(rand.NewPCG(^n.Load.Seed, number))}
		if len(deck) == 0 { // each fault leads a round before any leads two
			for _, i := range r.random.Perm(len(usable)) {
				deck = append(deck, usable[i])
			}
		}
		faults := deck[:1:1]
		deck = deck[1:]
		for len(faults) < 3 && r.random.IntN(5) < 2 {
			if extra := pick(r.random, usable); !slices.ContainsFunc(faults, extra.excludes) {
				faults = append(faults, extra)
			}
		}
		recovered := r.rollUpgrade(end*2/3) && r.play(faults)
		if !recovered || r.err != nil {
			return r.err
		}
	}
	return nil
}

// excludes reports whether two faults cannot be in one round.
func (f *fault) excludes(other *fault) bool {
	return f == other || f.needs == aQuickLog && other.needs == aQuickLog
}

// provides reports whether a cluster, which may be nil, has what a fault needs.
func (c *Cluster) provides(what need) bool {
	return what == aStore || c != nil && (what == nodes || what == aCluster && !c.cfg.Solo || what == aQuickLog && c.cfg.QuickLog)
}

func (n *Nemesis) now() time.Duration { return n.Load.Record.Now() }

func (n *Nemesis) usable() (usable []*fault, _ error) {
	for i := range faults {
		f := &faults[i]
		possible := n.Cluster.provides(f.needs)
		if asked := slices.Contains(n.Faults, f.name); asked && !possible {
			return nil, fmt.Errorf("the fault %s cannot be brought about in this kind of cluster", f.name)
		} else if asked || possible && len(n.Faults) == 0 && !f.onRequest {
			usable = append(usable, f)
		}
	}
	return usable, nil
}

func pick[T any](random *rand.Rand, choices []T) T { return choices[random.IntN(len(choices))] }

type round struct {
	*Nemesis
	ctx    context.Context
	random *rand.Rand
	roles  cast
	err    error // the first failure to work the store's controls
}

func (r *round) sleep(least, most time.Duration) {
	clock.Sleep(r.ctx, least+time.Duration(r.random.Int64N(int64(most-least))))
}

// await polls until done, and reports whether that was within the limit.
func (r *round) await(limit time.Duration, done func() bool) bool {
	for end := r.now() + limit; !done(); {
		if r.now() > end || clock.Sleep(r.ctx, 20*time.Millisecond) != nil {
			return false
		}
	}
	return true
}

func (r *round) play(faults []*fault) (recovered bool) {
	defer r.changeWeather()()
	r.sleep(2*time.Second, 5*time.Second)
	if r.Cluster != nil {
		r.roles = r.Cluster.cast(r.ctx, r.Load)
	}
	var blows []*blow
	for i, f := range faults {
		blows = append(blows, r.strike(f, i == 0))
	}
	survivable := len(faults) == 1 && !faults[0].total && (r.Cluster == nil || len(r.Cluster.Nodes) > 1)
	hold := 8 * time.Second // together, faults may stop all service, but give a takeover time
	if survivable {
		hold = r.Load.Patience
	}
	if !slices.ContainsFunc(faults, func(f *fault) bool { return f.total }) {
		r.await(hold, func() bool { return r.Load.Served(blows[len(blows)-1].Start) > 0 })
	}
	r.sleep(time.Second/2, 4*time.Second)
	for _, b := range blows {
		clock.Sleep(r.ctx, b.Start+b.lasts-r.now())
	}

	healed := r.now()
	for _, b := range slices.Backward(blows) {
		b.End, b.Survivable = healed, survivable
		b.heal()
		r.note(b.Fault)
	}
	return r.await(r.Load.Patience, func() bool { return r.Load.Served(healed) >= r.Healthy }) && r.settle(blows)
}

func (r *round) settle(blows []*blow) bool {
	for _, b := range blows {
		if b.settle != nil && !r.await(2*r.Load.Patience, func() bool { return b.settle() || clock.Sleep(r.ctx, time.Second) != nil }) {
			r.Load.Record.Alarm(serviceReturns, "the cluster had no three sound log stores %v after %s (%s)", 2*r.Load.Patience, b.Name, b.Detail)
			return false
		}
	}
	return true
}

func (r *round) note(f record.Fault) {
	r.Load.Record.Add(record.Entry{Fault: &f})
	fmt.Fprintf(r.Out, "%7.1fs to %7.1fs  %-14s %s\n", f.Start.Seconds(), f.End.Seconds(), f.Name, f.Detail)
}

// strike waits for a cue, and brings a fault about.
func (r *round) strike(f *fault, leads bool) *blow {
	b := &blow{round: r, Fault: record.Fault{Name: f.name, Total: f.total}, random: rand.New(rand.NewPCG(r.random.Uint64(), 0)), heal: func() {}}
	c := pick(b.random, laterCues)
	if leads {
		c = pick(b.random, firstCues)
	}
	if r.Cluster != nil {
		b.victim, b.role = r.victim(b.random, leads)
	}
	cued := c.watch != nil && r.await(c.limit, c.watch(r))
	f.strike(b)
	b.Start = r.now()
	if cued {
		b.say("during %s", c.name)
	}
	return b
}

// victim favours the owner at first, and then whoever is likely to take over.
func (r *round) victim(random *rand.Rand, leads bool) (*Node, string) {
	node, roles := pick(random, r.Cluster.Nodes), r.roles
	if leads {
		node = cmp.Or(pick(random, []*Node{roles.owner, roles.owner, roles.owner, roles.owner, roles.systemOwner, roles.standby}), roles.owner, node)
	} else {
		node = cmp.Or(pick(random, []*Node{roles.owner, roles.standby, roles.standby, nil}), node)
	}
	switch node {
	case roles.owner:
		return node, "owner"
	case roles.standby:
		return node, "standby"
	case roles.systemOwner:
		return node, "owner of the system database"
	}
	return node, "bystander"
}

// cue is a delicate moment, as far as one can be seen from outside.
type cue struct {
	name  string
	limit time.Duration
	watch func(*round) func() bool
}

var (
	firstCues = []cue{
		{}, {}, {}, {},
		{"a checkpoint", 15 * time.Second, rising(func(by map[string]simstore.Usage) int64 { return by["pack"].Puts })},
		{"a merge of the log", 12 * time.Second, rising(func(by map[string]simstore.Usage) int64 { return by["archive"].Puts })},
		{"collection", 10 * time.Second, rising(func(by map[string]simstore.Usage) int64 {
			return by["pack"].Deletes + by["blob"].Deletes + by["archive"].Deletes
		})},
		{"a restore", 10 * time.Second, func(r *round) func() bool { return r.Load.Restoring.Load }},
		{"an index build", 10 * time.Second, func(r *round) func() bool { return r.Load.Indexing.Load }},
	}
	// After a fault, a manifest is most likely a successor's claim.
	takeover  = cue{"a takeover", 5 * time.Second, rising(func(by map[string]simstore.Usage) int64 { return by["manifest"].Puts })}
	laterCues = []cue{{}, takeover, takeover}
)

// rising watches for one of the store's counts to grow.
func rising(count func(map[string]simstore.Usage) int64) func(*round) func() bool {
	return func(r *round) func() bool {
		read := func() int64 {
			stats, err := r.Store.Stats(r.ctx)
			r.err = cmp.Or(r.err, err)
			return count(stats.ByKind)
		}
		before := read()
		return func() bool { return read() > before }
	}
}
