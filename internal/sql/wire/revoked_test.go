package wire_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/sql/wire"
)

// privilege.Guard notices a missing check only afterwards. This shows that each check comes before any effect.
func TestARevokedStatementChangesAndShowsNothing(t *testing.T) {
	r := newRig(t, wire.Config{})
	root := r.dial("root@/d").must("create table t (id int auto_increment primary key, v int, key (v))", "insert into t values (1, 10)",
		"create table allowed (v int)", "create view w as select v from t", "create trigger g before delete on t for each row set @seen = old.v",
		"create function f() returns int begin update t set v = v + 1; set @seen = 1; return 1; end", "create procedure p() select f() into @seen",
		"create user u", "grant all on d.* to u with grant option", "grant all on d.allowed to u")
	statements := strings.Split(`select @seen := v from t; select v into @seen from w; select get_lock('l', 0) from t; select v from t for update; table t;
		set @seen = (select v from t); set @seen = 1, @other = (select v from t); do f(); call p(); explain analyze select f(); checksum table t; analyze table t;
		insert into t (v) values (1); replace into t values (1, 0); update t set v = 0; delete from t; truncate t; insert into allowed select v from t;
		update allowed, t set t.v = 0; insert into allowed values (f()); lock tables t write; lock tables t read local; show create table t; describe t;
		create table n select * from t; create temporary table n select * from t; create table n like t; alter table t add c int; alter table t auto_increment = 9;
		create index i on t (id, v); drop index v on t; rename table t to n; drop table allowed, t; drop view w; alter view w as select 1; drop trigger g;
		drop function f; alter procedure p comment 'new'; create procedure n() do 0; alter database d read only = 1; alter database d collate utf8mb4_bin;
		drop database d; grant select on d.* to u; create user n; set global max_connections = 5; set global read_only = 1; flush tables`, ";")
	c := r.dial("u@/d")
	c.must("select v from t", "select v from w") // so that their plans are kept
	root.must("revoke all on d.* from u", "revoke grant option on d.* from u")
	state := func() (all []string) {
		for _, query := range []string{"select * from t", "select * from allowed", "show full tables", "show create table t", "show create view w", "show create database d",
			"show triggers", "show create procedure p", "select routine_name from information_schema.routines", "show grants for u", "select user from mysql.user",
			"select is_used_lock('l'), @@global.max_connections, @@global.read_only"} {
			all = append(all, root.run(query))
		}
		return append(all, c.run("select @seen"))
	}
	before := state()
	for _, statement := range statements {
		if got := c.run(statement); !slices.Contains([]string{"error 1044", "error 1045", "error 1142", "error 1227", "error 1370"}, got) {
			t.Errorf("%s: got %s", statement, got)
		}
		if after := state(); !slices.Equal(after, before) {
			t.Fatalf("%s changed\n%q to\n%q", statement, before, after)
		}
	}
}
