package parse

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// repairs each take the token at which the parser failed. If they know why, they change the
// draft to say the same in another way, and return true. Trying one only after a failure
// means that none can spoil a statement which the parser understands as it is.
var repairs = []func(d *draft, at int) bool{
	(*draft).repairDefault,
	(*draft).repairChainedComparison,
	(*draft).repairComparedList,
	(*draft).repairParenthesizedQuery,
	(*draft).repairJoin,
	(*draft).repairFrame,
	(*draft).repairIndexHint,
	(*draft).repairFunction,
	(*draft).repairArgument,
	(*draft).repairNoise,
	(*draft).repairDeleteAlias,
	(*draft).repairVariableType,
	(*draft).repairInto,
	(*draft).repairName,
}

func (d *draft) repair(at int) bool {
	return slices.ContainsFunc(repairs, func(repair func(*draft, int) bool) bool { return repair(d, at) })
}

// repairChainedComparison writes a = b = c as (a = b) = c, and so a IS NULL = b and the like.
func (d *draft) repairChainedComparison(at int) bool {
	if !d.at(at).Is(comparisons...) && !d.at(at).Is("is") || at == 0 {
		return false
	}
	first := d.startOfComparison(at)
	if d.at(at).clause == inSet && d.startsAssignment(first) {
		for first < at && !d.at(first).Is("=", ":=") {
			first++
		}
		first++
	}
	compares := func(t Token) bool {
		return t.Is(comparisons...) || t.Is("is", "in", "like", "between", "regexp", "rlike")
	}
	if first >= at || d.shown[at].before != "" || !slices.ContainsFunc(d.tokens[first:at], compares) {
		return false
	}
	d.shown[first].before = d.shown[first].before + "("
	d.shown[at].before = ") "
	return true
}

// repairComparedList writes a = b IN (c) as a = (b IN (c)).
func (d *draft) repairComparedList(at int) bool {
	in := at
	if d.at(in).Is("not") {
		in++
	}
	last, start := d.closing(in+1), d.startOfComparison(at)
	if !d.at(in).Is("in") || last < 0 || d.shown[last].after != "" {
		return false
	}
	for i := at - 1; i > start; i-- {
		if d.tokens[i].Is(")") {
			i = int(d.tokens[i].partner)
		} else if d.tokens[i].Is(comparisons...) {
			d.wrap(i+1, last, "(", ")")
			return true
		}
	}
	return false
}

// repairJoin writes a JOIN b JOIN c ON x ON y as a JOIN (b JOIN c ON x) ON y. It also makes a
// plain join of a STRAIGHT_JOIN with USING, since no answer depends on the order of the tables.
func (d *draft) repairJoin(at int) bool {
	if !d.at(at).Is("on", "using") {
		return false
	}
	conditions := 0 // that have been passed, and whose joins have not
	for i := at - 1; i >= 0 && !d.tokens[i].Is("(", "from", "update"); i-- {
		switch t := d.tokens[i]; {
		case t.Is(")"):
			i = int(t.partner)
		case t.Is("on", "using"):
			conditions++
		case !t.Is("join", "straight_join"), d.at(i - 1).Is("natural"), d.at(i - 2).Is("natural"), d.at(i-3).Is("natural") && d.at(i-1).Is("outer"), d.at(i - 1).Is("for"):
		case conditions > 0:
			conditions--
		case t.Is("straight_join") && d.replace(i, i, "join"):
			return true
		case i+1 == at || strings.HasPrefix(d.shown[i+1].before, "("):
			return false
		default:
			d.wrap(i+1, at-1, "(", ")")
			return true
		}
	}
	return false
}

// repairFrame makes an interval of a frame's distance that is not a whole number, such as 0.5 PRECEDING.
func (d *draft) repairFrame(at int) bool {
	t := d.at(at)
	if t.Kind != Number || !d.at(at+1).Is("preceding", "following") {
		return false
	}
	return d.replace(at, at, "interval "+quote(numberStandIn+t.Text)+" day")
}

// startOfComparison returns the first token of the left side of the comparison operator at i.
func (d *draft) startOfComparison(i int) int {
	afterAnd, openCases := -1, 0 // an AND ends it, unless a BETWEEN comes before
	for i--; i >= 0; i-- {
		t := d.tokens[i]
		isPrefixNot := t.Is("not") && !d.at(i-1).Is("is") && !d.at(i+1).Is("in", "like", "between", "regexp", "rlike")
		switch {
		case t.Is(")") && t.partner >= 0:
			i = int(t.partner)
		case t.Is("end"):
			openCases++
		case openCases > 0 && t.Is("case"):
			openCases--
		case openCases > 0:
		case t.Is("between"):
			afterAnd = -1
		case t.Is("and") && afterAnd < 0:
			afterAnd = i + 1
		case isPrefixNot, t.Is("(", ",", ";", ":=", "&&", "and", "or", "xor", "select", "distinct", "all") && !d.at(i-1).Is(comparisons...),
			t.Is("||") && !d.options.PipesAsConcat,
			t.Is("where", "on", "having", "by", "set", "case", "when", "then", "else", "elseif", "while", "until"), t.Is("if") && !d.at(i+1).Is("("):
			return max(afterAnd, i+1)
		case t.Is("("), t.Is("update") && d.at(i-1).Is("key"):
			return max(afterAnd, i+1)
		}
	}
	return 0
}

