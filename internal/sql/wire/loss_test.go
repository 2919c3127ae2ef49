package wire_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/wire"
)

// Drivers ignore the errors of some commands, and send COMMIT or ROLLBACK only if the status says that a transaction is open.
func TestALostTransactionIsReportedToAStatement(t *testing.T) {
	const query, ping, inTransaction = "\x03", "\x0e", 1
	r := newRig(t, wire.Config{})
	observer := r.dial("root@/d").must("create table t (id int primary key)")
	// send returns the last packet of a reply. None of these is a prepare that succeeds with columns.
	send := func(c *rawClient, command string) []byte {
		reply := c.command(command)
		for rows := reply[0] != 0; rows && reply[0] < 0xfe; {
			reply = c.read()
		}
		return reply
	}
	endsTransaction := func(reply []byte) bool { return reply[0] == 0xff && bytes.HasPrefix(reply[3:], []byte("#40")) }
	must := func(c *rawClient, texts ...string) {
		t.Helper()
		for _, text := range texts {
			if reply := send(c, query+text); reply[0] == 0xff {
				t.Fatalf("%s: %q", text, reply)
			}
		}
	}
	for _, ignored := range []string{"\x16insert into t values (2)", "\x04t\x00", "\x02d", query + "show full tables", query + "select @@version",
		query + "release savepoint a", query + "set net_write_timeout = 600"} {
		for _, begin := range []string{"begin", "set autocommit = 0"} {
			for _, next := range []string{"insert into t values (2)", "select (select count(*) from t)", "commit", "rollback"} {
				name := fmt.Sprintf("%s, %q, %s", begin, ignored, next)
				c := r.dialRaw()
				must(c, begin, "savepoint a", "insert into t values (1)")
				r.closeDatabases(t)
				for range 2 {
					send(c, ignored)
				}
				send(c, query+"show warnings")
				if status := binary.LittleEndian.Uint16(send(c, ping)[3:]); status&inTransaction == 0 {
					t.Errorf("%s: the status says that there is no transaction", name)
				}
				if reply := send(c, query+next); !endsTransaction(reply) && next != "rollback" {
					t.Errorf("%s: got %q", name, reply)
				}
				must(c, "begin", "insert into t values (3)", "commit")
				observer.expect("(3)", "select * from t")
				observer.must("delete from t")
				c.Close()
			}
		}
	}
	// Dump tools take a failure of these for a database that has no tables, unless the connection ends too.
	for _, listing := range []string{"show tables", "SHOW TABLES LIKE '%'"} {
		c := r.dialRaw()
		must(c, "begin", "insert into t values (1)")
		r.closeDatabases(t)
		if reply := send(c, query+listing); !endsTransaction(reply) {
			t.Errorf("%s: got %q", listing, reply)
		}
		if reply := c.command(ping); len(reply) > 0 {
			t.Errorf("after %s, the connection still answers: %q", listing, reply)
		}
		c.Close()
	}
}

// A driver that sends several prepares ahead executes each when its reply comes, which may be after the application's ROLLBACK.
func TestALostTransactionRefusesPrepares(t *testing.T) {
	r := newRig(t, wire.Config{})
	r.dial("root@/d").must("create table t (id int primary key)")
	c := r.dialRaw()
	c.expectAhead("ok", "begin")
	c.expectAhead("ok", "insert into t values (1)")
	r.closeDatabases(t)
	const prepare = "\x16insert into t values (2)"
	c.expectAhead("50001", "select * from t")
	if reply := c.command(prepare); !bytes.HasPrefix(reply[3:], []byte("#40")) {
		t.Errorf("got %q", reply)
	}
	c.expectAhead("ok", "rollback")
	if reply := c.command(prepare); reply[0] != 0 {
		t.Errorf("after ROLLBACK, got %q", reply)
	}
}

func (r *rig) closeDatabases(t *testing.T) {
	for _, id := range r.node.Held() {
		if id != base.SystemDatabase {
			r.node.Release(id)
			if err := r.node.Released(t.Context(), id); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestFieldListNamesTheColumns(t *testing.T) {
	r := newRig(t, wire.Config{})
	r.dial("root@/d").must("create table t (first int, second text)")
	c := r.dialRaw()
	first, second, end := c.command("\x04t\x00"), c.read(), c.read()
	if !bytes.Contains(first, []byte("first")) || !bytes.Contains(second, []byte("second")) || end[0] != 0xfe {
		t.Errorf("got %q, %q, %q", first, second, end)
	}
}

func TestWithAutocommitOffTheFirstStatementCanLoseTheTransaction(t *testing.T) {
	r, root := withTable(t, wire.Config{})
	c := r.dial("root@/d").must("set varve_store_timeout = 1, autocommit = 0")
	for range 2 { // the second time is a retry after a COMMIT that has failed
		r.store.SetOutage("first", simstore.Refuse)
		root.expect("(0)", "select sleep(0.3)") // the lease lapses
		c.expect("error 50004", "update t set v = v - 1 where id = 1")
		r.store.SetOutage("first", simstore.NoOutage)
		root.expect("(30)", "select sum(v) from t")
		c.expect("error 50004", "update t set v = v + 1 where id = 2")
		c.expect("error 50004", "commit")
		root.expect("(30)", "select sum(v) from t")
	}
}

func TestAStoppingNodeRunsWhatTrailsACommit(t *testing.T) {
	r, holder := withTable(t, wire.Config{})
	c, packet := r.dial("root@/d").must("set autocommit = 0", "insert into t values (3, 30)", "commit"), r.dialRawWith(multiResults)
	holder.must("begin", "select * from t where id = 1 for update")
	const both = "update t set v = 1 where id = 1; select v from t where id = 1"
	packet.Write(queryPackets(both))
	eventually(t, "the packet has begun", func() bool {
		_, waiting := r.lockWaits()
		return waiting > 0
	})
	stopped, stop := context.WithCancel(t.Context())
	stop()
	r.server.Drain(stopped)
	holder.expect("error 50003", "commit")
	packet.expectReplies("ok [1]", both)
	c.must("set autocommit = 1", "show warnings")
	c.expect("error 50003", "delete from t")
}

func TestAStoppingNodeHasAReplicaConnectAgain(t *testing.T) {
	r := newRig(t, wire.Config{})
	r.dial("root@/d").must("create user follower", "grant replication slave on d.* to follower")
	replica, other := r.dial("follower@/"), r.dial("root@/")
	r.server.Drain(t.Context())
	replica.expect("error 1053", "select @@global.server_id")
	other.expect("error 50003", "select @@global.server_id")
}
