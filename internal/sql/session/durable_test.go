package session_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/sqltest"
	"github.com/varvedb/varve/internal/tenant/hosting"
)

// slowLog is a database d, in virtual time, whose commits take a while to become durable.
type slowLog struct {
	*testing.T
	store  *simstore.Store
	engine *session.Engine
	node   *hosting.Node
	lastID uint32
}

// trip is short enough that the lease outlasts several.
const trip = 10 * time.Millisecond

func withSlowLog(t *testing.T, test func(*slowLog)) {
	synctest.Test(t, func(t *testing.T) {
		l := &slowLog{T: t, store: simstore.New(simstore.NewMemory(), 1)}
		t.Cleanup(l.store.Close)
		l.engine, l.node = sqltest.NewEngineOn(t, l.store.Bucket("node"))
		l.must(l.connect(), "create database d", "use d",
			"create table t (id int primary key, n int, price int, tag int, key (tag))",
			"create table child (id int primary key, t int, foreign key (t) references t (id))",
			"create table capped (id int primary key, n tinyint)",
			"create table stock (id int primary key, n int, most int, spare int unsigned, code int unique, t int, "+
				"check (n between 0 and most), foreign key (t) references t (id))",
			"create procedure bump() begin declare continue handler for sqlexception set @full = 1; update capped set n = n + 1; end",
			"insert into t values (1, 0, 5, 1), (2, 0, 5, 2), (3, null, 5, 3)", "insert into capped values (1, 0)",
			"insert into stock values (1, 0, 5, 0, 1, 3)")
		l.store.SetFaults(simstore.Faults{Latency: simstore.Fixed(trip)})
		test(l)
		l.store.SetFaults(simstore.Faults{})
	})
}

func runWithSlowLog(t *testing.T, name string, test func(*slowLog)) {
	t.Run(name, func(t *testing.T) { withSlowLog(t, test) })
}

func (l *slowLog) connect(setup ...string) *session.Session {
	l.lastID++
	s := l.engine.NewSession(sql.Client{User: "root", Address: "localhost"}, session.Conn{ID: l.lastID})
	l.Cleanup(s.Close)
	l.must(s, setup...)
	return s
}

func (l *slowLog) must(s *session.Session, queries ...string) {
	l.Helper()
	for _, query := range queries {
		if _, err := s.Query(query); err != nil {
			l.Fatalf("%s: %v", query, err)
		}
	}
}

// start runs a statement until it waits for the store. The channel gets its reply.
func (l *slowLog) start(s *session.Session, query string) <-chan string {
	reply := make(chan string, 1)
	go func() { reply <- replyTo(s, query) }()
	synctest.Wait()
	return reply
}

func replyTo(s *session.Session, query string) string {
	result, err := s.Query(query)
	switch {
	case err != nil:
		return fmt.Sprint("error ", sqlerr.Translate(err).Num)
	case result.Schema == nil:
		return fmt.Sprint("ok ", result.OK.RowsAffected)
	}
	return fmt.Sprint(result.Rows)
}

