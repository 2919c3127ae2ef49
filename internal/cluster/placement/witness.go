package placement

import "github.com/varvedb/varve/internal/cluster/rpc"

// Address says whether nodes have served by the address at which a joining node reaches its store.
type Address int

const (
	NoAddresses  Address = iota // none is on record: etcd is new, or only 0.2.0 has used it
	KnownAddress                // so this is a restart, or a new node with the same --store
	NewAddress                  // or a known one that does not show its landmark: it may lead to a copy of the store
)

// Witness is a node with which a joining node can compare stores.
type Witness struct {
	Node
	// Absent means that it has served, and has lost touch with etcd without stopping in good order.
	Absent bool
}

// Excused reports whether the joining node need not wait for this witness, which has not compared stores with it.
//
// A node that is silent may be paused, and come back, or may have lost power for good. So a new
// address waits for it, and a known one does not, since that node may have to take over from it.
func (w Witness) Excused(joiner Address, health rpc.Health) bool {
	switch {
	case health == rpc.Gone:
		return true
	case joiner == KnownAddress:
		return health != rpc.Alive || w.Starting // one that is starting cannot yet say that it has lost the store
	case !w.Absent: // if it has died, it is absent within seconds
		return false
	case joiner == NoAddresses:
		return health.Down()
	}
	return health == rpc.Refusing
}
