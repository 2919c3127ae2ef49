package bind

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// Meanings is all that a view's text leaves to the columns that its tables have at the moment.
type Meanings struct {
	Stars  map[*sqlparser.StarExpr][]plan.Result
	Tables map[*sqlparser.ColName]string                 // the alias that a column's name leaves out
	Keys   map[*sqlparser.ColName]int                    // the position, from 1, of the item that a key of GROUP BY names
	Joins  map[*sqlparser.JoinTableExpr][][2]plan.Result // what USING or NATURAL compares
	Items  map[*sqlparser.AliasedExpr]string             // the name that a selected expression takes from its text
}

// MeaningsOf binds a view of options.Database, with no regard to privileges or to temporary tables.
func MeaningsOf(ctx *sql.Context, catalog Catalog, view *View, options Options) (_ *Meanings, err error) {
	defer sqlerr.Catch(&err)
	m := &Meanings{
		Stars: map[*sqlparser.StarExpr][]plan.Result{}, Tables: map[*sqlparser.ColName]string{}, Keys: map[*sqlparser.ColName]int{},
		Joins: map[*sqlparser.JoinTableExpr][][2]plan.Result{}, Items: map[*sqlparser.AliasedExpr]string{},
	}
	b, top := newBinder(ctx, catalog, options)
	top.confined, top.trusted, top.views, top.meanings = true, true, []string{""}, m
	b.build.Collation = view.Collations.OfLiterals(ctx.GetCollation())
	b.query(top, view.Query)
	return m, nil
}

// The methods of a nil Meanings do nothing.

func (m *Meanings) noteStar(star *sqlparser.StarExpr, columns []*column) {
	if m != nil {
		m.Stars[star] = resultsOf(columns)
	}
}

// noteName is for a name that has been resolved to e in scope s.
func (m *Meanings) noteName(s *scope, name *sqlparser.ColName, e expr.Expr) {
	found, isColumn := e.(*expr.Column)
	if m == nil || !isColumn || !name.Qualifier.IsEmpty() {
		return
	}
	for _, c := range s.visible.columns {
		if c.ID == found.ID && name.Name.EqualString(c.name) && slices.Contains(s.visible.sources, c.source) && c.source.alias != parse.ImpliedAlias {
			m.Tables[name] = c.source.alias
		}
	}
}

func (m *Meanings) noteJoin(join *sqlparser.JoinTableExpr, pairs [][2]*column) {
	if m == nil {
		return
	}
	m.Joins[join] = nil
	for _, pair := range pairs {
		m.Joins[join] = append(m.Joins[join], [2]plan.Result(resultsOf(pair[:])))
	}
}

// noteBlock is for a SELECT that has been bound.
func (m *Meanings) noteBlock(q *block) {
	if m == nil {
		return
	}
	for _, selected := range q.ast.SelectExprs {
		if it, ok := selected.(*sqlparser.AliasedExpr); ok && it.As.IsEmpty() {
			if _, isName := unwrap(it.Expr).(*sqlparser.ColName); !isName {
				m.Items[it] = itemName(it)
			}
		}
	}
	for _, key := range q.ast.GroupBy {
		if name, ok := unwrap(key).(*sqlparser.ColName); ok && name.Qualifier.IsEmpty() && m.Tables[name] == "" {
			if i := slices.IndexFunc(q.items, func(it *item) bool { return it.answersTo(name, true) }); i >= 0 {
				m.Keys[name] = i + 1
			} else if it := q.onlySelected(name); it != nil {
				m.Keys[name] = slices.Index(q.items, it) + 1
			}
		}
	}
}
