package wire_test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/sql/wire"
)

// thousand gives a join as many rows as wanted, none from a table.
const thousand = "with recursive n(i) as (select 1 union all select i+1 from n where i < 1000) "

func withTenant(t *testing.T, cfg wire.Config) (r *rig, root, tenant *client) {
	r, root = withTable(t, cfg)
	root.must("create user u", "grant all on d.* to u")
	return r, root, r.dial("u@/d")
}

func TestHungryStatementsFailAlone(t *testing.T) {
	r, _, c := withTenant(t, wire.Config{})
	// Rows that share one value are counted in full, which keeps this test small.
	r.engine.SetOperatorBytes(0) // as on a node with no disk: with one, most of these would spill and finish
	c.must("set group_concat_max_len = 4e9 div 1", "set @v = repeat('x', 1e6)", "set @w = repeat('x', 5e7)")
	for _, query := range []string{
		thousand + "select i from (select i, concat(i, @v) v from n limit 999) x order by v",
		thousand + "select i from (select i, concat(i, @v) v from n limit 999) x order by v limit 900",
		thousand + "select i, max(v) from (select i, @v v from n limit 999) x group by i",
		thousand + "select length(lead(v) over (order by i)) from (select i, @v v from n limit 999) x",
		thousand + "select group_concat(@v) from n",
		thousand + "select json_arrayagg(@v) from n",
		thousand + "select json_objectagg(i, @v) from n group by i > 0",
		thousand + "select length(x.v) from n y left join (select i, max(@v) v from n group by i) x on y.i = x.i",
		"with recursive n(i, v) as (select 1, @v union all select i+1, v from n where i < 900) select count(*) from n a, n b where a.v < b.i",
		"select @w, @w, @w, @w, @w, @w",
		"set @a = @w, @b = @w, @c = @w, @d = @w, @e = @w, @f = @w",
		"insert into t values (1, 1+0)" + strings.Repeat(",(1,1)", 300_000), // literals alone would need no tree
	} {
		c.expect("error 3170", query)
	}
	c.must("set @v = null, @w = null, @a = null, @b = null, @c = null, @d = null, @e = null")
	eventually(t, "all memory is given back", func() bool { return r.engine.Stats().WorkBytes == 0 })
	c.expect("(NULL NULL 0)", "select group_concat(v), max(v), count(*) from t where id < 0")
}

func TestDeleteWithALimitSortsOnlyItsFirstRowsThoughItCascades(t *testing.T) {
	r, _, c := withTenant(t, wire.Config{})
	r.engine.SetOperatorBytes(0)
	c.must("create table tree (id int primary key, up int, foreign key (up) references tree (id) on delete cascade)",
		"insert into tree "+thousand+"select i, if(i between 2 and 5, 1, null) from n",
		"set @v = cast(repeat('x', 3e5) as binary)", // so the keys of all the rows would not fit
		"delete from tree order by concat(lpad(id, 4, '0'), @v) limit 2")
	c.expect("(6 995)", "select min(id), count(*) from tree")
	c.must("create trigger counts after delete on tree for each row set @last = old.id",
		"delete from tree order by concat(lpad(id, 4, '0'), @v) limit 2")
	c.expect("(8 993 7)", "select min(id), count(*), @last from tree")
	c.must("delete from tree order by concat(rand(), @v) limit 2")
}

// With a disk, such a statement may finish instead. Either way it must stay within its budget, and give all of it back.
func TestHungryStatementsMaySpill(t *testing.T) {
	r, _, c := withTenant(t, wire.Config{})
	c.must("set @v = cast(repeat('x', 1e6) as binary)")
	const rows = "(select i, concat(i, @v) v from n limit 300) x"
	for query, want := range map[string]string{
		"select max(i) from (select i from " + rows + " order by v limit 299) y":                "(300)",
		"select count(length(l)) from (select lead(v) over (order by i) l from " + rows + ") y": "(299)",
	} {
		if got := c.run(thousand + query); got != want && got != "error 3170" {
			t.Errorf("%s: %s", query, got)
		}
	}
	c.must("set @v = null")
	eventually(t, "all memory is given back", func() bool { return r.engine.Stats().WorkBytes == 0 })
}

