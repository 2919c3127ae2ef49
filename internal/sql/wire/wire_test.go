package wire_test

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http/httptest"
	"strings"
	"testing"

	vitess "github.com/dolthub/vitess/go/mysql"
	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/sql/variable"
	"github.com/varvedb/varve/internal/sql/wire"
)

func withTable(t testing.TB, cfg wire.Config) (*rig, *client) {
	r := newRig(t, cfg)
	return r, r.dial("root@/d").must("create table t (id int primary key, v int)", "insert into t values (1, 10), (2, 20)")
}

func TestStatusFlags(t *testing.T) {
	r, root := withTable(t, wire.Config{})
	c := r.dialRaw()
	const open, autocommit, readOnly = 1, 2, 0x2000
	for _, step := range []struct {
		command string
		want    uint16
	}{
		{"\x03delete from t where id = 9", autocommit},
		{"\x03begin", open | autocommit},
		{"\x03start transaction read only", open | autocommit | readOnly},
		{"\x03commit", autocommit},
		{"\x03set autocommit = 0", 0},
		{"\x03set @a = 1", 0},
		{"\x03delete from t", open},
		{"\x0e", open},       // COM_PING
		{"\x1f", autocommit}, // COM_RESET_CONNECTION
		{"\x03insert into t values (3, @a)", autocommit},
	} {
		if ok := c.command(step.command); ok[0] != 0 || binary.LittleEndian.Uint16(ok[3:]) != step.want {
			t.Errorf("%q: got %x, want status %x", step.command, ok, step.want)
		}
	}
	root.expect("(1 10) (2 20) (3 NULL)", "select * from t")
}

func TestHangingUpRollsBack(t *testing.T) {
	r, root := withTable(t, wire.Config{})
	for _, last := range []string{"", "\x03select sleep(600)"} {
		c := r.dialRaw()
		c.command("\x03begin")
		c.command("\x03update t set v = 0")
		if last != "" {
			c.write(0, []byte(last))
		}
		c.Close()
		root.expect("(10) (20)", "select v from t for update")
		eventually(t, "the session ends", func() bool {
			return root.run("select count(*) from information_schema.processlist where db = 'd'") == "(1)"
		})
	}
}

func TestMultiStatements(t *testing.T) {
	r, root := withTable(t, wire.Config{})
	root.expect("error 1064", "select 1; delete from t")
	c := r.dial("root@/d?multiStatements=true")
	c.must("begin; insert into t values (3, 30); select * from t for share; commit; -- done")
	c.expect("error 1062", "insert into t values (4, 40); insert into t values (1, 0); insert into t values (5, 50)")
	root.expect("(1) (2) (3) (4)", "select id from t")
}

func TestErrorInTheMiddleOfAResult(t *testing.T) {
	_, c := withTable(t, wire.Config{})
	c.must("insert into t with recursive n(i) as (select 3 union all select i + 1 from n where i < 900) select i, i from n")
	const query = "select repeat('x', 2000), (select v from t x where x.id = t.id or t.id = 800) from t where id > "
	c.expect("error 1242", query+"0")
	c.expect("error 1242", query+"?", 0)
	c.expect("(1)", "select 1")
}

func TestPreparedStatements(t *testing.T) {
	r, c := withTable(t, wire.Config{})
	c.expect("(:v1 10)", "select ':v1', v from t where id = ? for share", 1)
	c.expect("(18446744073709551615 -1 1.5 NULL é)", "select ?, ?, ?, ?, ?", uint64(1<<64-1), -1, 1.5, nil, "é")
	c.expect("(É 1 FF)", "select upper(?), char_length(?), hex(?)", "é", "é", []byte{0xff}) // a string is text, if it can be
	c.expect("error 1064", "selec ?", 1)
	c.expect("error 1146", "select ? from nowhere", 1)

	// A DATETIME in binary, with a cursor asked for, as JDBC sends it.
	c.must("create table times (at datetime(6))")
	raw := r.dialRaw()
	id := string(raw.command("\x16insert into times values (?)")[1:5])
	raw.read() // the parameter
	if ok := raw.command("\x17" + id + "\x01\x01\x00\x00\x00" + "\x00\x01\x0c\x00" + "\x0b\xe8\x07\x01\x02\x03\x04\x05\x06\x00\x00\x00"); ok[0] != 0 {
		t.Fatalf("%q", ok)
	}
	c.expect("(2024-01-02 03:04:05.000006)", "select at from times")
}