// repairParenthesizedQuery deals with (SELECT ...) that is not part of a set operation.
func (d *draft) repairParenthesizedQuery(at int) bool {
	last := at - 1
	first := int(d.at(last).partner)
	hasTail := d.at(at).Is("order", "limit")
	if !d.at(last).Is(")") || first < 0 || !d.startsQuery(first) || d.shown[last].after != "" ||
		!hasTail && at < len(d.tokens) && !d.at(at).Is(")", ";", "for", "lock", "into", "on", "with", "union", "intersect", "except") {
		return false
	}
	hasOwn := false // an ORDER BY or LIMIT, or else a set operation, which binds tighter than what follows
	for i := first + 1; i < last; i = max(i, d.closing(i)) + 1 {
		hasOwn = hasOwn || d.tokens[i].Is("order", "limit", "with") || !hasTail && d.tokens[i].Is("union", "intersect", "except")
	}
	if hasOwn && (hasTail || d.at(at).Is("union", "intersect", "except")) {
		d.wrap(first, last, "select * from ", " "+backquote(queryStandIn))
		return true
	}
	d.replace(first, first, "")
	return d.replace(last, last, "")
}

// repairIndexHint keeps the first hint of a table, if that is about finding rows. No answer depends on the rest.
func (d *draft) repairIndexHint(at int) bool {
	first := at
	for first > at-4 && !(d.at(first).Is("use", "force", "ignore") && d.at(first+1).Is("index", "key")) {
		first--
	}
	open := first + 2
	for d.at(open).Is("for", "join", "order", "group", "by") {
		open++
	}
	switch last := d.closing(open); {
	case first == at-4 || last < 0:
		return false
	case slices.ContainsFunc(d.tokens[open+1:last], func(t Token) bool { return t.Kind > Name && !t.Is(",") }):
		return false // what is dropped is never parsed, yet a view or a routine would keep it in its text
	case at == first || last == open+1 || d.at(open-1).Is("by"):
		return d.replace(first, last, "")
	}
	return d.replace(first+1, open-1, "index")
}

// repairFunction deals with the forms of TRIM and SUBSTRING that have keywords between their arguments.
func (d *draft) repairFunction(at int) bool {
	if d.at(at - 1).Is("from") {
		at--
	}
	if !d.at(at).Is("from") {
		return false
	} else if d.at(at-1).Is("leading", "trailing", "both") {
		return d.replace(at, at, "' ' from")
	}
	open := at - 1
	for open >= 0 && !d.at(open).Is("(") {
		if d.at(open).Is(")") {
			open = int(d.at(open).partner)
		}
		open--
	}
	if !d.at(open-1).Is("substring", "substr", "mid") {
		return false
	}
	for i := at + 1; i < d.closing(open); i = max(i, d.closing(i)) + 1 {
		if d.tokens[i].Is("for") {
			d.replace(i, i, ",")
		}
	}
	return d.replace(at, at, ",")
}

// repairDefault makes a call of DEFAULT(column), which the parser takes only as a whole expression, and only with a plain name.
func (d *draft) repairDefault(at int) bool {
	const mostTokens = 8 // in DEFAULT(d.t.c)
	for i := at; i >= at-mostTokens; i-- {
		if d.at(i).Is("default") && d.closing(i+1) >= max(at-1, i+3) && d.closing(i+1) <= i+mostTokens {
			return d.replace(i, i, backquote(defaultStandIn))
		}
	}
	return false
}

// repairArgument puts a condition in parentheses, where it is an argument of a function with a syntax of its own.
func (d *draft) repairArgument(at int) bool {
	if !d.at(at).Is(comparisons...) && !d.at(at).Is("is", "in", "not", "like", "between", "regexp", "and", "or") {
		return false
	}
	ends := func(t Token) bool { return t.Is(",", "from", "for", "as", "using") }
	first, open := -1, at-1
	for ; open >= 0 && !d.at(open).Is("("); open-- {
		if d.at(open).Is(")") {
			open = int(d.at(open).partner)
		} else if first < 0 && ends(d.at(open)) {
			first = open + 1
		}
	}
	first = max(first, open+1)
	if !d.at(open-1).Is("trim", "substring", "substr", "mid", "extract", "timestampadd", "timestampdiff", "position") ||
		first == at || d.shown[first].before != "" {
		return false
	}
	end := at
	for end < d.closing(open) && !ends(d.at(end)) {
		end = max(end, d.closing(end)) + 1
	}
	d.wrap(first, end-1, "(", ")")
	return true
}

