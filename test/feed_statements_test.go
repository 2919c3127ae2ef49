package test

import (
	"context"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// feedColumns has every type of column but the spatial ones, and the values that its encoding is most likely to get wrong.
var feedColumns = [][2]string{
	{"TINYINT", "-128|127|0"}, {"TINYINT UNSIGNED", "255|1"}, {"SMALLINT", "-32768|32767"}, {"SMALLINT UNSIGNED", "65535"},
	{"MEDIUMINT", "-8388608|8388607|-1"}, {"MEDIUMINT UNSIGNED", "16777215"}, {"INT", "-2147483648|7"}, {"INT UNSIGNED", "4294967295"},
	{"YEAR", "0|1901|2155"}, {"BIGINT", "-9223372036854775808|1"}, {"BIGINT UNSIGNED", "18446744073709551615"},
	{"FLOAT", "1.5|-3.25e10|0"}, {"DOUBLE", "1e-300|-2.5|0.1"}, {"BOOL", "TRUE|FALSE"},
	{"DECIMAL(10,2)", "0|-0.01|99999999.99|-12345.6|100"}, {"DECIMAL(5,5)", "0.00001|-0.99999|0"}, {"DECIMAL(18,0)", "-999999999999999999|1000000000"},
	{"DECIMAL(65,30)", "12345678901234567890123456789012345.123456789012345678901234567890|-0.000000000000000000000000000001"},
	{"BIT(1)", "0|1"}, {"BIT(13)", "8191|256"}, {"BIT(64)", "18446744073709551615|1"},
	{"DATE", "'0000-00-00'|'1000-01-01'|'9999-12-31'"},
	{"DATETIME", "'0000-00-00'|'2027-01-04 23:59:59'"}, {"DATETIME(1)", "'1000-01-01 00:00:00.9'"}, {"DATETIME(4)", "'2027-12-31 12:00:01.0001'"},
	{"DATETIME(6)", "'9999-12-31 23:59:59.999999'|NOW(6)"},
	{"TIMESTAMP NULL", "'0000-00-00'|'1970-01-02'|'2038-01-18 03:14:07'"}, {"TIMESTAMP(3) NULL", "'2001-02-03 04:05:06.789'|NOW(3)"},
	{"TIME", "'-838:59:59'|'838:59:59'|0|'-00:00:01'"}, {"TIME(2)", "'-00:00:00.01'|'-01:00:00.50'|'12:34:56.78'"},
	{"TIME(3)", "'-100:59:59.999'|'00:00:00.001'"}, {"TIME(6)", "'-00:00:01.000001'|'23:00:00.999999'"},
	{"CHAR(10)", "''|'é😀'|'a  '"}, {"CHAR(255)", "REPEAT('😀', 255)|'x'"}, {"CHAR(80) CHARACTER SET latin1", "'é€ÿ'"}, {"BINARY(4)", "x'00ff'|''"},
	{"VARCHAR(20)", "'it''s'|' '|'日本語'"}, {"VARCHAR(300) CHARACTER SET utf8mb3", "REPEAT('é', 300)"}, {"VARCHAR(255) CHARACTER SET ascii", "'abc'"},
	{"VARCHAR(10) CHARACTER SET utf16", "'é😀'"}, {"VARBINARY(256)", "x'00ff00'|REPEAT(x'80', 256)"},
	{"TINYTEXT", "REPEAT('a', 255)"}, {"TEXT CHARACTER SET latin1", "REPEAT('é', 300)|''"}, {"TEXT(100)", "'é'"}, {"MEDIUMTEXT", "'small'|'é'|''|REPEAT('é', 40000)"},
	{"TINYBLOB", "x'ff'"}, {"BLOB", "REPEAT(x'00', 500)"}, {"LONGBLOB", "''|x'01'|x'0203'|REPEAT(MD5(RAND()), 2200)"},
	{"ENUM('a', 'é', '')", "1|2|3"}, {"SET('a', 'b', 'c', 'd', 'e', 'f', 'g', 'h', 'i')", "0|511|256"},
	{"JSON", `'null'|'"é"'|'[]'|'{}'|'[1, -40000, 3000000000, 18446744073709551615, -9223372036854775808, 1.5, 2.0, 1e100, true, false, null]'|` +
		`'{"bb": {"a": [{}]}, "c": "x", "": 70000}'|JSON_ARRAY(1.50, -0.5, DATE '2027-01-04', TIME '-01:02:03.5', TIMESTAMP '2027-01-04 01:02:03.25', x'00ff', CAST(7 AS UNSIGNED))|` +
		`JSON_OBJECT('long', REPEAT('x', 70000), 'n', 70000, 'in', JSON_ARRAY(-1))`},
}

func feedSchema() string {
	var columns string
	for i, c := range feedColumns {
		columns += fmt.Sprintf(", c%d %s", i, c[0])
	}
	return `CREATE TABLE kinds (id INT PRIMARY KEY` + columns + `);
		CREATE TABLE keyless (id INT` + columns + `);
		CREATE TABLE parent (name VARCHAR(20) PRIMARY KEY, n INT NOT NULL, place INT UNIQUE, twice BIGINT AS (2 * n), loud TEXT AS (UPPER(name)) STORED,
			unseen INT DEFAULT 4 INVISIBLE, KEY ((n + 1)), KEY (twice));
		CREATE TABLE child (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(20), place INT,
			FOREIGN KEY (name) REFERENCES parent (name) ON UPDATE CASCADE ON DELETE CASCADE,
			FOREIGN KEY (place) REFERENCES parent (place) ON UPDATE SET NULL ON DELETE SET NULL);
		CREATE TABLE shapes (id INT PRIMARY KEY, p POINT, g GEOMETRY);
		CREATE TABLE trail (id BIGINT AUTO_INCREMENT PRIMARY KEY, what TEXT, at TIMESTAMP(6) DEFAULT CURRENT_TIMESTAMP(6));
		CREATE TABLE counter (id INT PRIMARY KEY, n BIGINT NOT NULL);
		CREATE TABLE changing (id INT AUTO_INCREMENT PRIMARY KEY, v INT);
		INSERT INTO counter VALUES (1, 0);
		CREATE TRIGGER trails AFTER UPDATE ON parent FOR EACH ROW INSERT INTO trail (what) VALUES (CONCAT(OLD.name, UUID()))`
}

// In these, $K is a small number, $T a table of every type, $R values for all its columns, and $S an assignment to one. Many fail.
var (
	feedWrites = []string{
		"INSERT INTO $T VALUES ($K$R), ($K$R)", "REPLACE INTO kinds VALUES ($K$R)", "INSERT IGNORE INTO kinds VALUES ($K$R), ($K$R)",
		"INSERT INTO kinds VALUES ($K$R) ON DUPLICATE KEY UPDATE $S", "UPDATE $T SET $S, $S WHERE id IN ($K, $K)", "UPDATE $T SET id = $K WHERE id = $K",
		"DELETE FROM $T WHERE id IN ($K, $K, $K)", "BEGIN; REPLACE INTO kinds VALUES (0$R); REPLACE INTO kinds VALUES (0$R); COMMIT",
		"BEGIN; UPDATE $T SET $S WHERE id = $K; SAVEPOINT s; DELETE FROM $T; ROLLBACK TO s; UPDATE counter SET n = n + 1; COMMIT",
		"REPLACE INTO shapes VALUES ($K, POINT($K, -2.5), ST_GeomFromText('LINESTRING(0 0, 1 $K)')), ($K, NULL, POINT(0, 0))",
		"SET varve_pipeline_hot_rows = IF($K < 10, 'ON', 'OFF')", "BEGIN; DELETE FROM parent; ROLLBACK", "UPDATE counter SET n = n + 1 WHERE id = 1",
		"BEGIN; UPDATE counter SET n = n + 1 WHERE id = 1; INSERT INTO trail (what) VALUES ('sale'); UPDATE counter SET n = n + 2 WHERE id = 1; COMMIT",
		"INSERT IGNORE INTO parent (name, n, place) VALUES ('é$K', $K, $K), ('é$K', $K, NULL)", "REPLACE INTO parent (name, n, place) VALUES ('E$K', $K, $K)",
		"INSERT IGNORE INTO child (name, place) VALUES ('e$K', NULL), ('e$K', $K), (NULL, $K)", "UPDATE parent SET name = 'É$K' WHERE name = 'e$K'",
		"UPDATE parent SET place = place + 1, n = n + 1 ORDER BY place DESC", "DELETE FROM parent WHERE name = 'e$K'",
		"UPDATE parent JOIN child USING (name) SET n = n + 1, child.place = NULL WHERE n = $K", "INSERT INTO changing (v) VALUES ($K), ($K)", "UPDATE changing SET v = v + 1",
	}
	feedDefinitions = []string{
		"ALTER TABLE changing ADD a VARCHAR(5) NOT NULL DEFAULT 'é$K' FIRST", "ALTER TABLE changing DROP a", "ALTER TABLE changing ADD b DATETIME(6) DEFAULT NOW(6)",
		"ALTER TABLE changing DROP b", "ALTER TABLE changing MODIFY v DECIMAL(12,1)", "ALTER TABLE changing MODIFY v BIGINT",
		"CREATE INDEX by_v ON changing (v)", "DROP INDEX by_v ON changing", "TRUNCATE changing", "DELETE FROM trail", "OPTIMIZE TABLE changing",
		"CREATE TABLE copied AS SELECT name, n, MD5(UUID()) AS u /*!80000 , UUID() AS plain */ FROM parent", // in MariaDB that would be a type of its own
		"CREATE TABLE IF NOT EXISTS copied LIKE counter", "RENAME TABLE copied TO moved", "DROP TABLE IF EXISTS moved",
		"CREATE OR REPLACE VIEW seen AS SELECT n + $K AS n FROM counter", "CREATE PROCEDURE bump() BEGIN UPDATE counter SET n = n + $K; TRUNCATE trail; END", "CALL bump()",
	}
)

func randomFeedStatement(r *rand.Rand) string {
	pick := func(from []string) string { return from[r.IntN(len(from))] }
	value := func(column int) string { return pick(append(strings.Split(feedColumns[column][1], "|"), "NULL")) }
	template := pick(feedWrites)
	if r.IntN(8) == 0 {
		template = pick(feedDefinitions)
	}
	parts := strings.Split(template, "$")
	for i, part := range parts[1:] {
		var text string
		switch column := r.IntN(len(feedColumns)); part[0] {
		case 'K':
			text = fmt.Sprint(r.IntN(20))
		case 'T':
			text = pick([]string{"kinds", "keyless"})
		case 'S':
			text = fmt.Sprintf("c%d = %s", column, value(column))
		case 'R':
			for column := range feedColumns {
				text += ", " + value(column)
			}
		}
		parts[i+1] = text + part[1:]
	}
	return strings.Join(parts, "")
}

// writeAtRandom runs statements through each pool. The function that it returns stops them, once at least so many have succeeded.
func writeAtRandom(t *testing.T, pools ...*sql.DB) (stop func(atLeast int64)) {
	t.Log("the statements' seed is", *faultSeed)
	var writers sync.WaitGroup
	var succeeded, goal atomic.Int64
	t.Cleanup(writers.Wait)
	for i, pool := range pools {
		writers.Go(func() {
			for r := rand.New(rand.NewPCG(*faultSeed, uint64(i))); t.Context().Err() == nil && (goal.Load() == 0 || succeeded.Load() < goal.Load()); {
				if runThenRollBack(t.Context(), pool, randomFeedStatement(r)) {
					succeeded.Add(1)
				}
			}
		})
	}
	return func(atLeast int64) {
		goal.Store(atLeast)
		writers.Wait()
		t.Log(succeeded.Load(), "random statements succeeded")
	}
}

func runThenRollBack(ctx context.Context, pool *sql.DB, statements string) bool {
	conn, err := pool.Conn(ctx)
	if err != nil { // its node is down
		time.Sleep(100 * time.Millisecond)
		return false
	}
	defer conn.Close()
	defer conn.ExecContext(ctx, "ROLLBACK")
	_, err = conn.ExecContext(ctx, statements)
	return err == nil
}
