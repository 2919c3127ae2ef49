package parse

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// routineStatement parses one statement of a trigger or a procedure, which may be compound.
func (g *grammar) routineStatement() (ast sqlparser.Statement) {
	outer := g.descend(1)
	if g.atLabel() || g.peek().Is("begin", "loop", "while", "repeat") {
		ast = g.labelled()
	} else if ast = g.control(); ast == nil {
		ast = g.embedded()
	}
	g.ascend(outer)
	return ast
}

// statements parses one or more, each with its semicolon, up to the word that ends their list.
func (g *grammar) statements() (all sqlparser.Statements) {
	for len(all) == 0 || g.atLabel() || !g.peek().Is("end", "else", "elseif", "when", "until") {
		all = append(all, g.routineStatement())
		g.expect(";")
	}
	return all
}

func (g *grammar) atLabel() bool { return g.ahead(1).Is(":") }

// labelled parses a block or a loop.
func (g *grammar) labelled() (ast sqlparser.Statement) {
	label := ""
	if g.atLabel() {
		label = g.identifier()
		g.next++
	}
	switch g.expect("begin", "loop", "while", "repeat") {
	case "begin":
		ast = g.block(label)
	case "loop":
		ast = &sqlparser.Loop{Label: label, Statements: g.statements()}
		g.expect("end loop")
	case "while":
		condition := g.expr()
		g.expect("do")
		ast = &sqlparser.While{Label: label, Condition: condition, Statements: g.statements()}
		g.expect("end while")
	case "repeat":
		statements := g.statements()
		g.expect("until")
		ast = &sqlparser.Repeat{Label: label, Statements: statements, Condition: g.expr()}
		g.expect("end repeat")
	}
	if label != "" && g.atIdentifier() {
		if end := g.identifier(); !strings.EqualFold(end, label) {
			g.failWith("End-label " + end + " without match")
		}
	}
	return ast
}

// block parses what follows BEGIN.
func (g *grammar) block(label string) sqlparser.Statement {
	outer, block := g.descend(blockLevels), &sqlparser.BeginEndBlock{Label: label}
	if g.atLabel() || !g.sees("end") {
		block.Statements = g.statements()
	}
	g.expect("end")
	g.ascend(outer)
	return block
}

// control parses the other statements that only a routine can have. It returns nil, and takes nothing, if none comes next.
func (g *grammar) control() sqlparser.Statement {
	switch g.takeOne("declare", "if", "case", "leave", "iterate", "return", "open", "fetch", "close") {
	case "declare":
		return g.declare()
	case "if":
		return g.ifStatement()
	case "case":
		return g.caseStatement()
	case "leave":
		return &sqlparser.Leave{Label: g.identifier()}
	case "iterate":
		return &sqlparser.Iterate{Label: g.identifier()}
	case "return":
		return &sqlparser.Return{Expr: g.expr()}
	case "open":
		return &sqlparser.OpenCursor{Name: g.identifier()}
	case "fetch":
		g.takeOne("next from", "from")
		name := g.identifier()
		g.expect("into")
		return &sqlparser.FetchCursor{Name: name, Variables: separated(g, g.identifier)}
	case "close":
		return &sqlparser.CloseCursor{Name: g.identifier()}
	}
	return nil
}

// embedded parses a statement of a routine that a client could also send.
func (g *grammar) embedded() sqlparser.Statement {
	first := g.next
	switch {
	case g.atBoundary():
		if bare := g.bareBoundary(); bare != nil {
			return bare
		}
		return g.nested()
	case g.isShow(), g.atDefinition(), g.sees("checksum"):
		return g.nested()
	case g.take("analyze table"): // which is refused when it is run
		g.skipTo()
		return &sqlparser.Analyze{}
	}
	return g.hinted(g.simpleStatement(), first)
}

// nested parses a statement that is run as one of its own, and so needs its own text and tokens.
func (g *grammar) nested() sqlparser.Statement {
	first := g.next
	g.skipTo()
	own := &grammar{text: g.textSince(first), inRoutine: true}
	own.tokens = must(tokenize(newLexer(own.text, g.statement.origin.options()), nil))
	inner := must(own.firstStatement(g.statement.origin &^ prepared))
	if inner.Kind == Account {
		return inner.AST
	}
	inner.Text = own.text
	g.placeholders += own.placeholders
	return &Nested{Inner: inner}
}

func (g *grammar) ifStatement() sqlparser.Statement {
	s := &sqlparser.IfStatement{}
	for more := true; more; more = g.take("elseif") {
		s.Conditions = append(s.Conditions, sqlparser.IfStatementCondition{Expr: g.expr(), Statements: g.then()})
	}
	s.Else = g.otherwise("end if")
	return s
}

func (g *grammar) caseStatement() sqlparser.Statement {
	s := &sqlparser.CaseStatement{}
	if !g.sees("when") {
		s.Expr = g.expr()
	}
	for g.require(g.sees("when")); g.take("when"); {
		s.Cases = append(s.Cases, sqlparser.CaseStatementCase{Case: g.expr(), Statements: g.then()})
	}
	s.Else = g.otherwise("end case")
	return s
}

func (g *grammar) then() sqlparser.Statements {
	g.expect("then")
	return g.statements()
}

func (g *grammar) otherwise(end string) (statements sqlparser.Statements) {
	if g.take("else") {
		statements = g.statements()
	}
	g.expect(end)
	return statements
}
