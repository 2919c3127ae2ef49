package fuzz

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/sql/sqltest"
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
	if why := r.excuse(db, st, ours, r.askMariaDB(r.naive, st)); why != "" {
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
func (r *trial) excuse(db *schema, st statement, ours, theirs answer) string {
	vote := askSQLite(db, st)
	if vote.seconds(ours) {
		return sqliteAgrees
	}
	script := strings.Join(db.script(false), ";") + ";" + st.String()
	if why := r.avoidedFault(db, st, script, ours); why != "" {
		return why
	}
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
}

// avoidableFaults are faults of MariaDB's that a rewording avoids, without changing the right answer. One of
// these excuses a case only if MariaDB then gives exactly our answer, so unlike a pattern it cannot hide a fault of ours.
var avoidableFaults = []struct {
	why    string
	reword func(string) string
}{
	{"MariaDB reads none of a list as years if one is too large, where MySQL reads each that it can", withoutOversizedYears},
	{"MariaDB leaves a stored generated column stale when a trigger of a joined UPDATE changes what it reads", withVirtualColumns},
}

var (
	yearList  = regexp.MustCompile(`(\.y1 (?:not )?in \()([^()]*)\)`)
	oversized = regexp.MustCompile(`^ *-?\d{19,}$`)
)

// withoutOversizedYears drops from IN lists the numbers that no year can equal.
func withoutOversizedYears(text string) string {
	return yearList.ReplaceAllStringFunc(text, func(list string) string {
		parts := yearList.FindStringSubmatch(list)
		kept := slices.DeleteFunc(strings.Split(parts[2], ","), oversized.MatchString)
		if len(kept) == 0 {
			return list
		}
		return parts[1] + strings.Join(kept, ",") + ")"
	})
}

// withVirtualColumns has generated columns computed as they are read, so that none can be stale.
func withVirtualColumns(text string) string { return strings.ReplaceAll(text, ") stored", ") virtual") }

// askReworded leaves MariaDB with the reworded schema, so the caller must load one again.
func (r *trial) askReworded(db *schema, st statement, reword func(string) string) answer {
	r.theirs.reword, r.naive.reword = reword, reword
	defer func() { r.theirs.reword, r.naive.reword = nil, nil }()
	if err := loadInto(db, r.theirs, r.naive); err != nil {
		return answer{err: err}
	}
	return r.askMariaDB(r.naive, st)
}

// avoidedFault returns the fault of MariaDB's that is shown to be the whole of a disagreement, or "".
func (r *trial) avoidedFault(db *schema, st statement, script string, ours answer) string {
	for _, fault := range avoidableFaults {
		if fault.reword(script) == script {
			continue
		}
		theirs := r.askReworded(db, st, fault.reword)
		r.must(loadInto(db, r.theirs, r.naive))
		if theirs.err == nil && theirs.equals(ours) {
			return fault.why
		}
	}
	return ""
}

// Each avoidable fault must excuse our answer to a case that has it, and no other answer.
func TestAvoidableFaultsExcuseOnlyTheRightAnswer(t *testing.T) {
	if !*withMariaDB {
		t.Skip("needs -mariadb")
	}
	mariaDB := sqltest.StartMariaDB(t)
	if mariaDB == nil {
		t.Fatal("mariadbd is not installed")
	}
	r := &trial{servers: startServers(t, mariaDB, false)}
	t1 := &table{name: "t1", rows: [][]string{{"1", "1", "1999"}, {"2", "2", "2001"}}, columns: []*column{
		{name: "id", typ: "int", notNull: true}, {name: "i1", typ: "int"}, {name: "y1", typ: "year"},
		{name: "i9", typ: "bigint", generated: " as (abs(i1)) stored"},
	}}
	t1.triggers = []string{"create trigger t1_0 before update on t1 for each row begin set new.i1 = (new.id + 1) % 5 + 5; end"}
	db := &schema{collation: collations[0][0], tables: []*table{t1}}
	for i, st := range []statement{
		{node: sqlf("select a1.id from t1 a1 where a1.y1 in (99, 18446744073709551615)")},
		{node: sqlf("update t1 a1 join t1 a2 on a2.id = a1.id + 1 set a1.y1 = a2.y1"), targets: []*table{t1}},
	} {
		r.must(r.load(db, true))
		ours, theirs := r.unoptimized.ask(st), r.askMariaDB(r.naive, st)
		if ours.equals(theirs) {
			t.Errorf("%v: MariaDB no longer has this fault, so remove its excuse", st)
		}
		if why := r.excuse(db, st, ours, theirs); why != avoidableFaults[i].why {
			t.Errorf("%v: ours %v and MariaDB's %v have the excuse %q", st, ours, theirs, why)
		}
		if why := r.excuse(db, st, answer{rows: []string{"(77)"}}, theirs); why != "" {
			t.Errorf("%v: a wrong answer is excused, as %s", st, why)
		}
	}
}
