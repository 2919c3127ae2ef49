package optimize

import (
	"slices"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/fulltext"
	"github.com/varvedb/varve/internal/sql/plan"
)

// This file finds the uses of FULLTEXT indexes.

// indexFor returns the index that a MATCH names, or nil unless its columns are those of the scan.
func indexFor(scan *plan.Scan, m *expr.Match) *plan.Index {
	table, ok := scan.Table.(plan.Searcher)
	isRead := func(e expr.Expr, ordinal int) bool {
		c, ok := e.(*expr.Column)
		return ok && slices.Contains(scan.Columns, plan.ScanColumn{ID: c.ID, Ordinal: ordinal})
	}
	for _, index := range scan.Table.Schema().Indexes {
		if ok && index.Kind == plan.FullText && table.Corpus(index) == m.Corpus && slices.EqualFunc(m.Columns, index.Parts, isRead) {
			return index
		}
	}
	return nil
}

func (p *termParser) match(m *expr.Match) *term {
	index := indexFor(p.scan, m)
	if index == nil {
		return nil
	}
	return &term{ordinal: -1, searches: index, points: []plan.Point{{Value: m.Against, Mode: m.Mode}}, exact: m.Truth, subquery: hasSubquery(m.Against)}
}

// relevanceAbove is for MATCH ... > 0 and the like, which only a row that matches can meet.
func (p *termParser) relevanceAbove(m *expr.Match, op expr.Op, bound expr.Expr) *term {
	if m.Truth || op != expr.Greater && op != expr.GreaterOrEqual {
		return nil
	}
	if least, ok := expr.ConstantNumber(p.ctx, bound); ok && (least > 0 || least == 0 && op == expr.Greater) {
		return p.match(m)
	}
	return nil
}

// searchOf is rangeOf for a FULLTEXT index.
func searchOf(index *plan.Index, terms []*term) (plan.Range, []*term) {
	for _, t := range terms {
		if t.searches == index {
			return plan.Range{Equal: [][]plan.Point{t.points}}, []*term{t}
		}
	}
	return plan.Range{}, nil
}

// warmSearches comes before the first estimate of a table whose full-text or multi-valued indexes may be searched.
func (a *access) warmSearches() {
	for _, index := range a.allowed {
		if index.Kind == plan.Ordinary {
			continue
		}
		r, used := rangeOf(index, a.terms)
		search := plan.Scan{Paths: []plan.Path{{Ranges: []plan.Range{r}}}}
		statistics, ok := a.scan.Table.Statistics().(plan.Warmer)
		if ok && len(used) > 0 && every(search.Exprs(), func(e *expr.Expr) bool { return isConstant(*e) }) {
			a.table.ask(question{about: "warm", index: index}, func(env *expr.Env) float64 { // so that it is done once
				statistics.Warm(env, index, search.Paths[0].Ranges)
				return 0
			}, nil)
		}
	}
}

// ranked returns only the route of a search in natural language, if there is one, as people expect
// its rows with the most relevant first. That does not hold of a table that is looked up for each row of another.
func ranked(routes []route, g goal) []route {
	isLookup := func(r route) bool { return !plan.OuterColumns(&plan.Scan{Paths: r.paths}).Empty() }
	i := slices.IndexFunc(routes, func(r route) bool {
		return len(r.used) == 1 && r.used[0].searches != nil && r.used[0].points[0].Mode == fulltext.Natural
	})
	if i < 0 || g.wantsOrder() || slices.ContainsFunc(routes, isLookup) {
		return routes
	}
	return routes[i : i+1]
}

// rankInIndex replaces a sort by descending relevance with the order of the search under it.
// That ranks the rows by their entries, and so need read only those that are taken.
func (o *optimizer) rankInIndex() {
	var above *plan.Limit
	eachSlot(&o.st.Root, func(slot *plan.Node) {
		switch n := (*slot).(type) {
		case *plan.Limit:
			above = n
		case *plan.Sort:
			if len(n.Keys) != 1 || !n.Keys[0].Descending {
				return
			}
			if scan, m := searchUnder(n.Input, n.Keys[0].Value); scan != nil {
				if above != nil && slot == &above.Input {
					scan.Demand = int64(min(o.sampleOf(above.Count)+o.sampleOf(above.Offset), 1<<31))
				}
				scan.Paths[0].RankedBy, scan.Ordered, *slot = plan.Point{Value: m.Against, Mode: m.Mode}, true, n.Input
			}
		}
	})
}

// searchUnder returns the scan whose order n keeps, if it searches the index of which key is a relevance.
func searchUnder(n plan.Node, key expr.Expr) (*plan.Scan, *expr.Match) {
	switch n := n.(type) {
	case *plan.Filter:
		return searchUnder(n.Input, key)
	case *plan.Project:
		for _, a := range slices.Backward(n.Computed) {
			if c, ok := key.(*expr.Column); ok && c.ID == a.ID {
				key = a.Value
			}
		}
		return searchUnder(n.Input, key)
	case *plan.Join:
		if n.Kind != plan.FullJoin && n.Keys == nil && n.Order == nil {
			return searchUnder(n.Left, key)
		}
	case *plan.Scan:
		m, ok := key.(*expr.Match)
		if ok && !m.Truth && isConstant(m.Against) && len(n.Paths) == 1 && len(n.Paths[0].Ranges) == 1 && n.Paths[0].Index == indexFor(n, m) {
			return n, m
		}
	}
	return nil, nil
}
