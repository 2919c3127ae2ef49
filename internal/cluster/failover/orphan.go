package failover

import "github.com/varvedb/varve/internal/cluster/rpc"

// Orphan is a database whose owner is in trouble, as the node that placement names as its successor sees it.
type Orphan struct {
	// Health is the owner's. CutOff means that its entry in the directory says that it has lost the store.
	Health rpc.Health
	CutOff bool
	Member bool
	// SuccessorFit means that this node could serve the database. One that is starting could, and so could one that an operator has drained.
	SuccessorFit bool
}

// Care is what a successor does about an Orphan, without waiting for a client to ask for it.
type Care int

// The kinds of Care.
const (
	Leave Care = iota
	// Open starts an Attempt.
	Open
	// Rescue asks the owner to yield, which it does only if the store answers this node and then still not the owner.
	Rescue
	// Audit asks the owner whether it still has the database. It has lost etcd alone, so it keeps
	// its databases, but cannot say when it closes one.
	Audit
)

func (c Care) String() string { return [...]string{"leave", "open", "rescue", "audit"}[c] }

// Care returns what to do now.
func (o Orphan) Care() Care {
	switch {
	case o.Health.Down():
		return Open
	case (o.Health == rpc.CutOff || o.CutOff) && o.SuccessorFit:
		return Rescue
	case !o.Member:
		return Audit
	}
	return Leave
}