func TestAReplyWaitsForJustTheCommitsThatItShows(t *testing.T) {
	const (
		count, provisional, pipelined = "update t set n = n + 1 where id = 1", "set varve_durable_reads = 0", "set varve_pipeline_hot_rows = on"
		add, remove, fill             = "insert into t values (9, 0, 0, 9)", "delete from t where id = 2", "update capped set n = 127"
		waits, atOnce                 = true, false
	)
	for _, c := range []struct {
		pending, before, query, reply string
		waits                         bool
	}{
		{count, "", "select n from t where id = 1", "[[1]]", waits},
		{count, "", "select n from t where id = 1 for update", "[[1]]", waits},
		{count, "", "select max(n) from t", "[[1]]", waits},
		{count, "", "select n from t where tag = 1", "[[1]]", waits},
		{count, "", "select id from t where n = 0", "[[2]]", waits},
		{count, "", "set @n = (select n from t where id = 1)", "ok 0", waits},
		{count, "", "select price from t where id = 1", "[[5]]", atOnce},
		{count, "", "select count(price) from t", "[[3]]", atOnce},
		{count, "", "select n from t where id = 2 for update", "[[0]]", atOnce},

		{count, "", count, "ok 1", atOnce},
		{count, "", "update t set n = n - 1, price = 5, tag = 7 where id = 1", "ok 1", atOnce},
		{count, "", "update t set price = 6 where id = 1", "ok 1", atOnce},
		{count, "", "insert into t values (1, 0, 0, 0) on duplicate key update n = n + 1", "ok 2", atOnce},
		{count, "", "insert into child values (1, 1)", "ok 1", atOnce},
		{count, count, "select n from t where id = 2", "[[0]]", atOnce},
		{count, count, "select n from t where id = 1", "[[2]]", waits},
		{count, count, "select 1 + 1", "[[2]]", atOnce},
		{count, count, "select n from nowhere.t", "error 1049", waits}, // no plan has said that it uses no data
		{count, "", "update t set n = 1 where id = 1", "ok 0", waits},
		{count, "", "update t set n = 0 where id = 1", "ok 1", waits},
		{count, "", "update t set n = n + 1 where id = 1 and n = 1", "ok 1", waits},
		{count, "", "update t set n = n + 1 where id = 1 and n = 0", "ok 0", waits},
		{count, "", "update t set n = last_insert_id(n + 1) where id = 1", "ok 1", waits},
		{count, "", "update t set price = price + n where id = 1", "ok 1", waits},
		{count, "", "update t set price = price + 0, n = 1 where id = 1", "ok 0", waits},
		{count, "", "update t set id = 8 where id = 1", "ok 1", waits},
		{"update t set n = 0 where id = 3", "", "update t set n = n + 1 where id = 3", "ok 1", waits},

		{"update stock set n = 1", "", "update stock set n = n - 1", "ok 1", waits},
		{"update stock set most = 9", "", "update stock set n = 9", "ok 1", waits},
		{"update stock set spare = 1", "", "update stock set spare = spare - 1", "ok 1", waits},
		{"update stock set spare = 1", "", "update stock set spare = spare + 1", "ok 1", atOnce},
		{"update stock set code = 2", "", "update stock set spare = spare + 1, code = 2", "ok 1", waits},
		{"update stock set t = 1", "", "update stock set spare = spare + 1, t = 1", "ok 1", waits},
		{count, "", "update t set n = n + '1' where id = 1", "ok 1", atOnce},
		{count, "", "update t set n = n + 1.1 where id = 1", "ok 1", atOnce},
		{"update capped set n = -9", "", "update capped set n = n + 130", "ok 1", waits},

		{add, "", "select count(*) from t", "[[4]]", waits},
		{add, "", "select id from t where id < 3", "[[1] [2]]", atOnce},
		{add, "", "update t set n = n + 1 where id = 9", "ok 1", waits},
		{add, "", "insert into child values (1, 9)", "ok 1", waits},
		{add, "", "insert ignore into t values (9, 0, 0, 9)", "ok 0", waits},
		{remove, "", "select id from t where id = 2", "[]", waits},
		{remove, "", "select id from t where tag between 2 and 2", "[]", waits},
		{remove, "", "update t set n = n + 1 where id = 2", "ok 0", waits},
		{remove, "", "insert into t values (2, 0, 0, 2)", "ok 1", waits},
		{"truncate capped", "", "select * from capped", "[]", waits},
		{"create table fresh (id int primary key)", "", "select * from fresh", "[]", waits},
		{fill, "", "update ignore capped set n = n + 1", "ok 0", waits},
		{fill, "", "call bump()", "ok 0", waits},

		{count, provisional, "select n from t where id = 1", "[[1]]", atOnce},
		{count, pipelined, "select n from t where id = 1", "[[1]]", atOnce},
		{count, pipelined + ", varve_durable_reads = 1", "select n from t where id = 1", "[[1]]", waits},
		{add, "", add, "error 1062", waits},
		{add, provisional, add, "error 1062", waits},
		{add, pipelined, add, "error 1062", waits},
		{remove, provisional, "insert into child values (1, 2)", "error 1452", waits},
		{fill, "", "update capped set n = n + 1", "error 1264", waits},
		{"drop table capped", provisional, "select * from capped", "error 1146", waits},
		{count, "", "insert into t values (2, 0, 0, 2)", "error 1062", atOnce},
	} {
		t.Run(c.query, func(t *testing.T) {
			withSlowLog(t, func(l *slowLog) {
				reader := l.connect("use d", "begin")
				committed := l.start(l.connect("use d"), c.pending)
				if c.before != "" {
					l.must(reader, c.before)
				}
				if len(committed) > 0 {
					l.Fatalf("%s has ended already", c.pending)
				}
				reply := replyTo(reader, c.query)
				synctest.Wait()
				if waited := len(committed) > 0; reply != c.reply || waited != c.waits {
					l.Errorf("after %q and %q: got %s, want %s; waited: %v", c.pending, c.before, reply, c.reply, waited)
				}
				<-committed
			})
		})
	}
}

