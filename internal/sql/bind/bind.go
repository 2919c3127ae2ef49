// Package bind turns a syntax tree into a plan that can run: name resolution and type checking.
//
// It resolves every name to a column's identity and settles every type, once, so nothing
// after it matches by name. The plan that it makes is the plainest one, of nested loops and
// full scans, and is the reference that the optimiser's plans are tested against.
//
// Invariants:
//   - It never writes to the syntax tree, which sessions share.
//   - It lists every privilege that the plan needs.
//   - A view, a trigger or a procedure reaches no database but its own.
//   - What it does not know it refuses. It never drops a clause.
package bind

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// Catalog finds what a statement names.
type Catalog interface {
	// Relation returns an error if there is no such table or view, or the account may not know of it.
	Relation(ctx *sql.Context, name Name) (Relation, error)
	// Function takes a function's name as the Table. It returns nil if there is none.
	Function(ctx *sql.Context, name Name) (*Function, error)
}

// Name is a reference to a table or a view.
type Name struct {
	Database, Table string
	AsOf            any // the value after AS OF, or nil for the present
	// Within is the database of the stored code that has the reference, if any has. A table
	// of information_schema then shows only that database.
	Within string
	// Trusted says that it is beneath a view, and so needs no privilege of the view's user.
	Trusted bool
	// InView says that it is beneath a view, whoever's privileges that has.
	InView bool
}

// Relation is a table or a view.
type Relation struct {
	Table plan.Table
	View  *View
	// Superseded says that it is from the past, and its name is now another table's, another query's or nothing's.
	Superseded bool
	// Past is nil unless it is from the past.
	Past *plan.Past
}

// View is a stored query.
type View struct {
	Name    string // as it is stored
	Query   sqlparser.SelectStatement
	Columns sqlparser.Columns // none, if they are named by the query
	// Invoker is SQL SECURITY INVOKER: its user needs privileges on its tables too. Otherwise its Definer does.
	Invoker bool
	Definer plan.Definer
	// Collations are those that it was made under.
	Collations catalog.Collations
	// Materialized is ALGORITHM = TEMPTABLE.
	Materialized bool
	// ReadOnly says that its options forbid writes through it. WITH CHECK OPTION does, since nothing makes the check.
	ReadOnly bool
}

// ViewOf returns the View that a CREATE VIEW defines.
func ViewOf(spec *sqlparser.ViewSpec, collations catalog.Collations) *View {
	materialized := strings.EqualFold(spec.Algorithm, "temptable")
	return &View{
		Query: spec.ViewExpr, Collations: collations, Columns: spec.Columns, Invoker: strings.EqualFold(spec.Security, "invoker"),
		Materialized: materialized, ReadOnly: materialized || spec.CheckOption != "",
	}
}

// Options is what a statement's meaning depends on, other than its text and the catalog.
type Options struct {
	Database string // the current one
	// Confined says that the statement is part of a trigger or a procedure of Database.
	Confined bool
	// Describing says that only the columns are wanted, from a catalog that has only the present. The time after AS OF is then not evaluated.
	Describing bool
	// AsOf, unless it is nil, is the time at which a query reads all its tables.
	AsOf   any
	Params []*expr.Param
	// ValueFor, unless it is nil, is the type of the variable that a query's one value is for.
	ValueFor sql.Type
	// Variable returns the variable of a procedure or a trigger that a name stands for, or nil.
	Variable func(qualifier, name string) *expr.Param
	// Star, if it is not nil, is told what each * stands for.
	Star func(*sqlparser.StarExpr, []plan.Result)
	// Rows has all the rows of an abridged INSERT.
	Rows *parse.Rows
	// Hold, if it is not nil, is asked for the memory that planning will take, as the plan grows.
	Hold func(bytes int64) error
	// Builder makes the expressions. If it is nil, there are only the built-in functions.
	Builder *expr.Builder
}

