package test

import (
	"fmt"
	"strings"
	"testing"
)

func TestKnownBugSomeDDLStopsAnImport(t *testing.T) {
	old, node, stopped := startOldMariaDB(t), startLoneNode(t), 0
	for i, ddl := range []string{"ALTER TABLE t ADD CONSTRAINT IF NOT EXISTS c CHECK (n < 999)", "ALTER TABLE t ADD id INT AUTO_INCREMENT PRIMARY KEY"} {
		m := newMoving(t, old, node, fmt.Sprint("shop", i))
		m.inSession("CREATE TABLE t (n INT); INSERT INTO t SELECT n FROM " + numbers(2))
		m.copyThenStop()
		first, err := m.source.Begin() // whose row is the first in the table, and the second in the log
		if err != nil {
			t.Fatal(err)
		} else if _, err := first.Exec("INSERT INTO t VALUES (-1)"); err != nil {
			t.Fatal(err)
		}
		m.inSession("INSERT INTO t VALUES (-2)")
		if err := first.Commit(); err != nil {
			t.Fatal(err)
		}
		m.inSession(ddl + "; SET GLOBAL read_only = ON")
		cutover := m.varve("cutover", m.name)
		eventually(t, "the cutover has ended", cutover.hasEnded)
		m.inSession("SET GLOBAL read_only = OFF")
		if !strings.Contains(cutover.output(), "is open for writes") {
			stopped++
		}
	}
	if stopped > 0 {
		// Shows as: 2 imports cannot be cut over
		t.Errorf("%d imports cannot be cut over", stopped)
	}
}
