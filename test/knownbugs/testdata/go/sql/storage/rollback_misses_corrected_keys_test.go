package storage_test

import (
	"testing"

	"github.com/varvedb/varve/internal/base/version"
)

// Release 0.3.0 computes [a][]b[], and after a rollback it searches the index for that.
func TestKnownBugAnIndexHasThePreviousReleasesKeysUntilTheUpgrade(t *testing.T) {
	// Shows as: got: [][]b[]
	f, _ := newFixtureAt(t, version.Release030)
	f.exec("create table t (s varchar(9), g varchar(20) as (regexp_replace(s, '(a*)+', '[$1]')), key (g))", "insert into t (s) values ('ab')")
	f.expect("select g from t", "[a][]b[]")
}
