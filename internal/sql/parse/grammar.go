package parse

import (
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// grammar parses a Definition or a Show by recursive descent. Its methods fail by panicking with a
// refusal, which parseDefinition recovers.
type grammar struct {
	*draft
	next      int
	clauses   []Clause
	statement *Statement // learns what the library's parser finds in the expressions
}

// parseDefinition gives s its AST if the tokens begin a Definition, a Show or a choice of roles.
func (s *Statement) parseDefinition(text string, tokens []Token) (err error) {
	if len(tokens) == 0 || !tokens[0].Is("create", "alter", "drop", "rename", "show", "describe", "desc", "explain", "analyze", "optimize", "set") {
		return nil
	}
	defer sqlerr.Catch(&err)
	g := &grammar{draft: &draft{text: text, tokens: tokens}, statement: s}
	var ast sqlparser.Statement
	if g.isShow() {
		ast = g.show()
	} else if tokens[0].Is("analyze", "optimize") {
		ast = g.maintain()
	} else if ast = g.roleStatement(); ast == nil {
		if ast = g.definition(); ast == nil {
			return nil
		}
	}
	if g.next < len(tokens) {
		g.fail()
	}
	s.AST, s.Tokens, s.tokens = ast, tokens, len(tokens)
	return nil
}

func (g *grammar) definition() Definition {
	switch {
	case g.take("create database"), g.take("create schema"):
		return g.database(&DefineDatabase{IfNotExists: g.take("if not exists")})
	case g.at(3).Is("apply") && g.at(4).Is("import") && g.take("alter database"):
		name := g.name()
		g.expect("apply import")
		return &ApplyImport{Database: name, Step: g.token(String)}
	case g.take("alter database"), g.take("alter schema"):
		return g.database(&DefineDatabase{Alter: true})
	case g.take("create table"):
		return g.createTable()
	case g.take("alter table"):
		return g.alterTable()
	case g.take("create index"):
		return g.createIndex(&IndexClause{})
	case g.take("create unique index"):
		return g.createIndex(&IndexClause{Unique: true})
	case g.take("create fulltext index"):
		return g.createIndex(&IndexClause{FullText: true})
	case g.take("drop index"):
		return g.dropIndex()
	case g.take("rename table"), g.take("rename tables"):
		return g.renameTables()
	case g.take("create temporary table"):
		g.refuse("Temporary tables are not supported; use WITH, or an ordinary table")
	case g.at(0).Is("create") && g.at(1).Is("spatial", "vector") && g.at(2).Is("index"):
		g.refuseIndex()
	case g.take("drop"):
		return g.drop()
	}
	return nil
}

func (g *grammar) database(d *DefineDatabase) Definition {
	if !d.Alter || !g.peek().Is("default", "character", "charset", "collate", "encryption") {
		d.Name = g.name()
	}
	for g.textOption() || g.valueOption("encryption") {
	}
	if d.Options = g.clauses; d.Alter && d.Options == nil {
		g.fail()
	}
	return d
}

var droppable = map[string]Object{
	"database": DatabaseObject, "schema": DatabaseObject, "table": TableObject, "tables": TableObject,
	"view": ViewObject, "trigger": TriggerObject, "procedure": ProcedureObject,
}

func (g *grammar) drop() Definition {
	d := &Drop{Temporary: g.take("temporary")}
	if d.Object = droppable[strings.ToLower(g.peek().Text)]; d.Object == "" || d.Temporary && d.Object != TableObject {
		return nil
	}
	g.next++
	d.IfExists = g.take("if exists")
	switch d.Object {
	case DatabaseObject:
		d.Names = []ObjectName{{Database: g.name()}}
	case TriggerObject, ProcedureObject:
		d.Names = []ObjectName{g.objectName()}
	default:
		g.list(func() { d.Names = append(d.Names, g.objectName()) })
		g.takeOne("restrict", "cascade") // neither means anything in MySQL
	}
	return d
}

func (g *grammar) renameTables() Definition {
	r := &RenameTables{}
	g.list(func() {
		r.From = append(r.From, g.objectName())
		g.expect("to")
		r.To = append(r.To, g.objectName())
	})
	return r
}

func (g *grammar) peek() Token { return g.at(g.next) }

// take passes some keywords or symbols, which are separated by spaces, if they come next.
func (g *grammar) take(words string) bool {
	i := g.next
	for word := range strings.SplitSeq(words, " ") {
		if !g.at(i).Is(word) {
			return false
		}
		i++
	}
	g.next = i
	return true
}

// takeOne returns the first of the choices that it can take, or "".
func (g *grammar) takeOne(choices ...string) string {
	if i := slices.IndexFunc(choices, g.take); i >= 0 {
		return choices[i]
	}
	return ""
}

func (g *grammar) expect(choices ...string) string {
	taken := g.takeOne(choices...)
	if taken == "" {
		g.fail()
	}
	return taken
}

func (g *grammar) fail() { sqlerr.Abort(g.syntaxError(g.next, "syntax error")) }

func (g *grammar) refuse(message string) { sqlerr.Abort(sqlerr.Unsupported.New("%s", message)) }

// These bound the work of a statement, some of which grows with the square of its lists. The second is the most members of an ENUM.
const (
	maxClauses = 16_384
	maxItems   = 65_535
)

func (g *grammar) add(clause Clause) {
	if g.clauses = append(g.clauses, clause); len(g.clauses) > maxClauses {
		sqlerr.Abort(sqlerr.TooDeep.New("A statement can have only %d columns, keys and options", maxClauses))
	}
}

// list parses items with commas between them.
func (g *grammar) list(item func()) {
	for range maxItems {
		item()
		if !g.take(",") {
			return
		}
	}
	sqlerr.Abort(sqlerr.TooDeep.New("A list can have only %d items", maxItems))
}

func (g *grammar) parenthesizedList(item func()) {
	g.expect("(")
	g.list(item)
	g.expect(")")
}

// token takes a token of one of the given kinds, and returns its value.
func (g *grammar) token(kinds ...TokenKind) string {
	if !slices.Contains(kinds, g.peek().Kind) {
		g.fail()
	}
	g.next++
	return g.at(g.next - 1).Value()
}

// reserved are those of MySQL's reserved words that could be taken for a name where one may be left out.
var reserved = []string{"check", "constraint", "foreign", "index", "key", "like", "on", "primary", "select", "to", "unique", "using", "if", "not", "null", "default"}

func (g *grammar) atName() bool { return g.peek().Kind <= Name && !g.peek().Is(reserved...) }

func (g *grammar) name() string {
	if !g.atName() && !g.peek().Is(overReserved...) {
		g.fail()
	}
	return g.token(Word, Name)
}

func (g *grammar) optionalName() string {
	if !g.atName() {
		return ""
	}
	return g.name()
}

func (g *grammar) names() (names []string) {
	g.parenthesizedList(func() { names = append(names, g.name()) })
	return names
}

func (g *grammar) objectName() ObjectName {
	first := g.name()
	if g.take(".") {
		return ObjectName{first, g.token(Word, Name)}
	}
	return ObjectName{Name: first}
}

func (g *grammar) integer() int {
	n, err := strconv.ParseUint(g.peek().Text, 10, 32)
	if err != nil {
		g.fail()
	}
	g.next++
	return int(n)
}

// textUpTo takes the tokens before end, and returns them without comments.
func (g *grammar) textUpTo(end int) string {
	if end <= g.next || end > len(g.tokens) {
		g.fail()
	}
	text := " " + portableText(g.text, g.tokens[g.next:end])
	g.next = end
	return text
}

// parseUpTo has the library's parser read the tokens before end, after a prefix.
func (g *grammar) parseUpTo(end int, prefix string) sqlparser.Statement {
	inner, err := parseOne(prefix+g.textUpTo(end), g.statement.origin)
	if err != nil {
		sqlerr.Abort(err)
	}
	g.statement.Params += inner.Params
	g.statement.Spatial = g.statement.Spatial || inner.Spatial
	return inner.AST
}

// expressionUpTo is parseUpTo for one expression.
func (g *grammar) expressionUpTo(end int) sqlparser.Expr {
	first := g.next
	if query, ok := g.parseUpTo(end, "select ").(*sqlparser.Select); ok && len(query.SelectExprs) == 1 {
		if item, ok := query.SelectExprs[0].(*sqlparser.AliasedExpr); ok && item.As.IsEmpty() {
			return item.Expr
		}
	}
	g.next = first
	g.fail()
	return nil
}

func (g *grammar) parenthesized() sqlparser.Expr { return g.expressionUpTo(g.closing(g.next) + 1) }
