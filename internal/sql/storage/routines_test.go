package storage_test

import (
	"testing"

	"github.com/varvedb/varve/internal/base/version"
)

func TestWhatThePreviousReleaseCannotParseWaitsForTheUpgrade(t *testing.T) {
	f, _ := newFixtureAt(t, version.Release030-1)
	f.exec("create table t (id int)", "create procedure p() select 1", "alter procedure p comment 'its text is as before'")
	for _, statement := range []string{
		"create function f() returns int return 1", "create procedure q() do 1", "create procedure q() get diagnostics @n = number",
		"create procedure q() begin alter procedure p comment ''; end", "create trigger g before insert on t for each row do 1",
	} {
		f.expect(statement, "error 1235")
	}
}
