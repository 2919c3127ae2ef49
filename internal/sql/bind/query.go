package bind

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// relation is a bound query.
type relation struct {
	node    plan.Node
	columns []*column
	limit   *plan.Limit // its own, if it has one
	// from is the scope of a plain SELECT's tables, whose columns are still there when it
	// yields a row. ON DUPLICATE KEY UPDATE may read them.
	from *scope
	// merges has the nodes of its own DISTINCT, GROUP BY or UNION that do nothing but remove duplicates: see keepDuplicates.
	merges []plan.Node
}

func (r relation) values() []expr.Expr {
	values := make([]expr.Expr, len(r.columns))
	for i, c := range r.columns {
		values[i] = c.Column
	}
	return values
}

// query binds a query inside a scope. Its columns may have hidden places: see shown.
func (b *binder) query(outer *scope, ast sqlparser.SelectStatement) relation {
	s := &scope{namespace: outer.namespace, outer: outer, intercept: outer.intercept, into: outer.into}
	s.block = &block{clause: inFrom, nesting: outer.block.nesting + 1}
	if s.block.nesting > maxNesting {
		fail(errTooNested.New("Too high level of nesting for select"))
	}
	if into := ast.GetInto(); into != nil && into != s.into {
		fail(sqlerr.Syntax.New("Misplaced INTO clause; it is allowed only at the end of the outermost query"))
	}
	var rel relation
	switch ast := ast.(type) {
	case *sqlparser.Select:
		s = b.with(s, ast.With)
		rel = b.selectBlock(s, ast)
	case *sqlparser.SetOp:
		s = b.with(s, ast.With)
		rel = b.orderResult(s, b.setOp(s, ast), ast.OrderBy, ast.Limit)
	case *sqlparser.ParenSelect:
		return b.query(outer, ast.Select)
	}
	rel.node = s.defineCTEs(rel.node)
	return rel
}

// shown rounds away the hidden places of a query's quotients, as its rows leave for a client.
func (b *binder) shown(rel relation) relation {
	var computed []plan.Assignment
	for _, c := range rel.columns {
		c.Column = b.asColumn(&computed, c.Name, expr.Shown(c.Column))
	}
	rel.node = project(rel.node, computed)
	return rel
}

func isUnion(op string) bool {
	return op == sqlparser.UnionStr || op == sqlparser.UnionAllStr || op == sqlparser.UnionDistinctStr
}

// unionBranches flattens a chain of unions. The first so many branches lose their
// duplicates, since a UNION overrides every UNION ALL on its left.
func unionBranches(ast *sqlparser.SetOp) (branches []sqlparser.SelectStatement, distinct int) {
	keepAll := 0
	for {
		if ast.Type == sqlparser.UnionAllStr && keepAll == len(branches) {
			keepAll++
		}
		branches = append(branches, ast.Right)
		left, ok := ast.Left.(*sqlparser.SetOp)
		if !ok || !isUnion(left.Type) || left.With != nil || left.Limit != nil {
			break
		}
		ast = left
	}
	branches = append(branches, ast.Left)
	slices.Reverse(branches)
	if distinct = len(branches) - keepAll; distinct == 1 {
		distinct = 0
	}
	return branches, distinct
}

var setKinds = map[string]plan.SetKind{
	sqlparser.IntersectStr: plan.Intersect, sqlparser.IntersectDistinctStr: plan.Intersect, sqlparser.IntersectAllStr: plan.IntersectAll,
	sqlparser.ExceptStr: plan.Except, sqlparser.ExceptDistinctStr: plan.Except, sqlparser.ExceptAllStr: plan.ExceptAll,
}

func (b *binder) setOp(s *scope, ast *sqlparser.SetOp) relation {
	kind, queries, distinct := setKinds[ast.Type], []sqlparser.SelectStatement{ast.Left, ast.Right}, 0
	if isUnion(ast.Type) {
		queries, distinct = unionBranches(ast)
	}
	branches := make([]relation, len(queries))
	for i, query := range queries {
		branches[i] = b.query(s, query)
	}
	if last := branches[len(branches)-1].from; last != nil { // which the parser has taken the clause from
		b.lock(s.namespace, ast.Lock, last.visible.sources)
	}
	return b.combine(kind, branches, distinct)
}

