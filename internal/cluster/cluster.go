// Package cluster decides which node serves each database, and moves databases
// when a node fails, drains or has too much to do.
//
// Nothing here is needed for safety, but see timekeepers.go. The store lets only one node write a
// database, so a wrong decision, or two nodes that decide differently, costs a
// takeover and no more. The work is to make that rare, and failover quick.
//
// There is no coordinator. Each node has a copy of the directory and a failure detector, which listens to
// its peers' heartbeats. From those it computes where any database is, or should be, by rendezvous hashing.
// If it is wrong, the node that it names redirects the request.
//
// The decisions do no I/O: package placement chooses a node, and package failover says whether that node
// may take the database. This package gathers the facts for them, and acts on what they decide.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/directory"
	"github.com/varvedb/varve/internal/cluster/kin"
	"github.com/varvedb/varve/internal/cluster/placement"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/cluster/standby"
	"github.com/varvedb/varve/internal/cluster/takeover"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/tenant/hosting"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// Config is what a Cluster needs.
type Config struct {
	// Node describes this node's databases. Its Env.Owner must end in "/" and Self.ID,
	// which should begin with a system.NewReader.
	Node     hosting.Config
	Self     placement.Node
	Listener net.Listener // for peers
	Secret   string
	// AlsoSecret is accepted too: see rpc.Key.
	AlsoSecret string
	Etcd       directory.Config
	// FailureTimeout is how long a peer, or the store, may say nothing before that counts against it.
	FailureTimeout time.Duration
	// ReportEvery is the unit of all of placement's times. It is a second, unless a test cannot wait for minutes.
	ReportEvery time.Duration
	// Effort, if it is not nil, estimates the processor time that each database's statements have taken here so far.
	Effort func() map[base.DatabaseID]time.Duration
	// Renumbered hears that Number has changed.
	Renumbered func()
	// CheckAddress, unless it is nil, has the last word on whether the store is a copy. For vouched, see address.Applicant.
	CheckAddress func(ctx context.Context, kinHasServed bool, vouched func(context.Context, []string) bool) error
}

// DefaultFailureTimeout leaves a takeover, which waits out a lease of 2 s, time to end within 5 s.
const DefaultFailureTimeout = 800 * time.Millisecond

// Cluster is one node's part in a cluster. It opens databases for the SQL layer, or says which node has them.
type Cluster struct {
	*hosting.Node
	Peers     *rpc.Network
	Directory *directory.Directory
	Standbys  *standby.Set
	// System is this node's copy of the system database, wherever that is.
	System *system.Cache

	cfg         Config
	self        rpc.ID
	env         *db.Env
	log         *slog.Logger
	invalidator *system.Invalidator

	arbiter *takeover.Arbiter
	kin     *kin.Prover
	ousted  context.Context
	start   startGate
	joined  chan struct{} // closed once Directory is set
	running context.Context
	stop    context.CancelFunc // under mu
	workers sync.WaitGroup

	fitness      fitness
	number       atomic.Uint32
	drained      atomic.Bool // by an operator
	standingDown atomic.Bool // it cannot commit, so a move does not wait for its statements

	patient      context.Context // ends when a node that is stopping can wait no longer for statements
	losePatience context.CancelFunc
	patientUntil time.Time // when that will be; Leave sets it for Close

	// outdated has the rpc.IDs of older nodes that have said that they are tooOld. A starting node has yet to learn the cluster version.
	outdated sync.Map
	// couriers has a *clock.Courier for the rpc.ID of each peer that has needed one.
	couriers sync.Map

	mu      sync.Mutex
	hints   map[base.DatabaseID]hint
	tenures map[base.DatabaseID]*tenure
	jobs    map[any]bool
	streaks map[any]losingStreak
}

// hint says where a database is while the directory does not yet show that.
type hint struct {
	node  rpc.ID
	until time.Time
	// If node is this one, from is the owner that is still to be asked to let go, if any.
	from rpc.ID
}

// hintLife is short because, while etcd is away, nothing else corrects a hint.
const hintLife = 2 * time.Second

// etcdPatience is how many failure timeouts a node waits for etcd, before it starts without.
const etcdPatience = 6