func TestLoadDataLocal(t *testing.T) {
	_, c := withTable(t, wire.Config{})
	load := func(text string) string {
		mysql.RegisterReaderHandler(t.Name(), func() io.Reader { return strings.NewReader(text) })
		return c.run("load data local infile 'Reader::" + t.Name() + "' into table t")
	}
	var text strings.Builder
	for i := range 300 { // in enough packets for their sequence numbers to wrap
		fmt.Fprintf(&text, "%d\t%016384d\n", i+3, 1)
	}
	if got := load(text.String()); got != "ok" {
		t.Fatal(got)
	}
	c.expect("(302)", "select count(*) from t")
}

func TestLoadDataReadsAsMySQLDoes(t *testing.T) {
	_, c := withTable(t, wire.Config{})
	c.must("create table f (id int primary key, s text, n int default 7)")
	const csv = `fields terminated by ',' optionally enclosed by '"' lines terminated by '\r\n' `
	const csvWithoutLines = `fields terminated by ',' enclosed by '"' lines terminated by '' `
	for _, test := range []struct{ clauses, file, want string }{
		{"", "1\ta\\\nb\\tc\t\n2\tNULL\t\\N\n3\t\\\\\t3\textra", "(1 [a\nb\tc] 0) (2 [NULL] NULL) (3 [\\] 3)"},
		{csv + "(id, s)", "1,\"a,\"\"b\"\"\"\r\n2,\"c\r\nd\"\r\n3,NULL\r\n4,\"NULL\"", "(1 [a,\"b\"] 7) (2 [c\r\nd] 7) (3 NULL 7) (4 [NULL] 7)"},
		{csv + "ignore 1 lines (n, @s, id) set s = concat(@s, n + 1)", "n,s,id\r\n5,a,1\r\n6,\\N,2\r\n", "(1 [a6] 5) (2 NULL 6)"},
		{"lines starting by '>' (@id) set id = @id", "x>1\nnothing\n>2\n", "(1 NULL 7) (2 NULL 7)"},
		{"character set latin1 (id, s)", "1\t\xe9t\xe9\n", "(1 [été] 7)"},
		{"fields terminated by ',' lines terminated by ''", "1,a,5,2,b,6,3,c", "(1 [a] 5) (2 [b] 6) (3 [c] 0)"},
		{csvWithoutLines + "(id, s)", `1,"a,b",2,"c",`, "(1 [a,b] 7) (2 [c] 7)"},
		{"fields terminated by ',' lines starting by '>' terminated by '' (id, s)", ">1,a,>2,b,", "(1 [a] 7) (2 [b] 7)"},
		{`fields terminated by '\n' (id, s)`, "1\na\n2\nb\n", "(1 [a] 7) (2 [b] 7)"},
	} {
		mysql.RegisterReaderHandler(t.Name(), func() io.Reader { return strings.NewReader(test.file) })
		c.must("delete from f", "load data local infile 'Reader::"+t.Name()+"' into table f "+test.clauses)
		c.expect(test.want, "select id, concat('[', s, ']'), n from f")
	}
	mysql.RegisterReaderHandler(t.Name(), func() io.Reader { return strings.NewReader("1\t0\t3\n") })
	c.must("create table g (a int, twice int as (2 * a) stored, b int)", "load data local infile 'Reader::"+t.Name()+"' into table g")
	c.expect("(1 2 3)", "select * from g")
	c.expect("error 1235", "load data local infile 'Reader::"+t.Name()+"' into table g "+csvWithoutLines+"ignore 1 lines") // MySQL ignores none
}

func TestHalfAFileIsNotLoaded(t *testing.T) {
	r, c := withTable(t, wire.Config{})
	before, raw := r.server.Connections(), r.dialRaw()
	raw.command("\x03load data local infile 'x' into table t")
	raw.write(2, []byte("3\t30\n4\t4"))
	raw.Close()
	eventually(t, "the client is gone", func() bool { return r.server.Connections() == before })
	c.expect("(1 10) (2 20)", "select * from t for update")
}

