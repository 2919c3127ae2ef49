package bind

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// cte is a common table expression. As in MySQL, it is bound only when something reads it.
type cte struct {
	ast       *sqlparser.CommonTableExpr
	scope     *scope // that its query sees
	recursive bool   // it is under WITH RECURSIVE

	bound   *plan.CTE
	own     []*plan.CTE // those of a recursive one's own WITH, which are defined beside it so that all its branches share them
	columns []*column
	binding bool // its query is being bound, so a reference is a recursive one
	step    int  // the nesting of the recursive branch that may refer to it now, or 0
}

// with returns a scope that has the common table expressions of a clause, which may be
// nil. What is bound in that scope must then be passed to its defineCTEs.
func (b *binder) with(s *scope, ast *sqlparser.With) *scope {
	if ast == nil {
		return s
	}
	inside := s.inner(tables{})
	for _, def := range ast.Ctes { // each sees a prefix of the one list, as copies would take quadratic memory
		b.stopIfKilled()
		if slices.ContainsFunc(inside.ctes, func(c *cte) bool { return c.named(def.As.String()) }) {
			fail(errDuplicateAlias.New("Not unique table/alias: '%s'", def.As))
		}
		c := &cte{ast: def, scope: s.inner(tables{}), recursive: ast.Recursive}
		c.scope.ctes = inside.ctes
		inside.ctes = append(inside.ctes, c)
		if ast.Recursive {
			c.scope.ctes = inside.ctes
		}
	}
	return inside
}

func (s *scope) defineCTEs(input plan.Node) plan.Node {
	if read := s.boundCTEs(); len(read) > 0 {
		return &plan.With{Input: input, CTEs: read}
	}
	return input
}

// boundCTEs returns those of a scope's common table expressions that something reads.
func (s *scope) boundCTEs() (read []*plan.CTE) {
	for _, c := range s.ctes {
		if c.bound != nil {
			read = append(append(read, c.own...), c.bound)
		}
	}
	return read
}

func (c *cte) named(name string) bool { return catalog.SameName(c.ast.As.String(), name) }

func (s *scope) findCTE(table sqlparser.TableName) *cte {
	for ; s != nil && table.DbQualifier.IsEmpty(); s = s.outer {
		if i := slices.IndexFunc(s.ctes, func(c *cte) bool { return c.named(table.Name.String()) }); i >= 0 {
			return s.ctes[i]
		}
	}
	return nil
}

func (b *binder) readCTE(s *scope, c *cte, alias string) *source {
	switch {
	case c.binding && c.bound == nil:
		fail(errNeedsSeed.New("Recursive Common Table Expression '%s' should be a UNION whose first queries are not recursive", c.ast.As))
	case c.binding && c.step != s.block.nesting:
		fail(errRecursiveTwice.New("In a recursive query block of Recursive Common Table Expression '%s', "+
			"the recursive table must be referenced only once, and not in any subquery", c.ast.As))
	case c.binding:
		c.step = 0
	case c.bound == nil:
		b.bindCTE(c)
	}
	scan := &plan.CTEScan{CTE: c.bound, Alias: alias, LastRound: c.binding}
	found := &source{alias: alias, node: scan}
	for _, defined := range c.columns {
		own := *defined
		own.Column, own.source = b.newColumn(alias+"."+own.name, own.T, own.Null), found
		own.Padding, own.Computed, own.Materialized = defined.Padding, defined.Computed, defined.Materialized
		own.Firmness = b.build.FirmnessOf(defined.Column)
		scan.Columns, found.columns = append(scan.Columns, own.ID), append(found.columns, &own)
		b.dependencies = append(b.dependencies,
			dependency{on: own.Column, columns: []expr.ColumnID{defined.ID}}, dependency{on: defined.Column, columns: []expr.ColumnID{own.ID}})
	}
	return found
}

func (b *binder) bindCTE(c *cte) {
	subquery, ok := c.ast.Expr.(*sqlparser.Subquery)
	if !ok {
		fail(sqlerr.Syntax.New("Each row after VALUES must be written as ROW(...)"))
	}
	b.enter()
	c.binding = true
	query := subquery.Select
	for inner, ok := query.(*sqlparser.ParenSelect); ok; inner, ok = query.(*sqlparser.ParenSelect) {
		query = inner.Select
	}
	if union, ok := query.(*sqlparser.SetOp); ok && c.recursive && isUnion(union.Type) && c.isReadBy(union) {
		b.bindRecursion(c, union)
	} else if c.recursive && c.isReadBy(query) {
		fail(errNeedsUnion.New("Recursive Common Table Expression '%s' should contain a UNION", c.ast.As))
	} else {
		c.seed(b.asTable(b.query(c.scope, query)))
	}
	c.binding = false
	b.depth--
}

func (c *cte) seed(rel relation) {
	c.bound = &plan.CTE{Name: c.ast.As.String(), Seed: plan.Branch{Input: rel.node, Values: rel.values()}}
	for i, name := range columnNames(rel, c.ast.Columns) {
		own := *rel.columns[i]
		own.name, own.hidden = name, false
		c.columns, c.bound.Types = append(c.columns, &own), append(c.bound.Types, own.T)
	}
}