// Each reply would be another, were the pending commit lost.
func TestAReplyWaitsAfterWhatCameBefore(t *testing.T) {
	for _, c := range []struct {
		before         []string
		pending, query string
	}{
		{[]string{"update capped set n = -1", "begin"}, "update capped set n = 4", "update capped set n = n + 0.5"},
		{[]string{"update capped set n = 1", "begin"}, "update capped set n = -4", "update capped set n = n - 0.5"},
		{[]string{"create table big (n bigint) select -1 n", "begin"}, "update big set n = 1 << 60", "update big set n = n + 0.5"},
		{[]string{"create table big (n decimal(30)) select 1e20 n", "begin"}, "update big set n = 0", "update big set n = n + 1e0"},
		{[]string{"create table owes (n int, fee int unsigned) select 0 n, 5 fee", "begin"}, "update owes set n = n + 10", "update owes set n = n - fee"},
		{[]string{"create table owes (n int, fee int unsigned) select -9 n, 5 fee", "begin"}, "update owes set n = n + 10", "update owes set n = n + fee"},
		{[]string{"update capped set n = 127", "begin"}, "update capped set n = 0", "update capped set n = n + 1"},
		{[]string{"set varve_pipeline_hot_rows = on", "begin", "select * from child", "set varve_durable_reads = 1"}, "update capped set n = 1", "select n from capped"},
		{[]string{"set varve_pipeline_hot_rows = on", "begin", "select * from child", "set varve_pipeline_hot_rows = off"}, "update capped set n = 1", "select max(n) from capped"},
		{[]string{"create procedure peek() begin set varve_pipeline_hot_rows = off; select n from capped; set varve_pipeline_hot_rows = on; end",
			"set varve_pipeline_hot_rows = on", "begin", "select * from child"}, "update capped set n = 1", "call peek()"},
		{[]string{"create procedure look() begin set varve_durable_reads = 1; select n from capped; set varve_durable_reads = 0; end",
			"set varve_durable_reads = 0", "begin"}, "update capped set n = 1", "call look()"},
		{[]string{"create procedure glance() begin set varve_pipeline_hot_rows = off; select n from capped; set varve_pipeline_hot_rows = on; end",
			"set varve_pipeline_hot_rows = on", "begin"}, "update capped set n = 1", "call glance()"},
		{[]string{"create procedure relax() begin select n from capped; set varve_durable_reads = 0; end", "begin"}, "update capped set n = 1", "call relax()"},
	} {
		runWithSlowLog(t, c.query, func(l *slowLog) {
			reader := l.connect(append([]string{"use d"}, c.before...)...)
			committed := l.start(l.connect("use d"), c.pending)
			l.must(reader, c.query)
			synctest.Wait()
			if len(committed) == 0 {
				l.Errorf("after %q, %s did not wait", c.before, c.query)
			}
			<-committed
		})
	}
}

