package wire_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/wire"
)

// In these tests several clients race to break an invariant that each of them
// keeps when it runs alone.

const attackers = 6

// attack runs rounds of work on each of several connections.
func attack(r *rig, rounds int, work func(c *client, random *rand.Rand)) {
	if testing.Short() {
		rounds /= 3
	}
	var clients sync.WaitGroup
	for i := range attackers {
		c, random := r.dial("root@/d"), rand.New(rand.NewPCG(uint64(i), rand.Uint64()))
		clients.Go(func() {
			for range rounds {
				work(c, random)
			}
		})
	}
	clients.Wait()
}

// try reports whether a statement succeeded. It may only lose a conflict, or fail as allowed.
func (c *client) try(query string, allowed ...string) (answer string, ok bool) {
	answer = c.run(query)
	if strings.HasPrefix(answer, "error") || answer == "disconnected" {
		if !strings.Contains(strings.Join(allowed, " ")+" error 1213", answer) {
			c.t.Errorf("%.200s: %v", query, c.lastErr)
		}
		return answer, false
	}
	return answer, true
}

// A slot may hold one booking. Each client looks through another access path, and
// books if it finds none: the write skew that only serializability prevents.
func TestNoWriteSkewThroughAnyPath(t *testing.T) {
	r := newRig(t, wire.Config{})
	root := r.dial("root@/d").must(
		"create table slots (n int primary key)", "insert into slots values (0), (1), (2)",
		"create table bookings (id int auto_increment primary key, slot int, name varchar(9) collate utf8mb4_general_ci, note text, plain int, key (slot), key (name desc, slot), key (note(1)))",
		"create view taken as select slot from bookings",
		"create table requests (slot int)",
		`create trigger book after insert on requests for each row insert into bookings (slot, name, note, plain)
			select n, concat('s', n), concat('s', n), n from slots where n = new.slot and not exists (select 1 from bookings b where b.slot = slots.n)`)
	looks := []string{
		"select count(*) from bookings where slot = %d",
		"select count(*) from bookings where name = 'S%d'",
		"select count(*) from bookings where note = 's%d'",
		"select count(*) from bookings where plain = %d",
		"select count(*) from taken where slot in (%d, 77)",
		"select count(*) from (select id from bookings where slot between %d and %[1]d order by slot desc limit 1) d",
		"select count(id) from slots left join bookings on slot = n where n = %d",
		"select count(*) from slots where n = %d and n in (select slot from bookings)",
		"select count(*) from bookings, information_schema.schemata where slot = %d and schema_name = 'd'",
	}
	var booked atomic.Int64
	attack(r, 120, func(c *client, random *rand.Rand) {
		slot := random.IntN(3)
		book := fmt.Sprintf("insert into bookings (slot, name, note, plain) select %d, 's%[1]d', 's%[1]d', %[1]d", slot)
		switch random.IntN(6) {
		case 0:
			c.try(fmt.Sprintf("%s from dual where not exists (select 1 from bookings where slot = %d)", book, slot))
		case 1:
			c.try(fmt.Sprintf("insert into requests values (%d)", slot))
		case 2:
			c.expect("empty", "select slot from bookings group by slot having count(*) > 1")
			c.try(fmt.Sprint("delete from bookings where slot = ", slot))
		default:
			c.must("begin")
			if count, _ := c.try(fmt.Sprintf(looks[random.IntN(len(looks))], slot)); count == "(0)" {
				if _, ok := c.try(book); ok {
					booked.Add(1)
				}
			}
			c.try("commit")
		}
	})
	root.expect("empty", "select slot from bookings group by slot having count(*) > 1")
	if booked.Load() == 0 {
		t.Error("nobody found a free slot")
	}
}

