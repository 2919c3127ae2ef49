package wire_test

import (
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/sql/wire"
)

// If SHOW CREATE names another collation than the database has now, mariadb-dump looks both up, and gives up if it lacks either.
func TestShownCodeNeedsNoCollationThatADumpLacks(t *testing.T) {
	c := newRig(t, wire.Config{}).dial("root@/d")
	for _, test := range []struct{ then, now, shown string }{
		{"utf8mb4_0900_ai_ci", "utf8mb4_unicode_ci", "utf8mb4_unicode_ci"},
		{"utf8mb4_unicode_ci", "utf8mb4_0900_ai_ci", "utf8mb4_0900_ai_ci"},
		{"utf8mb4_bin", "utf8mb4_unicode_ci", "utf8mb4_bin"},
	} {
		c.must("alter database d collate "+test.then, "drop procedure if exists p", "create procedure p() select 1", "alter database d collate "+test.now)
		if got := c.run("show create procedure p"); !strings.HasSuffix(got, " "+test.shown+")") {
			t.Errorf("%+v: %s", test, got)
		}
		c.expect("("+test.then+")", "select database_collation from information_schema.routines where routine_schema = 'd'")
	}
}