func TestARoundingNoteWaitsOnlyForWhatItReveals(t *testing.T) {
	for query, waits := range map[string]bool{
		"update prices set price = price + 0.123":             false,
		"update prices set price = price * 1.001":             true,
		"update prices set other = price + 0.001":             true,
		"insert into copied select price + 0.001 from prices": true,
	} {
		runWithSlowLog(t, query, func(l *slowLog) {
			reader := l.connect("use d", "create table prices (id int primary key, price decimal(9,2), other decimal(9,2))",
				"create table copied (price decimal(9,2))", "insert into prices values (1, 1, 1)", "begin")
			committed := l.start(l.connect("use d"), "update prices set price = price + 1")
			l.must(reader, query)
			synctest.Wait()
			if waited := len(committed) > 0; waited != waits || reader.Library().WarningCount() != 1 {
				l.Errorf("%s gave %d notes; waited: %v", query, reader.Library().WarningCount(), waited)
			}
			<-committed
		})
	}
}

func TestAStatementThatFailsLeavesNoTraceOfACommitThatIsNotDurable(t *testing.T) {
	runWithSlowLog(t, "select found_rows()", func(l *slowLog) {
		const impatient = "set varve_store_timeout = 1"
		reader := l.connect("use d", impatient, "select 1", "begin")
		l.store.SetOutage("node", simstore.Refuse)
		first := l.start(l.connect("use d", impatient), "insert into t values (9, 0, 0, 9)")
		got := replyTo(reader, "select sql_calc_found_rows id from t limit 1") + replyTo(reader, "select found_rows()")
		<-first
		if got != "error 50004[[1]]" {
			l.Errorf("got %s", got)
		}
	})
	for query, probe := range map[string]string{
		"update t set n = last_insert_id(n + 1) where id < 3":         "select last_insert_id()",
		"update ignore t set price = concat(n, 'x') + 0 where id < 3": "show warnings",
	} {
		runWithSlowLog(t, probe, func(l *slowLog) {
			l.connect("use d", "begin", "select id from t where id = 2 for update")
			reader := l.connect("use d", "set innodb_lock_wait_timeout = 1, varve_store_timeout = 10", "begin")
			l.store.SetFaults(simstore.Faults{Latency: simstore.Fixed(1500 * time.Millisecond)})
			committed := l.start(l.connect("use d"), "update t set n = 770 where id = 1")
			got := replyTo(reader, query) + replyTo(reader, probe)
			synctest.Wait()
			if len(committed) == 0 && strings.Contains(got, "77") {
				l.Errorf("%s showed %s", query, got)
			}
			<-committed
		})
	}
}

// The recipe for a commit in doubt is to run it again, and to take a duplicate key for proof that it was made.
func TestACommitThatNeverBecomesDurableIsNeverShown(t *testing.T) {
	const add = "insert into t values (9, 0, 0, 9)"
	withSlowLog(t, func(l *slowLog) {
		const impatient = "set varve_store_timeout = 1"
		reader, retrier := l.connect("use d", impatient, "begin"), l.connect("use d", impatient, "set varve_durable_reads = 0", "begin")
		l.store.SetOutage("node", simstore.Refuse)
		first := l.start(l.connect("use d", impatient), add)
		read, retried := l.start(reader, "select id from t where id = 9"), l.start(retrier, add)
		if got := fmt.Sprint(<-first, ", ", <-read, ", ", <-retried); got != "error 50002, error 50004, error 50004" {
			l.Errorf("got %s", got)
		}
	})
}

// A plan that reads no rows reads no table's description either, and another session may have cached it.
func TestACachedPlanDoesNotShowATableThatNeverBecomesDurable(t *testing.T) {
	const impatient, probe = "set varve_store_timeout = 1", "select * from added where false"
	for _, begin := range []string{"set autocommit = 1", "start transaction read only", "begin"} {
		withSlowLog(t, func(l *slowLog) {
			reader, eager := l.connect("use d", impatient, begin), l.connect("use d", "set varve_durable_reads = 0", "begin")
			l.store.SetOutage("node", simstore.Refuse)
			creation := l.start(l.connect("use d", impatient), "create table added (id int)")
			l.must(eager, probe)
			if got := fmt.Sprint(replyTo(reader, probe), ", ", <-creation); got != "error 50004, error 50002" {
				l.Errorf("after %s: got %s", begin, got)
			}
		})
	}
}

