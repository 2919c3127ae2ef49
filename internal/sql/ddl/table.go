package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/system"
)

func (r *runner) createTable(ast *parse.CreateTable) (result types.OkResult) {
	if ast.Temporary {
		return r.createTemporary(ast)
	}
	n := r.qualify(ast.Table, sql.PrivilegeType_Create)
	if ast.Query != nil {
		r.qualify(n, sql.PrivilegeType_Insert)
	}
	d := r.open(n)
	ofOriginal, selected := r.modelOf(ast)
	checkName(errTableName, parse.TableObject, n.Name)
	if r.isTaken(d, n.Name) {
		r.failUnless(ast.IfNotExists, errTableExists.New("Table '%s' already exists", n.Name))
		return result
	}
	r.checkGrants(d, n.Name)
	r.defineTable(d, ast, ofOriginal, selected)
	if ast.Query != nil || ast.Like != nil && ofOriginal != d {
		r.announceTable(n.Name)
	}
	if ast.Query == nil {
		return result
	} else if r.temporary(n) != nil { // which would get the rows
		refuse("CREATE TABLE ... SELECT cannot make a table that a temporary one would hide; drop or rename that first")
	}
	return must(r.host.Insert(r.ctx, insertionOf(ast, n, selected)))
}

// modelOf authorizes LIKE or SELECT. It returns the database of the first's table, or the columns of the second.
func (r *runner) modelOf(ast *parse.CreateTable) (ofOriginal *storage.Database, selected []plan.Result) {
	switch {
	case ast.Query != nil:
		query := must(r.host.Bind(r.ctx, ast.Query, bind.Options{Database: r.ctx.GetCurrentDatabase()}, nil))
		check(r.host.Authorize(r.ctx, catalog.Account{}, query.Privileges...))
		selected = query.Results
	case ast.Like == nil:
	case r.temporary(*ast.Like) != nil:
		ofOriginal = r.temporary(*ast.Like).Database()
	default:
		ofOriginal = must(r.host.Look(r.ctx, r.qualify(*ast.Like).Database))
		r.authorizeMention(ofOriginal, ast.Like.Name, sql.PrivilegeType_Select)
	}
	return ofOriginal, selected
}

func (r *runner) defineTable(d *storage.Database, ast *parse.CreateTable, ofOriginal *storage.Database, selected []plan.Result) {
	to := &catalog.Table{Collation: d.GetCollation(r.ctx).Name(), Indexes: []catalog.Index{{Name: catalog.PrimaryName, Unique: true}}}
	if ast.Like != nil {
		to = emptyCopy(r.mentioned(ofOriginal, ast.Like.Name), ast.Table.Name)
	}
	to.Name = ast.Table.Name
	e := r.newEdit(d, &catalog.Table{}, to)
	e.selected = selected
	e.apply(ast.Clauses)
	check(d.CreateTable(r.ctx, e.To, e.NextAutoValue))
}

// emptyCopy is LIKE, which leaves out the foreign keys and numbers the checks anew.
func emptyCopy(original *storage.Table, named string) *catalog.Table {
	t := original.Description()
	t.Name, t.ForeignKeys, t.Counter = named, nil, catalog.Counter{}
	for i := range t.Columns {
		t.Columns[i].Fill = nil
	}
	for i := range t.Indexes {
		t.Indexes[i].ID = 0
	}
	for i := range t.Checks {
		t.Checks[i].Name = numbered(named+storage.CheckInfix, i+1)
	}
	return t
}

func insertionOf(ast *parse.CreateTable, into name, selected []plan.Result) *sqlparser.Insert {
	insert := &sqlparser.Insert{Action: sqlparser.InsertStr, Rows: ast.Query.(sqlparser.InsertRows)}
	insert.Table = sqlparser.TableName{DbQualifier: sqlparser.NewTableIdent(into.Database), Name: sqlparser.NewTableIdent(into.Name)}
	for _, c := range selected {
		insert.Columns = append(insert.Columns, sqlparser.NewColIdent(c.Name))
	}
	if ast.Ignore {
		insert.Ignore = sqlparser.IgnoreStr
	} else if ast.Replace {
		insert.Action = sqlparser.ReplaceStr
	}
	return insert
}

