// Package statement parses SQL, and learns from the syntax alone what a session
// must know before it runs a statement: whether it writes, whether it commits,
// and which rows it locks. go-mysql-server's planner drops most of that.
package statement

import (
	"errors"
	"strings"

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
	// transaction first, and then itself.
	Define
	// Account changes accounts or grants, and commits like Define.
	Account
	// Control acts on the transaction or the session itself, such as BEGIN or
	// USE. Its AST says how, or is nil if the statement is empty.
	Control
)

// Statement is one parsed statement. The planner writes to the AST, so a
// Statement belongs to one session.
type Statement struct {
	Text    string
	AST     sqlparser.Statement
	Rows    *Rows // if it is abridged
	Kind    Kind
	Params  int  // how many placeholders it has, if it came from Prepare
	Spatial bool // it names a spatial type
	Plan    any  // for the session to keep whatever it may use again

	tokens int // how many it has, if it came from Prepare
	locks  []tableLock
	origin origin
}

const separators = "; \t\r\n"

// Parse parses the first statement of text, and returns the rest.
func Parse(text string, options sqlparser.ParserOptions) (s *Statement, rest string, err error) {
	text = sql.RemoveSpaceAndDelimiter(withoutSandboxComment(text), ';')
	if s, rest := parseBoundary(text); s != nil {
		return s, rest, nil
	}
	if err := checkTokenDepth(text, options); err != nil {
		return nil, "", err
	}
	text, invalid := withTypedLiterals(text, options)
	text, ast, end, err := parseQuotingNames(text, options)
	share := false
	if err != nil && !errors.Is(err, sqlparser.ErrEmpty) {
		if s, rest := parseAlterReadOnly(text, options); s != nil {
			return s, rest, nil
		}
		var rewritten string
		if rewritten, share = rewriteForShare(text, options); rewritten == text {
			return nil, "", sql.ErrSyntaxError.New(err.Error())
		}
		if text, ast, end, err = parseQuotingNames(rewritten, options); err != nil {
			return nil, "", sql.ErrSyntaxError.New(err.Error())
		}
	}
	if 0 < end && end < len(text) {
		text, rest = sql.RemoveSpaceAndDelimiter(text[:end], ';'), strings.TrimLeft(text[end:], separators)
	}
	if invalid != nil { // but perhaps in a later statement
		if _, err := withTypedLiterals(text, options); err != nil {
			return nil, "", err
		}
	}
	if set, err := setReadOnlyFrom(ast); err != nil {
		return nil, "", err
	} else if set != nil {
		return &Statement{Text: text, AST: set, Kind: Control}, rest, nil
	}
	spatial, err := checkTree(text, ast)
	if err == nil {
		err = keepCollations(text, ast, options)
	}
	if err != nil {
		return nil, "", err
	}
	// The AST of a routine has offsets into its text, which must be just that statement.
	if plain := withoutVersionComments(text, ast); plain != text || rest != "" && definesRoutine(ast) {
		s, err = ParseOne(plain, options)
		return s, rest, err
	}
	s = classify(text, ast, share)
	s.origin, s.Spatial = originOf(options, share), spatial
	return s, rest, nil
}

// ParseOne parses text, which must hold a single statement.
func ParseOne(text string, options sqlparser.ParserOptions) (*Statement, error) {
	s, rest, err := Parse(text, options)
	for err == nil && rest != "" { // a comment may follow the semicolon
		var next *Statement
		if next, rest, err = Parse(rest, options); err == nil && next.AST != nil {
			return nil, sqlerr.Syntax.New("only one statement is allowed here, but found another: %.80s", next.Text)
		}
	}
	return s, err
}

// Prepare parses a statement that may have placeholders.
func Prepare(text string, options sqlparser.ParserOptions) (*Statement, error) {
	s, err := ParseOne(text, options)
	if err != nil {
		return nil, err
	}
	s.origin |= prepared
	for token := range tokens(s.Text, options) {
		if s.tokens++; token.kind == sqlparser.VALUE_ARG {
			s.Params++
		}
	}
	return s, nil
}

// FromAST returns the statement that a stored procedure's parser has produced.
func FromAST(text string, ast sqlparser.Statement) *Statement { return classify(text, ast, false) }

func classify(text string, ast sqlparser.Statement, share bool) *Statement {
	s := &Statement{Text: text, AST: ast, Kind: kindOf(ast)}
	switch ast := ast.(type) {
	case *sqlparser.Load:
		if ast.Local {
			ast.Auth = privilegesToLoad(ast)
		}
	case *sqlparser.Begin:
		s.AST = beginFrom(keywords(text))
	case *sqlparser.Commit:
		s.AST = endFrom(true, keywords(text))
	case *sqlparser.Rollback:
		s.AST = endFrom(false, keywords(text))
	}
	if s.Kind == Read || s.Kind == Write {
		if s.locks = findLocks(ast, share); len(s.locks) > 0 {
			s.Kind = Write
		}
	}
	return s
}

// privilegesToLoad are those of an INSERT. The parser asks for FILE, which no tenant has, and for nothing else.
func privilegesToLoad(load *sqlparser.Load) sqlparser.AuthInformation {
	auth := sqlparser.AuthInformation{
		AuthType:    sqlparser.AuthType_INSERT,
		TargetType:  sqlparser.AuthTargetType_SingleTableIdentifier,
		TargetNames: []string{load.Table.DbQualifier.String(), load.Table.Name.String()},
	}
	if load.IgnoreOrReplace == sqlparser.ReplaceStr {
		auth.AuthType = sqlparser.AuthType_REPLACE
	}
	return auth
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
	case *sqlparser.AlterTable, *sqlparser.DBDDL:
		return Define
	case *sqlparser.CreateUser, *sqlparser.RenameUser, *sqlparser.DropUser, *sqlparser.CreateRole, *sqlparser.DropRole,
		*sqlparser.GrantPrivilege, *sqlparser.GrantRole, *sqlparser.GrantProxy,
		*sqlparser.RevokePrivilege, *sqlparser.RevokeRole, *sqlparser.RevokeProxy:
		return Account
	case nil, *sqlparser.Begin, *sqlparser.Commit, *sqlparser.Rollback, *sqlparser.LockTables, *sqlparser.UnlockTables,
		*sqlparser.Use, *sqlparser.Kill, *sqlparser.Prepare, *sqlparser.Deallocate:
		return Control
	case *sqlparser.Set: // SET TRANSACTION with no scope sets no variable
		if first := ast.Exprs[0]; first.Scope == sqlparser.SetScope_None && first.Name.EqualString(sqlparser.TransactionStr) {
			return Control
		}
	}
	return Read
}