func TestAnEstimateLeavesOutRowsThatAreNotDurable(t *testing.T) {
	const estimate = "select table_rows from information_schema.tables where table_schema = 'd' and table_name = 'child'"
	withSlowLog(t, func(l *slowLog) {
		reader := l.connect("use d")
		insertion := l.start(l.connect("use d"), "insert into child values (1, 1), (2, 1)")
		if got := fmt.Sprint(replyTo(reader, estimate), ", ", <-insertion, ", ", replyTo(reader, estimate)); got != "[[0]], ok 2, [[2]]" {
			l.Errorf("got %s", got)
		}
	})
}

func TestAStatementThatCannotBeAnsweredLeavesNothingThatItRead(t *testing.T) {
	withSlowLog(t, func(l *slowLog) {
		const impatient = "set varve_store_timeout = 1"
		reader := l.connect("use d", impatient, "set @n = 5", "begin")
		l.store.SetOutage("node", simstore.Refuse)
		first := l.start(l.connect("use d", impatient), "update t set n = 77 where id = 1")
		got := replyTo(reader, "select @n := n, last_insert_id(n), concat(n, 'x') + 0 from t where id = 1")
		<-first
		got += fmt.Sprint(", ", len(reader.Library().Warnings()), ", ", replyTo(reader, "select @n, last_insert_id()"))
		if got != "error 50004, 1, [[5 0]]" {
			l.Errorf("got %s", got)
		}
	})
}

func TestDurableReadsIsSetAsABooleanWas(t *testing.T) {
	withSlowLog(t, func(l *slowLog) {
		for value, want := range map[string]string{"0": "OFF", "false": "OFF", "off": "OFF", "1": "ON", "true": "ON", "'on'": "ON", "default": "AUTO"} {
			if got := replyTo(l.connect("set varve_durable_reads = "+value), "select @@varve_durable_reads"); got != "[["+want+"]]" {
				l.Errorf("%s gave %s", value, got)
			}
		}
	})
}

func TestANamedLockIsGrantedOnceItsLastHoldersCommitIsDurable(t *testing.T) {
	withSlowLog(t, func(l *slowLog) {
		first, second := l.connect("use d", "select get_lock('a', 0)", "set varve_store_timeout = 1"), l.connect("use d")
		l.store.SetFaults(simstore.Faults{Latency: simstore.Fixed(3 * time.Second)})
		if got := replyTo(first, "update t set n = 1 where id = 1"); got != "error 50002" {
			l.Fatalf("got %s", got)
		}
		l.must(first, "select release_lock('a')")
		l.must(second, "select get_lock('a', 0)")
		if got := replyTo(second, "select n from t where id = 1"); got != "[[1]]" {
			l.Errorf("the next holder read %s", got)
		}
	})
}

func TestAnInterruptedChangeOfDatabasesOrAccountsDoesNotClaimToBeUndone(t *testing.T) {
	for statement, probe := range map[string]string{
		"drop database d":                       "show databases",
		"create database e collate utf8mb4_bin": "show databases",
		"create user u":                         "show grants for u",
	} {
		for delay, running := time.Duration(0), true; running; delay += trip {
			withSlowLog(t, func(l *slowLog) {
				s, other := l.connect(), l.connect()
				before := replyTo(other, probe)
				reply := l.start(s, statement)
				time.Sleep(delay + trip/2)
				running = len(reply) == 0
				l.must(other, fmt.Sprint("kill query ", s.ID()))
				got := <-reply
				time.Sleep(time.Second)
				if got == "error 1317" && replyTo(other, probe) != before {
					l.Errorf("%s, interrupted after %v, gave 1317 and took effect", statement, delay)
				}
			})
		}
	}
}