// bindRecursion takes the columns' types from the queries that are not recursive.
func (b *binder) bindRecursion(c *cte, union *sqlparser.SetOp) {
	queries, distinct := unionBranches(union)
	first := slices.IndexFunc(queries, c.isReadBy)
	if first <= 0 {
		fail(errNeedsSeed.New("Recursive Common Table Expression '%s' should have one or more non-recursive query blocks followed by one or more recursive ones", c.ast.As))
	}
	if len(union.OrderBy) > 0 || first < distinct && distinct < len(queries) {
		refuse("ORDER BY, and UNION ALL after a recursive UNION, are not supported in a recursive common table expression")
	}
	inside := b.with(c.scope.inner(tables{}), union.With)
	seeds := make([]relation, first)
	for i := range seeds {
		seeds[i] = b.query(inside, queries[i])
	}
	c.seed(b.combine(plan.UnionAll, seeds, min(distinct, first)))
	c.bound.Distinct = distinct > first
	for i, own := range c.columns {
		// As in MySQL, later rounds must fit the seed's types, and a computed integer such as 1 is a BIGINT.
		computed := slices.ContainsFunc(seeds, func(seed relation) bool { return seed.columns[i].table == nil })
		if computed && types.IsInteger(own.T) && own.T != types.Uint64 {
			c.bound.Types[i] = types.Int64
		}
		for _, seed := range seeds {
			c.bound.Types[i] = expr.WithRoom(c.bound.Types[i], seed.columns[i].Of)
		}
		c.bound.Seed.Values[i] = b.build.Cast(own.Column, c.bound.Types[i], own.name)
		seeded := own.Column
		own.Column = b.newColumn(own.name, c.bound.Types[i], true)
		own.Firmness = b.build.FirmnessOf(seeded)
	}
	for _, query := range queries[first:] {
		c.bound.Steps = append(c.bound.Steps, b.recursiveStep(inside, c, query))
	}
	c.own = inside.boundCTEs()
	_, c.bound.Limit = b.limit(c.scope, nil, union.Limit)
}

func (b *binder) recursiveStep(s *scope, c *cte, query sqlparser.SelectStatement) plan.Branch {
	c.step = s.block.nesting + 1
	rel := b.query(s, query)
	switch {
	case c.step != 0:
		fail(errNeedsSeed.New("Recursive Common Table Expression '%s' should have its non-recursive query blocks first", c.ast.As))
	case len(rel.columns) != len(c.columns):
		fail(errUnequalBranches.New("The used SELECT statements have a different number of columns"))
	case rel.from == nil || rel.from.block.isGrouped() || len(rel.from.block.windows) > 0:
		fail(errRecursiveGroup.New("Recursive Common Table Expression '%s' can contain neither aggregation nor window functions in recursive query block", c.ast.As))
	case rel.limit != nil || rel.from.block.ast.QueryOpts.Distinct:
		refuse("LIMIT and DISTINCT are not supported in the recursive query of a common table expression; put them on its UNION")
	}
	plan.Walk(rel.node, func(n plan.Node) {
		if join, ok := n.(*plan.Join); ok && (join.Kind != plan.InnerJoin && c.isScannedIn(join.Right) || join.Kind == plan.FullJoin && c.isScannedIn(join.Left)) {
			fail(errRecursiveJoin.New("In a recursive query block of Recursive Common Table Expression '%s', the recursive table cannot be on the inner side of an outer join", c.ast.As))
		}
	})
	step := plan.Branch{Input: rel.node}
	for i, value := range rel.values() {
		step.Values = append(step.Values, b.build.Cast(value, c.bound.Types[i], c.columns[i].name))
	}
	return step
}

func (c *cte) isScannedIn(root plan.Node) (found bool) {
	plan.Walk(root, func(n plan.Node) {
		scan, ok := n.(*plan.CTEScan)
		found = found || ok && scan.CTE == c.bound
	})
	return found
}

// isReadBy reports whether a query names c as a table.
func (c *cte) isReadBy(query sqlparser.SelectStatement) (found bool) {
	sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
		if c.isHiddenIn(node) {
			return false, nil
		}
		if aliased, ok := node.(*sqlparser.AliasedTableExpr); ok {
			table, ok := aliased.Expr.(sqlparser.TableName)
			found = found || ok && table.DbQualifier.IsEmpty() && c.named(table.Name.String())
		}
		return !found, nil
	}, query)
	return found
}

// isHiddenIn reports whether a node is a query whose own WITH gives c's name to another.
func (c *cte) isHiddenIn(node sqlparser.SQLNode) bool {
	var with *sqlparser.With
	switch query := node.(type) {
	case *sqlparser.Select:
		with = query.With
	case *sqlparser.SetOp:
		with = query.With
	}
	return with != nil && slices.ContainsFunc(with.Ctes, func(def *sqlparser.CommonTableExpr) bool { return c.named(def.As.String()) })
}
