package session_test

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/sqltest"
)

func (l *slowLog) expect(s *session.Session, query, want string) {
	l.Helper()
	if got := replyTo(s, query); got != want {
		l.Errorf("%s: got %s, want %s", query, got, want)
	}
}

// repeat has a new session run some statements, each after a pause, until stop is called.
func (l *slowLog) repeat(sessions int, pause time.Duration, queries ...string) (stop func()) {
	var stopped atomic.Bool
	var running sync.WaitGroup
	for range sessions {
		s := l.connect("use d", "set varve_shed_hot_rows = 0")
		running.Go(func() {
			for !stopped.Load() {
				for _, query := range queries {
					time.Sleep(pause)
					replyTo(s, query)
				}
			}
		})
	}
	return func() {
		stopped.Store(true)
		running.Wait()
	}
}

// slowFile gives a line at a time, each after a pause.
type slowFile struct{ lines []string }

func (f *slowFile) Read(p []byte) (int, error) {
	if len(f.lines) == 0 {
		return 0, io.EOF
	}
	time.Sleep(trip)
	n := copy(p, f.lines[0])
	f.lines = f.lines[1:]
	return n, nil
}

// connectWithFile returns a session for whose LOAD DATA LOCAL the client sends lines.
func (l *slowLog) connectWithFile(lines ...string) *session.Session {
	l.lastID++
	s := l.engine.NewSession(sql.Client{User: "root", Address: "localhost"}, session.Conn{
		ID: l.lastID, ReadFile: func(string) (io.ReadCloser, error) { return io.NopCloser(&slowFile{lines}), nil },
	})
	l.Cleanup(s.Close)
	l.must(s, "use d", "set varve_shed_hot_rows = 0")
	return s
}

func TestATransactionThatCannotBeReplayedGetsACrowdedRow(t *testing.T) {
	const bump, think = "update t set n = n + 1 where id = 1", "set @ignored = sleep(0.02)"
	const lock, load = "set @ignored = get_lock('a', 0) + release_lock('a')", "load data local infile 'f' into table loaded"
	for name, queries := range map[string][]string{
		"after GET_LOCK":   {"begin", lock, bump, think, "commit"},
		"before GET_LOCK":  {"begin", bump, lock, think, "commit"},
		"after LOAD DATA":  {"begin", load, bump, think, "commit"},
		"before LOAD DATA": {"begin", bump, load, think, "commit"},
		"in a procedure":   {"call twice()"},
	} {
		runWithSlowLog(t, name, func(l *slowLog) {
			s := l.connectWithFile("1\n")
			l.must(s, "create table loaded (a int)", `create procedure twice() begin
				start transaction; `+bump+`; commit; start transaction; `+bump+`; `+think+`; commit; end`)
			defer l.repeat(24, 5*time.Millisecond, "begin", bump, "commit")()
			time.Sleep(300 * time.Millisecond)
			l.must(s, queries...)
		})
	}
}

// The busy parent is first met in the middle of the file, when the statement has become a bulk insert.
func TestLoadDataCommitsBesideABusyParent(t *testing.T) {
	for name, key := range map[string]string{"whole key": "id", "prefix of a key": "id, part"} {
		runWithSlowLog(t, name, func(l *slowLog) {
			l.must(l.connect("use d"), "create table photos (id int, part int, views int, primary key ("+key+"))",
				"insert into photos values (1, 0, 0), (2, 0, 0)",
				"create table tags (id int primary key, photo int, foreign key (photo) references photos (id))")
			var pieces []string
			for piece, photo := range []int{2, 2, 1, 1, 1, 1, 1} {
				var lines strings.Builder
				for i := range 300 {
					fmt.Fprintf(&lines, "%d\t%d\n", piece*300+i, photo)
				}
				pieces = append(pieces, lines.String())
			}
			defer l.repeat(1, trip/10, "update photos set views = views + 1 where id = 1")()
			l.expect(l.connectWithFile(pieces...), "load data local infile 'f' into table tags", "ok 2100")
		})
	}
}

func TestALongTransactionOutlastsManyReplays(t *testing.T) {
	withSlowLog(t, func(l *slowLog) {
		s, writer := l.connect("use d", "begin", "select id from t where id = 1 and n >= 0"), l.connect("use d", "set innodb_lock_wait_timeout = 1")
		for i := range 110 {
			l.must(writer, "update t set n = n + 1 where id = 1")
			l.must(s, fmt.Sprintf("insert into child values (%d, null)", i))
		}
		l.must(s, "commit")
		if replays := l.engine.Stats().Restarts; replays <= 100 {
			l.Errorf("it was replayed only %d times, which is within the limit for one statement", replays)
		}
	})
}

