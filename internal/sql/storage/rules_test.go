package storage_test

import (
	"testing"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/sql/catalog"
)

// Of the year 2024, this is true by the old rules, and false in a query.
const listsYears = "(y in (24, 99))"

func TestAnExpressionKeepsTheRulesThatItWasDeclaredWith(t *testing.T) {
	f, gate := newFixtureAt(t, version.Release040)
	f.exec("create table t (id int primary key, y year, g int as "+listsYears+", s int as "+listsYears+" stored, key (g), check "+listsYears+")",
		"insert into t (id, y) values (1, 2024)")
	f.expect("select g, s, "+listsYears+" from t", "1 | 1 | 0")
	f.expectFormat("t", 3)

	gate.Raise(version.Release050)
	for _, change := range []string{"force", "with validation", "modify g int as " + listsYears, "modify s bigint as " + listsYears + " stored", "rename column y to Y"} {
		f.exec("alter table t "+change, "insert into t (id, y) values (2, 2024)")
		f.expect("select count(*), sum(s) from t force index (g) where g = 1", "2 | 2")
		f.expect("select count(*) from t where "+listsYears+" = 0", "2")
		f.exec("delete from t where id = 2")
		f.verify()
	}
	f.expectFormat("t", 3)

	f.exec("alter table t add n int as "+listsYears+", add key (n), add check (not "+listsYears+"), modify s int as (0 + "+listsYears+") stored",
		"insert into t (id, y) values (2, 2024)")
	f.expect("select sum(g), sum(s), sum(n) from t", "2 | 0 | 0")
	f.expectFormat("t", 7)
	f.verify()

	f.exec("create table copy like t")
	f.expect("insert into copy (id, y) values (1, 2024)", "error 3819")
}

// expectFormat checks the version of a table's description. Release 0.4.0 reads up to 6.
func (f *fixture) expectFormat(table string, want byte) {
	f.t.Helper()
	snapshot, err := f.db().Latest()
	f.must(err)
	defer snapshot.Close()
	stored, err := snapshot.Get(f.t.Context(), catalog.EntryKey(table))
	f.must(err)
	if got := stored.Data()[0]; got != want {
		f.t.Errorf("table %s is described in version %d, want %d", table, got, want)
	}
}

func TestAnOldIndexOnACastServesWhatItCannotChange(t *testing.T) {
	const cast = "cast(j->'$.k' as unsigned)"
	for at, servesAll := range map[version.Cluster]bool{version.Release040: false, version.Release050: true} {
		f, _ := newFixtureAt(t, at)
		f.exec("create table t (id int primary key, j json, key g (("+cast+")))", `insert into t values (1, '{"k": 5}'), (2, '{"k": 1e19}')`)
		for condition, want := range map[string]bool{"= 5": true, "in (5, 6)": true, "between 1 and 9": true, "= 9223372036854775807": servesAll} {
			if got := f.searches("select id from t where " + cast + " " + condition); got != want {
				t.Errorf("at version %d, %s searches the index: %v", at, condition, got)
			}
		}
	}
}
