package cluster_test

import "testing"

func TestAnImportsSessionIsConfinedOnEveryNode(t *testing.T) {
	r := newRig(t, nil)
	admin := r.dial("a", "root@/").must("create database staging", "create table staging.staging (step bigint primary key)",
		"call varve.move('staging', 'b')", "select * from d.t")
	for i, node := range []string{"b", "c"} { // a client of the owner, and of another
		c := r.dial(node, "root@/staging").must("select * from d.t", "set varve_import_into = 'staging', varve_import_from = 'original'")
		for _, statement := range []string{
			"select * from d.t", "delete from d.t", "drop table d.t", "use d", "drop database d", "create database e", "alter database d read only = 1",
			"create user intruder", "set global wait_timeout = 100000", "set global read_only = 1", "call varve.move('d', 'c')", "set varve_import_into = ''",
		} {
			c.expect("error 1044", statement)
		}
		step := string(rune('1' + i))
		c.must("set varve_import_step = "+step, "create table original.t"+step+" (id int)")
		c.expect("error 1062", "drop table t"+step)
		admin.expect("(0)", "select count(*) from staging.t"+step)
	}
	admin.expect("(1) (2)", "select * from staging.staging")
	if admin.run("set global varve_import_into = 'staging'") == "ok" {
		t.Error("every new session has been confined")
	}
}
