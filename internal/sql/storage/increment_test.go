package storage_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/sql/storage"
)

// unlock leaves the client's transaction as one that has skipped the queue of a crowded row.
func (c *client) unlock(d *storage.Database) {
	tx, err := c.Library().(storage.Session).Txn(nil, d)
	if err != nil {
		c.t.Fatal(err)
	}
	tx.ReleaseLocks()
}

func TestAnIncrementThatIsOvertakenIsNotReplayed(t *testing.T) {
	f := newFixture(t)
	f.exec("create table t (id int primary key, title text, n int, money decimal(12, 2))", "insert into t values (1, 'a', 127, 2.50)")
	a, d := f.connect(), f.database()
	a.exec("begin", "select title from t where id = 1")
	f.exec("update t set n = n + 1 where id = 1")
	a.exec("update t set n = n + 10, money = money - 0.25 where id = 1")
	a.unlock(d)
	f.exec("update t set n = n + 100000, money = money + 1000 where id = 1")
	a.exec("select title from t where id = 1", "commit")
	f.expect("select * from t", "1 | a | 100138 | 1002.25")
	if n := f.engine.Stats().Restarts; n != 0 {
		t.Errorf("there were %d replays", n)
	}
}

func TestAnOvertakenIncrementThatWouldNowDifferIsReplayed(t *testing.T) {
	for _, c := range []struct{ statements, overtaking, commit, n string }{
		{"update t set n = n + 0.5 where id = 1", "n = -3", "error 1213", "-3"},
		{"update t set n = n + 1.5 where id = 1", "n = -5", "ok 0", "-4"},
		{"update t set n = n + cast(1 as unsigned) where id = 1", "n = -3", "error 1213", "-3"},
		{"savepoint s; update t set n = n + 1 where id = 1; rollback to s", "n = null", "error 1213", "NULL"},
	} {
		f := newFixture(t)
		f.exec("create table t (id int primary key, n int)", "insert into t values (1, 4)")
		a, d := f.connect(), f.database()
		a.exec(strings.Split("begin; insert into t values (2, 0); "+c.statements, "; ")...)
		a.unlock(d)
		f.exec("update t set " + c.overtaking + " where id = 1")
		a.expect("commit", c.commit)
		f.expect("select n from t where id = 1", c.n)
	}
}

// The update changed a row, so it came before the other transaction. The query saw that transaction's write.
func TestAnIncrementThatWasRolledBackIsCheckedThoughNothingIsWritten(t *testing.T) {
	for overtaking, commit := range map[string]string{"null": "error 1213", "n + 1": "ok 0"} {
		f := newFixture(t)
		f.exec("create table t (id int primary key, n int)", "insert into t values (1, 4), (2, 0)")
		a := f.connect()
		a.exec("begin", "savepoint s")
		a.expect("update t set n = n + 1 where id = 1", "ok 1")
		a.exec("rollback to s")
		a.unlock(f.database())
		f.exec("begin", "update t set n = "+overtaking+" where id = 1", "update t set n = 7 where id = 2", "commit")
		a.expect("select n from t where id = 2 for update", "7")
		a.expect("commit", commit)
	}
}

// Columns are told apart by their places, which the writer and the reader then number differently.
func TestAChangeToAColumnThatWasReadAndHasMovedIsAConflict(t *testing.T) {
	f := newFixture(t)
	f.exec("create table t (id int primary key, v int)", "create table u (v int)", "insert into t values (1, 10)")
	a := f.connect()
	a.exec("select v from t where id = 1", "begin", "select v from t where id = 1", "insert into u values (10)")
	f.exec("alter table t add c int first", "update t set v = 11 where id = 1")
	a.expect("commit", "error 1213")
}

// Each transaction that commits is run again, alone, on a twin of its table. It must give the same replies, and leave the same rows.
func TestIncrementsAreAsIfMadeAtTheirCommits(t *testing.T) {
	assignments := []string{
		"n = n + 1", "n = n + 1", "n = n + 3", "n = n - 2", "n = n - 3", "n = n + 0.5", "n = n - 1.5", "n = n + 0.5e0", "n = n + 0", "n = 0", "n = -n % 5",
		"n = n + cast(1 as unsigned)", "n = n + 1, note = n", "note = n, n = n + 1", "n = n + 1, note = 'x'", "note = 'y'", "n = n + 1 + n % 2",
		"n = n + 1, money = money + n", "n = n + 1, tiny = tiny + 0", "n = n + (select 1 + abs(n) % 2 from (select n from @ where id = 1 limit 1) s)",
		"tiny = tiny + 30", "tiny = tiny + 50", "tiny = tiny - 70", "tiny = null", "tiny = 1", "natural_ = natural_ + 1", "natural_ = natural_ - 2",
		"money = money + 0.25", "money = money - 1", "money = money + 0.005", "money = 0.5", "checked = checked + 1", "checked = 1", "keyed = keyed + 1",
	}
	others := []string{
		"select n from @ where id = 1", "select note from @ where id = 1", "select id from @ where id = 1", "select sum(n) from @",
		"select keyed from @ force index (keyed)", "update @ set n = n - 1 where id = 1 and n > 0", "update @ set n = n + 1 where code = 7",
		"update @ a, @ b set a.n = a.n + 1, b.note = a.n where a.id = 1 and b.id = 2", "savepoint s", "rollback to s",
	}
	compareWithTwin(t, assignments, others, nil, nil)
}

