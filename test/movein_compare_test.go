package test

import (
	"regexp"
	"testing"
)

func TestMovingInComparesDefinitions(t *testing.T) {
	// Each server has its own spelling for some of these.
	const spelled = `(a INT(5) ZEROFILL DEFAULT 7, b BIGINT UNSIGNED DEFAULT 18446744073709551615, c BOOL DEFAULT TRUE, d DECIMAL(6,2) DEFAULT -1.5,
		e FLOAT DEFAULT 1.25, f DOUBLE DEFAULT 1e-20, g VARCHAR(20) DEFAULT 'it''s \\ a\nb\0' COMMENT 'default', h CHAR(9) DEFAULT 'NULL', i VARCHAR(9) DEFAULT 'é😀',
		j CHAR(5) CHARSET latin1 DEFAULT 'é ', k BINARY(4) DEFAULT 'a', l VARBINARY(4) DEFAULT x'ff00', m BIT(9) DEFAULT 5, n ENUM('a''b', 'what?') DEFAULT 'a''b',
		o SET('a', 'b') DEFAULT 'b,a', p YEAR DEFAULT 0, q TIME(2) DEFAULT '1:02', r TIMESTAMP NULL DEFAULT '2020-01-02 03:00:00', s DATETIME(6) DEFAULT NOW(6) ON UPDATE NOW(6),
		t DATE DEFAULT (CURDATE()), u INT DEFAULT (-5), v INT DEFAULT (NULL), w TEXT DEFAULT ('a'), x INT AS (c + 1), y INT INVISIBLE DEFAULT 1, z GEOMETRYCOLLECTION,
		aa ENUM('a') NOT NULL, up INT, KEY (c DESC, g(5)), KEY (g(20)), FULLTEXT (g, h), KEY USING HASH (d), FOREIGN KEY (up) REFERENCES t (id) ON UPDATE RESTRICT,
		FOREIGN KEY (up, u) REFERENCES t (id, up) ON DELETE CASCADE);`
	fromEachServer(t, func(t *testing.T, old oldServer, node string) {
		m := newMoving(t, old, node, "shop")
		m.inSession("CREATE TABLE t (id INT PRIMARY KEY, n INT DEFAULT 1, s VARCHAR(5), up INT, KEY (up), UNIQUE (id, up)); CREATE TABLE copied " + spelled)
		m.copyThenStop()
		m.inSession("CREATE TABLE logged " + spelled)
		for _, c := range []struct{ change, undo, says string }{
			{"ALTER TABLE t ALTER n SET DEFAULT -2", "ALTER TABLE t ALTER n SET DEFAULT 1", `a default for t.n is "-2" at the source, and "1" in Varve`},
			{"ALTER TABLE t MODIFY n INT", "ALTER TABLE t MODIFY n INT DEFAULT 1", "only Varve has a default for t.n"},
			{"ALTER TABLE t MODIFY s VARCHAR(6)", "ALTER TABLE t MODIFY s VARCHAR(5)", "only the source has t.s, of type varchar(6)"},
			{"CREATE INDEX i ON t (s(2), n)", "DROP INDEX i ON t", "only the source has an index on t (`s`(2),`n`)"},
			{"ALTER TABLE t ADD CONSTRAINT f FOREIGN KEY (up) REFERENCES t (id) ON DELETE CASCADE", "ALTER TABLE t DROP FOREIGN KEY f", "only the source has a foreign key on t (`up`)"},
			{"CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW SET NEW.n = 1", "DROP TRIGGER g", "only the source has the trigger g"},
		} {
			m.inSession("SET sql_log_bin = 0;" + c.change)
			m.cutOver(1, regexp.QuoteMeta(c.says))
			m.inSession("SET sql_log_bin = 0;" + c.undo)
		}
		m.cutOver(0)
	})
}

func TestMovingInComparesAllRowsIfAsked(t *testing.T) {
	t.Parallel()
	m := newMoving(t, startOldMariaDB(t), startLoneNode(t), "shop")
	m.inSession("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 1), (2, 2)")
	m.start("--follow").untilItSays(readyForCutover).kill()
	m.inSession("SET sql_log_bin = 0; UPDATE t SET n = 0 WHERE id = 2; SET GLOBAL read_only = ON")
	m.varve("cutover", m.name, "--compare-all").expect(1, "table t differs in 1 ")
	m.inSession("SET sql_log_bin = 0; UPDATE t SET n = id")
	m.varve("cutover", m.name, "--compare-all").expect(0, " 2 rows compared")
}

// The cutover describes the tables as they are by then, and so knows nothing of the parent that the log names.
func TestMovingInComparesWhatCascadedBeforeARename(t *testing.T) {
	t.Parallel()
	m := newMoving(t, startOldMySQL(t), startLoneNode(t), "shop")
	m.inSession(`CREATE TABLE parent (k VARCHAR(9) PRIMARY KEY); INSERT INTO parent VALUES ('x');
		CREATE TABLE child (id INT PRIMARY KEY, k CHAR(9), FOREIGN KEY (k) REFERENCES parent (k) ON DELETE CASCADE); INSERT INTO child VALUES (1, 'x')`)
	m.start("--follow").untilItSays(readyForCutover).kill()
	m.inSession("DELETE FROM parent; RENAME TABLE parent TO renamed")
	m.cutOver(1, "table child differs in 1 ")
}

func TestMovingInLosesNoCharacterOfAMember(t *testing.T) {
	fromEachServer(t, func(t *testing.T, old oldServer, node string) {
		m := newMoving(t, old, node, "shop")
		m.inSession("CREATE TABLE t (id INT PRIMARY KEY, mood ENUM('what?', '😀'), s CHAR(1) DEFAULT '😀'); INSERT INTO t (id, mood) VALUES (1, 'what?'), (2, '😀')")
		refused := []string{"column t.mood: .*emoji"}
		if old.mariaDB {
			refused = append(refused, "column t.s: .*emoji")
		}
		m.start().expect(1, refused...)
		m.inSession("DELETE FROM t WHERE id = 2; ALTER TABLE t ALTER s SET DEFAULT '?'")
		m.copyThenStop()
		m.inSession("INSERT INTO t (id, mood) VALUES (2, '😀')")
		m.cutOver(1, "table t differs in 1 ")
	})
}
