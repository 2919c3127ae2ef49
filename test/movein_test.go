package test

import (
	"context"
	"database/sql"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
	"github.com/varvedb/varve/internal/sql/inbound"
)

// oldServer is one that a database moves in from.
type oldServer struct {
	*sql.DB
	address string
	mariaDB bool
	restart func() // nil for MariaDB
	user    string // the importer's
}

func startOldMySQL(t *testing.T, flags ...string) oldServer {
	need(t, oracleProgram("mysqld"))
	r := startReplica(t, append(flags, "--default-time-zone=+05:30", "--log-bin=binlog", "--character-set-server=utf8mb4", "--collation-server=utf8mb4_0900_ai_ci")...)
	return oldServer{r.DB, net.JoinHostPort(r.host, r.port), false, r.restart, "root"}
}

func startOldMariaDB(t *testing.T, flags ...string) oldServer {
	return startOldMariaDBIn(t, "XXX-3", flags...)
}

func startOldMariaDBIn(t *testing.T, zone string, flags ...string) oldServer {
	need(t, "mariadbd", "mariadb-install-db")
	address, dir := clustertest.FreeAddress(t), t.TempDir()
	at := toolsAt(t, address)
	common := []string{"--no-defaults", "--user=root", "--datadir=" + dir + "/data", "--tmpdir=" + dir, "--innodb-log-file-size=16M", "--innodb-use-native-aio=0", "--innodb-flush-log-at-trx-commit=0", "--debug-no-sync"}
	if out, err := exec.Command("mariadb-install-db", append(common, "--auth-root-authentication-method=normal", "--skip-test-db")...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	process := exec.CommandContext(t.Context(), "mariadbd", slices.Concat(common, []string{"--socket=s", "--bind-address=" + at.host, "--port=" + at.port,
		"--log-bin=binlog", "--binlog-format=ROW", "--character-set-server=utf8mb4"}, flags)...)
	process.Env = append(os.Environ(), "TZ="+zone)
	must(t, process.Start())
	t.Cleanup(func() { process.Wait() })
	old := oldServer{clustertest.Connect(t, address, ""), address, true, nil, "root"}
	eventually(t, "MariaDB has started", func() bool { return old.Ping() == nil })
	return old
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(5 * time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// moving is a database that has one name on an old server, and another in Varve.
type moving struct {
	t              *testing.T
	old            oldServer
	node           string
	oldName, name  string
	source, target *sql.DB
}

func newMoving(t *testing.T, old oldServer, node, name string) *moving {
	m := &moving{t: t, old: old, node: node, oldName: "old_" + name, name: name}
	execute(t, old, "CREATE DATABASE "+m.oldName)
	m.source, m.target = clustertest.Connect(t, old.address, m.oldName), clustertest.Connect(t, node, name)
	return m
}

func startLoneNode(t *testing.T, flags ...string) string {
	return clustertest.StartNode(t, clustertest.Start(t, "--latency", "1ms-5ms"), "node", flags...).MySQL
}

// fromEachServer runs a test with MySQL and with MariaDB.
func fromEachServer(t *testing.T, test func(t *testing.T, old oldServer, node string)) {
	t.Parallel()
	for name, start := range map[string]func(*testing.T, ...string) oldServer{"MySQL": startOldMySQL, "MariaDB": startOldMariaDB} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			old := start(t, "--loose-gtid-mode=OFF", "--loose-enforce-gtid-consistency=OFF")
			grant := regexp.MustCompile(`GRANT .* TO mover`).FindString(readFile(t, "../docs/moving-in.md"))
			if old.mariaDB {
				grant = strings.Replace(grant, "XA_RECOVER_ADMIN", "SLAVE MONITOR", 1)
			}
			execute(t, old, "CREATE USER mover;"+grant)
			old.user = "mover"
			test(t, old, startLoneNode(t))
		})
	}
}

// running is a command in the background.
type running struct {
	*exec.Cmd
	t     *testing.T
	log   string
	ended chan struct{}
}

func background(t *testing.T, cmd *exec.Cmd) *running {
	log, err := os.CreateTemp(t.TempDir(), "")
	must(t, err)
	defer log.Close()
	r := &running{cmd, t, log.Name(), make(chan struct{})}
	cmd.Stdout, cmd.Stderr = log, log
	must(t, cmd.Start())
	go func() {
		cmd.Wait()
		close(r.ended)
	}()
	t.Cleanup(func() {
		<-r.ended
		if t.Failed() {
			t.Logf("%v:\n%s", cmd.Args, r.output())
		}
	})
	return r
}

func (r *running) output() string { return readFile(r.t, r.log) }

func (r *running) hasEnded() bool {
	select {
	case <-r.ended:
		return true
	default:
		return false
	}
}

// until fails if the command ends before something holds.
func (r *running) until(what string, holds func() bool) *running {
	r.t.Helper()
	eventually(r.t, what, func() bool {
		if r.hasEnded() {
			r.t.Fatalf("the command has ended before %s", what)
		}
		return holds()
	})
	return r
}

func (r *running) untilItSays(text string) *running {
	r.t.Helper()
	earlier := len(r.output())
	return r.until("it says "+text, func() bool { return strings.Contains(r.output()[earlier:], text) })
}

