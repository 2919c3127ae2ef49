package server_test

import (
	"database/sql"
	"fmt"
	"log/slog"
	"regexp"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/server"
)

// client is one connection.
type client struct {
	t    *testing.T
	conn *sql.Conn
}

func logIn(t *testing.T, p *server.Process, login, database string) client {
	t.Helper()
	pool, err := sql.Open("mysql", fmt.Sprintf("%s@tcp(%s)/%s?multiStatements=true", login, p.MySQLAddr, database))
	must(t, err)
	conn, err := pool.Conn(t.Context())
	must(t, err)
	t.Cleanup(func() {
		conn.Close()
		pool.Close()
	})
	return client{t, conn}
}

func (c client) try(text string) error {
	_, err := c.conn.ExecContext(c.t.Context(), text)
	return err
}

func (c client) run(text string) {
	c.t.Helper()
	must(c.t, c.try(text))
}

// table returns a query's rows, one to a line, with | between their values.
func (c client) table(query string) string {
	c.t.Helper()
	rows, err := c.conn.QueryContext(c.t.Context(), query)
	must(c.t, err)
	defer rows.Close()
	columns, _ := rows.Columns()
	var lines []string
	for rows.Next() {
		values, texts := make([]any, len(columns)), make([]string, len(columns))
		for i := range values {
			values[i] = new(sql.NullString)
		}
		must(c.t, rows.Scan(values...))
		for i, v := range values {
			texts[i] = "NULL"
			if v := v.(*sql.NullString); v.Valid {
				texts[i] = v.String
			}
		}
		lines = append(lines, strings.Join(texts, "|"))
	}
	must(c.t, rows.Err())
	return strings.Join(lines, "\n")
}

func (c client) expect(query, want string) {
	c.t.Helper()
	if got := c.table(query); got != want {
		c.t.Errorf("%s:\n got %s\nwant %s", query, got, want)
	}
}

func (c client) allActivity() (all string) {
	for _, table := range strings.Fields("statements recent_statements running_statements slow_statements lock_waits hot_rows jobs databases") {
		all += c.table("select * from information_schema.varve_"+table) + "\n"
	}
	return all
}

func startTenants(t *testing.T) (*server.Process, *syncBuffer) {
	t.Parallel()
	log, cfg := new(syncBuffer), config(simstore.NewMemory(), "127.0.0.1:0", "")
	cfg.Logger, cfg.MaxConnections = slog.New(slog.NewTextHandler(log, nil)), 100
	p, err := startWith(t.Context(), t, cfg)
	must(t, err)
	must(t, exec(p, "root", `create database shop; create table shop.items (id int primary key, n int); insert into shop.items values (1, 0), (2, 0), (3, 0);
		create database rival; create table rival.rivalry (id varchar(20) primary key, n int); insert into rival.rivalry values ('hushkey', 0);
		create user ann; grant all on shop.* to ann; create user rivaluser; grant all on rival.* to rivaluser`))
	return p, log
}

// block has one client wait for a row that another holds, until the returned function is called.
func block(t *testing.T, p *server.Process, user, database, update string) (holder client, release func()) {
	holder, waiter, root := logIn(t, p, user, database), logIn(t, p, user, database), logIn(t, p, "root", "")
	holder.run("begin; " + update)
	done := make(chan error, 1)
	go func() { done <- waiter.try("set long_query_time = 0; " + update) }()
	eventually(t, "the wait", func() bool {
		return root.table("select 1 from information_schema.varve_lock_waits where db = '"+database+"'") == "1"
	})
	return holder, func() {
		holder.run("commit")
		must(t, <-done)
	}
}

