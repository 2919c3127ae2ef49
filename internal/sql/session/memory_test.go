package session_test

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/sqltest"
	"github.com/varvedb/varve/internal/sql/tenant"
	"github.com/varvedb/varve/internal/tenant/system"
)

// engineWith starts an engine that has an empty database d.
func engineWith(t *testing.T, cfg session.Config) *session.Engine {
	return engineAt(t, version.Latest, cfg)
}

// engineAt is engineWith for a cluster version.
func engineAt(t *testing.T, at version.Cluster, cfg session.Config) *session.Engine {
	env := dbtest.NewEnv(t, simstore.NewMemory())
	env.Version = new(version.Gate)
	env.Version.Raise(at)
	_, host := sqltest.NewEngineIn(t, env)
	names := system.NewCache(system.Local{Opener: host}, clock.System{})
	t.Cleanup(names.Close)
	cfg.Host, cfg.System, cfg.Logger = host, names, slog.Default()
	engine := session.NewEngine(cfg)
	t.Cleanup(engine.Close)
	connectTo(t, engine, "create database d")
	return engine
}

func connectTo(t *testing.T, e *session.Engine, queries ...string) *session.Session {
	s := e.NewSession(sql.Client{User: "root", Address: "localhost"}, session.Conn{})
	t.Cleanup(s.Close)
	mustRun(t, s, queries...)
	return s
}

func mustRun(t *testing.T, s *session.Session, queries ...string) {
	t.Helper()
	for _, query := range queries {
		_, err := s.Query(query)
		s.FinishStatement()
		if err != nil {
			t.Fatalf("%s: %v", query, err)
		}
	}
}

func TestOnlyTheLocksThatAClientAsksForCanExhaustItsMemory(t *testing.T) {
	s := connectTo(t, engineWith(t, session.Config{WorkBytes: 2 << 20}), "use d")
	mustRun(t, s, "create table n (i int primary key)", "create table t (id int primary key)",
		"insert into n with recursive s (i) as (select 0 union all select i + 1 from s where i < 89) select i from s")
	for _, end := range []string{"rollback", "commit"} {
		mustRun(t, s, "begin")
		_, err := s.Query("select count(*) from n a, n b where exists (select 1 from t where id = a.i * 100 + b.i for update)")
		s.FinishStatement()
		if err == nil || !strings.Contains(err.Error(), "memory") {
			t.Fatalf("8,100 locks in 2 MiB gave %v", err)
		}
		mustRun(t, s, end)
	}
	mustRun(t, s, "begin", "insert into t select a.i * 100 + b.i from n a, n b", "commit")
}

func TestComputedColumnsAreChargedTogetherAndInJobs(t *testing.T) {
	s := connectTo(t, engineWith(t, session.Config{WorkBytes: 16 << 20}), "use d")
	mustRun(t, s, "create table t (id int primary key, n int)",
		"insert into t with recursive s (i) as (select 0 union all select i + 1 from s where i < 39) select a.i * 40 + b.i, 0 from s a, s b",
		"update t set n = 3000000 where id = 1500")
	columns := func(count int, kind string) (list string) {
		for i := range count {
			list += fmt.Sprintf(", add %s%d longblob as (repeat('x', n)) %[1]s", kind, i)
		}
		return list
	}
	for _, statement := range []string{
		"alter table t add check (length(repeat('x', n * 6)) >= 0)",
		"alter table t add check (virtual0 is not null)" + columns(6, "virtual"),
		"alter table t force" + columns(6, "stored"),
	} {
		if _, err := s.Query(statement); !sqlerr.OutOfMemory.Is(err) {
			t.Errorf("%.60s gave %v", statement, err)
		}
		s.FinishStatement()
	}
	mustRun(t, s, "alter table t add check (virtual0 is not null)"+columns(2, "virtual"))
}

func TestAllOfAnImportsChunkIsCharged(t *testing.T) {
	s := connectTo(t, engineWith(t, session.Config{WorkBytes: 2 << 20}), "use d")
	mustRun(t, s, "create table t (id int, s varchar(4000) default '"+strings.Repeat("x", 4000)+"')", "alter table t start import 'x'", "set varve_import_chunk = 0")
	if _, err := s.Query("insert into t (id) values (1)" + strings.Repeat(", (1)", 500)); !sqlerr.OutOfMemory.Is(err) {
		t.Errorf("got %v", err)
	}
	s.FinishStatement()
	mustRun(t, s, "insert into t (id) values (1)"+strings.Repeat(", (1)", 100), "set varve_import_chunk = -1", "alter table t finish import 'x' after 1 chunks")
}

func TestASavepointForEachBatchOfALoadTakesLittleMemory(t *testing.T) {
	s := connectTo(t, engineWith(t, session.Config{WorkBytes: 8 << 20}), "use d")
	mustRun(t, s, "create table n (i int primary key)", "create table t (id int primary key, v int, key (v))",
		"insert into n with recursive s (i) as (select 0 union all select i + 1 from s where i < 199) select i from s", "begin")
	for batch := range 30 {
		mustRun(t, s, fmt.Sprint("savepoint s", batch), fmt.Sprintf("insert into t select %d + i, %[1]d + i from n", batch*200))
	}
	mustRun(t, s, "commit")
}

