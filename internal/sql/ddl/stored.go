package ddl

import (
	"maps"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/system"
)

// storedCode is a view, a trigger or a procedure that is being made. Each is stored as the text of
// its statement, with the sql_mode to parse that in.
type storedCode struct {
	*runner
	db            *storage.Database
	edits         parse.Edits // of the statement's text
	definer       catalog.Account
	awaitsDefiner bool // which does not exist yet
	ifNotExists   bool
}

func (r *runner) createStoredCode(ast *sqlparser.DDL) {
	switch {
	case ast.ViewSpec != nil:
		r.createView(ast)
	case ast.TriggerSpec != nil:
		r.createTrigger(ast)
	case ast.ProcedureSpec != nil:
		r.createRoutine(ast.ProcedureSpec)
	default:
		refuse("This statement is not supported: %.80s", r.st.Text)
	}
}

// newStoredCode settles the definer. Nobody else may stand in for one that is named, since that would lend the code more
// privileges than its author had. But most dumps name root, or their own loader, at a host that means nothing here.
func (r *runner) newStoredCode(n name) *storedCode {
	header := r.st.Header()
	named := catalog.Account{User: header.User, Host: header.Host}
	own, exists := r.host.Account(named)
	c := &storedCode{runner: r, db: r.open(n), edits: r.st.Normalize(), definer: own, ifNotExists: header.IfNotExists.End > 0}
	switch {
	case header.User == "" || named == own:
	case exists && c.makerIsSuper():
		c.definer = named
	case named.User == own.User || named.User == account.Root:
		c.edits[header.Definer] = ""
		c.ctx.Warn(errNoDefiner.Number, "The definer is '%s'@'%s', in place of '%s'@'%s'", own.User, own.Host, named.User, named.Host)
	case c.makerIsSuper():
		c.definer, c.awaitsDefiner = named, true
		c.ctx.Warn(errNoDefiner.Number, "The user specified as a definer ('%s'@'%s') does not exist", named.User, named.Host)
	default:
		fail(sqlerr.NeedsPrivilege.New("Access denied; you need the SUPER privilege to name another account as DEFINER. Leave the clause out to be the definer yourself"))
	}
	r.nameDefiner(c.definer)
	return c
}

func (c *storedCode) makerIsSuper() bool {
	return c.host.Authorize(c.ctx, catalog.Account{}, plan.Privilege{Type: sql.PrivilegeType_Super}) == nil
}

// authorize checks the privileges of a view or a trigger, which both its maker and its definer must hold.
// A dump, which turns foreign_key_checks off, may be loaded before its definers are granted anything, or under another
// name. They stay the definers, and are checked at each use. In their place the maker would lend the code its own privileges.
func (c *storedCode) authorize(needed []plan.Privilege) {
	c.authorizeMaker(needed)
	if c.awaitsDefiner {
		return
	}
	if err := c.host.Authorize(c.ctx, c.definer, needed...); err != nil && c.checksForeignKeys() {
		fail(err)
	} else if err != nil {
		c.ctx.Warn(errNoDefiner.Number, "This may not work until its definer, or that of a view which it reads, has been granted the privileges: %s", sqlerr.Translate(err).Message)
	}
}

// authorizeMaker lets a dump build on the views that it has made for such definers.
func (c *storedCode) authorizeMaker(needed []plan.Privilege) {
	if !c.checksForeignKeys() && c.makerIsSuper() {
		needed = slices.DeleteFunc(slices.Clone(needed), func(p plan.Privilege) bool { return p.Definer != plan.Definer{} })
	}
	check(c.host.Authorize(c.ctx, catalog.Account{}, needed...))
}

// routine returns what is to be stored, and its tree.
func (c *storedCode) routine(named string) (catalog.Routine, *sqlparser.DDL) {
	c.checkSyntax()
	mode := sql.LoadSqlMode(c.ctx)
	edited := must(parse.ParseOne(c.edits.Apply(checkText(c.st.Text)), mode.ParserOptions()))
	final := must(parse.ParseOne(must(bind.Unqualified(c.ctx, edited, c.db.Name())), mode.ParserOptions()))
	if c.st.Params > 0 {
		fail(errViewVariable.New("A view, a trigger or a procedure cannot contain a placeholder"))
	}
	if slices.ContainsFunc(final.Tokens, func(t parse.Token) bool { return t.Kind != parse.String && strings.ContainsRune(t.Text, 0) }) {
		fail(errInvalidText.New("A name in a view, a trigger or a procedure cannot contain a zero byte")) // at which a dump would cut it off
	}
	now := c.ctx.QueryTime().UTC()
	stored := catalog.Routine{Name: named, Create: final.Text, SQLMode: mode.String(), Created: now, Modified: now, Definer: c.definer}
	stored.Collations = catalog.Collations{Connection: c.ctx.GetCollation().Name(), Database: c.db.GetCollation(c.ctx).Name()}
	stored.MadeIn = c.host.MadeIn(c.ctx, c.db.Name(), c.definer)
	return stored, final.AST.(*sqlparser.DDL)
}

// checkedRoutine is routine for a view or a trigger. It checks the privileges of the very text that
// is to be stored, so that no edit of the statement can change what they are needed for.
func (c *storedCode) checkedRoutine(named string, needs func(*sqlparser.DDL) []plan.Privilege) (catalog.Routine, *sqlparser.DDL) {
	stored, final := c.routine(named)
	c.authorize(needs(final))
	return stored, final
}

