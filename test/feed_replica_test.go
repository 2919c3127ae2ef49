package test

import (
	"strings"
	"testing"
)

func TestFeedTellsAReplicaAllThatItNeeds(t *testing.T) {
	for name, statements := range map[string]string{
		"zones": `CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMP, day DATE AS (DATE(at)) STORED); CREATE TABLE early (at TIMESTAMP CHECK (HOUR(at) < 3));
			BEGIN; SET time_zone = '+09:00'; INSERT INTO t (id, at) VALUES (1, '2020-01-01 01:00'); SET time_zone = '-08:00'; INSERT INTO t (id, at) VALUES (2, '2020-01-01 23:00'); COMMIT;
			INSERT INTO early VALUES ('2020-01-01 01:00'); SET time_zone = 'SYSTEM'; INSERT INTO t (id, at) VALUES (3, '2020-01-01 01:00')`,
		"keyless": `CREATE TABLE t (item INT, n INT, KEY (item)); CREATE TABLE u (n INT UNIQUE, m INT UNIQUE); INSERT INTO t VALUES (1, 10); INSERT INTO u VALUES (1, 1), (2, 2);
			BEGIN; UPDATE t SET n = 9; UPDATE t SET n = 10; UPDATE t SET n = 8; UPDATE u SET m = 3 WHERE n = 2; UPDATE u SET m = 2 WHERE n = 1; COMMIT`,
		"partitions": `CREATE TABLE t (id INT PRIMARY KEY) /*!50100 PARTITION BY RANGE (id) (PARTITION p VALUES LESS THAN (10)) */; INSERT INTO t VALUES (21);
			ALTER TABLE t PARTITION BY LIST (id) (PARTITION p VALUES IN (1))`,
		"conversions": `CREATE TABLE t (e ENUM('10'), s VARCHAR(9), m ENUM('m', 'M') CHARSET binary); INSERT INTO t VALUES ('10', '2.5', 'M'), ('10', '1e2', 'm');
			ALTER TABLE t MODIFY e JSON, MODIFY s BIT(32)`,
		"floats": `CREATE TABLE t (d DOUBLE(8,2), f FLOAT(8,2), u DOUBLE); INSERT INTO t SELECT n * 97.131, n * 97.131, n / 7 FROM ` + numbers(3) + `;
			ALTER TABLE t MODIFY d DOUBLE(10,2), MODIFY f FLOAT(12,2), MODIFY u DOUBLE UNSIGNED`,
		"ignored": `CREATE TABLE t (engine INT) ENGINE = MyISAM ROW_FORMAT=FIXED KEY_BLOCK_SIZE=1024; CREATE TABLE u (n INT) ENGINE='InnoDB'COMMENT='x';
			ALTER TABLE u ENGINE 'MEMORY', ADD engine TEXT;
			ALTER TABLE u MODIFY n BIGINT, ALGORITHM=INPLACE; CREATE FULLTEXT INDEX words ON u (engine) LOCK NONE; BEGIN; INSERT INTO u VALUES (1, 1);
			INSERT INTO t VALUES (1); COMMIT; ALTER TABLE t ADD x INT /*!80401 DEFAULT 5 */; CREATE VIEW v AS SELECT 1 /*!80401 + 1 */ AS n`,
		"times": `CREATE TABLE t (s VARCHAR(40)); INSERT INTO t VALUES ('2020-01-01 23:59:59.9999999'), ('20200131235959.9999995'), ('2020-01-01 23:59:59.9999994'),
			('2020-01-02 00:00:00.0000001'), ('10:00:00.12345649'), ('10:00:00.12345651'), ('-100000.1234565'), ('2020-01-01 10:00:00.12345649'); ALTER TABLE t MODIFY s TIME(6)`,
		"partial dates": `SET sql_mode = ''; CREATE TABLE t (d DATE PRIMARY KEY, m DATETIME(4), j JSON, n DECIMAL(3,1) AS (JSON_VALUE(j, '$.n' RETURNING DECIMAL(3,1) DEFAULT -1.5 ON EMPTY)));
			INSERT INTO t (d, m) VALUES ('1961-00-00', '1961-05-00'), ('1961-05-00', '1961-00-31'), ('0000-00-05', NULL); UPDATE t SET j = JSON_ARRAY(d, m); DELETE FROM t WHERE d = '1961-05-00'`,
		"members": "CREATE TABLE t (m ENUM('m', 'M') CHARSET binary); CREATE TABLE shown AS SELECT * FROM t; INSERT INTO shown VALUES ('M')",
	} {
		t.Run(name, func(t *testing.T) {
			c, source := startFeed(t, oracleProgram("mysqld"))
			r := startReplica(t, "--skip-log-bin")
			r.follow(c, "shop", true)
			execute(t, source, statements)
			r.expectEqual(source, c, "shop")
		})
	}
}

func TestFeedRefusesWhatAReplicaWouldComputeOtherwise(t *testing.T) {
	_, source := startFeed(t)
	execute(t, source, `CREATE TABLE t (id INT PRIMARY KEY, f FLOAT, j JSON, d DATE); INSERT INTO t VALUES (1, 2.555, '2.5', '2024-03-04');
		CREATE TABLE child (id INT, at TIMESTAMP, day DATE AS (DATE(at)) STORED, FOREIGN KEY (id) REFERENCES t (id) ON UPDATE CASCADE);
		INSERT INTO child (id, at) VALUES (1, '2020-01-01 23:00'); UPDATE t SET id = 2;
		CREATE TABLE texts (c CHAR(5), body TEXT, at TIME) CHARSET latin1; CREATE TABLE listed (e ENUM('é')) CHARSET latin1`)
	for _, statement := range []string{
		"ALTER TABLE t MODIFY f FLOAT(9,2)", "ALTER TABLE t MODIFY f JSON", "ALTER TABLE t MODIFY f BIT(8)", "ALTER TABLE t MODIFY j INT", "ALTER TABLE t MODIFY d YEAR",
		"SET time_zone = '+09:00'; UPDATE t SET id = 3",
		"ALTER TABLE texts ADD note TEXT DEFAULT ''", "ALTER TABLE texts MODIFY c BINARY(5)", "ALTER TABLE texts MODIFY at YEAR",
		"ALTER TABLE listed CONVERT TO CHARACTER SET utf8mb4", "ALTER TABLE texts CONVERT TO CHARACTER SET utf8mb4, MODIFY body TEXT",
		"CREATE TABLE made (FOREIGN KEY (id) REFERENCES t (id)) SELECT id FROM t", "ALTER TABLE texts ADD note TEXT DEFAULT _utf8mb4'x'",
		"CREATE TABLE priced (p DOUBLE(10,2), label TEXT AS (CONCAT(p)) STORED); ALTER TABLE priced MODIFY p DOUBLE(14,4)",
		"SET NAMES utf8; ALTER TABLE t ADD s CHAR(1) DEFAULT '😀'", "SET NAMES binary; ALTER TABLE texts ADD s CHAR(2) DEFAULT 'é'",
	} {
		if _, err := source.Exec(statement); err == nil || !strings.Contains(err.Error(), "a replica could not reproduce") {
			t.Errorf("%s: got %v", statement, err)
		}
	}
}
