package optimize

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/value"
)

// This file turns conditions into ranges of an index. It relies on the promise of package expr that
// a compared column is bare only if its index can be searched for the other side's value.

// term is what one condition says about one column of a table or, if it has arms, an OR of conjunctions of terms.
type term struct {
	condition expr.Expr

	ordinal   int
	points    []plan.Point
	low, high []plan.Bound
	notNull   bool
	except    []expr.Expr // the constants of <> or NOT IN, until they are made into arms
	// exact says that a range made from the term has just the rows that meet its condition.
	exact bool
	// subquery says that a value has one. That may stand in only one place, so the term can
	// be used just once, and only where it replaces its condition.
	subquery bool
	// vague says that with the sample values its range leaves out nothing, as with LIKE '%a'.
	vague bool

	// searches is the FULLTEXT index of a MATCH. Such a term is about no one column, and its point is the query.
	searches *plan.Index

	arms [][]*term
}

// fixes reports whether all the rows that meet the term have the same value in a column.
func (t *term) fixes(ordinal int) bool { return len(t.points) == 1 && t.ordinal == ordinal }

// termsOf returns what conditions say about the columns of a scan.
func (o *optimizer) termsOf(scan *plan.Scan, conditions []expr.Expr) []*term {
	p := &termParser{ctx: o.env.Ctx, scan: scan, own: outputsOf(scan), keyed: o.keyedColumns(scan)}
	written := p.all(conditions, 0)
	terms := slices.Clone(written)
	// What is said of a column holds for another that is equal to it.
	for _, c := range conditions[:min(len(conditions), maxTerms)] {
		left, right, ok := equatedColumns(c)
		if !ok || p.on(left) == nil || p.on(right) == nil {
			continue
		}
		a, b := p.on(left).ordinal, p.on(right).ordinal
		for _, t := range written {
			if t.arms == nil && !t.subquery && (t.ordinal == a || t.ordinal == b) && len(terms) < maxTerms {
				carried := *t
				carried.condition, carried.ordinal, carried.exact = c, a+b-t.ordinal, false
				terms = append(terms, &carried)
			}
		}
	}
	return terms
}

// keyedColumns returns the columns of a scan whose values are those that any index has in its keys.
func (o *optimizer) keyedColumns(scan *plan.Scan) []plan.ScanColumn {
	if table, ok := scan.Table.(plan.Generator); ok {
		if unkeyed := table.Unkeyed(o.env.Ctx); unkeyed != nil {
			return slices.DeleteFunc(slices.Clone(scan.Columns), func(c plan.ScanColumn) bool { return slices.Contains(unkeyed, c.Ordinal) })
		}
	}
	return scan.Columns
}

type termParser struct {
	ctx   *sql.Context
	scan  *plan.Scan
	own   plan.ColumnSet
	keyed []plan.ScanColumn
}

// maxOrDepth bounds the nesting of the ORs that make ranges. A comparison of rows has one level for each column.
const maxOrDepth = 8

// maxTerms bounds the terms of one conjunction. Further conditions only filter.
const maxTerms = 64

// unsettled returns the conditions for which there is no exact term.
func unsettled(conditions []expr.Expr, terms []*term) []expr.Expr {
	_, rest := partition(conditions, func(c expr.Expr) bool {
		return slices.ContainsFunc(terms, func(t *term) bool { return t.exact && t.condition == c })
	})
	return rest
}

// size is a measure of the work of making ranges from some terms.
func size(terms []*term) (n int) {
	for _, t := range terms {
		n += 1 + len(t.points)/8
		for _, arm := range t.arms {
			n += size(arm)
		}
	}
	return n
}

func (p *termParser) all(conditions []expr.Expr, depth int) (terms []*term) {
	for _, c := range conditions {
		if len(terms) >= maxTerms {
			break
		}
		for _, t := range p.parse(c, depth) {
			if t != nil && (!t.subquery || t.exact && depth == 0) {
				t.condition = c
				terms = append(terms, t)
			}
		}
	}
	return exclusionsAsArms(terms)
}

