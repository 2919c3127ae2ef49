package bind

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// from binds a list of tables. The scope s does not have them yet. A LATERAL table may read those in before.
func (b *binder) from(s *scope, list sqlparser.TableExprs, before tables) (node plan.Node, all tables) {
	if len(list) == 0 {
		return &plan.Values{Rows: [][]expr.Expr{nil}}, tables{}
	}
	for _, item := range list {
		right, visible := b.tableExpr(s, item, before.and(all))
		all = joinTables(all, visible)
		if node == nil {
			node = right
		} else {
			node = &plan.Join{Left: node, Right: right, Straight: s.block.straight}
		}
	}
	return node, all
}

// joinTables puts two sides together, whose names must differ.
func joinTables(left, right tables) tables {
	for _, r := range right.sources {
		clashes := func(l *source) bool {
			return catalog.SameName(l.alias, r.alias) && (l.database == "" || r.database == "" || system.SameName(l.database, r.database))
		}
		if slices.ContainsFunc(left.sources, clashes) {
			fail(errDuplicateAlias.New("Not unique table/alias: '%s'", r.alias))
		}
	}
	if len(left.sources)+len(right.sources) > maxTables {
		fail(errTooManyTables.New("Too many tables; a join can have only %d", maxTables))
	}
	return left.and(right)
}

func (b *binder) tableExpr(s *scope, ast sqlparser.TableExpr, before tables) (plan.Node, tables) {
	var found *source
	switch ast := ast.(type) {
	case *sqlparser.ParenTableExpr:
		return b.from(s, ast.Exprs, before)
	case *sqlparser.JoinTableExpr:
		return b.join(s, ast, before)
	case *sqlparser.JSONTableExpr:
		found = b.jsonTable(s.inner(before), ast)
	case *sqlparser.AliasedTableExpr:
		if ast.Lateral {
			s = s.inner(before)
		}
		found = b.aliasedTable(s, ast)
	default:
		refuse("This is not supported as a table: %.80s", sqlparser.String(ast))
	}
	return found.node, tables{sources: []*source{found}, columns: found.columns}
}

func (b *binder) aliasedTable(s *scope, ast *sqlparser.AliasedTableExpr) *source {
	if len(ast.Partitions) > 0 {
		refuse("Naming a partition is not supported; use WHERE")
	}
	switch table := ast.Expr.(type) {
	case sqlparser.TableName:
		found := b.namedTable(s, table, cmp.Or(ast.As.String(), table.Name.String()), ast.AsOf)
		if ast.Hints != nil && found.scan != nil {
			found.scan.Hints = append(found.scan.Hints, indexHint(found, ast.Hints))
		}
		return found
	case *sqlparser.ValuesStatement:
		return b.derive(ast.As.String(), b.values(s, table), table.Columns)
	case *sqlparser.Subquery:
		if ast.As.IsEmpty() {
			fail(errNeedsAlias.New("Every derived table must have its own alias"))
		}
		return b.derive(ast.As.String(), b.query(s, table.Select), table.Columns)
	}
	refuse("This is not supported as a table: %.80s", sqlparser.String(ast))
	return nil
}

// asTable returns a query as a view, a derived table or a common table expression has it. MySQL puts the
// expressions of a simple query in the place of its columns, so a quotient keeps its hidden places.
// The rows of any other go through a temporary table, which rounds them.
func (b *binder) asTable(rel relation) relation {
	if !isSimple(rel) {
		rel.buffered()
	} else if !plan.Volatile(rel.node) {
		return rel
	}
	var computed []plan.Assignment
	for _, c := range rel.columns {
		value, rollsUp := expr.Stored(c.Column), rel.from != nil && rel.from.block.rollup != nil
		if rollsUp {
			value = b.rolledUp(value)
		}
		stored := *b.asColumn(&computed, c.Name, value)
		if of, ok := stored.Of.(*expr.Column); ok { // the MIN or MAX of a column is stored as that column is
			stored.Computed = of.Computed
		} else if stored.Of == nil && types.IsYear(stored.T) { // and so is a window function's value, but no key of a ROLLUP
			stored.Computed = rollsUp
		}
		stored.Materialized = true
		c.Column = &stored
	}
	rel.node = project(rel.node, computed)
	return rel
}

