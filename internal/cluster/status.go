package cluster

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/placement"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

// Status is the cluster as one node sees it.
type Status struct {
	Nodes     []NodeStatus // by name
	Databases map[base.DatabaseID]placement.Assignment
	// VitalZones are those whose databases the other zones would have no room for.
	VitalZones map[string]placement.Pressure
}

// NodeStatus is a member, or a node that has databases although etcd has lost it.
type NodeStatus struct {
	placement.Node
	State     string
	Databases int
	Pressure  placement.Pressure
	placement.Usage
}

// Status returns what this node knows, without asking any other.
func (c *Cluster) Status() Status {
	s := Status{Databases: map[base.DatabaseID]placement.Assignment{}}
	c.Directory.Read(func(v *placement.View) {
		s.VitalZones = v.VitalZones(c.judge(""))
		owned := map[rpc.ID]int{}
		for id := range v.Nodes {
			owned[id] = 0
		}
		for id, a := range v.Databases {
			s.Databases[id] = a
			owned[a.Owner]++
		}
		for id, count := range owned {
			n, member := v.Nodes[id]
			if !member {
				n = placement.Node{ID: id, Name: id.Address()}
			}
			s.Nodes = append(s.Nodes, NodeStatus{Node: n, State: c.stateOf(n, member), Databases: count, Pressure: v.Pressure(id), Usage: v.Used(id)})
		}
	})
	s.sortNodes()
	return s
}

func (s Status) sortNodes() {
	slices.SortFunc(s.Nodes, func(a, b NodeStatus) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID)) })
}

// StatusWithAbsent is Status for an operator. It also lists the nodes that have died, until they return or are removed.
func (c *Cluster) StatusWithAbsent() Status {
	s := c.Status()
	for _, n := range c.Directory.Absent() {
		if i := slices.IndexFunc(s.Nodes, func(listed NodeStatus) bool { return listed.ID == n.ID }); i >= 0 {
			s.Nodes[i].Name, s.Nodes[i].MySQL = n.Name, n.MySQL // it still has databases
			continue
		}
		state := "down"
		if health := c.Peers.Health(n.ID); health == rpc.Alive || health == rpc.CutOff {
			state = c.stateOf(n, false)
		}
		s.Nodes = append(s.Nodes, NodeStatus{Node: n, State: state})
	}
	s.sortNodes()
	return s
}

func (c *Cluster) stateOf(n placement.Node, member bool) string {
	switch health := c.Peers.Health(n.ID); {
	case health.Down():
		return "down"
	case n.CutOff || health == rpc.CutOff:
		return "no store"
	case n.Stranded:
		return "no peers"
	case !member || n.ID == c.self && !c.Directory.Current():
		return "no etcd"
	case n.Draining:
		return "draining"
	case n.Slow:
		return "slow"
	}
	return "up"
}

// Find returns the node with a name, or a MySQL or peer address. A node that has
// just restarted may still have its last entry too, so those that are down come last. A name that
// two running nodes share, as when one was replaced while it was paused, is refused.
func (s Status) Find(name string) (found NodeStatus, _ error) {
	for _, n := range s.Nodes {
		switch {
		case n.Name != name && n.MySQL != name && n.ID.Address() != name:
		case found.ID == "" || found.State == "down":
			found = n
		case n.State != "down" && n.ID.Address() != found.ID.Address():
			return NodeStatus{}, fmt.Errorf("more than one node is called %q; give its address, %s or %s", name, found.ID.Address(), n.ID.Address())
		}
	}
	if found.ID == "" {
		return found, fmt.Errorf("no node is called %q; varve status lists them", name)
	}
	return found, nil
}

// NameOf returns a node's name, or "" for no node.
func (s Status) NameOf(id rpc.ID) string {
	if i := slices.IndexFunc(s.Nodes, func(n NodeStatus) bool { return n.ID == id }); i >= 0 {
		return s.Nodes[i].Name
	}
	return id.Address()
}