// confine refuses a body that names another database.
func (c *storedCode) confine(body sqlparser.Statement) {
	for _, database := range parse.Databases(body) {
		if !system.SameName(database, c.db.Name()) && !system.SameName(database, sql.InformationSchemaDatabaseName) {
			fail(errOtherDatabase.New("A view, trigger or procedure of '%s' cannot use database '%s'; name its own tables without a database", c.db.Name(), database))
		}
	}
}

func (c *storedCode) options() bind.Options {
	return bind.Options{Database: c.db.Name(), Confined: true}
}

func (r *runner) createView(ast *sqlparser.DDL) {
	spec := ast.ViewSpec
	n := r.qualify(name{Database: nameOf(spec.ViewName).Database, Name: storage.TypedName(r.st)}, sql.PrivilegeType_CreateView)
	if ast.OrReplace {
		r.qualify(n, sql.PrivilegeType_Drop)
	}
	c := r.newStoredCode(n)
	checkName(errTableName, parse.TableObject, n.Name)
	for _, table := range parse.TablesRead(spec.ViewExpr) {
		if r.temporary(name{Database: n.Database, Name: table}) != nil {
			fail(code(1352, "HY000").New("View's SELECT refers to a temporary table '%s'", table))
		}
	}
	c.bindView(spec)
	switch e := r.entry(c.db, n.Name); {
	case ast.OrReplace && e.Table != nil:
		fail(errWrongObject.New("'%s.%s' is not VIEW", n.Database, n.Name))
	case r.st.Tokens[0].Is("alter") && e.View == nil:
		fail(errNoTable.New("Table '%s.%s' doesn't exist", n.Database, n.Name))
	case !ast.OrReplace && (e.Table != nil || e.View != nil):
		r.failUnless(c.ifNotExists, errTableExists.New("Table '%s' already exists", n.Name))
		return
	case e.View == nil:
		r.checkGrants(c.db, n.Name)
	default:
		r.keepViews(c.db, n.Name)()
	}
	stored, final := c.checkedRoutine(n.Name, func(final *sqlparser.DDL) []plan.Privilege {
		return must(r.host.Bind(r.ctx, final.ViewSpec.ViewExpr, c.options(), nil)).Privileges
	})
	query := stored.Create[final.SubStatementPositionStart:final.SubStatementPositionEnd]
	check(c.db.SetView(r.ctx, n.Name, &catalog.View{Name: n.Name, Select: query, Create: stored.Create, SQLMode: stored.SQLMode, Definer: c.definer, MadeIn: stored.MadeIn, Collations: stored.Collations, Explicit: true}))

	// Reading it shows whether its columns have names of their own, and whether it now contains itself.
	reading := must(parse.ParseOne("SELECT * FROM "+quoteName(n.Name), sqlparser.ParserOptions{}))
	must(r.host.Bind(r.ctx, reading.AST, c.options(), nil))
}

// bindView checks the query as it was sent, and makes its text explicit.
func (c *storedCode) bindView(spec *sqlparser.ViewSpec) {
	parse.Inspect(spec.ViewExpr, func(node any) {
		column, isColumn := node.(sqlparser.ColName)
		if _, assigns := node.(parse.Assign); assigns || isColumn && isVariable(column) {
			fail(errViewVariable.New("View's SELECT contains a variable or parameter"))
		}
	})
	c.authorizeMaker(must(c.host.Bind(c.ctx, spec.ViewExpr, c.options(), nil)).Privileges)
	maps.Copy(c.edits, explicit(c.st, must(bind.MeaningsOf(c.ctx, c.host.Catalog(false), bind.ViewOf(spec, catalog.Collations{}), false, c.options()))))
	c.dropModes()
}

// dropModes makes a view's text mean the same under every sql_mode, since a dump does not record a view's.
func (c *storedCode) dropModes() {
	pipesAsConcat := sql.LoadSqlMode(c.ctx).ParserOptions().PipesAsConcat
	editEnds, editedUpTo := map[int]int{}, 0 // what is replaced already must be left alone
	for edited := range c.edits {
		editEnds[edited.Start] = max(editEnds[edited.Start], edited.End)
	}
	for _, t := range c.st.Tokens {
		at := parse.Extent{Start: t.Start, End: t.End()}
		editedUpTo = max(editedUpTo, editEnds[at.Start])
		switch {
		case t.Is("||") && pipesAsConcat:
			fail(sqlerr.Unsupported.New("|| as concatenation is not supported in a view, which a dump would reload with OR in its place; write CONCAT()"))
		case t.Kind == parse.Name && t.Text[0] == '"' && at.Start >= editedUpTo:
			c.edits[at] = quoteName(t.Value())
		}
	}
}

// renameView puts the new name in the view's text too, which is what a dump has.
func (r *runner) renameView(d *storage.Database, view catalog.View, to string) {
	options := sql.NewSqlModeFromString(view.SQLMode).ParserOptions()
	st := must(parse.ParseOne(view.Create, options))
	check(d.SetView(r.ctx, view.Name, nil))
	view.Name, view.Create = to, parse.Edits{st.Header().Name: quoteName(to)}.Apply(st.Text)
	must(parse.ParseOne(view.Create, options))
	check(d.SetView(r.ctx, to, &view))
}
