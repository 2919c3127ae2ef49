package placement

import (
	"cmp"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

// domain names the nodes that may fail together with this one. A node that has no zone fails alone.
func (n Node) domain() string { return cmp.Or(n.Zone, string(n.ID)) }

// Standby returns the node that should follow an owner's database, or "" if none can. It is in another
// zone if it can be. The present one stays unless that would gain, since another would have to warm its cache.
func (v *View) Standby(id base.DatabaseID, owner rpc.ID, judge Judge) rpc.ID {
	home := v.Nodes[owner].domain()
	handicap := func(n Node) int {
		switch {
		case n.ID == owner:
			return 3
		case n.Slow:
			return 2
		case n.domain() == home:
			return 1
		}
		return 0
	}
	kept, member := v.Nodes[v.Databases[id].Standby]
	usable := member && kept.ID != owner && !kept.Draining && judge(kept.ID) != Unfit // a hiccup of the store does not count
	if usable && handicap(kept) == 0 {
		return kept.ID
	}
	crowding := v.crowding(id, home)
	drawn, fitness := v.draw(id, judge, func(n Node) int { return handicap(n)*(mostCrowding+1) + crowding(n) })
	switch {
	case fitness == Fit && drawn != owner && (!usable || handicap(v.Nodes[drawn]) < handicap(kept)):
		return drawn
	case usable:
		return kept.ID
	}
	return ""
}

// A node is crowded if a failure would fill it beyond crowdedShare. Crowding is counted in twentieths above that.
const crowdedShare, mostCrowding = 0.8, 100

// crowding returns how crowded each node would be by the loss of a domain, if it followed one more of that domain's databases.
func (v *View) crowding(id base.DatabaseID, lost string) func(Node) int {
	reserved := map[rpc.ID]Amounts{}
	for other, a := range v.Databases {
		if other != id && a.Standby != "" && v.Nodes[a.Owner].domain() == lost {
			reserved[a.Standby] = reserved[a.Standby].plus(v.demand(other), +1)
		}
	}
	return func(n Node) int {
		after := v.used[n.ID].demand.plus(reserved[n.ID], +1).plus(v.demand(id), +1).pressure(n.capacity()).Share
		return int(min(max(20*(after-crowdedShare), 0), mostCrowding))
	}
}

// VitalZones returns the zones whose loss would leave too little room, each with the pressure that it would put on the rest.
// A cluster that names fewer than two has none.
func (v *View) VitalZones(judge Judge) map[string]Pressure {
	var demand, capacity Amounts
	zones := map[string]Amounts{}
	for _, b := range v.used {
		demand = demand.plus(b.demand, +1)
	}
	for _, n := range v.Nodes {
		if !judge.welcomes(n) {
			continue
		} else if !n.statesCapacity() {
			return nil
		}
		capacity, zones[n.Zone] = capacity.plus(n.capacity(), +1), zones[n.Zone].plus(n.capacity(), +1)
	}
	delete(zones, "")
	vital := map[string]Pressure{}
	for zone, lost := range zones {
		if p := demand.pressure(capacity.plus(lost, -1)); len(zones) > 1 && p.Share > 1 {
			vital[zone] = p
		}
	}
	return vital
}

// pressureWithout returns how full a node would be once it had taken over what it follows in a domain.
func (h *host) pressureWithout(domain string, more Amounts, sign int64) float64 {
	return h.used.plus(h.reserved[domain], +1).plus(more, sign).pressure(h.capacity).Share
}

// spreadStandbys looks at the failures that would fill a node most. If one leaves it much fuller than another,
// it returns a standby to hand to the other. A standby is thus also the room that is kept for its database.
func (s *survey) spreadStandbys(from *host, free func(Move) bool) (Move, bool) {
	const mostFailures = 3
	after := func(domain string) float64 { return from.pressureWithout(domain, Amounts{}, 0) }
	var domains []string
	for domain := range from.reserved {
		if after(domain) > crowdedShare {
			domains = append(domains, domain)
		}
	}
	slices.SortFunc(domains, func(a, b string) int { return cmp.Or(cmp.Compare(after(b), after(a)), cmp.Compare(a, b)) })
	for _, lost := range domains[:min(len(domains), mostFailures)] {
		if m, found := s.handOn(from, lost, free); found {
			return m, true
		}
	}
	return Move{}, false
}

// handOn gives the largest standby that suits to the node that the loss of a domain would leave emptiest.
func (s *survey) handOn(from *host, lost string, free func(Move) bool) (best Move, found bool) {
	const leastGap, leastRelief = 0.1, 0.005
	var to *host
	most := from.pressureWithout(lost, Amounts{}, 0)
	least := most - leastGap
	for _, h := range s.hosts {
		if p := h.pressureWithout(lost, Amounts{}, 0); p < least && h.domain() != lost {
			to, least = h, p
		}
	}
	if to == nil {
		return best, false
	}
	var demand Amounts
	for _, d := range from.follows {
		m, eased := Move{DB: d.id, From: from.ID, To: to.ID, Reason: Reserve}, from.pressureWithout(lost, d.demand, -1)
		helps := most-eased > leastRelief && narrows(most-least, eased-to.pressureWithout(lost, d.demand, +1))
		if helps && d.owner.domain() == lost && free(m) && (!found || d.demand[CPU] > demand[CPU]) {
			best, demand, found = m, d.demand, true
		}
	}
	from.reserved[lost], to.reserved[lost] = from.reserved[lost].plus(demand, -1), to.reserved[lost].plus(demand, +1)
	return best, found
}
