package storage_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/sql/catalog"
)

// computedByPreviousRelease makes a table in which that release gave g another value in row 1, and in no other.
func computedByPreviousRelease(t *testing.T, kind string, rows int) *fixture {
	f := newFixture(t)
	f.exec("create table t (id int primary key, n int, g int as (if(n = 1, -1, n)) " + kind + ", key (g))")
	f.load("t (id, n)", rows, func(i int) string { return fmt.Sprint(i, ", ", i) })
	f.redescribe("t", func(t *catalog.Table) { t.Semantics, t.Columns[2].Generated = version.DecodedLiterals, "(`n`)" })
	return f
}

func TestAStoredValueThatThisReleaseComputesDifferentlyIsFoundAndRewritten(t *testing.T) {
	for _, rows := range []int{3, 1100} { // the second takes a job
		f := computedByPreviousRelease(t, "stored", rows)
		f.exec("insert into t (id, n) values (-1, 5000)", "alter table t add other int, algorithm = instant", "alter table t add key (n)")
		if report := f.verify(); len(report.Violations) != 1 || !strings.Contains(report.Violations[0], "column g") {
			t.Errorf("a check says %v", report.Violations)
		}
		listed := f.survey().Unconfirmed[0]
		f.expect(listed.Confirm, "error 1235")
		f.exec(listed.Rebuild)
		f.expect("select id from t where g = 1", "1")
		if left, report := f.survey().Unconfirmed, f.verify(); left != nil || report.Violations != nil {
			t.Errorf("afterwards: %v, %v", left, report.Violations)
		}
	}
}

func TestACheckNamesATimeFromTextThatAnUpgradeWillCorrect(t *testing.T) {
	for text, named := range map[string]int{"2024-02-29 12:00:00": 1, "2024-02-29 12:00:00+03:00": 0} { // the second depends on its writer's zone
		f := newFixture(t)
		f.exec("create table t (id int primary key, at varchar(30), g datetime as ('2000-01-01') stored)", "insert into t (id, at) values (1, '"+text+"')")
		f.redescribe("t", func(t *catalog.Table) { t.Semantics, t.Columns[2].Generated = version.DecodedLiterals, "(`at`)" })
		if report := f.verify(); len(report.Violations) != named || report.Problems != nil {
			t.Errorf("with %s, a check says %v and %v", text, report.Violations, report.Problems)
		}
	}
}

func TestNoRewriteCorrectsAStoredValueUnseenByTheFeed(t *testing.T) {
	withFeed := func(kind string) *fixture {
		f := computedByPreviousRelease(t, kind, 3)
		if _, err := f.engine.Feeds().Switch(t.Context(), []string{"d", "on"}); err != nil {
			t.Fatal(err)
		}
		return f
	}
	f := withFeed("stored")
	f.expect("alter table t force", "error 1235")
	f.expect("alter table t modify id varchar(9)", "error 1235")
	f.expect("select g from t where id = 1", "-1")
	f.exec("update t set n = 9 where id = 1", "alter table t with validation", "alter table t force")

	withFeed("virtual").exec("alter table t force") // which changes only an index
}

func TestConfirmingATableCorrectsItsIndexesOnExpressions(t *testing.T) {
	for _, rows := range []int{3, 1100} {
		f := computedByPreviousRelease(t, "virtual", rows)
		if report := f.verify(); len(report.Violations) != 1 || !strings.Contains(report.Violations[0], "index g") {
			t.Errorf("a check says %v", report.Violations)
		}
		f.expect("delete from t where id = 1", "error 1235") // or its entry would stay
		f.expect("update t set n = 9 where id = 1", "error 1235")
		f.exec("update t set n = 9 where id = 2", "delete from t where id = 2", "alter table t with validation")
		f.expect("select id from t force index (g) where g in (-1, 1)", "1")
		f.expect("delete from t where id = 1", "ok 1")
		if left, report := f.survey().Unconfirmed, f.verify(); left != nil || report.Violations != nil {
			t.Errorf("afterwards: %v, %v", left, report.Violations)
		}
	}
}