func TestConstraintsHoldUnderRaces(t *testing.T) {
	r := newRig(t, wire.Config{})
	root := r.dial("root@/d").must(
		"create table parent (id int primary key, code varchar(3) collate utf8mb4_general_ci unique)",
		"create table child (id int primary key, parent int, foreign key (parent) references parent (id) on delete cascade on update cascade)",
		"create table leaf (child int, foreign key (child) references child (id) on delete cascade)")
	writes := []string{
		"insert into parent values (%d, 'a%d')",
		"replace into parent values (%d, 'A%d')",
		"insert into parent values (%d, 'a%d') on duplicate key update code = concat('A', id)",
		"update parent set id = %d where id = %d",
		"delete from parent where id = %d and id > %d",
		"delete from parent where id in (select parent from child where id in (%d, %d) for update skip locked)",
		"insert into child values (%d, %d)",
		"insert into child values (%d, %d) on duplicate key update parent = values(parent)",
		"update child set parent = %d where id = %d",
		"insert ignore into leaf values (%d), (%d)",
	}
	const broken = `select (select count(*) from child where parent + 0 not in (select id + 0 from parent)),
		(select count(*) from leaf where child + 0 not in (select id + 0 from child)),
		(select count(*) - count(distinct lower(code)) from parent)`
	attack(r, 100, func(c *client, random *rand.Rand) {
		c.must("begin")
		for range 1 + random.IntN(3) {
			if answer, _ := c.try(fmt.Sprintf(writes[random.IntN(len(writes))], random.IntN(5), random.IntN(5)), "error 1062", "error 1452"); answer == "error 1213" {
				break
			}
		}
		c.try("commit")
		c.expect("(0 0 0)", broken)
	})
	root.expect("(0 0 0)", broken)
}

// Whatever is replayed, killed or altered, the tables must hold exactly the
// transactions that were acknowledged, with the ids and values that their clients were told.
func TestTablesHoldExactlyWhatWasAcknowledged(t *testing.T) {
	r := newRig(t, wire.Config{})
	root := r.dial("root@/d").must(
		"create table total (id int primary key, n int)", "insert into total values (1, 0)",
		"create table entry (id int auto_increment primary key, token varchar(40), amount int, image longblob)",
		"create table audit (entry int)",
		"create trigger note after insert on entry for each row insert into audit values (new.id)",
		"insert into entry (token, amount) with recursive n (i) as (select 1 union all select i + 1 from n where i < 600) select uuid(), 0 from n, (select 1 union select 2) two")
	stop := disturb(r, []string{
		"create unique index by_token on entry (token)", "alter table entry add column extra int default 7",
		"alter table entry modify token varchar(40) collate utf8mb4_general_ci", "alter table entry drop column extra",
		"drop index by_token on entry", "alter table entry modify token varchar(40) collate utf8mb4_bin",
	})
	var mu sync.Mutex
	told := map[string]bool{}
	attack(r, 40, func(c *client, random *rand.Rand) {
		if row, ok := addEntry(c, random); ok {
			mu.Lock()
			defer mu.Unlock()
			told[row] = true
		}
	})
	stop()
	if len(told) == 0 {
		t.Fatal("nothing was committed")
	}
	check := func(c *client) {
		for row := range told {
			id, token, _ := strings.Cut(strings.Trim(row, "()"), " ")
			c.expect("(1)", "select count(*) from entry where id = "+id+" and token = '"+token+"' and (image is null or image = repeat(token, 2000))")
		}
		c.expect(fmt.Sprintf("(%d %[1]d %d)", len(told), len(told)+1200), "select (select n from total), (select sum(amount) from entry), (select count(*) from audit)")
	}
	check(root)
	successor := startOn(t, r.store, "second", wire.Config{}).dial("root@/d")
	check(successor)
	successor.must("insert into entry (amount) values (0)").expect("(1)", "select last_insert_id() = (select max(id) from entry)")
}

// addEntry returns the id and token of an entry, if it was committed.
func addEntry(c *client, random *rand.Rand) (row string, committed bool) {
	image := []string{"null", "null", "repeat(@token, 2000)"}[random.IntN(3)]
	for _, query := range []string{
		"begin", "select id from total", "set @token = uuid()",
		"savepoint s", "insert into entry (token, amount) values (uuid(), 100)", "rollback to s",
		"insert into entry (token, amount, image) values (@token, 1, " + image + ")",
		"update total set n = n + 1", "select last_insert_id(), @token", "commit",
	} {
		answer, ok := c.try(query, "error 1317")
		for answer == "error 1317" && query != "commit" { // it left nothing, so it can be sent again
			answer, ok = c.try(query, "error 1317")
		}
		if !ok {
			return "", false
		}
		if strings.HasPrefix(query, "select") {
			row = answer
		}
	}
	return row, true
}

