package sim

import (
	"cmp"
	"slices"

	"github.com/varvedb/varve/internal/base"
)

// logged is a record of the log: which operation committed, and as what.
type logged struct {
	op     int
	commit base.Commit
}

// oracle decides whether a history is strictly serializable.
//
// Searching for a serial order is exponential, so it takes the log's as a
// proposal, and believes nothing else that the engine says. It runs the clients'
// own steps on the model in that order, and finds a place in between for each
// confirmed read. If every answer matches, and nothing is placed before something
// that had ended when it began, that order is a proof, wherever it came from.
type oracle struct {
	fail func(format string, args ...any)
	ops  []*op
	log  []logged
	plan plan

	states []state     // after each commit; the first is the empty database
	order  []*op       // order[i] led to states[i+1]
	place  map[*op]int // the index of the state that an op made, or read
}

// judge checks a history against a log, and returns the state after each commit.
func judge(ops []*op, log []logged, p plan, fail func(string, ...any)) []state {
	o := &oracle{fail: fail, ops: ops, log: log, plan: p, states: []state{make(state, p.keys)}, place: map[*op]int{}}
	if o.checkOutcomes(log) {
		o.runCommits()
		o.checkRealTime()
	}
	return o.states
}

// checkOutcomes compares what clients were told with what is in the log.
func (o *oracle) checkOutcomes(log []logged) (usable bool) {
	for i, record := range log {
		op := o.ops[record.op]
		if _, twice := o.place[op]; twice {
			o.fail("applied twice: %v, again as commit %d", op, record.commit.Seq)
			return false
		}
		if op.outcome != acknowledged && op.outcome != unknown {
			o.fail("refused but applied: %v is commit %d", op, record.commit.Seq)
		}
		if op.commit != (base.Commit{}) && op.commit != record.commit {
			o.fail("commit moved: %v was told %v, but is %v", op, op.commit, record.commit)
		}
		if i > 0 && record.commit.Time <= log[i-1].commit.Time {
			o.fail("time went back: commit %v follows %v", record.commit, log[i-1].commit)
		}
		o.order, o.place[op] = append(o.order, op), i+1
	}
	for _, op := range o.ops {
		if _, ok := o.place[op]; !ok && op.outcome == acknowledged {
			o.fail("lost: %v was told %v", op, op.commit)
		}
	}
	return true
}

func (o *oracle) runCommits() {
	for i, op := range o.order {
		next, wrong := o.states[i].run(op.steps)
		if wrong != nil {
			o.fail("not serializable: %v, as commit %d: %v", op, i+1, wrong)
		}
		o.states = append(o.states, next)
	}
}

// checkRealTime goes through the operations as they began, knowing the furthest
// state that any client had been told of by then. A read takes the first state
// from there that fits it, which leaves the most room for those that follow.
func (o *oracle) checkRealTime() {
	byEnd := slices.SortedFunc(slices.Values(o.ops), func(a, b *op) int { return cmp.Compare(a.ended, b.ended) })
	known := 0
	for _, op := range o.ops {
		for ; byEnd[0].ended < op.began; byEnd = byEnd[1:] {
			if byEnd[0].outcome != unknown { // which may take effect at any later time
				known = max(known, o.place[byEnd[0]])
			}
		}
		if at, committed := o.place[op]; committed && at <= known {
			o.fail("out of order: %v is commit %d, but began when commit %d had been seen", op, at, known)
		}
		if op.outcome == confirmed {
			o.placeRead(op, known)
			o.checkDatesOfRead(op)
		}
	}
}

// fits reports whether an operation's answers are those of a state.
func (o *op) fits(s state) bool {
	_, wrong := s.run(o.steps)
	return wrong == nil
}

func (o *oracle) placeRead(op *op, known int) {
	if i := slices.IndexFunc(o.states[known:], op.fits); i >= 0 {
		o.place[op] = known + i
		return
	}
	_, wrong := o.states[known].run(op.steps)
	if slices.ContainsFunc(o.states[:known], op.fits) {
		o.fail("stale read: %v began when commit %d had been seen: %v", op, known, wrong)
	} else {
		o.fail("impossible read: %v fits no committed state; after commit %d, %v", op, known, wrong)
	}
}
