package fuzz

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

// checkWithMySQL reports whether the statement can be run again. If MySQL differs then we are wrong, unless it
// contradicts itself, or MariaDB and SQLite outvote it, or the shrunken case has one of its known faults.
func (r *trial) checkWithMySQL(st statement, ours answer) bool {
	theirs := r.mySQL.ask(st)
	switch {
	case theirs.equals(ours):
		r.add("MySQL: same")
		return true
	case theirs.err != nil && (ours.err != nil || theirs.code() != 1062):
		r.add("MySQL: has no answer, but error %d", theirs.code())
		return true // even after a crash or a timeout, or a busy machine would change what the seed draws next
	case dependsOnPlan(theirs, ours):
		r.add("MySQL: excused, as error %d depends on which rows are evaluated", ours.code())
		return true
	}
	if how := r.mySQL.contradictsItself(st, ours); how != "" {
		r.add("MySQL: same, but only %s", how)
		return true
	}
	db := r.shrink(st, true, func(st statement) bool {
		a, b := r.unoptimized.ask(st), r.mySQL.ask(st)
		return !a.equals(b) && a.code() == ours.code() && b.code() == theirs.code() && r.mySQL.contradictsItself(st, a) == ""
	})
	ours = r.unoptimized.ask(st)
	mariaDB, sqlite := r.secondOpinions(db, st)
	if why := excuse(db, st, ours, r.mySQL.ask(st), mariaDB, sqlite); why != "" {
		r.add("MySQL: excused, as %s", why)
		if *showExcused {
			r.t.Logf("excused, as %s\n%s;\n%v;\nours: %v\nMySQL: %v", why, strings.Join(db.script(false), ";\n"), st.node, ours, r.mySQL.ask(st))
		}
	} else {
		r.report(db, st, way{name: "MySQL", ask: r.mySQL.ask})
		r.t.Logf("MariaDB: %v\nSQLite: %v", mariaDB, sqlite)
	}
	r.must(r.load(r.db, true))
	return false
}

// contradictsItself says how to ask, for a control that has differed to give our answer after all. It returns "" if it never does.
func (c *control) contradictsItself(st statement, ours answer) string {
	defined := st.byDefinition()
	switch {
	case c.askNaively(st).equals(ours):
		return "without its optimisations"
	case defined.String() != st.String() && (c.ask(defined).equals(ours) || c.askNaively(defined).equals(ours)):
		return "with operators spelled out as SQL defines them"
	}
	return ""
}

func (r *trial) secondOpinions(db *schema, st statement) (mariaDB, sqlite answer) {
	if mariaDB.err = r.mariaDB.load(db); mariaDB.err == nil {
		mariaDB = r.mariaDB.askNaively(st)
	}
	return mariaDB, askSQLite(db, st)
}

var sortsArrays = regexp.MustCompile(`json_array\(.* order by `)

// excuse returns why MySQL is no guide to a shrunken case, or "".
func excuse(db *schema, st statement, ours, mySQL, mariaDB, sqlite answer) string {
	if mariaDB.equals(ours) && sqlite.seconds(ours) {
		return "MariaDB and SQLite both agree with us"
	}
	if sortsArrays.MatchString(st.String()) && slices.Equal(slices.Sorted(slices.Values(ours.rows)), slices.Sorted(slices.Values(mySQL.rows))) {
		return "MySQL has the same rows, and does not sort JSON arrays by their contents"
	}
	script := strings.Join(db.script(false), ";") + ";" + st.String()
	seconded := mariaDB.equals(ours) || sqlite.seconds(ours)
	for _, known := range knownFaults {
		if regexp.MustCompile(known.pattern).MatchString(script) && (seconded || known.alone && sqlite.err != nil) {
			return known.why
		}
	}
	return ""
}

// knownFaults are where MySQL 8.4 departs from SQL, or has no one answer. A pattern is only a guess at the cause of a
// disagreement, so it excuses nothing unless MariaDB or SQLite agrees with us.
var knownFaults = []struct {
	why, pattern string
	alone        bool // MariaDB has the fault too, and SQLite may refuse the statement
}{
	{why: "MySQL's MIN or MAX of an ENUM goes by its text or by its number, as the plan has it", pattern: `(enum|set)\('.*(min|max)\((distinct )?\w+\.s\d\)`},
	{why: "MySQL does not sort JSON arrays and objects by their contents", pattern: `values .*'[\[{].*\.j1\b.* order by `},
	{why: "MySQL loses a row that an outer join pads, if it is compared with a subquery's row", pattern: `(left|right) join .*\(\(\w+\.\w+, \w+\.\w+\) (<|<>|>=) \(select `},
	{why: "MySQL does not find a row of NULLs to be NOT IN an empty INTERSECT", pattern: `null.*\(\(\w+\.\w+, \w+\.\w+\) not in \(select [^()]* intersect `},
	{why: "MySQL keeps a correlated COUNT(DISTINCT) that HAVING has rejected", pattern: `\(select count\(distinct .* having `},
	{why: "MySQL drops the totals of a ROLLUP over a derived table of one row", pattern: `from \(select (count|sum|min|max)\(.* with rollup`},
	{why: "MySQL swaps the columns of a RIGHT JOIN that is joined again with USING", pattern: `select \* from .* right join .* using `},
	{why: "MySQL's JSON_VALID is NULL for NULL, but 0 for a column of numbers that holds it", pattern: `json_valid\(`},
	{why: "MySQL compares a string with a TIME column as a time, but with a computed TIME as text", pattern: `t1 time\(2\).*[( ]'-?\d\d:\d\d:\d\d'\)`},
	{why: "MySQL makes a correlated subquery NULL beside an aggregate of no rows", pattern: `select .*\(select .* where .*\b(min|max|sum|count)\(a\d+\.`, alone: true},
}

// A contradiction must excuse our answer to a case that has it, and no other answer.
func TestContradictionsExcuseOnlyTheRightAnswer(t *testing.T) {
	if !*withControls {
		t.Skip("needs -controls")
	}
	r := &trial{servers: startServers(t, startControls(t), false)}
	t1 := &table{name: "t1", rows: [][]string{{"1", "-1", "1999"}}, columns: []*column{{name: "id", typ: "int"}, {name: "i1", typ: "int"}, {name: "y1", typ: "year"}}}
	r.must(r.load(&schema{collation: collations[0][0], tables: []*table{t1}}, true))
	row := func(fields ...string) *node {
		return tuple(each(fields, func(text string) *node { return sqlf(text) }))
	}
	for _, condition := range []*node{
		sqlf(inText, "a.y1", "", listOf(", ", row("99", "98").kids)),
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
