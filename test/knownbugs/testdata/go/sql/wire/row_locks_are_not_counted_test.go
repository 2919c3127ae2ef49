package wire_test

import (
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/sql/wire"
)

// Each row that an open transaction has locked takes several hundred bytes, which no budget counts.
func TestKnownBugTheLocksOfIdleTransactionsAreCounted(t *testing.T) {
	r, root := withTable(t, wire.Config{})
	root.must("create table log (v int)")
	r.expectAccounted(t, 4<<20, func() {
		for range 4 {
			c := r.dialRaw()
			t.Cleanup(func() { c.command("\x03rollback") })
			c.mustRun("begin")
			c.mustRun("insert into log values " + strings.Repeat("(1000000), ", 4000) + "(1)")
		}
	})
}
