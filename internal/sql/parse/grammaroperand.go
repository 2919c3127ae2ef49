package parse

import (
	"strconv"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// operand parses an expression up to its first infix operator. word is the keyword of the next token.
func (g *grammar) operand(word string) sqlparser.Expr {
	switch g.peek().Kind {
	case Symbol:
		return g.afterSymbol(word)
	case AtName:
		return g.variable()
	case Word:
		if word != "" && !g.ahead(1).Is(".") {
			return g.afterKeyword(word)
		} else if g.atText() {
			return &sqlparser.UnaryExpr{Operator: National, Expr: g.textLiteral()}
		}
		return g.afterWord()
	case Name:
		return g.columnOrCall()
	}
	return g.literal()
}

func (g *grammar) afterSymbol(symbol string) sqlparser.Expr {
	switch symbol {
	case "(":
		return g.parenthesized()
	case "{":
		return g.escaped()
	case "+", "-":
		return signed(g.unary(symbol))
	case "~", "!":
		return g.unary(symbol)
	}
	return g.literal()
}

func (g *grammar) afterKeyword(word string) sqlparser.Expr {
	switch word {
	case "null":
		return g.nullOrLiteral()
	case "true", "false":
		g.next++
		return sqlparser.BoolVal(word == "true")
	case "binary":
		return g.unary(sqlparser.BinaryStr)
	case "case":
		return g.caseExpr()
	case "exists":
		g.next++
		return &sqlparser.ParenExpr{Expr: &sqlparser.ExistsExpr{Subquery: g.subquery()}}
	case "interval":
		return g.interval()
	case "row":
		g.next++
		return g.parenthesized()
	case "default":
		return g.defaultOf()
	case "match":
		return g.matchAgainst()
	}
	if word[0] == '_' { // a character set
		return g.unary(word + " ")
	}
	return g.reservedCall(word)
}

// afterWord parses an operand that begins with a word that is not reserved.
func (g *grammar) afterWord() sqlparser.Expr {
	switch t := g.peek(); {
	case g.ahead(1).Is("("):
		return g.call()
	case g.atTypedLiteral():
		return g.typedLiteral(strings.ToLower(g.advance().Text))
	case g.atText():
		return g.literal()
	case len(t.Text) > 1 && strings.EqualFold(t.Text[:2], "0x") && span(t.Text[2:], isHexDigit) == len(t.Text)-2: // 0X41 and 0x are names in MySQL
		return sqlparser.NewHexNum([]byte(g.advance().Text))
	}
	return g.columnOrCall()
}

func (g *grammar) columnOrCall() sqlparser.Expr {
	column := g.columnName()
	if g.peek().Kind != Symbol {
		return column
	}
	switch symbol := g.peek().Text; {
	case symbol == "(" && column.Qualifier.DbQualifier.IsEmpty():
		return g.arguments(&sqlparser.FuncExpr{Qualifier: column.Qualifier.Name, Name: column.Name}, anyArguments)
	case symbol == "->", symbol == "->>":
		g.next++
		return &sqlparser.BinaryExpr{Left: column, Operator: symbol, Right: g.nullOrLiteral()}
	}
	return column
}

// variable parses a variable, or an assignment to one. That binds least of all, so it takes all that follows.
func (g *grammar) variable() sqlparser.Expr {
	if !g.ahead(1).Is(":=") {
		return g.columnOrCall()
	}
	name := g.variableName()[len("@"):]
	g.require(!strings.HasPrefix(name, "@"))
	g.next++
	value := g.expr()
	g.sink(operandLevels)
	return Assign{&sqlparser.ParenExpr{Expr: value}, strings.Trim(name, "`")}
}

// parenthesized parses a subquery, a row, or an expression in parentheses.
func (g *grammar) parenthesized() sqlparser.Expr {
	if g.opensQuery(g.next) {
		return g.subquery()
	}
	items := enclosed(g, g.expr)
	if len(items) == 1 {
		return &sqlparser.ParenExpr{Expr: items[0]}
	}
	return sqlparser.ValTuple(items)
}

var escapedTypes = map[string]string{"d": "date", "t": "time", "ts": "timestamp", "date": "date", "time": "time", "timestamp": "timestamp"}

// escaped parses ODBC's {fn f(x)} and {d '2027-01-04'}.
func (g *grammar) escaped() sqlparser.Expr {
	g.expect("{")
	inside := &sqlparser.ParenExpr{}
	if kind := escapedTypes[strings.ToLower(g.token(Word))]; kind != "" && g.peek().Kind == String {
		inside.Expr = g.typedLiteral(kind)
	} else {
		inside.Expr = g.expr()
	}
	g.expect("}")
	return inside
}

func (g *grammar) unary(operator string) *sqlparser.UnaryExpr {
	g.next++
	return &sqlparser.UnaryExpr{Operator: operator, Expr: g.operation(ofCollate)}
}

// signed makes a sign part of a whole number, so that the least BIGINT is a literal.
func signed(e *sqlparser.UnaryExpr) sqlparser.Expr {
	const maxDigits = 100 // or each of many signs would copy a long text
	number, ok := e.Expr.(*sqlparser.SQLVal)
	switch {
	case !ok || number.Type != sqlparser.IntVal || len(number.Val) > maxDigits:
		return e
	case e.Operator == "+":
	case number.Val[0] == '-':
		number.Val = number.Val[1:]
	default:
		number.Val = append([]byte("-"), number.Val...)
	}
	return number
}

func (g *grammar) caseExpr() sqlparser.Expr {
	g.expect("case")
	c := &sqlparser.CaseExpr{}
	if !g.sees("when") {
		c.Expr = g.expr()
	}
	for g.require(g.sees("when")); g.take("when"); {
		condition := g.expr()
		g.expect("then")
		c.Whens = append(c.Whens, &sqlparser.When{Cond: condition, Val: g.expr()})
	}
	if g.take("else") {
		c.Else = g.expr()
	}
	g.expect("end")
	return c
}

// interval parses INTERVAL 1 DAY, or a call of the function of that name.
func (g *grammar) interval() sqlparser.Expr {
	if open := g.next + 1; !g.opensQuery(open) && g.hasComma(open) {
		return g.plainCall(someArguments)
	}
	g.next++
	return &sqlparser.IntervalExpr{Expr: g.groupedExpr(), Unit: g.identifier()}
}

// hasComma reports whether a parenthesis opens a list of more than one.
func (g *grammar) hasComma(open int) bool {
	for i, end := open+1, g.closing(open); i < end; i = max(i, g.closing(i)) + 1 {
		if g.tokens[i].Is(",") {
			return true
		}
	}
	return false
}

func (g *grammar) nullOrLiteral() sqlparser.Expr {
	if g.take("null") {
		return &sqlparser.NullVal{}
	}
	return g.literal()
}

// literal parses a string, a number or a placeholder.
func (g *grammar) literal() *sqlparser.SQLVal {
	switch t := g.peek(); {
	case t.Kind == Number && span(t.Text, isDigit) == len(t.Text):
		return g.constant(sqlparser.IntVal, g.advance().Text)
	case t.Kind == Number:
		return g.constant(sqlparser.FloatVal, g.advance().Text)
	case t.Kind == Bytes:
		return g.bytesLiteral()
	case g.take("?"):
		g.placeholders++
		return g.constant(sqlparser.ValArg, ":v"+strconv.Itoa(g.placeholders))
	}
	return g.textLiteral()
}

// constant makes a short literal in one allocation.
func (g *grammar) constant(kind sqlparser.ValType, text string) *sqlparser.SQLVal {
	c := new(struct {
		sqlparser.SQLVal
		short [16]byte
	})
	c.Type, c.Val = kind, append(c.short[:0:min(len(text), len(c.short))], text...)
	return &c.SQLVal
}

func (g *grammar) wholeNumber() *sqlparser.SQLVal {
	t := g.peek()
	g.require(t.Kind == Number && span(t.Text, isDigit) == len(t.Text))
	return g.literal()
}

func (g *grammar) bytesLiteral() *sqlparser.SQLVal {
	text := g.peek().Text
	kind, digits := sqlparser.BitVal, strings.TrimSuffix(text[2:], "'")
	switch {
	case text[1] == 'x':
		kind, digits = sqlparser.HexNum, text
	case text[0]|0x20 == 'x':
		kind = sqlparser.HexVal
		g.require(len(digits)%2 == 0 && span(digits, isHexDigit) == len(digits))
	default:
		g.require(strings.Trim(digits, "01") == "")
	}
	g.next++
	return g.constant(kind, digits)
}

// National is the operator of N'text', which is UTF-8 whatever the connection's character set.
const National = "n"

// atText reports whether 'text' or N'text' comes next.
func (g *grammar) atText() bool {
	t := g.peek()
	return t.Kind == String || t.Is("n") && g.ahead(1).Kind == String && g.ahead(1).Start == t.End()
}

// quoted parses a string, which goes on in any strings that follow it.
func (g *grammar) quoted() string {
	g.require(g.atText())
	g.take("n")
	first := g.advance().Value()
	if !g.atText() {
		return first
	}
	whole := []byte(first)
	for g.atText() {
		g.take("n")
		whole = append(whole, g.advance().Value()...)
	}
	return string(whole)
}

func (g *grammar) textLiteral() *sqlparser.SQLVal { return g.constant(sqlparser.StrVal, g.quoted()) }

func (g *grammar) atTypedLiteral() bool {
	return g.ahead(1).Kind == String && g.peek().Is("date", "time", "timestamp")
}

// skipLiteralType makes a plain string of DATE '2027-01-04', where the context converts it.
func (g *grammar) skipLiteralType() {
	if g.atTypedLiteral() {
		g.next++
	}
}

// typedLiteral parses the string that follows DATE, TIME or TIMESTAMP.
func (g *grammar) typedLiteral(kind string) TypedLiteral {
	text := g.token(String)
	to := &sqlparser.ConvertType{Type: strings.Replace(kind, "timestamp", "datetime", 1)}
	if _, fraction, ok := strings.Cut(text, "."); ok && kind != "date" {
		to.Length = g.constant(sqlparser.IntVal, strconv.Itoa(min(span(fraction, isDigit), 6)))
	}
	return TypedLiteral{&sqlparser.ConvertExpr{Name: "cast", Expr: g.constant(sqlparser.StrVal, text), Type: to}}
}
