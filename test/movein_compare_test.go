package test

import (
	"database/sql"
	"regexp"
	"strings"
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
		const trigger, function = "CREATE TRIGGER second BEFORE UPDATE ON t FOR EACH ROW ", "CREATE FUNCTION f(a CHAR(5)) RETURNS INT DETERMINISTIC "
		const triggerAgain, functionAgain = "DROP TRIGGER second;" + trigger, "DROP FUNCTION f;" + function
		m.inSession("CREATE TABLE logged " + spelled + `CREATE TABLE e (s VARCHAR(9) DEFAULT (LCASE('É')), at INT AS (INSTR(s, '👍') MOD 2), f FLOAT DEFAULT 1.2345678,
				mood ENUM('👍'), CONSTRAINT c CHECK (NOT s != 'a'));
			CREATE TRIGGER first BEFORE UPDATE ON t FOR EACH ROW IF NEW.n THEN SET NEW.n = 2; END IF;` + trigger + "SET NEW.s = 'a';" + function + "RETURN (SELECT 1 FROM old_shop.t)")
		for _, c := range []struct{ change, undo, says string }{
			{"ALTER TABLE t ALTER n SET DEFAULT -2", "ALTER TABLE t ALTER n SET DEFAULT 1", `a default for t.n is "-2" at the source, and "1" in Varve`},
			{"ALTER TABLE t MODIFY n INT", "ALTER TABLE t MODIFY n INT DEFAULT 1", "only Varve has a default for t.n"},
			{"ALTER TABLE t MODIFY s VARCHAR(6)", "ALTER TABLE t MODIFY s VARCHAR(5)", "only the source has t.s, of type varchar(6)"},
			{"CREATE INDEX i ON t (s(2), n)", "DROP INDEX i ON t", "only the source has an index on t (`s`(2),`n`)"},
			{"ALTER TABLE t ADD CONSTRAINT f FOREIGN KEY (up) REFERENCES t (id) ON DELETE CASCADE", "ALTER TABLE t DROP FOREIGN KEY f", "only the source has a foreign key on t (`up`)"},
			{"CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW SET NEW.n = 1", "DROP TRIGGER g", "only the source has the trigger g"},
			{"ALTER TABLE e ALTER s SET DEFAULT (UCASE('É'))", "ALTER TABLE e ALTER s SET DEFAULT (LOWER('É'))", "a default for e.s"},
			{"ALTER TABLE e ALTER f SET DEFAULT 1.2345679", "ALTER TABLE e ALTER f SET DEFAULT 1.2345678", "a default for e.f"},
			{"ALTER TABLE e MODIFY at INT AS (INSTR(s, '👎') MOD 2)", "ALTER TABLE e MODIFY at INT AS (LOCATE('👍', s) % 2)", "the expression of e.at"},
			{"ALTER TABLE e MODIFY mood ENUM('👎', '')", "ALTER TABLE e MODIFY mood ENUM('👍')", "the members of e.mood"},
			{"ALTER TABLE e DROP CONSTRAINT c", "ALTER TABLE e ADD CONSTRAINT c CHECK (s = 'a')", "only Varve has a check on e"},
			{"ALTER TABLE t CHARSET latin1", "ALTER TABLE t CHARSET utf8mb4", "the collation of t"},
			{"ALTER TABLE e COMMENT 'x'", "ALTER TABLE e COMMENT ''", "a comment on e"},
			{"ALTER TABLE e ROW_FORMAT COMPACT", "ALTER TABLE e ROW_FORMAT DEFAULT", "ROW_FORMAT=COMPACT for e"},
			{"ALTER DATABASE old_shop CHARSET latin1", "ALTER DATABASE old_shop CHARSET utf8mb4", "the database's collation"},
			{triggerAgain + "SET NEW.s = 'A'", triggerAgain + "SET NEW.s = 'a'", "trigger second: its text"},
			{triggerAgain + "PRECEDES first SET NEW.s = 'a'", triggerAgain + "SET NEW.s = 'a'", "trigger second: its turn"},
			{"SET sql_mode = '';" + triggerAgain + "SET NEW.s = 'a'", triggerAgain + "SET NEW.s = 'a'", "trigger second: its sql_mode"},
			{functionAgain + "RETURN (SELECT 2 FROM t)", functionAgain + "RETURN (SELECT 1 FROM t)", "function f: its text"},
			{"ALTER FUNCTION f SQL SECURITY INVOKER", "ALTER FUNCTION f SQL SECURITY DEFINER", "function f: its heading"},
		} {
			m.inSession("SET sql_log_bin = 0;" + c.change)
			m.cutOver(1, regexp.QuoteMeta(c.says))
			m.inSession("SET sql_log_bin = 0;" + c.undo)
		}
		m.cutOver(0)
	})
}

func TestMovingInComparesAllRows(t *testing.T) {
	t.Parallel()
	m := newMoving(t, startOldMariaDB(t), startLoneNode(t), "shop")
	m.inSession("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 1), (2, 2)")
	m.start("--follow").untilItSays(readyForCutover).kill()
	m.inSession("SET sql_log_bin = 0; UPDATE t SET n = 0 WHERE id = 2")
	m.cutOver(1, "table t differs in 1 ")
	m.inSession("SET sql_log_bin = 0; UPDATE t SET n = id")
	m.cutOver(0, " 2 rows compared")
}