// repairNoise drops words that add nothing.
func (d *draft) repairNoise(at int) bool {
	switch t := d.at(at); {
	case t.Is("row") && d.at(at+1).Is("("), t.Is("inner") && d.at(at-1).Is("natural"),
		t.Is("all") && d.at(at-1).Is("(") && d.at(at-2).Kind == Word:
		return d.replace(at, at, "")
	case t.Is("*") && d.at(at-1).Is(".") && d.tokens[0].Is("delete"):
		return d.replace(at-1, at, "")
	case t.Is(".") && d.at(at+1).Is("*") && d.tokens[0].Is("delete"):
		return d.replace(at, at+1, "")
	case t.Is("nulls") && d.at(at-1).Is("respect"):
		return d.replace(at-1, at, "")
	case t.Is("int") && d.at(at-1).Is("signed", "unsigned"):
		return d.replace(at, at, "")
	case t.Is("(") && d.at(at-1).Is("row"):
		return d.replace(at-1, at-1, "")
	case t.Is("using") && d.at(at+1).Is("btree", "hash"), t.Is("respect") && d.at(at+1).Is("nulls"):
		return d.replace(at, at+1, "")
	}
	return false
}

// repairDeleteAlias passes the alias of DELETE FROM t AS x off as the name of a partition.
func (d *draft) repairDeleteAlias(at int) bool {
	from, alias := at-2, at
	if d.at(from).Is(".") {
		from -= 2
	}
	if d.at(alias).Is("as") {
		alias++
	}
	if !d.at(from).Is("from") || !d.at(from-1).Is("delete", "quick", "low_priority", "ignore") || d.at(alias).Kind > Name {
		return false
	}
	return d.replace(at, alias, "partition ("+backquote(aliasStandIn)+", "+d.at(alias).Text+")")
}

// repairVariableType spells BINARY, ASCII and the like after a variable's type as a character set and a collation.
func (d *draft) repairVariableType(at int) bool {
	first := at
	if d.at(at - 2).Is("charset") {
		first = at - 2
	} else if d.at(at-2).Is("set") && d.at(at-3).Is("char", "character") {
		first = at - 3
	}
	start := first - 1
	for start >= 0 && !d.at(start).Is("declare", "default", "for", ";") {
		start--
	}
	if !d.at(at).Is("binary", "ascii", "unicode", "byte") || !d.at(start).Is("declare") {
		return false
	}
	g, t, shown := &grammar{draft: d, next: first}, sqlparser.ColumnType{}, ""
	if g.takeEncoding(&t) != nil {
		return false
	}
	if t.Charset != "" {
		shown = "character set " + quote(t.Charset)
	}
	if t.Collate != "" || t.BinaryCollate {
		shown += " collate " + quote(cmp.Or(t.Collate, binaryStandIn))
	}
	return d.replace(first, g.next-1, shown)
}

// repairInto writes INTO x FOR UPDATE as FOR UPDATE INTO x, and so with the other locking clauses.
func (d *draft) repairInto(at int) bool {
	if !(d.at(at).Is("for") && d.at(at+1).Is("update", "share")) && !(d.at(at).Is("lock") && d.at(at+1).Is("in")) {
		return false
	}
	into, last := at-2, at
	for d.at(into).Is(",") {
		into -= 2
	}
	if !d.at(into).Is("into") || d.shown[into].text == "" {
		return false
	}
	for last+1 < len(d.tokens) && !d.at(last+1).Is(";", ")") {
		last++
	}
	var clause strings.Builder
	for _, s := range d.shown[into:at] {
		clause.WriteString(" " + s.text)
	}
	d.shown[last].after = clause.String() + d.shown[last].after // which may end a trigger's block
	return d.replace(into, at-1, "")
}

// overReserved are words that MySQL allows as names and the parser does not, in
// some places or all. Its names for privileges are too, but nobody wants those.
// PRIMARY is reserved in MySQL too, except in USE INDEX (PRIMARY).
var overReserved = []string{
	"bit_and", "bit_or", "bit_xor", "copy", "encrypted", "escape", "exclusive", "format", "inplace", "next", "now", "off", "plan", "primary",
	"returning", "shared", "std", "stddev", "substr", "substring", "system_time", "transactional", "variance", "vector", "yes",
	"group_concat", "json_arrayagg", "json_objectagg", "stddev_pop", "stddev_samp", "var_pop", "var_samp",
}

// neverAliases are further words that MySQL does not reserve, and that the parser takes for a column but not for a table's alias.
var neverAliases = []string{
	"account", "attribute", "comment", "contained", "execute", "extract", "file", "first", "full", "identified", "none",
	"password", "process", "reload", "shutdown", "super", "versions", "view",
}

// repairName quotes a name that the parser has no right to reserve. It looks at the two tokens
// before the failure too, since the parser may go a little way with what it takes for a keyword.
func (d *draft) repairName(at int) bool {
	before := at - 1
	for d.at(before).Is("if", "not", "exists") {
		before--
	}
	ofDatabase := d.at(before).Is("database", "schema") // where the parser takes no keyword at all for a name
	for i := at; i > at-3; i-- {
		t := d.at(i)
		isName := t.Is(overReserved...) || i == at && (ofDatabase && t.Kind == Word || t.Is(neverAliases...)) ||
			t.Kind == Name && !isQuote(t.Text[0])
		if isName && d.replace(i, i, backquote(t.Text)) {
			return true
		}
	}
	return false
}