// summary is the text of the reply to ALTER TABLE.
type summary struct{ copied, warnings int }

func (s summary) String() string {
	return fmt.Sprintf("Records: %d  Duplicates: 0  Warnings: %d", s.copied, s.warnings)
}

func (r *runner) alterTable(ast *parse.AlterTable) (result types.OkResult) {
	if t := r.temporary(ast.Table); t != nil {
		return r.alterTemporary(t, ast)
	}
	needed := sql.PrivilegeType_Alter
	if ast.OnlyIndex {
		needed = sql.PrivilegeType_Index
	}
	n := r.qualify(ast.Table, needed)
	renamed := n
	for _, clause := range only[*parse.RenameTableClause](ast.Clauses) {
		_, renamed = r.mayRename(n, clause.To)
	}
	d := r.open(n)
	t := r.table(d, n.Name)
	if renamed != n {
		r.checkNewName(d, n.Name, renamed.Name) // before any long work
	}
	if options := only[*parse.OptionClause](ast.Clauses); len(ast.Clauses) == 1 && len(options) == 1 && options[0].Name == "validation" {
		r.feedText = "ALTER TABLE " + quoteName(n.Name) // MySQL refuses WITH VALIDATION by itself, and it changes no row
	}
	storeViews := r.keepViews(d, n.Name)
	result = r.alter(t, ast.Clauses)
	storeViews()
	if renamed != n {
		r.rename(d, n.Name, renamed.Name)
	}
	return result
}

func (r *runner) alter(t *storage.Table, clauses []parse.Clause) (result types.OkResult) {
	e := r.newEdit(t.Database(), t.Description(), t.Description())
	e.apply(clauses)
	e.Changed = e.changedValues()
	e.Copied = func(rows int, converted bool) {
		result.Info = summary{rows, expr.WarningsGiven(r.ctx.Session)}
		if converted { // as in MySQL, what is rebuilt in place affects no rows
			result.RowsAffected = uint64(rows)
		}
	}
	check(t.Alter(r.ctx, e.Alteration))
	return result
}

// importStep counts, as rows affected, the chunks that START finds or the rows that FINISH adds.
func (r *runner) importStep(ast *parse.Import) types.OkResult {
	n := r.qualify(ast.Table, sql.PrivilegeType_Alter, sql.PrivilegeType_Insert)
	t := r.table(r.open(n), n.Name)
	var count int64
	switch ast.Verb {
	case "start":
		chunks, filled, err := t.StartImport(r.ctx, ast.Name)
		check(err)
		return types.OkResult{RowsAffected: uint64(chunks), InsertID: uint64(filled)}
	case "finish":
		count = must(t.FinishImport(r.ctx, ast.Name, int64(ast.Chunks)))
	default:
		check(t.CancelImport(r.ctx, ast.Name))
	}
	return types.OkResult{RowsAffected: uint64(count)}
}

func (r *runner) renameTables(ast *parse.RenameTables) {
	from, to := slices.Clone(ast.From), slices.Clone(ast.To)
	for i := range from {
		from[i], to[i] = r.mayRename(from[i], to[i])
		sameDatabase(from[0], from[i])
	}
	d := r.open(from[0])
	r.keepViews(d, "")()
	for i := range from {
		if from[i].Name == to[i].Name && r.isTaken(d, to[i].Name) {
			fail(errTableExists.New("Table '%s' already exists", to[i].Name))
		}
		r.rename(d, from[i].Name, to[i].Name)
	}
}

func (r *runner) mayRename(from, to name) (_, _ name) {
	from, to = r.qualify(from, sql.PrivilegeType_Alter, sql.PrivilegeType_Drop), r.qualify(to, sql.PrivilegeType_Create, sql.PrivilegeType_Insert)
	sameDatabase(from, to)
	return from, to
}

func sameDatabase(a, b name) {
	check(system.CheckSpelling(b.Database, a.Database))
	if !system.SameName(a.Database, b.Database) {
		fail(sqlerr.TwoDatabases.New("Tables cannot be renamed from one database to another, or changed in two at once"))
	}
}

