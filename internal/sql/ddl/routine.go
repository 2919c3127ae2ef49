package ddl

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/procedure"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
)

// createRoutine makes a procedure or a function.
func (r *runner) createRoutine(spec *sqlparser.ProcedureSpec) {
	database := r.qualify(name{Database: spec.ProcName.Qualifier.String()}, sql.PrivilegeType_CreateRoutine)
	c, of, named := r.newStoredCode(database), parse.ObjectOf(spec), spec.ProcName.Name.String()
	checkName(errRoutineName, of, named)
	if must(c.db.Routine(r.ctx, of, named)) != nil {
		r.failUnless(c.ifNotExists, errProcedureExists.New("%s %s already exists", strings.ToUpper(string(of)), named))
		return
	}
	var checker procedure.Visitor = procedureChecker{}
	if of == parse.FunctionObject {
		checker = functionChecker{}
		if _, result := parse.Signature(spec); result.Zerofill {
			refuse("A function cannot return a ZEROFILL type; return a string, and pad it with LPAD()")
		}
		if bind.IsBuiltIn(r.ctx, named) {
			r.checkHidden(named)
		}
	}
	check(procedure.WalkProcedure(r.ctx, spec, c.db.GetCollation(r.ctx), checker))
	if parse.CharacteristicsOf(spec.Characteristics).Security == "" { // stored text that says nothing means INVOKER, as it did in release 0.2.0
		at := r.st.Header().Characteristics.Start
		c.edits[parse.Extent{Start: at, End: at}] += " SQL SECURITY DEFINER "
	}
	stored, _ := c.routine(named)
	check(c.db.SetRoutine(r.ctx, of, named, &stored))
}

// beyondMySQL has the built-in functions that MySQL 8.4 lacks.
var beyondMySQL = strings.Fields(`distance from_vector is_binary last_commit_time st_equal st_perimeter string_to_vector to_vector
	vec_distance vec_distance_cosine vec_distance_euclidean vec_distance_l2_squared vec_fromtext vec_totext vector_to_string`)

// checkHidden is for a function that a built-in one would hide. That is refused unless MySQL would hide it too. An import may come from a server that does not.
func (r *runner) checkHidden(named string) {
	if storage.IsImport(r.ctx) || slices.Contains(beyondMySQL, strings.ToLower(named)) {
		refuse("The function %s has the name of a built-in one, which would be called in its place; rename it", named)
	}
	r.failUnless(true, code(1585, "HY000").New("This function '%s' has the same name as a native function", named))
}

// checkSyntax refuses what could not be read back as it is meant.
func (c *storedCode) checkSyntax() {
	parse.Inspect(c.st.AST, func(node any) {
		switch node := node.(type) {
		case sqlparser.Return, parse.Do, parse.GetDiagnostics, parse.AlterRoutine:
			check(c.db.RequireNewSyntax("A stored function, or a routine with DO, GET DIAGNOSTICS or ALTER PROCEDURE,"))
		case parse.Drop:
			if node.Object == parse.FunctionObject {
				check(c.db.RequireNewSyntax("A routine with DROP FUNCTION"))
			}
		case sqlparser.Update:
			c.checkReturning(node.Returning)
		case sqlparser.Delete:
			c.checkReturning(node.Returning)
		case sqlparser.FuncExpr:
			checkCall(c.db, node)
		}
	})
}

func (c *storedCode) checkReturning(list sqlparser.SelectExprs) {
	if len(list) > 0 {
		check(c.db.RequireNewSyntax("A routine with RETURNING in an UPDATE or a DELETE"))
	}
}

// checkCall comes before any call is stored.
func checkCall(d *storage.Database, call sqlparser.FuncExpr) {
	if call.Name.EqualString(parse.MemberOf) {
		check(d.RequireNewSyntax("MEMBER OF in a view, a routine or a table's definition"))
	} else if call.Name.EqualString(parse.JSONValue) {
		check(d.RequireVersion(version.Release050, "JSON_VALUE with RETURNING, ON EMPTY or ON ERROR in a view, a routine or a table's definition"))
	}
}

// procedureChecker binds nothing, since each statement of a procedure is checked when it runs.
type procedureChecker struct{}

func (procedureChecker) Assignment(*sqlparser.SetVarExpr) error { return nil }

func (procedureChecker) Statement(ast sqlparser.Statement, _ procedure.Variables) error {
	switch ast := ast.(type) {
	case *sqlparser.Use, *sqlparser.LockTables, *sqlparser.UnlockTables, *sqlparser.Load:
		return ErrNotInProcedure
	case *parse.Nested:
		drop, _ := ast.Inner.AST.(*parse.Drop)
		if _, defines := ast.Inner.AST.(*parse.DefineDatabase); defines || drop != nil && drop.Object == parse.DatabaseObject {
			return ErrDatabaseInRoutine
		}
	}
	return nil
}