const readyForCutover = "ready for varve cutover"

// expect waits for the command to end, and returns its output, which must match each pattern.
func (r *running) expect(status int, patterns ...string) string {
	r.t.Helper()
	eventually(r.t, "the command has ended", r.hasEnded)
	if got := r.ProcessState.ExitCode(); got != status {
		r.t.Fatalf("%v has the status %d, want %d", r.Args, got, status)
	}
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).MatchString(r.output()) {
			r.t.Errorf("%v has not said %q", r.Args, pattern)
		}
	}
	return r.output()
}

func (r *running) kill() {
	r.Process.Kill()
	<-r.ended
}

func (m *moving) varve(args ...string) *running {
	return background(m.t, exec.CommandContext(m.t.Context(), clustertest.Binary(m.t), append(args, "--server", m.node)...))
}

func (m *moving) start(flags ...string) *running {
	return m.varve(append([]string{"import", m.name, "--connections=3", "--from", "mysql://" + m.old.user + "@" + m.old.address + "/" + m.oldName}, flags...)...)
}

func (m *moving) status() (status inbound.Status) {
	var text []byte
	if m.target.QueryRow("CALL varve.import_status(?)", m.name).Scan(&text) == nil {
		must(m.t, json.Unmarshal(text, &status))
	}
	return status
}

// cutOver leaves the source writable again, for other tests.
func (m *moving) cutOver(status int, patterns ...string) string {
	m.t.Helper()
	return m.cutOverWith(nil, status, patterns)
}

// cutOverQuickly tests what the log tells of the rows that have to be compared.
func (m *moving) cutOverQuickly(status int, patterns ...string) string {
	m.t.Helper()
	return m.cutOverWith([]string{"--compare-all=false"}, status, patterns)
}

func (m *moving) cutOverWith(flags []string, status int, patterns []string) string {
	m.t.Helper()
	execute(m.t, m.old, "SET GLOBAL read_only = ON")
	defer m.old.Exec("SET GLOBAL read_only = OFF")
	said := m.varve(append([]string{"cutover", m.name}, flags...)...).expect(status, patterns...)
	if strings.Contains(said, "copied again") && !strings.Contains(fmt.Sprint(patterns), "copied again") { // which would hide DDL that was followed wrongly
		m.t.Errorf("the cutover has copied a table again")
	}
	return said
}

// inSession runs statements on a connection of their own.
func (m *moving) inSession(statements string) {
	m.t.Helper()
	pool := clustertest.Connect(m.t, m.old.address, m.oldName)
	defer pool.Close()
	execute(m.t, pool, statements)
}

// expectEqual compares every table and view as text, which owes nothing to the importer's own comparison.
func (m *moving) expectEqual() {
	m.t.Helper()
	queries := []string{"SHOW FULL TABLES", "SELECT TRIGGER_NAME FROM information_schema.TRIGGERS WHERE TRIGGER_SCHEMA = DATABASE()",
		"SELECT ROUTINE_NAME FROM information_schema.ROUTINES WHERE ROUTINE_SCHEMA = DATABASE()",
		"SELECT TABLE_NAME, INDEX_NAME, COLUMN_NAME, NON_UNIQUE FROM information_schema.STATISTICS WHERE TABLE_SCHEMA = DATABASE()"}
	for _, table := range rowsInOrder(m.t, m.source, queries[0]) {
		queries = append(queries, "SET time_zone = '+00:00'; SELECT * FROM `"+table[0]+"`")
	}
	for _, query := range queries {
		if diff := cmp.Diff(rowsInOrder(m.t, m.source, query), rowsInOrder(m.t, m.target, query)); diff != "" {
			m.t.Errorf("%s (-source +Varve):\n%.5000s", query, diff)
		}
	}
}

func (m *moving) expectRefusal(statement, refusal string) {
	m.t.Helper()
	if _, err := m.target.Exec(statement); err == nil || !strings.Contains(err.Error(), refusal) {
		m.t.Errorf("%s: got %v, want %s", statement, err, refusal)
	}
}

// numbers is a query of n, from 0 to below 10 to some power.
func numbers(digits int) string {
	query := "SELECT 0 AS n"
	for range digits {
		query = "SELECT 10 * n + d AS n FROM (" + query + ") AS a, (SELECT 0 AS d UNION SELECT " + strings.Join(strings.Split("123456789", ""), " UNION SELECT ") + ") AS b"
	}
	return "(" + query + ") AS numbers"
}

// largeTable has several ranges of a key of two parts, and needs a bulk import.
var largeTable = `CREATE TABLE large (kind VARCHAR(9) CHARACTER SET latin1, id INT UNSIGNED, u INT UNIQUE, pad VARCHAR(200), PRIMARY KEY (kind, id));
	INSERT INTO large SELECT ELT(1 + n % 3, 'é', 'A', 'z'), 4294967295 - n, n, REPEAT(MD5(n), 5) FROM ` + numbers(5) + "; ANALYZE TABLE large"

