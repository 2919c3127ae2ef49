package wire_test

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/wire"
)

// expectAhead sends some queries in one write, and checks all their results.
func (c *rawClient) expectAhead(want string, queries ...string) {
	c.t.Helper()
	var out []byte
	for _, query := range queries {
		out = append(append(out, header(0, 1+len(query))...), "\x03"+query...)
	}
	c.Write(out)
	var got []string
	for left := len(queries); left > 0; {
		reply := c.read()
		switch reply[0] {
		case 0xff:
			got, left = append(got, fmt.Sprint(binary.LittleEndian.Uint16(reply[1:]))), left-1
			continue
		case 0:
			got = append(got, "ok")
		default:
			c.read() // its one column
			for reply = c.read(); reply[0] != 0xfe; reply = c.read() {
				got = append(got, fmt.Sprintf("[%s]", reply[max(1, len(reply)-1):]))
			}
		}
		const moreResults = 8
		if reply[3]&moreResults == 0 {
			left--
		}
	}
	if all := strings.Join(got, " "); all != want {
		c.t.Fatalf("%q: got %s, want %s", queries, all, want)
	}
}

func TestRepliesToATransactionThatIsSentAhead(t *testing.T) {
	const multiStatements, read, add = 3 << 16, "select @n := n from t where id = 1 for update", "update t set n = n + 1 where id = 1"
	r := newRig(t, wire.Config{})
	other := r.dial("root@/d").must("create table t (id int primary key, n int)", "insert into t values (1, 0)")
	c := r.dialRawWith(multiStatements)
	c.expectAhead("ok [0] ok ok", "begin", read, add, "commit")
	c.expectAhead("ok [1] ok ok", "begin;"+read+";"+add+";commit")
	c.expectAhead("ok [2] 1064 [2] 1062 [2] [x] ok", "begin", read, "selec", read, "insert into t values (1, 1)", read, "select repeat('x', 100000)", "rollback")

	c.expectAhead("ok [2]", "begin", "select n from t where id = 1")
	other.must(add)
	c.expectAhead("1213 1213 1213 ok", "set @n = 7", add, "commit", "rollback")
	c.expectAhead("[2]", "select @n")

	c.expectAhead("ok ok [3]", "set transaction isolation level read committed", "begin", "select n from t where id = 1")
	other.must(add)
	c.expectAhead("1213 1213 1213 1213", add+" and n < 4", "insert into t values (2, 0)", "set @n = 8", "commit")
	c.expectAhead("[1] [2]", "select count(*) from t", "select @n")

	c.expectAhead("ok", "set varve_store_timeout = 1")
	r.store.SetFaults(simstore.Faults{Latency: simstore.Fixed(5 * time.Second)})
	defer r.store.SetFaults(simstore.Faults{})
	c.expectAhead("ok 50002 50002 50002", "begin", read, add, "commit")
	r.store.SetFaults(simstore.Faults{})
	c.expectAhead("[2]", "select @n")
}

func TestForwardedRepliesToATransactionThatIsSentAhead(t *testing.T) {
	TestRepliesToATransactionThatIsSentAhead(t)
}
