// Package parse parses SQL, and learns from the syntax alone what a session must know
// before it runs a statement: whether it writes, and whether it commits.
//
// A text is split into tokens once (lex.go). From those come the template under which it is
// cached (template.go), and its syntax tree, which is built by recursive descent (descent.go) from the
// nodes of Vitess's sqlparser and a few more. A template has placeholders for its constants
// (auto-parameterisation), so statements that differ only in those are parsed and planned once.
//
// Invariants:
//   - A Statement that comes from a Cache is shared between sessions, and is never modified.
//   - A Statement keeps alive at most about twice its Text, however long the text that it was parsed from.
package parse

import (
	"strings"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// Kind is a statement's bearing on transactions.
type Kind int

const (
	// Read changes nothing but, at most, the session's variables.
	Read Kind = iota
	// Write changes or locks rows.
	Write
	// Define changes a schema, or the list of databases. It commits the open
	// transaction first, and then itself, unless it lacks StandsAlone.
	Define
	// Account changes accounts or grants, and commits like Define.
	Account
	// Control acts on the transaction or the session itself, such as BEGIN or
	// USE. Its AST says how, or is nil if the statement is empty.
	Control
)

// Statement is one parsed statement. One that comes from a Cache is shared, and must not be modified.
type Statement struct {
	Text    string
	AST     sqlparser.Statement
	Rows    *Rows // if it is abridged
	Kind    Kind
	Object  string // the database or the prepared statement that it acts on, if a trait says so
	Params  int    // how many placeholders it has, if it came from Prepare
	Spatial bool   // it names a spatial type
	Hints   Hints
	// Misleading is the error for a client that sends it, if MySQL would read it otherwise. Stored code keeps its meaning.
	Misleading error

	// NewSyntax names something in it that the previous release cannot parse, or is empty.
	NewSyntax string

	// These are kept for a statement that defines something, as its tree leaves much out.
	Tokens []Token
	// Places says where a view's text has each *, selected expression, column's name and
	// *JoinCondition. A join's own place is that of the word NATURAL, and the place of the * in TABLE t is that word.
	// That of an item's alias is the expression which it stands for.
	Places map[sqlparser.SQLNode]Extent
	User   UserChanges
	header *Header

	traits  Traits
	clauses *atomic.Uint32 // the traits of its clauses, once they are asked for; shared with its copies, or nil

	tokens int // how many it has
	origin origin
	shape  *atomic.Pointer[string] // shared with its copies; nil if it is not worth keeping

	database  *string         // see InDatabase
	collation sql.CollationID // see InCollation
}

// Extent is a part of a statement's Text.
type Extent struct{ Start, End int }

const separators = "; \t\r\n"

// IsEmpty reports whether a text has no statement, and not even a comment.
func IsEmpty(text string) bool { return strings.TrimLeft(text, separators) == "" }

// Parse parses the first statement of text, and returns the rest.
func Parse(text string, options sqlparser.ParserOptions) (s *Statement, rest string, err error) {
	return parse(text, originOf(options))
}

func parse(text string, from origin) (s *Statement, rest string, err error) {
	wholeBytes := len(text)
	text = strings.TrimLeft(text, separators)
	l := newLexer(text, from.options())
	tokens, err := tokenize(l, nil)
	if err == nil {
		err = refuseByFirstWords(tokens)
	}
	if err != nil {
		return nil, "", err
	}
	end := l.at
	// One separator is left, as it may be part of a comment's opening.
	if own := min(end, len(strings.TrimRight(text[:end], separators))+1); isSliver(own, wholeBytes) {
		s, rest, err = parse(strings.Clone(text[:own]), from) // so that the tree too refers only to the copy
		return s, strings.TrimLeft(text[own-len(rest):], separators), err
	}
	g := &grammar{text: text, tokens: tokens}
	if s, err = g.firstStatement(from); err != nil {
		return nil, "", err
	}
	if g.next < len(tokens) {
		end = tokens[g.next].Start
	}
	s.Text = strings.TrimRight(text[:end], separators)
	if l.wrapped && definesRoutine(s.AST) {
		if plain := withoutWrappers(text[:end], from.options()); plain != text[:end] {
			s, _, err = parse(plain, from)
		}
	}
	return s, strings.TrimLeft(text[end:], separators), err
}

// firstStatement parses up to a semicolon or the last token. It leaves the Text to its caller.
func (g *grammar) firstStatement(from origin) (_ *Statement, err error) {
	defer sqlerr.Catch(&err)
	s := &Statement{origin: from, shape: new(atomic.Pointer[string]), clauses: new(atomic.Uint32)}
	g.statement = s
	if len(g.tokens) > 0 {
		s.AST = g.clientStatement()
	}
	g.require(g.atEnd())
	g.tokens = g.tokens[:g.next]
	g.checkOperandDepth()
	s.tokens, s.Hints = len(g.tokens), hintsOf(g.text, g.tokens)
	if from&prepared != 0 {
		s.Params = g.placeholders
	}
	if kind := kindOf(s.AST); kind == Define || kind == Account {
		s.Tokens = g.tokens
	}
	return s.classified(), nil
}

// isSliver reports whether keeping a part of a text would keep far more memory than the part's length accounts for.
func isSliver(partBytes, wholeBytes int) bool { return wholeBytes-partBytes > max(partBytes, 1<<10) }

// detach returns part, which is cut from a text of so many bytes, or a copy if it is only a sliver of that.
func detach(part string, wholeBytes int) string {
	if isSliver(len(part), wholeBytes) {
		return strings.Clone(part)
	}
	return part
}

// definesRoutine reports whether a statement's text is to be stored.
func definesRoutine(ast sqlparser.Statement) bool {
	ddl, ok := ast.(*sqlparser.DDL)
	return ok && (ddl.TriggerSpec != nil || ddl.ViewSpec != nil || ddl.ProcedureSpec != nil)
}

// withoutWrappers unwraps the parts of a trigger, view or procedure that a dump puts in comments
// for old servers to skip. Their text is stored, and the next dump would wrap it again, which does not parse.
func withoutWrappers(text string, options sqlparser.ParserOptions) string {
	var out strings.Builder
	done, l := 0, newLexer(text, options)
	l.onWrapper = func(start, end int) {
		out.WriteString(text[done:start])
		if strings.HasSuffix(text[done:start], "--") { // which a blank would make the start of a comment
			out.WriteString("/**/")
		}
		out.WriteByte(' ')
		done = end
	}
	for more := true; more; {
		_, more = l.next()
	}
	return out.String() + text[done:]
}

// ParseOne parses text, which must hold a single statement.
func ParseOne(text string, options sqlparser.ParserOptions) (*Statement, error) {
	return parseOne(text, originOf(options))
}

func parseOne(text string, from origin) (*Statement, error) {
	s, rest, err := parse(text, from)
	if err != nil || rest == "" {
		return s, err
	}
	l := newLexer(rest, from.options()) // a comment may follow the semicolon
	for t, ok := l.next(); ok; t, ok = l.next() {
		if !t.Is(";") {
			return nil, sqlerr.Syntax.New("only one statement is allowed here, but found another: %.80s", rest[t.Start:])
		}
	}
	return s, nil
}

// Prepare parses a statement that may have placeholders.
func Prepare(text string, options sqlparser.ParserOptions) (*Statement, error) {
	return parseOne(text, originOf(options)|prepared)
}

// FromAST returns a statement that is part of a routine. It has no text of its own, and its Kind overlooks locking clauses.
func FromAST(ast sqlparser.Statement) *Statement {
	if nested, ok := ast.(*Nested); ok {
		return nested.Inner
	} else if hinted, ok := ast.(*Hinted); ok {
		return (&Statement{AST: hinted.Inner, Hints: Hints{Variables: hinted.Variables}}).classified()
	}
	return (&Statement{AST: withOptions(ast)}).classified()
}

func kindOf(ast sqlparser.Statement) Kind {
	switch ast := ast.(type) {
	case *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete, *sqlparser.Load, *sqlparser.Call:
		return Write
	case *sqlparser.DDL:
		if !ast.User.IsEmpty() {
			return Account
		}
		return Define
	case Definition:
		return Define
	case *sqlparser.CreateUser, *sqlparser.RenameUser, *sqlparser.DropUser, *sqlparser.CreateRole, *sqlparser.DropRole,
		*sqlparser.GrantPrivilege, *sqlparser.GrantRole, *sqlparser.GrantProxy,
		*sqlparser.RevokePrivilege, *sqlparser.RevokeRole, *sqlparser.RevokeProxy, *DefaultRoles, *UserAttribute:
		return Account
	case nil, *Begin, *End, *AlterReadOnly, *SetReadOnly, *sqlparser.LockTables, *sqlparser.UnlockTables,
		*sqlparser.Use, *sqlparser.Kill, *sqlparser.Prepare, *sqlparser.Deallocate:
		return Control
	case *sqlparser.Set: // SET TRANSACTION with no scope sets no variable
		if SetsNextTransaction(ast.Exprs[0]) {
			return Control
		}
	}
	return Read
}

// SetsNextTransaction reports whether an assignment is part of a SET TRANSACTION that has no scope.
func SetsNextTransaction(assignment *sqlparser.SetVarExpr) bool {
	return assignment.Scope == sqlparser.SetScope_None && assignment.Name.EqualString(sqlparser.TransactionStr)
}

// Evaluating returns a statement that stands for the evaluation of the expressions in ast, and does nothing else.
func Evaluating(ast sqlparser.Statement) *Statement { return &Statement{AST: ast, Kind: Read} }