func TestMovingInByTheGuide(t *testing.T) {
	t.Parallel()
	old, node := startOldMySQL(t), startLoneNode(t)
	execute(t, old, "CREATE DATABASE shop; CREATE USER root@'%'; GRANT ALL ON *.* TO root@'%'") // the definer of views that are made in Varve
	m := &moving{t, old, node, "shop", "shop", clustertest.Connect(t, old.address, "shop"), clustertest.Connect(t, node, "shop")}
	// MySQL could not find, by its values, a row in whose document a date has become a string.
	execute(t, m.source, fmt.Sprintf("%s; ALTER TABLE keyless ADD CHECK (c%d NOT LIKE '%%2027%%')", feedSchema(), len(feedColumns)-1))

	from, to := toolsAt(t, old.address), toolsAt(t, node)
	client := oracleProgram("mysql") + " --no-defaults --get-server-public-key -u root -h %s -P %s"
	ours := strings.NewReplacer("mysql -h old", fmt.Sprintf(client, from.host, from.port), "mysql -h varve", fmt.Sprintf(client, to.host, to.port),
		"old:3306", old.address, "'varve'", fmt.Sprintf("'%s', SOURCE_PORT = %s", to.host, to.port))
	blocks, bin := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(readFile(t, "../docs/moving-in.md"), -1), t.TempDir()
	must(t, os.Symlink(clustertest.Binary(t), filepath.Join(bin, "varve")))
	next := func() *running {
		shell := exec.CommandContext(t.Context(), "bash", "-ec", ours.Replace(strings.TrimSpace(blocks[0][1])))
		shell.Env, blocks = []string{"PATH=" + bin + ":" + os.Getenv("PATH"), "VARVE_SERVER=" + node, "VARVE_SOURCE_PASSWORD=secret"}, blocks[1:]
		return background(t, shell)
	}

	writeAtRandom(t, m.source, m.source)(300)
	stop := writeAtRandom(t, m.source)
	next().expect(0, "can be imported")
	stop(1)
	importer := next().untilItSays(readyForCutover)
	stop = writeAtRandom(t, m.source, m.source)
	next().expect(0)
	stop(500)
	next().expect(0, "shop is open for writes")
	importer.expect(0, "shop has been cut over")
	m.expectEqual()

	stop = writeAtRandom(t, m.target, m.target)
	next().expect(0)
	stop(500)
	next().expect(0)
	m.expectEqual()
	execute(t, m.source, "UPDATE counter SET n = n + 1")
	if len(blocks) > 0 {
		t.Errorf("the guide has more commands: %q", blocks)
	}
}

func TestMovingInKeepsEveryValue(t *testing.T) {
	fromEachServer(t, func(t *testing.T, old oldServer, node string) {
		m := newMoving(t, old, node, "shop")
		// Each type is also a key, by which the log's rows are found and compared.
		var tables []string
		var fill, change string
		for i, c := range slices.Concat(feedColumns, [][2]string{
			{"FLOAT", "16777216|1.2345678|1e-40"}, {"FLOAT(7,2)", "1.1|-99999.99"}, {"INT(5) ZEROFILL", "7"}, {"DECIMAL(6,2) ZEROFILL", "7"}, {"ENUM('2', '1')", "'1'|'2'|'none'"},
			{"VARCHAR(5) CHARACTER SET latin1", "x'81ff'|x'c3a9'"}, {"GEOMETRY", "ST_GeomFromText('POINT(10 20)', 4326)|ST_GeomFromText('GEOMETRYCOLLECTION(POINT(1 2))')"},
		}) {
			key := ", PRIMARY KEY (v)"
			if regexp.MustCompile("TEXT|BLOB|JSON|GEOMETRY").MatchString(c[0]) {
				key = ""
			}
			tables = append(tables, fmt.Sprintf("CREATE TABLE t%d (v %s, n INT%s)", i, strings.TrimSuffix(c[0], " NULL"), key))
			fill += fmt.Sprintf("DELETE FROM t%d WHERE n > 0; INSERT IGNORE INTO t%[1]d VALUES (%s, 0);", i, strings.ReplaceAll(c[1], "|", ", 0), ("))
			change += fmt.Sprintf("UPDATE t%d SET n = n + 1;", i)
		}
		m.inSession(strings.Join(tables, ";") + "; SET sql_mode = '';" + fill + strings.Replace(feedSchema(), "KEY ((n + 1)),", "/*!80000 KEY ((n + 1)), */", 1) + ";" + largeTable + `;
			CREATE VIEW z AS SELECT name, n + 1 FROM old_shop.parent; CREATE VIEW a AS SELECT * FROM z`)
		writeAtRandom(t, m.source, m.source)(300)

		plain := &moving{t, old, node, m.oldName, "plain", m.source, clustertest.Connect(t, node, "plain")}
		plain.start().expect(0, `imported 100\d\d\d rows`)
		plain.expectEqual()
		execute(t, plain.target, "UPDATE counter SET n = n + 1")
		plain.start().expect(1, "has been imported already")

		importer := m.start("--follow").untilItSays(readyForCutover)
		m.inSession("SET sql_mode = '';" + change + fill + change)
		writeAtRandom(t, m.source, m.source, m.source)(1500)
		m.cutOverQuickly(0, ` \d{1,4} rows compared`)
		importer.expect(0)
		m.expectEqual()
	})
}

