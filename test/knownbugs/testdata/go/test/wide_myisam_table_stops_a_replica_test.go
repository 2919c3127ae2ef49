package test

import (
	"fmt"
	"testing"
)

func TestKnownBugAWideMyISAMTableStopsAReplica(t *testing.T) {
	c, source := startFeed(t, oracleProgram("mysqld"))
	r := startReplica(t, "--skip-log-bin")
	r.follow(c, "shop", true)
	columns := "id INT"
	for i := range 33 {
		columns += fmt.Sprintf(", c%d CHAR(255)", i)
	}
	execute(t, source, "CREATE TABLE t ("+columns+") ENGINE=MyISAM CHARSET=latin1")
	// Shows as: Row size too large
	r.expectEqual(source, c, "shop")
}