func TestConfirmingAcceptsWhatWritersInOtherZonesStored(t *testing.T) {
	f, gate := newFixtureAt(t, version.OldestServed)
	f.exec("create table t (id int primary key, at timestamp, j json, g date as (date(at)) stored, m json as (j->'$.a') stored, s text as (repeat(id, 90000)) stored)")
	for id, zone := range []string{"+00:00", "+09:00", "America/Santiago"} {
		f.exec("set time_zone = '"+zone+"'", fmt.Sprintf(`insert ignore into t (id, at, j) values (%d, '2027-01-02 03:00:00', '{"a": [1.5]}')`, id))
	}
	gate.Raise(version.Latest)
	f.expect("alter table t with validation, algorithm = inplace, lock = none", "ok 0")
	f.expect("select distinct g from t", "2027-01-02")
	if left := f.survey().Unconfirmed; left != nil {
		t.Errorf("afterwards: %v", left)
	}
}

// That release refuses a table with a later stamp than its own.
func TestNoTableIsStampedBeyondThePreviousReleaseUntilThatIsGone(t *testing.T) {
	f, _ := newFixtureAt(t, version.OldestServed)
	f.exec("create table t (n int, g int as (n + 1) stored)", "alter table t with validation", "alter table t force")
	f.redescribe("t", func(table *catalog.Table) {
		if table.Semantics > version.DecodedLiterals {
			t.Errorf("its stamp is %d", table.Semantics)
		}
	})
}

// The other expression stands for release 0.2.0, which deletes the entry that it computes without looking for it.
func TestNoQueryReadsAnIndexThatThePreviousReleaseMayHaveKeyedOtherwise(t *testing.T) {
	f := newFixture(t)
	f.exec("create table t (id int primary key, s char(9), at int as (locate('e', s)), g int as (at), key (g))", "insert into t (id, s) values (1, 'e')")
	ours := ""
	f.redescribe("t", func(t *catalog.Table) { ours, t.Columns[2].Generated = t.Columns[2].Generated, "(7)" })
	f.exec("delete from t where id = 1", "insert into t (id, s) values (2, 'xe')")
	f.redescribe("t", func(t *catalog.Table) { t.Semantics, t.Columns[2].Generated = version.DecodedLiterals, ours })
	for range 2 {
		for _, hint := range []string{"", "force index (g)"} {
			f.expect("select count(*) from t "+hint+" where g = 1", "0")
			f.expect("select id from t "+hint+" where g = 2", "2")
			f.expect("select id from t "+hint, "2")
		}
		f.exec("alter table t with validation")
	}
	if !f.searches("select id from t where g = 2") {
		t.Error("the index is not used once it is confirmed")
	}
}

func TestAnUnconfirmedColumnDoesNotStandInForItsExpression(t *testing.T) {
	f := newFixture(t)
	f.exec("create table t (id int primary key, s char(9), g bigint as (locate('e', s)) stored, key (g))")
	ours := ""
	f.redescribe("t", func(t *catalog.Table) { ours, t.Columns[2].Generated = t.Columns[2].Generated, "(7)" })
	f.exec("insert into t (id, s) values (1, 'xe')")
	f.redescribe("t", func(t *catalog.Table) { t.Semantics, t.Columns[2].Generated = version.DecodedLiterals, ours })
	f.expect("select id from t where locate('e', s) = 2", "1")
}

func TestTheUsualIndexesOnExpressionsServeThroughoutAnUpgrade(t *testing.T) {
	for expression, serves := range map[string]bool{
		"lower(trim(s))": true, "j->>'$.a'": true, "cast(j->>'$.a' as char(9)) collate utf8mb4_bin": true, "json_value(j, '$.a')": true,
		"if(d is null, s, null)": true, "coalesce(d, '2000-01-01')": true, "date(d)": true, "unhex(md5(concat(s, id + 1)))": true, "nullif(s, '')": true,
		"locate('e', s)": false, "lower(regexp_replace(s, 'x*', 'y'))": false, "if(j, 1, 0)": false, "coalesce(f, 0)": false, "json_search(j, 'one', s)": false,
		"not j": false, "cast(s as time(6))": false, "s * j->'$.a'": false,
	} {
		f, _ := newFixtureAt(t, version.OldestServed)
		f.exec("create table t (id int primary key, s char(9), j json, d datetime, f float, g varbinary(99) as (" + expression + "), key (g))")
		if got := f.searches("select id from t where g = 'a'"); got != serves {
			t.Errorf("the index on %s is used: %v", expression, got)
		}
	}
}