func TestWhatSessionsKeepIsCounted(t *testing.T) {
	r, root, _ := withTenant(t, wire.Config{})
	root.must("create table w (id int primary key, s varchar(2000), b longblob)", "insert into w values (0, '', repeat('x', 8e6))")
	taken := func() int64 { return r.engine.Stats().WorkBytes >> 20 }
	c := r.dial("root@/d").must("begin", "insert into w (id, s) "+thousand+"select a.i*10 + b.i, repeat('x', 1000) from n a, n b where b.i <= 5")
	eventually(t, "an open transaction's writes are counted", func() bool { return taken() >= 4 })
	c.must("rollback")
	eventually(t, "they are given back", func() bool { return taken() == 0 })

	raw := r.dialRaw()
	raw.command("\x16select 1 from t where v in (0" + strings.Repeat(",1", 30_000) + ")")
	eventually(t, "a prepared statement is counted", func() bool { return taken() >= 4 })
	raw.Close()
	eventually(t, "it is given back", func() bool { return taken() == 0 })

	go c.run("select md5(b), sleep(60) from w")
	eventually(t, "a large value is counted", func() bool { return taken() >= 7 })
	eventually(t, "the last resort stops its reader", func() bool {
		r.engine.Shed()
		return taken() == 0
	})
}

func TestTheLastResortDoesNotBlameAStatementThatHasNoMemory(t *testing.T) {
	r, c := withTable(t, wire.Config{})
	ended := make(chan string, 1)
	go func() { ended <- c.run("select sleep(600) from t") }()
	eventually(t, "it stops", func() bool {
		r.engine.Shed()
		return len(ended) > 0
	})
	if answer := <-ended; answer != "error 3170" || strings.Contains(c.lastErr.Error(), "largest user") {
		t.Errorf("got %s: %v", answer, c.lastErr)
	}
}

func TestRunawayStatementsStop(t *testing.T) {
	r, root, c := withTenant(t, wire.Config{})
	c.must(
		"create procedure spin() begin l: loop iterate l; end loop; end",
		"create procedure stubborn() begin declare continue handler for sqlexception begin end; loop select * from nowhere; end loop; end",
		"create trigger g before insert on t for each row begin while 1 do set @a = 1; end while; end")
	for _, query := range []string{thousand + "select count(*) from n a, n b, n c, n d", "select repeat('a', 1e6) like concat('%', repeat('a', 5e5), 'b')", "call spin()", "call stubborn()",
		"select regexp_replace(repeat('a', 1e5), 'a*b|a', 'x')", "select regexp_instr(repeat('a', 1e5), 'a*b|a|^c', 1, 1e5)", "insert into t values (3, 3)"} {
		c := r.dial("u@/d")
		id, ended := strings.Trim(c.run("select connection_id()"), "()"), make(chan string, 1)
		go func() { ended <- c.run(query) }()
		time.Sleep(50 * time.Millisecond) // a slow machine can only make this pass
		eventually(t, query+" stops", func() bool {
			root.run("kill query " + id)
			return len(ended) > 0
		})
		if got := <-ended; got != "error 1317" {
			t.Errorf("%s: got %s", query, got)
		}
	}
}

func TestTenantCannotEndTheProcess(t *testing.T) {
	_, root, c := withTenant(t, wire.Config{})
	c.must("create view a as select 1 x", "create view b as select * from a")
	c.expect("error 1462", "create or replace view a as select * from b")
	c.must("create view c as select * from b", "drop view a", "rename table c to a")
	c.expect("error 1462", "select * from a")
	c.run("select * from information_schema.columns")
	c.must("drop view a")

	c.must("create table k (a int, b int, c int, d int, e int, primary key (a, b, c, d, e))", "set @a = repeat('a', 1e6), @many = repeat('a', 1e7)")
	hundred := "0"
	for i := range 100 {
		hundred += fmt.Sprint(", ", 2*i+2)
	}
	for query, want := range map[string]string{
		"select * from k where" + strings.ReplaceAll(" a in (N) and b in (N) and c in (N) and d in (N) and e in (N)", "N", hundred): "empty",
		"select json_set('{}', concat('$', repeat('[0]', 1e7)), 1)":                                                                 "error 1436",

		"select @many like @many, repeat('a', 200) like concat(repeat('%a', 50), 'b')": "(1 0)",
		"select replace(@a, 'a', @a)":                                             "error 1301",
		"select regexp_replace(@a, 'a', @a)":                                      "error 1301",
		"select concat(" + strings.Repeat("@many, ", 9000) + "1)":                 "error 1301",
		"select concat_ws(@many" + strings.Repeat(", 1", 9000) + ")":              "error 1301",
		"select json_array(" + strings.Repeat("@many, ", 9000) + "1)":             "error 1301",
		"select cast(1 as binary(4000000000))":                                    "error 1301",
		"select st_geomfromwkb(x'0102000000ffffffff')":                            "error 1227",
		"create table g (g geometry)":                                             "error 1227",
		"alter table t modify v linestring":                                       "error 1227",
		"create procedure p() begin declare g polygon; select 1; end":             "error 1227",
		"select * from json_table('[1]', '$[*]' columns (g geometry path '$')) j": "error 1227",
	} {
		c.expect(want, query)
	}
	c.must("create table points (point_id int, geometry_name text)", "savepoint s")
	root.expect("(POINT(1 2))", "select st_astext(point(1, 2))")
}

