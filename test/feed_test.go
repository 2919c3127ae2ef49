package test

import (
	"crypto/sha256"
	"database/sql"
	"fmt"
	"net"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

// replica is a MySQL server.
type replica struct {
	tools
	*sql.DB
	flags   []string
	process *exec.Cmd
}

func startReplica(t *testing.T, flags ...string) *replica {
	address, dir := clustertest.FreeAddress(t), t.TempDir()
	r := &replica{tools: toolsAt(t, address), DB: clustertest.Connect(t, address, "")}
	r.flags = append([]string{"--no-defaults", "--user=root", "--datadir=" + dir + "/data", "--socket=s", "--mysqlx=OFF", "--performance-schema=ON",
		"--bind-address=" + r.host, "--port=" + r.port, "--gtid-mode=ON", "--enforce-gtid-consistency", "--default-time-zone=+00:00", "--relay-log=relay",
		"--innodb-flush-log-at-trx-commit=0", "--sync-binlog=0", "--innodb-flush-method=nosync", "--innodb-use-native-aio=OFF"}, flags...)
	if out, err := exec.Command(oracleProgram("mysqld"), append(r.flags, "--initialize-insecure")...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	r.start()
	return r
}

func (r *replica) start() {
	process := exec.CommandContext(r.t.Context(), oracleProgram("mysqld"), r.flags...)
	must(r.t, process.Start())
	r.process = process
	r.t.Cleanup(func() { process.Wait() })
	r.await("start", func() bool { return r.Ping() == nil })
}

func (r *replica) restart() {
	execute(r.t, r.DB, "STOP REPLICA") // a shutdown alone may wait a minute for the rest of a transaction
	must(r.t, r.process.Process.Signal(syscall.SIGTERM))
	must(r.t, r.process.Wait())
	r.start()
}

func (r *replica) await(what string, done func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(5 * time.Minute); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatalf("the replica did not %s:\n%s", what, r.oracleAsRoot(`SHOW REPLICA STATUS`, "mysql", "--vertical"))
		}
	}
}

func toolsAt(t *testing.T, address string) tools {
	host, port, _ := net.SplitHostPort(address)
	return tools{t, host, port}
}

// asFollower runs a program as the account that grantFeed makes.
func (c tools) asFollower(name string, args ...string) string {
	c.t.Helper()
	program, all := c.oracle("follower", "p", name, args...)
	return c.run("", program, all...)
}

func grantFeed(t *testing.T, source *sql.DB, database string) {
	execute(t, source, "CREATE USER follower IDENTIFIED BY 'p'; GRANT SELECT, SHOW VIEW, TRIGGER, REPLICATION SLAVE ON "+database+".* TO follower")
}

// follow does as docs/feed.md says: it loads a dump, and goes on from that dump's position.
func (r *replica) follow(source tools, database string, byGTID bool) {
	change := fmt.Sprintf("CHANGE REPLICATION SOURCE TO SOURCE_HOST = '%s', SOURCE_PORT = %s, SOURCE_USER = 'follower', SOURCE_PASSWORD = 'p', "+
		"GET_SOURCE_PUBLIC_KEY = 1, SOURCE_CONNECT_RETRY = 1, SOURCE_RETRY_COUNT = 0, SOURCE_HEARTBEAT_PERIOD = 0.5", source.host, source.port)
	flags := []string{"--single-transaction", "--no-tablespaces", "--hex-blob", "--set-gtid-purged=OFF", "--source-data", "--databases", database}
	if byGTID {
		change, flags[3], flags[4] = change+", SOURCE_AUTO_POSITION = 1", "--set-gtid-purged=ON", "--source-data=2"
	}
	execute(r.t, r.DB, change+"; CREATE USER root@'%'; GRANT ALL ON *.* TO root@'%'") // the definer of views
	program, args := source.oracle("follower", "p", "mysqldump", flags...)
	dump, err := exec.CommandContext(r.t.Context(), program, args...).Output() // it warns that the GTIDs are of the whole server
	if failure, ok := err.(*exec.ExitError); ok {
		r.t.Fatalf("mysqldump: %s", failure.Stderr)
	}
	r.oracleAsRoot(string(dump), "mysql")
	execute(r.t, r.DB, "START REPLICA")
}

var replicaStopped = regexp.MustCompile(`Replica_(IO|SQL)_Running: No`)