// These limits keep any statement from taking a node's stack, memory or time. The first
// three are MySQL's.
const (
	maxNesting = 63      // of queries
	maxTables  = 61      // in one FROM
	maxWindows = 127     // that one query names, and that differ in their partitions or order
	maxDepth   = 10_000  // of expressions, through views too
	maxColumns = 500_000 // in all, which views that each use the one before twice soon reach
)

// binder binds one statement. Its methods fail with sqlerr.Abort.
type binder struct {
	toClient  sqlparser.SelectStatement // the query whose rows the statement returns, if any
	targets   []sqlparser.ColIdent      // of its INTO
	assigning *sqlparser.Select         // see assigningBlock

	ctx      *sql.Context
	catalog  Catalog
	options  Options
	build    *expr.Builder
	contexts *contexts
	out      *plan.Statement

	sources      []*source                // every mention of a table or a view
	owners       map[expr.ColumnID]*block // of the columns that names have been resolved to
	dependencies []dependency
	aggregating  []*scope // those of the aggregates whose arguments are being bound
	depth        int
	tests        int // the comparisons with a subquery whose operands are being bound
	repeated     int
	starred      int   // the columns that * has stood for
	unheldBytes  int64 // see charge

	onlyNames        bool // see MeaningsOf: whoever reads the view may have a laxer sql_mode
	changes          bool // as it runs, the statement changes rows or the session
	countsOnNoChange bool // a stored function was bound before that was known
}

func fail(err error) { sqlerr.Abort(err) }

func must[T any](v T, err error) T {
	if err != nil {
		fail(err)
	}
	return v
}

func refuse(format string, args ...any) { fail(sqlerr.Unsupported.New(format, args...)) }

func newBinder(ctx *sql.Context, catalog Catalog, options Options) (*binder, *scope) {
	b := &binder{ctx: ctx, catalog: catalog, options: options, build: options.Builder, owners: map[expr.ColumnID]*block{}}
	b.out = &plan.Statement{Params: options.Params, Columns: 1}
	if b.build == nil {
		b.build = &expr.Builder{Ctx: ctx}
	}
	b.contexts = newContexts(b.build, options.Params)
	names := &namespace{database: options.Database, confined: options.Confined, asOf: options.AsOf}
	names.asOfFrom, b.out.Unshared = names, options.AsOf != nil
	return b, &scope{namespace: names, block: &block{clause: inFieldList}}
}

// Statement binds a query, a write or a TRUNCATE. The caller deals with a query's INTO.
func Statement(ctx *sql.Context, catalog Catalog, ast sqlparser.Statement, options Options) (_ *plan.Statement, err error) {
	defer sqlerr.Catch(&err)
	const mostWidenings = 4 // each follows one more assignment from variable to variable
	_, onlyReads := ast.(sqlparser.SelectStatement)
	for widenings := 0; ; widenings++ {
		b, top := newBinder(ctx, catalog, options)
		b.changes = !onlyReads
		b.statement(top, ast)
		if widenings == mostWidenings || !b.build.WidenVariables() && !(b.changes && b.countsOnNoChange) {
			return b.out, nil
		}
		options.Builder, onlyReads = b.build, !b.changes
	}
}

func (b *binder) statement(top *scope, ast sqlparser.Statement) {
	switch ast := ast.(type) {
	case sqlparser.SelectStatement:
		b.selectStatement(top, ast)
	case *sqlparser.Insert:
		b.insert(top, ast)
	case *sqlparser.Update:
		b.update(top, ast)
	case *sqlparser.Delete:
		b.delete(top, ast)
	case *sqlparser.Load:
		b.load(top, ast)
	case *sqlparser.DDL:
		b.truncate(top, ast)
	default:
		refuse("This statement is not supported here: %.80s", sqlparser.String(ast))
	}
	for _, source := range b.sources {
		if source.read || !source.written {
			b.needs(plan.Privilege{Type: sql.PrivilegeType_Select, Database: source.database, Table: source.stored, Past: source.moment})
		}
	}
}