func TestMovingInKeepsPartialDates(t *testing.T) {
	t.Parallel()
	const fill = "SET sql_mode = ''; INSERT INTO t (d, m) VALUES ('%d-00-00', '1961-05-00'), ('%[1]d-05-00', '1961-00-31'); UPDATE t SET j = JSON_ARRAY(d, m);"
	m := newMoving(t, startOldMySQL(t), startLoneNode(t), "shop")
	m.inSession("CREATE TABLE t (d DATE PRIMARY KEY, m DATETIME(3), j JSON);" + fmt.Sprintf(fill, 1961))
	m.copyThenStop()
	m.inSession(fmt.Sprintf(fill, 1962) + "DELETE FROM t WHERE d = '1961-05-00'")
	m.cutOver(0)
	m.expectEqual()
}

func TestMovingInKeepsTheTypesInDocuments(t *testing.T) {
	t.Parallel()
	scalars := strings.Split(`DATE '2027-01-04'|'2027-01-04'|TIME '-01:02:03.5'|NOW()|stamp|flags|1.25|1.50|1.25e0|2e0|1/3|CAST(7 AS DECIMAL)|7|CAST(7 AS UNSIGNED)|-70000|`+
		`5000000000|CAST(5000000000 AS UNSIGNED)|CAST(3000000000 AS UNSIGNED)|x'00ff'|x''|REPEAT(x'ff', 57)|REPEAT(x'ff', 200)|'base64:type15:AP8='|NULL|TRUE|JSON_ARRAY()|JSON_OBJECT()`, "|")
	docs := slices.Clone(scalars)
	for i := range scalars {
		s := slices.Concat(scalars[i:], scalars)
		docs = append(docs, fmt.Sprintf("JSON_OBJECT('b', JSON_ARRAY(JSON_OBJECT('x', %s), JSON_ARRAY(%s), %s), 'aa', JSON_OBJECT('x', %s, 'y', JSON_ARRAY(%s)), 'c', %s, 'pad', REPEAT('x', %d))",
			s[0], s[1], s[2], s[3], s[4], s[5], i%2*70000))
	}
	docs = append(docs, "JSON_ARRAY("+strings.Repeat("1.25, ", 2000)+"NOW())")
	var fill string
	for _, doc := range docs {
		fill += "INSERT INTO t (v) SELECT JSON_EXTRACT(JSON_ARRAY(" + doc + "), '$[0]') FROM one;"
	}
	m := newMoving(t, startOldMySQL(t), startLoneNode(t), "shop")
	m.inSession(`CREATE TABLE one (stamp TIMESTAMP, flags BIT(9), lenient JSON NOT NULL); INSERT IGNORE INTO one VALUES (NOW(), 257, NULL);
		CREATE TABLE t (n INT AUTO_INCREMENT PRIMARY KEY, v JSON);` + fill + "CREATE TABLE keyless AS SELECT * FROM t")
	m.copyThenStop()
	m.inSession(fill + "UPDATE keyless SET n = -n") // each row of which is found only if the log and the copy agree
	m.cutOver(0)
	m.expectEqual()
	for _, path := range []string{"$", "$[2000]", "$.b[0].x", "$.b[1][0]", "$.b[2]", "$.aa.x", "$.aa.y[0]", "$.c"} {
		query := "SELECT n, JSON_TYPE(v->'" + path + "') FROM t"
		if diff := cmp.Diff(rowsInOrder(t, m.source, query), rowsInOrder(t, m.target, query)); diff != "" {
			t.Errorf("%s (-source +Varve):\n%s", query, diff)
		}
	}
}

