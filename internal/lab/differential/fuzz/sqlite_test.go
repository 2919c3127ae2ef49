package fuzz

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"time"
)

// This file says in SQLite's dialect what SQLite lacks. The translation is imperfect, above all for types and
// collations. That is safe: a bad one loses us a vote, and is most unlikely to give the very rows that we do.

// askSQLite turns off its optimisations, which share some of the controls' faults. It has an error for its answer if sqlite3 is not installed.
func askSQLite(db *schema, st statement) (a answer) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	script := (&schema{tables: db.tables}).script(false)
	for _, v := range db.views {
		script = append(script, fmt.Sprintf("create view %s as %s", v.name, v.spellForSQLite()))
	}
	script = append(script, st.spellForSQLite())
	for _, name := range st.written() {
		script = append(script, "select * from "+name)
	}
	cmd := exec.CommandContext(ctx, "sqlite3", "-bail", "-quote", "-cmd", ".testctrl optimizations 0xffffffff", "-cmd", "pragma case_sensitive_like = on; pragma foreign_keys = on; pragma recursive_triggers = on")
	cmd.Stdin = strings.NewReader(sqliteDialect(strings.Join(script, ";\n")))
	out, err := cmd.CombinedOutput()
	if err != nil {
		return answer{err: fmt.Errorf("%w: %.200s", err, out)}
	}
	for line := range strings.Lines(string(out)) {
		a.rows = append(a.rows, "("+strings.Join(each(strings.Split(strings.TrimSuffix(line, "\n"), ","), sqliteField), ",")+")")
	}
	if !st.ordered() {
		slices.Sort(a.rows)
	}
	return a
}

// seconds reports whether SQLite's answer is the same as a server's. It has no numbers for its errors.
func (a answer) seconds(other answer) bool {
	failed := map[int]string{1062: "UNIQUE", 1451: "FOREIGN KEY", 1452: "FOREIGN KEY"}[other.code()]
	return a.equals(other) || failed != "" && a.err != nil && strings.Contains(a.err.Error(), failed+" constraint failed")
}

func sqliteField(field string) string {
	switch {
	case field == "NULL":
		return "null"
	case strings.HasPrefix(field, "'"):
		return field
	}
	return withoutZeros(field)
}

var (
	sqliteWords = strings.NewReplacer("<=>", "is", "straight_join", "join", "if(", "iif(", "nullif(", "nullif(", " xor ", " <> ", " div ", " / ",
		"greatest(", "max(", "least(", "min(", "char_length(", "length(", "substring(", "substr(", "union distinct", "union",
		"insert ignore", "insert or ignore", "on duplicate key update", "on conflict do update set", "unique key", "unique", " unsigned", "", " 00:00:00'", "'",
		" as signed", " as integer", " as datetime", " as text", " as date", " as text", " as time", " as text", " as binary", " as text")
	sqliteTypes = regexp.MustCompile(`(enum|set|varbinary)\([^)]*\)|blob|json\b| collate \w+`)
)

func sqliteDialect(text string) string {
	return sqliteTypes.ReplaceAllStringFunc(indexHint.ReplaceAllString(sqliteWords.Replace(text), ""), func(found string) string {
		switch {
		case !strings.HasPrefix(found, " collate"):
			return "text"
		case strings.HasSuffix(found, collations[0][0]):
			return " collate binary"
		case strings.HasSuffix(found, "_ci"):
			return " collate nocase"
		}
		return " collate rtrim"
	})
}

var sqliteFormulas = map[string]string{
	"concat($s, $s)": "($ || $)", "concat($s, $i)": "($ || $)", "concat($b, $b)": "($ || $)", "left($s, $#)": "substr($, 1, $)", "left($b, $#)": "substr($, 1, $)",
	"year($d)": "(0 + strftime('%Y', $))", "dayofmonth($d)": "(0 + strftime('%d', $))", "locate('b', $s)": "instr($, 'b')",
	"($e / 4)": "($ / 4.0)", "($i / 2)": "($ / 2.0)",
	"datediff($d, $d)": "cast(julianday(date($)) - julianday(date($)) as integer)", "(cast($i as signed) - $#)": "($ - $)",
	"($d + interval $# day)": "date($, $ || ' days')", "last_day($d)": "date($, 'start of month', '1 month', '-1 day')",
	"($d - interval 1 month)": "date($, '-1 month')",
	"field($i, 1, 2, 3)":      "(case $ when 1 then 1 when 2 then 2 when 3 then 3 else 0 end)",
}

func (n *node) inSQLite(text string, kids ...any) *node {
	n.sqlite = sqlf(text, kids...).spellForSQLite
	return n
}

