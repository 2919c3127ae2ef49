package optimize

import (
	"context"
	"math"
	"slices"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/txn"
)

// access is the choice of a way to read one table.
type access struct {
	*optimizer
	scan       *plan.Scan
	schema     *plan.Schema
	table      *tableFacts
	conditions []expr.Expr
	terms      []*term

	allowed []*plan.Index // by the hints
	forced  bool
}

// route is one way to read a table.
type route struct {
	paths []plan.Path
	used  []*term // none if it reads the whole table
	// enforced are those of the used terms that every row which it reads meets, if they are exact.
	enforced   []*term
	rows, cost float64
}

func (o *optimizer) newAccess(scan *plan.Scan, conditions []expr.Expr) *access {
	a := &access{optimizer: o, scan: scan, schema: scan.Table.Schema(), table: o.factsOf(scan.Table), conditions: conditions}
	if o.may(accessPaths) {
		a.terms = o.termsOf(scan, conditions)
	}
	o.effort += size(a.terms)
	a.applyHints()
	return a
}

// searchScan picks the cheapest route that meets a goal.
func (o *optimizer) searchScan(scan *plan.Scan, conditions []expr.Expr, g goal) (choice, bool) {
	own := outputsOf(scan)
	if rest, gates := partition(conditions, func(c expr.Expr) bool { return plan.Reads(c).Meets(own) }); len(gates) > 0 {
		// These also guard the bounds, which are evaluated before any row is read.
		c, ok := o.searchScan(scan, rest, g)
		return o.gated(gates, c), ok
	}
	a := o.newAccess(scan, conditions)
	if point, ok := a.uniquePoint(); ok {
		c := a.choose(point, 1, goal{}, []route{point})
		c.unique = point.paths[0].Index.MayRepeat
		c.single = !c.unique
		return c, c.single || !g.wantsOrder() // a route that gave the order might lock other rows
	}

	a.warmSearches()
	routes := a.routes(g)
	rows := a.rowsLeft(routes)
	narrowing, _ := partition(routes, func(r route) bool { return len(r.used) > 0 })
	var best choice
	var narrows bool
	for _, r := range a.meeting(g, ranked(routes, g), rows) {
		if c := a.choose(r, rows, g, narrowing); best.build == nil || c.cost < best.cost {
			best, narrows = c, len(r.used) > 0
		}
	}
	o.contested = o.contested || len(narrowing) > 1 || len(narrowing) == 1 && best.build != nil && !narrows
	return best, best.build != nil
}

// meeting returns the routes that meet a goal, each in the direction that does.
func (a *access) meeting(g goal, routes []route, rows float64) (all []route) {
	for _, r := range routes {
		if !g.wantsOrder() || a.orders(&r, g) {
			all = append(all, r)
		}
	}
	// To filter a whole index for a few rows is quick only if those are spread evenly, and the unfinished
	// jobs of a queue, say, are all at one end. A range that has the order too makes no such bet.
	const few = 0.1
	if sure, _ := partition(all, func(r route) bool { return r.narrows() && r.paths[0].Ranges[0].Skip == 0 }); len(sure) > 0 && g.limit > 0 && g.limit < few*rows {
		return sure
	}
	return all
}

func (r route) narrows() bool { return !every(r.used, func(t *term) bool { return t.vague }) }

func (o *optimizer) trusts(scan *plan.Scan, index *plan.Index, terms []*term) bool {
	table, generates := scan.Table.(plan.Generator)
	return !generates || !table.Distrusts(o.env.Ctx, index, func(ordinal int) []any { return soughtBy(terms, ordinal) })
}

// soughtBy returns the constants of which some term wants a column to equal one, or nil. It pins the plan to them.
func soughtBy(terms []*term, ordinal int) []any {
	for _, t := range terms {
		if t.ordinal != ordinal {
			continue
		}
		var values []any
		for _, p := range t.points {
			if v, ok := expr.Constant(p.Value); ok {
				boxed, _ := row.Box(context.Background(), p.Value.Type(), v)
				values = append(values, boxed)
			}
		}
		if len(values) > 0 && len(values) == len(t.points) {
			return values
		}
	}
	return nil
}

