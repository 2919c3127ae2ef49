package fuzz

import (
	"regexp"
	"strings"
)

const (
	errTimeout   = 1969
	sqliteAgrees = "SQLite agrees with us on the shrunken case"
)

// checkWithMariaDB reports whether the statement can be run again. If MariaDB differs, so must MariaDB without
// its optimisations, and SQLite must not side with us on the shrunken case, before we are taken to be wrong.
func (r *trial) checkWithMariaDB(st statement, ours answer) bool {
	if why := st.whyForeign(); why != "" {
		r.add("MariaDB: not asked, because of %s", why)
		return true
	}
	theirs := r.askMariaDB(r.theirs, st)
	switch {
	case theirs.equals(ours):
		r.add("MariaDB: same")
		return true
	case theirs.err != nil && (ours.err != nil || theirs.code() != 1062):
		r.add("MariaDB: has no answer, but error %d", theirs.code())
		return theirs.code() > 0 && theirs.code() != errTimeout
	case dependsOnPlan(theirs, ours):
		r.add("MariaDB: excused, as error %d depends on which rows are evaluated", ours.code())
		return true
	case r.askMariaDB(r.naive, st).equals(ours):
		r.add("MariaDB: same, but only without its optimisations")
		return true
	case askSQLite(r.db, st).seconds(ours):
		r.add("MariaDB: excused, as SQLite agrees with us")
		return true
	}
	db := r.shrink(st, true, func(st statement) bool {
		a, b := r.unoptimized.ask(st), r.askMariaDB(r.theirs, st)
		if a.equals(b) || a.code() != ours.code() || b.code() != theirs.code() {
			return false
		}
		return !r.askMariaDB(r.naive, st).equals(a)
	})
	ours = r.unoptimized.ask(st)
	if why := excuse(db, st, ours, r.askMariaDB(r.naive, st)); why != "" {
		r.add("MariaDB: excused, as %s", why)
		if *showExcused && why != sqliteAgrees {
			r.t.Logf("excused, as %s\n%s;\n%v;\nours: %v\nMariaDB: %v\nSQLite: %v", why, strings.Join(db.script(false), ";\n"), st.node, ours, r.askMariaDB(r.naive, st), askSQLite(db, st))
		}
	} else {
		r.report(db, st, way{"MariaDB", "", func(st statement) answer { return r.askMariaDB(r.naive, st) }})
		r.t.Log("SQLite: ", askSQLite(db, st))
	}
	r.must(r.load(r.db, true))
	return false
}

// excuse returns why MariaDB is no guide to a shrunken case, or "".
func excuse(db *schema, st statement, ours, theirs answer) string {
	vote := askSQLite(db, st)
	if vote.seconds(ours) {
		return sqliteAgrees
	}
	script := strings.Join(db.script(false), ";") + ";" + st.String()
	for _, known := range knownFaults {
		if regexp.MustCompile(known.pattern).MatchString(script) && (known.inSQLiteToo || !vote.seconds(theirs)) {
			return known.why
		}
	}
	if vote.err != nil && strings.Contains(vote.err.Error(), "misuse of aggregate") {
		return "MariaDB often errs on an outer query's aggregate in a subquery, and SQLite refuses one"
	}
	return ""
}

// knownFaults are where MariaDB 10.11 departs from SQL or from MySQL 8.0. A pattern is only a guess at the cause of a
// disagreement, so it excuses nothing if SQLite sides with MariaDB, unless SQLite is known to have the same fault.
var knownFaults = []struct {
	why, pattern string
	inSQLiteToo  bool
}{
	{"MariaDB tests IN, ANY and ALL before it computes their subquery's windows", `(in|any|all) \(select .* over \(`, false},
	{"MariaDB drops the DISTINCT under EXISTS in spite of an OFFSET", `exists \(select distinct .* offset`, true},
	{"MariaDB ignores an OFFSET after a DISTINCT of constants", `select distinct ([\d.e'-]+|cast\([^)]*\)) as \w+ from .* offset`, false},
	// SQLite has no ENUM, and so only its text.
	{"MariaDB compares an ENUM with a subquery's numbers by its text, and with others by its number", `(enum|set)\('.*\.s\d (not )?in \(select`, true},
	// SQLite has no YEAR either.
	{"MariaDB reads none of a list as years if one is too large, where MySQL reads each that it can", ` year.*\.y1 (not )?in \([^)]*\d{19}`, true},
	{"MariaDB leaves a stored generated column stale when a trigger of a joined UPDATE changes what it reads", ` stored.*set new\..*;update \w+ a\d`, false},
}