// The row that is not logged stands for the tail of a log that a power cut has taken.
func TestMovingInComparesAnewAfterTheSourceRestarts(t *testing.T) {
	t.Parallel()
	m := newMoving(t, startOldMySQL(t), startLoneNode(t), "shop")
	m.inSession("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)")
	m.start("--follow").untilItSays(readyForCutover).kill()
	m.inSession("SET sql_log_bin = 0; INSERT INTO t VALUES (2)")
	m.old.restart()
	m.cutOverQuickly(1, "table t differs in 1 ")
}

// The cutover describes the tables as they are by then, and so knows nothing of the parent that the log names.
func TestMovingInComparesWhatCascadedBeforeARename(t *testing.T) {
	t.Parallel()
	m := newMoving(t, startOldMySQL(t), startLoneNode(t), "shop")
	m.inSession(`CREATE TABLE parent (k VARCHAR(9) PRIMARY KEY); INSERT INTO parent VALUES ('x');
		CREATE TABLE child (id INT PRIMARY KEY, k CHAR(9), FOREIGN KEY (k) REFERENCES parent (k) ON DELETE CASCADE); INSERT INTO child VALUES (1, 'x')`)
	m.start("--follow").untilItSays(readyForCutover).kill()
	m.inSession("DELETE FROM parent; RENAME TABLE parent TO renamed")
	m.cutOverQuickly(1, "table child differs in 1 ")
}

// Each definition comes once by the copy, and once by the log.
func TestMovingInKeepsEveryByteOfADefinition(t *testing.T) {
	const definitions = `CREATE TABLE t# (id INT PRIMARY KEY, mood ENUM('what?', '😀') NOT NULL DEFAULT '😀', tags SET('a', '😀?') DEFAULT '😀?', s CHAR(2) DEFAULT '😀?',
			f FLOAT NOT NULL DEFAULT 16777216, g FLOAT DEFAULT -1.2345678, body TEXT DEFAULT ('👍'), liked INT AS (LOCATE('👍', body)) STORED);
		CREATE TABLE office# (city VARCHAR(9), CHECK (city IN ('Köln'))) CHARSET latin1; ALTER TABLE office# ADD n INT, ALGORITHM = COPY;
		ALTER DATABASE old_shop CHARSET latin1; CREATE FUNCTION same#(a VARCHAR(9), b VARCHAR(9)) RETURNS INT DETERMINISTIC RETURN a = b; ALTER DATABASE old_shop CHARSET utf8mb4;
		CREATE VIEW v# AS SELECT f + 0e0 AS f, g + 0e0 AS g, same#('Müller', 'Muller') AS same FROM t#;
		SET NAMES latin1;` + "CREATE TABLE drink# (name TEXT DEFAULT ('caf\xe9'), u CHAR(2) DEFAULT _latin1'\xfc'); CREATE VIEW w# AS SELECT '\xe9' a, _latin1'\xe9' b, _utf8mb4'é' c"
	fromEachServer(t, func(t *testing.T, old oldServer, node string) {
		m := newMoving(t, old, node, "shop")
		m.inSession(strings.ReplaceAll(definitions, "#", "1"))
		m.copyThenStop()
		m.inSession(strings.ReplaceAll(definitions, "#", "2") + "; INSERT INTO t1 (id) VALUES (1); CREATE VIEW altered AS SELECT 1 AS n; SET sql_log_bin = 0; ALTER VIEW altered AS SELECT 2 AS n")
		m.cutOver(0)
		for _, pool := range []*sql.DB{m.source, m.target} {
			for _, n := range []string{"1", "2"} {
				execute(t, pool, strings.ReplaceAll(`INSERT INTO t# (id) VALUES (2); INSERT INTO t# (id, mood, body) VALUES (3, 1, '????');
					INSERT INTO office# VALUES ('Köln', 1); INSERT INTO drink# VALUES ()`, "#", n))
			}
		}
		m.expectEqual()
	})
}

func TestMovingInTakesWhatTheSourceChangesByItself(t *testing.T) {
	fromEachServer(t, func(t *testing.T, old oldServer, node string) {
		m := newMoving(t, old, node, "shop")
		m.inSession("CREATE TABLE t (id INT PRIMARY KEY, up INT, f FLOAT DEFAULT 1.2345678, FOREIGN KEY (up) REFERENCES t (id)); CREATE VIEW v AS SELECT f + 0e0 FROM t")
		m.copyThenStop()
		m.inSession("ALTER TABLE t ADD INDEX (up, f)")
		m.cutOver(0)
		execute(t, m.source, "INSERT INTO t (id) VALUES (1)")
		execute(t, m.target, "INSERT INTO t (id) VALUES (1)")
		m.expectEqual()
	})
}

func TestMovingInRefusesAQuestionMarkThatItCannotTell(t *testing.T) {
	t.Parallel()
	m := newMoving(t, startOldMySQL(t), startLoneNode(t), "shop")
	m.inSession(`CREATE TABLE t (mood ENUM('😀')); CREATE TABLE plain (mood ENUM('?') CHARSET latin1); CREATE FUNCTION f() RETURNS SET('😀') NO SQL RETURN 1;
		CREATE USER mover; GRANT SELECT, SHOW VIEW, TRIGGER, EVENT, RELOAD ON *.* TO mover`)
	out := m.start("--from", "mysql://mover@"+m.old.address+"/old_shop").expect(1, "table t: .*emoji.*CREATE TEMPORARY TABLES", "function f: .*emoji")
	if strings.Contains(out, "plain") {
		t.Error("it has refused a question mark that can be nothing else")
	}
}
