package ddl

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/procedure"
	"github.com/varvedb/varve/internal/sql/spelling"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/system"
)

func (r *runner) createTrigger(ast *sqlparser.DDL) {
	spec, table := ast.TriggerSpec, nameOf(ast.Table)
	named, database := spec.TrigName.Name.String(), spec.TrigName.Qualifier.String()
	table.Database = cmp.Or(table.Database, database)
	table = r.qualify(table)
	if !system.SameName(cmp.Or(database, r.ctx.GetCurrentDatabase(), table.Database), table.Database) {
		r.qualify(table, sql.PrivilegeType_Trigger) // a lack of privileges is the first error
		fail(errTriggerElsewhere.New("Trigger in wrong schema"))
	}
	r.authorizeMention(r.open(table), table.Name, sql.PrivilegeType_Trigger)
	if r.temporary(table) != nil {
		fail(code(1361, "HY000").New("Trigger's '%s' is view or temporary table", table.Name))
	}
	c := r.newStoredCode(table)
	checkName(errRoutineName, parse.TriggerObject, named)
	t, all := r.mentioned(c.db, table.Name), must(c.db.Triggers(r.ctx))
	// A dump has the trigger's text as it was typed, so it may spell the table otherwise.
	check(spelling.IfRefusedBefore(r.ctx, spelling.Check(table.Name, t.Schema().Name)))
	if triggerSpelled(all, named) >= 0 {
		r.failUnless(c.ifNotExists, errTriggerExists.New("Trigger '%s' already exists", named))
		return
	}
	r.checkTriggersFit(all)
	check(c.db.UseForWrite(r.ctx, table.Name))
	stored, _ := c.checkedRoutine(named, func(final *sqlparser.DDL) []plan.Privilege { return c.checkTrigger(final.TriggerSpec, t.Schema()) })
	at := len(all)
	if order := spec.Order; order != nil {
		at = triggerNamed(all, order.OtherTriggerName)
		if at >= 0 {
			check(all[at].Unparsable)
		}
		if at < 0 || !catalog.SameName(all[at].Table, table.Name) || all[at].Time != spec.Time || all[at].Event != spec.Event {
			fail(errNoOtherTrigger.New("Referenced trigger '%s' for the given action time and event type does not exist.", order.OtherTriggerName))
		} else if order.PrecedesOrFollows == sqlparser.FollowsStr {
			at++
		}
	}
	check(c.db.SetTriggers(r.ctx, slices.Insert(slices.Clone(all), at, &storage.Trigger{Routine: stored, Table: table.Name})))
}

// checkTriggersFit bounds what one statement may have to keep parsed, with the trigger that is being created.
func (r *runner) checkTriggersFit(existing []*storage.Trigger) {
	bytes := r.st.Bytes()
	for _, t := range existing {
		bytes += t.TreeBytes
	}
	if bytes > r.host.WorkBytes() {
		fail(sqlerr.OutOfMemory.New("Out of memory; this database's triggers would not fit in the node's working memory together. Drop some, or raise --memory"))
	}
}

func triggerNamed(all []*storage.Trigger, named string) int {
	return slices.IndexFunc(all, func(t *storage.Trigger) bool { return catalog.SameName(t.Name, named) })
}

// triggerSpelled is triggerNamed for the trigger that a statement defines, which it must spell as it is stored.
func triggerSpelled(all []*storage.Trigger, named string) int {
	i := triggerNamed(all, named)
	if i >= 0 {
		check(spelling.Check(named, all[i].Name))
	}
	return i
}

// triggerChecker gathers the privileges that a trigger's body needs when it is created. Each statement is checked again when it runs.
type triggerChecker struct {
	*storedCode
	spec   *sqlparser.TriggerSpec
	table  *plan.Schema
	needed []plan.Privilege
}

func (c *storedCode) checkTrigger(spec *sqlparser.TriggerSpec, table *plan.Schema) []plan.Privilege {
	c.confine(spec.Body)
	var schema sql.Schema
	for _, column := range table.Columns {
		schema = append(schema, &sql.Column{Name: column.Name, Type: column.Type})
	}
	checker := &triggerChecker{storedCode: c, spec: spec, table: table}
	checker.need(table.Name, storage.TriggerPrivileges(spec)...)
	check(procedure.WalkTrigger(c.ctx, spec.Body, c.db.GetCollation(c.ctx), schema, checker))
	return checker.needed
}

func (c *triggerChecker) need(table string, privileges ...sql.PrivilegeType) {
	for _, p := range privileges {
		c.needed = append(c.needed, plan.Privilege{Type: p, Database: c.db.Name(), Table: table})
	}
}