// Each constant is what release 0.2.0 computes.
func TestAnIndexFindsANumberThatThePreviousReleaseSpelledOtherwise(t *testing.T) {
	for _, c := range []struct{ column, theirs, ours, ordinary string }{
		{"char(30) as (j->>'$.a')", "'1.2345678901234565e15'", "'1234567890123456.5'", "'1234567890123456789'"},
		{"char(9) as (j->'$.a')", "'1.2345678'", "'123456789'", "'12345'"},
		{"int as (cast(j->>'$.a' as signed))", "1", "2147483647", "12345"},
	} {
		f := newFixture(t)
		f.exec("create table t (id int primary key, j json, g " + c.column + ", key (g))")
		ours := ""
		f.redescribe("t", func(t *catalog.Table) { ours, t.Columns[2].Generated = t.Columns[2].Generated, "("+c.theirs+")" })
		f.exec(`insert into t (id, j) values (1, '{"a": 1234567890123456.5}')`)
		f.redescribe("t", func(t *catalog.Table) { t.Semantics, t.Columns[2].Generated = version.DecodedLiterals, ours })
		const count = "select count(*) from t force index (g) where g "
		f.expect(count+"= "+c.ordinary, "0") // its plan must not serve the next
		f.expect(count+"= "+c.ours, "1")
		f.expect(count+"in ("+c.ordinary+", "+c.ours+")", "1")
		f.expect(count+">= "+c.ours, "1")
		f.expect(count+"= "+c.theirs, "0")
		f.expect("select g from t force index (g) order by g", strings.Trim(c.ours, "'"))
		if !f.searches("select id from t where g = " + c.ordinary) {
			t.Errorf("the index on %s is not searched for %s", c.column, c.ordinary)
		}
	}
}

// searches reports whether a query of one table is planned with the index g.
func (f *fixture) searches(query string) bool {
	const keyColumn = 6 // of EXPLAIN
	return strings.Split(f.answer("explain "+query), " | ")[keyColumn] == "g"
}

func TestAUniqueIndexFindsTheDuplicatesOfWhatThePreviousReleaseComputedOtherwise(t *testing.T) {
	f := newFixture(t)
	f.exec("create table t (id int primary key, s char(9), g int as (locate('e', s)), unique (g))")
	ours := ""
	f.redescribe("t", func(t *catalog.Table) { ours, t.Columns[2].Generated = t.Columns[2].Generated, "(3)" })
	f.exec("insert into t (id, s) values (1, 'xe')")
	f.redescribe("t", func(t *catalog.Table) { t.Semantics, t.Columns[2].Generated = version.DecodedLiterals, ours })
	f.expect("insert into t (id, s) values (2, 'ye')", "error 1062")
	f.expect("insert into t (id, s) values (2, 'xxe') on duplicate key update id = 9", "error 1235")
	f.exec("insert into t (id, s) values (2, 'e')")
	f.expect("select count(*) from t", "2")
}

// That release trusts the index after a rollback, so it must find each row under the key that it computes.
func TestAnIndexKeepsThePreviousReleasesTypeOfATimestampUntilItIsConfirmed(t *testing.T) {
	f, gate := newFixtureAt(t, version.Release030)
	f.exec("create table t (id int primary key, at timestamp, g varchar(20) as (json_type(json_extract(json_array(at), '$[0]'))), s varchar(20) as (g) stored, key (g))",
		"insert into t (id, at) values (1, '2027-01-02')")
	f.expect("select g from t", "DATETIME")
	gate.Raise(version.Latest)
	f.expect("alter table t with validation", "error 1235")
	f.exec("update t set id = 2", "alter table t force")
	f.expect("select s from t force index (g) where g = 'TIMESTAMP'", "TIMESTAMP")
	if report := f.verify(); report.Violations != nil {
		t.Errorf("afterwards: %v", report.Violations)
	}
}

func TestARowWithADocumentThatIsNoNumberSurvivesAnUpgrade(t *testing.T) {
	f, gate := newFixtureAt(t, version.Release030)
	f.exec("create table t (id int primary key, n int, j json, g int as (j between 0 and 5), key (g), check (g))",
		"insert ignore into t (id, j) values (1, 'null')", "update t set n = 1")
	gate.Raise(version.Latest)
	f.exec("alter table t with validation", "alter table t force", "update t set n = 2", "delete from t where id = 1")
}
