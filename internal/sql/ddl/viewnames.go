package ddl

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/storage"
)

// A view is stored as text, which is bound anew at each use. So that a later column cannot change its meaning, the
// text is made explicit, as MySQL makes it: each column has its table's name, and *, USING and NATURAL are written out.
// Earlier releases stored it as it was written. Such a view is made explicit before its tables change.

// explicit returns the edits that write a view's meanings into its statement.
func explicit(st *parse.Statement, m *bind.Meanings) parse.Edits {
	edits := parse.Edits{}
	for star, columns := range m.Stars {
		at, list := st.Places[star], joinedBy(columns, ", ", spellResult)
		if strings.EqualFold(st.Text[at.Start:at.End], "table") {
			list = "SELECT " + list + " FROM"
		}
		edits[at] = list
	}
	for name, column := range m.Columns {
		edits[st.Places[name]] = spellResult(column)
	}
	for key, position := range m.Keys {
		edits[st.Places[key]] = strconv.Itoa(position)
	}
	writeOutJoins(st, m.Joins, edits)
	delete(edits, parse.Extent{}) // of what the parser has implied
	for at, text := range edits {
		edits[at] = setApart(st.Text, at, text)
	}
	keepItemNames(st, m.Items, edits)
	for item, name := range m.Renamed {
		addAlias(st.Places[item], name, edits)
	}
	writeOutAliases(st, m.Aliases, edits)
	return edits
}

// writeOutAliases goes through the text in order, since an expression that it copies may have had one written out.
func writeOutAliases(st *parse.Statement, aliases map[*sqlparser.ColName]*sqlparser.AliasedExpr, edits parse.Edits) {
	for _, name := range slices.SortedFunc(maps.Keys(aliases), func(a, b *sqlparser.ColName) int { return st.Places[a].Start - st.Places[b].Start }) {
		from, within := st.Places[&aliases[name].As], parse.Edits{}
		for at, text := range edits {
			if from.Start <= at.Start && at.Start < from.End {
				within[parse.Extent{Start: at.Start - from.Start, End: at.End - from.Start}] = text
			}
		}
		if at := st.Places[name]; edits[at] == "" && !leavesParentheses(st, parse.Extent{Start: from.End, End: at.Start}) {
			edits[at] = "(" + within.Apply(st.Text[from.Start:from.End]) + ")"
		}
	}
}

// leavesParentheses is true on the way to the ORDER BY of (SELECT ...), which in MySQL cannot name that query's tables.
func leavesParentheses(st *parse.Statement, within parse.Extent) bool {
	depth := 0
	return slices.ContainsFunc(st.Tokens, func(t parse.Token) bool {
		if within.Start <= t.Start && t.Start < within.End {
			depth += map[string]int{"(": 1, ")": -1}[t.Text]
		}
		return depth < 0
	})
}

// writeOutJoins keeps USING beside a FULL JOIN, whose merged column belongs to neither table.
func writeOutJoins(st *parse.Statement, joins map[*sqlparser.JoinTableExpr][][2]plan.Result, edits parse.Edits) {
	keepsUsing := slices.ContainsFunc(slices.Collect(maps.Keys(joins)), func(join *sqlparser.JoinTableExpr) bool { return strings.Contains(join.Join, "full") })
	for join, pairs := range joins {
		condition := "ON TRUE"
		if len(pairs) > 0 && keepsUsing {
			condition = "USING (" + joinedBy(pairs, ", ", func(pair [2]plan.Result) string { return quoteName(pair[0].Name) }) + ")"
		} else if len(pairs) > 0 {
			condition = "ON " + joinedBy(pairs, " AND ", func(pair [2]plan.Result) string { return spellResult(pair[0]) + " = " + spellResult(pair[1]) })
		}
		edits[st.Places[join]], edits[st.Places[&join.Condition]] = "", condition
	}
}

