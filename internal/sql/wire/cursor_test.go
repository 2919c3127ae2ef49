package wire_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/sql/wire"
)

// fetchAll opens a cursor, and asks for its rows.
func (c *rawClient) fetchAll(query string) {
	statement := c.prepare(query)
	c.write(0, []byte(comExecute+statement+withCursor))
	c.readRows()
	c.write(0, []byte("\x1c"+statement+"\xff\x00\x00\x00")) // COM_STMT_FETCH
}

func TestStalledFetchesKeepNoRows(t *testing.T) {
	r := newRig(t, wire.Config{})
	r.expectAccounted(t, 8<<20, func() {
		for range 3 {
			c := r.dialRaw()
			c.fetchAll("select repeat('a', 15e6)")
			c.in.Peek(1)
		}
	})
}

func TestAFetchedRowMayFillItsPackets(t *testing.T) {
	c := newRig(t, wire.Config{}).dialRaw()
	const beforeValue = 6 // a zero, the bitmap and a length
	for _, size := range []int{65536 - 4 - beforeValue, 70000, mysql.MaxPacketSize - beforeValue - 1, mysql.MaxPacketSize - beforeValue, mysql.MaxPacketSize} {
		c.fetchAll(fmt.Sprintf("select repeat('a', n) from (select 1 n union all select %d union all select 2) x", size))
		var got []int
		for len(got) < 3 {
			row := c.read()
			if len(row) == mysql.MaxPacketSize {
				row = append(row, c.read()...)
			}
			got = append(got, bytes.Count(row, []byte("a")))
		}
		if rest, _ := c.readRows(); got[0] != 1 || got[1] != size || got[2] != 2 || len(rest) > 0 {
			t.Errorf("rows of 1, %d and 2 bytes came as %v, and %d more", size, got, len(rest))
		}
	}
}

func TestForwardedCursorThatCannotSpillFailsOnlyItsStatement(t *testing.T) {
	r, root := withTable(t, wire.Config{})
	breakSpilling(t)
	c := r.dialRaw()
	c.mustRun("begin")
	c.mustRun("insert into t values (3, 30)")
	c.expectReply(1041, comExecute+c.prepare("select repeat('x', 300000) from t")+withCursor)
	c.expectReply(1041, comExecute+c.prepare("select repeat('x', 300000), sleep(if(id = 3, 600, 0)) from t")+withCursor)
	c.mustRun("commit")
	root.expect("(3)", "select count(*) from t")
}
