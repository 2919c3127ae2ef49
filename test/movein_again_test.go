package test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

func TestMovingInCopiesAgainWhatItCannotFollow(t *testing.T) {
	fromEachServer(t, func(t *testing.T, old oldServer, node string) {
		for i, c := range []struct{ statements, again string }{
			{"ALTER TABLE t ADD id INT AUTO_INCREMENT PRIMARY KEY; DELETE FROM t WHERE n = -1", "t"},
			{`ALTER TABLE t ADD id SERIAL; RENAME TABLE t TO u; CREATE TRIGGER later AFTER INSERT ON u FOR EACH ROW SET @a = 1; DROP TRIGGER g; CREATE TABLE t LIKE u;
				SET foreign_key_checks = 0; CREATE TABLE c (id BIGINT UNSIGNED, FOREIGN KEY (id) REFERENCES u (id) ON DELETE CASCADE); SET foreign_key_checks = 1;
				INSERT INTO c VALUES (1), (2); DELETE FROM u WHERE id = 1`, "t, u, later, g, c"},
			{"ALTER TABLE parts DROP PARTITION low", "parts"},
			{"ALTER TABLE parts ADD PARTITION (PARTITION top VALUES LESS THAN (30)); INSERT INTO parts VALUES (25); ALTER TABLE parts REMOVE PARTITIONING", ""},
			{"CREATE DATABASE far; RENAME TABLE parts TO far.parts; DELETE FROM far.parts WHERE id = 5; RENAME TABLE far.parts TO back", "parts, back"},
			{"CREATE DATABASE past; CREATE TABLE past.t (id INT PRIMARY KEY); ALTER TABLE parts EXCHANGE PARTITION low WITH TABLE past.t", "parts"},
			{"ALTER TABLE child ADD UNIQUE (p, n); ALTER TABLE child ADD INDEX kept (p); ALTER TABLE child DROP INDEX p; INSERT INTO child VALUES (1, 1)", "child"},
			{"/*M! ALTER TABLE parent ADD CONSTRAINT IF NOT EXISTS c CHECK (id < 999) */; DELETE FROM parent WHERE id = 1", "parent, child"},
			{"SET explicit_defaults_for_timestamp = OFF; CREATE TABLE stamped (at TIMESTAMP NOT NULL)", "stamped"},
			{"SET sql_mode = ''; ALTER TABLE t ADD note TEXT DEFAULT '', ADD text CHAR(1) DEFAULT '', ADD at TIMESTAMP NULL; ALTER TABLE t ALTER text SET DEFAULT 'a'", ""},
			{"/*M! ALTER TABLE t ADD at DATETIME(6) */; UPDATE t SET at = '2027-01-04 10:00:00.7'; ALTER TABLE t MODIFY at DATETIME", "t"},
			{"/*M! ALTER TABLE t ADD url TEXT UNIQUE */; UPDATE t SET url = n; SET STATEMENT lock_wait_timeout = 5 FOR ALTER TABLE t ADD b BIGINT; DELETE FROM t LIMIT 1", ""},
			{"ALTER TABLE parts PARTITION BY LIST (id) (PARTITION p VALUES IN (5, 15)); ALTER TABLE parts REORGANIZE PARTITION p INTO (PARTITION q VALUES IN (5))", "parts"},
			{`CREATE TABLE a (id INT PRIMARY KEY); CREATE TABLE b (id INT, FOREIGN KEY (id) REFERENCES a (id));
				ALTER TABLE a ADD n SERIAL; ALTER TABLE a RENAME COLUMN id TO k`, "a, b"},
			{"/*M! ALTER TABLE child ADD u CHAR(36) DEFAULT UUID() */; DELETE FROM parent WHERE id = 1", "child"},
		} {
			if strings.HasPrefix(c.statements, "/*M!") && !old.mariaDB {
				continue
			}
			m := newMoving(t, old, node, fmt.Sprint("shop", i))
			m.inSession(`CREATE TABLE t (n INT); CREATE VIEW v AS SELECT n FROM t; CREATE TRIGGER g BEFORE UPDATE ON t FOR EACH ROW SET NEW.n = 1;
				CREATE TABLE parts (id INT PRIMARY KEY) PARTITION BY RANGE (id) (PARTITION low VALUES LESS THAN (10), PARTITION high VALUES LESS THAN (20));
				CREATE TABLE parent (id INT PRIMARY KEY); CREATE TABLE child (p INT, n INT, FOREIGN KEY (p) REFERENCES parent (id) ON DELETE CASCADE);
				INSERT INTO parts VALUES (5), (15); INSERT INTO parent VALUES (1), (2); INSERT INTO child VALUES (1, 1), (2, 2)`)
			m.copyThenStop()
			first, err := m.source.Begin() // whose row is the first in the table, and the second in the log
			must(t, err)
			execute(t, first, "INSERT INTO t VALUES (-1)")
			m.inSession("INSERT INTO t VALUES (-2)")
			must(t, first.Commit())
			m.inSession("INSERT INTO parent VALUES (3);" + c.statements + "; INSERT INTO parent VALUES (4)")
			if c.again == "" {
				m.cutOver(0)
			} else {
				m.cutOver(0, ": "+c.again+" copied again")
			}
			m.expectEqual()
		}
	})
}

