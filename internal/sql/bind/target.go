package bind

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/spelling"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/system"
)

// These are MySQL's codes for mistakes in a write.
var (
	errSeparator       = code(1083, "42000")
	errTargetIsRead    = code(1093, "HY000")
	errUnknownTarget   = code(1109, "42S02")
	errColumnTwice     = code(1110, "42000")
	errNotUpdatable    = code(1288, "HY000")
	errKeyUpdatedTwice = code(1706, "HY000")
	errGeneratedValue  = code(3105, "HY000")
	errDefaultOfRow    = code(3773, "HY000")
)

// target is a table that a statement writes.
type target struct {
	*plan.Target
	found *source // its mention in the statement
	row   *source // names the columns of Row. It is nil for a DELETE without RETURNING.
}

// target makes a table of the statement one that it writes, with some privileges.
func (b *binder) target(found *source, kind plan.WriteKind, privileges ...sql.PrivilegeType) *target {
	table := writable(found, kind)
	for _, privilege := range privileges {
		b.need(privilege, found.database, found.stored)
		if found.under != nil { // the view's maker was checked only for SELECT
			b.needs(plan.Privilege{Type: privilege, Database: found.under.database, Table: found.under.stored, UnderView: true})
		}
	}
	found.written = true
	t := &target{Target: &plan.Target{Table: table, Alias: found.alias, Triggers: must(table.Triggers(b.ctx))}, found: found}
	if !b.options.Confined || kind == plan.Truncate { // stored code is no script, whatever its caller runs
		schema := table.Schema()
		t.Misspelled = spelling.CheckTable(found.database, found.table, schema.Database, schema.Name)
	}
	if kind == plan.Delete || kind == plan.Truncate {
		return t
	}
	b.nameRow(t)
	for i := range table.Schema().Columns {
		t.Defaults = append(t.Defaults, onRow(must(table.Default(b.ctx, i)), t.Row))
	}
	return t
}

func (b *binder) nameRow(t *target) {
	t.Row, t.row = b.rowOf(t.found)
	b.sources = append(b.sources, t.row)
}

// namedTarget is for the statements that do not scan their table. No common table expression hides it.
func (b *binder) namedTarget(s *scope, name sqlparser.TableName, kind plan.WriteKind, privileges ...sql.PrivilegeType) *target {
	return b.target(b.namedTable(&scope{namespace: s.namespace, block: s.block}, name, name.Name.String(), nil), kind, privileges...)
}

func writable(found *source, kind plan.WriteKind) plan.Writable {
	switch {
	case system.SameName(found.database, sql.InformationSchemaDatabaseName):
		fail(errOtherDatabase.New("Access denied to database 'information_schema', which is read-only"))
	case found.past:
		fail(sqlerr.ReadOnly.New("Table '%s' cannot be written AS OF a time", found.alias))
	case found.scan == nil && kind == plan.Truncate:
		fail(sql.ErrTableNotFound.New(found.table))
	case found.scan == nil && found.table != "":
		throughView(found, kind)
	case found.scan == nil:
		fail(errNotUpdatable.New("The target table %s of the %s is not updatable", found.alias, kind))
	}
	table, ok := found.scan.Table.(plan.Writable)
	if !ok {
		fail(sqlerr.TableDenied.New("Table '%s.%s' is read-only; use CREATE USER, GRANT and the like", found.database, found.table))
	}
	return table
}

// rowOf returns new columns for a whole row of a table, which have the same names. Any may
// be NULL for a time, since NOT NULL is checked only after the triggers.
func (b *binder) rowOf(found *source) (first expr.ColumnID, row *source) {
	row = &source{alias: found.alias, database: found.database, table: found.table, stored: found.stored, written: true}
	table := found.scan.Table
	for i, described := range table.Schema().Columns {
		c := b.newColumn(found.alias+"."+described.Name, described.Type, true)
		c.Padding = described.Padding
		if i == 0 {
			first = c.ID
		}
		if !described.Internal {
			row.columns = append(row.columns, &column{Column: c, name: described.Name, source: row, hidden: described.Hidden, table: table, ordinal: i})
		}
	}
	if found.under != nil {
		row.columns = asViewed(found, row)
	}
	return first, row
}

func (s *source) alone() tables { return tables{sources: []*source{s}, columns: s.columns} }

// onRow moves a table's expression, which may be nil, onto the row that begins with a column.
func onRow(e expr.Expr, first expr.ColumnID) expr.Expr {
	if e == nil {
		return nil
	}
	return expr.Replace(e, func(e expr.Expr) expr.Expr {
		c, ok := e.(*expr.Column)
		if !ok {
			return nil
		}
		c = new(*c)
		c.ID += first - 1
		return c
	})
}

// columnNamed returns the column that a write assigns to.
func columnNamed(visible tables, name *sqlparser.ColName) *column {
	c := visible.find(name, inFieldList)
	if c == nil {
		fail(errUnknownColumn.New("Unknown column '%s' in 'field list'", spell(name)))
	}
	return c
}

func (t *target) isGenerated(ordinal int) bool {
	return t.Table.Schema().Columns[ordinal].Generated != ""
}

