package cluster_test

import (
	"database/sql"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/server"
)

// padded makes a statement so large that it takes all of its database's share of the rig's memory for packets.
func padded(query string) string { return query + strings.Repeat(" ", 6<<20) + " limit 9" }

// answerOf fails a test whose statement is not answered in less than the time that a wait for a lock may take.
func answerOf(t *testing.T, answer <-chan string) string {
	t.Helper()
	select {
	case got := <-answer:
		return got
	case <-time.After(45 * time.Second):
		t.Fatal("a statement was not answered")
		return ""
	}
}

func TestNodesForwardLargeStatementsToEachOther(t *testing.T) {
	r := newRig(t, nil)
	r.dial("a", "root@/").must("create database e", "call varve.move('e', 'a')", "create table e.t (v int)", "insert into e.t values (10)")
	var answers []<-chan string
	for range 3 {
		answers = append(answers, r.dial("a", "root@/").start(padded("select v from d.t")), r.dial("b", "root@/").start(padded("select v from e.t")))
	}
	for _, answer := range answers {
		if got := answerOf(t, answer); got != "(10)" {
			t.Errorf("got %s", got)
		}
	}
}

// awaitRunning waits until so many updates have been read on b, which owns d.
func (r *rig) awaitRunning(updates int) {
	root := r.dial("b", "root@/")
	eventually(r.t, "the updates run", func() bool {
		return root.run("select count(*) from information_schema.processlist where info like 'update%'") == fmt.Sprintf("(%d)", updates)
	})
}

// In each case, the statements that wait for a lock have the memory that its holder needs for its next statement.
func TestTheHolderOfALockIsNotStarvedOfMemory(t *testing.T) {
	const update, forUpdate = "update t set v = v + 1 where id = 1", "select v from t where id = 1 for update"
	r := newRig(t, nil)
	r.dial("b", "root@/d").must("create table other (v int)", "create table third (v int)")
	for _, test := range []struct {
		name, holderAt, waitersAt string
		lock                      []string
		waiters                   int // the second takes the memory that is kept for transactions
		want, unlock              string
	}{
		{"a row, on the client's node", "c", "c", []string{"begin", forUpdate}, 1, "ok", "commit"},
		{"a row, on the owner", "c", "a", []string{"begin", forUpdate}, 1, "ok", "commit"},
		{"a row that can be taken, on the client's node", "c", "c", []string{"begin", update}, 2, "ok", "rollback"},
		{"a row that can be taken, on the owner", "c", "a", []string{"begin", update}, 2, "ok", "rollback"},
		{"a row that cannot, on the client's node", "c", "c", []string{"begin", forUpdate}, 2, "error 1041", ""},
		{"a row that cannot, on the owner", "c", "a", []string{"begin", forUpdate}, 2, "error 1041", "rollback"},
		{"a table", "b", "b", []string{"lock tables t write, other write"}, 2, "ok", "unlock tables"},
		{"a table, through another node", "c", "c", []string{"lock tables t write, other write"}, 2, "ok", "unlock tables"},
	} {
		t.Log(test.name)
		holder := r.dial(test.holderAt, "root@/d").must(test.lock...)
		var answers []<-chan string
		for n := range test.waiters {
			waiter := r.dial(test.waitersAt, "root@/d").must("begin", "select * from third")
			answer := make(chan string, 1)
			go func() {
				answer <- waiter.run(padded(update))
				waiter.run("rollback")
			}()
			answers = append(answers, answer)
			r.awaitRunning(n + 1)
		}
		if got := answerOf(t, holder.start(padded("select v from other"))); got != test.want {
			t.Fatalf("the holder got %s", got)
		}
		if test.unlock != "" {
			holder.must(test.unlock)
		}
		for _, answer := range answers {
			if got := answerOf(t, answer); got != "ok" {
				t.Fatalf("a waiter got %s", got)
			}
		}
		r.dial("b", "root@/d").must("lock tables t write", "unlock tables") // all have rolled back
	}
}

