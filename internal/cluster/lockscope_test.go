package cluster_test

import (
	"strings"
	"testing"
)

// In each of two databases, one session has a named lock, and another has a row or a table and waits for that named lock.
// Each named lock's holder then asks for the other database's row or table. Each database sees only half of the cycle.
func TestADeadlockAcrossTwoDatabasesIsDetected(t *testing.T) {
	for name, c := range map[string]struct{ ownerOfE, holds, wants string }{
		"rows on one node":    {"b", "begin; select * from t for update", "update DB.t set v = 0"},
		"rows on two nodes":   {"c", "begin; select * from t for update", "update DB.t set v = 0"},
		"tables on two nodes": {"c", "lock tables t write", "select * from DB.t"},
	} {
		t.Run(name, func(t *testing.T) {
			owners := map[string]string{"d": "b", "e": c.ownerOfE}
			r := newRig(t, nil)
			r.dial("a", "root@/").must("create database e", "call varve.move('e', '"+owners["e"]+"')", "create table e.t (id int primary key, v int)", "insert into e.t values (1, 10)")
			holders, waiters := map[string]*client{}, map[string]*client{}
			for database, node := range owners {
				holders[database] = r.dial(node, "root@/"+database).must("select get_lock(database(), 0)")
				waiters[database] = r.dial(node, "root@/"+database).must(strings.Split(c.holds, "; ")...)
			}
			var answer string
			select {
			case answer = <-waiters["d"].start("select get_lock('d', 60)"):
			case answer = <-waiters["e"].start("select get_lock('e', 60)"):
			case answer = <-holders["d"].start(strings.Replace(c.wants, "DB", "e", 1)):
			case answer = <-holders["e"].start(strings.Replace(c.wants, "DB", "d", 1)):
			}
			if answer != "error 3058" {
				t.Errorf("the first answer is %s", answer)
			}
		})
	}
}

// withTenants adds a database e on c, and the accounts ud, ue and ude, which can use the databases in their names.
// ur can use e and, through a role, one table of d.
func (r *rig) withTenants() *rig {
	r.dial("a", "root@/").must("create database e", "call varve.move('e', 'c')", "create user ud, ue, ude", "grant all on d.* to ud, ude", "grant all on e.* to ue, ude",
		"create role idle", "grant select on d.t to idle", "create user ur", "grant all on e.* to ur", "grant idle to ur")
	return r
}

func TestANameExcludesThoseWhoseAccountsShareADatabase(t *testing.T) {
	r := newRig(t, nil).withTenants()
	clients := map[*client]string{}
	for i, dsn := range []string{"root@/", "root@/d", "root@/e", "ude@/", "ude@/e", "ude@/d", "ud@/d", "ud@/d", "ud@/", "ud@/", "ue@/", "ue@/e"} {
		clients[r.dial([]string{"a", "b", "c"}[i%3], dsn)] = dsn
	}
	for holder, first := range clients {
		id := strings.Trim(holder.run("select connection_id()"), "()")
		holder.expect("(1)", "select get_lock('job', 0)")
		for other, second := range clients {
			want := "(" + id + " 0 0)"
			if pair := first[:3] + second[:3]; pair == "ud@ue@" || pair == "ue@ud@" {
				want = "(NULL 1 1)"
			} else if other == holder {
				want = "(" + id + " 1 1)"
			}
			if got := other.run("select is_used_lock('job'), get_lock('job', 0), release_lock('job')"); got != want {
				t.Errorf("%s has the lock, and %s got %s, want %s", first, second, got, want)
			}
		}
		holder.expect("(1)", "select release_lock('job')")
	}
}

func TestADeadlockOfNamedLocksOnTwoNodesIsDetected(t *testing.T) {
	r := newRig(t, nil).withTenants()
	inD, inE := r.dial("a", "root@/d").must("select get_lock('x', 0)"), r.dial("a", "root@/e").must("select get_lock('y', 0)")
	var answer string
	select {
	case answer = <-inD.start("select get_lock('y', 60)"):
	case answer = <-inE.start("select get_lock('x', 60)"):
	}
	if answer != "error 3058" {
		t.Errorf("the first answer is %s", answer)
	}
}

func TestANamedLockInADatabaseOutlastsAMoveOfTheSystemDatabase(t *testing.T) {
	r := newRig(t, nil).withTenants()
	tenant, another := r.dial("c", "ud@/d").must("select get_lock('x', 0)"), r.dial("c", "ue@/e").must("select get_lock('y', 0)")
	rival := r.dial("a", "root@/e").must("call varve.move('mysql', 'c')")
	r.dial("b", "root@/").expect("(0 0)", "select get_lock('x', 0), get_lock('y', 0)")
	tenant.must("update t set v = 0").expect("(1)", "select release_lock('x')")
	another.expect("(1)", "select release_lock('y')")
	rival.expect("(1 1)", "select get_lock('x', 0), get_lock('y', 0)")
}

// The first lock in a database that only its tenant uses is granted under a delegation, of which the arbiter knows no more.
func TestATenantsLockExcludesAnAccountThatComesLaterFromElsewhere(t *testing.T) {
	for _, ask := range []string{"select get_lock('job', 0)", "select is_free_lock('job')"} {
		t.Run(ask, func(t *testing.T) {
			r := newRig(t, nil).withTenants()
			holder, waiter := r.dial("a", "ud@/d").must("select get_lock('job', 0), get_lock('unwanted', 0)"), r.dial("b", "ud@/d")
			gets := waiter.start("select get_lock('job', 600)")
			other := r.dial("c", "ur@/e").must("set role none")
			other.expect("(0)", strings.Replace(ask, "job", "unwanted", 1))
			other.expect("(0)", ask)
			if t.Failed() {
				other.must("select release_all_locks()") // or the waiter would wait for it until the test timed out
			}
			holder.must("update t set v = 0", "select release_lock('job')")
			if got := <-gets; got != "(1)" {
				t.Errorf("the waiter got %s", got)
			}
			other.expect("(0)", ask)
			waiter.must("select release_lock('job')")
			other.expect("(1)", ask)
		})
	}
}