// Statement implements procedure.Visitor.
func (c *triggerChecker) Statement(ast sqlparser.Statement, in procedure.Variables) error {
	switch ast := ast.(type) {
	case *sqlparser.Call:
		c.need(ast.ProcName.Name.String(), sql.PrivilegeType_Execute)
		for _, argument := range ast.Params {
			c.bind(&sqlparser.Select{SelectExprs: sqlparser.SelectExprs{&sqlparser.AliasedExpr{Expr: argument}}}, in)
		}
	case sqlparser.SelectStatement:
		if ast.GetInto() == nil {
			return errResultInTrigger.New("Not allowed to return a result set from a trigger")
		}
		c.bind(ast, in)
	case *parse.Do:
		c.bind(ast.Query, in)
	case *sqlparser.Insert:
		c.bind(ast, in, sql.PrivilegeType_Insert, sql.PrivilegeType_Update, sql.PrivilegeType_Delete)
	case *sqlparser.Update:
		c.bind(ast, in, sql.PrivilegeType_Update)
	case *sqlparser.Delete:
		c.bind(ast, in, sql.PrivilegeType_Delete)
	case *parse.Nested, *sqlparser.DDL, *sqlparser.Begin, *sqlparser.Commit, *sqlparser.Rollback:
		return ErrEnclosedCommit
	default:
		return sqlerr.Unsupported.New("This statement is not supported in a trigger: %.80s", sqlparser.String(ast))
	}
	return nil
}

// bind learns a statement's privileges. As in MySQL, its tables and functions need not exist yet: a dump has each trigger
// right after its own table. The maker must then hold, on the whole database, all that such a statement could need.
func (c *triggerChecker) bind(ast sqlparser.Statement, in procedure.Variables, atMost ...sql.PrivilegeType) {
	rows := &rowChecker{triggerChecker: c, in: in}
	bound, err := c.host.Bind(c.ctx, ast, c.options(), rows)
	switch {
	case err == nil:
		c.needed = append(c.needed, bound.Privileges...)
	case rows.wrong != nil:
		fail(rows.wrong)
	case errNoTable.Is(err) || errUnknownColumn.Is(err) || errNoProcedure.Is(err), !sqlerr.EndsTransaction(err) && c.usesStandIn(ast):
		if bind.HasStoredCall(c.ctx, ast) {
			c.need("", sql.PrivilegeType_Execute)
		}
		c.need("", append(atMost, sql.PrivilegeType_Select)...)
	default:
		fail(err)
	}
}

// usesStandIn reports whether a dump's statement uses a view that is not itself yet. Until the dump's
// end each view selects constants from no table, so it cannot be written, and its columns have the wrong types.
func (c *triggerChecker) usesStandIn(ast sqlparser.Statement) (found bool) {
	if c.checksForeignKeys() {
		return false
	}
	parse.Inspect(ast, func(node any) {
		table, _ := node.(sqlparser.TableName)
		if table.IsEmpty() {
			return
		}
		if view := must(c.db.Entry(c.ctx, table.Name.String())).View; view != nil {
			query := must(parse.ParseOne(view.Select, sql.NewSqlModeFromString(view.SQLMode).ParserOptions()))
			plain, ok := query.AST.(*sqlparser.Select)
			found = found || ok && len(plain.From) == 0
		}
	})
	return found
}

// rowChecker checks the columns of OLD and NEW that a statement reads.
type rowChecker struct {
	*triggerChecker
	in    procedure.Variables
	wrong error // why one was not found
}

// Find implements procedure.Variables.
func (c *rowChecker) Find(qualifier, named string) *procedure.Variable {
	if isRow(qualifier) {
		if err := c.checkColumn(qualifier, named); err != nil {
			c.wrong = err
			return nil
		}
	}
	return c.in.Find(qualifier, named)
}

func isRow(qualifier string) bool {
	return strings.EqualFold(qualifier, "old") || strings.EqualFold(qualifier, "new")
}

func (c *triggerChecker) checkColumn(qualifier, named string) error {
	row, lacking := strings.ToUpper(qualifier), map[string]string{sqlparser.InsertStr: "OLD", sqlparser.DeleteStr: "NEW"}
	if lacking[c.spec.Event] == row {
		return errNoSuchRow.New("There is no %s row in on %s trigger", row, strings.ToUpper(c.spec.Event))
	} else if !slices.ContainsFunc(c.table.Columns, func(column plan.TableColumn) bool { return strings.EqualFold(column.Name, named) }) {
		return errUnknownColumn.New("Unknown column '%s' in '%s'", named, row)
	}
	return nil
}

// Assignment implements procedure.Visitor.
func (c *triggerChecker) Assignment(to *sqlparser.SetVarExpr) error {
	switch qualifier := to.Name.Qualifier.Name.String(); {
	case !isRow(qualifier):
		return nil
	case strings.EqualFold(qualifier, "old"):
		return errRowIsReadOnly.New("Updating of OLD row is not allowed in trigger")
	case c.spec.Time == sqlparser.AfterStr && c.spec.Event != sqlparser.DeleteStr:
		return errRowIsReadOnly.New("Updating of NEW row is not allowed in after trigger")
	}
	return c.checkColumn("new", to.Name.Name.String())
}

func (r *runner) dropTrigger(n name, ifExists bool) {
	n = r.qualify(n)
	d := r.open(n)
	all := must(d.Triggers(r.ctx))
	i := triggerSpelled(all, n.Name)
	if i < 0 {
		r.failUnless(ifExists, errNoTrigger.New("Trigger does not exist"))
		return
	}
	r.authorizeMention(d, all[i].Table, sql.PrivilegeType_Trigger)
	check(d.UseForWrite(r.ctx, all[i].Table))
	check(d.SetTriggers(r.ctx, slices.Delete(slices.Clone(all), i, i+1)))
}
