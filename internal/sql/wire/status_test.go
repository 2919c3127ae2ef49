package wire_test

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/sql/wire"
)

// Drivers send COMMIT or ROLLBACK only if the status says that a transaction is open.
func TestAReadOfTheCatalogShowsAsATransaction(t *testing.T) {
	const query, ping, inTransaction = "\x03", "\x0e", 1
	r := newRig(t, wire.Config{})
	r.dial("root@/d").must("create table t (id int primary key)")
	c := r.dialRaw()
	expect := func(text string, open bool) {
		t.Helper()
		reply := c.command(query + text)
		for rows := reply[0] != 0; rows && reply[0] < 0xfe; {
			reply = c.read()
		}
		if status := binary.LittleEndian.Uint16(c.command(ping)[3:]); (status&inTransaction != 0) != open {
			t.Errorf("after %q, the status is %#x", text, status)
		}
	}
	for _, read := range []string{"show tables", "select table_name from information_schema.tables where table_schema = 'd'", "select * from missing"} {
		for _, end := range []string{"commit", "rollback", "set autocommit = 1"} {
			expect("set autocommit = 0", false)
			expect("select 1", false)
			expect(read, true)
			expect("select 1", true)
			expect(end, false)
		}
		expect(read, false)
	}
}

// mysqld_exporter turns a dot into an underscore, and fails every scrape if two names are then alike.
func TestStatusNamesDifferInMoreThanADot(t *testing.T) {
	seen := map[string]bool{}
	for row := range strings.SplitSeq(newRig(t, wire.Config{}).dial("root@/").run("show global status"), ") (") {
		name, _, _ := strings.Cut(strings.ToLower(strings.ReplaceAll(row, ".", "_")), " ")
		if seen[name] {
			t.Errorf("%s comes twice", name)
		}
		seen[name] = true
	}
	if !seen["uptime"] {
		t.Error("there is no Uptime")
	}
}
