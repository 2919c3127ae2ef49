package parse

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// atIdentifier reports whether a name that is no reserved word comes next. In a tree a variable is a name too, with its @.
func (g *grammar) atIdentifier() bool {
	kind := g.peek().Kind
	return kind == Name || kind == AtName || kind == Word && g.keyword() == ""
}

func (g *grammar) identifier() string {
	g.require(g.atIdentifier())
	return g.anyName()
}

// anyName takes a name where even a reserved word is one.
func (g *grammar) anyName() string {
	if g.peek().Kind == AtName {
		return g.variableName()
	}
	name := g.token(Word, Name)
	if strings.HasPrefix(name, "@") && !g.ahead(-2).Is("as") {
		g.refuse("A name that begins with @ is not supported")
	}
	return name
}

// variableName returns @name or @@name, with backquotes only if the name needs them.
func (g *grammar) variableName() string {
	text := g.advance().Text
	at := strings.IndexAny(text, "'\"`")
	if at < 0 {
		return text
	}
	name := text[at+1 : len(text)-1]
	if strings.ContainsAny(name, "'\"`\\") {
		g.refuse("A quote in the name of a variable is not supported")
	} else if span(name, isWordByte) < len(name) {
		name = backquote(name)
	}
	return text[:at] + name
}

func (g *grammar) columnIdent() sqlparser.ColIdent { return sqlparser.NewColIdent(g.identifier()) }

func (g *grammar) anyColumnIdent() sqlparser.ColIdent { return sqlparser.NewColIdent(g.anyName()) }

func (g *grammar) tableIdent() sqlparser.TableIdent { return sqlparser.NewTableIdent(g.identifier()) }

// optionalColumns parses a list of names in parentheses, if there is one.
func (g *grammar) optionalColumns(name func() sqlparser.ColIdent) sqlparser.Columns {
	if !g.sees("(") {
		return nil
	}
	return enclosed(g, name)
}

// targetColumn parses a column of an INSERT, a view or a common table expression.
func (g *grammar) targetColumn() sqlparser.ColIdent {
	name := g.anyColumnIdent()
	if g.take(".") {
		return g.anyColumnIdent()
	}
	return name
}

// path is a name with its qualifiers, the last part first.
type path [3]string

// path parses up to so many names with dots between them. It leaves a .* that follows.
func (g *grammar) path(most int) (p path) {
	g.require(g.ahead(1).Is(".") || g.atIdentifier())
	p[0] = g.anyName()
	for n := 1; n < most && g.sees(".") && !g.ahead(1).Is("*"); n++ {
		g.next++
		if g.peek().Kind == Number {
			p = path{string(g.wholeNumber().Val), p[0], p[1]}
		} else {
			p = path{g.anyName(), p[0], p[1]}
		}
	}
	return p
}

func tableNamed(database, name string) sqlparser.TableName {
	return sqlparser.TableName{DbQualifier: sqlparser.NewTableIdent(database), Name: sqlparser.NewTableIdent(name)}
}

func (g *grammar) tableName() sqlparser.TableName {
	p := g.path(2)
	return tableNamed(p[1], p[0])
}

func (g *grammar) routineName() sqlparser.ProcedureName {
	p := g.path(2)
	return sqlparser.ProcedureName{Qualifier: sqlparser.NewTableIdent(p[1]), Name: sqlparser.NewColIdent(p[0])}
}

// columnName parses the name of a column or of a variable.
func (g *grammar) columnName() *sqlparser.ColName {
	first := g.next
	p := g.path(3)
	name := &sqlparser.ColName{Qualifier: tableNamed(p[2], p[1]), Name: sqlparser.NewColIdent(p[0])}
	g.place(name, g.since(first))
	return name
}

// startsClause reports whether a word that is not reserved comes next as a keyword, and not as an alias.
func (g *grammar) startsClause(word string) bool {
	if !g.sees(word) || g.endsAt(g.next+1) {
		return false
	}
	after := g.ahead(1)
	return !after.Is(",", ")", "from", "where", "group", "having", "window", "order", "limit", "union", "intersect", "except", "into",
		"for", "lock", "with", "set", "on", "using", "join", "inner", "cross", "natural", "straight_join", "use", "ignore", "force") &&
		!(after.Is("left", "right", "full") && g.ahead(2).Is("join", "outer"))
}

func backquote(name string) string { return "`" + strings.ReplaceAll(name, "`", "``") + "`" }

func quote(text string) string {
	return "'" + strings.NewReplacer(`\`, `\\`, `'`, `''`).Replace(text) + "'"
}
