package bind

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/fulltext"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

var errNoFullTextIndex = sqlerr.Code{Number: 1191, State: "HY000"}

// match binds MATCH ... AGAINST.
func (b *binder) match(s *scope, ast *sqlparser.MatchExpr) expr.Expr {
	m := &expr.Match{Mode: fulltext.Natural}
	switch ast.Option {
	case "", sqlparser.NaturalLanguageModeStr:
	case sqlparser.BooleanModeStr:
		m.Mode = fulltext.Boolean
	default:
		refuse("WITH QUERY EXPANSION is not supported; search again for the words of the best rows")
	}
	table, columns := b.matchedColumns(s, ast)
	index := fullTextIndexOn(table, columns)
	m.Corpus = table.(plan.Searcher).Corpus(index)
	for _, ordinal := range index.Parts {
		m.Columns = append(m.Columns, columns[ordinal])
	}
	against := b.scalar(s, ast.Expr)
	if !plan.Reads(against).Empty() || expr.Volatile(against) {
		fail(sqlerr.WrongArguments.New("Incorrect arguments to AGAINST"))
	}
	m.Against = must(b.build.ConvertString(against, m.Columns[0].Type().(sql.StringType).Collation(), -1))
	return m
}

// matchedColumns returns the columns after MATCH, by their ordinals in the one table that has them.
func (b *binder) matchedColumns(s *scope, ast *sqlparser.MatchExpr) (plan.Table, map[int]expr.Expr) {
	var first *column
	columns := map[int]expr.Expr{}
	for _, arg := range argumentsOf(ast.Columns) {
		var c *column
		value := b.scalar(s, arg)
		for at := s; at != nil && c == nil; at = at.outer {
			c = b.columnNamed(at, arg, value)
		}
		if c == nil || first != nil && (c.source != first.source || c.table != first.table) {
			fail(sqlerr.WrongArguments.New("Incorrect arguments to MATCH"))
		}
		first, columns[c.ordinal] = c, value
	}
	return first.table, columns
}

func fullTextIndexOn(table plan.Table, columns map[int]expr.Expr) *plan.Index {
	if _, ok := table.(plan.Searcher); ok {
		for _, index := range table.Schema().Indexes {
			unnamed := func(ordinal int) bool { return columns[ordinal] == nil }
			if index.Kind == plan.FullText && !index.Invisible && len(index.Parts) == len(columns) && !slices.ContainsFunc(index.Parts, unnamed) {
				return index
			}
		}
	}
	fail(errNoFullTextIndex.New("Can't find FULLTEXT index matching the column list"))
	return nil
}
