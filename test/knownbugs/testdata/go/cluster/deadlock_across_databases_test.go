package cluster_test

import (
	"strings"
	"testing"
	"time"
)

// In each of two databases, one session has a named lock, and another has a row or a table and waits for that named lock.
// Each named lock's holder then asks for the other database's row or table. Each database sees only half of the cycle.
func TestKnownBugADeadlockAcrossTwoDatabasesIsDetected(t *testing.T) {
	// Shows as: all four sessions are still waiting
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
				holders[database] = r.dial(node, "root@/"+database).must("select get_lock('x', 0)")
				waiters[database] = r.dial(node, "root@/"+database).must(strings.Split(c.holds, "; ")...)
			}
			var answer string
			select {
			case answer = <-waiters["d"].start("select get_lock('x', 60)"):
			case answer = <-waiters["e"].start("select get_lock('x', 60)"):
			case answer = <-holders["d"].start(strings.Replace(c.wants, "DB", "e", 1)):
			case answer = <-holders["e"].start(strings.Replace(c.wants, "DB", "d", 1)):
			case <-time.After(10 * time.Second):
				t.Fatal("all four sessions are still waiting after 10 s")
			}
			t.Log("the first answer is", answer)
		})
	}
}
