package placement

import (
	"time"

	"github.com/varvedb/varve/internal/cluster/rpc"
)

// A new node's waits, in units of Start.Unit.
const (
	quietUnits   = 1 // with no new member
	gatherUnits  = 5 // at most, for that
	laggardUnits = 3 // at most, for members that are still starting when this node serves
)

// Start keeps the first of several nodes that start together from taking every tenant. Nothing would
// move those that are quiet, and the others only one a minute. Its caller serializes calls.
type Start struct {
	// Unit is a second, unless a test cannot wait so long.
	Unit time.Duration

	members             map[rpc.ID]bool
	joined, lastArrival time.Time
	served              time.Time
}

// Observe takes in the view. It returns whether self should wait before it takes a tenant, and whether it never need again.
func (s *Start) Observe(now time.Time, v *View, self rpc.ID) (wait, over bool) {
	if s.members == nil {
		s.members, s.joined = map[rpc.ID]bool{}, now
	}
	othersStarting := false
	for id, n := range v.Nodes {
		if !s.members[id] {
			s.members[id], s.lastArrival = true, now
		}
		othersStarting = othersStarting || n.Starting && id != self
	}
	if s.served.IsZero() && !v.Nodes[self].Starting {
		s.served = now
	}
	switch {
	case now.Sub(s.lastArrival) < quietUnits*s.Unit && now.Sub(s.joined) < gatherUnits*s.Unit:
		return true, false
	case s.served.IsZero():
		// Nodes that are all starting rank alike. So after a crash they share the tenants while they wait for the system database.
		return false, false
	case othersStarting && now.Sub(s.served) < laggardUnits*s.Unit:
		return true, false
	}
	return false, true
}