func (a *access) applyHints() {
	a.allowed, _ = partition(a.schema.Indexes, func(index *plan.Index) bool { return !index.Invisible && a.trusts(a.scan, index, a.terms) })
	var named, ignored []*plan.Index
	restricted := false
	for _, hint := range a.scan.Hints {
		if hint.Ignore {
			ignored = append(ignored, hint.Indexes...)
		} else {
			named, restricted, a.forced = append(named, hint.Indexes...), true, a.forced || hint.Force
		}
	}
	if len(a.scan.Hints) > 0 {
		a.allowed, _ = partition(a.allowed, func(index *plan.Index) bool {
			return !slices.Contains(ignored, index) && (!restricted || slices.Contains(named, index))
		})
	}
}

// uniquePoint finds a route to at most one row. Nothing can beat that, so the statistics are not asked.
func (a *access) uniquePoint() (route, bool) {
	for _, index := range a.allowed {
		if r, used := rangeOf(index, a.terms); index.FindsOne(r) {
			cost := pointCost
			if !a.covers(index) {
				cost *= 2
			}
			return route{paths: []plan.Path{{Index: index, Ranges: []plan.Range{r}}}, used: used, enforced: enforcedBy(index, used), rows: 1, cost: cost}, true
		}
	}
	return route{}, false
}

// routes lists the ways to read the table. The first reads all its rows.
func (a *access) routes(g goal) []route {
	whole := route{rows: a.table.rows()}
	if len(a.schema.Indexes) == 0 {
		whole.cost = whole.rows
		return []route{whole}
	}
	primary := a.schema.Indexes[0]
	routes := []route{a.newRoute(nil, plan.Path{Index: primary, Ranges: []plan.Range{{}}})}
	if a.forced && !slices.Contains(a.allowed, primary) {
		routes[0].cost += forbiddenCost
	}
	if !a.may(accessPaths) {
		return routes
	}
	ors, _ := partition(a.terms, func(t *term) bool { return t.arms != nil })
	ors = ors[:min(len(ors), maxOrsTried)]
	for _, index := range a.allowed {
		// To cost an index may take a trip to the store, so one that can do no good is not costed.
		r, used := rangeOf(index, a.terms)
		path := plan.Path{Index: index, Ranges: []plan.Range{r}}
		if len(used) > 0 || index != primary && (index.Exact && a.covers(index) ||
			(index.Exact || a.maySort(index, g)) && g.wantsOrder() && a.orders(&route{paths: []plan.Path{path}}, g)) {
			routes = append(routes, a.newRoute(used, path))
			routes[len(routes)-1].enforced = enforcedBy(index, used)
		}
		for _, or := range ors {
			if ranges, used := rangesOfOr(index, or, a.terms); ranges != nil {
				enforced := enforcedBy(index, used)
				if !slices.Contains(used, or) {
					used = append(used, or)
				}
				routes = append(routes, a.newRoute(used, plan.Path{Index: index, Ranges: ranges}))
				routes[len(routes)-1].enforced = enforced
			}
		}
	}
	for _, or := range ors {
		if union, ok := a.indexUnion(or); ok {
			routes = append(routes, union)
		}
	}
	if slices.ContainsFunc(routes, route.narrows) {
		return routes
	}
	for _, index := range a.allowed {
		if skipping, ok := a.skipRoute(index); ok {
			routes = append(routes, skipping)
		}
	}
	return routes
}

func enforcedBy(index *plan.Index, used []*term) []*term {
	if index.Kind == plan.FullText {
		return used
	} else if index.Kind == plan.MultiValued {
		onArray, _ := partition(used, func(t *term) bool { return t.fixes(index.Parts[index.ArrayPart]) })
		return onArray
	}
	if !index.Exact {
		return nil
	}
	return used
}