func (b *binder) selectStatement(top *scope, ast sqlparser.SelectStatement) {
	if top.into = ast.GetInto(); top.into == nil && b.options.ValueFor == nil {
		b.toClient = ast
	} else if top.into != nil {
		b.targets = top.into.Variables
	}
	b.assigning = assigningBlock(ast)
	b.contexts.expectItems(ast, []sql.Type{b.options.ValueFor})
	rel := b.query(top, ast)
	if top.into == nil {
		rel = b.shown(rel)
	}
	rel.checkTargets()
	b.out.Root, b.out.Results, b.out.Limit = rel.node, resultsOf(rel.columns), rel.limit
	if countsFoundRows(ast) {
		b.out.CountsFoundRows = rel.limit
	}
}

func countsFoundRows(ast sqlparser.SelectStatement) bool {
	for {
		switch query := ast.(type) {
		case *sqlparser.SetOp:
			ast = query.Left
		case *sqlparser.ParenSelect:
			ast = query.Select
		case *sqlparser.Select:
			return query.QueryOpts.SQLCalcFoundRows
		default:
			return false
		}
	}
}

func resultsOf(columns []*column) []plan.Result {
	results := make([]plan.Result, len(columns))
	for i, c := range columns {
		results[i] = plan.Result{Name: c.name, Value: c.Column, Table: c.table, Ordinal: c.ordinal}
		if c.source != nil {
			results[i].Alias = c.source.alias
		}
		if view := &results[i].View; c.source != nil && c.source.table != "" && c.source.scan == nil {
			view.Database, view.Name, view.Column = c.source.database, c.source.table, strings.TrimPrefix(c.Column.Name, c.source.alias+".")
		}
	}
	return results
}

// TableExpression binds the text of a default, a generated column or a CHECK. The table's
// column i has the ColumnID i+1.
func TableExpression(ctx *sql.Context, schema *plan.Schema, text string, rules expr.Rules) (_ expr.Expr, err error) {
	ast, err := ParseExpression(text)
	if err != nil {
		return nil, err
	}
	return TableSyntax(ctx, schema, ast, rules)
}

// TableSyntax is TableExpression for what has been parsed.
func TableSyntax(ctx *sql.Context, schema *plan.Schema, ast sqlparser.Expr, rules expr.Rules) (expr.Expr, error) {
	return inTable(&expr.Builder{Ctx: ctx, Rules: rules}, schema, ast)
}

// StoredTableExpression is TableExpression for a table that exists. It also returns the latest expression version before which
// builds may have derived other collations for it, or 0. What only they could bind keeps their meaning.
func StoredTableExpression(ctx *sql.Context, schema *plan.Schema, text string, rules expr.Rules) (e expr.Expr, correctedAt int, err error) {
	ast, err := ParseExpression(text)
	if err != nil {
		return nil, 0, err
	}
	e, err = TableSyntax(ctx, schema, ast, rules)
	if rules != expr.OldTableRules {
		return e, 0, err
	}
	before, refusal := inTable(&expr.Builder{Ctx: ctx, Rules: rules, Uncorrected: true}, schema, ast)
	switch {
	case ctx.Err() != nil: // which may be why one of them failed
		return nil, 0, ctx.Err()
	case err != nil:
		return before, 0, refusal
	case expr.DecodesLiteral(e):
		return e, version.DecodedLiterals, nil
	case refusal != nil || expr.CorrectedFrom(before, e):
		return e, version.CorrectedConversions, nil
	}
	return e, 0, nil
}

func inTable(build *expr.Builder, schema *plan.Schema, ast sqlparser.Expr) (_ expr.Expr, err error) {
	defer sqlerr.Catch(&err)
	b, top := newBinder(build.Ctx, nil, Options{Database: schema.Database, Confined: true, Builder: build})
	table := &source{alias: schema.Name, database: schema.Database}
	for i, c := range schema.Columns {
		table.columns = append(table.columns, &column{Column: b.newColumn(c.Name, c.Type, true), name: c.Name, source: table, ordinal: i})
		table.columns[i].Padding = c.Padding
	}
	top.visible = tables{sources: []*source{table}, columns: table.columns}
	top.storedWithTable = true
	return b.scalar(top, ast), nil
}

