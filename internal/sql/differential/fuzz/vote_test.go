package fuzz

import (
	"regexp"
	"strings"
)

const errTimeout = 1969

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
	case askSQLite(r.db, st).equals(ours):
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
	if why := excuse(db, st, ours); why != "" {
		r.add("MariaDB: excused, as %s", why)
	} else {
		r.report(db, st, way{"MariaDB", "", func(st statement) answer { return r.askMariaDB(r.naive, st) }})
		r.t.Log("SQLite: ", askSQLite(db, st))
	}
	r.must(r.load(r.db, true))
	return false
}

// excuse returns why MariaDB is no guide to a shrunken case, or "".
func excuse(db *schema, st statement, ours answer) string {
	switch vote := askSQLite(db, st); {
	case vote.equals(ours):
		return "SQLite agrees with us on the shrunken case"
	case vote.err != nil && strings.Contains(vote.err.Error(), "misuse of aggregate"):
		return "MariaDB often errs on an outer query's aggregate in a subquery, and SQLite refuses one"
	}
	script := strings.Join(db.script(false), ";") + ";" + st.String()
	for _, known := range knownFaults {
		if regexp.MustCompile(known.pattern).MatchString(script) {
			return known.why
		}
	}
	return ""
}

// knownFaults are where MariaDB 10.11 departs from SQL or from MySQL 8.0, and SQLite cannot be asked.
var knownFaults = []struct{ why, pattern string }{
	{"MariaDB tests IN, ANY and ALL before it computes their subquery's windows", `(in|any|all) \(select .* over \(`},
	{"MariaDB drops the DISTINCT under EXISTS in spite of an OFFSET, as SQLite does", `exists \(select distinct .* offset`},
	{"MariaDB ignores an OFFSET after a DISTINCT of constants", `select distinct ([\d.e'-]+|cast\([^)]*\)) as \w+ from .* offset`},
	{"MariaDB takes the MIN or MAX of an ENUM or a SET for a number once it has stored it", `(enum|set)\('.*(min|max)\(a\d+\.s\d\)`},
	{"MariaDB compares an ENUM with a subquery's numbers by its text, and with others by its number", `(enum|set)\('.*\.s\d (not )?in \(select`},
	// The shrinker leaves two assignments only if one reads the other.
	{"MariaDB makes an UPDATE's assignments all at once if a subquery reads its table", `;update t\d set \w+ = (.*select.*, \w+ = |.*, \w+ = .*select)`},
}