// functionChecker adds what cannot be done in the middle of another statement.
type functionChecker struct{}

func (functionChecker) Assignment(to *sqlparser.SetVarExpr) error {
	if to.Scope != sqlparser.SetScope_User && to.Name.Name.EqualString(sql.AutoCommitSessionVar) {
		return ErrEnclosedAutocommit
	}
	return nil
}

func (functionChecker) Statement(ast sqlparser.Statement, in procedure.Variables) error {
	if err := (procedureChecker{}).Statement(ast, in); err != nil {
		return err
	}
	st := parse.FromAST(ast)
	switch st.AST.(type) {
	case *sqlparser.Prepare, *sqlparser.Execute, *sqlparser.Deallocate:
		return ErrEnclosedDynamicSQL
	case *parse.End:
		return ErrEnclosedCommit
	}
	if procedure.MayReturnRows(st.AST) {
		return procedure.ErrResultInFunction
	} else if st.Is(parse.MayCommit) && !st.Is(parse.Calls) {
		return ErrEnclosedCommit
	}
	return nil
}

// These are for a function or a trigger, and for the procedures that one calls.
var (
	ErrEnclosedCommit     = errCommitInTrigger.New("Explicit or implicit commit is not allowed in stored function or trigger.")
	ErrEnclosedAutocommit = code(1445, "HY000").New("Not allowed to set autocommit from a stored function or trigger")
	ErrEnclosedDynamicSQL = code(1336, "0A000").New("Dynamic SQL is not allowed in stored function or trigger")
)

// ErrNotInProcedure is for what acts on the caller's connection. LOAD DATA would ask the caller for one of its files.
var ErrNotInProcedure = errNotInRoutine.New("USE, LOCK, UNLOCK and LOAD DATA are not allowed in stored procedures")

// ErrDatabaseInRoutine keeps a tenant's procedure from making or dropping databases with the privileges of its caller.
var ErrDatabaseInRoutine = sqlerr.Unsupported.New("A procedure cannot create, alter or drop a database")

// routineToChange returns the routine that an ALTER or a DROP names. That is nil only if it may be missing.
func (r *runner) routineToChange(of parse.Object, n name, ifExists bool) (*storage.Database, *catalog.Routine) {
	n = r.qualify(n)
	check(r.host.Authorize(r.ctx, catalog.Account{}, plan.Privilege{Type: sql.PrivilegeType_AlterRoutine, Database: n.Database, Table: n.Name, OfFunction: of == parse.FunctionObject}))
	d := r.open(n)
	stored := must(d.Routine(r.ctx, of, n.Name))
	if stored == nil {
		r.failUnless(ifExists, errNoProcedure.New("%s %s.%s does not exist", strings.ToUpper(string(of)), n.Database, n.Name))
	}
	return d, stored
}

func (r *runner) dropRoutine(of parse.Object, n name, ifExists bool) {
	if d, stored := r.routineToChange(of, n, ifExists); stored != nil {
		check(d.SetRoutine(r.ctx, of, n.Name, nil))
		// No transaction spans both. The grants go before the commit, so that a crash cannot leave them to a later routine of this name.
		check(r.host.RevokeRoutine(r.ctx, d.Name(), of, n.Name))
	}
}

// alterRoutine writes the characteristics anew in the stored text.
func (r *runner) alterRoutine(ast *parse.AlterRoutine) {
	d, stored := r.routineToChange(ast.Object, ast.Name, false)
	options := sql.NewSqlModeFromString(stored.SQLMode).ParserOptions()
	st, err := parse.ParseOne(stored.Create, options)
	if err != nil {
		fail(storage.UnparsableRoutine(ast.Object, stored.Name, err))
	}
	said := st.AST.(*sqlparser.DDL).ProcedureSpec.Characteristics
	was, now := parse.CharacteristicsOf(said), parse.CharacteristicsOf(slices.Concat(said, ast.Characteristics))
	if own, _ := r.host.Account(stored.Definer); now.AsDefiner() && !was.AsDefiner() && own != stored.Definer { // it would gain the definer's privileges
		check(r.host.Authorize(r.ctx, catalog.Account{}, plan.Privilege{Type: sql.PrivilegeType_Super}))
	}
	r.feedText += assuranceFor(ast.Object, now)
	altered := *stored
	altered.Create = parse.Edits{st.Header().Characteristics: "\n" + checkText(now.Text())}.Apply(st.Text)
	altered.Modified = r.ctx.QueryTime().UTC()
	must(parse.ParseOne(altered.Create, options))
	check(d.SetRoutine(r.ctx, ast.Object, stored.Name, &altered))
}