// combine applies a set operation. Its columns are named by the first branch.
func (b *binder) combine(kind plan.SetKind, branches []relation, distinct int) relation {
	values := make([][]expr.Expr, len(branches))
	for i, branch := range branches {
		if values[i] = branch.values(); len(values[i]) != len(values[0]) {
			fail(errUnequalBranches.New("The used SELECT statements have a different number of columns"))
		}
	}
	op := &plan.SetOp{Kind: kind, Columns: b.unify(values)}
	for i, branch := range branches {
		op.Branches = append(op.Branches, plan.Branch{Input: branch.node, Values: values[i]})
	}
	rel := relation{node: op}
	for i, c := range op.Columns {
		c.Name = branches[0].columns[i].name
		rel.columns = append(rel.columns, &column{Column: c, name: c.Name})
	}
	for i := 0; i < len(branches) && kind == plan.UnionAll; i++ {
		rel.merges = append(rel.merges, branches[i].merges...)
	}
	if distinct == len(branches) {
		rel.node = &plan.Distinct{Input: op, Keys: op.Columns}
		rel.merges = append(rel.merges, rel.node)
	} else if distinct > 0 {
		first := &plan.SetOp{Branches: slices.Clone(op.Branches[:distinct])}
		var merged plan.Branch
		for _, c := range op.Columns {
			own := b.newColumn(c.Name, c.T, c.Null)
			first.Columns, merged.Values = append(first.Columns, own), append(merged.Values, own)
		}
		merged.Input = &plan.Distinct{Input: first, Keys: first.Columns}
		rel.merges = append(rel.merges, merged.Input)
		op.Branches = slices.Replace(op.Branches, 0, distinct, merged)
	}
	return rel
}

// unify converts, in place, each column of some rows to one type, and returns new columns of those types.
func (b *binder) unify(rows [][]expr.Expr) (columns []*expr.Column) {
	for i := range rows[0] {
		all := make([]expr.Expr, len(rows))
		for j, row := range rows {
			all[j] = row[i]
		}
		padding, firmness := expr.CommonPadding(all...), b.build.FirmnessOf(all...)
		all = must(b.build.Unify(all))
		for j, row := range rows {
			row[i] = expr.Shown(all[j])
		}
		columns = append(columns, b.newColumn("", expr.NotBoolean(all[0].Type()), slices.ContainsFunc(all, expr.Expr.Nullable)))
		columns[i].Padding, columns[i].Firmness = padding, firmness
	}
	return columns
}

// orderResult applies the ORDER BY and LIMIT of a set operation, which see only its columns.
func (b *binder) orderResult(s *scope, rel relation, order sqlparser.OrderBy, limit *sqlparser.Limit) relation {
	inside := s.inner(tables{columns: rel.columns})
	s.block.clause = inOrderBy
	var keys []plan.SortKey
	for _, o := range order {
		key := plan.SortKey{Descending: o.Direction == sqlparser.DescScr}
		if i := position(o.Expr, len(rel.columns), inOrderBy); i >= 0 {
			key.Value = rel.columns[i].Column
		} else {
			key.Value = b.scalar(inside, o.Expr)
		}
		keys = append(keys, key)
	}
	return b.sortAndLimit(s, rel, keys, limit)
}

func (b *binder) sortAndLimit(s *scope, rel relation, keys []plan.SortKey, limit *sqlparser.Limit) relation {
	rel.node, rel.limit = b.limit(s, sorted(rel.node, keys), limit)
	if limit != nil {
		rel.merges = nil // they decide which rows it counts
	}
	return rel
}

func sorted(input plan.Node, keys []plan.SortKey) plan.Node {
	if len(keys) == 0 {
		return input
	}
	return &plan.Sort{Input: input, Keys: keys}
}

// sortKeys binds an ORDER BY in which neither a number nor an alias stands for a selected column.
func (b *binder) sortKeys(s *scope, order sqlparser.OrderBy) (keys []plan.SortKey) {
	for _, o := range order {
		keys = append(keys, plan.SortKey{Value: b.scalar(s, o.Expr), Descending: o.Direction == sqlparser.DescScr})
	}
	return keys
}

// limit returns its input, and no Limit, if the clause is nil.
func (b *binder) limit(s *scope, input plan.Node, ast *sqlparser.Limit) (plan.Node, *plan.Limit) {
	if ast == nil {
		return input, nil
	}
	limit := &plan.Limit{Input: input, Count: b.count(s, ast.Rowcount, "LIMIT")}
	if ast.Offset != nil {
		limit.Offset = b.count(s, ast.Offset, "LIMIT")
	}
	return limit, limit
}

// count binds a number of rows.
func (b *binder) count(s *scope, ast sqlparser.Expr, of string) expr.Expr {
	e := b.constant(s, b.contexts.expect(ast, types.Uint64, expr.AsSent))
	_, isParam := e.(*expr.Param)
	switch {
	case types.IsInteger(e.Type()):
		return e
	case !isParam || e.Type() == types.Null:
		fail(sqlerr.WrongArguments.New("Incorrect arguments to %s", of))
	}
	return b.build.Cast(e, types.Uint64, of) // some drivers send every argument as a string or a double
}

// constant binds an expression that may read no column.
func (b *binder) constant(s *scope, ast sqlparser.Expr) expr.Expr {
	return b.scalar(&scope{namespace: s.namespace, block: &block{clause: inFieldList, nesting: s.block.nesting}}, ast)
}
