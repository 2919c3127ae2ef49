// Package placement decides which node should serve which database. It does no I/O.
//
// A database that has no owner is placed by weighted rendezvous hashing, which depends on the View alone, so nodes
// agree without talking and a failover waits for nobody. One node's Balancer then corrects what chance has left uneven.
package placement

import (
	"net/netip"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

// Node is a member of the cluster, as it describes itself.
type Node struct {
	ID rpc.ID `json:"id"`
	// Name outlasts a restart, so that databases find their way back to its disk.
	Name         string `json:"name"`
	MySQL        string `json:"mysql"`
	CacheBytes   int64  `json:"cacheBytes"`
	Store        string `json:"store,omitempty"`        // tells one store from another, however each is addressed
	StoreAddress string `json:"storeAddress,omitempty"` // a hash, since an endpoint's URL can hold a password
	Draining     bool   `json:"draining,omitempty"`
	Starting     bool   `json:"starting,omitempty"` // and so Draining too, for now
	CutOff       bool   `json:"cutOff,omitempty"`   // from the store
	Stranded     bool   `json:"stranded,omitempty"` // it cannot reach the owner of the system database

	Zone         string `json:"zone,omitempty"`
	PhysicalHost string `json:"physicalHost,omitempty"`
	// DNSAddress is where the names of its databases lead, if it has one.
	DNSAddress netip.Addr `json:"dnsAddress,omitzero"`
	// Capacity leaves out the cache. A node of release 0.2.0 states none.
	Capacity Amounts `json:"capacity,omitzero"`
	// Lag is how long its machine has lately kept it from running, and Slow is its Pulse's verdict on that.
	Lag  time.Duration `json:"lag,omitempty"`
	Slow bool          `json:"slow,omitempty"`
}

func (n Node) statesCapacity() bool { return n.Capacity != Amounts{} }

func (n Node) capacity() Amounts {
	n.Capacity[Cache] = n.CacheBytes
	return n.Capacity
}

// Assignment says where an open database is. A closed one has none.
// It can gain no field: a swap compares encodings, so a build that dropped the field could never take the database.
type Assignment struct {
	Owner   rpc.ID `json:"owner"`
	Standby rpc.ID `json:"standby,omitempty"`
	Usage
	// Movable means that it has been there for a while, and not on an operator's orders.
	Movable bool `json:"movable,omitempty"`
}

// Usage is what an operator is shown of a database.
type Usage struct {
	Load  int64 `json:"load,omitempty"`  // transactions a second
	Bytes int64 `json:"bytes,omitempty"` // cached
}

func (u Usage) plus(other Usage, sign int64) Usage {
	return Usage{u.Load + sign*other.Load, u.Bytes + sign*other.Bytes}
}

// View is the cluster at one moment. Change its maps, other than Nodes, only through its methods.
type View struct {
	Nodes     map[rpc.ID]Node
	Databases map[base.DatabaseID]Assignment
	// Demands has the CPU, memory and link that each database last used, unless that was next to nothing. It outlasts the assignment.
	Demands map[base.DatabaseID]Amounts
	// Replicas has the nodes that should answer each database's reads. It outlasts a change of owner.
	Replicas map[base.DatabaseID][]rpc.ID
	// Stale means that it has stopped following the cluster, perhaps at another moment than other nodes' views did.
	Stale bool

	used map[rpc.ID]burden
}

// burden is the sum of what a node's databases and standbys ask of it.
type burden struct {
	usage  Usage
	demand Amounts
}

// NewView returns an empty View.
func NewView() *View {
	return &View{
		Nodes: map[rpc.ID]Node{}, Databases: map[base.DatabaseID]Assignment{}, Demands: map[base.DatabaseID]Amounts{}, used: map[rpc.ID]burden{},
		Replicas: map[base.DatabaseID][]rpc.ID{},
	}
}

// Assign replaces a database's assignment. The zero Assignment removes it.
func (v *View) Assign(id base.DatabaseID, a Assignment) {
	v.count(id, -1)
	v.Databases[id] = a
	if a.Owner == "" {
		delete(v.Databases, id)
	}
	v.count(id, +1)
}

// SetDemand replaces a database's demand. The zero Amounts removes it.
func (v *View) SetDemand(id base.DatabaseID, demand Amounts) {
	v.count(id, -1)
	v.Demands[id] = demand
	if demand == (Amounts{}) {
		delete(v.Demands, id)
	}
	v.count(id, +1)
}

// demand returns all that a database asks of its owner.
func (v *View) demand(id base.DatabaseID) Amounts {
	demand := v.Demands[id]
	demand[Cache], demand[Slots] = v.Databases[id].Bytes, 1
	return demand
}

func (v *View) count(id base.DatabaseID, sign int64) {
	add := func(node rpc.ID, usage Usage, demand Amounts) {
		b := v.used[node]
		v.used[node] = burden{b.usage.plus(usage, sign), b.demand.plus(demand, sign)}
		if node == "" || v.used[node] == (burden{}) {
			delete(v.used, node)
		}
	}
	a := v.Databases[id]
	add(a.Owner, a.Usage, v.demand(id))
	add(a.Standby, Usage{Bytes: a.Bytes}, Amounts{Cache: a.Bytes}) // it caches as much, but runs no statements
	for _, replica := range v.Replicas[id] {
		if replica != a.Standby && replica != a.Owner {
			add(replica, Usage{Bytes: a.Bytes}, Amounts{Cache: a.Bytes})
		}
	}
}

// Used returns the sum of the usage of a node's databases and standbys.
func (v *View) Used(node rpc.ID) Usage { return v.used[node].usage }

// Pressure returns how full a node is.
func (v *View) Pressure(node rpc.ID) Pressure {
	return v.used[node].demand.pressure(v.Nodes[node].capacity())
}
