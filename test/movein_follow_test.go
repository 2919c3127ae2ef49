package test

import (
	"database/sql"
	"strings"
	"syscall"
	"testing"
)

func TestMovingInGivesDDLTheSourcesMeaning(t *testing.T) {
	fromEachServer(t, func(t *testing.T, old oldServer, node string) {
		for name, statements := range map[string]string{
			"reference": `CREATE TABLE child (id INT, p INT REFERENCES t (id) ON DELETE CASCADE); ALTER TABLE child ADD q INT REFERENCES t (id) ON DELETE SET NULL FIRST;
				INSERT INTO child VALUES (1, 1, 1); DELETE FROM t`,
			"indexes": `CREATE TABLE child (a INT, b INT, FOREIGN KEY (b) REFERENCES t (id), FOREIGN KEY named (a) REFERENCES t (id));
				ALTER TABLE child ADD INDEX (b, a); ALTER TABLE child ADD INDEX (b); ALTER TABLE child DROP INDEX b_2;
				ALTER TABLE child ADD CONSTRAINT gone FOREIGN KEY (b) REFERENCES t (id); ALTER TABLE child DROP FOREIGN KEY gone`,
			"casts": "SET NAMES latin1; ALTER TABLE t ADD s CHAR(2) DEFAULT '\xe9', ADD n INT AS (LENGTH(CAST(s AS CHAR(2))))",
			"deletes": `CREATE TABLE child (id INT PRIMARY KEY, p INT, FOREIGN KEY (p) REFERENCES t (id) ON DELETE CASCADE); INSERT INTO child VALUES (1, 1), (2, 1);
				DELETE t, child FROM t JOIN child ON p = t.id WHERE t.id = 1`,
		} {
			t.Run(name, func(t *testing.T) {
				m := newMoving(t, old, node, name)
				m.inSession("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
				m.copyThenStop()
				m.inSession(statements)
				m.cutOver(0)
				m.expectEqual()
			})
		}
	})
}

func TestMovingInFollowsMariaDBsChecksAndTypes(t *testing.T) {
	t.Parallel()
	m := newMoving(t, startOldMariaDB(t), startLoneNode(t), "shop")
	m.inSession(`CREATE TABLE was (id INT PRIMARY KEY, n INT CHECK (n < 10 + id), note JSON, gone INT CHECK (gone > n), CHECK (n > 0));
		CREATE FUNCTION f(doc JSON) RETURNS TEXT DETERMINISTIC BEGIN DECLARE s VARCHAR(5) CHARSET utf8mb4 DEFAULT 'a '; RETURN CONCAT(doc, s = 'a'); END;
		CREATE VIEW v AS SELECT f('[1,2]')`)
	m.copyThenStop()
	m.inSession(`RENAME TABLE was TO t; ALTER TABLE t RENAME COLUMN n TO qty; ALTER TABLE t DROP gone, ADD CHECK (id > 0), ADD CHECK (id > 5), MODIFY id BIGINT;
		ALTER TABLE t MODIFY qty INT CHECK (qty < 100), CHANGE note remark LONGTEXT, ADD doc JSON CHECK (doc <> ''); ALTER TABLE t DROP CONSTRAINT CONSTRAINT_3`)
	m.cutOver(0)
	for _, pool := range []*sql.DB{m.source, m.target} {
		execute(t, pool, "INSERT INTO t VALUES (1, 50, 'plain', 'plain')")
	}
	m.expectEqual()
	m.expectRefusal("UPDATE t SET qty = 0", "3819")
}

func TestMovingInFollowsTheSourcesSummerTime(t *testing.T) {
	t.Parallel()
	m := newMoving(t, startOldMariaDBIn(t, "CET-1CEST,M3.5.0,M10.5.0/3"), startLoneNode(t), "shop")
	m.inSession("CREATE TABLE t (at TIMESTAMP NULL); INSERT INTO t VALUES ('2024-01-10 12:00'), ('2024-03-31 01:59'), ('2024-03-31 03:00'), ('2024-07-10 12:00')")
	m.copyThenStop()
	m.inSession("ALTER TABLE t MODIFY at DATETIME")
	m.cutOver(0)
	m.expectEqual()
}

func TestMovingInGoesOnAfterACutoverFallsSilent(t *testing.T) {
	t.Parallel()
	m := newMoving(t, startOldMariaDB(t), startLoneNode(t), "shop")
	m.inSession("CREATE TABLE t (id INT PRIMARY KEY)")
	importer := m.start("--follow").untilItSays(readyForCutover)
	locker, err := m.source.Conn(t.Context())
	must(t, err)
	defer locker.Close()
	_, err = locker.ExecContext(t.Context(), "SET GLOBAL read_only = ON; LOCK TABLES t WRITE") // for which the cutover waits
	must(t, err)
	cutover := m.varve("cutover", m.name)
	cutover.until("it has claimed the database", func() bool { return strings.HasPrefix(m.status().Importer, "cutover") })
	must(t, cutover.Process.Signal(syscall.SIGSTOP))
	_, err = locker.ExecContext(t.Context(), "UNLOCK TABLES; INSERT INTO t VALUES (1)")
	must(t, err)
	importer.until("it has the row", func() bool { return len(rowsInOrder(t, m.target, "SELECT * FROM t")) == 1 })
	must(t, cutover.Process.Signal(syscall.SIGCONT))
	cutover.expect(1, "has taken over")
	m.expectRefusal("DELETE FROM t", "3989")
}

func TestMovingInFollowsMariaDBsSpellings(t *testing.T) {
	t.Parallel()
	m := newMoving(t, startOldMariaDB(t), startLoneNode(t), "shop")
	m.inSession(`CREATE TABLE t (id INT PRIMARY KEY, n INT, up INT, CONSTRAINT t_chk_1 CHECK (n > 0)); CREATE TABLE was (n INT, CONSTRAINT was_chk_1 CHECK (n > 0));
		CREATE TABLE u (f VARCHAR(9) CHECK (f REGEXP '^[a-z]+\\.x$'))`)
	m.copyThenStop()
	m.inSession(`ALTER TABLE t MODIFY n BIGINT; RENAME TABLE was TO now; ALTER TABLE now MODIFY n BIGINT; ALTER ONLINE TABLE now ADD m INT;
		ALTER TABLE t ADD CONSTRAINT FOREIGN KEY fk (up) REFERENCES t (id); ALTER TABLE u ADD CHECK (f NOT REGEXP 'z'), ADD CHECK (INSTR(f, 'y') > 0);
		CREATE TABLE w (s TEXT) CHARACTER SET utf8mb4, COLLATE utf8mb4_bin`)
	m.cutOver(0)
	m.expectEqual()
	m.expectRefusal("INSERT INTO t VALUES (1, 0, NULL)", "3819")
}

func TestMovingInNamesMariaDBsJSONFunctions(t *testing.T) {
	t.Parallel()
	m := newMoving(t, startOldMariaDB(t), startLoneNode(t), "shop")
	m.inSession("CREATE TABLE plain (doc JSON); CREATE PROCEDURE p() INSERT INTO json_log (id) VALUES (1)")
	m.copyThenStop()
	m.inSession(`CREATE TABLE t (doc JSON, paid TEXT AS (JSON_VALUE(doc, '$.paid'))); CREATE VIEW v AS SELECT JSON_OBJECT('b', 1, 'a', doc) AS o FROM plain;
		CREATE TRIGGER g BEFORE INSERT ON plain FOR EACH ROW SET NEW.doc = json_set (NEW.doc, '$.a', 1)`)
	named := []string{"table t: it uses JSON_VALUE,", "view v: it uses JSON_OBJECT,", "trigger g: it uses JSON_SET,"}
	m.start("--dry-run").expect(1, named...)
	m.cutOver(1, named...)
	m.start("--follow", "--accept-mysql-json").untilItSays(readyForCutover)
	m.cutOver(0)
}

func TestMovingInSaysThatTheSourceWasWrittenAfterTheCutover(t *testing.T) {
	t.Parallel()
	m := newMoving(t, startOldMariaDB(t), startLoneNode(t), "shop")
	m.inSession("CREATE TABLE t (id INT PRIMARY KEY)")
	m.copyThenStop()
	m.cutOver(0)
	m.inSession("CREATE DATABASE other; CREATE TABLE other.t AS SELECT 1; FLUSH BINARY LOGS")
	m.cutOver(0, "since an earlier cutover\n")
	m.inSession("INSERT INTO t VALUES (1)")
	m.cutOver(1, "the source has changed since")

	m = newMoving(t, m.old, m.node, "mixed")
	m.inSession("CREATE TABLE t (id INT PRIMARY KEY)")
	m.copyThenStop()
	m.cutOver(0)
	m.inSession("SET binlog_format = MIXED; INSERT INTO t VALUES (1)")
	m.cutOver(1, "the source has changed since")
}

func TestMovingInNamesACompressedColumn(t *testing.T) {
	t.Parallel()
	m := newMoving(t, startOldMariaDB(t), startLoneNode(t), "shop")
	m.inSession("CREATE TABLE t (body TEXT COMPRESSED)")
	m.start("--dry-run").expect(1, "table t: its column body is COMPRESSED")
}
