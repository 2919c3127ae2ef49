package wire_test

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/sql/wire"
)

// liveBytes collects twice, as a sync.Pool keeps its buffers through one collection.
func liveBytes() int64 {
	runtime.GC()
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// expectAccounted checks that the heap grows by little more than working memory does, while do runs.
func (r *rig) expectAccounted(t *testing.T, slackBytes int64, do func()) {
	t.Helper()
	unaccounted := func() int64 {
		bytes := liveBytes() - r.engine.Stats().WorkBytes
		if r.front != r.engine {
			bytes -= r.front.Stats().WorkBytes
		}
		return bytes
	}
	before := unaccounted()
	do()
	for deadline := time.Now().Add(waitLimit); ; time.Sleep(10 * time.Millisecond) {
		grown := unaccounted() - before
		if grown <= slackBytes {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("%d MiB are in use that nothing accounts for", grown>>20)
		}
	}
}

func (c *rawClient) mustRun(query string) {
	c.t.Helper()
	if reply := c.command("\x03" + query); len(reply) == 0 || reply[0] != 0 {
		c.t.Fatalf("%.50s: %.200q", query, reply)
	}
}

// prepare returns the id of a statement.
func (c *rawClient) prepare(query string) string {
	c.t.Helper()
	reply := c.command("\x16" + query)
	if len(reply) < 9 || reply[0] != 0 {
		c.t.Fatalf("%.50s: %.200q", query, reply)
	}
	for range binary.LittleEndian.Uint16(reply[5:]) + binary.LittleEndian.Uint16(reply[7:]) {
		c.read()
	}
	return string(reply[1:5])
}

// blob encodes a parameter of at least 64 KiB.
func blob(value string) string { return "\xfd" + string(header(0, len(value))[:3]) + value }

func TestIdleConnectionsKeepNothingUncounted(t *testing.T) {
	const connections, packetBytes = 4, 2 << 20
	image, blanks := strings.Repeat("a", packetBytes), strings.Repeat(" ", packetBytes)
	r, root := withTable(t, wire.Config{})
	root.must("create table log (v int)")
	for name, send := range map[string]func(c *rawClient, n int){
		"a value in the text": func(c *rawClient, _ int) { c.mustRun("delete from t where v = length('" + image + "')") },
		"a parameter": func(c *rawClient, _ int) {
			c.command("\x17" + c.prepare("delete from t where v = length(?)") + "\x00\x01\x00\x00\x00\x00\x01\xfc\x00" + blob(image))
		},
		"a parameter before one that is cut short": func(c *rawClient, _ int) {
			c.command("\x17" + c.prepare("delete from t where v in (?, ?)") + "\x00\x01\x00\x00\x00\x00\x01\xfc\x00\xfc\x00" + blob(image) + "\x05")
		},
		"the name of a database": func(c *rawClient, _ int) { c.command("\x02" + image) },
		"blanks around a prepared statement": func(c *rawClient, n int) {
			c.prepare(blanks + fmt.Sprint("delete from t where v = ", n))
			c.prepare(fmt.Sprint("delete from t where id = ", n, "; /*", blanks, "*/"))
			c.prepare(blanks + "begin")
		},
		"blanks around a statement of a transaction": func(c *rawClient, n int) {
			c.mustRun("begin")
			c.mustRun(fmt.Sprint("delete from t where id = ", 100+n, blanks))
			c.mustRun(blanks + "insert into log values " + strings.Repeat("(1000000), ", 200) + "(1)") // long enough to be abridged
		},
		"the last of several statements": func(c *rawClient, n int) {
			c.command("\x1b\x00\x00") // COM_SET_OPTION, to allow several
			c.mustRun("set @a = length('" + image + "'); begin; delete from t where id = " + fmt.Sprint(200+n) + "; set @b = 1")
			c.read()
			c.read()
			c.read()
		},
		"a variable that is cut from a long string": func(c *rawClient, _ int) {
			c.mustRun(fmt.Sprintf("set @a = trim(concat('a', space(%d)))", packetBytes))
		},
		"the name of a lock that is cut from a long string": func(c *rawClient, n int) {
			c.mustRun(fmt.Sprintf("set @a = get_lock(trim(concat('%d', space(%d))), 0)", n, packetBytes))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r.expectAccounted(t, connections*packetBytes/2, func() {
				for n := range connections {
					c := r.dialRaw()
					c.t = t
					t.Cleanup(func() { c.command("\x03rollback") })
					send(c, n)
				}
			})
		})
	}
}

func TestForwardedSessionsKeepNoStatementsOfTheirOwn(t *testing.T) {
	r, _ := withTable(t, wire.Config{})
	list := strings.Repeat("v,", 500)
	send := func() {
		c := r.dialRaw()
		for n := range 20 {
			c.mustRun(fmt.Sprintf("delete from t where 0 in (%s%sv)", list, strings.Repeat("id,", n)))
		}
	}
	send() // which fills the nodes' shared caches
	r.expectAccounted(t, 3<<20, func() {
		for range 6 {
			send()
		}
	})
}

func TestForwardedResultsAreCountedUntilTheyAreRead(t *testing.T) {
	r, _ := withTable(t, wire.Config{})
	slow := r.dialRaw()
	slow.write(0, []byte("\x03select repeat('a', 30e6) from t where id = 1"))
	slow.read() // the number of columns, and so the node has the row
	if bytes := r.front.Stats().WorkBytes; bytes < 25e6 {
		t.Errorf("the client's node counts %d bytes", bytes)
	}
	slow.Close()
	eventually(t, "both nodes give the memory back", func() bool { return r.front.Stats().WorkBytes+r.engine.Stats().WorkBytes == 0 })
}