// rolledUp returns a value of a query WITH ROLLUP as MySQL keeps it, for a sort or in a derived table: an ENUM or a SET is only its text.
func (b *binder) rolledUp(e expr.Expr) expr.Expr {
	if !types.IsEnum(e.Type()) && !types.IsSet(e.Type()) {
		return e
	}
	return must(b.build.Call("concat", e))
}

func (b *binder) rollUpOrder(order []plan.SortKey) {
	for i := range order {
		order[i].Value = b.rolledUp(order[i].Value)
	}
}

// isSimple reports whether a query only selects rows of its tables, and computes from each.
func isSimple(rel relation) bool {
	if rel.from == nil || len(rel.from.visible.sources) == 0 || rel.limit != nil {
		return false
	}
	q := rel.from.block
	return !q.isGrouped() && len(q.windows) == 0 && !q.ast.QueryOpts.Distinct && q.ast.Having == nil
}

// derive makes a table of a query. Its columns are new ones, so that an outer join above
// it never blanks a column that belongs to an enclosing query.
func (b *binder) derive(alias string, rel relation, names sqlparser.Columns) *source {
	derived, rel := &source{alias: alias}, b.asTable(rel)
	var computed []plan.Assignment
	for i, name := range columnNames(rel, names) {
		c := *rel.columns[i]
		c.Column = b.define(&computed, alias+"."+name, c.Column)
		c.name, c.source, c.hidden, c.Merged = name, derived, false, !c.Materialized
		b.dependencies = append(b.dependencies, dependency{on: c.Column, columns: []expr.ColumnID{rel.columns[i].ID}})
		derived.columns = append(derived.columns, &c)
	}
	derived.node = project(rel.node, computed)
	if plan.Volatile(derived.node) { // a join would otherwise run it again for each row
		derived.node = &plan.Materialize{Input: derived.node}
	}
	return derived
}

// columnNames returns the names that a query's columns have as a table.
func columnNames(rel relation, given sqlparser.Columns) []string {
	if len(given) > 0 && len(given) != len(rel.columns) {
		fail(errColumnList.New("In definition of view, derived table or common table expression, SELECT list and column names list have different column counts"))
	}
	names, seen := make([]string, len(rel.columns)), map[string]bool{}
	for i, c := range rel.columns {
		names[i] = c.name
		if len(given) > 0 {
			names[i] = given[i].String()
		}
		if seen[strings.ToLower(names[i])] {
			fail(errDuplicateColumn.New("Duplicate column name '%s'", names[i]))
		}
		seen[strings.ToLower(names[i])] = true
	}
	return names
}

// namedTable binds a common table expression, a view or a table.
func (b *binder) namedTable(s *scope, table sqlparser.TableName, alias string, asOf *sqlparser.AsOf) *source {
	if c := s.findCTE(table); c != nil && asOf == nil {
		return b.readCTE(s, c, alias)
	}
	name, asOfFrom := b.qualify(s, table), s.asOfFrom
	if asOf != nil {
		name.AsOf, asOfFrom = b.moment(s, asOf), s.namespace
	}
	b.stopIfKilled()
	relation := must(b.catalog.Relation(b.ctx, name))
	if relation.Past != nil {
		relation.Past.ChosenByView = len(asOfFrom.views) > 0
	}
	if relation.Superseded { // a grant on the name was not meant for what had the name earlier
		b.needIn(asOfFrom, plan.Privilege{Type: sql.PrivilegeType_Select, Database: name.Database, Past: relation.Past})
	}
	var found *source
	stored := name
	if relation.View != nil {
		stored.Table = relation.View.Name
		b.needToExplain(sql.PrivilegeType_ShowView, stored)
		found = b.expandView(s, name, asOfFrom, relation.View, alias)
	} else {
		stored.Table = relation.Table.Schema().Name
		found = b.scan(relation.Table, alias)
	}
	found.stored = stored.Table
	found.database, found.table, found.past, found.moment = name.Database, name.Table, name.AsOf != nil, relation.Past
	if s.trusted {
		b.needIn(s.namespace, plan.Privilege{Type: sql.PrivilegeType_Select, Database: name.Database, Table: stored.Table, Past: relation.Past})
		b.needToExplain(sql.PrivilegeType_Select, stored)
	} else {
		b.sources = append(b.sources, found)
	}
	return found
}

