package parse

import (
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// These name the functions, and the table, that stand in for syntax until restore replaces them.
const (
	anyStandIn     = "varve:any"
	allStandIn     = "varve:all"
	rollupStandIn  = "varve:rollup"
	assignStandIn  = "varve:assign"
	literalStandIn = "varve:literal"
	defaultStandIn = "varve:default"
	shareStandIn   = "varve:share"
	queryStandIn   = "varve:query"
	numberStandIn  = "varve:number"
	accountStandIn = "varve:account"
	binaryStandIn  = "varve:binary"
	aliasStandIn   = "varve:alias"
)

var comparisons = []string{"=", "<>", "!=", "<", "<=", ">", ">=", "<=>"}

var compoundUnits = []string{
	"year_month", "day_hour", "day_minute", "day_second", "day_microsecond", "hour_minute", "hour_second",
	"hour_microsecond", "minute_second", "minute_microsecond", "second_microsecond",
}

func backquote(name string) string { return "`" + strings.ReplaceAll(name, "`", "``") + "`" }

func quote(text string) string {
	return "'" + strings.NewReplacer(`\`, `\\`, `'`, `''`).Replace(text) + "'"
}

// respell rewrites all that needs it whether or not the parser would complain.
func (d *draft) respell() (err error) {
	const maxAssignments, maxLookahead = 1024, 1 << 20 // each looks ahead for its end, and they may overlap
	assignments, lookahead := 0, 0
	for i := 0; i < len(d.tokens) && err == nil; i++ {
		switch t := d.tokens[i]; {
		case t.Kind <= Name && !isQuote(t.Text[0]) && strings.ContainsFunc(t.Text, func(c rune) bool { return c > unicode.MaxASCII || c == '$' }):
			d.replace(i, i, backquote(t.Text))
		case t.Is("binary") && d.setsEncoding(i):
			d.replace(i, i, "'binary'") // the parser takes the bare word only for an operator
		case t.Kind == Word:
			err = d.respellWord(i)
		case t.Kind == String && (strings.Contains(t.Text, `\%`) || strings.Contains(t.Text, `\_`)):
			d.replace(i, i, quote(t.Value())) // the parser would drop the backslash
		case t.Kind == Name && strings.HasPrefix(t.Value(), "@") && !d.at(i-1).Is("as"):
			err = sqlerr.Unsupported.New("A name that begins with @ is not supported")
		case t.Kind == Bytes && strings.HasPrefix(t.Text, "0b"):
			d.replace(i, i, "b'"+t.Text[len("0b"):]+"'")
		case t.Kind == AtName:
			err = d.respellVariable(i)
		case t.Is(":=") && d.at(i-1).Kind == AtName && !(t.clause == inSet && d.startsAssignment(i-1)):
			assignments++
			if assignments > maxAssignments || lookahead > len(d.tokens)+maxLookahead {
				return errTooDeep
			}
			lookahead += d.respellAssignment(i) - i
		case t.Is("{", "}"):
			d.respellEscape(i)
		case t.Kind == Unclosed && !d.afterRoutine(i):
			err = d.syntaxError(i, "syntax error")
		}
	}
	if err != nil {
		return err
	}
	return d.respellRoutine()
}

// setsEncoding reports whether a token is the whole value of a variable for a character set or a collation, as in a dump.
func (d *draft) setsEncoding(i int) bool {
	name := strings.ToLower(d.at(i - 2).Text)
	return d.at(i).clause == inSet && d.at(i-1).Is("=", ":=") && (i == len(d.tokens)-1 || d.at(i+1).Is(",", ";")) &&
		(strings.Contains(name, "character_set_") || strings.Contains(name, "collation_"))
}

// afterRoutine reports whether a token may belong to a later statement than the first.
func (d *draft) afterRoutine(i int) bool {
	for j := range i {
		if d.tokens[j].Is(";") {
			d.tokens, d.shown = d.tokens[:i], d.shown[:i]
			return true
		}
	}
	return false
}

func (d *draft) respellWord(i int) error {
	t, before, next := d.tokens[i], d.at(i-1), d.at(i+1)
	switch closing := d.closing(i + 1); {
	case t.Is("select") && !d.tokens[0].Is("grant", "revoke"):
		d.shown[i].after = " /*" + strconv.Itoa(i) + "*/" // for restore to find its list in the text
	case t.Is("exists") && closing > 0:
		d.wrap(i, closing, "(", ")") // which lets it be an operand
	case t.Is("any", "some", "all") && closing > 0 && before.Is(comparisons...) && d.startsQuery(i+1):
		d.replace(i, i, "")
		for extra := 1; d.closing(i+1+extra) == closing-extra; extra++ {
			d.replace(i+1+extra, i+1+extra, "")
			d.replace(closing-extra, closing-extra, "")
		}
		if t.Is("all") {
			d.wrap(i+1, closing, backquote(allStandIn)+"(", ")")
		} else {
			d.wrap(i+1, closing, backquote(anyStandIn)+"(", ")")
		}
	case t.Is("with") && next.Is("rollup") && before.clause == inGrouping:
		d.replace(i, i+1, ", "+backquote(rollupStandIn)+"()")
	case t.Is("for") && next.Is("share") && d.at(i+2).Is("of"):
		d.replace(i+1, i+2, "update of "+backquote(shareStandIn)+",")
	case t.Is("for") && next.Is("share"):
		d.replace(i+1, i+1, "update of "+backquote(shareStandIn))
	case t.Is("date", "time", "timestamp") && next.Kind == String && !before.Is("default", "of"):
		d.replace(i, i, "") // the parser would keep only the string
		d.wrap(i+1, i+1, backquote(literalStandIn)+"("+quote(strings.ToLower(t.Text))+", ", ")")
	case t.Is("n") && next.Kind == String && t.End() == next.Start:
		d.replace(i, i, "")
	case t.Is("unknown") && (before.Is("is") || before.Is("not") && d.at(i-2).Is("is")):
		d.replace(i, i, "null")
	case t.Is(compoundUnits...) && !next.Is("from"), t.Is(compoundUnits...) && !before.Is("("):
		d.replace(i, i, backquote(t.Text))
	case t.Is("ignore") && before.Is("delete", "low_priority", "quick") && slices.ContainsFunc(d.tokens[max(0, i-3):i], isDelete):
		d.replace(i, i, ignoreComment)
	case t.Is("interval") && d.hasComma(i+1):
		d.replace(i, i, backquote(t.Text)) // the function of that name
	case t.Is("table", "values") && d.mayStartQuery(i):
		d.respellShortQuery(i)
	case i == 0 && t.Is("alter"):
		if first, last := d.ownAccount(); first > 0 {
			d.replace(first, last, backquote(accountStandIn))
		}
	case t.Is("privileges") && before.Is("all") && next.Is("on") && d.tokens[0].Is("revoke"):
		d.replace(i, i, "") // the parser has that optional word only in GRANT
	case t.Is("distinctrow"):
		d.replace(i, i, "distinct")
	case t.Is("high_priority", "sql_big_result", "sql_small_result", "sql_buffer_result"),
		t.Is("low_priority", "delayed", "quick") && before.Is("insert", "replace", "update", "delete", "low_priority") && !next.Is("set", "=", ","):
		d.replace(i, i, "") // these only advise
	case t.Is("names") && t.clause == inSet && d.startsAssignment(i) && d.at(i+2).Is("collate"):
		return d.respellNames(i)
	}
	return nil
}

// ownAccount returns the tokens of USER() or CURRENT_USER in an ALTER USER, or zeros.
func (d *draft) ownAccount() (first, last int) {
	g := &grammar{draft: d}
	if g.takeOne("alter user if exists", "alter user") == "" {
		return 0, 0
	}
	first = g.next
	if g.takeOne("user ( )", "current_user ( )", "current_user") == "" || g.peek().Kind == AtName {
		return 0, 0
	}
	return first, g.next - 1
}

// AltersOwnAccount reports whether an ALTER USER is of the session's own account. Its tree then has a stand-in for the name.
func (s *Statement) AltersOwnAccount() bool {
	first, _ := (&draft{tokens: s.Tokens}).ownAccount()
	return first > 0
}

func isDelete(t Token) bool { return t.Is("delete") }

// startsQuery reports whether a parenthesis opens a query.
func (d *draft) startsQuery(i int) bool {
	for d.at(i).Is("(") {
		i++
	}
	return d.at(i).Is("select", "with", "table", "values")
}

// hasComma reports whether a parenthesis opens a list of more than one.
func (d *draft) hasComma(open int) bool {
	for i := open + 1; i < d.closing(open); i = max(i, d.closing(i)) + 1 {
		if d.tokens[i].Is(",") {
			return true
		}
	}
	return false
}

// mayStartQuery reports whether what comes before a token can be followed by a query.
func (d *draft) mayStartQuery(i int) bool {
	if d.at(i-1).Is("all", "distinct") {
		i--
	}
	return i == 0 || d.at(i-1).Is("(", "union", "intersect", "except") || d.at(i).Is("table") && d.tokens[0].Is("insert", "replace")
}

// respellShortQuery writes TABLE t, and VALUES ROW(...), ... as a SELECT.
func (d *draft) respellShortQuery(i int) {
	if d.at(i).Is("table") {
		d.replace(i, i, "select * from")
		return
	}
	last := i
	for row := i + 1; d.at(row).Is("row") && d.closing(row+1) > 0 && (row == i+1 || d.at(row-1).Is(",")); row = last + 2 {
		last = d.closing(row + 1)
	}
	if last > i {
		d.wrap(i, last, "select * from (", ") "+backquote(queryStandIn))
	}
}

// respellEscape takes a brace of ODBC's {oj a LEFT JOIN b ON c}, {fn f(x)} or {d '2027-01-04'} for a parenthesis.
func (d *draft) respellEscape(i int) {
	if d.at(i).Is("}") {
		d.replace(i, i, ")")
	} else if d.at(i+1).Kind == Word {
		d.replace(i, i+1, "(")
		if kind := map[string]string{"d": "date", "t": "time", "ts": "timestamp"}[strings.ToLower(d.at(i+1).Text)]; kind != "" && d.at(i+2).Kind == String {
			d.wrap(i+2, i+2, backquote(literalStandIn)+"("+quote(kind)+", ", ")")
		}
	}
}

func (d *draft) startsAssignment(i int) bool {
	return d.at(i-1).Is("set") || d.at(i-1).Is(",") && !d.at(i-1).nested
}

// respellNames keeps the COLLATE of SET NAMES, which the parser would drop, as a further assignment.
func (d *draft) respellNames(i int) error {
	named := d.at(i + 3)
	if named.Is("default") || named.Kind > String {
		return nil
	}
	collation, err := sql.ParseCollation("", strings.ToLower(named.Value()), false)
	if err != nil {
		return err
	}
	if charset, _ := sql.ParseCharacterSet(strings.ToLower(d.at(i + 1).Value())); charset != collation.CharacterSet() {
		return sql.ErrCollationInvalidForCharSet.New(collation.Name(), d.at(i+1).Value())
	}
	d.replace(i+2, i+3, ", collation_connection = "+quote(collation.Name()))
	return nil
}

// respellVariable spells a quoted name in the one way that the parser knows. It leaves the host of an account alone.
func (d *draft) respellVariable(i int) error {
	t := d.tokens[i]
	at := strings.IndexAny(t.Text, "'\"`")
	if at < 0 || d.at(i-1).End() == t.Start && d.at(i-1).Kind <= String && !d.at(i-1).Is("select", "set") {
		return nil
	}
	switch name := t.Text[at+1 : len(t.Text)-1]; {
	case strings.ContainsAny(name, "'\"`\\"):
		return sqlerr.Unsupported.New("A quote in the name of a variable is not supported")
	case span(name, isWordByte) == len(name):
		d.replace(i, i, t.Text[:at]+name)
	default:
		d.replace(i, i, t.Text[:at]+backquote(name))
	}
	return nil
}

// respellAssignment makes a call of @a := x. That operator binds least of all, so x ends only where an operand is followed by no operator.
// It returns the last token of x.
func (d *draft) respellAssignment(i int) int {
	last, wantsOperand, openCases, openIntervals := i, true, 0, 0
scan:
	for j := i + 1; j < len(d.tokens); last, j = j, j+1 {
		switch t := d.tokens[j]; {
		case d.closing(j) > 0:
			j, wantsOperand = d.closing(j), false
		case t.Is(",", ")", ";"):
			break scan
		case t.Is("case"):
			openCases++
		case t.Is("end") && openCases > 0:
			openCases, wantsOperand = openCases-1, false
		case openCases > 0:
		case t.Is("interval"):
			openIntervals++
		case t.Kind == Symbol && !t.Is("?"), t.Is("and", "or", "xor", "not", "div", "mod", "like", "escape", "in", "is", "between", "regexp", "rlike", "collate", "binary", "over"):
			wantsOperand = true
		case wantsOperand, t.Kind == String && (d.at(j-1).Kind == String || d.at(j-1).Kind == Word && standsOnlyForItself(d.tokens, j)):
			wantsOperand = false
		case openIntervals > 0:
			openIntervals--
		default:
			break scan
		}
	}
	d.replace(i, i, ",")
	d.shown[i-1].before += backquote(assignStandIn) + "("
	d.shown[last].after += ")"
	return last
}