func (t *target) refuseValueFor(ordinal int) {
	schema := t.Table.Schema()
	fail(errGeneratedValue.New("The value specified for generated column '%s' in table '%s' is not allowed.", schema.Columns[ordinal].Name, schema.Name))
}

// value binds what is assigned to a column. It returns nil for DEFAULT.
func (b *binder) value(s *scope, t *target, ordinal int, ast sqlparser.Expr) expr.Expr {
	if d, ok := ast.(*sqlparser.Default); ok && (d.ColName == "" || strings.EqualFold(d.ColName, t.Table.Schema().Columns[ordinal].Name)) {
		return nil
	}
	if t.isGenerated(ordinal) {
		t.refuseValueFor(ordinal)
	}
	s.block.clause = inFieldList
	to := t.Table.Schema().Columns[ordinal].Type
	value := b.scalar(s, b.contexts.expect(ast, to, expr.AsSent))
	checkAssigned(value, to)
	if types.IsText(to) {
		return expr.Unpadded(value)
	}
	return value
}

// checkAssigned refuses a DATE column for an integer. MySQL stores 14 digits then, though it stores 8 for any other date.
func checkAssigned(value expr.Expr, to sql.Type) {
	if c, ok := value.(*expr.Column); ok && (!c.Computed || c.Materialized) && c.T.Type() == sqltypes.Date && types.IsInteger(to) {
		refuse("Assigning the DATE column %.80s to an integer is not supported; add 0 to it for YYYYMMDD, or multiply it by 1000000 for what MySQL stores", c.Name)
	}
}

// set binds one assignment of an UPDATE or an upsert.
func (b *binder) set(s *scope, t *target, ordinal int, ast sqlparser.Expr) {
	value := b.value(s, t, ordinal, ast)
	if !t.isGenerated(ordinal) {
		t.Set = append(t.Set, plan.Set{Ordinal: ordinal, Value: value})
	}
}

// defaultOf binds DEFAULT(column).
func (b *binder) defaultOf(s *scope, name *sqlparser.ColName) expr.Expr {
	if name.Name.IsEmpty() || s.storedWithTable {
		fail(sqlerr.Syntax.New("DEFAULT is allowed only as the whole value of a column in INSERT or UPDATE"))
	}
	for s.outer != nil && s.visible.find(name, inFieldList) == nil {
		s = s.outer
	}
	c := columnNamed(s.visible, name)
	s.meanings.noteName(s.block, s, name, c.Column)
	var value expr.Expr
	if table, ok := c.table.(plan.Writable); ok {
		value = must(table.Default(b.ctx, c.ordinal))
	}
	switch {
	case value != nil && !plan.Reads(value).Empty():
		fail(errDefaultOfRow.New("DEFAULT function cannot be used with default value expressions"))
	case value != nil:
		return b.build.Cast(value, c.T, c.name)
	case c.table != nil && c.table.Schema().Columns[c.ordinal].AutoIncrement:
		return must(expr.Number("0"))
	case c.table == nil || !c.table.Schema().Columns[c.ordinal].Nullable || c.table.Schema().Columns[c.ordinal].NoDefault:
		fail(sqlerr.NoDefault.New("Field '%s' doesn't have a default value", c.name))
	}
	return &expr.Literal{T: c.T}
}

// returning binds RETURNING, which sees each row as it was written or deleted.
func (b *binder) returning(outer *scope, w *plan.Write, t *target, list sqlparser.SelectExprs) {
	if len(list) == 0 {
		return
	}
	s := outer.inner(t.row.alone())
	b.selectList(s, list)
	var columns []*column
	for _, it := range s.block.items {
		c := *it.column
		c.Column = b.define(&w.Returning, it.name, expr.Shown(it.value))
		columns = append(columns, &c)
	}
	b.out.Results = resultsOf(columns)
}

func (b *binder) truncate(top *scope, ast *sqlparser.DDL) {
	if ast.Action != sqlparser.TruncateStr {
		refuse("This statement is not supported here: %.80s", sqlparser.String(ast))
	}
	t := b.namedTarget(top, ast.Table, plan.Truncate, sql.PrivilegeType_Drop)
	b.out.Root = &plan.Write{Kind: plan.Truncate, Targets: []*plan.Target{t.Target}}
}

func (t *target) isReadBy(e expr.Expr) (found bool) {
	plan.EachSubquery(e, func(s *plan.Subquery) {
		plan.Walk(s.Plan, func(n plan.Node) {
			scan, ok := n.(*plan.Scan)
			found = found || ok && scan.Table == plan.Table(t.Table)
		})
	})
	return found
}

// ordinalsOf resolves a list of columns to be written. With no list, it is all that * stands for.
func (t *target) ordinalsOf(names sqlparser.Columns) (ordinals []int) {
	for _, c := range t.row.columns {
		if names == nil && !c.hidden {
			ordinals = append(ordinals, c.ordinal)
		}
	}
	for _, name := range names {
		c := columnNamed(t.row.alone(), &sqlparser.ColName{Name: name})
		if slices.Contains(ordinals, c.ordinal) {
			fail(errColumnTwice.New("Column '%s' specified twice", c.name))
		}
		ordinals = append(ordinals, c.ordinal)
	}
	return ordinals
}
