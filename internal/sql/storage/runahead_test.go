package storage_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/session"
)

// newFamily returns three tables of hundreds of leaves each, in which a row's parent is far from its neighbour's.
// The rows of children whose grp is the same are 30, in as many leaves.
func newFamily(t *testing.T, definitions ...string) *slowFixture {
	f := newSlowFixture(t)
	f.exec("create table grandparents (id int primary key, n int, a blob, b blob)",
		"create table parents (id int primary key, up int, n int, a blob, b blob, foreign key (up) references grandparents (id) on delete cascade)",
		`create table children (id int primary key, up int, grp int, code int, a blob, b blob, key (grp), unique (code),
			foreign key (up) references parents (id) on delete cascade)`,
		"create table log (id int auto_increment primary key, n int)")
	const rows = 1500
	f.load("grandparents", rows, func(i int) string { return fmt.Sprintf("%d, %d, random_bytes(1000), random_bytes(800)", i, i%7) })
	f.load("parents", rows, func(i int) string {
		return fmt.Sprintf("%d, %d, %d, random_bytes(1000), random_bytes(800)", i, 1+i*467%rows, i%5)
	})
	f.load("children", rows, func(i int) string {
		return fmt.Sprintf("%d, %d, %d, %d, random_bytes(1000), random_bytes(800)", i, 1+i*719%rows, i%50, i)
	})
	f.exec(definitions...)
	f.exec(`create function n_of(parent int) returns int reads sql data
		return (select g.n from parents p join grandparents g on g.id = p.up where p.id = parent)`)
	return f
}

// cool leaves the schema and the trees' interior pages cached, and hardly any leaf.
func (f *slowFixture) cool() {
	f.restartCold(0)
	f.exec("analyze table grandparents, parents, children", "select n_of(1), max(id) from log")
	f.store.SetFaults(simstore.Faults{Latency: simstore.Fixed(trip)})
}

// timed returns a statement's answer, and how many trips it took.
func (f *slowFixture) timed(query string) (answer string, trips int) {
	began := time.Now()
	answer = f.answer(query)
	return answer, int(time.Since(began) / trip)
}

func listOf(n int, format func(i int) string, between string) string {
	parts := make([]string, n)
	for i := range parts {
		parts[i] = format(i)
	}
	return strings.Join(parts, between)
}

// Each of these statements has 30 chains of dependent reads, so it would take 30 times its depth without a shadow.
// Beside its depth it may wait to renew the lease, before and after its reads, and once for the end of a span.
func TestAColdStatementTakesAboutAsManyTripsAsItsReadsAreDeep(t *testing.T) {
	const contents = "select (select sum(id * n) from grandparents), (select sum(id * n) from parents), (select sum(id * up) from children), (select sum(n) from log)"
	synctest.Test(t, func(t *testing.T) {
		f := newFamily(t,
			"create trigger counts after insert on log for each row update parents set n = n + 1 where id = new.n",
			`create procedure touch(of_grp int) begin
				declare done, parent, above int default 0;
				declare c cursor for select up from children where grp = of_grp;
				declare continue handler for not found set done = 1;
				open c;
				l: loop
					fetch c into parent;
					if done then leave l; end if;
					set above = (select up from parents where id = parent);
					update grandparents set n = n + 1 where id = above;
				end loop;
			end`)
		for _, c := range []struct {
			depth     int
			statement string
		}{
			{4, "select id from children c where grp = 7 and exists (select 1 from parents p join grandparents g on g.id = p.up where p.id = c.up and g.n < 4)"},
			{4, "select id, n_of(up) from children where grp = 7"},
			{1, listOf(30, func(i int) string { return fmt.Sprint("select n from parents where id = ", 300+31*i) }, " union all ")},
			{3, "update children c set grp = (select 100 + n from parents where id = c.up) where grp = 7"},
			{2, "insert into log (n) values " + listOf(30, func(i int) string { return fmt.Sprint("(", 300+31*i, ")") }, ",")},
			{3, "replace into children values " + listOf(30, func(i int) string { return fmt.Sprintf("(%d, %d, 0, %d, '', '')", 5000+i, 300+31*i, 200+37*i) }, ",")},
			{5, "delete from grandparents where id in (" + listOf(30, func(i int) string { return fmt.Sprint(300 + 31*i) }, ",") + ")"},
			{4, "call touch(7)"},
		} {
			f.exec("begin")
			want := f.answer(c.statement) + f.answer(contents)
			f.exec("rollback")
			f.cool()
			f.exec("begin")
			got, trips := f.timed(c.statement)
			t.Logf("%2d trips: %.60s", trips, c.statement)
			got += f.answer(contents)
			if got != want || strings.Contains(got, "error") || trips > c.depth+3 {
				t.Errorf("%.100s took %d trips, and gave\n%s\nnot\n%s", c.statement, trips, got, want)
			}
			f.exec("rollback")
		}
	})
}