// qualify completes a table's name. It is the one gate that keeps stored code in its database.
func (b *binder) qualify(s *scope, table sqlparser.TableName) Name {
	name := Name{Database: cmp.Or(table.DbQualifier.String(), s.database), Table: table.Name.String(), AsOf: s.asOf, Trusted: s.trusted, InView: len(s.views) > 0}
	if name.Database == "" {
		fail(errNoDatabase.New("No database selected"))
	}
	if s.confined {
		name.Within = s.database
		if !system.SameName(name.Database, s.database) && !system.SameName(name.Database, sql.InformationSchemaDatabaseName) {
			fail(errOtherDatabase.New("A view, trigger or procedure of '%s' cannot use database '%s'; name its own tables without a database",
				s.database, name.Database))
		}
	}
	return name
}

// moment evaluates the time after AS OF, since that decides what the table's columns are.
func (b *binder) moment(s *scope, asOf *sqlparser.AsOf) any {
	if asOf.Time == nil {
		refuse("Only AS OF a single time is supported")
	}
	e := b.scalar(&scope{namespace: s.namespace, block: &block{clause: inFieldList}}, asOf.Time)
	if expr.Contains(e, isSubquery) {
		refuse("A subquery is not supported in AS OF; put the time in a variable")
	}
	b.out.Unshared = true
	if b.options.Describing {
		return "NULL"
	}
	env := &expr.Env{Ctx: b.ctx}
	v := must(expr.Replace(e, func(e expr.Expr) expr.Expr {
		if p, ok := e.(*expr.Param); ok {
			return &expr.Literal{Value: p.Sample, T: p.T}
		}
		return nil
	}).Eval(env))
	if v.IsNull() {
		return "NULL"
	}
	return must(expr.Text(env, v, e.Type()))
}

func isSubquery(e expr.Expr) bool {
	_, ok := e.(*plan.Subquery)
	return ok
}

func (b *binder) expandView(s *scope, name Name, asOfFrom *namespace, view *View, alias string) *source {
	if slices.ContainsFunc(s.views, func(v string) bool { return catalog.SameName(v, name.Table) }) {
		fail(errViewRecursion.New("`%s`.`%s` contains view recursion", name.Database, name.Table))
	}
	inside := &scope{
		namespace: &namespace{
			database: name.Database, confined: true, trusted: s.trusted, definer: s.definer,
			asOf: name.AsOf, asOfFrom: asOfFrom, views: append(slices.Clip(s.views), name.Table),
		},
		block: &block{nesting: s.block.nesting},
	}
	if !view.Invoker {
		inside.trusted, inside.definer = true, view.Definer
		if view.Definer != (plan.Definer{}) {
			b.needs(plan.Privilege{Type: sql.PrivilegeType_Select, Database: name.Database, Definer: view.Definer, OnlyExists: true})
		}
	}
	defer func(outer sql.CollationID) { b.build.Collation = outer }(b.build.Collation)
	b.build.Collation = view.Collations.OfLiterals(b.ctx.GetCollation())
	rel := b.query(inside, view.Query)
	if view.Materialized {
		rel = b.shown(rel)
	}
	found := b.derive(alias, rel, view.Columns)
	if !view.ReadOnly {
		found.under = underlying(rel)
	}
	return found
}

