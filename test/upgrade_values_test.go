package test

import (
	"database/sql"
	"fmt"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

func TestUpgradeForwardsValuesIntact(t *testing.T) {
	c := startOlderBuild(t, *previous)
	upgraded := names[0]
	c.members[upgraded].Stop()
	c.rig.UseBuild(upgraded, thisBuild)
	c.start(upgraded)
	for _, route := range [][2]string{{upgraded, names[1]}, {names[1], upgraded}} {
		through, owner := route[0], route[1]
		database := "on_" + owner
		execute(t, clustertest.Connect(t, c.members[through].mysql, ""), "CREATE DATABASE "+database)
		c.await("the database has moved", func() bool {
			_, err := c.varve(owner, "move", database, "--to", owner)
			return err == nil
		})
		t.Run("through "+through+" to "+owner, func(t *testing.T) {
			db := clustertest.Connect(t, c.members[through].mysql, database)
			expectFloatsIntact(t, db)
			expectTextParametersIntact(t, db)
			expectBytesIntact(t, db)
			expectKeptBytesIntact(t, db)
			expectNoPretendedLock(t, db)
			if through == upgraded {
				expectNewSyntaxRefused(t, db)
			} else {
				expectNothingNewStored(t, clustertest.Connect(t, c.members[owner].mysql, database))
			}
		})
	}
}

// expectFloatsIntact reads, in the text protocol, a result that fits one message and a result that does not.
func expectFloatsIntact(t *testing.T, db *sql.DB) {
	execute(t, db, "CREATE TABLE floats (f FLOAT, d DOUBLE); INSERT INTO floats VALUES "+strings.Repeat("(1.25, 0.375), ", 29)+"(1.25, 0.375)")
	for _, from := range []string{"floats a", "floats a, floats b, floats c"} {
		rows, err := db.Query("SELECT a.f, a.d, REPEAT('x', 100) FROM " + from)
		if err != nil {
			t.Fatal(err)
		}
		seen := map[string]bool{}
		for err == nil && rows.Next() {
			var f, d, filler string
			err = rows.Scan(&f, &d, &filler)
			seen[f+" "+d] = true
		}
		if err != nil || rows.Err() != nil || len(seen) != 1 || !seen["1.25 0.375"] {
			t.Errorf("from %s: got %v (%v, %v)", from, seen, err, rows.Err())
		}
		rows.Close()
	}
}

func expectTextParametersIntact(t *testing.T, db *sql.DB) {
	execute(t, db, "CREATE TABLE texts (l VARCHAR(9) CHARACTER SET latin1, j JSON, b BLOB, valid BLOB)")
	if _, err := db.Exec("INSERT INTO texts VALUES (?, JSON_OBJECT('k', ?), ?, ?)", "é", "é", []byte{0xff, 0}, []byte("é")); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		value, want string
		args        []any
	}{
		{"CONCAT_WS(' ', l, j, HEX(b), HEX(valid))", `é {"k": "é"} FF00 C3A9`, nil},
		{"CHAR_LENGTH(?)", "1", []any{"é"}},
		{"UPPER(?)", "É", []any{"é"}},
		{"IF(? = ?, 'equal', 'unequal')", "equal", []any{"a", "A"}},
	} {
		if got := queryText(t, db, fmt.Sprintf("SELECT %s FROM texts", c.value), c.args...); got != c.want {
			t.Errorf("%s: got %q, want %q", c.value, got, c.want)
		}
	}
}