// maxExclusions bounds the values that the ranges of one column go around.
const maxExclusions = 4

// exclusionsAsArms makes one OR of all the values that a column may not have. Their order is not known until
// the plan runs, so there is an arm for each way to be below some and above the rest. Most of those are empty.
func exclusionsAsArms(all []*term) []*term {
	terms, exclusions := partition(all, func(t *term) bool { return t.except == nil })
	ors := map[int]*term{}
	for _, t := range exclusions {
		or := ors[t.ordinal]
		if or == nil {
			or = &term{condition: t.condition, arms: [][]*term{nil}}
			ors[t.ordinal], terms = or, append(terms, or)
		}
		for i := 0; i < len(t.except) && len(or.arms) < 1<<maxExclusions; i++ {
			bound := []plan.Bound{{Value: t.except[i]}}
			var arms [][]*term
			for _, arm := range or.arms {
				arms = append(arms, append(slices.Clip(arm), &term{ordinal: t.ordinal, high: bound}), append(slices.Clip(arm), &term{ordinal: t.ordinal, low: bound}))
			}
			or.arms = arms
		}
	}
	return terms
}

var mirrored = map[expr.Op]expr.Op{
	expr.Less: expr.Greater, expr.LessOrEqual: expr.GreaterOrEqual, expr.Greater: expr.Less, expr.GreaterOrEqual: expr.LessOrEqual,
	expr.Equal: expr.Equal, expr.NotEqual: expr.NotEqual, expr.NullSafeEqual: expr.NullSafeEqual,
}

// parse returns the terms of one condition, of which any may be nil.
func (p *termParser) parse(c expr.Expr, depth int) []*term {
	if loosened := expr.Loosened(c); loosened != nil {
		t := p.parse(loosened, depth)[0]
		if t != nil {
			t.exact = false
		}
		return []*term{t}
	}
	switch c := c.(type) {
	case *expr.Comparison:
		return []*term{p.comparison(c.Left, c.Op, c.Right), p.comparison(c.Right, mirrored[c.Op], c.Left)}
	case *expr.Between:
		return p.between(c)
	case *expr.InList:
		t := p.on(c.Operand, c.List...)
		for i := 0; t != nil && i < len(c.List); i++ {
			t.points = append(t.points, plan.Point{Value: c.List[i]})
		}
		return []*term{t}
	case *expr.Match:
		return []*term{p.match(c)}
	case *expr.Like:
		return []*term{p.like(c)}
	case *expr.IsNull:
		if t := p.on(c.Operand); t != nil {
			t.points, t.exact = []plan.Point{{Value: &expr.Literal{T: c.Operand.Type()}, MatchesNull: true}}, false
			return []*term{t}
		}
	case *expr.Not:
		return []*term{p.negation(c.Operand)}
	case *expr.Or:
		return []*term{p.or(c, depth)}
	}
	return p.memberships(c)
}

// on starts a term, or returns nil unless operand is a keyed column of the scan and the values are known before it starts.
func (p *termParser) on(operand expr.Expr, values ...expr.Expr) *term {
	column, ok := operand.(*expr.Column)
	if !ok {
		return nil
	}
	i := slices.IndexFunc(p.keyed, func(c plan.ScanColumn) bool { return c.ID == column.ID })
	if i < 0 {
		return nil
	}
	t := &term{ordinal: p.keyed[i].Ordinal, exact: true}
	for _, v := range values {
		if !is[*expr.Param](v) && (expr.Volatile(v) || plan.Reads(v).Meets(p.own)) {
			return nil
		}
		t.subquery = t.subquery || hasSubquery(v)
		t.exact = t.exact && locatesExactly(column.T, v.Type())
	}
	return t
}