func (a *access) newRoute(used []*term, paths ...plan.Path) route {
	r := route{paths: paths, used: used}
	for _, path := range paths {
		rows := a.table.rows()
		if len(used) > 0 {
			rows = a.table.rowsIn(path.Index, path.Ranges)
		}
		r.rows += rows
		r.cost += a.readCost(a.table, path.Index, keysIn(path.Ranges...), rows)
		if !a.covers(path.Index) {
			r.cost += a.readCost(a.table, a.schema.Indexes[0], rows, rows)
		}
	}
	switch {
	case r.narrows():
		// Where the statistics cannot tell routes apart, as on an empty table, the one that uses more conditions wins.
		r.cost *= 1 + 1/float64(1+len(used))/4
	case a.scan.Access.Mode != txn.Plain:
		r.cost += lockWholeTableCost
	default:
		r.cost += wholeTableCost
	}
	if !r.narrows() && paths[0].Index != a.schema.Indexes[0] {
		// People expect the rows of a small table in the order of its primary key.
		r.cost += startCost
	}
	return r
}

// covers reports whether an index has all that the scan needs. A lock is on the row itself.
func (a *access) covers(index *plan.Index) bool {
	return index == a.schema.Indexes[0] || a.scan.Access.Mode == txn.Plain &&
		every(a.scan.Columns, func(c plan.ScanColumn) bool { return slices.Contains(index.Covered, c.Ordinal) })
}

// maxUnionArms bounds the arms of an OR for each of which an index is chosen.
const maxUnionArms = 200

// indexUnion reads each arm of an OR through the index that suits it, if that takes more than one.
func (a *access) indexUnion(or *term) (route, bool) {
	if !a.may(indexUnions) || len(or.arms) > maxUnionArms {
		return route{}, false
	}
	var paths []plan.Path
	for _, arm := range or.arms {
		var best route
		for _, index := range a.allowed {
			if ranges, _ := rangesOfOr(index, &term{arms: [][]*term{arm}}, a.terms); ranges != nil {
				if r := a.newRoute(arm, plan.Path{Index: index, Ranges: ranges}); best.paths == nil || r.cost < best.cost {
					best = r
				}
			}
		}
		if best.paths == nil {
			return route{}, false
		}
		if i := slices.IndexFunc(paths, func(p plan.Path) bool { return p.Index == best.paths[0].Index }); i >= 0 {
			paths[i].Ranges = append(paths[i].Ranges, best.paths[0].Ranges...)
		} else {
			paths = append(paths, best.paths[0])
		}
	}
	if len(paths) < 2 {
		return route{}, false
	}
	return a.newRoute([]*term{or}, paths...), true
}

// rowsLeft estimates the rows that meet all the conditions: those of the narrowest route, thinned by what it does not use.
func (a *access) rowsLeft(routes []route) float64 {
	narrowest := routes[0]
	measured := map[expr.Expr]float64{}
	for _, r := range routes {
		if r.rows < narrowest.rows || r.rows == narrowest.rows && len(r.used) > len(narrowest.used) {
			narrowest = r
		}
		for _, t := range r.used {
			if _, known := measured[t.condition]; !known || len(r.used) == 1 {
				measured[t.condition] = math.Pow(min(r.rows/a.table.rows(), 1), 1/float64(len(r.used)))
			}
		}
	}
	// A second condition on a column that is fixed is most likely implied by the first.
	counted := map[expr.Expr]bool{}
	for _, used := range narrowest.used {
		counted[used.condition] = true
		for _, t := range a.terms {
			counted[t.condition] = counted[t.condition] || t.arms == nil && used.fixes(t.ordinal)
		}
	}
	rows := narrowest.rows
	for _, c := range a.conditions {
		if fraction, known := measured[c]; known && !counted[c] {
			rows *= fraction
		} else if !counted[c] {
			rows *= a.selectivity(c)
		}
	}
	return plausible(rows)
}