// expectBytesIntact stores bytes that happen to be UTF-8, under other character sets.
func expectBytesIntact(t *testing.T, db *sql.DB) {
	db.SetMaxOpenConns(1)
	execute(t, db, "CREATE TABLE bytes (b BLOB)")
	for _, setting := range []string{"SET NAMES utf8", "SET NAMES latin1"} {
		execute(t, db, "DELETE FROM bytes; "+setting)
		_, err := db.Exec("INSERT INTO bytes VALUES (?)", []byte("é😀"))
		if got := queryText(t, db, "SELECT COALESCE(MAX(HEX(b)), '') FROM bytes"); got != "C3A9F09F9880" {
			t.Errorf("after %s: got %q (%v)", setting, got, err)
		}
	}
	execute(t, db, "DELETE FROM bytes; SET NAMES latin1")
	execute(t, db, "INSERT INTO bytes VALUES (_binary'\xff\xfe')") // as drivers write a BLOB parameter, which nothing converts
	if got := queryText(t, db, "SELECT HEX(b) FROM bytes"); got != "FFFE" {
		t.Errorf("a _binary string in latin1: got %q", got)
	}
}

// expectKeptBytesIntact stores bytes that a latin1 client has left on its own node, which runs SET and PREPARE itself.
func expectKeptBytesIntact(t *testing.T, db *sql.DB) {
	for _, c := range []struct{ keep, use, forget string }{
		{"SET @v = '\xc3\xa9'", "INSERT INTO bytes VALUES (@v)", "SET @v = NULL"},
		{"SET @v = '\xc3\xa9'", "SET @w = BINARY @v; INSERT INTO bytes VALUES (@w)", "SET @v = 'a'"},
		{"SET @v = '\xff'; SET NAMES utf8mb4", "INSERT INTO bytes VALUES (@v)", "SET @v = NULL"},
		{"SET @v = '\xc3\xa9'; SET NAMES utf8mb4", "INSERT INTO bytes VALUES (@v)", "SET @v = NULL"},
		{`PREPARE s FROM "INSERT INTO bytes VALUES ('` + "\xc3\xa9" + `')"`, "EXECUTE s", "DEALLOCATE PREPARE s"},
	} {
		execute(t, db, "DELETE FROM bytes")
		db.SetMaxIdleConns(0) // a new session has not been forwarded yet
		db.SetMaxIdleConns(1)
		_, err := db.Exec("SET NAMES latin1; " + c.keep + "; " + c.use)
		db.Exec(c.forget)
		want := fmt.Sprintf("%X", strings.Split(c.keep, "'")[1])
		if got := queryText(t, db, "SELECT COALESCE(MAX(HEX(b)), '') FROM bytes"); got != want {
			t.Errorf("%q, then %s: got %q, want %q (%v)", c.keep, c.use, got, want, err)
		}
	}
}

func expectNoPretendedLock(t *testing.T, db *sql.DB) {
	for _, flush := range []string{"FLUSH TABLES WITH READ LOCK", "PREPARE f FROM 'FLUSH TABLES WITH READ LOCK'; EXECUTE f"} {
		// The session stays with the owner once it has read a table there.
		if _, err := db.Exec("SELECT COUNT(*) FROM floats; " + flush); err == nil || !strings.Contains(err.Error(), "1235") {
			t.Errorf("%s: got %v, want error 1235", flush, err)
		}
	}
}

