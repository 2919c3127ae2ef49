package bind

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/tenant/system"
)

// column is a column together with the names that lead to it.
type column struct {
	*expr.Column
	name   string
	source *source    // nil if no table's name can qualify it
	hidden bool       // * leaves it out
	uses   intoTarget // see into.go

	// These are set if it is simply a column of a stored or virtual table.
	table   plan.Table
	ordinal int
}

// source is one table in a FROM: stored, derived, a view or a common table expression.
type source struct {
	alias           string
	database, table string // if it is in the catalog
	stored          string // the catalog's spelling of table, which is the one that grants are matched with
	columns         []*column

	scan    *plan.Scan // nil unless it is a table, or a view that is written
	under   *source    // the table that a write to this view goes to, if there is one
	node    plan.Node
	past    bool       // it is read AS OF a time
	moment  *plan.Past // that time, unless the statement is only being described
	read    bool       // a name has been resolved to one of its columns
	written bool       // it is a write's target, and so needs SELECT only if it is read
}

// tables is what a FROM, or a part of one, makes visible.
type tables struct {
	sources []*source
	// columns is what a name without a table can mean, in the order of *. A column that
	// USING has merged into another is not here, though it still is in its source.
	columns []*column
}

func (t tables) and(other tables) tables {
	return tables{slices.Concat(t.sources, other.sources), slices.Concat(t.columns, other.columns)}
}

// makeNullable is for the inner side of an outer join. References that were made before
// keep their own expr.Column, and so stay as they were.
func (t tables) makeNullable() {
	relax := func(columns []*column) {
		for _, c := range columns {
			if !c.Null {
				c.Column = new(*c.Column)
				c.Null = true
			}
		}
	}
	relax(t.columns)
	for _, s := range t.sources {
		relax(s.columns)
	}
}

// namespace is what the names of tables mean. A view starts a new one.
type namespace struct {
	database string
	confined bool
	trusted  bool         // its tables need no privileges of the statement's user
	definer  plan.Definer // who needs them then
	asOf     any
	asOfFrom *namespace // that of the query which chose the time
	views    []string   // those that are being expanded
	meanings *Meanings  // may be nil
}

// scope is what names mean at one place in a statement.
type scope struct {
	*namespace
	outer   *scope
	block   *block
	visible tables
	ctes    []*cte

	// intercept may bind an expression before the usual rules do, as for VALUES(). It returns nil otherwise.
	intercept       func(*scope, sqlparser.Expr) expr.Expr
	into            *sqlparser.Into // the one that the caller deals with
	storedWithTable bool            // it is that of a default, a generated column or a CHECK
}

// inner returns a scope inside s, in the same query block, in which some tables are visible.
func (s *scope) inner(visible tables) *scope {
	return &scope{namespace: s.namespace, outer: s, block: s.block, visible: visible, intercept: s.intercept, into: s.into}
}

// names reports whether a qualifier, which is not empty, means this source.
func (s *source) names(qualifier sqlparser.TableName) bool {
	return catalog.SameName(s.alias, qualifier.Name.String()) &&
		(qualifier.DbQualifier.IsEmpty() || s.database == "" || system.SameName(s.database, qualifier.DbQualifier.String()))
}

// find returns the column that a name means, or nil.
func (t tables) find(name *sqlparser.ColName, in clause) (found *column) {
	search := func(columns []*column) {
		for _, c := range columns {
			if !strings.EqualFold(c.name, name.Name.String()) {
				continue
			}
			if found != nil && found.ID != c.ID {
				fail(errAmbiguous.New("Column '%s' in %s is ambiguous", spell(name), in))
			}
			found = c
		}
	}
	if name.Qualifier.IsEmpty() {
		search(t.columns)
		return found
	}
	for _, s := range t.sources {
		if s.names(name.Qualifier) {
			search(s.columns)
		}
	}
	return found
}

func spell(name *sqlparser.ColName) string {
	parts := []string{name.Qualifier.DbQualifier.String(), name.Qualifier.Name.String(), name.Name.String()}
	return strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), ".")
}

// resolve returns what a name means. A procedure's variable hides all else. After that the
// innermost query that knows the name wins.
func (b *binder) resolve(s *scope, name *sqlparser.ColName) expr.Expr {
	if v := b.localVariable(s, name); v != nil {
		return b.afterInto(s, spell(name), v)
	}
	for at := s; at != nil; at = at.outer {
		if e := b.resolveIn(at, name, at.block != s.block); e != nil {
			s.meanings.noteName(s.block, at, name, e)
			return e
		}
	}
	// MySQL's HAVING knows only what is selected or grouped by. It does no harm to know the rest.
	for at := s; at != nil; at = at.outer {
		if c := at.visible.find(name, s.block.clause); c != nil {
			s.meanings.noteName(s.block, at, name, c.Column)
			return b.use(at, c)
		}
	}
	fail(errUnknownColumn.New("Unknown column '%s' in '%s'", spell(name), s.block.clause))
	return nil
}

func (b *binder) localVariable(s *scope, name *sqlparser.ColName) expr.Expr {
	if b.options.Variable == nil || len(s.views) > 0 {
		return nil
	}
	if v := b.options.Variable(name.Qualifier.Name.String(), name.Name.String()); v != nil {
		return v
	}
	return nil
}

// resolveIn applies the rules of the clause that is being bound in one scope's query block.
func (b *binder) resolveIn(s *scope, name *sqlparser.ColName, fromSubquery bool) expr.Expr {
	q := s.block
	if s != q.scope {
		return b.use(s, s.visible.find(name, q.clause))
	}
	if q.clause == inHaving && b.aggregateDepth(q) == 0 {
		if key := q.groupedBy(name); key != nil {
			return b.use(s, key)
		}
		return b.useItem(q, q.itemNamed(name))
	}
	if c := s.visible.find(name, q.clause); c != nil {
		return b.use(s, c)
	}
	switch q.clause {
	case inGroupBy, inHaving, inOrderBy, inWindow:
		if !fromSubquery {
			s.meanings.noteAlias(q, name, q.itemNamed(name))
		}
		return b.useItem(q, q.itemNamed(name))
	case inFieldList:
		if fromSubquery { // which sees the aliases that come before it
			return b.useItem(q, q.itemNamed(name))
		}
	}
	return nil
}

// use returns a reference to a column that may be nil.
func (b *binder) use(s *scope, c *column) expr.Expr {
	if c == nil {
		return nil
	}
	if c.source != nil {
		c.source.read = true
	}
	b.owners[c.ID] = s.block
	return c.Column
}

// expandStar returns the columns of * or table.*.
func (b *binder) expandStar(s *scope, star *sqlparser.StarExpr) []*column {
	columns := s.visible.columns
	if !star.TableName.IsEmpty() {
		i := slices.IndexFunc(s.visible.sources, func(source *source) bool { return source.names(star.TableName) })
		if i < 0 {
			fail(errUnknownTable.New("Unknown table '%s'", star.TableName.Name))
		}
		columns = s.visible.sources[i].columns
	} else if len(s.visible.sources) == 0 {
		fail(errNoTables.New("No tables used"))
	}
	columns = slices.DeleteFunc(slices.Clone(columns), func(c *column) bool { return c.hidden })
	b.starred += len(columns)
	checkColumns(b.starred)
	for _, c := range columns {
		b.use(s, c)
	}
	s.meanings.noteStar(star, columns)
	if b.options.Star != nil && len(s.views) == 0 {
		b.options.Star(star, resultsOf(columns))
	}
	return columns
}
