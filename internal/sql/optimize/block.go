package optimize

import (
	"math/bits"
	"slices"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
)

// block is a tree of joins and filters, taken apart into units that can be joined one after another
// in any order that respects their needs. It is the join graph.
type block struct {
	*optimizer
	units      []*unit
	conditions []*condition
	gates      []expr.Expr // the conditions that read no unit
	classes    [][]*expr.Column
	// asWritten forbids another order, because the evaluations of a Volatile expression depend on it.
	asWritten bool
	room      int // for more units
}

// units is a set of a block's units, by their positions.
type units uint64

// maxUnits is the size of that set. Of a larger tree, the rest becomes blocks of its own.
const maxUnits = 64

func (s units) within(other units) bool { return s&^other == 0 }
func (s units) count() int              { return bits.OnesCount64(uint64(s)) }

// unit is the right side of one join.
type unit struct {
	bit  units
	kind plan.JoinKind
	// node is nil for a test: a costly condition, which is placed in the order like a semi-join.
	node    plan.Node
	outputs plan.ColumnSet
	on      []expr.Expr // the conditions of an outer, semi- or anti-join
	// keys, for a semi-join that may lead, are the columns by which its duplicates are then removed.
	keys []*expr.Column

	needs   units // those that must come before it
	lateral bool  // node itself reads other units
	related units // those that share a condition with it
	steps   map[units]*step
	// alone is the way to read node with no help from other units.
	alone map[plan.JoinKind]choice
}

// condition is one that the rows of the whole block must meet.
type condition struct {
	expr.Expr
	reads units
	// left and right are set for an equality of two columns of one equivalence class.
	left, right *expr.Column
}

func (o *optimizer) newBlock(root *plan.Join, conditions []expr.Expr) *block {
	b := &block{optimizer: o, room: maxUnits - 1, asWritten: !o.may(joinOrder)}
	b.add(root)
	for _, c := range conditions {
		b.conditions = append(b.conditions, &condition{Expr: c})
	}
	for _, c := range b.conditions {
		c.reads |= b.unitsOf(plan.Reads(c.Expr))
	}
	b.conditions = slices.DeleteFunc(b.conditions, func(c *condition) bool {
		if c.reads == 0 {
			b.gates = append(b.gates, c.Expr)
		}
		return c.reads == 0
	})
	if o.may(impliedConditions) {
		b.addImpliedConditions()
	}
	b.separateTests()
	for _, u := range b.units {
		b.findNeeds(u)
	}
	for _, c := range b.conditions {
		for _, u := range b.units {
			if c.reads&u.bit != 0 {
				u.related |= c.reads
			}
		}
	}
	return b
}

// add takes a tree apart, and returns its units.
func (b *block) add(n plan.Node) units {
	switch n := n.(type) {
	case *plan.Filter:
		if !slices.ContainsFunc(n.Conditions, expr.Volatile) {
			added := b.add(n.Input)
			b.addConditions(n.Conditions, added)
			return added
		}
	case *plan.Join:
		if n.Kind != plan.FullJoin && b.room > 0 {
			b.room--
			return b.addJoin(n)
		}
	}
	return b.addUnit(plan.InnerJoin, n, nil).bit
}

func (b *block) addJoin(n *plan.Join) units {
	left := b.add(n.Left)
	var right units
	if n.Kind == plan.InnerJoin {
		right = b.add(n.Right)
		b.addConditions(n.On, left|right)
	} else {
		right = b.addUnit(n.Kind, n.Right, n.On).bit
	}
	for _, u := range b.units {
		if n.Straight && u.bit.within(right) {
			u.needs |= left
		}
	}
	return left | right
}

func (b *block) addUnit(kind plan.JoinKind, n plan.Node, on []expr.Expr) *unit {
	u := &unit{bit: 1 << len(b.units), kind: kind, node: n, on: on, steps: map[units]*step{}, alone: map[plan.JoinKind]choice{}}
	if n != nil {
		u.outputs = outputsOf(n)
		b.asWritten = b.asWritten || plan.Volatile(n) || slices.ContainsFunc(on, expr.Volatile)
	}
	b.units = append(b.units, u)
	return u
}

