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

// A dump tool takes any error of this query for an old server, and writes the view without its collation.
func TestADumpReadsItsViewsAfterItsDatabaseHasMoved(t *testing.T) {
	r := newRig(t, nil)
	c := r.dial("b", "root@/d").must("create view w as select 1", "start transaction with consistent snapshot", "select * from t")
	r.dial("a", "root@/").must("call varve.move('d', 'c')")
	c.expect("(w)", "select table_name from information_schema.views where table_schema = 'd'")
	c.expect("error 50001", "commit")
}

// The query waits for a named lock between its two scans. As it has taken one, it cannot start over.
func TestAListingKeepsToWhatItHasReadFromAnotherNode(t *testing.T) {
	for change, want := range map[string]string{
		"drop database d":                      "(d) (2) (d)",
		"call varve.rename_database('d', 'e')": "error 50001",
	} {
		t.Run(change, func(t *testing.T) {
			r := newRig(t, nil)
			const listing = "select table_schema from information_schema.tables where table_name = 't'"
			admin := r.dial("a", "root@/").must("select get_lock('changed', 60)")
			answer := r.dial("a", "root@/").start(listing + " union all select get_lock('read', 60) + get_lock('changed', 600) union all " + listing)
			eventually(t, "it has read d", func() bool { return admin.run("select is_free_lock('read')") == "(0)" })
			admin.must(change, "select release_lock('changed')")
			if got := <-answer; got != want {
				t.Errorf("got %s, want %s", got, want)
			}
		})
	}
}

// The query waits for a named lock in the middle of its scan, after it has opened e and before it reads it.
func TestAListingDoesNotLeaveOutADatabaseThatIsRenamed(t *testing.T) {
	r := newRig(t, nil)
	admin := r.dial("a", "root@/").must("create database e", "create table e.t (v int)", "call varve.move('e', 'a')", "select get_lock('changed', 60)")
	answer := r.dial("a", "root@/").start("select table_schema, get_lock('read', 60) + get_lock('changed', 600) from information_schema.tables where table_name = 't'")
	eventually(t, "it has read d", func() bool { return admin.run("select is_free_lock('read')") == "(0)" })
	admin.must("call varve.rename_database('e', 'f')", "select * from f.t", "select release_lock('changed')")
	if got := <-answer; got != "error 50001" && got != "(d 2) (e 2)" {
		t.Errorf("got %s", got)
	}
}

// The first scan opens no database. The query then waits for a named lock, and so cannot start over.
func TestAListingOfNamesIsNotJoinedWithLaterOnes(t *testing.T) {
	for _, change := range []string{"drop database d", "call varve.rename_database('d', 'e')"} {
		t.Run(change, func(t *testing.T) {
			r := newRig(t, nil)
			admin := r.dial("a", "root@/").must("select get_lock('changed', 60)")
			answer := r.dial("a", "root@/").start("select schema_name from information_schema.schemata where schema_name = 'd' union all " +
				"select get_lock('read', 60) + get_lock('changed', 600) union all select table_name from information_schema.tables where table_schema = 'd'")
			eventually(t, "it has listed d", func() bool { return admin.run("select is_free_lock('read')") == "(0)" })
			admin.must(change, "select release_lock('changed')")
			if got := <-answer; got != "error 50001" && got != "(d) (2) (t)" {
				t.Errorf("got %s", got)
			}
		})
	}
}
