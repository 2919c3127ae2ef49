package quota

import (
	"errors"
	"math"
	"slices"
	"time"
)

// ErrOverloaded means that a statement got no turn, and has not been run.
var ErrOverloaded = errors.New("the node is overloaded, and the database has had its share of the processors")

// As in CoDel, a long queue is overload only if it stands. Its delay is measured in work
// done, by Machine.Worked. So a pause, or a host that withholds the processors, makes nobody late.
const (
	// lateAfter is how long a new transaction waits before it is late. While the node is shedding, it may then be refused.
	lateAfter = 400 * time.Millisecond
	// patience is how long some must be late, without the queue getting a tenth shorter, before the node sheds.
	// It ends when a client gives up: to connect again costs the node more than a transaction does.
	patience = time.Second
	// relief is how long, by the wall, none must be late for the shedding to end.
	relief = time.Second
	// smallPool is the most sessions that a tenant can have and never be refused. They are their own limit on its backlog.
	smallPool = 64
	// refusalEvery paces each processor's refusals. With its BEGIN and ROLLBACK one costs a third as much as
	// a small transaction, so without a pace a flood would leave time for little else.
	refusalEvery = 1500 * time.Microsecond
	// maxWait is when a late transaction is refused whatever the pace, unless clients are seen to give up sooner.
	maxWait = 10 * time.Second
)

var newLanes = [...]lane{newShort, newLong}

// overload decides when to refuse new transactions, and which. It does no I/O.
type overload struct {
	work     time.Duration // at the last review
	shedding bool
	lastLate time.Duration

	// These are of the moment since which the queue has stood. length is zero if it has not.
	stoodSince time.Duration
	length     int

	// deadline is a little less than clients have been willing to wait. It creeps back up between overloads.
	deadline time.Duration
}

func (t *tenant) crowded() bool { return t.seats > smallPool }

func (o *overload) waited(w *ticket) time.Duration { return o.work - w.arrivedAtWork }

// noteAbandoned learns from a statement whose client has given up.
func (o *overload) noteAbandoned(w *ticket) {
	if waited := o.waited(w); waited > lateAfter && w.lane.isNew() && w.tenant.crowded() {
		o.deadline = min(o.deadline, waited*3/4)
	}
}

// late returns the oldest in a lane, if that is late.
func (o *overload) late(t *tenant, l lane) *ticket {
	if oldest := t.lanes[l].Front(); oldest != nil && o.waited(oldest.Value.(*ticket)) > lateAfter {
		return oldest.Value.(*ticket)
	}
	return nil
}

// measure counts the transactions that could be refused, and reports whether the node is behind by lateAfter. That some are late is
// not enough: the clients of a pool gather in whichever database is slowest, and while the newest go first the oldest are always late.
func (o *overload) measure(q *queue) (length int, behind bool) {
	var owed time.Duration
	var lateShort, lateLong bool
	for _, t := range q.tenants {
		if t.crowded() {
			length += t.lanes[newShort].Len() + t.lanes[newLong].Len()
			owed += time.Duration(t.lanes[newShort].Len()) * t.cost
			lateShort, lateLong = lateShort || o.late(t, newShort) != nil, lateLong || o.late(t, newLong) != nil
		}
	}
	if o.shedding { // refusals keep the queue short
		owed += owed / 3
	}
	return length, lateLong || lateShort && owed > q.charged
}

// review begins or ends the shedding.
func (o *overload) review(q *queue, now, work time.Duration) {
	if !o.shedding {
		o.deadline = min(o.deadline+(work-o.work)/8, maxWait)
	}
	q.charged = time.Duration(float64(q.charged) * math.Exp(float64(o.work-work)/float64(lateAfter)))
	o.work = work
	length, behind := o.measure(q)
	if behind {
		o.lastLate = now
	}
	switch {
	case o.shedding:
		o.shedding, o.length = now-o.lastLate < relief, 0
	case !behind || length <= smallPool:
		o.length = 0
	case o.length == 0 || length < o.length*9/10:
		o.stoodSince, o.length = work, length
	default:
		o.shedding = o.deadline < 2*patience || work-o.stoodSince >= patience
	}
}

// shed refuses late transactions of the tenants that have had their share: so many, and all that are past the deadline.
func (o *overload) shed(q *queue, most int) (refused int) {
	if !o.shedding {
		return 0
	}
	over := slices.DeleteFunc(slices.Clone(q.tenants), func(t *tenant) bool { return !t.crowded() || t.used < q.level })
	slices.SortFunc(over, func(a, b *tenant) int { return b.waiting - a.waiting })
	for before := -1; before < refused; {
		before = refused
		for _, t := range over {
			for _, l := range newLanes {
				if w := o.late(t, l); w != nil && (refused < most || o.waited(w) > o.deadline) {
					q.remove(w)
					w.called <- ErrOverloaded
					refused++
				}
			}
		}
	}
	return refused
}