// Error 1317 would tell the client that its transaction is still open.
func TestKillQueryDoesNotFailARollback(t *testing.T) {
	withSlowLog(t, func(l *slowLog) {
		s, other := l.connect("use d", "set varve_durable_reads = 0", "begin"), l.connect()
		written := l.start(l.connect("use d"), "update t set n = 1 where id = 1")
		defer func() { <-written }()
		l.must(s, "select n from t where id = 1 for update")
		reply := l.start(s, "rollback")
		if len(reply) > 0 {
			l.Fatal("it did not wait for what it had read")
		}
		l.must(other, fmt.Sprint("kill query ", s.ID()))
		if got := <-reply; got != "ok 0" {
			l.Errorf("got %s", got)
		}
	})
}

// Saved one after another, these counters would take longer than a close may wait.
func TestManyCountersAreSavedBeforeACleanClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tables = 30
		l := &slowLog{T: t, store: simstore.New(simstore.NewMemory(), 1)}
		t.Cleanup(l.store.Close)
		engine, node := sqltest.NewEngineOn(t, l.store.Bucket("node"))
		l.engine = engine
		s := l.connect("create database d", "use d")
		for i := range tables {
			l.must(s, fmt.Sprintf("create table t%d (id int auto_increment primary key)", i), "begin", fmt.Sprintf("insert into t%d values ()", i), "rollback")
		}
		l.store.SetFaults(simstore.Faults{Latency: simstore.Fixed(100 * time.Millisecond)})
		for _, id := range node.Held() {
			if id == base.SystemDatabase {
				continue
			}
			node.Release(id)
			if err := node.Released(t.Context(), id); err != nil {
				t.Fatal(err)
			}
		}
		l.store.SetFaults(simstore.Faults{})
		for i := range tables {
			l.must(s, fmt.Sprintf("insert into t%d values ()", i))
			if got := replyTo(s, "select last_insert_id()"); got != "[[2]]" {
				t.Errorf("t%d gave out %s", i, got)
			}
		}
	})
}

func TestReadCommittedMissesNoCommitThatOverlappedAReply(t *testing.T) {
	withSlowLog(t, func(l *slowLog) {
		const sum = "select sum(n) from t"
		reader, one, other := l.connect("use d", "set transaction_isolation = 'READ-COMMITTED'", "begin"), l.connect("use d"), l.connect("use d")
		shown := l.start(one, "update t set n = 1 where id = 1")
		first := l.start(reader, sum)
		overlapping := l.start(other, "update t set n = 1 where id = 2")
		<-shown
		<-overlapping
		if was, is := <-first, replyTo(reader, sum); was != "[[1]]" || is != "error 1213" {
			l.Errorf("got %s, and then %s", was, is)
		}
	})
}

func TestARelevanceCountsNoRowThatIsNotDurable(t *testing.T) {
	for _, begin := range []string{"begin", "start transaction read only"} {
		runWithSlowLog(t, begin, func(l *slowLog) {
			writer := l.connect("use d", "create table doc (s text, fulltext (s))", "insert into doc values ('apple'), ('pear')")
			reader := l.connect("use d", begin)
			committed := l.start(writer, "insert into doc select 'plum' from t a, t b, t c")
			time.Sleep(trip / 10)
			reply := replyTo(reader, "select count(*) from doc where match (s) against ('apple') > 0.5")
			synctest.Wait()
			if reply != "[[0]]" && len(committed) == 0 {
				l.Errorf("got %s before the insert was durable", reply)
			}
			<-committed
		})
	}
}

func TestACallEndsWithItsDatabase(t *testing.T) {
	for first, want := range map[string]string{"delete from capped": "error 50002", "do 1": "error 50001"} {
		runWithSlowLog(t, first, func(l *slowLog) {
			admin := l.connect("create procedure d.p() begin declare continue handler for sqlexception do 1; " + first + "; do sleep(20); delete from capped; end")
			reply := l.start(l.connect(), "call d.p()")
			time.Sleep(time.Second)
			l.must(admin, "drop database d", "create database d", "create table d.capped select 1 n")
			if got, left := <-reply, replyTo(admin, "select n from d.capped"); got != want && got != "error 1305" || left != "[[1]]" {
				l.Errorf("got %s, and the new database has %s", got, left)
			}
		})
	}
}
