package bind

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
)

// join binds an explicit join. A right join becomes a left join of the sides exchanged.
func (b *binder) join(s *scope, ast *sqlparser.JoinTableExpr, before tables) (plan.Node, tables) {
	is := func(word string) bool { return strings.Contains(ast.Join, word) }
	join := &plan.Join{Straight: s.block.straight || is("straight")}
	var left, right tables
	join.Left, left = b.tableExpr(s, ast.LeftExpr, before)
	if !is("right") && !is("full") {
		before = before.and(left)
	}
	join.Right, right = b.tableExpr(s, ast.RightExpr, before)
	both := joinTables(left, right)
	if is("right") {
		join.Left, join.Right, left, right = join.Right, join.Left, right, left
	}

	var pairs [][2]*column
	if is("natural") || len(ast.Condition.Using) > 0 {
		pairs = b.commonColumns(left, right, ast.Condition.Using)
		s.meanings.noteJoin(ast, pairs)
		for _, pair := range pairs {
			join.On = append(join.On, must(b.build.Compare(expr.Equal, b.use(s, pair[0]), b.use(s, pair[1]))))
		}
	} else if ast.Condition.On != nil {
		join.On = conjuncts(b.condition(s.inner(both), inOn, ast.Condition.On))
	}
	b.noteEqualities(join.On)

	if is("left") || is("right") || is("full") {
		join.Kind = plan.LeftJoin
		right.makeNullable()
	}
	if is("full") {
		join.Kind = plan.FullJoin
		left.makeNullable()
	}
	if pairs == nil {
		return join, both
	}
	var computed []plan.Assignment
	both.columns = b.mergeColumns(left, right, pairs, is("full"), &computed)
	return project(join, computed), both
}

// commonColumns pairs the columns that USING names or, for a natural join, all that are
// named alike. They come in the order of the left side.
func (b *binder) commonColumns(left, right tables, using sqlparser.Columns) (pairs [][2]*column) {
	for _, name := range using {
		b.stopIfKilled()
		reference := &sqlparser.ColName{Name: name}
		if left.find(reference, inFrom) == nil || right.find(reference, inFrom) == nil {
			fail(errUnknownColumn.New("Unknown column '%s' in 'from clause'", name))
		}
	}
	for _, l := range left.columns {
		b.stopIfKilled()
		reference := &sqlparser.ColName{Name: sqlparser.NewColIdent(l.name)}
		if len(using) > 0 && !slices.ContainsFunc(using, reference.Name.Equal) {
			continue
		}
		r := right.find(reference, inFrom)
		if r != nil && (len(using) > 0 || !l.hidden && !r.hidden) {
			pairs = append(pairs, [2]*column{left.find(reference, inFrom), r})
		}
	}
	return pairs
}

// mergeColumns returns the columns of a join with USING: one for each pair, and then the others.
func (b *binder) mergeColumns(left, right tables, pairs [][2]*column, full bool, computed *[]plan.Assignment) (columns []*column) {
	for _, pair := range pairs {
		merged := pair[0]
		if full {
			either := must(b.build.Call("coalesce", pair[0].Column, pair[1].Column))
			merged = &column{Column: b.define(computed, merged.name, either), name: merged.name}
		}
		columns = append(columns, merged)
	}
	for _, c := range slices.Concat(left.columns, right.columns) {
		b.stopIfKilled()
		if !slices.ContainsFunc(pairs, func(pair [2]*column) bool { return c == pair[0] || c == pair[1] }) {
			columns = append(columns, c)
		}
	}
	return columns
}