func TestMovingInGoesOnOnceTheSourceHasUndoneWhatVarveRefuses(t *testing.T) {
	t.Parallel()
	m := newMoving(t, startOldMariaDB(t), startLoneNode(t), "shop")
	m.inSession("CREATE TABLE tally (n INT); CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t SELECT seq FROM seq_1_to_100001")
	importer := m.start("--follow").untilItSays(readyForCutover)
	m.varve("feed", m.name, "on").expect(0) // which allows no bulk import
	m.inSession("INSERT INTO tally VALUES (1); ALTER TABLE t ADD s TEXT CHARSET gbk; INSERT INTO tally VALUES (2)")
	importer.expect(1, "table t: .*gbk")
	m.inSession("ALTER TABLE t DROP s; INSERT INTO tally VALUES (3); DELETE FROM t WHERE id = 7")
	importer = m.start("--follow").untilItSays(readyForCutover)
	m.inSession("INSERT INTO tally VALUES (4); DELETE FROM t WHERE id = 8")
	m.cutOver(0)
	importer.expect(0)
	m.expectEqual()
}

func TestMovingInSplitsACascadeThatNoCommitHolds(t *testing.T) {
	t.Parallel()
	m := newMoving(t, startOldMariaDB(t), startLoneNode(t), "shop")
	m.inSession(`CREATE TABLE account (id CHAR(1) PRIMARY KEY, up CHAR(1), FOREIGN KEY (up) REFERENCES account (id) ON DELETE CASCADE); CREATE TABLE tally (n INT);
		CREATE TABLE site (account CHAR(1) PRIMARY KEY, FOREIGN KEY (account) REFERENCES account (id) ON DELETE CASCADE ON UPDATE CASCADE);
		CREATE TABLE event (id INT PRIMARY KEY, site CHAR(1), body TEXT, FOREIGN KEY (site) REFERENCES site (account) ON DELETE CASCADE ON UPDATE CASCADE);
		CREATE TABLE remark (event INT, FOREIGN KEY (event) REFERENCES event (id) ON DELETE SET NULL);
		INSERT INTO account (id) VALUES ('b'), ('c'), ('d'); INSERT INTO site SELECT id FROM account;
		INSERT INTO event SELECT seq, ELT(LEAST(seq, 3), 'b', 'd', 'c'), REPEAT(MD5(seq), 250) FROM seq_1_to_18000; INSERT INTO remark VALUES (1), (3), (18000)`)
	m.copyThenStop()
	m.varve("feed", m.name, "on").expect(0) // so old rows count towards a commit
	m.inSession(`INSERT INTO tally VALUES (1); UPDATE account SET id = CHAR(ASCII(id) - 1) ORDER BY id; INSERT INTO tally VALUES (2);
		UPDATE account SET id = 'B' WHERE id = 'b'; UPDATE account SET up = id; DELETE FROM account WHERE id = 'b'; INSERT INTO tally VALUES (3)`)
	m.start("--follow").until("it has begun a cascade", func() bool {
		return m.status().Position.Left > 0 || len(rowsInOrder(t, m.target, "SELECT * FROM tally")) > 1
	}).kill()
	m.cutOver(0)
	m.expectEqual()
}

// MySQL pads the bytes with spaces, and Varve with zeros.
func TestMovingInCopiesAgainWhatDDLHasLeftDifferent(t *testing.T) {
	t.Parallel()
	m := newMoving(t, startOldMySQL(t), startLoneNode(t), "shop")
	m.inSession("CREATE TABLE t (id INT PRIMARY KEY, s CHAR(5) CHARSET latin1); INSERT INTO t VALUES (1, 'a'); CREATE TABLE keyless AS SELECT s FROM t")
	importer := m.start("--follow").untilItSays(readyForCutover)
	for table, statements := range map[string]string{
		"t":       "ALTER TABLE t MODIFY s BINARY(5)",
		"keyless": "ALTER TABLE keyless MODIFY s BINARY(5); UPDATE keyless SET s = 'b'",
	} {
		m.inSession(statements)
		importer.until("it has copied "+table, func() bool { return strings.Contains(importer.output(), ": "+table+" copied again") })
	}
	m.cutOver(0)
	m.expectEqual()
}