func TestMovingInActsAsAReplica(t *testing.T) {
	fromEachServer(t, func(t *testing.T, old oldServer, node string) {
		m := newMoving(t, old, node, "shop")
		m.inSession(`CREATE TABLE parent (id INT AUTO_INCREMENT PRIMARY KEY); CREATE TABLE trail (id INT);
			CREATE TABLE child (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES parent (id) ON DELETE CASCADE ON UPDATE CASCADE);
			CREATE TRIGGER trails AFTER INSERT ON parent FOR EACH ROW INSERT INTO trail VALUES (1);
			INSERT INTO parent VALUES (1), (2), (3); INSERT INTO child SELECT * FROM parent;
			CREATE DATABASE other; CREATE TABLE other.parent (id INT, t TEXT CHARSET gbk); CREATE TABLE other.plain (id INT) ENGINE MyISAM`)
		importer := m.start("--follow").untilItSays(readyForCutover)
		for _, statements := range []string{
			"DELETE FROM parent WHERE id = 1; UPDATE parent SET id = 9 WHERE id = 2; SET foreign_key_checks = 0; DELETE FROM parent WHERE id = 3",
			"BEGIN; INSERT INTO other.parent VALUES (1, ''); INSERT INTO parent VALUES (4), (5); DELETE FROM trail LIMIT 2; COMMIT; FLUSH BINARY LOGS",
			"USE other; SET binlog_format = STATEMENT; INSERT INTO parent VALUES (2, ''); TRUNCATE parent; CREATE USER somebody; GRANT SELECT ON old_shop.* TO somebody",
			"ALTER TABLE other.parent ADD n INT; USE other; ALTER TABLE old_shop.child ADD made DATETIME(6) DEFAULT NOW(6); CREATE INDEX made ON old_shop.child (made)",
			"CREATE TABLE gone (id INT); CREATE TABLE other.gone LIKE gone; DROP TABLE other.gone, gone",
			"SET time_zone = '-08:00', sql_mode = 'ANSI_QUOTES'; ALTER TABLE \"child\" ADD due TIMESTAMP DEFAULT '2027-01-04 12:00:00'",
			"SET NAMES latin1; CREATE TABLE caf\xe9 (v VARCHAR(5) DEFAULT '\xe9', json JSON, w TEXT CHARACTER SET utf8mb4); INSERT INTO caf\xe9 (json) VALUES ('{\"a\":1}')",
			"ALTER DATABASE old_shop CHARACTER SET latin1; CREATE TABLE made AS SELECT id, MD5(RAND()) AS u FROM parent; ALTER TABLE made ADD v CHAR(1) DEFAULT 'é'",
			"/*!80020 SET binlog_transaction_compression = ON */ /*M! SET GLOBAL log_bin_compress = ON, GLOBAL log_bin_compress_min_len = 10 */; UPDATE child SET due = NOW(); UPDATE made SET v = 'ÿ'",
			"BEGIN; INSERT INTO parent VALUES (20); SAVEPOINT Kept; INSERT INTO other.plain VALUES (1); INSERT INTO parent VALUES (21); ROLLBACK TO kept; INSERT INTO parent VALUES (22); COMMIT",
			"BEGIN; INSERT INTO parent VALUES (23); INSERT INTO other.plain VALUES (1); CREATE TEMPORARY TABLE scratch (id INT); ROLLBACK",
			"BEGIN; INSERT INTO parent VALUES (70); ROLLBACK",
			"XA START 'a'; INSERT INTO other.parent (id) VALUES (3); XA END 'a'; XA PREPARE 'a'; XA COMMIT 'a'",
			"XA START 'b'; INSERT INTO other.parent (id) VALUES (4); XA END 'b'; XA COMMIT 'b' ONE PHASE",
			"/*!80400 TRUNCATE trail */ /*M!100100 TRUNCATE trail */; CREATE TABLE versioned (id INT /*!99999 , never INT */ /*M!999999 , never INT */); INSERT INTO versioned VALUES (1)",
		} {
			m.inSession(statements)
		}
		for _, write := range []string{"INSERT INTO parent VALUES (50)", "DELETE FROM trail", "TRUNCATE trail", "CREATE TABLE more (id INT)", "DROP TRIGGER trails"} {
			m.expectRefusal(write, "3989")
		}
		m.varve("cutover", m.name).expect(1, "not read-only")
		m.cutOver(0)
		importer.expect(0)
		m.expectEqual()
		for _, pool := range []*sql.DB{m.source, m.target} {
			execute(t, pool, "INSERT INTO parent VALUES (NULL)") // which is 71, and fires the trigger
		}
		m.expectEqual()
		m.start("--follow").expect(1, "has been imported already")
	})
}

func TestMovingInFollowsMariaDBsConditions(t *testing.T) {
	t.Parallel()
	m := newMoving(t, startOldMariaDB(t), startLoneNode(t), "shop")
	m.inSession("CREATE TABLE T (id INT PRIMARY KEY, gone INT, KEY old (gone)); INSERT INTO T VALUES (1, 1)")
	m.copyThenStop()
	const migration = `ALTER TABLE old_shop.T ADD COLUMN IF NOT EXISTS price DECIMAL(5,2) DEFAULT 1.5, ADD IF NOT EXISTS ID INT, ADD IF NOT EXISTS doc JSON,
			ADD UNIQUE KEY IF NOT EXISTS price (price, id), MODIFY IF EXISTS never INT;
		DROP INDEX IF EXISTS old ON T; CREATE INDEX IF NOT EXISTS id ON T (id, price); ALTER TABLE T DROP COLUMN IF EXISTS gone, COMMENT 'if exists';
		CREATE OR REPLACE TABLE u (id INT PRIMARY KEY, doc JSON); INSERT INTO u VALUES (1, '[1,2]');
		CREATE OR REPLACE TABLE v AS SELECT id, price FROM T; UPDATE T SET price = price + 1;`
	m.inSession(migration + migration)
	m.start("--follow").untilItSays(readyForCutover).kill()
	m.inSession(migration)
	m.cutOver(0)
	m.expectEqual()
}