// keepItemNames gives an edited expression the name that it had from its text.
func keepItemNames(st *parse.Statement, names map[*sqlparser.AliasedExpr]string, edits parse.Edits) {
	var starts []int
	for at := range edits {
		starts = append(starts, at.Start)
	}
	slices.Sort(starts)
	for item, name := range names {
		at := st.Places[item]
		if i, _ := slices.BinarySearch(starts, at.Start); i < len(starts) && starts[i] < at.End {
			addAlias(at, name, edits)
		}
	}
}

func addAlias(item parse.Extent, name string, edits parse.Edits) {
	edits[parse.Extent{Start: item.End, End: item.End}] = " AS " + quoteName(name)
}

// setApart adds the spaces without which a replacement could run into its neighbours.
func setApart(text string, at parse.Extent, replacement string) string {
	const separators = " \t\r\n(),;=<>+-*/"
	if !strings.Contains(separators, text[at.Start-1:at.Start]) || at.Start == at.End {
		replacement = " " + replacement
	}
	if at.End < len(text) && !strings.Contains(separators, text[at.End:at.End+1]) {
		replacement += " "
	}
	return replacement
}

func spellResult(column plan.Result) string {
	if column.Alias == "" {
		return quoteName(column.Name)
	}
	return quoteName(column.Alias) + "." + quoteName(column.Name)
}

func joinedBy[T any](all []T, separator string, spell func(T) string) string {
	texts := make([]string, len(all))
	for i, one := range all {
		texts[i] = spell(one)
	}
	return strings.Join(texts, separator)
}

// keepViews comes before a table or a view is changed, or with no name before any may be. It makes explicit the views of earlier
// releases that read it, and returns what stores those. That is apart, since it locks the schema, which a long job must not.
func (r *runner) keepViews(d *storage.Database, reading string) (store func()) {
	var kept []catalog.View
	for _, view := range must(d.ImplicitViews(r.ctx, reading)) {
		if r.makeExplicit(d, &view) {
			kept = append(kept, view)
		}
	}
	return func() {
		for _, view := range kept {
			check(d.SetView(r.ctx, view.Name, &view))
		}
	}
}

// makeExplicit reports whether a view has a meaning to keep. One that cannot be read has none.
func (r *runner) makeExplicit(d *storage.Database, view *catalog.View) bool {
	options := sql.NewSqlModeFromString(view.SQLMode).ParserOptions()
	st := must(parse.ParseOne(view.Create, options))
	tables := &watchedCatalog{Catalog: r.host.Catalog(true)}
	meanings, err := bind.MeaningsOf(r.ctx, tables, bind.ViewOf(st.AST.(*sqlparser.DDL).ViewSpec, view.Collations), true, bind.Options{Database: d.Name(), Describing: true})
	check(cmp.Or(tables.failure, r.ctx.Err()))
	if err != nil {
		return false
	}
	st = must(parse.ParseOne(explicit(st, meanings).Apply(st.Text), options))
	ddl := st.AST.(*sqlparser.DDL)
	view.Was = view.Create
	view.Create, view.Select, view.Explicit = st.Text, st.Text[ddl.SubStatementPositionStart:ddl.SubStatementPositionEnd], true
	return true
}

// watchedCatalog tells a failed read from a fault of the view.
type watchedCatalog struct {
	bind.Catalog
	failure error
}

func (c *watchedCatalog) Relation(ctx *sql.Context, name bind.Name) (bind.Relation, error) {
	found, err := c.Catalog.Relation(ctx, name)
	return found, c.watch(err)
}

func (c *watchedCatalog) Function(ctx *sql.Context, name bind.Name) (*bind.Function, error) {
	found, err := c.Catalog.Function(ctx, name)
	return found, c.watch(err)
}

func (c *watchedCatalog) watch(err error) error {
	if err != nil && !sql.ErrTableNotFound.Is(err) && !storage.IsUnparsable(err) {
		c.failure = err
	}
	return err
}
