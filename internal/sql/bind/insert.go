package bind

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
)

// insertion starts a write of new rows, which needs more than INSERT if it may displace or change others.
func (b *binder) insertion(s *scope, table sqlparser.TableName, replaces, upserts bool) (*plan.Write, *target) {
	kind, privileges := plan.Insert, []sql.PrivilegeType{sql.PrivilegeType_Insert}
	if replaces {
		kind, privileges = plan.Replace, append(privileges, sql.PrivilegeType_Delete)
	}
	if upserts {
		privileges = append(privileges, sql.PrivilegeType_Update)
	}
	t := b.namedTarget(s, table, kind, privileges...)
	isCounted := func(c *column) bool { return t.Table.Schema().Columns[c.ordinal].AutoIncrement }
	return &plan.Write{Kind: kind, Targets: []*plan.Target{t.Target}, KeepsInsertID: !slices.ContainsFunc(t.row.columns, isCounted)}, t
}

func (b *binder) insert(top *scope, ast *sqlparser.Insert) {
	s := b.with(top, ast.With)
	w, t := b.insertion(s, ast.Table, ast.Action == sqlparser.ReplaceStr, len(ast.OnDup) > 0)
	w.Ignore, w.Columns = ast.Ignore != "", t.ordinalsOf(ast.Columns)
	var values *sqlparser.AliasedValues
	var selected tables
	switch rows := ast.Rows.(type) {
	case *sqlparser.AliasedValues:
		values = rows
		b.insertValues(s.inner(t.row.alone()), w, t, rows.Values, len(ast.Columns) == 0)
	case sqlparser.SelectStatement:
		selected = b.insertSelect(s, w, t, rows)
	default:
		refuse("This is not supported as the rows of an INSERT: %.80s", sqlparser.String(rows))
	}
	if len(ast.OnDup) > 0 {
		b.upsert(s, w, t, ast.OnDup, values, selected)
	}
	b.returning(s, w, t, ast.Returning)
	b.out.Root = s.defineCTEs(w)
}

func checkWidth(w *plan.Write, values, row int) {
	if values != len(w.Columns) {
		fail(errRowWidth.New("Column count doesn't match value count at row %d", row))
	}
}

func (b *binder) insertValues(s *scope, w *plan.Write, t *target, rows sqlparser.Values, unlisted bool) {
	if unlisted && len(rows[0]) == 0 {
		w.Columns = nil
	} else if unlisted {
		w.Columns = t.ordinalsOf(nil)
	}
	if b.options.Rows != nil {
		checkWidth(w, len(rows[0]), 1)
		b.insertLiterals(w, t)
		return
	}
	w.Rows = make([][]expr.Expr, len(rows))
	for n, row := range rows {
		checkWidth(w, len(row), n+1)
		w.Rows[n] = make([]expr.Expr, len(row))
		for i, ast := range row {
			if !b.discardsValueFor(t, w.Columns[i]) {
				w.Rows[n][i] = b.value(s, t, w.Columns[i], ast)
			}
		}
	}
}

// discardsValueFor is for mariadb-dump, which writes the values of generated columns, and
// turns strict mode off so that the server ignores them.
func (b *binder) discardsValueFor(t *target, ordinal int) bool {
	return t.isGenerated(ordinal) && !sql.LoadSqlMode(b.ctx).Strict()
}

func (b *binder) insertLiterals(w *plan.Write, t *target) {
	for _, ordinal := range w.Columns {
		if b.discardsValueFor(t, ordinal) {
			ordinal = -1
		} else if t.isGenerated(ordinal) {
			t.refuseValueFor(ordinal)
		}
		w.Fields = append(w.Fields, plan.Field{Ordinal: ordinal})
	}
	w.Columns, w.Literals = nil, literalRows{b.options.Rows}
	b.out.Unshared = true
}

// insertSelect returns the query's tables, if an upsert may read their columns.
func (b *binder) insertSelect(s *scope, w *plan.Write, t *target, query sqlparser.SelectStatement) tables {
	var targets []sql.Type
	for _, ordinal := range w.Columns {
		targets = append(targets, t.Table.Schema().Columns[ordinal].Type)
	}
	b.contexts.expectItems(query, targets)
	rel := b.query(s, query)
	checkWidth(w, len(rel.columns), 1)
	if i := slices.IndexFunc(w.Columns, t.isGenerated); i >= 0 {
		t.refuseValueFor(w.Columns[i])
	}
	for i, value := range rel.values() {
		checkAssigned(value, targets[i])
	}
	w.Input, w.Rows = rel.node, [][]expr.Expr{rel.values()}
	if rel.from == nil || rel.from.block.isGrouped() {
		return tables{}
	}
	return rel.from.visible
}

// upsert binds ON DUPLICATE KEY UPDATE. Its assignments see the row that was there, the tables of
// a SELECT, and, through VALUES() or an alias, the row that could not be inserted.
func (b *binder) upsert(outer *scope, w *plan.Write, t *target, assignments sqlparser.OnDup, values *sqlparser.AliasedValues, selected tables) {
	var proposed *source
	t.Proposed, proposed = b.rowOf(t.found)
	if values != nil && !values.As.IsEmpty() {
		outer = outer.inner(rowAlias(proposed, w.Columns, values).alone())
	}
	s := outer.inner(t.row.alone().and(selected))
	s.intercept = func(_ *scope, ast sqlparser.Expr) expr.Expr {
		if call, ok := ast.(*sqlparser.ValuesFuncExpr); ok {
			return columnNamed(proposed.alone(), call.Name).Column
		}
		return nil
	}
	for _, assignment := range assignments {
		b.set(s, t, columnNamed(t.row.alone(), assignment.Name).ordinal, assignment.Expr)
	}
	if slices.ContainsFunc(t.Set, func(set plan.Set) bool { return set.Value != nil && t.isReadBy(set.Value) }) {
		fail(errTargetIsRead.New("You can't specify target table '%s' for update in FROM clause", t.Alias))
	}
}

// rowAlias names the inserted columns of the proposed row.
func rowAlias(proposed *source, ordinals []int, ast *sqlparser.AliasedValues) *source {
	alias := &source{alias: ast.As.String()}
	joinTables(proposed.alone(), alias.alone())
	var inserted relation
	for _, ordinal := range ordinals {
		i := slices.IndexFunc(proposed.columns, func(c *column) bool { return c.ordinal == ordinal })
		inserted.columns = append(inserted.columns, proposed.columns[i])
	}
	for i, name := range columnNames(inserted, ast.Columns) {
		alias.columns = append(alias.columns, &column{Column: inserted.columns[i].Column, name: name, source: alias})
	}
	return alias
}
