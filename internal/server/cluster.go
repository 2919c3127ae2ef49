package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/cluster"
	"github.com/varvedb/varve/internal/cluster/directory"
	"github.com/varvedb/varve/internal/cluster/placement"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/cluster/takeover"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/hosting"
	"github.com/varvedb/varve/internal/tenant/system"
)

// ClusterConfig makes a node one of a cluster, if it has Etcd.Endpoints.
// Clustering is off by default: see --etcd in cmd/varve/cluster.go.
type ClusterConfig struct {
	Etcd   directory.Config
	Secret string
	// AlsoSecret is accepted too: see rpc.Key.
	AlsoSecret string
	// PeerListen is where it listens for other nodes, and PeerAddress where they
	// find it, if that is different. Name is by default that address too.
	PeerListen, PeerAddress, Name string
	FailureTimeout                time.Duration
	// PhysicalHost, if it is known, names the nodes that may be frozen together with this one.
	PhysicalHost string
	// Zone names the nodes that may fail together with this one, and LinkMbits is the speed of its network.
	Zone      string
	LinkMbits int64
	DNS       DNSConfig
	// CrashReporter is suspension.Config.Reporter.
	CrashReporter []string
	// CrashOn is for fault tests: see suspension.Config.
	CrashOn string
}

// DefaultLinkMbits is the speed of a common server's network.
const DefaultLinkMbits = 10_000

// openDatabaseBytes is how much of --memory a node needs for each open database. An idle one keeps about a quarter of that.
// See "Idle databases" in journal/placement.md.
const openDatabaseBytes = 1 << 20

// capacity returns what the node has to give to databases.
func (p *Process) capacity(memtableBytes int64) placement.Amounts {
	return placement.Amounts{
		placement.CPU: 1000 * int64(givenCores), placement.Memory: memtableBytes,
		placement.Link: cmp.Or(p.cfg.Cluster.LinkMbits, DefaultLinkMbits) * (1e6 / 8), placement.Slots: p.cfg.MemoryBytes / openDatabaseBytes,
	}
}

func (p *Process) effort() map[base.DatabaseID]time.Duration {
	if !p.hasSQL.Load() {
		return nil
	}
	return p.engine.Recorder().Effort()
}

func (p *Process) renumbered() {
	if p.hasSQL.Load() {
		p.engine.Renumbered()
	}
}

func (p *Process) joinCluster(ctx context.Context, nodeCfg hosting.Config) error {
	cfg := p.cfg.Cluster
	listener, err := p.listen(cfg.PeerListen)
	if err != nil {
		return fmt.Errorf("--peer-listen: %w", err)
	}
	address := cmp.Or(cfg.PeerAddress, advertise(listener.Addr()))
	self := placement.Node{ID: rpc.ID(string(p.reader()) + "@" + address), Name: cmp.Or(cfg.Name, address), MySQL: advertise(p.MySQLAddr), CacheBytes: p.cacheBytes}
	self.Store, self.StoreAddress = p.storeID, objstore.AddressHash(p.cfg.Bucket)
	self.Zone, self.PhysicalHost, self.Capacity = cfg.Zone, cfg.PhysicalHost, p.capacity(nodeCfg.Env.MemtableBytes)
	self.DNSAddress = cfg.DNS.Address
	nodeCfg.Env.Owner = takeover.OwnerURL(advertise(p.HTTPAddr), string(self.ID), self.StoreAddress)
	p.cluster, err = cluster.Join(ctx, cluster.Config{
		Node: nodeCfg, Self: self, Listener: listener, Secret: cfg.Secret, Etcd: cfg.Etcd, FailureTimeout: cfg.FailureTimeout, Effort: p.effort,
		AlsoSecret: cfg.AlsoSecret, Renumbered: p.renumbered, CheckAddress: p.checkAddress,
	})
	if err == nil {
		p.node, p.host, p.system = p.cluster.Node, p.cluster, p.cluster.System
		p.onClose(p.cluster.Close)
		p.startSuspension()
		err = p.serveNames()
	}
	return err
}

func (p *Process) placedHere(id base.DatabaseID) bool {
	return p.cluster == nil || p.cluster.Locate(id) == p.cluster.Peers.Self()
}

// isHomeOf reports whether this node would run a database's statements itself. It
// is advice to a load balancer, so it goes by whatever names were last heard.
func (p *Process) isHomeOf(name string) bool {
	entry, ok := p.system.Last().Lookup(name)
	return ok && p.placedHere(entry.ID)
}

// sqlCluster returns what sessions need of the cluster, if there is one.
func (p *Process) sqlCluster(shares memoryShares) session.Cluster {
	if p.cluster == nil {
		return session.Cluster{}
	}
	limits := forward.Limits{Sessions: p.cfg.MaxConnections, RequestBytes: shares.packets, SpareBytes: spareForPackets(p.cfg.MemoryBytes)}
	return session.Cluster{Peers: p.cluster.Peers, Roster: p.cluster, Locate: p.cluster.Locate, Limits: limits, Standbys: p.cluster.Standbys, Suspension: p.suspensions, Courier: p.cluster.Courier}
}