func TestLoadDataNeedsThePrivilegesOfAnInsert(t *testing.T) {
	r, root := withTable(t, wire.Config{})
	root.must("create table other (id int, v int)", "create user u identified by 'p'", "grant insert on d.t to u", "grant file on *.* to u")
	mysql.RegisterReaderHandler(t.Name(), func() io.Reader { return strings.NewReader("7\t70\n") })
	u, load := r.dial("u:p@/d"), "load data local infile 'Reader::"+t.Name()+"' "
	u.expect("error 1142", load+"into table other")
	u.expect("error 1142", load+"replace into table t")
	root.must("revoke file on *.* from u")
	u.expect("ok", load+"into table t")
}

func TestRoutinesAmongOtherStatements(t *testing.T) {
	r, _ := withTable(t, wire.Config{})
	c := r.dial("root@/d?multiStatements=true").must(`create view w as select v from t where id = 3;
		create trigger g before insert on t for each row set new.v = 7;
		create procedure p() insert into t values (3, 0); call p()`)
	c.expect("(7)", "select * from w")
}

func TestChangeUser(t *testing.T) {
	r, root := withTable(t, wire.Config{})
	root.must("create user u "+byNative+" 'p'", "grant select on d.* to u")
	change := func(user, password, database string) (*rawClient, []byte) {
		c := r.dialRaw()
		reply := c.command("\x11" + user + "\x00\x00" + database + "\x00")
		if salt, asked := bytes.CutPrefix(reply, []byte("\xfemysql_native_password\x00")); asked {
			c.write(2, vitess.ScrambleMysqlNativePassword(salt[:20], []byte(password)))
			reply = c.read()
		} else if bytes.HasPrefix(reply, []byte("\xfe"+sha2)) { // for a name with no account
			c.write(2, nil)
			reply = c.read()
		}
		return c, reply
	}
	if c, reply := change("u", "p", "d"); reply[0] != vitess.OKPacket {
		t.Errorf("with the right password: %q", reply)
	} else if reply = c.command("\x03delete from t"); !bytes.Contains(reply, []byte("denied to user 'u'")) {
		t.Errorf("a write by a reader: %q", reply)
	}
	for _, login := range [][3]string{{"u", "wrong", "d"}, {"u", "", "d"}, {"nobody", "", ""}, {"u", "p", "mysql2"}, {"u\x00\xff", "", ""}} {
		if c, reply := change(login[0], login[1], login[2]); reply[0] != vitess.ErrPacket {
			t.Errorf("%q: %q", login, reply)
		} else if reply = c.command("\x03select 1"); reply != nil {
			t.Errorf("%q was refused, and then answered: %q", login, reply)
		}
	}
}

func TestChangeUserGivesBackThePlaceThatItTook(t *testing.T) {
	r := newRig(t, wire.Config{MaxConnections: 10}) // of which the last is for a user that has none
	r.dial("root@/").must("create user u")
	for range 3 {
		c := r.dialRaw()
		c.command("\x11u\x00\x00\x00")
		c.write(2, nil)
		if c.read()[0] != vitess.OKPacket {
			t.Fatal("the change of user was refused")
		}
		c.Close()
	}
	eventually(t, "those clients are gone", func() bool { return r.server.Connections() == 2 })
	for range 4 {
		r.dial("root@/")
	}
	for range 3 {
		r.dial("u@/")
	}
	if _, err := r.tryDial("u@/"); outcome(err) != "error 1040" {
		t.Errorf("a user that has three places asked for the last, and got %v", err)
	}
}

func TestImages(t *testing.T) {
	r := newRig(t, wire.Config{PacketBytes: 1 << 20})
	image := make([]byte, 17<<20) // more than one packet, and than the budget
	rand.NewChaCha8([32]byte{}).Read(image)
	r.dial("root@/d").must("create table images (id int primary key, data longblob)")
	dsns := []string{"root@/d", "root@/d?maxAllowedPacket=1000000", "root@/d?interpolateParams=true"}
	done := make(chan string)
	for i, dsn := range dsns {
		c := r.dial(dsn)
		go func() { done <- c.run("insert into images values (?, ?)", i, image) }()
	}
	for range dsns {
		if got := <-done; got != "ok" {
			t.Fatal(got)
		}
	}
	c := r.dial("root@/d")
	for i := range dsns {
		var got []byte
		if err := c.QueryRowContext(t.Context(), "select data from images where id = ?", i).Scan(&got); err != nil || !bytes.Equal(got, image) {
			t.Errorf("image %d came back as %d bytes: %v", i, len(got), err)
		}
	}
}