func TestPollsOfAnOutdatedIndexInOneCallDoNotAddUpInMemory(t *testing.T) {
	s := connectTo(t, engineAt(t, version.WholeStrings-1, session.Config{WorkBytes: 2 << 20}), "use d")
	mustRun(t, s, "create table jobs (id int primary key, state varchar(9), key (state))",
		"insert into jobs with recursive s (i) as (select 0 union all select i + 1 from s where i < 599) select i, 'new' from s",
		`create procedure work(n int) while n > 0 do
			start transaction;
			select id into @id from jobs force index (state) where state = 'new' order by id limit 1 for update skip locked;
			delete from jobs where id = @id;
			commit;
			set n = n - 1;
		end while`,
		"call work(50)")
}

func TestWhatARoutineKeepsIsCharged(t *testing.T) {
	each := func(format, separator string) string {
		var parts []string
		for i := range 12 {
			parts = append(parts, strings.ReplaceAll(format, "#", fmt.Sprint(i)))
		}
		return strings.Join(parts, separator)
	}
	s := connectTo(t, engineWith(t, session.Config{WorkBytes: 2 << 20}), "use d")
	mustRun(t, s, "create table t (b longblob)", "insert into t values (repeat('x', 300000))", "create table log (i int)",
		"create table wide ("+each("b# longblob", ",")+")", "create procedure takes("+each("v# longblob", ",")+") begin end")
	declared, deeper := "declare "+each("v#", ",")+" longblob; ", "if depth < 12 then call p(depth + 1); end if;"
	call := func(body string) error {
		mustRun(t, s, "drop procedure if exists p", "create procedure p(depth int) begin "+body+" end")
		defer s.FinishStatement()
		_, err := s.Query("call p(0)")
		return err
	}
	for name, body := range map[string]string{
		"fetched values":  declared + each("select b into v# from t;", " "),
		"one wide row":    declared + "select " + each("b", ",") + " into " + each("v#", ",") + " from t;",
		"computed values": declared + each("set v# = repeat('x', 300000 + depth);", " "),
		"arguments":       "call takes(" + each("(select b from t)", ",") + ");",
		"recursion":       "declare v longblob default (select b from t); " + deeper,
		"cursors":         each("declare c# cursor for select b from t;", " ") + each("open c#;", " "),
		"result sets":     "select b from t; if depth < 12 then call p(depth + 1); else signal sqlstate '45000'; end if;",
		"retry points":    "declare v longblob default (select b from t); commit; start transaction; insert into log values (1); set v = null; " + deeper,
	} {
		if err := call(body); err == nil || !strings.Contains(err.Error(), "memory") {
			t.Errorf("%s: 3.6 MB in 2 MiB gave %v", name, err)
		}
		mustRun(t, s, "rollback")
	}
	for name, body := range map[string]string{
		"replaced values": declared + each("select b into v# from t; set v# = null;", " "),
		"ended blocks":    each("begin declare v longblob default (select b from t); declare c cursor for select b from t; open c; end;", " "),
		"closed cursors":  "declare c cursor for select b from t; " + each("open c; close c;", " "),
		"ended calls":     "declare v longblob default (select b from t); if depth = 0 then " + each("call p(1);", " ") + " end if;",
		"ended commits":   "declare v longblob; " + each("start transaction; select b into v from t; insert into log values (1); commit;", " "),
	} {
		if err := call(body); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}

	mustRun(t, s, "create trigger light before insert on log for each row begin declare v longblob default repeat('x', 300000 + new.i); end",
		"insert into log values "+each("(#)", ","),
		"create trigger heavy before insert on log for each row begin "+declared+each("set v# = repeat('x', 300000 + new.i);", " ")+" end")
	if _, err := s.Query("insert into log values (1)"); err == nil || !strings.Contains(err.Error(), "memory") {
		t.Errorf("a trigger's 3.6 MB in 2 MiB gave %v", err)
	}
}

func TestAHandlerCanNoteThatMemoryHasRunOut(t *testing.T) {
	s := connectTo(t, engineWith(t, session.Config{WorkBytes: 2 << 20}), "use d")
	mustRun(t, s, "create table t (id int primary key, s text)",
		"create procedure note(what text, out outcome text) set outcome = what",
		"call note('', @outcome)") // to parse a procedure for the first time takes memory
	for _, note := range []string{"set outcome = 'failed'", "select 'failed' into outcome", "call note('failed', outcome)",
		"set @new = 'failed', outcome = @new", "get diagnostics condition 1 @m = message_text; set outcome = 'failed'"} {
		mustRun(t, s, "drop procedure if exists p", `create procedure p(out outcome text) begin
			declare i int default 0;
			declare c cursor for select repeat('x', 100000);
			declare exit handler for sqlexception begin `+note+`; rollback; end;
			open c;
			start transaction;
			loop
				set i = i + 1;
				insert into t values (i, repeat('x', 3000));
			end loop;
		end`, "set @outcome = null", "call p(@outcome)")
		result, err := s.Query("select @outcome, count(*) from t")
		if err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprint(result.Rows); got != "[[failed 0]]" {
			t.Errorf("%s: got %s", note, got)
		}
		s.FinishStatement()
	}
}