// Join returns when this node is a member, or has given up waiting for etcd. That may have to wait for the other nodes: see checkNotCopy.
func Join(ctx context.Context, cfg Config) (_ *Cluster, err error) {
	cfg.FailureTimeout, cfg.ReportEvery = cmp.Or(cfg.FailureTimeout, DefaultFailureTimeout), cmp.Or(cfg.ReportEvery, time.Second)
	env := cfg.Node.Env
	c := &Cluster{
		cfg: cfg, self: cfg.Self.ID, env: env, log: env.Logger,
		hints: map[base.DatabaseID]hint{}, tenures: map[base.DatabaseID]*tenure{},
		jobs: map[any]bool{}, streaks: map[any]losingStreak{}, joined: make(chan struct{}),
	}
	key, err := rpc.NewKey(cfg.Secret, cfg.AlsoSecret)
	if err != nil {
		return nil, err
	}
	c.Peers = rpc.Listen(cfg.Listener, rpc.Config{Self: c.self, Key: key, FailureTimeout: cfg.FailureTimeout, Relay: c.relay, Admit: c.admit})
	c.running, c.stop = context.WithCancel(context.Background())
	c.startProver() // before any node can find this one in the directory
	askStanding.Serve(c.Peers, c.tellStanding)
	c.Peers.Handle(clockService, c.tellTime)
	// Until Serve, others give this node nothing.
	cfg.Self.Draining, cfg.Self.Starting = true, true
	cfg.Etcd.Patience = etcdPatience * cfg.FailureTimeout
	if c.Directory, err = directory.Join(ctx, cfg.Etcd, cfg.Self, c.log); err != nil {
		c.stop()
		c.Peers.Close()
		return nil, err
	}
	close(c.joined)
	if err = c.checkAdmission(ctx); err == nil && cfg.CheckAddress != nil {
		err = cmp.Or(cfg.CheckAddress(ctx, c.kin.HasServed(), c.vouched), context.Cause(c.ousted))
	}
	if err == nil {
		err = c.reserveNumber(ctx)
	}
	if err != nil {
		c.stop()
		c.Directory.Close()
		c.Peers.Close()
		return nil, err
	}
	c.patient, c.losePatience = context.WithCancel(c.running)
	cfg.Node.Open = c.take
	c.Node = hosting.New(cfg.Node)
	c.Standbys = standby.NewSet(c.running, standby.Config{Env: env, Options: cfg.Node.Options, Node: c.Node, Peers: c.Peers, Owner: c.Locate, AskLease: c.askLease})
	c.arbiter = &takeover.Arbiter{Node: c.Node, Env: env}
	c.joinSystem()
	c.workers.Go(func() { c.start.run(c.running, c.Directory, c.self, cfg.ReportEvery) })
	c.serveTakeovers()
	c.serveMoves()
	evict.Serve(c.Peers, c.evict)
	askStoreWorks.Serve(c.Peers, c.witnessStore)
	leaseLeft.Serve(c.Peers, c.leaseLeft)
	c.serveSystem()
	c.workers.Go(c.reconcileLoop)
	c.workers.Go(c.reportLoop)
	c.workers.Go(c.demandLoop)
	c.workers.Go(c.replicaLoop)
	c.workers.Go(c.balanceLoop)
	c.workers.Go(c.pulseLoop)
	c.workers.Go(c.reachLoop)
	c.workers.Go(c.compareLoop)
	c.workers.Go(c.beaconLoop)
	c.workers.Go(c.numberLoop)
	c.workers.Go(c.timekeeperLoop)
	c.workers.Go(c.timeOfDayLoop)
	return c, nil
}

// Serve tells the others that this node is ready for databases.
func (c *Cluster) Serve() {
	c.kin.BeginServing()
	c.Directory.Announce(func(n *placement.Node) { n.Draining, n.Starting = false, false })
}

// ErrWrongStore means that a node and the cluster that it would join have different stores.
var ErrWrongStore = kin.ErrWrongStore

// checkAdmission makes the quick checks first, since the last may wait for the other nodes.
func (c *Cluster) checkAdmission(ctx context.Context) error {
	if !c.Directory.Loaded() {
		if admitted, err := c.admitWithoutEtcd(ctx); admitted || err != nil {
			return err
		}
	}
	if err := cmp.Or(c.checkStore(ctx), c.checkVersions(ctx), c.checkSecret(ctx)); err != nil {
		return err
	}
	return c.checkNotCopy(ctx)
}

// checkStore refuses to go on beside a running node that has another store. Whatever
// one of them committed, the other would not find when it took the database over.
// A node that has the cluster's store does not yield to one that is only starting, and is about to be refused.
func (c *Cluster) checkStore(ctx context.Context) error {
	var mismatched []rpc.ID
	established := c.Directory.StoreHasServed()
	c.Directory.Read(func(v *placement.View) {
		for id, n := range v.Nodes {
			if n.Store != "" && n.Store != c.cfg.Self.Store && !(n.Starting && established) {
				mismatched = append(mismatched, id)
			}
		}
	})
	for _, id := range mismatched {
		if health, _ := c.Peers.Check(ctx, id); health != rpc.Gone && health != rpc.Refusing {
			return fmt.Errorf("cannot join node %s: %w", id.Address(), ErrWrongStore)
		}
	}
	return nil
}

// checkVersions refuses to go on beside a running node whose build has no cluster version in common with this one.
func (c *Cluster) checkVersions(ctx context.Context) error {
	for _, id := range c.sample(directory.MaxNodes, "") {
		err := c.self.Versions().CheckPeer(id.Versions())
		if err == nil {
			continue
		}
		if health, _ := c.Peers.Check(ctx, id); health != rpc.Gone && health != rpc.Refusing {
			return fmt.Errorf("cannot join node %s: %w", id.Address(), err)
		}
	}
	return nil
}

