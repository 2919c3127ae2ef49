package placement

import (
	"cmp"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

// A node starts to give databases away when it is startExcess above the mean, or another is twice that below it, and
// goes on until stopExcess. The gap keeps noise from moving databases.
const startExcess, stopExcess = 0.15, 0.05

// ample is the share of each resource up to which a node gives nothing away, however little the others have.
var ample = [resources]float64{CPU: 0.02, Memory: 0.7, Link: 0.5, Cache: fullShare}

// fewDatabases is a difference between two nodes that is never worth a move by itself.
const fewDatabases = 6

// survey is the nodes that may be given work, as they will be when the moves under way have ended.
type survey struct {
	hosts []*host
	mean  [resources]float64 // share
}

type host struct {
	Node
	capacity, used Amounts
	movable        []*guest
	follows        []*guest
	reserved       map[string]Amounts // for follows, by the owners' domains
	arriving       int
}

type guest struct {
	id     base.DatabaseID
	owner  *host
	demand Amounts
}

func newSurvey(v *View, judge Judge, underWay map[base.DatabaseID]Move) *survey {
	s, byID := &survey{}, map[rpc.ID]*host{}
	for id, n := range v.Nodes {
		if judge.welcomes(n) {
			byID[id] = &host{Node: n, capacity: n.capacity(), used: v.used[id].demand, reserved: map[string]Amounts{}}
			s.hosts = append(s.hosts, byID[id])
		}
	}
	for id, a := range v.Databases {
		d := &guest{id, byID[a.Owner], v.demand(id)}
		if m := underWay[id]; m.Reason == Reserve {
			a.Standby = m.To
		} else if to := byID[m.To]; to != nil {
			d.moveTo(to)
			continue
		}
		if d.owner == nil {
			continue
		}
		if a.Movable && id != base.SystemDatabase { // whose move holds up changes to accounts
			d.owner.movable = append(d.owner.movable, d)
		}
		if standby, domain := byID[a.Standby], d.owner.domain(); standby != nil {
			standby.follows, standby.reserved[domain] = append(standby.follows, d), standby.reserved[domain].plus(d.demand, +1)
		}
	}
	var used, capacity Amounts
	inOrder := func(a, b *guest) int { return slices.Compare(a.id[:], b.id[:]) }
	for _, h := range s.hosts {
		used, capacity = used.plus(h.used, +1), capacity.plus(h.capacity, +1)
		slices.SortFunc(h.movable, inOrder)
		slices.SortFunc(h.follows, inOrder)
	}
	for r := range resources {
		s.mean[r] = used.share(capacity, r)
	}
	slices.SortFunc(s.hosts, func(a, b *host) int { return cmp.Or(cmp.Compare(b.share(CPU), a.share(CPU)), cmp.Compare(a.ID, b.ID)) })
	return s
}

func (h *host) share(r Resource) float64 { return h.used.share(h.capacity, r) }

func (d *guest) moveTo(to *host) {
	if d.owner != nil {
		d.owner.used = d.owner.used.plus(d.demand, -1)
	}
	d.owner, to.used = to, to.used.plus(d.demand, +1)
	to.arriving++
}

// narrows reports whether a move that changes the gap between two nodes is worth making.
// It may overshoot a little, but never so far that the target would want to give the database back.
func narrows(gapBefore, gapAfter float64) bool {
	return -gapBefore/4 <= gapAfter && gapAfter < gapBefore
}

// relief returns a database that a node should give away and the node to take it, or nil.
func (s *survey) relief(from *host, excess float64, free func(*guest) bool) (*guest, *host) {
	for r := range resources {
		if from.share(r) <= max(s.mean[r], ample[r]) {
			continue
		}
		for _, to := range s.emptiest(r) {
			uneven := from.share(r) > (1+excess)*s.mean[r] || to.share(r) < (1-2*excess)*s.mean[r]
			if !uneven || r == Slots && (from.share(r)-to.share(r))*float64(from.capacity[r]) <= fewDatabases {
				break
			}
			if d := s.choose(from, to, r, free); d != nil {
				return d, to
			}
		}
	}
	return nil, nil
}

// emptiest returns the few nodes that use least of a resource, in order. The very emptiest may be short of another.
func (s *survey) emptiest(r Resource) []*host {
	const few = 4
	found := make([]*host, 0, few+1)
	for _, h := range s.hosts {
		at := len(found)
		for at > 0 && h.share(r) < found[at-1].share(r) {
			at--
		}
		found = slices.Insert(found, at, h)
		found = found[:min(len(found), few)]
	}
	return found
}

// choose returns the database that does most to even out a resource between two nodes, and of equals the least busy.
// It returns nil if all that could go would make little difference, as beside one database that is too large to move.
func (s *survey) choose(from, to *host, r Resource, free func(*guest) bool) (best *guest) {
	var all int64
	for _, d := range from.movable {
		left, joined := from.used.plus(d.demand, -1), to.used.plus(d.demand, +1)
		if !narrows(from.share(r)-to.share(r), left.share(from.capacity, r)-joined.share(to.capacity, r)) || !s.hasRoom(to, d, r) || !free(d) {
			continue
		}
		if r == Slots && d.demand[CPU] > 0 && s.mean[CPU] > ample[CPU] && left.share(from.capacity, CPU) < (1-stopExcess)*s.mean[CPU] {
			continue // it has many only because they are small, and would be given others in their place
		}
		all += d.demand[r]
		if best == nil || cmp.Or(cmp.Compare(d.demand[r], best.demand[r]), slices.Compare(best.demand[:], d.demand[:])) > 0 {
			best = d
		}
	}
	if float64(all) < stopExcess*float64(from.used[r]) {
		return nil
	}
	return best
}

// hasRoom reports whether a node can take a database that is being moved to even out one resource, and not run short of another.
func (s *survey) hasRoom(to *host, d *guest, evened Resource) bool {
	joined := to.used.plus(d.demand, +1)
	for r := range resources {
		most := max((1+startExcess)*s.mean[r], fullShare)
		switch {
		case d.demand[r] == 0, r > evened && r >= Cache, r == evened && r != Cache:
			continue
		case r == evened: // a database that was short of cache will grow
			most = 0.6
		case r < evened:
			most = max((1+stopExcess)*s.mean[r], ample[r])
		}
		if joined.share(to.capacity, r) > most {
			return false
		}
	}
	return true
}