func TestAStatementThatWaitsForTheOwnersMemoryCanBeKilled(t *testing.T) {
	r := newRig(t, nil)
	holder := r.dial("b", "root@/d").must("lock tables t write")
	first := r.dial("a", "root@/d").start(padded("update t set v = 11"))
	r.awaitRunning(1)
	victim, killer := r.dial("c", "root@/d").must("set @kept = 7"), r.dial("c", "root@/")
	id := strings.Trim(victim.run("select connection_id()"), "()")
	answer := victim.start(padded("delete from t"))
	eventually(t, "it is killed", func() bool {
		killer.must("kill query " + id)
		return len(answer) > 0
	})
	if got := <-answer; got != "error 1317" {
		t.Errorf("got %s", got)
	}
	holder.must("unlock tables")
	answerOf(t, first)
	victim.expect("(11 7)", "select v, @kept from t")
}

// readImages returns how many bytes a query gives, or its error.
func (c *client) readImages(query string) string {
	rows, err := c.QueryContext(c.t.Context(), query)
	if err != nil {
		return err.Error()
	}
	defer rows.Close()
	var bytes int
	for rows.Next() {
		var image sql.RawBytes
		if err := rows.Scan(&image); err != nil {
			return err.Error()
		}
		bytes += len(image)
	}
	if err := rows.Err(); err != nil {
		return err.Error()
	}
	return fmt.Sprint(bytes)
}

// Each row is larger than the last, so readers that kept the room of one while they waited for the next would wait for each other.
func TestForwardedResultsWaitOnlyForClients(t *testing.T) {
	r := newRig(t, func(cfg *server.Config) {
		if cfg.Cluster.Name == "b" {
			cfg.MemoryBytes = 4 << 30
		}
	})
	r.dial("b", "root@/d").must("insert into t values (2, 30), (3, 50), (4, 100)")
	// These have most of a's working memory, as statements would that wait for other nodes to take their results.
	var holders []*client
	for range 11 {
		holders = append(holders, r.dial("a", "root@/").must("set @kept = repeat('a', 4e6)"))
	}
	answers := make(chan string, 6)
	for range cap(answers) {
		c := r.dial("a", "root@/d").must("begin", "insert into t values (null, 0)")
		go func() { answers <- c.readImages("select repeat('a', v * 1e5) from t where id <= 4") }()
	}
	for range cap(answers) {
		if got := answerOf(t, answers); got != "19000000" {
			t.Errorf("got %s", got)
		}
	}
	for _, holder := range holders {
		holder.expect("(4000000)", "select length(@kept)")
	}
}

// The readers' first rows fill working memory, and each second row is larger.
func TestReadersOfSeveralImagesTakeTurns(t *testing.T) {
	r := newRig(t, nil)
	r.dial("b", "root@/d").must("create table photos (id int primary key, image longblob)",
		"insert into photos values (1, repeat('a', 6e6)), (2, repeat('b', 15e6))")
	answers := make(chan string, 8)
	for range cap(answers) {
		c := r.dial("b", "root@/d")
		go func() { answers <- c.readImages("select image from photos where sleep(0.2 + 0 * id) = 0") }()
	}
	for range cap(answers) {
		if got := answerOf(t, answers); got != "21000000" {
			t.Errorf("got %s", got)
		}
	}
}

// One statement may fire all of a database's triggers, so their trees must fit in working memory together.
func TestADatabasesTriggersMustFitInMemory(t *testing.T) {
	c := newRig(t, nil).dial("b", "root@/d")
	create := func(name string) string {
		return "create trigger " + name + " before delete on t for each row set @a = 1 in (" + strings.Repeat("1,", 80_000) + "1)"
	}
	c.must(create("g1"), create("g2"))
	c.expect("error 3170", create("g3"))
	c.must("drop trigger g1", "create trigger small before insert on t for each row set @a = 1")
}
