package session_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/sql/session"
)

func TestAGuardWaitsOnlyIfSomeStateWouldAnswerOtherwise(t *testing.T) {
	const sell, waits, atOnce = "n = n - 1 where id = 1 and n > 0", true, false
	for _, c := range []struct {
		pending      []string
		query, reply string
		waits        bool
	}{
		{[]string{"n = 4", "n = 9", "n = 1"}, sell, "ok 1", atOnce},
		{[]string{"n = 0"}, sell, "ok 0", waits},
		{[]string{"n = 4", "n = 0", "n = 5"}, sell, "ok 1", waits},
		{[]string{"n = null", "n = 5"}, sell, "ok 1", waits},
		{[]string{"n = 9"}, "n = n - 7 where id = 1 and n >= 7", "ok 1", waits},
		{[]string{"n = 6"}, "n = n - 7 where id = 1 and n - 7 >= 0", "ok 0", atOnce},
		{[]string{"n = 9", "n = 6"}, "n = n + 1 where id = 1 and n < 9", "ok 1", waits},
		{[]string{"n = 4"}, sell + " and n % 2 = 0", "ok 1", waits},
		{[]string{"n = 4"}, "u = n, " + sell, "ok 1", waits},
		{[]string{"u = 4"}, "u = u - 1 where id = 1 and u > 0", "ok 1", atOnce},
		{[]string{"u = 1", "u = 5"}, "u = u - 2 where id = 1 and u > 0", "ok 1", waits},
		{[]string{"d = 2.51"}, "d = d - 2.5 where id = 1 and d > 2.5", "ok 1", atOnce},
		{[]string{"d = 2.50", "d = 3"}, "d = d - 2.5 where id = 1 and d > 2.5", "ok 1", waits},
	} {
		runWithSlowLog(t, fmt.Sprint(c.pending, c.query), func(l *slowLog) {
			s := l.connect("use d", "create table g (id int primary key, n int, u int unsigned, d decimal(9,2))", "insert into g values (1, 5, 5, 5)", "begin")
			time.Sleep(10 * trip)
			for _, set := range c.pending {
				defer func(reply <-chan string) { <-reply }(l.start(l.connect("use d"), "update g set "+set+" where id = 1"))
			}
			began := time.Now()
			if got := replyTo(s, "update g set "+c.query); got != c.reply || time.Since(began) > 0 != c.waits {
				l.Errorf("got %s after %v; want %s, and a wait: %t", got, time.Since(began), c.reply, c.waits)
			}
		})
	}
}

func TestAHeldReplyWaitsOnlyWhenItIsToLeave(t *testing.T) {
	for _, next := range []string{"", "select 1", "commit", "rollback", "select get_lock('a', 0)", "select nothing", "begin"} {
		runWithSlowLog(t, next, func(l *slowLog) {
			s := l.connect("use d", "update t set price = 6", "begin")
			defer func(reply <-chan string) { <-reply }(l.start(l.connect("use d"), "update t set n = 1 where id = 1"))
			began := time.Now()
			st, args, _, _ := s.Parse("select n from t where id = 1 for update", false)
			result, err := s.Serve(session.Order{Statement: st, Args: args, Followed: true})
			if err != nil {
				l.Fatal(err)
			}
			got := firstRow(result)
			s.FinishStatement()
			if held, _ := s.Held(); got != "1" || !held || time.Since(began) > 0 {
				l.Fatalf("got %s after %v; held: %t", got, time.Since(began), held)
			}
			if next != "" {
				replyTo(s, next)
			} else if err := s.ConfirmHeld(); err != nil {
				l.Fatal(err)
			}
			if held, void := s.Held(); held || void != nil || time.Since(began) == 0 {
				l.Errorf("after %v it is held: %t, or replaced by %v", time.Since(began), held, void)
			}
		})
	}
}

func TestTransactionsQueueForANumberFromLastInsertID(t *testing.T) {
	withSlowLog(t, func(l *slowLog) {
		var clients sync.WaitGroup
		for range 40 {
			s := l.connect("use d", "set varve_shed_hot_rows = 0")
			clients.Go(func() {
				for range 3 {
					for _, query := range []string{"begin", "update t set n = last_insert_id(n + 1) where id = 1", "commit"} {
						if _, err := s.Query(query); err != nil {
							l.Errorf("%s: %v", query, err)
							return
						}
						time.Sleep(trip / 2)
					}
				}
			})
		}
		clients.Wait()
	})
}

func TestAGuardWaitsIfItsRowWasAbsentOrSoldOutInBetween(t *testing.T) {
	for _, pending := range [][]string{
		{"delete from g where id = 1", "insert into g values (1, 5)"},
		{"delete from g", "insert into g values (1, 5)", "update g set n = 4 where id = 1"},
		{"replace into g values (1, 0)", "replace into g values (1, 5)"},
		{"update g set id = 2 where id = 1", "update g set id = 1 where id = 2"},
		{"update g set n = 0 where id = 1", "update g set n = 5 where id = 1"},
	} {
		for checkpointAfter := -1; checkpointAfter <= len(pending); checkpointAfter++ {
			runWithSlowLog(t, fmt.Sprint(pending, checkpointAfter), func(l *slowLog) {
				s := l.connect("use d", "create table g (id int primary key, n int)", "insert into g values (1, 5)", "begin")
				time.Sleep(10 * trip)
				var checkpoints sync.WaitGroup
				defer checkpoints.Wait()
				for i := range len(pending) + 1 {
					if i == checkpointAfter {
						for _, m := range l.node.All() {
							checkpoints.Go(func() { m.DB().Checkpoint(l.Context()) })
						}
						synctest.Wait()
					}
					if i < len(pending) {
						defer func(reply <-chan string) { <-reply }(l.start(l.connect("use d"), pending[i]))
					}
				}
				began := time.Now()
				if got := replyTo(s, "update g set n = n - 1 where id = 1 and n > 0"); got != "ok 1" || time.Since(began) == 0 {
					l.Errorf("got %s after %v", got, time.Since(began))
				}
			})
		}
	}
}
