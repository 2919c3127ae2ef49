package session_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/sqltest"
)

func newSession(t testing.TB, e *session.Engine, database string) *session.Session {
	s := e.NewSession(sql.Client{User: "root", Address: "localhost"}, session.Conn{})
	t.Cleanup(s.Close)
	for _, query := range []string{
		"create database " + database,
		"use " + database,
		"create table parent (id int primary key, name varchar(8) collate utf8mb4_0900_ai_ci, n tinyint unsigned, price decimal(6,2), unique (name))",
		`create table child (id int primary key auto_increment, parent int, day date, kind enum('a', 'b'), note text check (note regexp '^[a-z0-9]*$'),
			key (parent, day), foreign key (parent) references parent (id) on delete cascade)`,
		"create table keyless (a int, b varbinary(4), at datetime(6), twice int as (a * 2), key (a))",
	} {
		if _, err := s.Query(query); err != nil {
			t.Fatal(err)
		}
	}
	return s
}

func reply(s *session.Session, query string) string {
	result, err := s.Query(query)
	if err != nil {
		return fmt.Sprint("error ", sqlerr.Translate(err).Num)
	}
	var names []string
	for _, field := range result.Wire.Fields {
		names = append(names, field.Name)
	}
	wire := result.Wire
	return fmt.Sprint(names, wire.Rows, wire.RowsAffected, wire.InsertID, wire.Info, s.Library().GetLastQueryInfo().LastInsertId.Load())
}

func TestPointStatementsArePlannedOnce(t *testing.T) {
	e := sqltest.NewEngine(t)
	s := newSession(t, e, "d")
	for _, query := range []string{
		"insert into parent (id, name, n) values (#, 'p#', 0)",
		"insert into keyless (a, at) values (#, NOW(6))",
		"select name from parent where id = #",
		"select * from parent where name = 'P#' for update",
		"select id from child where parent = #",
		"update parent set n = n + 1 where id = #",
		"update parent set name = concat(name, 'x#') where id = #",
		"delete from child where id = #",
	} {
		before := e.Stats().Plans
		for i := range 20 {
			if got := reply(s, strings.ReplaceAll(query, "#", fmt.Sprint(i+1))); strings.HasPrefix(got, "error") {
				t.Fatalf("%s: %s", query, got)
			}
		}
		if plans := e.Stats().Plans - before; plans > 2 {
			t.Errorf("%s was planned %d times", query, plans)
		}
	}
}

// Planning it once made three sessions, with a copy of every variable in each.
func TestSelectWithoutFromIsCheap(t *testing.T) {
	s := newSession(t, sqltest.NewEngine(t), "d")
	allocated := func(do func()) uint64 {
		const runs = 100
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for range runs {
			do()
		}
		runtime.ReadMemStats(&after)
		return (after.TotalAlloc - before.TotalAlloc) / runs
	}
	session := allocated(func() { sql.NewEmptyContext() })
	if bytes := allocated(func() { reply(s, "select last_commit_time(), 1") }); bytes > 2*session {
		t.Errorf("it allocated %d bytes, and a session takes %d", bytes, session)
	}
}

// A statement that has a version comment is parsed and planned afresh.
func TestCachedPlansAnswerLikeFreshOnes(t *testing.T) {
	e := sqltest.NewEngine(t)
	cached, fresh := newSession(t, e, "cached"), newSession(t, e, "fresh")
	points := []string{
		"insert into parent (id, name, n, price) values (#, $, #, #)",
		"insert into child (id, parent, day, kind, note) values (#, #, @, $, $)",
		"insert into child (parent, day, kind) values (#, @, #)",
		"insert into keyless (a, b) values (#, $)",
		"select * from parent where id = #",
		"select * from parent where id = $",
		"select id, `name` from parent where name = $",
		"select id from parent where name = #",
		"select id from parent where id = # and id = #",
		"select * from child c where c.parent = # and day = @",
		"select id from child where parent = # and kind = #",
		"select a, b, twice from keyless where a = #",
		"update parent set n = n - #, name = $ where id = #",
		"update parent set price = price + # where name = $",
		"update parent set id = id + # where id = #",
		"update child set note = $ where parent = #",
		"update child set note = concat(note, $, #) where id = #",
		"update parent set name = concat($, price + #), n = concat(#, #) where id = #",
		"update keyless set b = concat(b, $) where a = #",
		"update keyless set a = a + # where a = #",
		"delete from parent where id = #",
		"delete from child where parent = #",
		"delete from keyless where a = # and b = $",
	}
	changes := []string{
		"alter table parent add column extra int default 7", "alter table parent drop column extra",
		"alter table keyless drop index a", "create index a on keyless (a)",
		"create trigger g before insert on parent for each row set new.n = 5", "drop trigger g",
		"set foreign_key_checks = 0", "set foreign_key_checks = 1",
		"set sql_mode = 'NO_AUTO_VALUE_ON_ZERO'", "set sql_mode = default",
		"truncate child", "begin", "commit", "rollback",
	}
	values := map[string][]string{
		"#": {"0", "1", "2", "3", "1", "2", "3", "4", "200", "3000000000"},
		"$": {"'a'", "'A'", "'b'", "'1'", "'2'", "''", "'é'", "'far too long'"},
		"@": {"'2024-01-01'", "'2024-01-02'", "'2024-1-2'"},
	}
	seed := rand.Uint64()
	random := rand.New(rand.NewPCG(seed, 0))
	pick := func(list []string) string { return list[random.IntN(len(list))] }
	for i := range 6000 {
		query := pick(points)
		if i%100 == 99 {
			query = pick(changes)
		}
		for _, rollbackPoint := range []string{"#", "$", "@"} {
			for strings.Contains(query, rollbackPoint) {
				query = strings.Replace(query, rollbackPoint, pick(values[rollbackPoint]), 1)
			}
		}
		if got, want := reply(cached, query), reply(fresh, "/*! */ "+query); got != want {
			t.Fatalf("seed %d, step %d: %s\ncached: %s\n fresh: %s", seed, i, query, got, want)
		}
	}
}
