package quota

import (
	"errors"
	"math"
	"time"

	"github.com/varvedb/varve/internal/base/ticket"
)

// ErrOverloaded means that a statement got no turn, and has not been run.
var ErrOverloaded = errors.New("the node is overloaded, and the database has had its share of the processors")

// An overloaded node sheds at the door. It keeps as many of a tenant's new transactions as it can begin within keptWait, and serves
// those oldest first. A younger one is turned away as it arrives. But it is told so at a pace, since its client would come straight back.
//
// As in CoDel, a long queue is overload only if it stands. Its delay is measured in work
// done, by Machine.Worked. So a pause, or a host that withholds the processors, makes nobody late.
const (
	// lateAfter is how long a new transaction waits before it is late.
	lateAfter = 400 * time.Millisecond
	// patience is how long some must be late, without the queue getting a tenth shorter, before the node sheds.
	// It ends when a client gives up: to connect again costs the node more than a transaction does.
	patience = time.Second
	// keptWait is the time in which a new lane must drain, while the node is shedding.
	keptWait = 50 * time.Millisecond
	// For recallWithin after it was turned away, a transaction is taken back if the queue runs dry. Clients come in
	// bursts, as their commits become durable together, and the processors would otherwise idle between those.
	recallWithin = 150 * time.Millisecond
	// relief is how long, by the wall, none must be turned away for the shedding to end.
	relief = time.Second
	// smallPool is the most sessions that a tenant can have and never be refused. They are their own limit on its backlog.
	smallPool = 64
	// refusalEvery paces each processor's refusals. With its BEGIN and ROLLBACK one costs a third as much as
	// a small transaction, so without a pace a flood would leave time for little else.
	refusalEvery = 1500 * time.Microsecond
	// Once none has been turned away for ebbAfter, the flood is ebbing. There is then time to tell the rest sooner.
	ebbAfter, ebbRefusalEvery = 400 * time.Millisecond, 200 * time.Microsecond
	// maxWait is when one that was turned away is refused whatever the pace, unless clients are seen to give up sooner.
	maxWait = 10 * time.Second
)

var newLanes = [...]lane{newShort, newLong}

// overload decides when to refuse new transactions, and which. It does no I/O.
type overload struct {
	work           time.Duration // at the last review
	shedding       bool
	turnedAway     ticket.Queue[*entrant] // by arrival; they wait to be refused
	lastTurnedAway time.Duration

	// These are of the moment since which the queue has stood. length is zero if it has not.
	stoodSince time.Duration
	length     int

	// deadline is a little less than clients have been willing to wait. It creeps back up between overloads.
	deadline time.Duration
}

func (t *tenant) crowded() bool { return t.seats > smallPool }

func (o *overload) waited(w *entrant) time.Duration { return o.work - w.arrivedAtWork }

// noteAbandoned learns from a statement whose client has given up.
func (o *overload) noteAbandoned(w *entrant) {
	if waited := o.waited(w); waited > lateAfter && w.lane.isNew() && w.tenant.crowded() {
		o.deadline = min(o.deadline, waited*3/4)
	}
}

// late reports whether the first in a lane is late.
func (o *overload) late(t *tenant, l lane) bool {
	return t.has(l) && o.waited(t.lanes[l].At(0)) > lateAfter
}

// measure counts the transactions that could be refused, and reports whether the node is behind by lateAfter. That some are late is
// not enough: the clients of a pool gather in whichever database is slowest.
func (o *overload) measure(q *queue) (length int, behind bool) {
	var owed time.Duration
	var lateShort, lateLong bool
	for _, t := range q.tenants {
		if t.crowded() {
			length += t.lanes[newShort].Len() + t.lanes[newLong].Len()
			owed += time.Duration(t.lanes[newShort].Len()) * t.cost
			lateShort, lateLong = lateShort || o.late(t, newShort), lateLong || o.late(t, newLong)
		}
	}
	return length, lateLong || lateShort && owed > q.charged
}

// review begins or ends the shedding.
func (o *overload) review(q *queue, now, work time.Duration) {
	if !o.shedding {
		o.deadline = min(o.deadline+(work-o.work)/8, maxWait)
	}
	q.charged = time.Duration(float64(q.charged) * fading(work-o.work))
	o.work = work
	length, behind := o.measure(q)
	for _, t := range q.tenants {
		t.fade(work)
	}
	switch {
	case o.shedding:
		o.shedding, o.length = now-o.lastTurnedAway < relief, 0
	case !behind || length <= smallPool:
		o.length = 0
	case o.length == 0 || length < o.length*9/10:
		o.stoodSince, o.length = work, length
	default:
		o.shedding = o.deadline < 2*patience || work-o.stoodSince >= patience
	}
	if o.shedding && behind {
		o.trim(q, now)
	}
}

// places returns how many of a lane the node would keep now. That is all of them, unless their tenant is a crowd that has had its share.
func (o *overload) places(q *queue, t *tenant, l lane) int {
	if !o.shedding || !l.isNew() || !t.crowded() || t.used < q.level {
		return math.MaxInt
	}
	t.fade(o.work)
	return max(int(t.begun[l]*float64(keptWait)/float64(lateAfter)), 1)
}

// turnsAway takes an entrant that has just arrived, if there is no place for it in its lane.
func (o *overload) turnsAway(q *queue, w *entrant, now time.Duration) bool {
	if !o.shedding || w.tenant.lanes[w.lane].Ahead(w.ticket) < o.places(q, w.tenant, w.lane) {
		return false
	}
	o.turnAway(w, now)
	return true
}

func (o *overload) turnAway(w *entrant, now time.Duration) {
	w.in, o.lastTurnedAway = &o.turnedAway, now
	w.in.Join(ticket.Aged(now-w.arrived), w)
}

// pastRecall returns how many were turned away too long ago to be taken back.
func (o *overload) pastRecall() int { return o.turnedAway.Ahead(ticket.Aged(recallWithin)) }

// recall puts back in the queue, which is empty, the first of those that have lately been turned away.
func (o *overload) recall(q *queue) {
	if i := o.pastRecall(); i < o.turnedAway.Len() {
		q.add(o.turnedAway.Take(i))
	}
}

// trim turns away the excess that had queued before the shedding began. It empties no lane, so the order of tenants stays as it is.
func (o *overload) trim(q *queue, now time.Duration) {
	for _, t := range q.tenants {
		for _, l := range newLanes {
			for _, w := range t.lanes[l].Cut(o.places(q, t, l)) {
				q.noteLeft(w)
				o.turnAway(w, now)
			}
		}
	}
}

// refusalsIn returns how many refusals the pace allows, in so much of all processors' time.
func (o *overload) refusalsIn(elapsed, now time.Duration) int {
	every := refusalEvery
	if now-o.lastTurnedAway >= ebbAfter {
		every = ebbRefusalEvery
	}
	return min(int(elapsed/every), o.pastRecall())
}

// refuse tells those who have been turned away: so many, and all that are past the deadline.
func (o *overload) refuse(most int) (refused int) {
	for ; o.turnedAway.Len() > 0 && (refused < most || o.waited(o.turnedAway.At(0)) > o.deadline); refused++ {
		w := o.turnedAway.Take(0)
		w.in = nil
		w.called <- ErrOverloaded
	}
	return refused
}
