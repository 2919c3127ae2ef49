package bind

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
)

// MySQL assigns each item of a SELECT ... INTO before it evaluates the next. Varve assigns a whole
// row, so an item that names an earlier item's variable is bound to that item instead.

// afterInto returns what a variable holds at a place in a statement. The name of a user variable has its @.
func (b *binder) afterInto(s *scope, name string, variable expr.Expr) expr.Expr {
	at := s
	for at != nil && (at.block.ast == nil || at.block.ast != b.assigning) {
		at = at.outer
	}
	if at == nil || at.block.clause != inFieldList || at.block.inWindow || b.aggregateDepth(at.block) > 0 {
		return variable
	}
	q, targets := at.block, at.into.Variables
	for i, it := range slices.Backward(q.items[:min(len(q.items), len(targets))]) {
		if !strings.EqualFold(strings.ReplaceAll(targets[i].String(), "`", ""), name) {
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