// checkSecret refuses to go on if every member that answers has another secret.
// This node would take them all for dead, and they would take it for dead.
func (c *Cluster) checkSecret(ctx context.Context) (err error) {
	for _, other := range c.sample(3, "") {
		health, why := c.Peers.Check(ctx, other)
		if !health.Down() {
			return nil
		} else if errors.Is(why, rpc.ErrWrongSecret) {
			err = fmt.Errorf("cannot join node %s: %w", other.Address(), rpc.ErrWrongSecret)
		}
	}
	return err
}

// Close leaves the cluster. Databases that are still here are closed cleanly.
func (c *Cluster) Close() {
	c.closeSystem()
	c.mu.Lock()
	c.stop()
	c.mu.Unlock()
	c.Node.Close()
	c.workers.Wait()
	c.withdraw()
	c.Directory.Close()
	c.Peers.StopRelaying(time.Until(c.patientUntil))
	applySystem.Finish(c.Peers, system.CopyLife) // a change that was made here may still be waiting for others to hear of it
	c.Peers.Close()
	c.Standbys.Close()
}

// Open returns a database that is, or should be, on this node, and otherwise a *base.Elsewhere.
func (c *Cluster) Open(ctx context.Context, id base.DatabaseID) (*txn.Manager, error) {
	if c.mustAwaitStart(id) {
		if err := c.start.await(ctx); err != nil {
			return nil, err
		}
	}
	if at := c.Locate(id); at != c.self {
		return nil, elsewhere(id, at)
	}
	return c.Node.Open(ctx, id)
}

// mustAwaitStart reports whether a tenant would come here only because other nodes have yet to start.
func (c *Cluster) mustAwaitStart(id base.DatabaseID) bool {
	if c.start.open.Load() || id == base.SystemDatabase || c.Holds(id) {
		return false
	}
	_, invited := c.hint(id)
	return !invited && c.route(id) == c.self
}

func elsewhere(id base.DatabaseID, at rpc.ID) error {
	return &base.Elsewhere{DB: id, Node: string(at)}
}

// Locate returns the node that has a database, or that would take it, as far as this one knows.
func (c *Cluster) Locate(id base.DatabaseID) rpc.ID {
	if _, hinted := c.hint(id); !hinted && c.Holds(id) {
		return c.self
	}
	return c.route(id)
}

// route is Locate for a database that is not open here.
func (c *Cluster) route(id base.DatabaseID) (at rpc.ID) {
	if h, ok := c.hint(id); ok {
		return h.node
	}
	c.Directory.ReadShared(func(v *placement.View) {
		at = v.Databases[id].Owner
		left := at == c.self && v.Nodes[c.self].Draining && c.Directory.Current()
		if at == "" || left || c.Peers.Health(at).Down() || c.tooOld(at) {
			at, _ = v.Place(id, c.judge(""))
		}
	})
	return at
}

// judge rates nodes by their health as this node sees it. The node except, if any, is rated unfit.
func (c *Cluster) judge(except rpc.ID) placement.Judge {
	return func(id rpc.ID) placement.Fitness {
		switch health := c.Peers.Health(id); {
		case id == except || health.Down() || c.tooOld(id):
			return placement.Unfit
		case health == rpc.CutOff:
			return placement.Impaired
		}
		return placement.Fit
	}
}

// tooOld reports whether a node's build cannot serve the store. One that was paused
// through a finalisation becomes a member again when it wakes, but can run no statement.
func (c *Cluster) tooOld(id rpc.ID) bool {
	_, said := c.outdated.Load(id)
	return said || !id.Supports(c.env.Version.Current())
}

func (c *Cluster) hint(id base.DatabaseID) (hint, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	h, ok := c.hints[id]
	// A node that is cut off from the store keeps its hints, as it cannot learn from a manifest who the owner is.
	if ok && (time.Now().After(h.until) && c.Peers.Health(c.self) != rpc.CutOff || c.Peers.Health(h.node).Down()) {
		delete(c.hints, id)
		return hint{}, false
	}
	return h, ok
}

func (c *Cluster) setHint(id base.DatabaseID, h hint, life time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	h.until = time.Now().Add(life)
	c.hints[id] = h
}

func (c *Cluster) dropHint(id base.DatabaseID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.hints, id)
}

// sample returns up to n members at random, other than this node and one more.
func (c *Cluster) sample(n int, except rpc.ID) (some []rpc.ID) {
	c.Directory.Read(func(v *placement.View) {
		for id := range v.Nodes {
			if id != c.self && id != except && len(some) < n {
				some = append(some, id)
			}
		}
	})
	return some
}

func (c *Cluster) relay(to rpc.ID) rpc.ID {
	select {
	case <-c.joined:
		return cmp.Or(c.sample(1, to)...)
	default: // a peer has called before there is a directory
		return ""
	}
}

// job starts work in the background, unless work under the same key is still running or ended less than rest ago.
func (c *Cluster) job(key any, rest time.Duration, work func(context.Context)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.jobs[key] || c.running.Err() != nil {
		return
	}
	c.jobs[key] = true
	c.workers.Go(func() {
		work(c.running)
		clock.Sleep(c.running, rest)
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.jobs, key)
	})
}