// expectEqual waits until the replica has every commit, and compares every table and view.
func (r *replica) expectEqual(source *sql.DB, at tools, database string) {
	r.t.Helper()
	gtids := strings.TrimSpace(at.asFollower("mysql", "-Ne", "SELECT @@gtid_executed"))
	last := regexp.MustCompile(`:1-`).ReplaceAllString(gtids, ":")
	r.await("catch up", func() bool {
		status := r.oracleAsRoot("SHOW REPLICA STATUS; SELECT LAST_ERROR_MESSAGE FROM performance_schema.replication_applier_status_by_worker", "mysql", "--vertical")
		if replicaStopped.MatchString(status) {
			r.t.Fatal(regexp.MustCompile(`(?i).*error.*: ..+\n`).FindAllString(status, -1))
		}
		return rowsInOrder(r.t, r.DB, "SELECT GTID_SUBSET('"+last+"', @@gtid_executed)")[0][0] == "1"
	})
	queries := []string{"SHOW FULL TABLES FROM " + database}
	for _, table := range rowsInOrder(r.t, source, queries[0]) {
		queries = append(queries, "SELECT * FROM "+database+"."+table[0])
	}
	for _, query := range queries {
		if diff := cmp.Diff(rowsInOrder(r.t, source, query), rowsInOrder(r.t, r.DB, query)); diff != "" {
			r.t.Errorf("%s (-Varve +replica):\n%.5000s", query, diff)
		}
	}
}

// rowsInOrder has a digest in place of each long value.
func rowsInOrder(t *testing.T, db *sql.DB, query string) (all [][]string) {
	t.Helper()
	rows, err := db.Query(query)
	must(t, err)
	defer rows.Close()
	columns, _ := rows.Columns()
	for rows.Next() {
		values, texts := make([]any, len(columns)), make([]string, len(columns))
		for i := range values {
			values[i] = new(sql.NullString)
		}
		must(t, rows.Scan(values...))
		for i := range values {
			switch v := values[i].(*sql.NullString); {
			case !v.Valid:
				texts[i] = "NULL"
			case len(v.String) > 300:
				texts[i] = fmt.Sprintf("%x", sha256.Sum256([]byte(v.String)))
			default:
				texts[i] = v.String
			}
		}
		all = append(all, texts)
	}
	must(t, rows.Err())
	slices.SortFunc(all, slices.Compare)
	return all
}

func TestFeedKeepsReplicasEqualThroughFaults(t *testing.T) {
	need(t, oracleProgram("mysqld"), oracleProgram("mysqldump"))
	c := startCluster(t)
	replicas := []*replica{startReplica(t, "--skip-log-bin"), startReplica(t, "--skip-log-bin")}
	var database string
	var pools []*sql.DB
	c.underLoad(func(c *cluster) {
		database = rowsInOrder(t, clustertest.Connect(t, c.members[names[0]].mysql, ""), "SHOW DATABASES WHERE `Database` NOT IN ('mysql', 'information_schema')")[0][0]
		for _, name := range names {
			pools = append(pools, clustertest.Connect(t, c.members[name].mysql, database))
		}
		// A dump, of MySQL too, makes a string of a date in a document. A replica could then not find that row by its values.
		execute(t, pools[0], fmt.Sprintf("%s; ALTER TABLE keyless ADD CONSTRAINT dumpable CHECK (c%d NOT LIKE '%%2027%%')", feedSchema(), len(feedColumns)-1))
		stop := writeAtRandom(t, slices.Concat(pools, pools)...)
		grantFeed(t, pools[0], database)
		_, err := c.varve(names[0], "feed", database, "on")
		c.must(err)
		owner := c.salesOwner() // one replica loses its own node, and one the node behind its own
		replicas[0].follow(toolsAt(t, owner.mysql), database, false)
		replicas[1].follow(toolsAt(t, c.other(owner).mysql), database, true)
		execute(t, pools[0], "ALTER TABLE keyless DROP CHECK dumpable")
		c.sales()
		faults["kill"](c)
		faults["pause"](c)
		for _, r := range replicas {
			r.restart()
		}
		_, err = c.varve(names[0], "move", database, "--to", c.other(c.salesOwner()).Name)
		c.must(err)
		c.sales()
		stop(200)
	})
	for i, r := range replicas {
		r.expectEqual(pools[i], toolsAt(t, c.members[names[i]].mysql), database)
	}
}

// startFeed runs a node whose empty database, shop, has its feed on.
func startFeed(t *testing.T, needed ...string) (tools, *sql.DB) {
	c := startTools(t, needed...)
	address := net.JoinHostPort(c.host, c.port)
	execute(t, clustertest.Connect(t, address, ""), "CREATE DATABASE shop; CALL varve.set_feed('shop', 'on')")
	source := clustertest.Connect(t, address, "shop")
	grantFeed(t, source, "shop")
	return c, source
}

