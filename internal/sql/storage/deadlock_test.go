package storage_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/session"
)

var ddlRounds = flag.Int("ddl-rounds", 2, "how many seeds TestRandomSchemaChangesNeverDeadlockUnseen tries")

// A rewrite that conflicts with another ALTER starts again, and its new job must touch the guard
// that a waiting writer has locked. That writer waits for the rewrite.
func TestRewriteAlterAndWriterDoNotDeadlockUnseen(t *testing.T) {
	onSlowStore(t, func(f *fixture, _ *simstore.Store) {
		began := time.Now()
		f.exec("begin", "update t set k = 1000 where id = 1")
		rewritten := f.inBackground("alter table t modify k decimal(10, 2)")
		(&fixture{client: f.connect(), engine: f.engine}).awaitJob()
		commented := f.inBackground("alter table t comment 'x'")
		time.Sleep(10 * time.Millisecond)
		committed := f.answer("commit")
		answers := []string{rewritten(), commented(), committed}
		if took := time.Since(began); took > 20*time.Second || strings.Contains(fmt.Sprint(answers), "1205") {
			t.Errorf("after %v the answers were %q", took, answers)
		}
		f.verify()
	})
}

// No client here is ever idle for long, so a lock wait that times out, or a statement
// that never ends, is a deadlock that the detector has missed.
func TestRandomSchemaChangesNeverDeadlockUnseen(t *testing.T) {
	for range *ddlRounds {
		seed := rand.Uint64()
		synctest.Test(t, func(t *testing.T) {
			t.Log("seed", seed)
			store := simstore.New(simstore.NewMemory(), seed)
			t.Cleanup(store.Close)
			f := newFixtureOn(t, store.Bucket("node"))
			for _, table := range ddlTables {
				f.exec("create table " + table + " (id int primary key auto_increment, k int, u int, parent int)")
				f.load(table, ddlRows, func(i int) string { return fmt.Sprintf("%d, %d, %[1]d, null", i, i%97) })
			}
			store.SetFaults(simstore.Typical())
			var clients sync.WaitGroup
			for i := range uint64(9) {
				r := &randomClient{f.connect(), rand.New(rand.NewPCG(seed, i))}
				r.exec("set innodb_lock_wait_timeout = 600")
				clients.Go(func() { r.run(i < 3) })
			}
			clients.Wait()
			f.verify()
		})
	}
}

const ddlRows = 1100 // too many for a build to do in its own transaction

var ddlTables = []string{"a", "b"}

type randomClient struct {
	*client
	rng *rand.Rand
}

func (r *randomClient) pick(choices ...string) string { return choices[r.rng.IntN(len(choices))] }

func (r *randomClient) run(changesSchema bool) {
	for end := time.Now().Add(4 * time.Second); time.Now().Before(end); {
		if changesSchema {
			r.try(r.schemaChange())
			continue
		}
		r.try(r.pick("begin", "begin", "select 1"))
		for range 1 + r.rng.IntN(3) {
			r.try(r.access())
		}
		r.try(r.pick("commit", "commit", "rollback"))
	}
}

// try allows the errors that come of racing with others, such as a missing index or a deadlock that was seen.
func (r *randomClient) try(query string) {
	if answer := r.answer(query); answer == "error 1205" || answer == "error 1815" || answer == "error 1064" {
		r.t.Errorf("%s: %s", query, answer)
	}
	time.Sleep(time.Duration(r.rng.IntN(100)) * time.Millisecond)
}

func (r *randomClient) schemaChange() string {
	table := r.pick(ddlTables...)
	clause := func() string {
		return r.pick("modify k decimal(12, 2)", "modify k int", "modify k bigint not null", "comment 'x'", "auto_increment = 1",
			"add index k (k)", "drop index k", "add unique u (u)", "drop index u", "add column c int default 1", "drop column c",
			"add constraint "+table+"_check check (k >= 0)", "drop check "+table+"_check",
			"add constraint "+table+"_key foreign key (parent) references "+r.pick(ddlTables...)+" (id)", "drop foreign key "+table+"_key")
	}
	if r.rng.IntN(2) == 0 {
		return "alter table " + table + " " + clause()
	}
	return "alter table " + table + " " + clause() + ", " + clause()
}

func (r *randomClient) access() string {
	table, id := r.pick(ddlTables...), 1+r.rng.IntN(5)*r.rng.IntN(ddlRows/5)
	return r.pick(
		fmt.Sprintf("update %s set k = k + 1 where id = %d", table, id),
		fmt.Sprintf("update %s set u = %d, parent = 1 where id = %d", table, r.rng.Int32(), id),
		fmt.Sprintf("insert into %s (k, u) values (1, %d)", table, r.rng.Int32()),
		fmt.Sprintf("select id from %s where id = %d for update", table, id),
		fmt.Sprintf("select id from %s where id = %d lock in share mode", table, id),
	)
}

func TestNamedLocksDoNotDeadlockUnseen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		other := f.connectWith(session.Conn{ID: 77})
		f.expect("select get_lock('a', -1)", "1")
		other.expect("select get_lock('b', -1)", "1")
		answer := make(chan string)
		go func() { answer <- other.answer("select get_lock('a', -1)") }()
		synctest.Wait()
		f.expect("select get_lock('b', 0)", "0")
		f.expect("select get_lock('b', -1)", "error 3058")
		f.expect("select release_lock('a')", "1")
		if got := <-answer; got != "1" {
			t.Errorf("the other connection got %s", got)
		}
	})
}

func TestACycleOfANamedLockAndARowLockIsSeen(t *testing.T) {
	for _, last := range []string{"named lock", "row"} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			f.exec("create table t (id int primary key, v int)", "insert into t values (1, 0), (2, 0)")
			other, bystander := f.connectWith(session.Conn{ID: 77}), f.connectWith(session.Conn{ID: 78})
			other.expect("select get_lock('a', -1)", "1")
			f.exec("begin", "select v from t where id = 1 for update")
			bystander.exec("begin", "select v from t where id = 2 for update")
			start := func(c *client, query string, waitsLast bool) <-chan string {
				answer := make(chan string, 1)
				go func() {
					if waitsLast {
						time.Sleep(time.Second)
					}
					answer <- c.answer(query)
				}()
				return answer
			}
			began := time.Now()
			other.exec("begin")
			named := start(f.client, "select get_lock('a', -1)", last == "named lock")
			row := start(other, "select v from t where id = 1 for update", last == "row")
			behind := start(bystander, "select get_lock('a', -1)", false) // it waits for the cycle, but is not in it
			if got := <-named; got != "error 3058" || time.Since(began) > 2*time.Second {
				t.Errorf("%s last: got %s after %v", last, got, time.Since(began))
			}
			f.exec("rollback")
			if got := <-row; got != "0" {
				t.Errorf("%s last: the wait for the row gave %s", last, got)
			}
			other.exec("commit", "select release_lock('a')")
			if got := <-behind; got != "1" {
				t.Errorf("%s last: the bystander got %s", last, got)
			}
		})
	}
}
