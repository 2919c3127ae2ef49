package fuzz

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// limit is an error of MySQL's that says nothing of a statement's values. Varve may then answer.
type limit struct {
	code               int
	message, statement string // patterns
	why                string
}

var beyondMySQL = []limit{
	{-1, ``, ``, "has crashed"},
	{3024, ``, ``, "has run out of time"},
	{1022, `duplicate key in table '.*#sql`, ``, "has failed in a temporary table of its own"},
	{1054, `in '(having|order) clause'`, ``, "does not see an outer column or an alias there"},
	{1247, `forward reference in item list`, ``, "takes no alias of an aggregate there"},
	{1064, "near 'select .*`", `\bv\d`, "cannot parse its own text of a view"},
	{1064, `near '\)`, `json_value\(json_array\([^()]*\)\)`, "wants a path for JSON_VALUE"},
	{1235, `ALL/ANY/SOME/IN subquery .* contained window functions`, ``, "takes no window function in that subquery"},
	{1305, `\.(distance|is_binary|\w*vec\w*) does not exist`, ``, "has no such function"},
	{1093, ``, `^(update|delete|insert|replace)`, "lets no write read its table"},
	{1443, ``, `^(update|delete|insert|replace)`, "lets no write read its table through a view"},
}

// limitMet returns the reason why MySQL has not answered, or "".
func limitMet(st statement, theirs answer) string {
	for _, l := range beyondMySQL {
		if l.code == theirs.code() && regexp.MustCompile(l.message).MatchString(theirs.err.Error()) && regexp.MustCompile(l.statement).MatchString(st.String()) {
			return l.why
		}
	}
	return ""
}

// checkWithMySQL reports whether the statement can be run again. If MySQL differs then we are wrong, unless there is evidence about this very case.
func (r *trial) checkWithMySQL(st statement, ours answer) bool {
	theirs := r.mySQL.ask(st)
	if why := r.settle(r.db, st, ours, theirs); why != "" {
		r.add("MySQL: %s", why)
		return true
	}
	name := caseName(st, ours)
	if why := faultOf(name); why != "" {
		r.add("MySQL: case %s, in which %s", name, why)
		return false
	}
	db := r.shrink(st, true, func(st statement) bool {
		a, b := r.unoptimized.ask(st), r.mySQL.ask(st)
		return !a.equals(b) && a.code() == ours.code() && b.code() == theirs.code() && r.mySQL.contradictsItself(st, a) == ""
	})
	drawn := fmt.Sprintf("ours: %v\nMySQL: %v", ours, theirs)
	ours, theirs = r.unoptimized.ask(st), r.mySQL.ask(st)
	mariaDB, sqlite := r.secondOpinions(db, st)
	why := cmp.Or(r.settle(db, st, ours, theirs), r.mySQL.disownsItsOrder(st, ours, mariaDB), r.mySQL.contradictsItselfIn(db, st, ours))
	if why == "" && mariaDB.equals(ours) && sqlite.seconds(ours) {
		why = "outvoted by MariaDB and SQLite"
	}
	if ours.equals(theirs) { // as when a kept write has left a table wrong
		why = ""
		r.t.Logf("the difference went away when the tables were loaded again. Before that,\n%s", drawn)
	}
	if why != "" {
		r.add("MySQL: once shrunken, %s", why)
		if *showExcused {
			r.t.Logf("%s\n%s;\n%v;\nours: %v\nMySQL: %v", why, strings.Join(db.script(false), ";\n"), st.node, ours, r.mySQL.ask(st))
		}
	} else {
		r.report(db, st, way{name: "MySQL", detail: "case " + name, ask: r.mySQL.ask})
		r.t.Logf("MariaDB: %v\nSQLite: %v", mariaDB, sqlite)
	}
	r.must(r.load(r.db, true))
	return false
}

// settle says why MySQL's answer does not speak against ours, or returns "".
func (r *trial) settle(db *schema, st statement, ours, theirs answer) string {
	switch {
	case theirs.equals(ours):
		return "same"
	case theirs.err != nil && ours.err != nil:
		return "fails too, with another error"
	case limitMet(st, theirs) != "":
		return limitMet(st, theirs)
	case theirs.code() == 1052 && qualifiedInHaving.MatchString(theirs.err.Error()):
		return "finds a qualified column ambiguous in HAVING if it is selected twice"
	case bothRaise(r.mySQL.ask, r.unoptimized.ask, db, st, theirs), bothRaise(r.unoptimized.ask, r.mySQL.ask, db, st, ours):
		return fmt.Sprintf("both have error %d for a part that only one has evaluated", max(ours.code(), theirs.code()))
	}
	return r.mySQL.contradictsItself(st, ours)
}

var restatements = []struct {
	how   string
	spell func(*node) string
}{
	{"without its optimisations", (*node).String},
	{"with operators spelled out as SQL defines them", (*node).byDefinition},
	{"with subqueries and ENUMs kept from its rewrites", (*node).insulated},
}

// contradictsItself says how to ask, for a control that has differed to give our answer after all. It returns "" if it never does.
func (c *control) contradictsItself(st statement, ours answer) string {
	for _, r := range restatements {
		if other := st.restated(r.spell); c.askNaively(other).equals(ours) || other.String() != st.String() && c.ask(other).equals(ours) {
			return "same, but only " + r.how
		}
	}
	return ""
}

