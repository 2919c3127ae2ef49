package storage_test

import (
	"testing"

	"github.com/varvedb/varve/internal/base/version"
)

func TestWhatThePreviousReleaseCannotParseWaitsForTheUpgrade(t *testing.T) {
	f, _ := newFixtureAt(t, version.Release030-1)
	f.exec("create table t (id int)", "create procedure p() select 1", "alter procedure p comment 'its text is as before'")
	f.exec("select 1 member of ('[1]')", "create procedure i() insert into t values (1) returning id", "create procedure d() delete from t")
	for _, statement := range []string{
		"create function f() returns int return 1", "create procedure q() do 1", "create procedure q() get diagnostics @n = number",
		"create procedure q() begin alter procedure p comment ''; end", "create trigger g before insert on t for each row do 1",
		"create view v as select id member of ('[1]') x from t", "create procedure q() select 1 member of ('[1]')",
		"create trigger g before insert on t for each row set new.id = 1 member of ('[1]')",
		"create procedure q() begin create table u (j json, check (1 member of (j))); end",
		"create table u (j json, check (1 member of (j)))", "create table u (j json, g int as (1 member of (j)))",
		"alter table t add d int default (1 member of ('[1]'))", "alter table t add key ((id member of ('[1]')))",
		"create procedure q() update t set id = 1 returning id", "create procedure q() delete from t returning id",
	} {
		f.expect(statement, "error 1235")
	}
}
