package test

import (
	"fmt"
	"sort"
	"strings"
	"testing"
)

// Beside each type of column, a filler grows until the table is refused. Varve and the replica must agree to the byte.
func TestFeedRefusesJustTheTablesThatAreTooWideForAReplica(t *testing.T) {
	c, source := startFeed(t, oracleProgram("mysqld"))
	r := startReplica(t, "--skip-log-bin")
	r.follow(c, "shop", true)
	execute(t, r.DB, "CREATE DATABASE trials CHARSET utf8mb4")
	var wide string
	for i := range 31 {
		wide += fmt.Sprintf("c%d CHAR(255) CHARSET latin1, ", i)
	}
	kinds := []string{"INT PRIMARY KEY", "INT NOT NULL", "INT AS (1) VIRTUAL", "INT AS (1) STORED", "POINT", "CHAR(5)", "CHAR(30)", "CHAR(20) CHARSET utf32", "CHAR(200) CHARSET utf32", "CHAR(40) CHARSET utf8mb3"}
	for _, column := range feedColumns {
		kinds = append(kinds, column[0])
	}
	for i, kind := range kinds {
		columns := func(filler int) string {
			return fmt.Sprintf(" (%s x %s, y INT, filler BINARY(%d) NOT NULL)", wide, kind, filler)
		}
		tooWide := sort.Search(256, func(filler int) bool {
			execute(t, r.DB, "DROP TABLE IF EXISTS trials.t")
			_, err := r.Exec("CREATE TABLE trials.t" + columns(filler))
			return err != nil
		})
		if _, err := source.Exec(fmt.Sprint("CREATE TABLE wide", i, columns(tooWide), " ENGINE=MyISAM")); err == nil || !strings.Contains(err.Error(), "too wide") {
			t.Errorf("%s and %d bytes: got %v", kind, tooWide, err)
		}
		if _, err := source.Exec(fmt.Sprint("CREATE TABLE t", i, columns(tooWide-1), " ENGINE=MyISAM")); err != nil {
			t.Errorf("%s and %d bytes: got %v", kind, tooWide-1, err)
		}
	}
	if _, err := source.Exec("ALTER TABLE t0 ADD more INT"); err == nil || !strings.Contains(err.Error(), "too wide") {
		t.Errorf("one more column: got %v", err)
	}
	many := "id INT"
	for i := range 1016 {
		many += fmt.Sprintf(", c%d TINYINT", i)
	}
	execute(t, source, "CREATE TABLE many ("+many+") ENGINE=MyISAM")
	if _, err := source.Exec("ALTER TABLE many ADD more INT"); err == nil || !strings.Contains(err.Error(), "too wide") {
		t.Errorf("column 1018: got %v", err)
	}
	execute(t, source, "CREATE TEMPORARY TABLE private ("+wide+"x BINARY(255))")
	r.expectEqual(source, c, "shop")
}