// contradictsItselfIn is contradictsItself with the views restated too, and for a query without the keys that MySQL might use.
func (c *control) contradictsItselfIn(db *schema, st statement, ours answer) string {
	stored := map[string][][]string{} // the keys have kept some rows out
	for _, t := range db.tables {
		stored[t.name], _ = c.usual.fields("select " + namesOf(t.stored()) + " from " + t.name)
	}
	defer c.load(db)
	for _, r := range restatements {
		other := &schema{tables: db.tables, views: each(db.views, func(v view) view { return view{v.name, &query{node: verbatim(r.spell(v.node))}} })}
		if st.targets == nil {
			other.tables = each(db.tables, func(t *table) *table { return &table{name: t.name, columns: t.columns, rows: stored[t.name]} })
		}
		if c.load(other) == nil && c.contradictsItself(st, ours) != "" {
			return "same, but only without keys, and its views " + r.how
		}
	}
	return ""
}

// disownsItsOrder is for the warning that MySQL does not sort arrays and objects. The case must be shrunken, so that
// it needs that order. Our rows must then be the same in another order, or else MariaDB's answer.
func (c *control) disownsItsOrder(st statement, ours, mariaDB answer) string {
	c.usual.exec("begin", st.String())
	warnings := c.usual.query(false, "show warnings")
	c.usual.exec("rollback")
	theirs := c.ask(st)
	sameRows := slices.Equal(slices.Sorted(slices.Values(ours.rows)), slices.Sorted(slices.Values(theirs.rows)))
	if ours.err == nil && strings.Contains(strings.Join(warnings.rows, ""), "sorting of non-scalar JSON") && (sameRows || mariaDB.equals(ours)) {
		return "warns that it has not sorted JSON arrays or objects"
	}
	return ""
}

var (
	aliasUsed         = regexp.MustCompile(`\b([at]\d+)\.`)
	qualifiedInHaving = regexp.MustCompile(`'\w+\.\w+' in having clause`)
	callsOrTests      = regexp.MustCompile(`^\w*\(`)
)

// bothRaise reports whether the error that one side has for a statement comes from a part of
// it for which the second side has it too, once it must evaluate that for each row of its tables.
func bothRaise(first, second func(statement) answer, db *schema, st statement, other answer) (found bool) {
	if other.err == nil || isFault(other) || slices.ContainsFunc(beyondMySQL, func(l limit) bool { return l.code == other.code() }) {
		return false
	}
	roots := append(each(db.views, func(v view) *node { return v.node }), st.node)
	for _, root := range roots {
		whole := root.String()
		root.walk(func(n *node) {
			part := n.String()
			if found || !callsOrTests.MatchString(part) || strings.Contains(part, "select ") {
				return
			}
			from := []string{"(select 1) one"}
			for _, used := range aliasUsed.FindAllStringSubmatch(part, -1) {
				if source := cmp.Or(regexp.MustCompile(`\b[tv]\d+ `+used[1]+`\b`).FindString(whole), used[1]); !slices.Contains(from, source) {
					from = append(from, source)
				}
			}
			alone := statement{node: verbatim("select " + part + " from " + strings.Join(from, ", ") + " limit 100000")}
			if st.targets != nil {
				alone.failsOn = other.code()
			}
			found = first(alone).code() == other.code() && second(alone).code() == other.code()
		})
	}
	return found
}

func (r *trial) secondOpinions(db *schema, st statement) (mariaDB, sqlite answer) {
	if mariaDB.err = r.mariaDB.load(db); mariaDB.err == nil {
		mariaDB = r.mariaDB.askNaively(st)
	}
	return mariaDB, askSQLite(db, st)
}

// A contradiction must excuse our answer to a case that has it, and no other answer.
func TestContradictionsExcuseOnlyTheRightAnswer(t *testing.T) {
	if !*withControls {
		t.Skip("needs -controls")
	}
	r := &trial{servers: startServers(t, startControls(t), false)}
	t1 := &table{name: "t1", rows: [][]string{{"1", "-1"}}, columns: []*column{{name: "id", typ: "int"}, {name: "i1", typ: "int"}}}
	r.must(r.load(&schema{collation: collations[0][0], tables: []*table{t1}}, true))
	row := func(fields ...string) *node {
		return tuple(each(fields, func(text string) *node { return sqlf(text) }))
	}
	for _, condition := range []*node{
		sqlf(inText, "a.i1", "not ", listOf(", ", row("a.id", "18446744073709551615").kids)),
		sqlf(rowsText, row("a.id", "b.id"), "<", sqlf("($)", row("2", "0"))),
	} {
		st := statement{node: sqlf("select a.id from t1 a left join t1 b on b.id > 5 where $", condition)}
		ours := r.unoptimized.ask(st)
		if ours.equals(r.mySQL.ask(st)) {
			t.Errorf("%v: MySQL no longer has this fault", st)
		}
		if r.mySQL.contradictsItself(st, ours) == "" || r.mySQL.contradictsItself(st, answer{rows: []string{"(77)"}}) != "" {
			t.Errorf("%v: our answer %v is not the only one that is excused", st, ours)
		}
	}
}
