package wire_test

import (
	"slices"
	"testing"

	protocol "github.com/go-mysql-org/go-mysql/client"
	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/varvedb/varve/internal/sql/wire"
)

// dialProtocol returns a client that shows what database/sql hides.
func (r *rig) dialProtocol() *protocol.Conn {
	conn, err := protocol.Connect(r.addr, "root", "", "d")
	if err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(func() { conn.Close() })
	return conn
}

// mysql2 sends a number as a double unless its placeholder is described as an integer.
func TestPlaceholdersAreDescribedByTheirContexts(t *testing.T) {
	const integer, decimal, text = mysql.MYSQL_TYPE_LONGLONG, mysql.MYSQL_TYPE_NEWDECIMAL, mysql.MYSQL_TYPE_VAR_STRING
	r := newRig(t, wire.Config{})
	r.dial("root@/d").must("create table e (n bigint, price decimal(9,2), s text, day date)", "create procedure p(n int, s text) do 1",
		"create function f(x decimal(9,2)) returns int deterministic return 1")
	c := r.dialProtocol()
	for statement, want := range map[string][]byte{
		"update e set n = n + ?, s = ? where price > ? limit ?": {integer, text, decimal, integer},
		"insert into e values (?, ?, ?, ?)":                     {integer, decimal, text, mysql.MYSQL_TYPE_DATE},
		"select ?, f(?) from e where n % ? = ?":                 {text, decimal, integer, integer},
		"select ?":                                              {text},
		"set @a = (select n + ? from e), @b = ?":                {integer, text},
		"do 1 + ?":                                              {integer},
		"call p(?, 1.5 * ?)":                                    {integer, decimal},
	} {
		st, err := c.Prepare(statement)
		if err != nil {
			t.Fatalf("%s: %v", statement, err)
		}
		var got []byte
		fields, err := st.GetParamFields()
		for _, field := range fields {
			got = append(got, field.Type)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s: got the types %v (%v), want %v", statement, got, err, want)
		}
	}
}

func TestBytesSentAsAStringGoByTheirContext(t *testing.T) {
	c := newRig(t, wire.Config{}).dial("root@/d").must("create table nets (mask varbinary(4))", "insert into nets values (x'ff000000')")
	for _, last := range []byte{3, 200} { // only the first is valid UTF-8
		c.expect("(0A000000)", "select hex(? & mask) from nets", []byte{10, 1, 2, last})
		c.expect("(2)", "select char_length(?)", []byte{0xc3, 0xa9, last})
	}
}

func TestACallThatReturnsRowsCountsThoseAffected(t *testing.T) {
	c := newRig(t, wire.Config{}).dial("root@/d").must("create table e (n int)", "create procedure p() begin select 1; insert into e values (1), (2); end")
	result, err := c.ExecContext(t.Context(), "call p()")
	if err != nil {
		t.Fatal(err)
	} else if n, _ := result.RowsAffected(); n != 2 {
		t.Errorf("%d rows were affected, want 2", n)
	}
}

func TestARecursionFromAPlaceholderHasRoomToGrow(t *testing.T) {
	newRig(t, wire.Config{}).dial("root@/d").expect("(401)",
		"with recursive r (n, path) as (select 1, ? union all select n + 1, concat(path, repeat('x', 100)) from r where n < 5) select max(length(path)) from r", "a")
}