func TestTimeouts(t *testing.T) {
	r, c := withTable(t, wire.Config{})
	c.must("set max_execution_time = 10")
	c.expect("error 3024", "select sleep(60) from t")
	c.must("update t set v = sleep(0.3)", "set max_execution_time = 0")

	before := r.server.Connections()
	idle, deaf := r.dialRaw(), r.dialRaw()
	for _, query := range []string{"begin", "update t set v = 1 where id = 1", "set wait_timeout = 1"} {
		idle.command("\x03" + query)
	}
	deaf.command("\x03set net_write_timeout = 1")
	deaf.write(0, []byte("\x03"+thousand+"select repeat('x', 1e5) from n a, n b, t"))
	eventually(t, "both are disconnected", func() bool { return r.server.Connections() == before })
	c.expect("(0)", "select v from t where id = 1 for update")
}

func TestNobodyCanTakeEveryConnection(t *testing.T) {
	r, root, _ := withTenant(t, wire.Config{MaxConnections: 20})
	departures := make(chan error, 25)
	for range cap(departures) {
		stranger, err := net.Dial("tcp", r.addr)
		if err != nil {
			t.Fatal(err)
		}
		defer stranger.Close()
		stranger.SetDeadline(time.Now().Add(waitLimit))
		go func() {
			_, err := io.Copy(io.Discard, stranger)
			departures <- err
		}()
	}
	admitted := 0
	for ; admitted < 30; admitted++ {
		if _, err := r.tryDial("u@/"); err != nil {
			break
		}
	}
	root.must("create user v")
	if _, err := r.tryDial("v@/"); err != nil || admitted < 10 {
		t.Errorf("one tenant got %d connections, and then the next got %v", admitted, err)
	}
	for range 25 - 20 { // those who are left are no crowd, and have the usual time to log in
		if err := <-departures; err != nil {
			t.Fatalf("a crowd of strangers was not thinned: %v", err)
		}
	}
}

func TestGTIDSetsAreLimited(t *testing.T) {
	_, c := withTable(t, wire.Config{})
	const source = "3e11fa47-71ca-11e1-9e33-c80aa9429562"
	c.expect("("+source+":1-2)", "select gtid_subtract('"+source+":1-3', '"+source+":3')")
	c.expect("error 1210", "select gtid_subtract(concat('"+source+"', repeat(':1', 1e4)), '')")
}

func TestAShortageThatIdleSessionsCausedSparesANeighboursStatement(t *testing.T) {
	r := newRig(t, wire.Config{})
	root := r.dial("root@/d").must("create user neighbour", "do get_lock('gate', 0)", "grant all on d.* to neighbour")
	for range 600 {
		r.dialRaw().mustRun("set @a = repeat('a', 480000)")
	}
	neighbour, answer := r.dial("neighbour@/d"), make(chan string, 1)
	go func() { answer <- neighbour.run("select get_lock('gate', 600)") }()
	eventually(t, "its statement is a long one", func() bool {
		return root.run("select count(*) from information_schema.processlist where info like 'select get_lock%' and time > 0") == "(1)"
	})
	r.engine.Shed()
	root.must("do release_lock('gate')")
	if got := <-answer; got != "(1)" {
		t.Fatalf("the neighbour got %s", got)
	}
	eventually(t, "some of the crowd have gone", func() bool { return r.server.Connections() < 600 })
}
