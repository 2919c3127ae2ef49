package parse

import (
	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// precedence says how tightly an operator binds.
type precedence uint8

const (
	noOperator precedence = iota
	ofOr
	ofXor
	ofAnd
	ofNot
	ofComparison // and IS
	ofPredicate  // IN, LIKE, REGEXP, BETWEEN and MEMBER OF
	ofBitOr
	ofBitAnd
	ofShift
	ofSum
	ofProduct
	ofConcat // || under PIPES_AS_CONCAT
	ofBitXor
	ofCollate // which binds tighter even than a sign
)

// infix returns the operator that comes next, as a tree spells it.
func (g *grammar) infix() (string, precedence) {
	switch word := g.keyword(); word {
	case "":
		if g.sees("member of") {
			return MemberOf, ofPredicate
		}
	case "or", "||":
		if word == "||" && g.statement.origin&pipesAsConcat != 0 {
			return word, ofConcat
		}
		return word, ofOr
	case "xor":
		return word, ofXor
	case "and", "&&":
		return word, ofAnd
	case "=", "<", ">", "<=", ">=", "!=", "<=>", "is":
		return word, ofComparison
	case "<>":
		return sqlparser.NotEqualStr, ofComparison
	case "in", "like", "regexp", "rlike", "between", "not":
		return word, ofPredicate
	case "|":
		return word, ofBitOr
	case "&":
		return word, ofBitAnd
	case "<<", ">>":
		return word, ofShift
	case "+", "-":
		return word, ofSum
	case "*", "/", "%", "div":
		return word, ofProduct
	case "mod":
		return sqlparser.ModStr, ofProduct
	case "^":
		return word, ofBitXor
	case "collate":
		return word, ofCollate
	}
	return "", noOperator
}

// expr parses any expression.
func (g *grammar) expr() sqlparser.Expr { return g.operation(ofOr) }

// value parses an expression that has no comparison or logic outside parentheses.
func (g *grammar) value() sqlparser.Expr { return g.operation(ofBitOr) }

// operation parses an expression whose operators bind at least so tightly, by precedence climbing.
func (g *grammar) operation(loosest precedence) (left sqlparser.Expr) {
	outer, first, tightest := g.descend(1), g.next, ofCollate
	switch word := g.keyword(); {
	case word == "not" && loosest <= ofNot && !g.ahead(1).Is("."):
		g.next++
		left, tightest = &sqlparser.NotExpr{Expr: g.operation(ofNot)}, ofNot
	case word == "default" && loosest <= ofNot && !g.ahead(1).Is("."):
		left, tightest = g.wholeDefault()
	default:
		left = g.operand(word)
	}
	left = g.operators(left, first, loosest, tightest)
	g.ascend(outer)
	return left
}

// operators applies to an operand, which began at the token first, those that follow it within a range of precedence.
func (g *grammar) operators(left sqlparser.Expr, first int, loosest, tightest precedence) sqlparser.Expr {
	for operator, p := g.infix(); loosest <= p && p <= tightest; operator, p = g.infix() {
		g.sink(1)
		left, tightest = g.applied(left, first, operator, p), p
		if p == ofPredicate { // these do not chain
			tightest = ofComparison
		}
	}
	return left
}

// applied parses an operator and what follows it. The left operand began at the token first.
func (g *grammar) applied(left sqlparser.Expr, first int, operator string, p precedence) sqlparser.Expr {
	switch p {
	case ofPredicate:
		return g.predicate(left)
	case ofConcat:
		return g.concatenation(left, first)
	}
	g.next++
	switch p {
	case ofOr:
		return &sqlparser.OrExpr{Left: left, Right: g.operation(p + 1)}
	case ofXor:
		return &sqlparser.XorExpr{Left: left, Right: g.operation(p + 1)}
	case ofAnd:
		return &sqlparser.AndExpr{Left: left, Right: g.operation(p + 1)}
	case ofComparison:
		if operator == "is" {
			return &sqlparser.IsExpr{Expr: left, Operator: g.truth()}
		}
		return &sqlparser.ComparisonExpr{Left: g.grouped(left), Operator: operator, Right: g.comparand()}
	case ofCollate:
		return &sqlparser.CollateExpr{Expr: left, Collation: g.encodingName()}
	}
	right := g.operation(p + 1)
	if _, ok := left.(*sqlparser.IntervalExpr); ok {
		right = g.afterLeadingInterval(right)
	}
	return &sqlparser.BinaryExpr{Left: left, Operator: operator, Right: right}
}

// afterLeadingInterval completes the date in INTERVAL 1 DAY + date. MySQL adds that interval last, even to a comparison.
func (g *grammar) afterLeadingInterval(date sqlparser.Expr) sqlparser.Expr {
	for g.sees("+ interval") || g.sees("- interval") {
		g.sink(1)
		date = &sqlparser.BinaryExpr{Left: date, Operator: g.advance().Text, Right: g.operation(ofProduct)}
	}
	if _, p := g.infix(); p >= ofComparison {
		g.statement.Misleading = sqlerr.Unsupported.New("An operator after INTERVAL ... + date is not supported, as MySQL applies it to the date alone; write date + INTERVAL ...")
	}
	return date
}

// grouped puts parentheses around a condition that is an operand. Tables keep their expressions as printed trees.
func (g *grammar) grouped(e sqlparser.Expr) sqlparser.Expr {
	switch e.(type) {
	case *sqlparser.ComparisonExpr, *sqlparser.IsExpr, *sqlparser.RangeCond, *sqlparser.NotExpr, *sqlparser.AndExpr, *sqlparser.OrExpr, *sqlparser.XorExpr:
		g.sink(operandLevels)
		return &sqlparser.ParenExpr{Expr: e}
	}
	return e
}

// truth parses what follows IS.
func (g *grammar) truth() string {
	operator := "is "
	if g.take("not") {
		operator = "is not "
	}
	if g.take("unknown") {
		return operator + "null"
	}
	return operator + g.expect("null", "true", "false")
}

// comparand parses the right side of a comparison.
func (g *grammar) comparand() sqlparser.Expr {
	if g.ahead(1).Is("(") && g.peek().Is("any", "some", "all") && g.startsQuery(g.next+1) {
		all := g.advance().Is("all")
		return Quantified{g.subquery(), all}
	}
	first := g.next
	right := g.operation(ofPredicate)
	for isIn(right) { // a = b IN (c) + 1, which MySQL refuses
		right = g.operators(g.grouped(right), first, ofPredicate, ofCollate)
	}
	return g.grouped(right)
}

func isIn(e sqlparser.Expr) bool {
	c, ok := e.(*sqlparser.ComparisonExpr)
	return ok && (c.Operator == sqlparser.InStr || c.Operator == sqlparser.NotInStr)
}

func (g *grammar) predicate(left sqlparser.Expr) sqlparser.Expr {
	if g.take("member of") {
		g.expect("(")
		array := g.value()
		g.expect(")")
		return callOf(MemberOf, left, array)
	}
	not := ""
	if g.take("not") {
		not = "not "
	}
	switch operator := g.expect("in", "like", "between", "regexp", "rlike"); operator {
	case "in":
		return &sqlparser.ComparisonExpr{Left: left, Operator: not + operator, Right: g.candidates()}
	case "like":
		return g.like(left, not+operator)
	case "between":
		from := g.value()
		g.expect("and", "&&")
		return &sqlparser.RangeCond{Left: left, Operator: not + operator, From: from, To: g.grouped(g.operation(ofPredicate))}
	}
	return &sqlparser.ComparisonExpr{Left: left, Operator: not + sqlparser.RegexpStr, Right: g.value()}
}

// candidates parses what follows IN.
func (g *grammar) candidates() sqlparser.Expr {
	g.take("row")
	if g.opensQuery(g.next) {
		return g.subquery()
	}
	return sqlparser.ValTuple(enclosed(g, g.expr))
}

// like parses what follows LIKE.
func (g *grammar) like(left sqlparser.Expr, operator string) sqlparser.Expr {
	like := &sqlparser.ComparisonExpr{Left: left, Operator: operator, Right: g.value()}
	if g.startsClause("escape") {
		g.next++
		like.Escape = g.value()
	}
	return like
}

// wholeDefault parses DEFAULT or DEFAULT(column) at the start of an expression. It returns the tightest operator that may follow.
func (g *grammar) wholeDefault() (sqlparser.Expr, precedence) {
	if !g.ahead(1).Is("(") {
		g.next++
		return &sqlparser.Default{}, ofNot
	}
	of := g.defaultOf()
	if operator, p := g.infix(); of.Qualifier.IsEmpty() && !g.inView() && (p < ofComparison || operator == "is") {
		return &sqlparser.Default{ColName: of.Name.String()}, ofComparison
	}
	return of, ofCollate
}

func (g *grammar) defaultOf() DefaultOf {
	g.expect("default (")
	of := DefaultOf{g.columnName()}
	g.expect(")")
	return of
}

// encodingName parses the name of a character set or of a collation.
func (g *grammar) encodingName() string {
	if g.sees("binary") {
		return g.advance().Text
	}
	return g.identifierOrText()
}

func (g *grammar) identifierOrText() string {
	if g.atText() {
		return g.quoted()
	}
	return g.identifier()
}

// optionalCharset parses CHARACTER SET and its name.
func (g *grammar) optionalCharset() string {
	if g.takeOne("character set", "char set", "charset") == "" {
		return ""
	}
	return g.encodingName()
}
