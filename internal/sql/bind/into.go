package bind

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
)

// MySQL assigns each item of a SELECT ... INTO before it evaluates the next. Varve assigns a whole
// row, so an item that names an earlier item's variable is bound to that item instead. One that reaches
// such a variable in any other way is refused. For that, each column knows the first target that it uses.

// intoTarget is a place among the variables of an INTO, from 1. Zero is none.
type intoTarget int

func (t intoTarget) or(other intoTarget) intoTarget {
	return min(cmp.Or(t, other), cmp.Or(other, t))
}

func isTarget(target sqlparser.ColIdent, name string) bool {
	return strings.EqualFold(strings.ReplaceAll(target.String(), "`", ""), name)
}

// noteUse tells the items that are being bound that they read or set a variable.
func (b *binder) noteUse(s *scope, name string) {
	target := intoTarget(1 + slices.IndexFunc(b.targets, func(t sqlparser.ColIdent) bool { return isTarget(t, name) }))
	for at := s; at != nil && target > 0; at = at.outer {
		if q := at.block; q.clause == inFieldList && !q.inWindow && b.aggregateDepth(q) == 0 {
			q.itemUses = q.itemUses.or(target)
		}
	}
}

// usedBy returns the first target that the item which has just been bound uses, by itself or through a column.
func (b *binder) usedBy(s *scope, item expr.Expr) intoTarget {
	if len(b.targets) < 2 {
		return 0
	}
	first, reads := s.block.itemUses, plan.Reads(item)
	for at := s; at != nil; at = at.outer {
		for _, from := range at.visible.sources {
			for _, c := range from.columns {
				if reads.Has(c.ID) {
					first = first.or(c.uses)
				}
			}
		}
	}
	return first
}

// buffered is for a query whose rows MySQL puts in a temporary table, before it assigns any variable.
func (r relation) buffered() {
	for _, c := range r.columns {
		c.uses = 0
	}
}

// checkTargets takes the statement's own rows.
func (r relation) checkTargets() {
	for i, c := range r.columns {
		if c.uses > 0 && int(c.uses) <= i {
			refuse("An item of SELECT ... INTO cannot set an earlier item's variable, nor read it through a function, a view or a derived table; use two statements")
		}
	}
}

// afterInto returns what a variable holds at a place in a statement. The name of a user variable has its @.
func (b *binder) afterInto(s *scope, name string, variable expr.Expr) expr.Expr {
	at := s
	for at != nil && (at.block.ast == nil || at.block.ast != b.assigning) {
		at = at.outer
	}
	if at == nil || at.block.clause != inFieldList || at.block.inWindow || b.aggregateDepth(at.block) > 0 {
		b.noteUse(s, name)
		return variable
	}
	q, targets := at.block, at.into.Variables
	for i, it := range slices.Backward(q.items[:min(len(q.items), len(targets))]) {
		if !isTarget(targets[i], name) {
			continue
		} else if it.value == variable {
			break
		} else if q != s.block || q.ast.QueryOpts.Distinct {
			refuseLateRead()
		} else if expr.OutgrowsVariable(variable, it.Column) {
			refuse("An item of SELECT ... INTO cannot read a variable to which an earlier item gives another type; use two statements")
		}
		return b.build.JustAssigned(variable, it.Column)
	}
	return variable
}

// checkInto refuses a block that needs such an item before it has a row to assign.
func (q *block) checkInto(having expr.Expr, order []plan.SortKey) {
	var late plan.ColumnSet
	isLate := func(e expr.Expr) bool {
		return plan.Reads(e).Meets(late) || expr.Contains(e, func(e expr.Expr) bool {
			_, is := e.(*expr.JustAssigned)
			return is
		})
	}
	for _, it := range q.items {
		if !isLate(it.value) {
			continue
		} else if it.early || q.mayBeBuffered(it, order) {
			refuseLateRead()
		}
		late.Add(it.ID)
	}
	if having != nil && isLate(having) || slices.ContainsFunc(q.keys, isLate) || slices.ContainsFunc(order, func(key plan.SortKey) bool { return isLate(key.Value) }) {
		refuseLateRead()
	}
}

// mayBeBuffered reports whether some plan of MySQL's computes an item into a temporary table, before it assigns any variable.
func (q *block) mayBeBuffered(it *item, order []plan.SortKey) bool {
	if !readsBesidesAssigned(it.value, func(reads plan.ColumnSet) bool { return !reads.Empty() }) {
		return false
	} else if len(q.windows) > 0 {
		return true
	} else if q.isGrouped() { // an item with an aggregate is computed last
		return len(q.keys) > 0 && !readsBesidesAssigned(it.value, q.groupColumns().Meets)
	}
	sources := q.scope.visible.sources
	return slices.ContainsFunc(order, func(key plan.SortKey) bool {
		return len(sources) != 1 || sources[0].scan == nil || expr.Volatile(key.Value) ||
			slices.ContainsFunc(q.items, func(by *item) bool { return plan.Reads(key.Value).Has(by.ID) && expr.Volatile(by.value) })
	})
}

// readsBesidesAssigned reports whether e reads wanted columns other than through an earlier item's variable.
func readsBesidesAssigned(e expr.Expr, wanted func(plan.ColumnSet) bool) bool {
	switch e.(type) {
	case *expr.JustAssigned:
		return false
	case *expr.Column, *plan.Subquery:
		return wanted(plan.Reads(e))
	}
	return slices.ContainsFunc(e.Children(), func(child expr.Expr) bool { return readsBesidesAssigned(child, wanted) })
}

// refuseLateRead is for the places where MySQL's answer depends on its plan.
func refuseLateRead() {
	refuse("An item of SELECT ... INTO cannot read an earlier item's variable in a subquery, under DISTINCT, beside a column that is windowed, grouped or sorted, or to sort, group or filter by it; use two statements")
}

// assigningBlock returns the block whose items a statement assigns to variables, or nil.
func assigningBlock(ast sqlparser.SelectStatement) *sqlparser.Select {
	if into := ast.GetInto(); into == nil || len(into.Variables) < 2 {
		return nil
	}
	for {
		enclosed, ok := ast.(*sqlparser.ParenSelect)
		if !ok {
			block, _ := ast.(*sqlparser.Select)
			return block
		}
		ast = enclosed.Select
	}
}