// The slow store keeps the importer between its snapshot and its first read.
func TestMovingInHoldsUpNoMigrationAtTheSource(t *testing.T) {
	t.Parallel()
	node := clustertest.StartNode(t, clustertest.Start(t, "--latency", "300ms"), "node").MySQL
	m := newMoving(t, startOldMariaDB(t), node, "shop")
	m.inSession("CREATE TABLE t (n INT); INSERT INTO t VALUES (1)")
	importer := m.start("--follow").untilItSays(readyForCutover)
	for try := 0; !strings.Contains(importer.output(), "to let DDL at the source go on"); try++ { // the DDL may come too early or too late
		if try == 20 {
			t.Fatalf("no snapshot has given way:\n%s", importer.output())
		}
		table := fmt.Sprint("t", try)
		copied := func() bool { return strings.Contains(importer.output(), table+" copied again") }
		m.inSession("CREATE TABLE " + table + " AS SELECT n FROM t; ALTER TABLE " + table + " ADD id SERIAL")
		importer.until("it has locked the table", func() bool {
			_, err := m.source.Exec("LOCK TABLES " + table + " WRITE NOWAIT; UNLOCK TABLES")
			return err != nil || copied()
		})
		time.Sleep(100 * time.Millisecond) // or it might still have the global lock
		m.inSession("SET lock_wait_timeout = 100; ALTER TABLE " + table + " ADD later INT")
		importer.until("it has copied the table", copied)
	}
	m.cutOver(0)
	m.expectEqual()
}

// The open handler stands for a long query.
func TestMovingInFlushesNoTableBesideALongQuery(t *testing.T) {
	t.Parallel()
	m := newMoving(t, startOldMySQL(t), startLoneNode(t), "shop")
	m.inSession(`CREATE TABLE t (n INT); INSERT INTO t VALUES (1); CREATE DATABASE other; CREATE TABLE other.report (n INT);
		CREATE USER mover; GRANT ALL ON *.* TO mover; REVOKE LOCK TABLES ON *.* FROM mover`)
	m.old.user = "mover"
	importer := m.start("--follow").untilItSays(readyForCutover)
	long, err := m.source.Conn(t.Context())
	must(t, err)
	defer long.Close()
	_, err = long.ExecContext(t.Context(), "HANDLER other.report OPEN")
	must(t, err)
	m.inSession("ALTER TABLE t ADD id SERIAL")
	importer.until("it has given up a snapshot", func() bool { return strings.Count(importer.output(), "resuming after") > 1 }).kill()
	m.inSession("SET lock_wait_timeout = 1; SELECT * FROM other.report; GRANT LOCK TABLES ON *.* TO mover")
	m.cutOver(0, "t copied again")
	m.expectEqual()
}

// The slow store keeps the importer between its snapshot and its first read, and the open handler keeps the flush waiting.
func TestMovingInKeepsItsSnapshotThroughAnothersFlush(t *testing.T) {
	t.Parallel()
	node := clustertest.StartNode(t, clustertest.Start(t, "--latency", "300ms"), "node").MySQL
	m := newMoving(t, startOldMySQL(t), node, "shop")
	m.inSession("CREATE TABLE t (n INT); INSERT INTO t VALUES (1)")
	importer := m.start("--follow").untilItSays(readyForCutover)
	unlocks := func() string { return rowsInOrder(t, m.source, "SHOW GLOBAL STATUS LIKE 'Com_unlock_tables'")[0][1] }
	earlier := unlocks()
	m.inSession("ALTER TABLE t ADD id SERIAL")
	importer.until("it has its snapshot", func() bool { return unlocks() != earlier })
	long, err := m.source.Conn(t.Context())
	must(t, err)
	defer long.Close()
	_, err = long.ExecContext(t.Context(), "HANDLER t OPEN")
	must(t, err)
	if _, err := m.old.Exec("SET lock_wait_timeout = 6; FLUSH LOCAL TABLES"); err == nil {
		t.Fatal("the flush has not waited")
	}
	_, err = long.ExecContext(t.Context(), "HANDLER t CLOSE")
	must(t, err)
	if strings.Contains(importer.untilItSays(readyForCutover).output(), "to let DDL") {
		t.Error("the importer has taken the flush for DDL")
	}
}

func TestMovingInNeitherRestartsNorDeadlocksItsFirstCopyBesideALock(t *testing.T) {
	t.Parallel()
	node := clustertest.StartNode(t, clustertest.Start(t, "--latency", "300ms"), "node").MySQL
	m := newMoving(t, startOldMariaDB(t), node, "shop")
	m.inSession("CREATE TABLE jobs (id INT); CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t SELECT seq FROM seq_1_to_100001; ANALYZE TABLE t")
	unlocks := func() string { return rowsInOrder(t, m.source, "SHOW GLOBAL STATUS LIKE 'Com_unlock_tables'")[0][1] }
	earlier := unlocks()
	importer := m.start("--follow").until("it has its snapshot", func() bool { return unlocks() != earlier })
	importer.until("it is copying", func() bool {
		return m.status().Position.File != "" || m.target.QueryRow("SELECT 1 FROM information_schema.VARVE_JOBS WHERE KIND = 'import'").Scan(new(int)) == nil
	})
	m.inSession("SET lock_wait_timeout = 200; LOCK TABLES jobs WRITE; UNLOCK TABLES")
	if strings.Contains(importer.untilItSays(readyForCutover).output(), "to let DDL") {
		t.Error("the first copy has begun anew")
	}
}
