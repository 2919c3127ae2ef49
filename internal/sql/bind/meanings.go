package bind

import (
	"cmp"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// Meanings is all that a view's text leaves to the columns that its tables have at the moment.
type Meanings struct {
	Stars   map[*sqlparser.StarExpr][]plan.Result
	Columns map[*sqlparser.ColName]plan.Result            // what a name without a table stands for
	Keys    map[*sqlparser.ColName]int                    // the position, from 1, of the item that a key of GROUP BY or ORDER BY names
	Joins   map[*sqlparser.JoinTableExpr][][2]plan.Result // what USING or NATURAL compares
	Items   map[*sqlparser.AliasedExpr]string             // the name that a selected expression takes from its text
	Aliases map[*sqlparser.ColName]*sqlparser.AliasedExpr // the expression that a name stands for, where a new column would come first
	// Renamed has the name that an item takes instead, if its text is too long for MySQL to accept as an alias.
	Renamed map[*sqlparser.AliasedExpr]string

	mayRename func(name string) bool
}

// MeaningsOf binds a view of options.Database, with no regard to privileges or to temporary tables. If it is inUse, its own columns keep their names.
func MeaningsOf(ctx *sql.Context, catalog Catalog, view *View, inUse bool, options Options) (*Meanings, error) {
	asWritten, columns, err := meaningsOf(ctx, catalog, view, options, func(string) bool { return false })
	if err != nil {
		return nil, err
	}
	renamed, _, err := meaningsOf(ctx, catalog, view, options, func(name string) bool {
		return !inUse || !slices.ContainsFunc(columns, func(c *column) bool { return c.name == name })
	})
	if err != nil { // the query itself uses one of those names, or two would be alike
		return asWritten, nil
	}
	return renamed, nil
}

func meaningsOf(ctx *sql.Context, catalog Catalog, view *View, options Options, mayRename func(string) bool) (_ *Meanings, _ []*column, err error) {
	defer sqlerr.Catch(&err)
	m := &Meanings{
		Stars: map[*sqlparser.StarExpr][]plan.Result{}, Columns: map[*sqlparser.ColName]plan.Result{}, Keys: map[*sqlparser.ColName]int{},
		Joins: map[*sqlparser.JoinTableExpr][][2]plan.Result{}, Items: map[*sqlparser.AliasedExpr]string{},
		Aliases: map[*sqlparser.ColName]*sqlparser.AliasedExpr{}, Renamed: map[*sqlparser.AliasedExpr]string{}, mayRename: mayRename,
	}
	b, top := newBinder(ctx, catalog, options)
	top.confined, top.trusted, top.views, top.meanings = true, true, []string{""}, m
	b.build.Collation = view.Collations.OfLiterals(ctx.GetCollation())
	b.onlyNames = true
	rel := b.query(top, view.Query)
	if len(m.Renamed) > 0 {
		columnNames(rel, view.Columns) // which must still differ
	}
	return m, rel.columns, nil
}

// The methods of a nil Meanings do nothing.

func (m *Meanings) noteStar(star *sqlparser.StarExpr, columns []*column) {
	if m != nil {
		m.Stars[star] = resultsOf(columns)
	}
}

// noteName is for a name in block q that has been resolved to e in scope s. In its own block it may be an alias of a column.
func (m *Meanings) noteName(q *block, s *scope, name *sqlparser.ColName, e expr.Expr) {
	found, isColumn := e.(*expr.Column)
	if m == nil || !isColumn || !name.Qualifier.IsEmpty() {
		return
	}
	for _, c := range s.visible.columns {
		if c.ID == found.ID && (q == s.block || name.Name.EqualString(c.name)) && slices.Contains(s.visible.sources, c.source) && c.source.alias != parse.ImpliedAlias {
			m.Columns[name] = plan.Result{Alias: c.source.alias, Name: cmp.Or(asReferenced(name, c), c.name)}
		}
	}
}

// noteAlias takes an item that may be nil. One that has an effect cannot be written out again. Nor, for MySQL to read the text,
// can a constant, which it may take for a position, or an item of groups or distinct rows, with which it would not match the copy.
func (m *Meanings) noteAlias(q *block, name *sqlparser.ColName, it *item) {
	if m != nil && it != nil && it.ast != nil && !expr.Volatile(it.value) && !expr.IsGiven(it.value) && len(q.ast.GroupBy) == 0 && !q.ast.QueryOpts.Distinct {
		m.Aliases[name] = it.ast
	}
}

// noteOrderKey is for a name in ORDER BY that has found an item by its column, past its alias. Other tables may have that column too.
func (m *Meanings) noteOrderKey(q *block, name *sqlparser.ColName, it *item) {
	if m != nil && !it.answersTo(name, true) {
		m.Keys[name] = slices.Index(q.items, it) + 1
	}
}

// asReferenced returns a column's name as a reference has it, since that names an item, or "" if the reference is by an alias.
func asReferenced(name *sqlparser.ColName, c *column) string {
	if name.Name.EqualString(c.name) {
		return name.Name.String()
	}
	return ""
}

// noteItem is for the newest item of a block.
func (m *Meanings) noteItem(q *block, ast *sqlparser.AliasedExpr) {
	const maxAliasRunes = 64
	if _, isName := unwrap(ast.Expr).(*sqlparser.ColName); m == nil || isName || !ast.As.IsEmpty() {
		return
	}
	it := q.items[len(q.items)-1]
	if utf8.RuneCountInString(it.name) > maxAliasRunes && m.mayRename(it.name) {
		it.name = "Name_exp_" + strconv.Itoa(len(q.items))
		m.Renamed[ast] = it.name
	} else {
		m.Items[ast] = it.name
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
	for _, key := range q.ast.GroupBy {
		if name, ok := unwrap(key).(*sqlparser.ColName); ok && name.Qualifier.IsEmpty() && m.Columns[name].Alias == "" {
			if i := slices.IndexFunc(q.items, func(it *item) bool { return it.answersTo(name, true) }); i >= 0 {
				if of := q.items[i].Of; of == nil || !expr.Contains(of, isSubquery) { // for whose position a view of MySQL's gives 1055
					m.Keys[name] = i + 1
				}
			} else if it := q.onlySelected(name); it != nil {
				m.Keys[name] = slices.Index(q.items, it) + 1
			}
		}
	}
}