func TestMovingInStopsBeforeAGap(t *testing.T) {
	fromEachServer(t, func(t *testing.T, old oldServer, node string) {
		reset, partialJSON := "RESET BINARY LOGS AND GTIDS", "binlog_row_value_options = PARTIAL_JSON"
		if old.mariaDB {
			reset, partialJSON = "RESET MASTER", "binlog_row_image = NOBLOB"
		}
		for i, c := range []struct{ statements, says string }{
			{"SET binlog_format = STATEMENT; UPDATE t SET n = 3", "a statement in place of its rows"},
			{"SET binlog_format = STATEMENT; CREATE TABLE u AS SELECT * FROM t", "logged as a statement"},
			{"CREATE DATABASE near; CREATE VIEW near.v AS SELECT * FROM t; USE near; SET binlog_format = STATEMENT; UPDATE v SET n = 3", "a statement in place of its rows"},
			{"SET binlog_row_image = MINIMAL; UPDATE t SET n = 3", "partial row image"},
			{"SET " + partialJSON + "; UPDATE t SET doc = JSON_SET(doc, '$[0]', 3)", "partial row image"},
			{"XA START 'x'; UPDATE t SET n = 3; XA END 'x'; XA PREPARE 'x'; XA ROLLBACK 'x'", "XA"},
			{"CREATE DATABASE archive; USE archive; CREATE TABLE t (id INT); CREATE VIEW $DB.v AS SELECT id FROM t", "spans two databases"},
			{"CREATE TABLE u (p POINT NOT NULL, SPATIAL KEY (p))", "SPATIAL"},
			{"SET sql_log_bin = 0; INSERT INTO t (id) VALUES (2); SET sql_log_bin = 1; FLUSH BINARY LOGS; CREATE TABLE u (id INT); DELETE FROM t", "lacks a row"},
		} {
			m := newMoving(t, old, node, fmt.Sprint("shop", i))
			m.inSession("CREATE TABLE t (id INT PRIMARY KEY, n INT, doc JSON); INSERT INTO t VALUES (1, 1, JSON_ARRAY(1, REPEAT('x', 99)))")
			m.copyThenStop()
			m.inSession("UPDATE t SET n = 2; " + strings.ReplaceAll(c.statements, "$DB", m.oldName))
			m.start("--follow").expect(1, `after binlog\.\d+:\d+`, c.says)
			if n := rowsInOrder(t, m.target, "SELECT n FROM t"); n[0][0] != "2" {
				t.Errorf("%s: Varve has %v, and not all that came before", c.statements, n)
			}
		}

		m := newMoving(t, old, node, "purged")
		at := m.copyThenStop()
		eventually(t, "the file has been purged", func() bool { // which waits for the last reader's connection to end
			m.inSession("FLUSH BINARY LOGS; PURGE BINARY LOGS BEFORE NOW() + INTERVAL 1 DAY")
			return rowsInOrder(t, old.DB, "SHOW BINARY LOGS")[0][0] > at.File
		})
		m.start("--follow").expect(1, at.String(), "purged")
		m.cutOver(1, at.String(), "purged")

		m = newMoving(t, old, node, "emptied")
		m.inSession(reset)
		at = m.copyThenStop()
		eventually(t, "a new file would have another time", func() bool { return time.Now().Unix() > int64(at.Created)+1 })
		m.inSession("CREATE TABLE lost (id INT); " + reset)
		m.start("--follow").expect(1, at.String(), "has been reset")
	})
}

func (m *moving) copyThenStop() inbound.Position {
	m.start("--follow").until("it has copied", func() bool { return m.status().Position.File != "" }).kill()
	return m.status().Position
}

func TestMovingInFindsDifferences(t *testing.T) {
	t.Parallel()
	m := newMoving(t, startOldMySQL(t), startLoneNode(t), "shop")
	m.inSession("CREATE TABLE t (id INT PRIMARY KEY, v TEXT); CREATE TABLE keyless (n INT); INSERT INTO t VALUES (1, 'a'), (2, 'b'); INSERT INTO keyless VALUES (1)")
	m.inSession("CREATE TABLE spelled (d DOUBLE, doc JSON); INSERT INTO spelled VALUES (-0e0, '[1e15, -2.5e15, 9.5e15, 1e150]')") // which are equal all the same
	m.copyThenStop()
	unlogged := func(statements string) { m.inSession("SET sql_log_bin = 0;" + statements) }
	unlogged("UPDATE t SET v = 'B' WHERE id = 2; INSERT INTO keyless VALUES (1), (1)")
	importer := m.start("--follow").untilItSays("NOT READY: table keyless differs; table t differs")
	m.cutOverQuickly(1, "table keyless differs", "table t differs in 1 or more rows, such as WHERE \\(`id`\\) IN \\(\\(2\\)\\)")
	m.expectRefusal("DELETE FROM t", "3989")

	m.inSession("UPDATE t SET v = 'c'; TRUNCATE keyless")
	importer.untilItSays(readyForCutover).kill()
	m.inSession("INSERT INTO t VALUES (3, 'd')") // after the comparison, so only the log says that it must be compared
	unlogged("DELETE FROM t WHERE id = 3")
	m.cutOverQuickly(1, `IN \(\(3\)\)`)
	unlogged("INSERT INTO t VALUES (3, 'd'); ALTER TABLE keyless MODIFY n BIGINT")
	m.cutOverQuickly(1, "keyless.n")
	unlogged("ALTER TABLE keyless MODIFY n INT; CREATE UNIQUE INDEX u ON t (v(5), id)")
	m.cutOverQuickly(1, "only the source has a unique key on t .`v`.5.,`id`")
	unlogged("DROP INDEX u ON t")
	m.inSession("ALTER TABLE t ADD UNIQUE ((id + 1), id)")
	m.inSession("CREATE TABLE stamped (at TIMESTAMP NOT NULL)")
	unlogged("ALTER TABLE stamped MODIFY at TIMESTAMP NOT NULL DEFAULT NOW() ON UPDATE NOW()")
	m.cutOverQuickly(1, "stamped.at")
	m.inSession("DROP TABLE stamped")
	m.cutOverQuickly(0)
}

