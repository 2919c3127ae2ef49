package optimize

import (
	"slices"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/txn"
)

// This file has the passes that run on the tree that the search has built.

// boundSorts tells each sort under a LIMIT that it need keep only the first rows.
func (o *optimizer) boundSorts() {
	plan.Walk(o.st.Root, func(n plan.Node) {
		if w, ok := n.(*plan.Write); ok && w.Limit != nil && sortsOneTable(w.Limit.Input) { // as in MySQL, the rows are then chosen before any is deleted
			w.Limit.Advisory, w.Limit = false, nil
		}
		if limit, ok := n.(*plan.Limit); ok && limit != o.st.CountsFoundRows && !limit.Advisory {
			if sort, ok := limit.Input.(*plan.Sort); ok {
				sort.Top = limit
			}
		}
	})
}

// sortsOneTable is false of a sort that may be owed to a search by the rows of a subquery, which MySQL's DELETE would not make.
func sortsOneTable(root plan.Node) bool {
	_, sorts := root.(*plan.Sort)
	scans := 0
	plan.Walk(root, func(n plan.Node) {
		if _, ok := n.(*plan.Scan); ok {
			scans++
		}
	})
	return sorts && scans == 1
}

// evaluateConstantsOnce keeps an expression that reads no column from being evaluated again for each row.
func (o *optimizer) evaluateConstantsOnce() {
	if len(o.facts) == 0 {
		return // the statement reads only single rows, for which remembering costs more than it saves
	}
	plan.Walk(o.st.Root, func(n plan.Node) {
		switch n.(type) {
		case *plan.Filter, *plan.Join, *plan.Project, *plan.Group:
			for _, e := range n.Exprs() {
				if marked, constant := markConstants(*e); constant {
					*e = once(*e)
				} else {
					*e = marked
				}
			}
		}
	})
}

// markConstants wraps the largest constant parts of an expression, unless it is constant as a whole.
func markConstants(e expr.Expr) (_ expr.Expr, constant bool) {
	children := e.Children()
	if len(children) == 0 {
		return e, isConstant(e)
	}
	marked, constants := make([]expr.Expr, len(children)), make([]bool, len(children))
	for i, child := range children {
		marked[i], constants[i] = markConstants(child)
	}
	if !slices.Contains(constants, false) && !expr.Volatile(e) {
		return e, true
	}
	for i := range marked {
		if constants[i] {
			marked[i] = once(marked[i])
		}
	}
	if slices.Equal(marked, children) {
		return e, false
	}
	return e.WithChildren(marked), false
}

func once(e expr.Expr) expr.Expr {
	if is[*expr.Param](e) || is[*expr.Literal](e) {
		return e
	}
	return expr.Once(e)
}

// addPrefetches batches the keys of lookup joins and correlated subqueries, so that their trips to the store overlap.
func (o *optimizer) addPrefetches() { o.prefetchIn(o.st.Root, false) }

// prefetchIn takes whether something above n may stop before it has taken all the rows.
func (o *optimizer) prefetchIn(n plan.Node, endsEarly bool) {
	var lookups []plan.Node
	for _, s := range subqueriesOf(n) {
		o.prefetchIn(s.Plan, true)
		lookups = append(lookups, s.Plan)
	}
	inputs := n.Inputs()
	inputEndsEarly := endsEarly
	switch n := n.(type) {
	case *plan.Limit:
		inputEndsEarly = true
	case *plan.Sort:
		inputEndsEarly = false
	case *plan.Join:
		lookups = nil
		if n.Keys == nil {
			lookups = []plan.Node{n.Right}
		}
		o.prefetchIn(n.Right, endsEarly || n.Kind == plan.SemiJoin || n.Kind == plan.AntiJoin)
		inputs = inputs[:1]
	}
	for _, input := range inputs {
		o.prefetchIn(*input, inputEndsEarly)
	}
	if len(inputs) != 1 || len(lookups) == 0 {
		return
	}
	input := inputs[0]
	var scans []*plan.Scan
	for _, lookup := range lookups {
		scans = append(scans, scansKeyedBy(lookup, outputsOf(*input), outputsOf(n).Minus(outputsOf(*input)))...)
	}
	// To take a batch is to read ahead, which must not lock rows or have effects that the statement would not.
	if len(scans) > 0 && !yieldsOneRow(*input) && !plan.Volatile(*input) && !(inputEndsEarly && locks(*input)) {
		prefetch := &plan.Prefetch{Input: *input, Scans: scans}
		o.st.Estimates[prefetch] = o.st.Estimates[*input]
		*input = prefetch
	}
}

// scansKeyedBy returns the scans under n whose ranges can be worked out from a row, before n runs and the later columns are computed.
func scansKeyedBy(n plan.Node, row, later plan.ColumnSet) (scans []*plan.Scan) {
	var all []*plan.Scan
	later = later.Union(nil)
	plan.Walk(n, func(n plan.Node) {
		later = later.Union(outputsOf(n))
		if scan, ok := n.(*plan.Scan); ok {
			all = append(all, scan)
		}
	})
	for _, scan := range all {
		reads := plan.OuterColumns(scan)
		// A prefetcher neither fails nor warns on a computed bound, but a subquery there would read ahead of its turn.
		plain := every(scan.Exprs(), func(e *expr.Expr) bool { return isConstant(*e) || !expr.Contains(*e, is[*plan.Subquery]) })
		if reads.Meets(row) && !reads.Meets(later) && plain {
			scans = append(scans, scan)
		}
	}
	return scans
}

// yieldsOneRow reports whether a built node is sure to yield no more.
func yieldsOneRow(n plan.Node) bool {
	switch n := n.(type) {
	case *plan.Scan:
		return len(n.Paths) == 1 && len(n.Paths[0].Ranges) == 1 && n.Paths[0].Index.FindsOne(n.Paths[0].Ranges[0])
	case *plan.Values:
		return len(n.Rows) <= 1
	case *plan.Group:
		return len(n.Keys) == 0
	case *plan.Join:
		return yieldsOneRow(n.Left) && (n.Kind == plan.SemiJoin || n.Kind == plan.AntiJoin || yieldsOneRow(n.Right))
	case *plan.Filter, *plan.Project, *plan.Limit, *plan.Sort, *plan.Distinct:
		return yieldsOneRow(*n.Inputs()[0])
	}
	return false
}

func locks(n plan.Node) (locks bool) {
	plan.Walk(n, func(n plan.Node) {
		if scan, ok := n.(*plan.Scan); ok && scan.Access.Mode != txn.Plain {
			locks = true
		}
	})
	return locks
}
