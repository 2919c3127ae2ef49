package sim

import (
	"context"
	"slices"
	"sort"
	"time"
)

// varyLead has half of the instances date commits ahead, on and off, whether or not any reader gains by it.
func (in *instance) varyLead(serving context.Context, d dice) {
	const changes = 40 // and then no more, so that a lull costs nothing
	for range oneOf(d, 0, changes) {
		if !sleep(serving, d.between(ms, oneOf(d, 300*ms, 3*time.Second))) {
			return
		}
		in.db.Hurry(in.db.Last().Seq)
		in.db.DateAhead(oneOf(d, 0, 100*ms, time.Hour, time.Hour))
	}
}

// exact reports whether commit times can be held against the true time.
func (kind clocks) exact() bool { return kind == right || kind == synchronised }

// checkInheritedDates wants all that a new owner has recovered to be visible.
func (in *instance) checkInheritedDates() {
	if last := in.db.Last(); in.world.plan.clocks.exact() && time.Until(last.Time.Time()) > ms {
		in.world.fail("before its date: %s serves commit %v, %v early", in.name, last, time.Until(last.Time.Time()))
	}
}

// checkDatesOfRead wants a read that has been placed to agree with a restore to some moment between its start and its end.
func (o *oracle) checkDatesOfRead(op *op) {
	earliest, placed := o.place[op]
	if !placed || !o.plan.clocks.exact() {
		return
	}
	datedBefore := func(at time.Time) int {
		return sort.Search(len(o.log), func(i int) bool { return !o.log[i].commit.Time.Time().Before(at) })
	}
	from, to := datedBefore(op.at.Add(-time.Microsecond)), datedBefore(op.endedAt.Add(ms)) // commits of one instant are a microsecond apart
	switch {
	case earliest > to:
		o.fail("before its date: %v shows commit %v", op, o.log[earliest-1].commit)
	case op.transaction && !slices.ContainsFunc(o.states[from:to+1], op.fits):
		o.fail("missed its date: %v does not show commit %v", op, o.log[from-1].commit)
	}
}
