package session_test

import (
	"cmp"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestACopiedNumberIsWaitedForOnlyOnceAReplyCouldTellIt(t *testing.T) {
	const (
		count, copyIt = "update t set n = n + 1 where id = 1", "insert into o (id, n) select 7, n from t where id = 1"
		waits, atOnce = true, false
	)
	for _, c := range []struct {
		column, setUp, insert, then string
		waits                       bool
	}{
		{waits: atOnce},
		{column: "bigint", waits: atOnce},
		{insert: "insert into o select 7, n, price + 1 from t where id = 1 and price > 0", waits: atOnce},
		{column: "smallint", waits: waits},
		{column: "bigint unsigned", waits: waits},
		{column: "int not null", waits: waits},
		{column: "int unique", waits: waits},
		{column: "int auto_increment", waits: waits},
		{column: "int check (n > 1)", waits: waits},
		{column: "int, foreign key (n) references t (id)", waits: waits},
		{column: "int, g tinyint as (n) stored", waits: waits},
		{column: "int, g tinyint default (n)", waits: waits},
		{setUp: "create trigger tell before insert on o for each row set @n = new.n", waits: waits},
		{insert: copyIt + " and n = 2", waits: waits},
		{insert: copyIt + " returning n", waits: waits},
		{insert: "insert into o select 7, n, last_insert_id(n) from t where id = 1", waits: waits},
		{insert: "insert into o (id, n) select n, n from t where id = 1", waits: waits},
		{setUp: "insert into o (id, n) values (7, 2)", insert: copyIt + " on duplicate key update n = values(n)", waits: waits},

		{then: "insert into line values (7)", waits: atOnce},
		{then: "insert into o (id) values (8)", waits: atOnce},
		{then: "select max(price) from t", waits: atOnce},
		{then: "select n from o where id = 7", waits: waits},
		{then: "select id from o where n = 1", waits: waits},
		{then: "update o set n = 2", waits: waits},
		{then: "insert into o (id) values (7) on duplicate key update n = 2", waits: waits},
		{then: "replace into o (id, n) values (7, 2)", waits: waits},
		{then: "insert into t (id, n) select 9, n from o where id = 7", waits: waits},
		{then: "select n from t where id = 1", waits: waits},
		{setUp: "create table c (n int, foreign key (n) references o (n))", then: "insert into c values (2)", waits: waits},
		{then: "rollback", waits: waits},
	} {
		runWithSlowLog(t, c.column+c.setUp+c.insert+c.then, func(l *slowLog) {
			s := l.connect("use d", fmt.Sprintf("create table o (id int primary key, n %s, other int, key (n))", cmp.Or(c.column, "int")),
				"create table line (o int, foreign key (o) references o (id))", "insert into line values (null)", cmp.Or(c.setUp, "select 1"), "begin")
			committed := l.start(l.connect("use d"), count)
			l.must(s, count, cmp.Or(c.insert, copyIt), cmp.Or(c.then, "select 1"))
			synctest.Wait()
			if waited := len(committed) > 0; waited != c.waits {
				l.Errorf("waited: %v", waited)
			}
			<-committed
		})
	}
}

func TestReturningWaitsForJustWhatItReturns(t *testing.T) {
	for query, waits := range map[string]bool{
		"update t set n = n + 1 where id = 1 returning n":          true,
		"update t set price = 6 where id = 1 returning (select n)": true,
		"delete from t where id = 1 returning *":                   true,
		"update t set n = n + 1 where id = 1 returning price":      false,
		"delete from t where id = 1 returning price":               false,
	} {
		runWithSlowLog(t, query, func(l *slowLog) {
			s := l.connect("use d", "begin")
			committed := l.start(l.connect("use d"), "update t set n = n + 1 where id = 1")
			l.must(s, query)
			synctest.Wait()
			if waited := len(committed) > 0; waited != waits {
				l.Errorf("waited: %v", waited)
			}
			<-committed
		})
	}
}

func TestACrowdIsGivenEachNumberOnce(t *testing.T) {
	const count, copyIt = "update t set n = n + 1 where id = 1", "insert into o (n) select n from t where id = 1"
	for _, draw := range []string{count, count + " returning n"} {
		runWithSlowLog(t, draw, func(l *slowLog) {
			auditor := l.connect("use d", "create table o (n int)")
			var clients sync.WaitGroup
			for range 40 {
				s := l.connect("use d", "set varve_shed_hot_rows = 0")
				clients.Go(func() {
					for range 3 {
						for _, query := range []string{"begin", draw, copyIt, "commit"} {
							if _, err := s.Query(query); err != nil {
								l.Errorf("%s: %v", query, err)
								return
							}
							time.Sleep(trip / 10)
						}
					}
				})
			}
			clients.Wait()
			if got := replyTo(auditor, "select count(distinct n), min(n), max(n) from o"); got != "[[120 1 120]]" {
				l.Errorf("the numbers' count, least and greatest are %s", got)
			}
		})
	}
}
