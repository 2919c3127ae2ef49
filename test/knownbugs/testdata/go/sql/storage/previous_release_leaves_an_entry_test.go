package storage_test

import (
	"testing"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/sql/catalog"
)

// The other expression stands for release 0.2.0, which deletes the entry that it computes without looking for it.
func TestKnownBugThePreviousReleaseLeavesNoIndexEntryBehind(t *testing.T) {
	f := newFixture(t)
	f.exec("create table t (id int primary key, n int, g int as (n), key (g))", "insert into t (id, n) values (1, 1)")
	f.redescribe("t", func(t *catalog.Table) { t.Columns[2].Generated = "(`n` + 1)" })
	f.exec("delete from t where id = 1")
	f.redescribe("t", func(t *catalog.Table) { t.Semantics, t.Columns[2].Generated = version.DecodedLiterals, "(`n`)" })
	// Shows as: where g = 1 got: 1 want: 0
	f.expect("select count(*) from t force index (g) where g = 1", "0")
}