// locatesExactly reports whether a value needs no conversion to be looked for among a bare column's. Elsewhere
// the condition is checked again, so that a fault in a conversion can never add a row.
func locatesExactly(column, value sql.Type) bool {
	isUnicode := func(t sql.Type) bool {
		return types.IsTextOnly(t) && t.(sql.StringType).CharacterSet() == sql.CharacterSet_utf8mb4
	}
	isDate := func(t sql.Type) bool { return types.IsDateType(t) || types.IsDatetimeType(t) }
	return isExactNumber(column) && isExactNumber(value) || isUnicode(column) && isUnicode(value) || isDate(column) && isDate(value) ||
		interchangeable(column, value)
}

func (p *termParser) comparison(operand expr.Expr, op expr.Op, value expr.Expr) *term {
	if m, ok := operand.(*expr.Match); ok {
		return p.relevanceAbove(m, op, value)
	}
	t := p.on(operand, value)
	if t == nil {
		return nil
	}
	switch op {
	case expr.Equal, expr.NullSafeEqual:
		t.points = []plan.Point{{Value: value, MatchesNull: op == expr.NullSafeEqual}}
	case expr.Less, expr.LessOrEqual:
		t.high = []plan.Bound{{Value: value, Inclusive: op == expr.LessOrEqual}}
	case expr.Greater, expr.GreaterOrEqual:
		t.low = []plan.Bound{{Value: value, Inclusive: op == expr.GreaterOrEqual}}
	case expr.NotEqual:
		if !isConstant(value) {
			return nil
		}
		t.except = []expr.Expr{value}
	}
	return t
}

func (p *termParser) negation(c expr.Expr) *term {
	switch c := c.(type) {
	case *expr.IsNull:
		if t := p.on(c.Operand); t != nil && p.scan.Table.Schema().Columns[t.ordinal].Nullable {
			t.notNull, t.exact = true, false
			return t
		}
	case *expr.InList:
		if t := p.on(c.Operand, c.List...); t != nil && len(c.List) <= maxExclusions && every(c.List, isConstant) {
			t.except = c.List
			return t
		}
	case *expr.Between:
		if t := p.on(c.Operand, c.Low, c.High); t != nil && !t.subquery {
			return &term{arms: [][]*term{{p.comparison(c.Operand, expr.Less, c.Low)}, {p.comparison(c.Operand, expr.Greater, c.High)}}}
		}
	}
	return nil
}

func (p *termParser) between(c *expr.Between) []*term {
	if t := p.on(c.Operand, c.Low, c.High); t != nil {
		t.low, t.high = []plan.Bound{{Value: c.Low, Inclusive: true}}, []plan.Bound{{Value: c.High, Inclusive: true}}
		return []*term{t}
	}
	// This is ? BETWEEN first AND last, in which each column has half of the condition.
	halves := []*term{p.comparison(c.Low, expr.LessOrEqual, c.Operand), p.comparison(c.High, expr.GreaterOrEqual, c.Operand)}
	for i, t := range halves {
		if t != nil && t.exact && interchangeable(c.Low.Type(), c.High.Type()) {
			t.exact = false
		} else {
			halves[i] = nil
		}
	}
	return halves
}

func (p *termParser) like(c *expr.Like) *term {
	t := p.on(c.Operand, c.Pattern)
	if t == nil {
		return nil
	}
	low, high, ok := c.Bounds()
	if !ok {
		return nil
	}
	t.low, t.high, t.exact = []plan.Bound{{Value: low, Inclusive: true}}, []plan.Bound{{Value: high, Inclusive: true}}, false
	if pattern, ok := c.Pattern.(*expr.Param); ok {
		text := ""
		if pattern.Sample.Form() == value.FormBytes && !types.IsBinaryType(pattern.T) {
			text = pattern.Sample.Text()
		}
		t.vague = strings.HasPrefix(text, "%") || strings.HasPrefix(text, "_")
	}
	return t
}