// disturb changes the schema, and kills statements at random, until it is stopped.
func disturb(r *rig, changes []string) (stop func()) {
	var stopped atomic.Bool
	var running sync.WaitGroup
	alterer, killer := r.dial("root@/d"), r.dial("root@/d")
	running.Go(func() {
		for i := 0; !stopped.Load(); time.Sleep(20 * time.Millisecond) {
			if _, ok := alterer.try(changes[i%len(changes)]); ok {
				i++
			}
		}
	})
	running.Go(func() {
		for ; !stopped.Load(); time.Sleep(5 * time.Millisecond) {
			victim := killer.run("select id from information_schema.processlist where info like 'insert%' or info like 'update%' or info = 'commit' limit 1")
			killer.run("kill query " + strings.Trim(victim, "()"))
		}
	})
	return func() {
		stopped.Store(true)
		running.Wait()
	}
}

// A read that begins after a commit's reply sees it, on any connection and by any path.
func TestReadsSeeAcknowledgedCommits(t *testing.T) {
	r := newRig(t, wire.Config{})
	r.dial("root@/d").must("create table events (id int auto_increment primary key, n int, key (n))")
	r.store.SetFaults(simstore.Faults{Latency: simstore.Fixed(3 * time.Millisecond)})
	var acknowledged atomic.Int64
	attack(r, 45, func(c *client, random *rand.Rand) {
		least, begin := acknowledged.Load(), []string{"begin", "start transaction read only", "start transaction with consistent snapshot", "commit"}[random.IntN(4)]
		c.must(begin).expect("(1)", "select count(*) >= ? from events where n >= 0", least)
		c.must("commit", "insert into events (n) select count(*) from events")
		acknowledged.Add(1)
	})
	r.dial("root@/d").expect("(1)", "select count(distinct n) = count(*) from events")
}

// One client keeps emptying a table, by TRUNCATE or by DROP and CREATE. The others write
// pairs of rows. A pair is there whole or not at all, in the table and in its index, and
// is there for certain unless the table was being emptied since its transaction began.
func TestEmptyingATableRacesWriters(t *testing.T) {
	const create = "create table pairs (id bigint primary key, pair bigint, key (pair))"
	r := newRig(t, wire.Config{})
	root := r.dial("root@/d").must(create)
	var begun, ended, lastPair, survivors atomic.Int64
	var emptier sync.Mutex
	attack(r, 90, func(c *client, random *rand.Rand) {
		if random.IntN(10) == 0 && emptier.TryLock() {
			defer emptier.Unlock()
			older := c.run("select coalesce(max(pair), 0) from pairs")
			begun.Add(1)
			for _, change := range [][]string{{"truncate pairs"}, {"drop table pairs", create}}[random.IntN(2)] {
				for ok := false; !ok && !t.Failed(); {
					_, ok = c.try(change)
				}
			}
			ended.Add(1)
			c.expect("(0)", "select count(*) from pairs where pair = "+older)
			return
		}
		const missing = "error 1146"
		quietSince, pair := ended.Load(), lastPair.Add(1)
		c.must("begin")
		for _, step := range []string{"insert into pairs values (%d, %[1]d)", "insert into pairs values (-%d, %[1]d)", "commit /* %d */"} {
			if _, ok := c.try(fmt.Sprintf(step, pair), missing); !ok {
				c.must("rollback")
				return
			}
		}
		got, ok := c.try(fmt.Sprintf("select (select count(*) from pairs where pair = %d), count(*) from pairs where id in (%[1]d, -%[1]d)", pair), missing)
		mayBeGone := begun.Load() > quietSince
		if got == "(2 2)" {
			survivors.Add(1)
		} else if !mayBeGone || ok && got != "(0 0)" {
			t.Errorf("of pair %d, the index and the table have %s", pair, got)
		}
	})
	root.expect("empty", "select pair from pairs group by pair having count(*) <> 2")
	root.expect(root.run("select count(*) from pairs where pair + 0 > 0"), "select count(*) from pairs where pair > 0")
	if survivors.Load() == 0 || ended.Load() == 0 {
		t.Errorf("%d pairs were seen and the table was emptied %d times, so nothing raced", survivors.Load(), ended.Load())
	}
}
