package cluster_test

import "testing"

func TestReadsOfTheCatalogFollowATransactionToItsOwner(t *testing.T) {
	r := newRig(t, nil)
	admin := r.dial("a", "root@/d").must("call varve.move('d', 'a')")
	for _, begin := range []string{"begin", "set autocommit = 0"} {
		for _, look := range [][2]string{
			{"(0)", "select count(*) from information_schema.tables where table_schema = 'd' and table_name = 'archive'"},
			{"error 1146", "select * from archive"},
		} {
			c := r.dial("b", "root@/d").must(begin)
			c.expect(look[0], look[1])
			admin.must("create table archive (id int)", "insert into archive values (1)")
			c.expect("error 1213", "select * from archive for update")
			c.must("rollback")
			admin.must("drop table archive")
		}
	}
}

// The node can ask the owner of the system database, but cannot be told anything by it.
func TestListsHaveADatabaseThatTheNodeHasNotHeardOf(t *testing.T) {
	r := newRig(t, nil)
	admin := r.dial("a", "root@/").must("call varve.move('mysql', 'a')")
	c := r.dial("c", "root@/")
	c.expect("(d)", "show databases like 'd'")
	r.nodes["c"].inbound.Reject()
	admin.must("create database first")
	c.expect("(first)", "show databases like 'first'")
	admin.must("create database second")
	c.expect("(second)", "select schema_name from information_schema.schemata where schema_name = 'second'")
}