// orders reports whether a route can yield rows as a goal wants them, and sets its direction.
func (a *access) orders(r *route, g goal) bool {
	isFixed := func(ordinal int) bool {
		return slices.ContainsFunc(a.terms, func(t *term) bool { return t.fixes(ordinal) }) && a.equalsTie(a.schema.Columns[ordinal].Type)
	}
	ids := map[int]expr.ColumnID{}
	var varying plan.ColumnSet
	for _, c := range a.keyedColumns(a.scan) {
		ids[c.Ordinal] = c.ID
	}
	for _, c := range a.scan.Columns {
		if !isFixed(c.Ordinal) {
			varying.Add(c.ID)
		}
	}
	g = g.within(varying)
	if !g.wantsOrder() {
		return true
	}
	if len(r.paths) != 1 {
		return false
	}
	path, index := r.paths[0], r.paths[0].Index
	path.Descending = len(g.order) > 0 && g.order[0].descending
	// No two rows tie on all the parts of an index that identifies them, so further keys never count.
	follows := func(parts []int, identify bool) bool {
		g := g
		for _, part := range parts {
			switch id := ids[part]; {
			case isFixed(part):
			case len(g.order) > 0 && g.order[0] == sortKey{id, path.Descending}:
				g.order = g.order[1:]
			case len(g.order) == 0 && g.together.Has(id):
				g.together = g.together.Minus(plan.SetOf(id))
			default:
				return !g.wantsOrder()
			}
		}
		return !g.wantsOrder() || identify
	}
	ordered := index.Exact && follows(index.Parts, a.identifiesRows(index))
	path.Sorted = !ordered && a.maySort(index, g) && path.Ranges[0].Skip == 0 && follows(index.SortedParts, false)
	r.paths = []plan.Path{path}
	return ordered || path.Sorted
}

// maySort reports whether the table is to sort an index's rows itself. A Sort above
// the scan would lock them all, and so hide them from others who skip locked rows.
func (a *access) maySort(index *plan.Index, g goal) bool {
	return index.SortedParts != nil && a.scan.Access.Wait == txn.SkipLocked && g.limit > 0
}

func (a *access) identifiesRows(index *plan.Index) bool {
	if index.Unique {
		return len(index.Parts) > 0 && every(index.Parts, func(part int) bool { return !a.schema.Columns[part].Nullable })
	}
	primary := a.schema.Indexes[0]
	return len(primary.Parts) > 0 && every(primary.Parts, func(part int) bool { return slices.Contains(index.Parts, part) })
}

// choose makes a choice of a route, after which so many rows meet the conditions.
func (a *access) choose(r route, rows float64, g goal, considered []route) choice {
	residual := unsettled(a.conditions, r.enforced)
	share := atMost(rows, g.limit) / rows
	read := max(r.rows*share, 1)
	cost := max(r.cost*share, seekCost) + a.filterCost(residual, read)
	for _, t := range r.used {
		if t.subquery {
			cost += a.evaluationCost(t.condition, 1)
		}
	}
	return choice{rows: rows, cost: cost, build: func(runs float64) plan.Node {
		scan := a.scan
		scan.Ordered = g.wantsOrder() && len(r.paths) == 1 && (r.paths[0].Index.Exact || r.paths[0].Sorted)
		if len(r.used) > 0 || scan.Ordered || len(r.paths) > 0 && (r.paths[0].Index != a.schema.Indexes[0] || r.paths[0].Loose > 0) {
			scan.Paths = r.paths
		}
		if g.limit > 0 {
			scan.Demand = int64(min(math.Ceil(g.limit*max(r.rows/rows, 1)), math.MaxInt32))
		}
		for _, other := range considered {
			for _, path := range other.paths {
				scan.Considered = append(scan.Considered, path.Index)
			}
		}
		a.finish(scan, r.rows, runs)
		return a.filter(scan, residual, min(rows, r.rows), runs*read)
	}}
}