func TestMovingInComparesWhatCascades(t *testing.T) {
	fromEachServer(t, func(t *testing.T, old oldServer, node string) {
		m := newMoving(t, old, node, "shop")
		m.inSession(`CREATE TABLE parent (n INT, id INT UNSIGNED, name VARCHAR(5), kind SET('a') CHARSET binary, PRIMARY KEY (name, id));
			CREATE TABLE child (id INT PRIMARY KEY, p INT UNSIGNED, name VARCHAR(5), made TIMESTAMP NULL, hour INT AS (HOUR(made)) STORED,
				FOREIGN KEY (name, p) REFERENCES parent (name, id) ON DELETE SET NULL ON UPDATE CASCADE);
			INSERT INTO parent (id, name) VALUES (1, 'a'), (2, 'b'), (3, 'c'); INSERT INTO child (id, p, name, made) SELECT id, id, name, NOW() FROM parent`)
		m.start("--follow").untilItSays(readyForCutover).kill()
		m.inSession(`DELETE FROM parent WHERE id = 1; UPDATE parent SET id = 4000000000 WHERE id = 2;
			SET sql_log_bin = 0, foreign_key_checks = 0; INSERT INTO child (id, p, name) VALUES (8, 1, 'a'), (9, 4000000000, 'b')`)
		m.cutOverQuickly(1, "table child differs in 2 ")
		m.inSession("SET sql_log_bin = 0; DELETE FROM child WHERE id > 3")
		m.cutOverQuickly(0)
		m.expectEqual()
	})
}

// MySQL's cascade from a VARCHAR misses a CHAR. The second cutover has only the note to say that there was one.
func TestMovingInComparesWhatCascadesFurther(t *testing.T) {
	t.Parallel()
	m := newMoving(t, startOldMySQL(t), startLoneNode(t), "shop")
	m.inSession(`CREATE TABLE a (id INT PRIMARY KEY, up INT, FOREIGN KEY (up) REFERENCES a (id) ON DELETE CASCADE); INSERT INTO a VALUES (1, NULL), (2, 1);
		CREATE TABLE b (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES a (id) ON DELETE CASCADE); INSERT INTO b VALUES (2);
		CREATE TABLE c (k VARCHAR(9) PRIMARY KEY, b INT, FOREIGN KEY (b) REFERENCES b (id) ON DELETE CASCADE); INSERT INTO c VALUES ('x', 2);
		CREATE TABLE d (id INT PRIMARY KEY, k CHAR(9), FOREIGN KEY (k) REFERENCES c (k) ON DELETE CASCADE); INSERT INTO d VALUES (1, 'x'), (2, NULL)`)
	importer := m.start("--follow").untilItSays(readyForCutover)
	m.inSession("DELETE FROM a WHERE id = 1")
	m.cutOverQuickly(1, "table d differs in 1 ")
	importer.until("it has noted the cascade", func() bool { return strings.Contains(string(m.status().Note), `"Doubted":true`) }).kill()
	m.cutOverQuickly(1, "table d differs in 1 ")
	m.inSession("SET sql_log_bin = 0; DELETE FROM d WHERE id = 1")
	m.cutOverQuickly(0)
	m.expectEqual()
}

func TestMovingInWaitsForWritesThatAreStillToCome(t *testing.T) {
	fromEachServer(t, func(t *testing.T, old oldServer, node string) {
		m := newMoving(t, old, node, "shop")
		m.inSession("CREATE TABLE t (id INT PRIMARY KEY); XA START 'x'; INSERT INTO t VALUES (1); XA END 'x'; XA PREPARE 'x'")
		importer := m.start("--follow").untilItSays("prepared XA transaction")
		m.inSession("XA COMMIT 'x'")
		importer.untilItSays(readyForCutover)

		follow, nowhere := "CHANGE REPLICATION SOURCE TO SOURCE_HOST = '%s', SOURCE_PORT = %s", toolsAt(t, clustertest.FreeAddress(t))
		if old.mariaDB {
			follow = "CHANGE MASTER TO MASTER_HOST = '%s', MASTER_PORT = %s"
		}
		m.inSession(fmt.Sprintf(follow, nowhere.host, nowhere.port) + "; START REPLICA SQL_THREAD")
		m.cutOver(1, "STOP REPLICA")
		m.inSession("STOP REPLICA")
		m.cutOver(0)
		m.expectEqual()
	})
}

