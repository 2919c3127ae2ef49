package nemesis

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/lab/localcluster"
	"github.com/varvedb/varve/internal/lab/verify/netcut"
	"github.com/varvedb/varve/internal/lab/verify/record"
	"github.com/varvedb/varve/internal/lab/verify/workload"
)

// ClusterConfig describes a cluster on this machine.
type ClusterConfig struct {
	Binary, Dir string
	Previous    string // if set, the program with which the nodes start
	Nodes       int
	// Solo leaves out etcd: one node serves, and the others wait to take over.
	Solo                  bool
	QuickLog              bool
	StoreFlags, NodeFlags []string
	Record                *record.Writer
}

// Cluster is a store, etcd and nodes, each a process, with links that can be cut.
type Cluster struct {
	*localcluster.Rig
	Nodes []*Node

	cfg       ClusterConfig
	etcd      *service // nil if solo
	proxies   []net.Listener
	finalised bool // the upgrade from cfg.Previous is over

	logStores        localcluster.LogStores // those in use, if any
	logStoresStarted int
}

// Node is one node, through all its restarts.
type Node struct {
	service
	Address     string
	previous    bool        // it runs the previous release
	Clients     netcut.Link // from the clients to it
	peers, etcd netcut.Link // from the other nodes to it, and from it to etcd
}

// StartCluster returns once every process is starting.
func StartCluster(ctx context.Context, cfg ClusterConfig) (_ *Cluster, err error) {
	c := &Cluster{cfg: cfg}
	if c.Rig, err = localcluster.Start(ctx, cfg.Binary, cfg.Dir, cfg.StoreFlags...); err != nil {
		return nil, err
	}
	if cfg.QuickLog {
		c.logStores, err = c.StartLogStores(ctx)
		c.logStoresStarted, c.cfg.NodeFlags = len(c.logStores), append(slices.Clip(cfg.NodeFlags), "--log-stores", c.logStores.String())
	}
	if err == nil {
		err = c.lay()
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	c.startAll()
	return c, nil
}

// lay picks the addresses, and says how each process is started.
func (c *Cluster) lay() error {
	etcdAddress, err := localcluster.FreeAddress()
	if err != nil {
		return err
	}
	if !c.cfg.Solo {
		c.etcd = &service{name: "etcd", record: c.cfg.Record, launch: func(ctx context.Context) (*localcluster.Process, error) {
			started, err := c.StartEtcd(ctx, etcdAddress)
			if err != nil {
				return nil, err
			}
			return started.Process, nil
		}}
	}
	for range c.cfg.Nodes {
		if err := c.addNode(etcdAddress); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) addNode(etcdAddress string) (err error) {
	n := &Node{service: service{name: fmt.Sprint("node", len(c.Nodes)+1), record: c.cfg.Record}}
	if n.Address, err = localcluster.FreeAddress(); err != nil {
		return err
	}
	flags := append([]string{"--listen", n.Address}, c.cfg.NodeFlags...)
	n.previous = c.cfg.Previous != ""
	if n.previous {
		c.UseBuild(n.name, c.cfg.Previous)
	} else {
		flags = append(flags, "--clock-file", c.clockFile(n)) // which release 0.1.0 lacks
	}
	if !c.cfg.Solo {
		peerAddress, err1 := localcluster.FreeAddress()
		advertised, err2 := c.proxy(&n.peers, peerAddress)
		etcd, err3 := c.proxy(&n.etcd, etcdAddress)
		if err := errors.Join(err1, err2, err3); err != nil {
			return err
		}
		flags = append(flags, "--name", n.name, "--peer-listen", peerAddress, "--peer-advertise", advertised, "--etcd", "http://"+etcd)
	}
	n.launch = func(ctx context.Context) (*localcluster.Process, error) {
		started, err := c.StartNode(ctx, n.name, flags...)
		if err != nil {
			return nil, err
		}
		return started.Process, nil
	}
	c.Nodes = append(c.Nodes, n)
	return nil
}

func (c *Cluster) proxy(link *netcut.Link, target string) (address string, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	c.proxies = append(c.proxies, listener)
	go link.Proxy(listener, target)
	return listener.Addr().String(), nil
}

// services returns all but the store.
func (c *Cluster) services() (all []*service) {
	if c.etcd != nil {
		all = append(all, c.etcd)
	}
	for _, n := range c.Nodes {
		all = append(all, &n.service)
	}
	return all
}

func (c *Cluster) startAll() {
	for _, s := range c.services() {
		s.start()
	}
}

func (c *Cluster) killAll() {
	for _, s := range c.services() {
		s.signal((*localcluster.Process).Pause) // so that none sees another die
	}
	for _, s := range c.services() {
		s.end((*localcluster.Process).Kill)
	}
}

// destroy leaves nothing but the store.
func (c *Cluster) destroy() {
	c.killAll()
	for _, s := range c.services() {
		os.RemoveAll(c.Path(s.name))
	}
}

// Rebuild replaces every machine with a new one.
func (c *Cluster) Rebuild() {
	c.destroy()
	c.startAll()
}

var crash = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)`)

// Close ends every process, and raises an alarm for each log that shows a crash.
func (c *Cluster) Close() {
	c.killAll()
	c.Kill()
	for _, listener := range c.proxies {
		listener.Close()
	}
	logs, _ := filepath.Glob(c.Path("*.log"))
	for _, path := range logs {
		log, _ := os.ReadFile(path)
		if at := crash.FindIndex(log); at != nil {
			c.cfg.Record.Alarm(noCrash, "%s: %.1500s", path, log[at[0]:])
		}
	}
}

// DeleteData leaves only the logs of a cluster that has been closed.
func (c *Cluster) DeleteData() error {
	entries, err := os.ReadDir(c.cfg.Dir)
	for _, entry := range entries {
		if entry.IsDir() {
			err = errors.Join(err, os.RemoveAll(c.Path(entry.Name())))
		}
	}
	return err
}

// admin runs one of the program's commands against any node that answers.
func (c *Cluster) admin(ctx context.Context, limit time.Duration, args ...string) (output []byte, err error) {
	for _, n := range c.Nodes {
		if !n.ready() {
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, limit)
		output, err = exec.CommandContext(ctx, c.cfg.Binary, append(args, "--json", "--server", n.Address)...).Output()
		cancel()
		if err == nil {
			break
		}
	}
	return output, err
}

// cast is who does what at the moment. A role that nobody has is nil.
type cast struct {
	owner, standby, systemOwner *Node
	databaseID                  string
}

func (c *Cluster) cast(ctx context.Context, load *workload.Workload) (roles cast) {
	if c.cfg.Solo {
		_, serving := load.Latest()
		return cast{owner: c.Nodes[serving]}
	}
	named := func(name string) *Node {
		if at := slices.IndexFunc(c.Nodes, func(n *Node) bool { return n.name == name }); at >= 0 {
			return c.Nodes[at]
		}
		return nil
	}
	var status struct {
		Databases []struct{ ID, Name, Owner, Standby string }
	}
	output, _ := c.admin(ctx, 5*time.Second, "status")
	json.Unmarshal(output, &status) // with no answer, victims are drawn blind
	for _, d := range status.Databases {
		if d.Name == load.Database {
			roles.owner, roles.standby, roles.databaseID = named(d.Owner), named(d.Standby), d.ID
		} else if d.Name == "mysql" {
			roles.systemOwner = named(d.Owner)
		}
	}
	return roles
}
