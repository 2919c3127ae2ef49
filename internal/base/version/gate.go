package version

import (
	"errors"
	"fmt"
	"sync/atomic"
)

// ErrNotFinalised refuses a request that needs a cluster version that is not active yet.
var ErrNotFinalised = errors.New(`it is off until "varve upgrade" has been run`)

// Gate holds the highest cluster version that a node knows to be finalised. The zero
// Gate is at Oldest. A nil Gate is at Latest, for tests and tools that have no cluster.
type Gate struct{ aboveOldest atomic.Int64 }

// Current returns the cluster version.
func (g *Gate) Current() Cluster {
	if g == nil {
		return Latest
	}
	return Oldest + Cluster(g.aboveOldest.Load())
}

// Active reports whether c has been finalised, so that its formats may be written and
// its messages sent. It is one atomic load, and once it is true it stays true.
func (g *Gate) Active(c Cluster) bool { return g.Current() >= c }

// Raise records that the store has reached c. A lower c is old news, and changes nothing.
func (g *Gate) Raise(c Cluster) {
	if c > Latest {
		panic(fmt.Sprintf("version: cluster version %d is beyond this build's %d", c, Latest))
	}
	for g != nil {
		old := g.aboveOldest.Load()
		if int64(c-Oldest) <= old || g.aboveOldest.CompareAndSwap(old, int64(c-Oldest)) {
			return
		}
	}
}

// Require returns nil if c includes needed, and otherwise an ErrNotFinalised that names what was asked for.
func (c Cluster) Require(needed Cluster, what string) error {
	if c >= needed {
		return nil
	}
	return fmt.Errorf("%s needs cluster version %d, and the store is at %d: %w", what, needed, c, ErrNotFinalised)
}
