package storage_test

import (
	"testing"

	"github.com/varvedb/varve/internal/base/version"
)

func TestKnownBugAnOlderUniquePrefixCountsAccents(t *testing.T) {
	// Shows as: a value with the same first characters: ok 1
	f, _ := newFixtureAt(t, version.CountedPrefixes-1)
	f.exec("create table t (s varchar(20), unique (s(3)))", "insert into t values ('ae\u0301x')")
	if got := f.answer("insert into t values ('aex')"); got != "ok 1" {
		t.Errorf("a value with other first characters: %s", got)
	}
	if got := f.answer("insert into t values ('ae\u0301y')"); got != "error 1062" {
		t.Errorf("a value with the same first characters: %s", got)
	}
}
