package parse

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// Traits are what a statement may do, as far as its syntax tells. Where it does not tell, the statement has the trait.
type Traits uint64

// The traits.
const (
	// Writes cannot do its job without changing something. A CALL or a locking read can.
	Writes Traits = 1 << iota
	// Calls is a CALL.
	Calls
	// StandsAlone commits the open transaction before it runs, and then itself, as DDL does.
	StandsAlone
	// MayCommit may commit the open transaction.
	MayCommit
	// CommitsItself may make work of its own durable, even inside a transaction.
	CommitsItself
	// Vouches may tell, by succeeding, that what the transaction has read is durable.
	Vouches
	// ChangesSystem changes the list of databases, their settings or the accounts.
	ChangesSystem
	// Administers acts on more than the contents of one database.
	Administers
	// Destroys drops or empties something.
	Destroys

	// Any clause can give a statement the traits from here on.

	// UsesRows may read or write the rows of a stored table, or act on the transaction that has.
	UsesRows
	// Locks has a locking clause, and LocksForUpdate has one that is not FOR SHARE.
	Locks
	LocksForUpdate
	// UsesNamedLocks calls GET_LOCK or a related function. Stored code that it runs is not looked into.
	UsesNamedLocks
	// TakesNamedLock calls GET_LOCK.
	TakesNamedLock
	// UsesSession reads or sets what the session keeps from one statement to the next: a variable, a named lock,
	// LAST_INSERT_ID() or the like. Stored code that it runs is not looked into.
	UsesSession

	walked       // the clauses have been looked at
	searched     // and so have the names of its functions: see CallsStoredFunction
	callsUnknown // one of those is not built in

	// The traits from here on say what kind of statement it is: see verbs.go.

	// Selects is a SELECT, or any other query that begins like one.
	Selects
	// ChangesRows is an INSERT, a REPLACE, an UPDATE or a DELETE.
	ChangesRows
	// Shows is a SHOW, and ShowsClientsNode is a SHOW STATUS that is about the client's connection or its node.
	Shows
	ShowsClientsNode
	// Begins is BEGIN or START TRANSACTION. It may also say WITH CONSISTENT SNAPSHOT, or READ ONLY.
	Begins
	TakesSnapshot
	SaysReadOnly
	// Ends is a COMMIT, which also has MayCommit, or a ROLLBACK. Chains says AND CHAIN.
	Ends
	Chains
	// UsesSavepoint sets a savepoint, releases one or rolls back to one.
	UsesSavepoint
	// Sets is a SET. It may set autocommit. SetsConstants needs no database and no account, and so can outlive any fault.
	Sets
	SetsAutocommit
	SetsConstants
	// LocksTables and UnlocksTables are those statements.
	LocksTables
	UnlocksTables
	// NeedsNoOwner is a KILL or a SET GLOBAL read_only, which any node can run.
	NeedsNoOwner
	// ChoosesDatabase is a USE, and DropsDatabase a DROP DATABASE, of the statement's Object.
	ChoosesDatabase
	DropsDatabase
	// Executes is an EXECUTE, and ReplacesPrepared a PREPARE or a DEALLOCATE, of the statement's Object.
	Executes
	ReplacesPrepared

	ofClauses = UsesRows | Locks | LocksForUpdate | UsesNamedLocks | TakesNamedLock | UsesSession
)

// Is reports whether the statement has any of the traits. Its clauses are walked only if the answer depends on them, and then once.
func (s *Statement) Is(any Traits) bool {
	if s.traits&any != 0 || any&ofClauses == 0 {
		return s.traits&any != 0
	}
	if s.clauses == nil {
		return clauseTraits(s.AST)&any != 0
	}
	if Traits(s.clauses.Load())&walked == 0 {
		s.clauses.Or(uint32(clauseTraits(s.AST) | walked))
	}
	return Traits(s.clauses.Load())&any != 0
}

// AsWrite returns a copy that has the traits of a write, here and on any node that it is sent to. It is for
// a statement that has been found to call a stored function which may write, as its syntax cannot tell that.
func (s *Statement) AsWrite() *Statement {
	write := *s
	write.Kind, write.origin = Write, s.origin|asWrite
	write.traits |= UsesRows | Writes | CommitsItself.when(s.Is(MayCommit))
	return &write
}

// classified gives a statement that has its AST its Kind and traits.
func (s *Statement) classified() *Statement {
	s.Kind = max(s.Kind, kindOf(s.AST))
	switch s.Kind {
	case Account:
		s.traits = definitionTraits | ChangesSystem | Administers
	case Define:
		s.traits = traitsOfDefinition(s.AST)
	default:
		s.traits = traitsOf(s.AST)
	}
	s.noteVerb()
	return s
}