func TestLargePacketsWaitForMemory(t *testing.T) {
	r, root := withTable(t, wire.Config{PacketBytes: 1 << 20})
	padded := func(query string) []byte { return []byte("\x03" + query + strings.Repeat(" ", 900<<10)) }
	root.must("select get_lock('gate', 0)")
	first, second := r.dialRaw(), r.dialRaw()
	first.write(0, padded("set @gate = get_lock('gate', 60)"))
	eventually(t, "the first runs", func() bool {
		return root.run("select count(*) from information_schema.processlist where info like 'set @gate%'") == "(1)"
	})
	go second.write(0, padded("delete from t"))
	root.expect("(0)", "select sleep(0.2)")
	root.expect("(2)", "select count(*) from t")
	root.must("select release_lock('gate')")
	if ok := second.read(); ok[0] != 0 {
		t.Fatalf("%q", ok)
	}
	root.expect("(0)", "select count(*) from t")
}

func TestPacketTooLarge(t *testing.T) {
	if testing.Short() {
		t.Skip("sends 320 MiB")
	}
	r, root := withTable(t, wire.Config{})
	c := r.dialRaw()
	c.command("\x03begin")
	c.command("\x03delete from t")
	piece := append([]byte{3}, make([]byte, 1<<24-2)...)
	var sequence byte
	for ; int(sequence) <= variable.MaxPacketBytes/len(piece); sequence++ {
		c.Write(header(sequence, len(piece)))
		c.Write(piece)
	}
	c.write(sequence, nil)
	if reply := c.read(); len(reply) < 3 || binary.LittleEndian.Uint16(reply[1:]) != 1153 {
		t.Errorf("got %q", reply)
	}
	root.expect("(10) (20)", "select v from t for update")
}

func TestNothingEndsTheProcess(t *testing.T) {
	r, root := withTable(t, wire.Config{})
	random := rand.NewChaCha8([32]byte{})
	for command := range 33 {
		for _, size := range []int{0, 1, 4, 7, 40} {
			c := r.dialRaw()
			c.command("\x16select ?, ?")
			body := make([]byte, size)
			random.Read(body)
			copy(body, "\x01\x00\x00\x00")
			c.write(0, append([]byte{byte(command)}, body...))
			c.write(0, nil)
			io.Copy(io.Discard, c.in)
			c.Close()
		}
	}
	root.expect("error 1436", "select ?"+strings.Repeat("+1", 2_000_000), 1)
	root.expect("error 1301", "select length(repeat('x', 1e12))")
	root.expect("error 1301", "select length(space(1e12))")
	root.expect("error 1301", "select length(lpad('x', 1e12, 'y'))")
	root.must("create procedure forever() call forever()")
	root.expect("error 1436", "call forever()")
	root.expect("(2)", "select count(*) from t")
}

func TestLogins(t *testing.T) {
	web := httptest.NewTLSServer(nil) // for its certificate
	web.Close()
	r, _ := withTable(t, wire.Config{})
	r.dial("root@/").must("create user u identified by 'p'", "create user sha identified with caching_sha2_password by 'p'")
	r = startOn(t, r.store, "second", wire.Config{TLS: &tls.Config{Certificates: web.TLS.Certificates}, RequireTLS: true, MaxConnections: 3})
	for _, step := range [][2]string{
		{"u:p@/", "error 3159"},
		{"u:wrong@/?tls=skip-verify", "error 1045"},
		{"u@/?tls=skip-verify", "error 1045"},
		{"nobody@/?tls=skip-verify", "error 1045"},
		{"u:p@/d?tls=skip-verify", "error 1044"},
		{"u:p@/?tls=skip-verify", "ok"},
		{"sha:p@/?tls=skip-verify", "ok"},
		{"root@/d?tls=skip-verify", "ok"},
		{"root@/d?tls=skip-verify", "error 1040"},
	} {
		before := r.server.Connections()
		c, err := r.tryDial(step[0])
		if got := outcome(err); got != step[1] {
			t.Fatalf("%s: got %s (%v), want %s", step[0], got, err, step[1])
		} else if err == nil {
			c.expect("(100000)", "select length(?)", strings.Repeat("x", 100_000))
			before++
		}
		eventually(t, "a refused client is gone", func() bool { return r.server.Connections() == before })
	}
}
