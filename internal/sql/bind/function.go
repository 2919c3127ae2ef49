package bind

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

var (
	errNoFunction        = sqlerr.Code{Number: 1305, State: "42000"}
	errFunctionArguments = sqlerr.Code{Number: 1318, State: "42000"}
)

// Function is a stored function.
type Function struct {
	*catalog.Routine
	Spec    *sqlparser.ProcedureSpec
	Effects Effects
	Assigns []string   // the user variables that it may set, in lower case
	Reads   []string   // and those that it may read, as VariableNamed gives them
	Past    *plan.Past // nil unless it is from the past
	// Runner returns the Run of an expr.Routine. It is told whether a view has the call, and whose privileges that has, if not its user's.
	// It is nil in a catalog whose plans are never run.
	Runner func(inView bool, invoker plan.Definer) func(*expr.Arguments) (value.Value, error)
}

// Effects is what a function's body may do, with all the routines and views that it uses. What it declares of itself is not asked.
type Effects uint8

// The effects.
const (
	ReadsRows      Effects = 1 << iota
	ReadsSession           // such as a variable
	Varies                 // it has RAND() or the like
	ChangesSession         // it sets a variable or takes a named lock
	Writes                 // or locks rows for update
	Locks                  // it has a locking clause
	NeedsOwner             // it uses a named lock, AS OF or information_schema, which no replica can
)

// IsBuiltIn reports whether a call of a name, without a database, means one of the server's own functions.
func IsBuiltIn(ctx *sql.Context, name string) bool {
	name = strings.ToLower(name)
	_, needsWindow := windowFunctions[name]
	return (&expr.Builder{Ctx: ctx}).IsBuiltIn(name) || needsWindow || expr.IsAggregate(name) ||
		slices.Contains([]string{"date_add", "date_sub", "grouping", "any_value", parse.MemberOf, parse.JSONValue}, name)
}

// Unqualified is Statement.Unqualified, unless that would turn the call of a stored function into that of a built-in one.
func Unqualified(ctx *sql.Context, st *parse.Statement, database string) (_ string, err error) {
	parse.Inspect(st.AST, func(node any) {
		if call, ok := node.(sqlparser.FuncExpr); ok && !call.Qualifier.IsEmpty() && IsBuiltIn(ctx, call.Name.String()) {
			err = sqlerr.Unsupported.New("Stored code cannot call the function %s, which has the name of a built-in one; rename it", call.Name)
		}
	})
	if err != nil {
		return "", err
	}
	return st.Unqualified(database)
}

// IsStoredCall reports whether a call can only be of a stored function.
func IsStoredCall(ctx *sql.Context, call *sqlparser.FuncExpr) bool {
	return !call.Qualifier.IsEmpty() || !IsBuiltIn(ctx, call.Name.String())
}

// HasStoredCall reports whether a tree has such a call. Its views are not looked into.
func HasStoredCall(ctx *sql.Context, ast any) (found bool) {
	parse.Inspect(ast, func(node any) {
		call, ok := node.(sqlparser.FuncExpr)
		found = found || ok && IsStoredCall(ctx, &call)
	})
	return found
}

// storedCall binds the call of a stored function. For any other it returns nil.
func (b *binder) storedCall(s *scope, ast *sqlparser.FuncExpr) expr.Expr {
	switch {
	case !IsStoredCall(b.ctx, ast):
		return nil
	case ast.Distinct || ast.Over != nil:
		fail(sqlerr.Syntax.New("DISTINCT and OVER are not allowed with a stored function"))
	case s.storedWithTable:
		fail(errNoFunction.New("FUNCTION %.64s is not built in, so a default, a generated column, a check or an index cannot call it", ast.Name.String()))
	case s.database == "" && ast.Qualifier.IsEmpty():
		fail(errNoFunction.New("FUNCTION %.64s is not built in, and no database is selected", ast.Name.String()))
	}
	name := b.qualify(s, sqlparser.TableName{DbQualifier: ast.Qualifier, Name: sqlparser.NewTableIdent(ast.Name.String())})
	f := must(b.catalog.Function(b.ctx, name))
	if f == nil {
		fail(errNoFunction.New("FUNCTION %s.%.64s does not exist", name.Database, name.Table))
	}
	parameters, result := parse.Signature(f.Spec)
	if len(parameters) != len(ast.Exprs) {
		fail(errFunctionArguments.New("Incorrect number of arguments for FUNCTION %s.%s; expected %d, got %d", name.Database, f.Name, len(parameters), len(ast.Exprs)))
	}
	b.needIn(s.namespace, plan.Privilege{Type: sql.PrivilegeType_Execute, Database: name.Database, Table: f.Name, OfFunction: true, Past: f.Past})
	for _, variable := range f.Assigns {
		b.build.MayAssign(variable)
	}
	for _, variable := range slices.Concat(f.Assigns, f.Reads) {
		b.noteUse(s, "@"+variable)
	}
	routine := expr.Routine{
		Name: "`" + name.Database + "`.`" + f.Name + "`", Varies: b.varies(s, f),
		Type: must(DeclaredType(*result, f.OfVariables(catalog.DefaultCollation))),
	}
	if f.Past != nil { // so that it is not the Same as a call in the present
		routine.Name += "@" + f.Past.At.String()
	}
	routine.Padding, _ = DeclaredNumber(*result, routine.Type)
	if f.Runner != nil {
		routine.Run = f.Runner(len(s.views) > 0, s.definer)
	}
	for i, arg := range argumentsOf(ast.Exprs) {
		if b.contexts.isOpen(arg) {
			b.contexts.expect(arg, must(DeclaredType(parameters[i].Type, f.OfVariables(catalog.DefaultCollation))), expr.AsSent)
		}
	}
	return routine.Call(b.arguments(s, ast.Exprs))
}

// varies reports whether a call must be made just where, and as often as, the statement has it. Otherwise the optimiser may
// copy it, drop it, make it once for all rows, or look its value up in an index. That is sound if the function has no effect,
// and the statement changes nothing that it reads. Failing the latter, DETERMINISTIC is believed in a WHERE, as in MySQL.
func (b *binder) varies(s *scope, f *Function) bool {
	b.changes = b.changes || f.Effects&(ChangesSession|Writes) != 0
	switch {
	case f.Effects&(Varies|ChangesSession|Writes) != 0:
		return true
	case f.Effects == 0, s.block.clause == inWhere && parse.CharacteristicsOf(f.Spec.Characteristics).Deterministic:
		return false
	}
	b.countsOnNoChange = b.countsOnNoChange || !b.changes
	return b.changes
}