// The reader's replay takes 5 s, and locks row 1. The second writer waits behind a first that is more patient.
func TestASlowReplayMakesNoWriterTimeOut(t *testing.T) {
	const update = "update t set n = n + 1 where id = 1"
	for name, timeouts := range map[string][]int{"one writer": {1}, "two": {50, 2}} {
		runWithSlowLog(t, name, func(l *slowLog) {
			reader := l.connect("use d", "begin", "select id from t where id = 1 and n >= 0", "select sleep(5) from t where id = 1")
			l.must(l.connect("use d"), "update t set n = 100 where id = 1")
			replayed := l.start(reader, "insert into child values (1, null)")
			time.Sleep(time.Second)
			var writes []<-chan string
			for _, timeout := range timeouts {
				writes = append(writes, l.start(l.connect("use d", fmt.Sprint("set innodb_lock_wait_timeout = ", timeout)), update))
				time.Sleep(time.Second / 10)
			}
			for _, write := range writes {
				if got := <-write; strings.Contains(got, "1205") {
					l.Errorf("a writer got %s", got)
				}
			}
			got := <-replayed
			got += <-l.start(reader, "commit")
			if !strings.Contains(got, "1213") {
				l.Errorf("the reader got %s", got)
			}
			l.expect(reader, "select n, (select count(*) from child) from t where id = 1", fmt.Sprintf("[[%d 0]]", 100+len(timeouts)))
		})
	}
}

// Each procedure commits, and then has a transaction that reads row 1, which another session changes before it can commit.
func TestAProceduresTransactionIsRetriedAfterAnEarlierCommit(t *testing.T) {
	const (
		declare = `declare x, tries, fetched int default 0; declare ids cursor for select id from t order by id;
			declare exit handler for sqlexception set @handled = 1; open ids; `
		first = "insert into child values (1, null); "
		work  = `set tries = tries + 1, @runs = @runs + 1; fetch ids into fetched; select n into x from t where id = 1; select x;
			set @ignored = sleep(1); update t set n = x + 10 where id = 2; `
		report = "set @locals = concat(tries, fetched); "
	)
	for name, body := range map[string]string{
		"begun by name":       first + "start transaction; " + work + "commit; ",
		"with autocommit off": "set autocommit = 0; " + first + "commit; while tries = 0 do " + work + "commit; end while; ",
		"chained":             first + "commit and chain; if true then " + work + "end if; commit; ",
		"under a named lock":  "set @ignored = get_lock('a', 0); " + first + "start transaction; " + work + "commit; ",
		"with a snapshot":     first + "start transaction with consistent snapshot; " + work + "commit; ",
		"begun by a callee":   first + "call opens(); " + work + "commit; ",
		"begun by a handler":  first + "begin declare continue handler for 1062 call opens(); " + first + "end; " + work + "commit; ",
		"around a named lock": first + "start transaction; do get_lock('a', 0); " + work + "do release_lock('a'); commit; ",
		"past a named lock":   first + "do get_lock('a', 0); call opens(); set @handled = nullif(release_lock('a'), 1); " + work + "commit; ",
		"in a handler":        first + "begin declare continue handler for 1062 begin start transaction; " + work + "commit; end; " + first + "end; ",
	} {
		runWithSlowLog(t, name, func(l *slowLog) {
			s := l.connect("use d", "set @runs = 0", "create procedure opens() begin start transaction; do (select count(*) from child); end",
				"create procedure p() begin "+declare+body+report+"end")
			reply := l.start(s, "call p()")
			time.Sleep(time.Second / 2)
			l.must(l.connect("use d"), "update t set n = 5 where id = 1")
			if got := <-reply; got != "[[5]]" {
				l.Errorf("got %s", got)
			}
			l.expect(s, "select n, @runs, @locals, @handled, (select count(*) from child) from t where id = 2", "[[15 1 11 <nil> 1]]")
		})
	}
}

// The callee's point is gone when the conflict comes, and its caller's is from before a commit.
func TestAProcedureNeverGoesBackPastACommit(t *testing.T) {
	withSlowLog(t, func(l *slowLog) {
		s := l.connect("use d", `create procedure opens(out x int) begin update t set n = n + 1 where id = 2;
			start transaction; select n into x from t where id = 1; end`, `create procedure p() begin declare x int;
			insert into child values (1, null); call opens(x); do sleep(1); insert into child values (x + 2, null); commit; end`)
		reply := l.start(s, "call p()")
		time.Sleep(time.Second / 2)
		l.must(l.connect("use d"), "update t set n = 5 where id = 1")
		if got := <-reply; got != "error 50002" {
			l.Errorf("got %s", got)
		}
		l.expect(s, "select n, (select count(*) from child) from t where id = 2", "[[1 1]]")
	})
}

