package storage_test

import (
	"testing"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/sql/catalog"
)

// The constant is what release 0.2.0 computes.
func TestKnownBugAnIndexFindsANumberThatThePreviousReleaseSpelledOtherwise(t *testing.T) {
	f := newFixture(t)
	f.exec("create table t (id int primary key, j json, g char(30) as (j->>'$.a'), key (g))")
	ours := ""
	f.redescribe("t", func(t *catalog.Table) {
		ours, t.Columns[2].Generated = t.Columns[2].Generated, "('1.2345678901234565e15')"
	})
	f.exec(`insert into t (id, j) values (1, '{"a": 1234567890123456.5}')`)
	f.redescribe("t", func(t *catalog.Table) { t.Semantics, t.Columns[2].Generated = version.DecodedLiterals, ours })
	f.expect("select count(*) from t ignore index (g) where g = '1234567890123456.5'", "1")
	// Shows as: force index ... got: 0 want: 1
	f.expect("select count(*) from t force index (g) where g = '1234567890123456.5'", "1")
}