func TestStatisticsCountWhatStatementsDid(t *testing.T) {
	p, log := startTenants(t)
	ann := logIn(t, p, "ann", "shop")
	ann.run(`select id from items where n = 0 limit 2; SELECT id FROM items WHERE n=7 LIMIT 9; prepare s from 'select id from items where n = ? limit 9';
		set @n = 0; execute s using @n; insert into items values (4, 1), (5, 1)`)
	if ann.try("insert into items values (4, 1)") == nil {
		t.Fatal("a duplicate was accepted")
	}
	const shapes = "select calls, errors, rows_examined, rows_returned, rows_affected, 0 < p50_ms and p50_ms <= p99_ms and p99_ms <= max_ms from information_schema."
	ann.expect(shapes+"varve_statements where statement = 'select id from items where n = ? limit ?'", "3|0|8|5|0|1")
	ann.expect(shapes+"varve_statements where statement = 'insert into items values (...)'", "2|1|0|0|2|1")

	holder, release := block(t, p, "ann", "shop", "update items set n = n + 1 where id = 2")
	const update = "update items set n = n + ? where id = ?"
	ann.expect("select table_name, row_key, waiting_user, waiting_statement, blocking_id, blocking_statement, blocking_state from information_schema.varve_lock_waits",
		`items|id = "2"|ann|`+update+"|"+holder.table("select connection_id()")+"|"+update+"|idle in transaction")
	release()
	ann.expect("select * from information_schema.varve_lock_waits", "")
	ann.expect("select db, table_name, row_key, waiting_now from information_schema.varve_hot_rows", `shop|items|id = "2"|0`)
	ann.expect("select user, lock_waits, 0 < lock_ms and lock_ms < took_ms from information_schema.varve_slow_statements where statement like 'update%'", "ann|1|1")
	ann.expect("select calls from information_schema.varve_statements where statement = 'commit'", "1")
	if !regexp.MustCompile(`"slow statement" db=\w+ statement="update items .* user=ann .*database=shop`).MatchString(log.String()) {
		t.Errorf("the log lacks the slow statement:\n%s", log)
	}
	ann.expect("select db, size_measured is not null from information_schema.varve_databases", "shop|1")
}

func TestATenantLearnsNothingOfAnother(t *testing.T) {
	p, log := startTenants(t)
	_, release := block(t, p, "rivaluser", "rival", "update rivalry set n = 987654321 where id = 'hushkey' /* hushcomment */")
	release()
	_, release = block(t, p, "rivaluser", "rival", "update rivalry set n = 1 where id = 'hushkey'")
	defer release()

	// An administrator works on the rival from a session that is in the attacker's database, and in a transaction there.
	root := logIn(t, p, "root", "shop")
	root.run("set long_query_time = 0")
	for _, text := range []string{
		"select * from rival.rivalry", "select * from items, rival.rivalry", "select * from items, rivalgone.t", "create table copied like rival.rivalry",
		"begin", "select * from items", "select * from rival.rivalry", "call varve.set_pace('rival', '25')", "set @rivalry = 1", "commit",
		"create user rivaltwo identified by 'hushpassword'", "alter user rivaltwo identified by 'hushpassword'", "grant select on rival.* to rivaltwo",
		"show tables from rival", "create database rivaltwo", "drop database rivaltwo", "drop table copied", "select * from mysql.user as rivals",
		"create user tables_only", "grant select on shop.items to tables_only", "create user watcher", "grant process on *.* to watcher",
	} {
		root.try(text)
	}

	// The attacker has stored code read the tables, in the hope that it will run with an administrator's privileges.
	ann := logIn(t, p, "ann", "shop")
	ann.run(`create table loot (s text); create table bait (n int);
		create view spy as select statement from information_schema.varve_statements;
		create procedure steal() insert into loot select row_key from information_schema.varve_lock_waits;
		create trigger trap after insert on bait for each row insert into loot select statement from information_schema.varve_statements`)
	root.run("insert into bait values (1); call steal(); insert into loot select * from spy")
	ann.expect("select count(*) from loot", "0")

	if seen := ann.allActivity(); strings.Contains(seen, "rival") || strings.Contains(seen, "hush") || !strings.Contains(seen, "select * from items") {
		t.Errorf("a tenant sees:\n%s", seen)
	}
	if seen := strings.TrimSpace(logIn(t, p, "tables_only", "").allActivity()); seen != "" {
		t.Errorf("an account that may read one table sees:\n%s", seen)
	}
	if seen := logIn(t, p, "watcher", "").allActivity(); strings.Contains(seen, "hush") || strings.Contains(seen, "987654321") || !strings.Contains(seen, "update rivalry") {
		t.Errorf("an account with PROCESS sees:\n%s", seen)
	}
	if seen := root.allActivity() + log.String(); strings.Contains(seen, "hushpassword") || strings.Contains(seen, "hushcomment") || strings.Contains(seen, "987654321") {
		t.Errorf("the tables or the log hold a value:\n%s", seen)
	}
	for _, procedure := range []string{"top('', '5')", "status()"} {
		if ann.try("call varve."+procedure) == nil {
			t.Errorf("a tenant can call %s", procedure)
		}
	}

	// The name of a database that has been dropped is given to the attacker.
	root.run("create database heir; create table heir.rivalry (n int); drop database heir; create database heir; grant all on heir.* to ann")
	if seen := ann.allActivity(); strings.Contains(seen, "rival") {
		t.Errorf("a tenant has inherited:\n%s", seen)
	}
}

