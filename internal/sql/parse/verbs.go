package parse

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// A connection treats a statement according to its kind. That is worked out here, once for each cached
// statement, so that the client's end of a session never looks at a syntax tree.

// noteVerb adds the traits that say what kind of statement it is.
func (s *Statement) noteVerb() {
	var t Traits
	switch ast := s.AST.(type) {
	case sqlparser.SelectStatement:
		t = Selects
	case *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete:
		t = ChangesRows
	case *Show: // the session's Rows_read is kept by the node that has read the rows
		t = Shows | ShowsClientsNode.when(ast.Subject == "status" && (ast.Global || !strings.HasPrefix(strings.ToLower(ast.Pattern), "rows")))
	case *Begin:
		t = Begins | TakesSnapshot.when(ast.Snapshot) | SaysReadOnly.when(ast.ReadOnly)
	case *End:
		t = Ends | Chains.when(ast.Chain)
	case *sqlparser.Savepoint, *sqlparser.RollbackSavepoint, *sqlparser.ReleaseSavepoint:
		t = UsesSavepoint
	case *sqlparser.Set:
		t = Sets | SetsAutocommit.when(s.Is(MayCommit)) | SetsConstants.when(!s.Is(Administers|Vouches) && !slices.ContainsFunc(ast.Exprs, needsEvaluating))
	case *sqlparser.LockTables:
		t = LocksTables
	case *sqlparser.UnlockTables:
		t = UnlocksTables
	case *sqlparser.Kill, *SetReadOnly:
		t = NeedsNoOwner
	default:
		t, s.Object = objectOf(ast)
	}
	s.traits |= t
}

// objectOf takes the statements that act on one database or prepared statement.
func objectOf(ast sqlparser.Statement) (Traits, string) {
	switch ast := ast.(type) {
	case *sqlparser.Use:
		return ChoosesDatabase, ast.DBName.String()
	case *Drop:
		if ast.Object == DatabaseObject {
			return DropsDatabase, ast.Names[0].Database
		}
	case *sqlparser.Execute:
		return Executes, strings.ToLower(ast.Name)
	case *sqlparser.Prepare:
		return ReplacesPrepared, strings.ToLower(ast.Name)
	case *sqlparser.Deallocate:
		return ReplacesPrepared, strings.ToLower(ast.Name)
	}
	return 0, ""
}

// needsEvaluating reports whether an assignment depends on more than a constant. SET CHARSET reads the database, and SET ROLE the account.
func needsEvaluating(x *sqlparser.SetVarExpr) bool {
	switch x.Expr.(type) {
	case *sqlparser.SQLVal, sqlparser.BoolVal, *sqlparser.NullVal:
		return x.Name.EqualString("charset") || x.Name.EqualString(RolesVariable)
	}
	return true
}

// StaysInTransaction is false for a statement that may have an effect outside its transaction. Its triggers are not looked into.
func (s *Statement) StaysInTransaction() bool {
	return s.Is(Selects|ChangesRows|Sets|UsesSavepoint) && !s.Is(MayCommit|CommitsItself|Vouches|UsesNamedLocks)
}

// ListsTablesForTool reports whether the statement is spelled as by mysql_list_tables, of MariaDB's C library or of MySQL's.
func (s *Statement) ListsTablesForTool() bool {
	show, ok := s.AST.(*Show)
	return ok && (s.Text == "show tables" || show.Subject == "tables" && show.Pattern == "%" && !show.Full)
}

// CallsStoredFunction reports whether the statement names a function that is not built in. Its views are not looked into.
// The answer is kept, so every caller must pass the same test.
func (s *Statement) CallsStoredFunction(isBuiltIn func(name string) bool) bool {
	if s.clauses != nil && Traits(s.clauses.Load())&searched != 0 {
		return Traits(s.clauses.Load())&callsUnknown != 0
	}
	found := false
	Inspect(s.AST, func(node any) {
		call, ok := node.(sqlparser.FuncExpr)
		found = found || ok && (!call.Qualifier.IsEmpty() || !isBuiltIn(call.Name.String()))
	})
	if s.clauses != nil {
		s.clauses.Or(uint32(searched | callsUnknown.when(found)))
	}
	return found
}
