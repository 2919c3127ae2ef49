package wire_test

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/wire"
)

// A pool resets a connection and hands it out, and the application expects to find its locks free.
func TestAResetReleasesLocksBeforeItReturns(t *testing.T) {
	r, _ := withTable(t, wire.Config{})
	holder, rival := r.dialRaw(), r.engine.NewSession(sql.Client{User: "root", Address: "localhost"}, session.Conn{ID: 1 << 20})
	defer rival.Close()
	if err := rival.Use("d"); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		takes       []string
		check, want string
	}{
		{[]string{"set @got = get_lock('a', 0)"}, "select is_free_lock('a')", "[[1]]"},
		{[]string{"begin", "update t set v = 0 where id = 1"}, "select v from t where id = 1 for update nowait", "[[10]]"},
		{[]string{"set autocommit = 0", "lock tables t write", "update t set v = 0 where id = 1"}, "select v from t where id = 1", "[[10]]"},
	} {
		for range 50 {
			for _, query := range c.takes {
				if reply := holder.command("\x03" + query); len(reply) == 0 || reply[0] != 0 {
					t.Fatalf("%s: %q", query, reply)
				}
			}
			holder.command("\x1f")
			if result, err := rival.Query(c.check); err != nil || fmt.Sprint(result.Rows) != c.want {
				t.Fatalf("%s: got %v, %v", c.check, result, err)
			}
		}
	}
}

func TestAResetKeepsTheChoiceOfRoles(t *testing.T) {
	r, _ := withTable(t, wire.Config{})
	r.dial("root@/d").must("create role reader, writer", "grant reader, writer to root")
	c := r.dialRaw()
	for _, command := range []string{"\x03set role reader", "\x1f", "\x03update t set v = current_role() = '`reader`@`%`' where id = 1"} {
		if reply := c.command(command); reply[0] != 0 {
			t.Fatalf("%q: %q", command, reply)
		}
	}
	r.dial("root@/d").expect("(1)", "select v from t where id = 1")
}

// PHP's driver logs in with the greeting's collation, unless it is given a character set.
func TestTheGreetingNamesTheServersCollation(t *testing.T) {
	conn, err := net.Dial("tcp", newRig(t, wire.Config{}).addr)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_, afterVersion, _ := bytes.Cut((&rawClient{t, conn, bufio.NewReader(conn)}).read(), []byte{0})
	const beforeCollation = 4 + 9 + 2 // the connection's ID, salt and capabilities
	if got := sql.CollationID(afterVersion[beforeCollation]); got != sql.Collation_utf8mb4_0900_ai_ci {
		t.Errorf("it names %v", got)
	}
}