// runUntilFull repeats a statement, with a number for each #, until it gets error 3170.
func runUntilFull(t *testing.T, s *session.Session, query string) {
	t.Helper()
	for i := range 100_000 {
		_, err := s.Query(strings.ReplaceAll(query, "#", fmt.Sprint(i)))
		if sqlerr.OutOfMemory.Is(err) {
			return
		} else if err != nil {
			t.Fatal(err)
		}
	}
	t.Fatalf("%s never ran out of memory", query)
}

func TestUserVariablesThatFillMemoryCanBeCleared(t *testing.T) {
	s := connectTo(t, engineWith(t, session.Config{WorkBytes: 2 << 20}), "set @large = repeat('x', 100000)")
	runUntilFull(t, s, "set @v# = repeat('x', 400)")
	runUntilFull(t, s, "set @n# = null")
	mustRun(t, s, "set @large = null", "set @another = repeat('x', 1000)")
}

func TestAForwardedTransactionThatFillsMemoryCanBeRolledBack(t *testing.T) {
	far := rpctest.Listen(t)
	_, host := sqltest.NewEngineIn(t, dbtest.NewEnv(t, simstore.NewMemory()))
	names := system.NewCache(system.Local{Opener: host}, clock.System{})
	t.Cleanup(names.Close)
	start := func(host tenant.Host, cluster session.Cluster) *session.Engine {
		e := session.NewEngine(session.Config{Host: host, System: names, WorkBytes: 2 << 20, Logger: slog.Default(), Cluster: cluster})
		t.Cleanup(e.Close)
		return e
	}
	start(host, session.Cluster{Peers: far, Limits: forward.Limits{Sessions: 10, RequestBytes: 1 << 20}})
	front := start(sqltest.Absent{Node: host, Owner: far.Self()}, session.Cluster{Peers: rpctest.Listen(t)})
	s := connectTo(t, front, "create database d", "use d", "create table t (id int primary key, s text)")
	for _, ending := range []string{"rollback work", "rollback to p", "/* app */ rollback", "rollback /*" + strings.Repeat("x", 3000) + "*/", "rollback /*" + strings.Repeat("x", 9000) + "*/"} {
		mustRun(t, s, "begin", "savepoint p")
		runUntilFull(t, s, "insert into t values (#, repeat('x', 2000))")
		runUntilFull(t, s, "insert into t values (-1 - #, '')")
		mustRun(t, s, ending, "begin")
		if got := firstRow(runnerOn(t, s)("select count(*) from t")); got != "0" {
			t.Errorf("%.20s left %s", ending, got)
		}
	}
}

func TestManySmallVariablesAreCharged(t *testing.T) {
	s := connectTo(t, engineWith(t, session.Config{WorkBytes: 2 << 20}), "use d")
	names := make([]string, 500)
	for i := range names {
		names[i] = fmt.Sprint("v", i)
	}
	declared := "declare " + strings.Join(names, ",") + " text default repeat('x', 400);"
	mustRun(t, s, "set max_sp_recursion_depth = 30",
		"create procedure looping(n int) while n > 0 do begin "+declared+" set n = n - 1; end; end while",
		"create procedure nested(n int) begin "+declared+" if n > 0 then call nested(n - 1); end if; end",
		"call looping(20)", "call nested(1)")
	if _, err := s.Query("call nested(20)"); err == nil || !strings.Contains(err.Error(), "memory") {
		t.Errorf("10,000 values of 400 bytes in 2 MiB gave %v", err)
	}
}

// Were the procedure to go on, it would do so without the variables that it had yet to declare, or without paying for them.
func TestAProcedureDoesNotGoOnWithoutRoomForItsVariables(t *testing.T) {
	s := connectTo(t, engineWith(t, session.Config{WorkBytes: 2 << 20}), "use d")
	names := make([]string, 500)
	for i := range names {
		names[i] = fmt.Sprint("v", i)
	}
	mustRun(t, s, "set max_sp_recursion_depth = 30", "set @wrong = 0", `create procedure nested(n int) begin
		declare shadowed text default 'outer';
		declare continue handler for sqlexception begin end;
		begin
			declare `+strings.Join(names, ",")+`, shadowed text;
			set shadowed = 'inner';
			if n > 0 then call nested(n - 1); end if;
		end;
		if shadowed = 'inner' then set @wrong = 1; end if;
	end`)
	s.Query("call nested(20)")
	if got := replyTo(s, "select @wrong"); got != "[[0]]" {
		t.Errorf("an inner block set the outer one's variable: %s", got)
	}
}
