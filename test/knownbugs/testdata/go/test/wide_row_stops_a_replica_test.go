package test

import (
	"fmt"
	"strings"
	"testing"
)

func TestKnownBugAWideRowStopsAReplica(t *testing.T) {
	c, source := startFeed(t, oracleProgram("mysqld"))
	r := startReplica(t, "--skip-log-bin")
	r.follow(c, "shop", true)
	columns := "id INT"
	for i := range 40 {
		columns += fmt.Sprintf(", c%d VARCHAR(255)", i)
	}
	execute(t, source, "CREATE TABLE t ("+columns+") CHARSET=latin1; INSERT INTO t VALUES (1"+strings.Repeat(", REPEAT('x', 255)", 40)+")")
	// Shows as: Row size too large
	r.expectEqual(source, c, "shop")
}
