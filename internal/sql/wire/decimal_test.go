package wire_test

import (
	"testing"

	"github.com/varvedb/varve/internal/sql/wire"
)

// Ruby's mysql2 sends every BigDecimal with an exponent.
func TestADecimalParameterIsExactHoweverItIsSpelled(t *testing.T) {
	r := newRig(t, wire.Config{})
	reader := r.dial("root@/d").must(
		"create table accounts (id int primary key, balance decimal(40, 18))",
		"insert into accounts values (1, 1234.567890123456789012), (2, 0.1)")
	c := r.dialRaw()
	for _, step := range [][2]string{
		{"update accounts set balance = balance + ? where id = 1", "0.1e-1"},
		{"delete from accounts where balance = ?", "0.100000000000000001e0"},
		{"insert into accounts values (3, ?)", "0.9007199254740993e16"},
		{"insert into accounts values (4, ? * 10)", "9223372036854775807"}, // as an integer it would overflow
		{"insert into accounts values (5, ? + 1)", "-0.1E21"},
		{"insert into accounts select 6, 6 limit ?", "0.1e1"},
	} {
		if reply := c.executeWithDecimal(step[0], step[1]); len(reply) == 0 || reply[0] != 0 {
			t.Errorf("%s with %s: %q", step[0], step[1], reply)
		}
	}
	reader.expect("(1234.577890123456789012) (0.100000000000000000)", "select balance from accounts where id < 3 order by id")
	reader.expect("(9007199254740993) (92233720368547758070) (-99999999999999999999) (6)", "select round(balance) from accounts where id >= 3 order by id")
	if reply := c.executeWithDecimal("insert into accounts values (7, ?)", "1e999999999"); len(reply) == 0 || reply[0] != 0xff {
		t.Errorf("a huge exponent: %q", reply)
	}
}

// executeWithDecimal runs a write whose one parameter is a DECIMAL, and returns the reply.
func (c *rawClient) executeWithDecimal(statement, decimal string) []byte {
	const prepare, execute, noCursorAndOnce, noNulls, hasTypes, newDecimal = "\x16", "\x17", "\x00\x01\x00\x00\x00", "\x00", "\x01", "\xf6\x00"
	prepared := c.command(prepare + statement)
	if len(prepared) < 5 || prepared[0] != 0 {
		c.t.Fatalf("%s: %q", statement, prepared)
	}
	c.read() // the parameter's definition
	return c.command(execute + string(prepared[1:5]) + noCursorAndOnce + noNulls + hasTypes + newDecimal + string([]byte{byte(len(decimal))}) + decimal)
}