func (r *runner) checkNewName(d *storage.Database, from, to string) {
	checkName(errTableName, parse.TableObject, to)
	check(d.UseForRename(r.ctx, from, to))
	if catalog.SameName(from, to) { // it only gets another spelling
		return
	} else if r.isTaken(d, to) {
		fail(errTableExists.New("Table '%s' already exists", to))
	}
	r.checkGrants(d, to)
	r.vacate(d, from)
}

func (r *runner) rename(d *storage.Database, from, to string) {
	check(r.ctx.Err()) // one statement can rename thousands of times
	if view := r.entry(d, from).View; view != nil {
		r.checkNewName(d, from, to)
		r.renameView(d, *view, to)
		return
	}
	t := r.table(d, from)
	r.checkNewName(d, from, to)
	if !catalog.SameName(from, to) { // foreign keys may be waiting for a table of that name
		adopted := t.Description()
		adopted.Name = to
		r.newEdit(d, &catalog.Table{}, adopted).checkChildren()
	}
	check(t.Rename(r.ctx, to))
}

func (r *runner) drop(ast *parse.Drop) (result types.OkResult) {
	switch ast.Object {
	case parse.DatabaseObject:
		return r.dropDatabase(ast.Names[0], ast.IfExists)
	case parse.TriggerObject:
		r.dropTrigger(ast.Names[0], ast.IfExists)
	case parse.ProcedureObject, parse.FunctionObject:
		r.dropRoutine(ast.Object, ast.Names[0], ast.IfExists)
	default:
		r.dropTables(ast)
	}
	return result
}

// dropTables drops all the tables or views of a list, or none.
func (r *runner) dropTables(ast *parse.Drop) {
	var names []name
	var missing []string
	listed := map[string]bool{} // by lower-case name, as all must be in one database
	kept := r.host.Temporary()
	for _, n := range ast.Names {
		n = r.qualify(n)
		if t := r.temporary(n); t != nil && ast.Object == parse.TableObject {
			kept = kept.Without(t)
			continue
		} else if ast.Temporary {
			missing = append(missing, n.Database+"."+n.Name)
			continue
		}
		r.qualify(n, sql.PrivilegeType_Drop)
		if listed[strings.ToLower(n.Name)] && system.SameName(n.Database, names[0].Database) {
			fail(errNamedTwice.New("Not unique table/alias: '%s'", n.Name))
		}
		names, listed[strings.ToLower(n.Name)] = append(names, n), true
	}
	for _, n := range names {
		sameDatabase(names[0], n)
		if !r.dropTable(ast.Object, n, listed) {
			missing = append(missing, n.Database+"."+n.Name)
		}
	}
	if !ast.IfExists && missing != nil {
		missing = []string{strings.Join(missing, ",")}
	}
	for _, table := range missing {
		r.failUnless(ast.IfExists, errUnknownTable.New("Unknown table '%s'", table))
	}
	if kept != r.host.Temporary() {
		r.dropTemporary(kept, names)
	}
}

// dropTable reports whether there was anything to drop.
func (r *runner) dropTable(object parse.Object, n name, alongWith map[string]bool) bool {
	d, err := r.tryOpen(n)
	if sql.ErrDatabaseNotFound.Is(err) {
		return false
	}
	check(err)
	e := r.entry(d, n.Name)
	if e.Name() != "" {
		r.keepViews(d, "")()
	}
	switch {
	case object == parse.ViewObject && e.Table != nil:
		fail(errWrongObject.New("'%s.%s' is not VIEW", n.Database, n.Name))
	case object == parse.ViewObject && e.View != nil:
		check(d.SetView(r.ctx, n.Name, nil))
	case e.Table != nil:
		for _, key := range e.Children {
			if r.checksForeignKeys() && !alongWith[strings.ToLower(key.Table)] {
				fail(errTableHasChildren.New("Cannot drop table '%s' referenced by a foreign key constraint '%s' on table '%s'.", n.Name, key.Name, key.Table))
			}
		}
		check(r.table(d, n.Name).Drop(r.ctx))
	default:
		return false
	}
	r.vacate(d, n.Name)
	return true
}

func nameOf(table sqlparser.TableName) name {
	return name{Database: cmp.Or(table.DbQualifier.String(), table.SchemaQualifier.String()), Name: table.Name.String()}
}