func (p *termParser) or(c *expr.Or, depth int) *term {
	if depth == maxOrDepth || len(c.Operands) == 0 {
		return nil
	}
	t := &term{exact: true}
	for _, operand := range c.Operands {
		arm := p.all(conjuncts(operand), depth+1)
		if len(arm) == 0 {
			return nil
		}
		t.arms, t.exact = append(t.arms, arm), t.exact && len(unsettled(conjuncts(operand), arm)) == 0
	}
	return t
}

// maxCombinations bounds the keys that several lists make between them. One list may be of any length.
const maxCombinations = 10_000

// rangeOf returns the narrowest range that the terms allow, leaving ORs aside, and the terms that it uses.
func rangeOf(index *plan.Index, terms []*term) (r plan.Range, used []*term) {
	if index.Kind == plan.FullText {
		return searchOf(index, terms)
	}
	r, used = rangeOfParts(index, terms)
	if index.Kind == plan.MultiValued && len(r.Equal) <= index.ArrayPart { // it lacks the rows that have no array
		return plan.Range{}, nil
	}
	return r, used
}

func rangeOfParts(index *plan.Index, terms []*term) (r plan.Range, used []*term) {
	combinations := 1
	for _, part := range index.Parts {
		var fewest *term
		var bounds []*term
		for _, t := range terms {
			switch {
			case t.arms != nil || t.ordinal != part || t.subquery && !index.Exact:
			case t.points == nil:
				bounds = append(bounds, t)
			case fewest == nil || betterPoints(t, fewest):
				fewest = t
			}
		}
		if fewest == nil || min(combinations, len(fewest.points)) > 1 && combinations*len(fewest.points) > maxCombinations {
			for _, t := range bounds {
				r.Low, r.High, r.NotNull = append(r.Low, t.low...), append(r.High, t.high...), r.NotNull || t.notNull
			}
			return r, append(used, bounds...)
		}
		combinations *= len(fewest.points)
		r.Equal, used = append(r.Equal, fewest.points), append(used, fewest)
	}
	return r, used
}

// betterPoints prefers fewer values, and then a constant, for which the statistics can be asked.
func betterPoints(a, b *term) bool {
	if len(a.points) != len(b.points) {
		return len(a.points) < len(b.points)
	}
	return isConstant(a.points[0].Value) && !isConstant(b.points[0].Value)
}

// maxOrsTried bounds how many of a conjunction's ORs are tried for one index.
const maxOrsTried = 3

// rangesOfOr returns a range or more for each arm of an OR, within what the terms around it say. It returns nil unless
// every arm narrows its range. used has the terms that every range enforces, and so the OR itself if they say all that it does.
func rangesOfOr(index *plan.Index, or *term, around []*term) (ranges []plan.Range, used []*term) {
	around, _ = partition(around, func(t *term) bool {
		repeatable := len(t.points) <= 1 || len(t.points)*len(or.arms) <= maxCombinations
		return t.arms == nil && !t.subquery && repeatable && slices.Contains(index.Parts, t.ordinal)
	})
	used, whole := slices.Clone(around), true
	for _, arm := range or.arms {
		ofArm, usedByArm := rangesOfArm(index, arm, around)
		if ofArm == nil {
			return nil, nil
		}
		isUsed := func(t *term) bool { return slices.Contains(usedByArm, t) }
		ranges, whole = append(ranges, ofArm...), whole && every(arm, isUsed)
		used = slices.DeleteFunc(used, func(t *term) bool { return !isUsed(t) })
	}
	if whole {
		used = append(used, or)
	}
	return ranges, used
}

func rangesOfArm(index *plan.Index, arm, around []*term) ([]plan.Range, []*term) {
	all := slices.Concat(arm, around)
	if i := slices.IndexFunc(arm, func(t *term) bool { return t.arms != nil }); i >= 0 {
		if ranges, used := rangesOfOr(index, arm[i], all); ranges != nil {
			return ranges, used
		}
	}
	r, used := rangeOf(index, all)
	if !slices.ContainsFunc(used, func(t *term) bool { return slices.Contains(arm, t) }) {
		return nil, nil
	}
	return []plan.Range{r}, used
}
