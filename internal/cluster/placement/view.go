// Package placement decides which node should serve which database. It uses weighted rendezvous
// hashing with bounded loads. It does no I/O, and its choices depend on the View alone, so nodes
// with the same View agree without talking.
package placement

import (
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
}

// Assignment says where an open database is. A closed one has none.
type Assignment struct {
	Owner   rpc.ID `json:"owner"`
	Standby rpc.ID `json:"standby,omitempty"`
	Usage
	// Movable means that it has been there for a while, and not on an operator's orders.
	Movable bool `json:"movable,omitempty"`
}

// Usage is what a database asks of its node.
type Usage struct {
	Load  int64 `json:"load,omitempty"`  // transactions a second
	Bytes int64 `json:"bytes,omitempty"` // cached
}

func (u Usage) plus(other Usage, sign int64) Usage {
	return Usage{u.Load + sign*other.Load, u.Bytes + sign*other.Bytes}
}

// View is the cluster at one moment. Change Databases only through Assign.
type View struct {
	Nodes     map[rpc.ID]Node
	Databases map[base.DatabaseID]Assignment

	used  map[rpc.ID]Usage
	total Usage
}

// NewView returns an empty View.
func NewView() *View {
	return &View{Nodes: map[rpc.ID]Node{}, Databases: map[base.DatabaseID]Assignment{}, used: map[rpc.ID]Usage{}}
}

// Assign replaces a database's assignment. The zero Assignment removes it.
func (v *View) Assign(id base.DatabaseID, a Assignment) {
	v.count(v.Databases[id], -1)
	v.count(a, +1)
	v.Databases[id] = a
	if a.Owner == "" {
		delete(v.Databases, id)
	}
}

func (v *View) count(a Assignment, sign int64) {
	add := func(node rpc.ID, u Usage) {
		v.total = v.total.plus(u, sign)
		if v.used[node] = v.used[node].plus(u, sign); v.used[node] == (Usage{}) {
			delete(v.used, node)
		}
	}
	add(a.Owner, a.Usage)
	if a.Standby != "" { // it caches as much, but runs no statements
		add(a.Standby, Usage{Bytes: a.Bytes})
	}
}

// Used returns the sum of what a node's databases and standbys ask of it.
func (v *View) Used(node rpc.ID) Usage { return v.used[node] }