// need records that the statement needs a privilege.
func (b *binder) need(privilege sql.PrivilegeType, database, table string) {
	b.needs(plan.Privilege{Type: privilege, Database: database, Table: table})
}

// needIn records a privilege that a query in a namespace needs.
func (b *binder) needIn(in *namespace, p plan.Privilege) {
	p.Definer = in.definer
	if !in.trusted || in.definer != (plan.Definer{}) { // release 0.1.0 recorded nobody to check
		b.needs(p)
	}
}

// needToExplain records a privilege that the statement's user needs only in order to see its plan.
func (b *binder) needToExplain(privilege sql.PrivilegeType, name Name) {
	if p := (plan.Privilege{Type: privilege, Database: name.Database, Table: name.Table}); !slices.Contains(b.out.ToExplain, p) {
		b.out.ToExplain = append(b.out.ToExplain, p)
	}
}

func (b *binder) needs(p plan.Privilege) {
	if !slices.Contains(b.out.Privileges, p) {
		b.out.Privileges = append(b.out.Privileges, p)
	}
}

// newColumn returns a column that nothing defines yet.
func (b *binder) newColumn(name string, t sql.Type, nullable bool) *expr.Column {
	b.stopIfKilled()
	checkColumns(int(b.out.Columns))
	b.charge(bytesPerColumn)
	return &expr.Column{ID: b.out.NewColumn(), Name: name, T: t, Null: nullable}
}

// These are about what each comes to once the plan has been optimised and compiled.
const bytesPerColumn, bytesPerExpression = 900, 200

// charge counts the memory of a plan, of which the statement's text says little if it names views.
func (b *binder) charge(bytes int64) {
	const stepBytes = 256 << 10
	b.unheldBytes += bytes
	if b.unheldBytes >= stepBytes && b.options.Hold != nil {
		if err := b.options.Hold(b.unheldBytes); err != nil {
			fail(err)
		}
		b.unheldBytes = 0
	}
}

func checkColumns(n int) {
	if n > maxColumns {
		fail(sqlerr.TooDeep.New("The statement is too large, with its views written out"))
	}
}

// define returns a new column with e as its value, and adds that to a list for a Project.
func (b *binder) define(list *[]plan.Assignment, name string, e expr.Expr) *expr.Column {
	c := b.newColumn(name, e.Type(), e.Nullable())
	c.Of, c.Padding, c.Computed = e, expr.PaddingOf(e), true
	if same, ok := e.(*expr.Column); ok {
		c.Of, c.Computed, c.Materialized, c.Extreme = same.Of, same.Computed, same.Materialized, same.Extreme
		c.Firmness = same.Firmness
	}
	*list = append(*list, plan.Assignment{ID: c.ID, Value: e})
	b.dependencies = append(b.dependencies, dependency{on: e, columns: []expr.ColumnID{c.ID}})
	return c
}

// asColumn is define, unless e is a column already.
func (b *binder) asColumn(list *[]plan.Assignment, name string, e expr.Expr) *expr.Column {
	if c, ok := e.(*expr.Column); ok {
		return c
	}
	return b.define(list, name, e)
}

func project(input plan.Node, computed []plan.Assignment) plan.Node {
	if len(computed) == 0 {
		return input
	}
	return &plan.Project{Input: input, Computed: computed}
}

// filter takes a condition that may be nil.
func filter(input plan.Node, condition expr.Expr) plan.Node {
	if condition == nil {
		return input
	}
	return &plan.Filter{Input: input, Conditions: conjuncts(condition)}
}

func conjuncts(condition expr.Expr) (all []expr.Expr) {
	and, ok := condition.(*expr.And)
	if !ok {
		return []expr.Expr{condition}
	}
	for _, operand := range and.Operands {
		all = append(all, conjuncts(operand)...)
	}
	return all
}