func TestMovingInListsEveryProblem(t *testing.T) {
	t.Parallel()
	m := newMoving(t, startOldMySQL(t, "--binlog-format=MIXED", "--binlog-row-image=MINIMAL"), startLoneNode(t), "shop")
	m.inSession(`CREATE TABLE fine (id INT); CREATE TABLE searched (t TEXT, FULLTEXT (t) WITH PARSER ngram); CREATE TABLE regional (t TEXT CHARSET gbk); CREATE TABLE plain (id INT) ENGINE MyISAM;
		CREATE FUNCTION unit() RETURNS INT DETERMINISTIC RETURN 1; CREATE VIEW ones AS SELECT unit();
		CREATE FUNCTION uuid_to_bin(s TEXT) RETURNS INT NO SQL RETURN 1; CREATE VIEW own AS SELECT old_shop.uuid_to_bin(''); CREATE EVENT daily ON SCHEDULE EVERY 1 DAY DO SET @a = 1;
		CREATE USER mover, guarded IDENTIFIED BY 'p'; GRANT SELECT, SHOW VIEW, EVENT, RELOAD ON *.* TO mover`)
	problems := []string{"table searched: .*ngram", "table regional: .*gbk", "table plain: it is MyISAM", "event daily", "function uuid_to_bin: .*built-in", "view own: .*built-in",
		"binlog_format: it is 'MIXED'", "binlog_row_image", "privilege TRIGGER", "privilege REPLICATION SLAVE", "privilege REPLICATION CLIENT"}
	for _, flag := range []string{"--dry-run", "--follow"} {
		if out := m.start(flag, "--from", "mysql://mover@"+m.old.address+"/old_shop").expect(1, problems...); regexp.MustCompile("table fine|function unit|view ones").MatchString(out) {
			t.Errorf("%s has refused something that is fine", flag)
		}
		if left := rowsInOrder(t, clustertest.Connect(t, m.node, ""), "SHOW DATABASES"); len(left) != 2 {
			t.Errorf("%s has left %v", flag, left)
		}
	}
	m.start("--from", "mysql://root:secret@"+m.old.address+"/old_shop").expect(2, "VARVE_SOURCE_PASSWORD")
	m.start("--from", "mysql://guarded@"+m.old.address+"/old_shop").expect(4, "the source: .*Access denied")

	m = newMoving(t, m.old, m.node, "dated")
	m.inSession("SET sql_mode = ''; CREATE TABLE t (born DATETIME); INSERT INTO t VALUES ('2027-00-00 10:00:00')")
	m.start().expect(1, "table t: .*2027-00-00")
	execute(t, clustertest.Connect(t, m.node, ""), "CREATE DATABASE dated; CREATE TABLE dated.precious (id INT)")
	m.start().expect(1, "is not empty")
	execute(t, m.target, "INSERT INTO precious VALUES (1)")
}

func TestMovingInSplitsWhatNoCommitHolds(t *testing.T) {
	t.Parallel()
	m := newMoving(t, startOldMariaDB(t), startLoneNode(t, "--memory", "512MiB"), "shop")
	importer := m.start("--follow").untilItSays(readyForCutover)
	m.inSession(largeTable)
	importer.until("it has taken some of the rows", func() bool { return m.target.QueryRow("SELECT 1 FROM large LIMIT 1").Scan(new(int)) == nil }).kill()
	m.cutOver(0)
	m.expectEqual()
}

func TestMovingInOutlastsKillsAndASecondImporter(t *testing.T) {
	c := startCluster(t)
	m := newMoving(t, startOldMySQL(t), c.members[names[0]].mysql, "shop")
	m.inSession(feedSchema() + ";" + largeTable + "; CREATE TABLE tally (n INT)")
	// A row that is repeated or skipped here stays so, where most of the others are soon overwritten.
	tallying, stopTallying := context.WithCancel(t.Context())
	tallied := make(chan struct{})
	go func() {
		defer close(tallied)
		for n := 0; tallying.Err() == nil; n++ {
			m.source.Exec(fmt.Sprintf("INSERT INTO tally VALUES (%d)", n))
			time.Sleep(2 * time.Millisecond)
		}
	}()
	killOwner := func(meanwhile func()) {
		owner := c.salesOwner()
		owner.Kill()
		c.must(os.RemoveAll(owner.CacheDir))
		c.start(owner.Name)
		meanwhile()
	}
	isCopying := func() bool {
		return m.status().Position.File != "" || m.target.QueryRow("SELECT 1 FROM information_schema.VARVE_JOBS WHERE KIND = 'import'").Scan(new(int)) == nil
	}
	m.start("--follow").until("it is copying", isCopying).kill()
	first := m.status().Importer
	importer := m.start("--follow").until("it is copying again", func() bool { return m.status().Importer != first && isCopying() })
	advance := func() {
		from := m.status().Position
		importer.until("it has advanced", func() bool { return from.Before(m.status().Position) })
	}
	killOwner(advance)

	for _, fault := range []func(){
		func() { killOwner(advance) },
		m.old.restart,
		func() {
			importer.kill()
			importer = m.start("--follow")
		},
		func() {
			earlier := importer
			importer = m.start("--follow")
			earlier.expect(1, "another varve import has taken over")
		},
	} {
		writeAtRandom(t, m.source, m.source)(100) // which takes the importer far longer than the source
		advance()
		fault()
		advance()
	}
	m.expectRefusal("DELETE FROM tally", "3989")
	stopTallying()
	<-tallied
	m.cutOver(0)
	importer.expect(0)
	m.expectEqual()
}