// Release 0.3.0 had FIND_IN_SET count only the members of a SET's value, and gave the same answers as this build for plain arithmetic.
// The sample is what that release stored for these statements, in a database named d:
//
//	CREATE TABLE kept (s SET('a', 'b', 'c'), g INT AS (FIND_IN_SET('b', s)) STORED); INSERT INTO kept (s) VALUES ('b'), ('a,b');
//	CREATE TABLE keyed (s SET('a', 'b', 'c'), g INT AS (FIND_IN_SET('b', s)), KEY (g)); INSERT INTO keyed (s) VALUES ('b'), ('a,b');
//	CREATE TABLE same (n INT, g INT AS (n + 1) STORED); INSERT INTO same (n) VALUES (1)
func TestUpgradeCorrectsTheValuesThatAnEarlierReleaseComputed(t *testing.T) {
	needPreviousRelease(t)
	t.Parallel()
	dir := unzipped(t, "testdata/computed-0.3.0.zip")
	r, node := serveBucket(t, dir, *previous)
	serveWith := func(build string) *sql.DB {
		node.Stop()
		r, node = serveBucket(t, dir, build)
		return clustertest.Connect(t, node.MySQL, "d")
	}
	const write = "INSERT INTO kept (s) VALUES ('c'); INSERT INTO keyed (s) VALUES ('c'); DELETE FROM keyed WHERE s = 'c'; ALTER TABLE same FORCE"
	db := serveWith(thisBuild)
	out, err := r.Command("check", "check", "d", "--deep", "--store", "file://"+dir).CombinedOutput()
	if err != nil || !strings.Contains(string(out), "table kept, column g") || !strings.Contains(string(out), "table keyed, index g") {
		t.Errorf("varve check: %v: %s", err, out)
	}
	execute(t, db, write)
	expectRows(t, db, "DELETE FROM keyed WHERE s = 'b'", "Error 1235")
	execute(t, serveWith(*previous), write)

	db = serveWith(thisBuild)
	out, err = r.Command("admin", "upgrade", "--yes", "--server", node.MySQL).CombinedOutput()
	if err != nil || strings.Count(string(out), "rebuilding ") != 1 || !strings.Contains(string(out), "rebuilding d.kept") {
		t.Errorf("varve upgrade: %v: %s", err, out)
	}
	expectRows(t, db, "SELECT s, g FROM kept WHERE g > 0", "a,b|2\nb|2")
	expectRows(t, db, "SELECT s FROM keyed FORCE INDEX (g) WHERE g = 2", "a,b\nb")
	execute(t, db, "DELETE FROM keyed WHERE s = 'b'")
	upgradeWhole(t, r, node)
	checkDeeply(t, r, dir, "d")
}

func TestUpgradeLetsATemporaryTableMoveToThePreviousRelease(t *testing.T) {
	needPreviousRelease(t)
	c := newCluster(t)
	c.rig.UseBuild(names[0], *previous)
	c.start(names[0])
	c.start(names[1])
	db := clustertest.Connect(t, c.members[names[1]].mysql, "")
	db.SetMaxOpenConns(1)
	execute(t, db, "CREATE DATABASE d; USE d; CALL varve.move('d', '"+names[1]+"')")
	execute(t, db, "CREATE TEMPORARY TABLE t (n INT, g INT AS (n + 1) STORED); INSERT INTO t (n) VALUES (1); CALL varve.move('d', '"+names[0]+"')")
	expectRows(t, db, "SELECT * FROM t", "1|2")
}

// expectNewSyntaxRefused requires a clear error that leaves the transaction open, for what the owner could not parse.
func expectNewSyntaxRefused(t *testing.T, db *sql.DB) {
	execute(t, db, "CREATE TABLE novel (id INT)")
	tx, err := db.Begin()
	must(t, err)
	_, err = tx.Exec("INSERT novel VALUES (1)")
	must(t, err)
	if _, err := tx.Exec("SELECT JSON_VALUE('1', '$' RETURNING SIGNED) FROM novel"); err == nil || !strings.Contains(err.Error(), "varve upgrade") {
		t.Errorf("JSON_VALUE with RETURNING: %v", err)
	}
	must(t, tx.Commit())
}

// expectNothingNewStored requires an upgraded owner to store nothing that the previous release could not read.
func expectNothingNewStored(t *testing.T, db *sql.DB) {
	execute(t, db, "CREATE TABLE novel (j JSON, d DATE, s TEXT); INSERT novel (s) VALUES ('1961-00-00')")
	for _, statement := range []string{
		"CREATE VIEW v AS SELECT JSON_VALUE(j, '$' RETURNING SIGNED) n FROM novel",
		"ALTER TABLE novel ADD n INT AS (JSON_VALUE(j, '$' RETURNING SIGNED))",
		"INSERT novel (d) VALUES ('1961-00-00')",
		"ALTER TABLE novel ADD e DATE DEFAULT '1961-00-00'",
		"ALTER TABLE novel MODIFY s DATE",
	} {
		if _, err := db.Exec("SET sql_mode = ''; " + statement); err == nil || !strings.Contains(err.Error(), "varve upgrade") {
			t.Errorf("%s: %v", statement, err)
		}
	}
}