// tabulatedInSQLite spells a function of a column as a list of its results.
func (n *node) tabulatedInSQLite(column string, arguments, results []string) *node {
	text := "(case " + column
	for i, argument := range arguments {
		text += " when " + argument + " then " + results[i]
	}
	return n.inSQLite(text + " end)")
}

func (n *node) spellForSQLite() string {
	if n.sqlite != nil {
		return n.sqlite()
	}
	kids := each(n.kids, func(kid *node) *node { return &node{text: kid.spellForSQLite()} })
	return (&node{text: n.text, isList: n.isList, kids: kids}).String()
}

// asWhereInSQLite is for a HAVING without groups. SQLite refuses that, but lets a WHERE name aliases.
func (n *node) asWhereInSQLite(where *node) {
	condition := n.kids[0]
	n.sqlite = func() string {
		if where.text == "" {
			return " where " + condition.spellForSQLite()
		}
		return " and " + condition.spellForSQLite()
	}
}

// parenthesized drops its parentheses for SQLite once the shrinker has left only a table in them, whose alias they would hide.
func parenthesized(join *node) *node {
	n := sqlf("($)", join)
	n.sqlite = func() string {
		if len(join.simpler) < 2 {
			return join.spellForSQLite()
		}
		return "(" + join.spellForSQLite() + ")"
	}
	return n
}

// quantified is ANY or ALL, which SQLite is told by their definition in three-valued logic.
func quantified(left *node, comparator, quantifier string, subquery *node) *node {
	decisive, otherwise := 1, 0
	if quantifier == "all" {
		decisive, otherwise = 0, 1
	}
	return sqlf(quantifiedText, left, comparator, quantifier, subquery).inSQLite(
		"(with q(c) as ($) select case when max(t = $) then $ when max(t is null) then null else $ end from (select $ $ c as t from q))",
		subquery, decisive, decisive, otherwise, left, comparator)
}

// combined is a set operation. Numbering the copies of each row turns INTERSECT ALL and EXCEPT ALL into the plain ones.
func combined(left *query, operator string, right *query) *query {
	q := &query{node: sqlf("$ $ $", left.node, operator, right.node).or(left.node, right.node), columns: left.columns}
	names := strings.Join(each(q.columns, func(c value) string { return c.name }), ", ")
	q.names = names
	numbered := ""
	if plain, counts := strings.CutSuffix(operator, " all"); counts && plain != "union" {
		operator, numbered = plain, ", row_number() over (partition by "+names+")"
	}
	q.inSQLite("select $ from (with l($) as ($), r($) as ($) select *$ from l $ select *$ from r)",
		names, names, left.node, names, right.node, numbered, operator, numbered)
	return q
}

// rollup spells WITH ROLLUP as a union of groupings, in each of which one more key is NULL.
type rollup struct {
	clause     *node
	keys, kept int
}

// newRollup replaces the keys with ones that it controls.
func newRollup(keys []value) *rollup {
	r := &rollup{clause: sqlf(" with rollup").inSQLite("").optional(), keys: len(keys)}
	for i, key := range keys {
		keys[i].node = key.copy()
		keys[i].sqlite = func() string {
			if i >= r.kept {
				return "null"
			}
			return key.spellForSQLite()
		}
	}
	return r
}

func (r *rollup) over(selection *node) *node {
	n := sqlf("$", selection)
	n.sqlite = func() string {
		var levels []string
		for r.kept = r.keys; r.kept == r.keys || r.kept >= 0 && r.clause.text != ""; r.kept-- {
			levels = append(levels, selection.spellForSQLite())
		}
		return "select * from (" + strings.Join(levels, " union all ") + ")"
	}
	return n
}

// joinedWriteInSQLite finds all the rows before it changes any. Without assignments it deletes them.
func joinedWriteInSQLite(targets []*table, aliases, assignments []*node, from *node) string {
	var found, writes []string
	for i, t := range targets {
		found = append(found, fmt.Sprintf("%v.id as k%d", aliases[i], i))
		write := "delete from " + t.name
		if assignments != nil {
			column, value := assignments[i].kids[1], assignments[i].kids[2]
			found = append(found, fmt.Sprintf("%s as v%d", value.spellForSQLite(), i))
			write = fmt.Sprintf("update %s set %v = (select v%d from found where k%[3]d = id)", t.name, column, i)
		}
		writes = append(writes, fmt.Sprintf("%s where id in (select k%d from found)", write, i))
	}
	return fmt.Sprintf("create table found as select %s from %s; %s", strings.Join(found, ", "), from.spellForSQLite(), strings.Join(writes, "; "))
}