// addConditions adds the conditions on the rows of some units.
func (b *block) addConditions(conditions []expr.Expr, of units) {
	for _, e := range conditions {
		c := &condition{Expr: e}
		if expr.Volatile(e) {
			c.reads, b.asWritten = of, true
		}
		b.conditions = append(b.conditions, c)
	}
}

func (b *block) unitsOf(columns plan.ColumnSet) (all units) {
	for _, u := range b.units {
		if u.outputs.Meets(columns) {
			all |= u.bit
		}
	}
	return all
}

// separateTests makes a unit of each condition that runs a subquery for every row, unless it can bound an index.
func (b *block) separateTests() {
	var before units
	b.conditions = slices.DeleteFunc(b.conditions, func(c *condition) bool {
		before |= c.reads
		var correlated units
		mayFail := false
		plan.EachSubquery(c.Expr, func(s *plan.Subquery) {
			correlated |= b.unitsOf(plan.Reads(s))
			mayFail = mayFail || s.Kind == plan.Scalar && !b.choicesFor(s).whole.single
		})
		if correlated == 0 || b.asWritten || len(b.units) == maxUnits || b.canBound(c, correlated) {
			return false
		}
		test := b.addUnit(plan.SemiJoin, nil, []expr.Expr{c.Expr})
		if mayFail {
			// It fails if it finds two rows, so it waits for the conditions that were written before it.
			test.needs = before
		}
		return true
	})
}

// canBound reports whether a condition compares an indexed column with a subquery that does not depend on that column's unit.
func (b *block) canBound(c *condition, correlated units) bool {
	return is[*expr.Comparison](c.Expr) && slices.ContainsFunc(c.Children(), func(side expr.Expr) bool {
		return b.originOf(side).isIndexed() && !b.unitsOf(plan.Reads(side)).within(correlated)
	})
}

func (b *block) findNeeds(u *unit) {
	if u.node != nil {
		outer := b.unitsOf(plan.OuterColumns(u.node))
		u.needs |= outer
		u.lateral = outer != 0
		b.letLead(u)
	}
	for _, c := range u.on {
		u.needs |= b.unitsOf(plan.Reads(c)) &^ u.bit
	}
	if b.asWritten {
		u.needs |= u.bit - 1
	}
}

// letLead frees a semi-join from the units that it tests, if all that ties it to them is equalities. It can then
// come first, with its duplicates removed, as an inner join: id IN (SELECT ...) becomes a lookup for each value.
func (b *block) letLead(u *unit) {
	if u.kind != plan.SemiJoin || u.lateral || !b.may(leadingSemiJoins) {
		return
	}
	local, ties := partition(u.on, func(c expr.Expr) bool { return b.unitsOf(plan.Reads(c)).within(u.bit) })
	var keys []*expr.Column
	for _, c := range ties {
		key := keyOfTie(c, u.outputs)
		if key == nil {
			return
		}
		keys = append(keys, key)
	}
	u.on, u.keys = local, keys
	for _, c := range ties {
		b.conditions = append(b.conditions, &condition{Expr: c, reads: b.unitsOf(plan.Reads(c))})
	}
}

// keyOfTie returns the column of a unit that a condition equates with something outside it, provided that
// no two distinct values of the column can both be equal to that. Two TIMESTAMPs can, when clocks are set back.
func keyOfTie(c expr.Expr, own plan.ColumnSet) *expr.Column {
	equality, ok := c.(*expr.Comparison)
	if !ok || equality.Op != expr.Equal {
		return nil
	}
	for _, sides := range [][2]expr.Expr{{equality.Left, equality.Right}, {equality.Right, equality.Left}} {
		key, ok := sides[0].(*expr.Column)
		if other := sides[1]; ok && own.Has(key.ID) && !types.IsTimestampType(key.T) && !plan.Reads(other).Meets(own) &&
			(interchangeable(key.T, other.Type()) || isInteger(key.T) && isInteger(other.Type())) {
			return key
		}
	}
	return nil
}
