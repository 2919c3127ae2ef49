package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

// In units of Balancer.Unit.
const (
	// surveyUnits is the time between surveys of the cluster, unless a move ends.
	surveyUnits = 5
	// patienceUnits is how long a move must be wanted, without a break. A burst, or the backlog after a stall, does not last so long.
	patienceUnits = 30
	// mildPatienceUnits is that time for an excess under graveExcess, which noise can cause, unless nodes have lately come or gone.
	mildPatienceUnits = 5 * 60
	// restUnits is how long a database is left alone after it was moved, or failed to move, unless a node arrives.
	restUnits = 10 * 60
	// retryUnits is that time for a database that is on a slow node.
	retryUnits = 2
)

const graveExcess = 2 * startExcess

// How many databases may be on their way at once.
const mostArriving, mostLeaving, mostFleeing = 8, 32, 128

// Reason says why a Move is made.
type Reason int

const (
	Even    Reason = iota // From has more than its share
	Flee                  // From is slow
	Reserve               // only the standby moves, since From would have no room to take over
)

func (r Reason) String() string {
	return [...]string{"to even the load", "off a slow node", "to keep room for a failure"}[r]
}

// Move is work for the Balancer's caller.
type Move struct {
	DB       base.DatabaseID
	From, To rpc.ID
	Reason   Reason
}

func (m Move) anywhere() Move { return Move{DB: m.DB, Reason: m.Reason} }

// Balancer plans the moves of the whole cluster. Every node has one, and only that of the first fit node acts. So it knows
// of all the moves under way, and many can run at once without piling onto one target. Nothing waits for it, and if two
// act for a moment, that costs a needless move. Its caller serializes calls.
type Balancer struct {
	self rpc.ID
	unit time.Duration

	nextSurvey time.Time
	calmFrom   time.Time            // a rest after the hosts last changed
	hosts      map[rpc.ID]bool      // at the last survey
	strained   map[rpc.ID]time.Time // since when each has had a database to give
	underWay   map[base.DatabaseID]Move
	resting    map[Move]time.Time // until when, by Move.anywhere
}

// NewBalancer returns a node's Balancer. The unit is a second, unless a test cannot wait so long.
func NewBalancer(self rpc.ID, unit time.Duration) *Balancer {
	return &Balancer{self: self, unit: unit, underWay: map[base.DatabaseID]Move{}, resting: map[Move]time.Time{}}
}

// Plan returns the moves to start now. Call it about once in a unit, and call Ended for each move.
func (b *Balancer) Plan(now time.Time, v *View, judge Judge) []Move {
	maps.DeleteFunc(b.resting, func(_ Move, until time.Time) bool { return now.After(until) })
	if v.Stale || v.planner() != b.self {
		b.strained = nil
		return nil
	}
	moves := b.flee(v, judge)
	if now.Before(b.nextSurvey) {
		return moves
	}
	b.nextSurvey = now.Add(surveyUnits * b.unit)
	s := newSurvey(v, judge, b.underWay)
	if slices.ContainsFunc(s.hosts, func(h *host) bool { return !h.statesCapacity() }) {
		b.strained = nil
		return moves // nor does it say what its databases use
	}
	b.noteArrivals(now, s)
	moves = append(moves, b.even(now, s)...)
	for _, h := range s.hosts {
		if _, strained := b.strained[h.ID]; strained {
			continue // it is about to have more room
		}
		if m, found := s.spreadStandbys(h, b.free); found {
			moves, b.underWay[m.DB] = append(moves, m), m
		}
	}
	return moves
}

// Ended takes note that a move is over, whether or not it was made.
func (b *Balancer) Ended(now time.Time, m Move) {
	rest := restUnits * b.unit
	if m.Reason == Flee {
		rest = retryUnits * b.unit
	}
	delete(b.underWay, m.DB)
	b.resting[m.anywhere()], b.nextSurvey = now.Add(rest), now
}

// planner goes only by what nodes say of themselves, so that all name the same.
func (v *View) planner() (first rpc.ID) {
	trusting := Judge(func(rpc.ID) Fitness { return Fit })
	for id, n := range v.Nodes {
		if trusting.welcomes(n) && n.statesCapacity() && (first == "" || id < first) {
			first = id
		}
	}
	return first
}

func (b *Balancer) free(m Move) bool {
	_, moving := b.underWay[m.DB]
	_, resting := b.resting[m.anywhere()]
	return !moving && !resting
}

// noteArrivals ends every rest when there is a new node, since a move to that is no flapping.
func (b *Balancer) noteArrivals(now time.Time, s *survey) {
	hosts := make(map[rpc.ID]bool, len(s.hosts))
	for _, h := range s.hosts {
		hosts[h.ID] = true
		if !b.hosts[h.ID] {
			clear(b.resting)
		}
	}
	if !maps.Equal(hosts, b.hosts) {
		b.calmFrom = now.Add(restUnits * b.unit)
	}
	b.hosts = hosts
}

// patience returns for how long a host must have been strained before it gives a database away.
func (b *Balancer) patience(now time.Time, s *survey, h *host, free func(*guest) bool) time.Duration {
	if d, _ := s.relief(h, graveExcess, free); d == nil && now.After(b.calmFrom) {
		return mildPatienceUnits * b.unit
	}
	return patienceUnits * b.unit
}

func (b *Balancer) leaving() map[rpc.ID]int {
	counts := map[rpc.ID]int{}
	for _, m := range b.underWay {
		counts[m.From]++
	}
	return counts
}

// flee sends the databases of slow nodes where they would go if those had died.
func (b *Balancer) flee(v *View, judge Judge) (moves []Move) {
	leaving := b.leaving()
	for id, a := range v.Databases {
		m := Move{DB: id, From: a.Owner, Reason: Flee}
		if !a.Movable || !v.Nodes[a.Owner].Slow || leaving[a.Owner] >= mostFleeing || !b.free(m) {
			continue
		}
		if m.To, _ = v.Place(id, judge); judge.welcomes(v.Nodes[m.To]) {
			moves, b.underWay[id] = append(moves, m), m
			leaving[a.Owner]++
		}
	}
	return moves
}

// even lets the nodes that have long been strained take turns, each giving its largest database that suits to the emptiest node.
func (b *Balancer) even(now time.Time, s *survey) (moves []Move) {
	free := func(d *guest) bool { return b.free(Move{DB: d.id, Reason: Even}) }
	leaving, strained := b.leaving(), map[rpc.ID]time.Time{}
	var givers []*host
	for _, h := range s.hosts {
		since, was := b.strained[h.ID]
		due, excess := was && now.Sub(since) >= b.patience(now, s, h, free), startExcess
		if due {
			excess = stopExcess
		} else if !was {
			since = now
		}
		if d, _ := s.relief(h, excess, free); d == nil {
			continue
		}
		strained[h.ID] = since
		if due {
			givers = append(givers, h)
		}
	}
	b.strained = strained
	for len(givers) > 0 {
		from := givers[0]
		givers = givers[1:]
		if d, to := s.relief(from, stopExcess, free); d != nil && leaving[from.ID] < mostLeaving && to.arriving < mostArriving {
			m := Move{DB: d.id, From: from.ID, To: to.ID, Reason: Even}
			d.moveTo(to)
			leaving[from.ID]++
			moves, b.underWay[d.id], givers = append(moves, m), m, append(givers, from)
		}
	}
	return moves
}