func (b *binder) scan(table plan.Table, alias string) *source {
	scan := &plan.Scan{Table: table, Alias: alias}
	found, schema := &source{alias: alias, scan: scan, node: scan}, table.Schema()
	for i, described := range schema.Columns {
		c := b.newColumn(alias+"."+described.Name, described.Type, described.Nullable)
		c.Padding = described.Padding
		scan.Columns = append(scan.Columns, plan.ScanColumn{ID: c.ID, Ordinal: i})
		if !described.Internal {
			found.columns = append(found.columns, &column{Column: c, name: described.Name, source: found, hidden: described.Hidden, table: table, ordinal: i})
		}
	}
	b.dependencies = append(b.dependencies, dependency{scan: scan})
	return found
}

func indexHint(table *source, ast *sqlparser.IndexHints) plan.IndexHint {
	hint := plan.IndexHint{Ignore: ast.Type == sqlparser.IgnoreStr, Force: ast.Type == sqlparser.ForceStr}
	indexes := table.scan.Table.Schema().Indexes
	for _, name := range ast.Indexes {
		i := slices.IndexFunc(indexes, func(ix *plan.Index) bool { return name.EqualString(ix.Name) && len(ix.Parts) > 0 && !ix.Invisible })
		if i < 0 {
			fail(errUnknownIndex.New("Key '%s' doesn't exist in table '%s'", name, table.alias))
		}
		hint.Indexes = append(hint.Indexes, indexes[i])
	}
	return hint
}

// values binds VALUES ROW(...), ...
func (b *binder) values(s *scope, ast *sqlparser.ValuesStatement) relation {
	node := &plan.Values{Rows: make([][]expr.Expr, len(ast.Rows))}
	for i, row := range ast.Rows {
		if len(row) != len(ast.Rows[0]) || len(row) == 0 {
			fail(errRowWidth.New("Column count doesn't match value count at row %d", i+1))
		}
		for _, e := range row {
			node.Rows[i] = append(node.Rows[i], b.scalar(s, e))
		}
	}
	rel := relation{node: node}
	for i, c := range b.unify(node.Rows) {
		c.Name = "column_" + strconv.Itoa(i)
		node.Columns = append(node.Columns, c.ID)
		rel.columns = append(rel.columns, &column{Column: c, name: c.Name})
	}
	return rel
}

// lock applies FOR UPDATE or FOR SHARE to a query's own tables and views, but not to its subqueries.
func (b *binder) lock(in *namespace, clause *sqlparser.Lock, sources []*source) {
	if clause == nil || clause.Type == "" {
		return
	}
	access := txn.Access{Mode: txn.Update, Explicit: true}
	if clause.Type == sqlparser.ShareModeStr || strings.HasPrefix(clause.Type, parse.ForShare) {
		access.Mode = txn.Share
	}
	switch {
	case strings.HasSuffix(clause.Type, " nowait"):
		access.Wait = txn.NoWait
	case strings.HasSuffix(clause.Type, " skip locked"):
		access.Wait = txn.SkipLocked
	}
	for _, name := range clause.Tables {
		if !slices.ContainsFunc(sources, func(s *source) bool { return s.names(name) }) {
			fail(errUnknownLocked.New("Unresolved name '%s' in the locking clause", name.Name))
		}
	}
	for _, s := range sources {
		if s.table != "" && !s.past && (len(clause.Tables) == 0 || slices.ContainsFunc(clause.Tables, s.names)) {
			lockScans(s.node, access)
			if access.Mode == txn.Update {
				b.needIn(in, plan.Privilege{Type: sql.PrivilegeType_Update, Database: s.database, Table: s.stored, ToLock: true})
			}
		}
	}
}

func lockScans(n plan.Node, access txn.Access) {
	if scan, ok := n.(*plan.Scan); ok {
		scan.Access = access
	}
	for _, input := range n.Inputs() {
		lockScans(*input, access)
	}
}
