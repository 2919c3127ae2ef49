package parse

import (
	"math"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// callSyntax is what the grammar demands of a call. The binder checks the rest.
type callSyntax struct {
	least, most           int  // arguments
	quantified            bool // DISTINCT or ALL may come before them
	takesOver, demandsOne bool // a window
}

var (
	anyArguments  = callSyntax{most: math.MaxInt, quantified: true}
	someArguments = callSyntax{least: 1, most: math.MaxInt}
	aggregate     = callSyntax{least: 1, most: math.MaxInt, quantified: true, takesOver: true}
)

func windowed(least, most int) callSyntax {
	return callSyntax{least: least, most: most, takesOver: true, demandsOne: true}
}

// call parses a call of a function whose name is neither reserved nor quoted.
func (g *grammar) call() sqlparser.Expr {
	switch strings.ToLower(g.peek().Text) {
	case "count", "sum", "avg", "min", "max", "bit_and", "bit_or", "bit_xor", "json_arrayagg", "json_objectagg",
		"std", "stddev", "stddev_pop", "stddev_samp", "variance", "var_pop", "var_samp":
		return g.plainCall(aggregate)
	case "cast":
		return g.specialCall(g.cast)
	case "extract":
		return g.specialCall(g.extract)
	case "get_format":
		return g.specialCall(g.getFormat)
	case "group_concat":
		return g.specialCall(g.groupConcat)
	case "json_value":
		return g.specialCall(g.jsonValue)
	case "position":
		return g.specialCall(g.position)
	case "substr", "substring", "mid":
		return g.specialCall(g.substring)
	case "timestampadd", "timestampdiff":
		return g.specialCall(g.timestampArithmetic)
	case "trim":
		return g.specialCall(g.trim)
	}
	return g.plainCall(anyArguments)
}

// reservedCall parses a call of a function whose name is a reserved word.
func (g *grammar) reservedCall(word string) sqlparser.Expr {
	switch word {
	case "if", "left", "right", "insert", "repeat", "replace", "mod", "grouping":
		return g.plainCall(someArguments)
	case "database", "schema":
		return g.plainCall(anyArguments)
	case "row_number", "rank", "dense_rank", "percent_rank", "cume_dist":
		return g.plainCall(windowed(0, 0))
	case "first_value", "last_value", "ntile":
		return g.plainCall(windowed(1, 1))
	case "lag", "lead", "nth_value":
		return g.plainCall(windowed(1, math.MaxInt))
	case "current_date", "utc_date", "current_user":
		call := callOf(g.advance().Text)
		if g.take("(") {
			g.expect(")")
		}
		return call
	case "current_time", "current_timestamp", "localtime", "localtimestamp", "utc_time", "utc_timestamp":
		return g.clock()
	case "char":
		return g.specialCall(g.char)
	case "convert":
		return g.specialCall(g.convert)
	}
	g.require(word == "values")
	return g.specialCall(func(string) sqlparser.Expr { return &sqlparser.ValuesFuncExpr{Name: g.columnName()} })
}

func callOf(name string, arguments ...sqlparser.Expr) *sqlparser.FuncExpr {
	call := &sqlparser.FuncExpr{Name: sqlparser.NewColIdent(name)}
	for _, e := range arguments {
		call.Exprs = append(call.Exprs, &sqlparser.AliasedExpr{Expr: e})
	}
	return call
}

func (g *grammar) plainCall(syntax callSyntax) sqlparser.Expr {
	return g.arguments(callOf(g.advance().Text), syntax)
}

// arguments parses what follows the name of a function.
func (g *grammar) arguments(call *sqlparser.FuncExpr, syntax callSyntax) sqlparser.Expr {
	g.expect("(")
	call.Distinct = !g.take("all") && syntax.quantified && g.takeDistinct()
	for more := syntax.least > 0 || !g.sees(")"); more; more = g.take(",") {
		g.require(len(call.Exprs) < syntax.most)
		call.Exprs = append(call.Exprs, g.argument())
	}
	g.expect(")")
	if syntax.takesOver {
		g.take("respect nulls")
		call.Over = g.over()
		g.require(call.Over != nil || !syntax.demandsOne)
	}
	return call
}

func (g *grammar) takeDistinct() bool { return g.take("distinct") || g.take("distinctrow") }

func (g *grammar) argument() sqlparser.SelectExpr {
	if star := g.star(); star != nil {
		return star
	}
	return &sqlparser.AliasedExpr{Expr: g.expr()}
}

// clock parses CURRENT_TIME or the like, which always has its precision in the tree.
func (g *grammar) clock() sqlparser.Expr {
	name := g.advance().Text
	if g.take("( )") || !g.sees("(") {
		return callOf(name, g.constant(sqlparser.IntVal, "0"))
	}
	return callOf(name, g.optionalLength())
}

// specialCall parses a call that has a syntax of its own between its parentheses.
func (g *grammar) specialCall(inside func(name string) sqlparser.Expr) sqlparser.Expr {
	name := g.advance().Text
	g.expect("(")
	e := inside(name)
	g.expect(")")
	return e
}

func (g *grammar) groupedExpr() sqlparser.Expr {
	outer := g.descend(0)
	e := g.grouped(g.expr())
	g.ascend(outer)
	return e
}

func (g *grammar) nextArgument() sqlparser.Expr {
	g.expect(",")
	return g.groupedExpr()
}

func (g *grammar) cast(name string) sqlparser.Expr {
	cast := &sqlparser.ConvertExpr{Name: name, Expr: g.expr()}
	g.expect("as")
	cast.Type = g.castType()
	if g.take("array") {
		cast.Name = CastArray
	}
	return cast
}

func (g *grammar) convert(name string) sqlparser.Expr {
	e := g.expr()
	if g.expect(",", "using") == "using" {
		return &sqlparser.ConvertUsingExpr{Expr: e, Type: g.encodingName()}
	}
	return &sqlparser.ConvertExpr{Name: name, Expr: e, Type: g.castType()}
}

var castSynonyms = map[string]string{"character": "CHAR", "float4": "float", "float8": "double"}

func (g *grammar) castType() *sqlparser.ConvertType {
	t := &sqlparser.ConvertType{Type: g.peek().Text}
	word := g.expect("char", "character", "nchar", "binary", "signed", "unsigned", "decimal", "double", "real", "float", "float4", "float8",
		"date", "datetime", "time", "year", "json")
	if synonym, ok := castSynonyms[word]; ok {
		t.Type = synonym
	}
	switch word {
	case "char", "character":
		t.Length = g.optionalLength()
		if t.Charset = g.optionalCharset(); t.Charset == "" && g.atIdentifier() && !g.sees("array") && !g.sees("error on") {
			t.Charset = g.identifier() // such as ASCII
		} else {
			t.Operator = sqlparser.CharacterSetStr
		}
	case "nchar", "binary", "datetime", "time":
		t.Length = g.optionalLength()
	case "signed", "unsigned":
		g.takeOne("integer", "int")
	case "double":
		g.take("precision")
	case "decimal":
		if g.take("(") {
			t.Length = g.wholeNumber()
			if g.take(",") {
				t.Scale = g.wholeNumber()
			}
			g.expect(")")
		}
	}
	return t
}

func (g *grammar) optionalLength() (length *sqlparser.SQLVal) {
	if g.take("(") {
		length = g.wholeNumber()
		g.expect(")")
	}
	return length
}

func (g *grammar) char(string) sqlparser.Expr {
	char := &sqlparser.CharExpr{Exprs: separated(g, g.argument)}
	if g.take("using") {
		char.Type = g.encodingName()
	}
	return char
}

var (
	simpleUnits = []string{"year", "quarter", "month", "week", "day", "hour", "minute", "second", "microsecond"}
	allUnits    = append([]string{
		"year_month", "day_hour", "day_minute", "day_second", "day_microsecond", "hour_minute", "hour_second",
		"hour_microsecond", "minute_second", "minute_microsecond", "second_microsecond",
	}, simpleUnits...)
)

func (g *grammar) extract(name string) sqlparser.Expr {
	unit := g.spelling(allUnits...)
	g.expect("from")
	return &sqlparser.ExtractFuncExpr{Name: name, Unit: unit, Expr: g.groupedExpr()}
}

func (g *grammar) timestampArithmetic(name string) sqlparser.Expr {
	return &sqlparser.TimestampFuncExpr{Name: strings.ToLower(name), Unit: g.spelling(simpleUnits...), Expr1: g.nextArgument(), Expr2: g.nextArgument()}
}

func (g *grammar) getFormat(name string) sqlparser.Expr {
	return callOf(name, g.constant(sqlparser.StrVal, g.spelling("date", "datetime", "time", "timestamp")), g.nextArgument())
}

func (g *grammar) groupConcat(string) sqlparser.Expr {
	concat := &sqlparser.GroupConcatExpr{Separator: sqlparser.Separator{DefaultSeparator: true}}
	if g.takeDistinct() {
		concat.Distinct = sqlparser.DistinctStr
	} else if g.take("all") {
		concat.Distinct = sqlparser.AllStr
	}
	concat.Exprs, concat.OrderBy = separated(g, g.argument), g.orderBy()
	if g.take("separator") {
		concat.Separator = sqlparser.Separator{SeparatorString: g.quoted()}
	}
	return concat
}

func (g *grammar) jsonValue(name string) sqlparser.Expr {
	if g.sees(")") {
		return callOf(name)
	}
	args := separated(g, g.expr)
	if g.sees(")") {
		return callOf(name, args...)
	}
	g.require(len(args) == 2)
	g.statement.NewSyntax = "JSON_VALUE with RETURNING, ON EMPTY or ON ERROR"
	to := &sqlparser.ConvertType{Type: "char", Length: g.constant(sqlparser.IntVal, "512")}
	if g.take("returning") {
		to = g.castType()
	}
	responses := []sqlparser.Expr{&sqlparser.NullVal{}, sqlparser.BoolVal(false), &sqlparser.NullVal{}, sqlparser.BoolVal(false)}
	for next := 0; next < len(responses) && !g.sees(")"); next += 2 {
		word := g.expect("null", "error", "default")
		var fallback sqlparser.Expr = &sqlparser.NullVal{}
		if word == "default" {
			fallback = g.value()
		}
		g.expect("on")
		if next > 0 || !g.take("empty") {
			g.expect("error")
			next = 2
		}
		responses[next], responses[next+1] = fallback, sqlparser.BoolVal(word == "error")
	}
	return callOf(JSONValue, append(append(args, &sqlparser.ConvertExpr{Name: "cast", Expr: &sqlparser.NullVal{}, Type: to}), responses...)...)
}

func (g *grammar) position(string) sqlparser.Expr {
	sought := g.value()
	g.expect("in")
	return callOf("LOCATE", sought, g.groupedExpr())
}

func (g *grammar) substring(name string) sqlparser.Expr {
	text := g.expr()
	if g.take(",") {
		return callOf(name, append([]sqlparser.Expr{text}, separated(g, g.expr)...)...)
	} else if !g.take("from") {
		return callOf(name, text)
	}
	from := g.expr()
	if g.takeOne("for", ",") == "" {
		return callOf(name, text, from)
	}
	length := g.expr()
	// The two kinds of node are printed differently, and so are stored differently in a table's expressions.
	column, _ := text.(*sqlparser.ColName)
	literal, _ := text.(*sqlparser.SQLVal)
	if strings.EqualFold(name, "mid") || column == nil && (literal == nil || literal.Type != sqlparser.StrVal) {
		return callOf(name, text, from, length)
	}
	return &sqlparser.SubstrExpr{Name: column, StrVal: literal, From: g.grouped(from), To: g.grouped(length)}
}

var trimmedEnds = []phrase[string]{{"leading", sqlparser.Leading}, {"trailing", sqlparser.Trailing}, {"both", sqlparser.Both}}

func (g *grammar) trim(string) sqlparser.Expr {
	trim := &sqlparser.TrimExpr{Pattern: g.constant(sqlparser.StrVal, " "), Dir: sqlparser.Both}
	ends, saysEnds := takePhrase(g, trimmedEnds)
	if saysEnds {
		trim.Dir = ends
	}
	if !saysEnds || !g.sees("from") {
		trim.Str = g.groupedExpr()
		if !saysEnds && !g.sees("from") {
			return trim
		}
		trim.Pattern = trim.Str
	}
	g.expect("from")
	trim.Str = g.groupedExpr()
	return trim
}

var searchModes = []phrase[string]{
	{"in boolean mode", sqlparser.BooleanModeStr},
	{"in natural language mode with query expansion", sqlparser.NaturalLanguageModeWithQueryExpansionStr},
	{"in natural language mode", sqlparser.NaturalLanguageModeStr},
	{"with query expansion", sqlparser.QueryExpansionStr},
}

func (g *grammar) matchAgainst() sqlparser.Expr {
	g.expect("match")
	match := &sqlparser.MatchExpr{}
	if g.sees("(") {
		match.Columns = enclosed(g, g.argument)
	} else {
		match.Columns = separated(g, func() sqlparser.SelectExpr { return &sqlparser.AliasedExpr{Expr: g.columnName()} })
	}
	g.expect("against (")
	match.Expr = g.value()
	match.Option, _ = takePhrase(g, searchModes)
	g.expect(")")
	return match
}
