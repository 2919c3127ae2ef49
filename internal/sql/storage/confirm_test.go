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