func TestIncrementsAreAsIfMadeAtTheirCommitsAmongTriggersAndOtherWrites(t *testing.T) {
	assignments := []string{"n = n + 1", "n = n + 1", "n = n - 1", "tiny = tiny + 30", "tiny = tiny + 50", "tiny = tiny - 70", "n = n + 1, tiny = tiny + 1", "n = (@v := n + 1)"}
	const row = "into @ values (1, 7, 1, 1, 1, 1, 1, 1, '')"
	writes := []string{
		"delete from @ where id = 1 and n > 2", "insert ignore " + row, "replace " + row, "insert " + row + " on duplicate key update n = n + 1",
		"insert into @_sales values (1)", "insert into @_sales values (1), (2)", "insert into @_sales values (1), (null)",
		"update @ set tiny = tiny + 40 where id in (1, 2)", "update @ set tiny = tiny - 45", "update ignore @ set n = n + 1, code = 8 where id = 1",
		"update @ set n = n + 1, code = 8 where id = 1", "insert into @_seen select n from @ where id = 1", "delete from @_sales limit 1",
	}
	others := append([]string{
		"savepoint s", "rollback to s", "rollback to s", "rollback to s", "select note from @ where id = 1", "select note from @ where code = 7",
		"select n from @ where code = 7", "select id from @ where id = 1 and n % 2", "select id from @ where id in (1, 2) order by tiny, id",
	}, writes...)
	triggers := []string{
		"create trigger @_sell before insert on @_sales for each row update @ set n = n + coalesce(new.n, 1) where id = 1",
		"create trigger @_refund before delete on @_sales for each row update @ set n = n - 1 where id = 1",
		"create trigger @_audit after update on @ for each row insert into @_seen values (old.n + new.n)",
	}
	compareWithTwin(t, assignments, others, writes, triggers[:2])
	compareWithTwin(t, assignments, others, writes, triggers)
}

// compareWithTwin takes statements in which @ stands for the table. Others overtake its transactions with the assignments, or with overtakers.
func compareWithTwin(t *testing.T, assignments, others, overtakers, triggers []string) {
	f := newFixture(t)
	on := func(table, statement string) string {
		return strings.NewReplacer("@v", "@v", "@", table).Replace(statement)
	}
	for _, table := range []string{"t", "twin"} {
		f.exec("create table "+table+" (id int primary key, code int unique, n int, tiny tinyint, natural_ int unsigned, money decimal(12, 2), "+
			"checked int check (checked < 4), keyed int, note text, key (keyed))",
			"insert into "+table+" values (1, 7, 1, 1, 1, 1, 1, 1, ''), (2, 8, 1, 1, 1, 1, 1, 1, '')")
		for _, statement := range append([]string{"create table @_sales (n int not null)", "create table @_seen (n int)"}, triggers...) {
			f.exec(on(table, statement))
		}
	}
	f.exec("create table rounds (id int primary key)")
	a, d, random := f.connect(), f.database(), rand.New(rand.NewPCG(1, 2))
	for round := range 2500 {
		near := random.IntN(len(assignments)) // neighbours in the list use the same columns
		update := func() string {
			return "update @ set " + assignments[(near+random.IntN(3))%len(assignments)] + " where id = 1"
		}
		a.exec("set sql_mode = "+[]string{"default", "''"}[round%2], "begin", fmt.Sprint("insert into rounds set id = ", round), "savepoint s")
		var statements, replies, story []string
		for range 1 + random.IntN(3) {
			statement := update()
			if random.IntN(3) == 0 {
				statement = others[random.IntN(len(others))]
			}
			reply := a.answer(on("t", statement))
			statements, replies, story = append(statements, statement), append(replies, reply), append(story, statement+" => "+reply)
			if reply == "error 1213" {
				break
			}
			a.unlock(d)
			overtaking := update()
			if overtakers != nil && random.IntN(4) == 0 {
				overtaking = overtakers[random.IntN(len(overtakers))]
			}
			if random.IntN(2) == 0 {
				f.expect(on("twin", overtaking), f.answer(on("t", overtaking)))
				story = append(story, "another: "+overtaking)
			}
		}
		if replies[len(replies)-1] != "error 1213" && a.answer("commit") == "ok 0" {
			a.exec("begin", "savepoint s")
			for i, statement := range statements {
				if alone := a.answer(on("twin", statement)); alone != replies[i] {
					t.Fatalf("alone, %s gives %s, but:\n%s", statement, alone, strings.Join(story, "\n"))
				}
			}
			a.exec("commit")
		}
		if got, want := f.answer("select * from t"), f.answer("select * from twin"); got != want {
			t.Fatalf("the rows are\n%s\nand not\n%s\nafter:\n%s", got, want, strings.Join(story, "\n"))
		}
	}
	const totals = "select count(*), sum(n) from @_sales union all select count(*), sum(n) from @_seen"
	f.expect(on("t", totals), f.answer(on("twin", totals)))
	f.verify()
}