// The procedure's second transaction reads row 1 and then takes 2 s. An impatient writer changes that row all the time.
func TestAnImpatientWriterDoesNotEndAProceduresRetries(t *testing.T) {
	withSlowLog(t, func(l *slowLog) {
		s := l.connect("use d", `create procedure p() begin declare x int; insert into child values (1, null); start transaction;
			select n into x from t where id = 1; set @ignored = sleep(2); insert into child values (x + 2, null); commit; end`)
		writer := l.connect("use d", "set innodb_lock_wait_timeout = 1")
		reply := l.start(s, "call p()")
		for len(reply) == 0 {
			time.Sleep(time.Second / 2)
			replyTo(writer, "update t set n = n + 1 where id = 1")
		}
		if got := <-reply; strings.HasPrefix(got, "error") {
			l.Errorf("got %s", got)
		}
		l.expect(s, "select count(*) from child", "[[2]]")
	})
}

func TestProceduresThatCommitInBatchesLoseNoUpdate(t *testing.T) {
	withSlowLog(t, func(l *slowLog) {
		l.must(l.connect("use d"), `create procedure batches(first int) begin declare i, x, y int default 0;
			while i < 10 do
				start transaction;
				set i = i + 1;
				select n into x from t where id = first;
				set @ignored = sleep(0.003 * first);
				select n into y from t where id = 3 - first;
				update t set n = x + 1 where id = first;
				set @ignored = sleep(0.001);
				update t set n = y + 1 where id = 3 - first;
				commit;
			end while; end`)
		var callers sync.WaitGroup
		for i := range 8 {
			s := l.connect("use d")
			callers.Go(func() { l.expect(s, fmt.Sprintf("call batches(%d)", 1+i%2), "ok 0") })
		}
		callers.Wait()
		l.expect(l.connect("use d"), "select n from t where id < 3", "[[80] [80]]")
	})
}

func TestAProceduresTransactionIsRetriedUnlessItHasReleasedAnOlderLock(t *testing.T) {
	for call, want := range map[string][2]string{"get_lock('a', 0)": {"ok 0", "[[15 2]]"}, "release_lock('older')": {"error 50002", "[[0 0]]"}} {
		withSlowLog(t, func(l *slowLog) {
			s := l.connect("use d", "do get_lock('older', 0)", `create procedure p() begin declare x int; insert into child values (1, null); start transaction;
				select n into x from t where id = 1; set @ignored = `+call+` + sleep(1); update t set n = x + 10 where id = 2; commit; end`)
			reply := l.start(s, "call p()")
			time.Sleep(time.Second / 2)
			l.must(l.connect("use d"), "update t set n = 5 where id = 1")
			if got := <-reply; got != want[0] {
				l.Errorf("%s: got %s", call, got)
			}
			l.expect(s, "select n, release_all_locks() from t where id = 2", want[1])
		})
	}
}

func TestAReadThatIsNotConfirmedLeavesNoValueInAVariable(t *testing.T) {
	for _, before := range []string{"commit", "begin", "start transaction read only"} {
		for _, read := range []string{"select price into @x from t where id = 1", "set @x = (select price from t where id = 1)", "call reads_price(@x)"} {
			withSlowLog(t, func(l *slowLog) {
				s := l.connect("use d", "create procedure reads_price(out x int) select price into x from t where id = 1", read,
					"set @x = 0, varve_store_timeout = 1", before)
				l.store.SetOutage("node", simstore.Refuse)
				defer l.store.SetOutage("node", simstore.NoOutage)
				time.Sleep(3 * time.Second)
				if got := replyTo(s, read); !strings.HasPrefix(got, "error 5000") {
					l.Errorf("%s: got %s", read, got)
				}
				l.store.SetOutage("node", simstore.NoOutage)
				time.Sleep(10 * time.Second)
				l.expect(s, "select @x", "[[0]]")
			})
		}
	}
}