const definitionTraits = UsesRows | Writes | StandsAlone | MayCommit | CommitsItself

func traitsOfDefinition(ast sqlparser.Statement) Traits {
	switch ast := ast.(type) {
	case *DefineDatabase:
		return definitionTraits | ChangesSystem | Administers.when(!ast.Alter)
	case *CreateTable:
		if ast.Temporary {
			return UsesRows | Writes
		}
	case *AlterTable:
		if ast.OnlyIndex {
			_, drops := ast.Clauses[0].(*DropClause)
			return definitionTraits | Destroys.when(drops)
		}
	case *Drop:
		if ast.Temporary {
			return UsesRows | Writes | Destroys
		}
		return definitionTraits | Destroys | (ChangesSystem | Administers).when(ast.Object == DatabaseObject)
	case *sqlparser.DDL:
		return definitionTraits | Destroys.when(ast.Action == sqlparser.TruncateStr || ast.Action == sqlparser.DropStr)
	}
	return definitionTraits
}

func traitsOf(ast sqlparser.Statement) Traits {
	switch ast := ast.(type) {
	case nil, sqlparser.SelectStatement, *Do, *GetDiagnostics, *Show, *sqlparser.Use, *sqlparser.Prepare, *sqlparser.Deallocate:
		return 0
	case *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete, *sqlparser.Load:
		return UsesRows | Writes
	case *sqlparser.Set:
		return traitsOfSet(ast)
	case *sqlparser.Call:
		return UsesRows | Calls | MayCommit | CommitsItself
	case *End:
		return UsesRows | MayCommit.when(ast.Keep)
	case *Begin, *sqlparser.LockTables, *sqlparser.UnlockTables:
		return UsesRows | MayCommit
	case *Maintain:
		return UsesRows | (MayCommit | StandsAlone).when(ast.Operation != "checksum")
	case *sqlparser.Flush:
		return UsesRows | MayCommit | StandsAlone
	case *AlterReadOnly:
		return MayCommit | CommitsItself | ChangesSystem | Administers
	case *SetReadOnly:
		return CommitsItself | ChangesSystem | Administers
	case *sqlparser.Kill:
		return Administers
	}
	return UsesRows
}

func traitsOfSet(set *sqlparser.Set) (t Traits) {
	for _, assignment := range set.Exprs {
		if assignment.Name == nil || assignment.Scope == sqlparser.SetScope_User {
			continue
		}
		name := assignment.Name.Name.Lowered()
		t |= MayCommit.when(strings.Contains(name, "autocommit")) | Vouches.when(strings.Contains(name, "varve_"))
		t |= (Administers | CommitsItself).when(assignment.Scope == sqlparser.SetScope_Global || assignment.Scope == sqlparser.SetScope_Persist)
	}
	return t
}

func (t Traits) when(condition bool) Traits {
	if condition {
		return t
	}
	return 0
}

var (
	namedLockFunctions = []string{"get_lock", "release_lock", "release_all_locks", "is_free_lock", "is_used_lock"}
	sessionFunctions   = slices.Concat(namedLockFunctions, []string{"last_insert_id", "found_rows", "row_count", "last_commit_time"})
	// madeUpDatabases have no stored tables. Drivers probe them as they connect.
	madeUpDatabases = []string{"information_schema", "performance_schema", "mysql"}
)

func clauseTraits(ast sqlparser.Statement) (t Traits) {
	Inspect(ast, func(node any) {
		switch node := node.(type) {
		case sqlparser.AliasedTableExpr:
			if table, ok := node.Expr.(sqlparser.TableName); ok && table.Name.String() != "dual" {
				t |= UsesRows.when(!slices.Contains(madeUpDatabases, strings.ToLower(table.DbQualifier.String())))
			}
		case sqlparser.Lock:
			t |= Locks.when(node.Type != "") | LocksForUpdate.when(ForUpdate(node))
		case sqlparser.FuncExpr:
			t |= UsesNamedLocks.when(slices.Contains(namedLockFunctions, node.Name.Lowered())) | TakesNamedLock.when(node.Name.Lowered() == "get_lock")
			t |= UsesSession.when(slices.Contains(sessionFunctions, node.Name.Lowered()))
		case sqlparser.ColName: // the parser takes a variable for a column
			t |= UsesSession.when(strings.HasPrefix(node.Name.String(), "@") || strings.HasPrefix(node.Qualifier.Name.String(), "@"))
		case Assign, sqlparser.Into:
			t |= UsesSession
		}
	})
	return t
}

// ForUpdate reports whether a query has a locking clause that is not FOR SHARE.
func ForUpdate(lock sqlparser.Lock) bool {
	return lock.Type != "" && !strings.HasPrefix(lock.Type, ForShare) && lock.Type != sqlparser.ShareModeStr
}