func TestAShadowLeavesNoTrace(t *testing.T) {
	for name, c := range map[string]struct{ function, then, want string }{
		"user variable":  {"set @calls = @calls + 1; select count(*) into @last from log", "select @calls", "30"},
		"row and number": {"insert into log (n) values (1)", "select count(*), max(id) from log", "30 | 30"},
		// The branches below are taken only by a shadow, to which a parent seems absent.
		"explicit number": {"if absent then insert into log values (9000, 1); else insert into log (n) values (1); end if", "select max(id) from log", "30"},
		"sleep":           {"if absent then do sleep(1000); end if", "select 1", "1"},
		"named lock":      {"if absent then do get_lock('taken', 0); end if", "select is_free_lock('taken')", "1"},
		"insert ID":       {"if absent then do last_insert_id(77); end if", "select last_insert_id()", "0"},
		"system variable": {"if absent then set session time_zone = '+05:00'; end if", "select @@time_zone = '+05:00'", "0"},
		"warning":         {"if absent then do 1 / 0; signal sqlstate '01000'; end if", "show count(*) warnings", "0"},
		"error":           {"if absent then signal sqlstate '45000'; end if", "select 1", "1"},
		"cascade":         {"if absent then delete from grandparents where id = 1; end if", "select count(*) from children where up = 1500", "1"},
		"replace":         {"if absent then replace into grandparents values (1, 99, '', ''); end if", "select n from grandparents where id = 1", "1"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFamily(t, `create function acts(parent int) returns int modifies sql data begin
					declare absent bool default not exists (select 1 from parents where id = parent); `+c.function+`; return 1; end`)
				f.cool()
				f.exec("set @calls = 0", "begin")
				sum, trips := f.timed("select sum(acts(parent)) from (values " + listOf(30, func(i int) string { return fmt.Sprint("row(", 300+31*i, ")") }, ",") + ") v (parent)")
				if passes := f.engine.Stats().Passes; sum != "30" || trips > 6 || passes == 0 {
					t.Errorf("it gave %s after %d trips and %d passes", sum, trips, passes)
				}
				f.expect(c.then, c.want)
			})
		})
	}
}

func TestAShadowNeitherTakesNorWaitsForRowLocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFamily(t, `create function locks(parent int) returns int modifies sql data begin
			if not exists (select 1 from parents where id = parent) then update grandparents set n = 9 where id in (1, 2); end if; return 1; end`)
		f.cool()
		other := f.connect()
		other.exec("begin", "select * from grandparents where id = 1 for update")
		f.exec("begin")
		if sum, trips := f.timed("select sum(locks(up)) from children where grp = 7"); sum != "30" || trips > 6 {
			t.Errorf("it gave %s after %d trips", sum, trips)
		}
		other.expect("select n from grandparents where id = 2 for update nowait", "2")
	})
}

func TestAShadowKeepsToItsBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFamily(t, `create function spins(parent int) returns int reads sql data begin
			while not exists (select 1 from parents where id = parent) do do 1; end while; return 1; end`)
		f.cool()
		f.expect("select sum(spins(up)) from children where id between 700 and 704", "5")

		passes := f.engine.Stats().Passes
		f.exec("select sum(spins(up)) from children where id between 700 and 704", "select * from parents where id = 1100")
		if more := f.engine.Stats().Passes - passes; more > 0 {
			t.Errorf("a warm statement, and a lookup that waited once, had %d passes", more)
		}
	})
}

// The time that a later read takes would otherwise tell of rows that the account may not see.
func TestAShadowHasOnlyItsAccountsPrivileges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFamily(t, `create procedure pries() sql security invoker begin
			do (select up from children where id = 700); do (select up from parents where id = 700); do (select n from grandparents where id = 700); end`,
			"create user app", "grant execute on d.* to app", "grant select on d.children to app", "grant select on d.parents to app")
		f.cool()
		app := &client{t, f.engine.NewSession(sql.Client{User: "app", Address: "localhost"}, session.Conn{})}
		defer app.Close()
		app.expect("call d.pries()", "error 1142")
		before := f.store.Stats().ByKind["pack"].Gets
		f.exec("select n from grandparents where id = 700")
		if f.store.Stats().ByKind["pack"].Gets == before || f.engine.Stats().Passes == 0 {
			t.Errorf("the forbidden row is cached, after %d passes", f.engine.Stats().Passes)
		}
	})
}