// Each procedure commits after every second pass. Its second transaction begins in the third pass, and loses a conflict in the fourth.
func TestAProceduresTransactionIsRetriedAcrossPassesOfALoop(t *testing.T) {
	const (
		work = `set i = i + 1; select n into x from t where id = 1; set @trace = concat(@trace, i), @ignored = sleep(i = 4);
			insert into child values (i * 10 + x, null); `
		batch = "if i % 2 = 0 then commit; start transaction; end if; "
	)
	for name, body := range map[string]string{
		"while":  "start transaction; while i < 5 do " + work + batch + "end while; ",
		"repeat": "set autocommit = 0; repeat " + work + "if i % 2 = 0 then commit; end if; until i = 5 end repeat; ",
		"cursor": `begin declare k int; declare ids cursor for select 1 union select 2 union select 3 union select 4 union select 5;
			declare exit handler for not found begin end; open ids; start transaction; loop fetch ids into k; ` + work + batch + "end loop; end; ",
		"iterate": "start transaction; l: loop " + work + `case when i = 5 then leave l; when i % 2 = 0 then commit and chain; iterate l;
			else begin end; end case; end loop; `,
		"nested loops": "start transaction; while i < 5 do b: begin declare j int default 0; loop set j = j + 1; if j > 3 or i = 5 then leave b; end if; " +
			work + batch + "end loop; end; end while; ",
		"a condition reads first": "start transaction; while (select count(*) from child) < 5 do " + work + batch + "end while; ",
		"in a handler": "begin declare continue handler for sqlstate '45000' while i < 5 do " + work + batch + "end while; " +
			"start transaction; signal sqlstate '45000'; end; ",
	} {
		runWithSlowLog(t, name, func(l *slowLog) {
			s := l.connect("use d", "set @trace = ''", "create procedure p() begin declare i, x int default 0; "+body+"commit; end")
			reply := l.start(s, "call p()")
			time.Sleep(time.Second / 2)
			l.must(l.connect("use d"), "update t set n = 5 where id = 1")
			if got := <-reply; got != "ok 0" {
				l.Errorf("got %s", got)
			}
			l.expect(s, "select @trace, group_concat(id order by id) from child", "[[12345 10,20,35,45,55]]")
		})
	}
}

func TestAProceduresRetryPutsBackItsPreparedStatements(t *testing.T) {
	const read, change = "select n into x from t where id = 1; ", "set @text = 'set @trace = concat(@trace, 2)'; prepare s from @text; "
	for name, body := range map[string]string{
		"prepared before the first read": "execute s; " + change + read + "execute s; ",
		"prepared after it":              read + "execute s; " + change + "execute s; ",
		"deallocated":                    read + "execute s; deallocate prepare s; " + change + "execute s; deallocate prepare s; ",
	} {
		runWithSlowLog(t, name, func(l *slowLog) {
			s := l.connect("use d", "set @trace = ''", "prepare s from 'set @trace = concat(@trace, 1)'",
				"create procedure p() begin declare x int; insert into child values (1, null); start transaction; "+body+
					"if x = 0 then prepare lost from 'select 1'; end if; set @ignored = sleep(1); update t set n = x + 10 where id = 2; commit; end")
			reply := l.start(s, "call p()")
			time.Sleep(time.Second / 2)
			l.must(l.connect("use d"), "update t set n = 5 where id = 1")
			if got := <-reply; got != "ok 0" {
				l.Errorf("got %s", got)
			}
			l.expect(s, "select n, @trace from t where id = 2", "[[15 12]]")
			l.expect(s, "execute lost", "error 1243")
		})
	}
}

func TestAPollUnderReadCommittedIsToldWhyItFails(t *testing.T) {
	e := sqltest.NewEngine(t)
	poller := rootSession(t, e)
	runnerOn(t, poller)("create database d", "create table d.t (id int)", "set autocommit = 0, transaction_isolation = 'READ-COMMITTED'", "select * from d.t")
	runnerOn(t, rootSession(t, e))("insert into d.t values (1)")
	if _, err := poller.Query("select * from d.t"); !sqlerr.Conflict.Is(err) || !strings.Contains(err.Error(), "READ COMMITTED") {
		t.Errorf("got %v", err)
	}
}

// Whether the quotient needs rounding, and so gives a note, depends on the busy row.
func TestARoundingNoteFailsNoTransactionAtACrowdedRow(t *testing.T) {
	for _, rounds := range []string{"insert into prices select n / 4 from t where id = 1", "update t set mean = n / 4 where id = 1"} {
		withSlowLog(t, func(l *slowLog) {
			l.connect("use d", "create table prices (price decimal(9,1))", "alter table t add mean decimal(9,1)")
			var clients sync.WaitGroup
			for range 24 {
				s := l.connect("use d", "set varve_shed_hot_rows = 0")
				clients.Go(func() {
					for range 10 {
						for _, query := range []string{"begin", "update t set n = n + 1 where id = 1", rounds, "commit"} {
							time.Sleep(5 * time.Millisecond)
							if got := replyTo(s, query); strings.HasPrefix(got, "error") {
								l.Errorf("%s: got %s", query, got)
								return
							}
						}
					}
				})
			}
			clients.Wait()
		})
	}
}