// A replica finds a row by its key alone. But its own log has each row as it found it, so that judges the rest of the old rows.
func TestFeedHasTheRowsThatMySQLWouldLog(t *testing.T) {
	c, source := startFeed(t, oracleProgram("mysqld"), oracleProgram("mysqlbinlog"))
	r := startReplica(t, "--log-bin=log", "--binlog-row-metadata=FULL")
	r.follow(c, "shop", true)
	execute(t, source, feedSchema()+"; ALTER TABLE keyless ADD INDEX (id)")
	writeAtRandom(t, source, source, source, source)(1000)
	r.expectEqual(source, c, "shop")

	first, _, _ := strings.Cut(c.asFollower("mysql", "-Ne", "SHOW BINARY LOGS"), "\t")
	ours, theirs := c.loggedRows("follower", "p", first), r.loggedRows("root", "", "log.000002")
	if len(ours) < 1000 || len(ours) != len(theirs) {
		t.Errorf("the feed has %d rows, and the replica's log %d", len(ours), len(theirs))
	}
	for i := range min(len(ours), len(theirs)) {
		if ours[i] != theirs[i] {
			t.Fatalf("a row differs (-Varve +replica):\n%.5000s", diffLines(ours[i], theirs[i]))
		}
	}
}

// loggedRows returns each change that mysqlbinlog prints, after its GTID and its table's columns. A replica may reorder those of a table without a key.
func (c tools) loggedRows(user, password, file string) (rows []string) {
	program, login := c.oracle(user, password, "mysqlbinlog")
	printed := c.run("", program, append(login[:slices.Index(login, "--default-character-set")],
		"--read-from-remote-server", "--verify-binlog-checksum", "--base64-output=decode-rows", "-vv", "--print-table-metadata", file)...)
	var gtid, columns string
	for line := range strings.Lines(printed) {
		switch {
		case strings.HasPrefix(line, "SET @@SESSION.GTID_NEXT"):
			gtid = line
		case strings.HasPrefix(line, "# Columns("):
			columns = line
		case strings.HasPrefix(line, "#         `"), strings.HasPrefix(line, "# Primary Key"):
			columns += line
		case strings.HasPrefix(line, "### INSERT"), strings.HasPrefix(line, "### UPDATE"), strings.HasPrefix(line, "### DELETE"):
			rows = append(rows, gtid+columns+line)
		case strings.HasPrefix(line, "### "):
			rows[len(rows)-1] += line
		}
	}
	slices.Sort(rows)
	return slices.DeleteFunc(rows, func(row string) bool { return strings.Contains(row, "`shapes`") }) // it gives up at a spatial value, in MySQL's log too
}

func TestFeedIsReadByCanal(t *testing.T) {
	const dir = "testdata/apps/with_canal"
	skipIfMissing(t, exec.Command("go", "-C", dir, "mod", "download").Run())
	c, source := startFeed(t)
	execute(t, source, `CREATE TABLE t (name VARCHAR(9) PRIMARY KEY, n INT UNSIGNED, price DECIMAL(5,2), doc JSON, day DATE);
		INSERT INTO t VALUES ('Zoë', 4294967295, -1.5, '{"a": [1]}', '2027-01-04');
		UPDATE t SET n = n - 1, doc = NULL; DELETE FROM t WHERE name = 'zoe'; CREATE TABLE finished (id INT)`)
	const want = `changed shop.t
insert shop.t [[Zoë 4294967295 -1.50 {"a":[1]} 2027-01-04]]
update shop.t [[Zoë 4294967295 -1.50 {"a":[1]} 2027-01-04] [Zoë 4294967294 -1.50 <nil> 2027-01-04]]
delete shop.t [[Zoë 4294967294 -1.50 <nil> 2027-01-04]]
changed shop.finished
`
	if diff := diffLines(want, c.run("", "go", "-C", dir, "run", ".", net.JoinHostPort(c.host, c.port), "follower", "p", "")); diff != "" {
		t.Error(diff)
	}
}

// That is what varve upgrade runs.
func TestFeedCarriesAValidationAsMySQLWouldAcceptIt(t *testing.T) {
	at, source := startFeed(t)
	r := startReplica(t)
	r.follow(at, "shop", true)
	execute(t, source, "CREATE TABLE t (n INT PRIMARY KEY, g INT AS (n + 1) STORED); ALTER TABLE t WITH VALIDATION; INSERT INTO t (n) VALUES (1)")
	r.expectEqual(source, at, "shop")
}