// status describes a node that serves alone as a cluster of one.
func (p *Process) status() cluster.Status {
	if p.cluster != nil {
		return p.cluster.Status()
	}
	self := rpc.ID("alone" + version.Supported.Tag())
	address := advertise(p.MySQLAddr)
	s := cluster.Status{Databases: map[base.DatabaseID]placement.Assignment{}}
	for _, id := range p.node.Held() {
		s.Databases[id] = placement.Assignment{Owner: self}
	}
	s.Nodes = []cluster.NodeStatus{{Node: placement.Node{ID: self, Name: address, MySQL: address, CacheBytes: p.cacheBytes}, State: "up", Databases: len(s.Databases)}}
	return s
}

// statusWithAbsent is status for an operator.
func (p *Process) statusWithAbsent() cluster.Status {
	if p.cluster == nil {
		return p.status()
	}
	return p.cluster.StatusWithAbsent()
}

func (p *Process) removeNode(ctx context.Context, args []string) ([][]string, error) {
	n, err := p.statusWithAbsent().Find(args[0])
	if err != nil {
		return nil, sqlerr.WrongArguments.New("%v", err)
	}
	if n.State != "down" {
		return nil, sqlerr.WrongArguments.New("%s is not down; stop it with SIGTERM, and it leaves the list by itself", n.Name)
	}
	return [][]string{{n.Name}}, final(ctx, p.cluster.Directory.Remove(ctx, n.Name))
}

func (p *Process) addClusterCommands(commands map[string]session.Command) map[string]session.Command {
	commands["nodes"] = session.Command{
		Columns: []string{"name", "state", "mysql", "peer", "databases", "load", "cached_bytes", "cache_bytes"}, Run: p.listNodes,
	}
	commands["owners"] = session.Command{Columns: []string{"name", "id", "owner", "standby", "load", "cached_bytes"}, Run: p.listDatabases}
	commands["replicas"] = session.Command{Args: 1, Columns: []string{"node", "zone", "mysql"}, Run: p.listReplicas}
	commands["set_replicas"] = session.Command{Args: 2, Run: coded(p.setReplicas)}
	commands["move"] = session.Command{Args: 2, Run: p.move}
	commands["remove_node"] = session.Command{Args: 1, Columns: []string{"node"}, Run: p.removeNode}
	commands["drain"] = session.Command{Args: 1, Columns: []string{"node"}, Run: p.drain(true)}
	commands["undrain"] = session.Command{Args: 1, Columns: []string{"node"}, Run: p.drain(false)}
	return commands
}

func number(n int64) string { return strconv.FormatInt(n, 10) }

func (p *Process) listNodes(context.Context, []string) (rows [][]string, _ error) {
	for _, n := range p.status().Nodes {
		rows = append(rows, []string{n.Name, n.State, n.MySQL, n.ID.Address(), strconv.Itoa(n.Databases), number(n.Load), number(n.Bytes), number(n.CacheBytes)})
	}
	return rows, nil
}

// everyDatabase includes the system database, and is keyed by folded name.
func (p *Process) everyDatabase(ctx context.Context) (map[string]system.Database, error) {
	state, err := p.system.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	return state.WithSystem(), nil
}

func (p *Process) listDatabases(ctx context.Context, _ []string) (rows [][]string, _ error) {
	all, err := p.everyDatabase(ctx)
	status := p.status()
	for _, name := range slices.Sorted(maps.Keys(all)) {
		d := all[name]
		a := status.Databases[d.ID]
		rows = append(rows, []string{d.Name, d.ID.String(), status.NameOf(a.Owner), status.NameOf(a.Standby), number(a.Load), number(a.Bytes)})
	}
	return rows, err
}

// findNode returns the node with a name, or this node if the name is empty.
func (p *Process) findNode(ctx context.Context, name string) (rpc.ID, error) {
	if p.cluster == nil {
		return "", sqlerr.Unsupported.New("This node is in no cluster; start it with --etcd")
	}
	if name == "" {
		return p.cluster.Peers.Self(), nil
	}
	n, err := p.status().Find(name)
	if err == nil { // it may be the entry of a process that has since been restarted
		p.cluster.Peers.Check(ctx, n.ID)
		n, err = p.status().Find(name)
	}
	if err != nil {
		return "", sqlerr.WrongArguments.New("%v", err)
	}
	return n.ID, nil
}

func (p *Process) move(ctx context.Context, args []string) ([][]string, error) {
	target, err := p.findNode(ctx, args[1])
	if err != nil {
		return nil, err
	}
	d, err := p.findDatabase(ctx, args[0])
	if err != nil {
		return nil, err
	}
	return nil, final(ctx, p.cluster.Move(ctx, d.ID, target))
}

func (p *Process) findDatabase(ctx context.Context, name string) (system.Database, error) {
	all, err := p.everyDatabase(ctx)
	d, ok := all[system.Fold(name)]
	if err == nil && !ok {
		err = sqlerr.WrongArguments.New("no database is called %q; varve status lists them", name)
	}
	return d, err
}

func (p *Process) drain(draining bool) procedure {
	return func(ctx context.Context, args []string) ([][]string, error) {
		target, err := p.findNode(ctx, args[0])
		if err != nil {
			return nil, err
		}
		return [][]string{{p.status().NameOf(target)}}, final(ctx, p.cluster.Drain(ctx, target, draining))
	}
}

// final keeps a session from taking a command's failure for a reason to run it on another node.
func final(ctx context.Context, err error) error {
	if err == nil {
		return nil
	} else if errors.Is(ctx.Err(), context.Canceled) {
		return ctx.Err()
	}
	return sqlerr.Failed.New("%v", err)
}