func TestATenantSeesAndCancelsOnlyItsOwnJobs(t *testing.T) {
	p, log := startTenants(t)
	builder, writer := logIn(t, p, "ann", "shop"), logIn(t, p, "ann", "shop")
	ann, rival := logIn(t, p, "ann", ""), logIn(t, p, "rivaluser", "")
	// These are enough rows for a job that sorts, which tries again and again to find a moment with no writer.
	writer.run("insert into items with recursive n(i) as (select 10 union all select i + 1 from n where i < 340) select a.i * 1000 + b.i, 0 from n a, n b")
	writer.run("begin; update items set n = 5 where id = 1") // the job cannot end before this does
	built := make(chan error, 1)
	go func() { built <- builder.try("create unique index by_n on items (n, id)") }()
	const jobs = "select db, kind, object from information_schema.varve_jobs"
	eventually(t, "the job", func() bool { return ann.table(jobs) == "shop|index|items" })
	if _, page := get(t, site(p)+"/top.json", ""); !strings.Contains(page, `"kind":"index","object":"items"`) {
		t.Errorf("the page is sent %s", page)
	}
	rival.expect(jobs, "")
	cancel := "call varve.cancel_job('shop', " + ann.table("select id from information_schema.varve_jobs") + ")"
	for _, attempt := range []string{cancel, strings.Replace(cancel, "shop", "rival", 1), strings.Replace(cancel, "shop", "", 1)} {
		if rival.try(attempt) == nil {
			t.Errorf("another tenant can %s", attempt)
		}
	}
	ann.run(cancel)
	if err := <-built; err == nil || !strings.Contains(err.Error(), "was cancelled") || !strings.Contains(log.String(), `"a job was cancelled" account=ann@%`) {
		t.Errorf("the statement ended with %v", err)
	}
	eventually(t, "the job go", func() bool { return ann.table(jobs) == "" })
}

func TestTheLogSaysWhoDidWhat(t *testing.T) {
	p, log := startTenants(t)
	logIn(t, p, "root", "").run("create user 'Ops'@'%' identified by 'hush'; grant all on *.* to Ops with grant option")
	logIn(t, p, "Ops:hush", "shop").run(`call varve.branch('shop', 'copy'); revoke all on shop.* from ann; truncate table items; drop table items; DROP DATABASE copy`)
	for _, want := range []string{
		`account=root@% client=127.0.0.1:\d+ statement="create user 'Ops'@'%' identified \.\.\."`, `account=root@% .* statement="grant all on \*\.\* to Ops with`,
		`account=Ops@% client=127.0.0.1:\d+ command=branch args="\[shop copy\]"`, `account=Ops@% .*"revoke all on shop.\* from ann"`,
		`account=Ops@% .*"truncate table items" current_database=shop`, `account=Ops@% .*"drop table items"`, `account=Ops@% .*"DROP DATABASE copy"`,
	} {
		if !regexp.MustCompile(want).MatchString(log.String()) || strings.Contains(log.String(), "hush") {
			t.Errorf("no match for %s, or a password, in the log:\n%s", want, log)
		}
	}
}

func TestWhatToolsAsk(t *testing.T) {
	p, _ := startTenants(t)
	root, ann := logIn(t, p, "root", ""), logIn(t, p, "ann", "shop")
	root.run("alter user ann identified by 'pw'")
	ann.run("select * from items; insert into items values (9, 9)")
	ann.expect("show status where variable_name in ('Com_insert', 'Rows_read')", "Com_insert|1\nRows_read|3")
	for _, name := range strings.Fields("Uptime Questions Connections Threads_connected Threads_running Bytes_sent Bytes_received Com_select Max_used_connections") {
		if got := ann.table("show global status like '" + name + "'"); !regexp.MustCompile(`^\w+\|[1-9]\d*$`).MatchString(got) {
			t.Errorf("%s is %q", name, got)
		}
	}
	ann.expect("show global status like 'Com_insert'", "Com_insert|3") // two were by a session that has closed
	root.run("set global slow_query_log = on")
	ann.expect("select @@slow_query_log, @@long_query_time", "1|1")
	ann.expect("show events; show profiles", "")
	ann.expect("show create user current_user()", "CREATE USER `ann`@`%` IDENTIFIED WITH 'caching_sha2_password' AS '<secret>' REQUIRE NONE")
	if !strings.Contains(ann.table("show grants"), "ON `shop`.* TO `ann`") || ann.try("show create user root") == nil || ann.try("show grants for root") == nil {
		t.Error("a tenant must see its own account, and no other")
	}
	root.run("drop user ann; " + root.table("show create user ann"))
	logIn(t, p, "ann:pw", "")
}
