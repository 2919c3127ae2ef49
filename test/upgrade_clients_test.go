package test

import (
	"context"
	"database/sql"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// tellers are clients that tolerate only the errors of a planned move. There is one through each
// node to each of three databases, and spread gives each node one of those. So a mixed cluster
// forwards sessions from each build to each build.
type tellers struct {
	*cluster
	all     []*teller
	inUse   map[string]*sync.RWMutex // by node: read-locked for each request, as a load balancer would count them
	stop    context.CancelFunc
	running sync.WaitGroup
}

// teller adds numbered entries to an account of its own, and keeps its balance equal to their count.
type teller struct {
	account        int
	node, database string
	pool           *sql.DB
	acknowledged   atomic.Int64
	refused        int
	longest        time.Duration
}

func tellerDatabase(owner string) string { return "bank_" + owner }

func startTellers(c *cluster) *tellers {
	ts := &tellers{cluster: c, inUse: map[string]*sync.RWMutex{}}
	root := clustertest.Connect(c.t, c.members[names[0]].mysql, "")
	for _, owner := range names {
		ts.inUse[owner] = new(sync.RWMutex)
		execute(c.t, root, fmt.Sprintf(`CREATE DATABASE %s; USE %[1]s;
			CREATE TABLE accounts (id INT PRIMARY KEY, balance INT NOT NULL CHECK (balance >= 0));
			CREATE TABLE entries (id BIGINT AUTO_INCREMENT PRIMARY KEY, account INT, number INT, note MEDIUMTEXT, UNIQUE KEY (account, number));
			INSERT INTO accounts VALUES (0, 0), (1, 0), (2, 0)`, tellerDatabase(owner)))
		for account, node := range names {
			ts.all = append(ts.all, &teller{
				account: account, node: node, database: tellerDatabase(owner),
				pool: clustertest.Connect(c.t, c.members[node].mysql, tellerDatabase(owner)),
			})
		}
	}
	ctx, stop := context.WithCancel(context.Background())
	ts.stop = stop
	c.t.Cleanup(func() {
		stop()
		ts.running.Wait()
	})
	for _, one := range ts.all {
		ts.running.Go(func() { ts.work(ctx, one) })
	}
	return ts
}

func (ts *tellers) work(ctx context.Context, one *teller) {
	for ctx.Err() == nil {
		ts.inUse[one.node].RLock()
		began := time.Now()
		err := one.addEntry()
		one.longest = max(one.longest, time.Since(began))
		ts.inUse[one.node].RUnlock()
		switch {
		case err == nil:
			one.acknowledged.Add(1)
		case hasCode(err, sqlerr.NotCommitted): // its transaction was open when the database moved
			one.refused++
		default:
			ts.t.Errorf("through %s to %s: %v", one.node, one.database, err)
			return
		}
	}
}

func (one *teller) addEntry() error {
	tx, err := one.pool.Begin()
	if err != nil {
		return err
	}
	defer tx.Rollback()
	var balance int64
	if err := tx.QueryRow("SELECT balance FROM accounts WHERE id = ? FOR UPDATE", one.account).Scan(&balance); err != nil {
		return err
	} else if balance != one.acknowledged.Load() {
		return fmt.Errorf("the balance is %d after %d acknowledged commits", balance, one.acknowledged.Load())
	}
	note := strings.Repeat("x", 1<<(balance%18)) // some are large enough to be blobs
	if _, err := tx.Exec("INSERT INTO entries (account, number, note) VALUES (?, ?, ?)", one.account, balance, note); err != nil {
		return err
	}
	if _, err := tx.Exec(fmt.Sprintf("UPDATE accounts SET balance = balance + 1 WHERE id = %d", one.account)); err != nil {
		return err
	}
	return tx.Commit()
}

// avoid waits for the requests through a node to end, and sends no more until back is called.
func (ts *tellers) avoid(node string) (back func()) {
	ts.inUse[node].Lock()
	back = sync.OnceFunc(ts.inUse[node].Unlock)
	ts.t.Cleanup(back)
	return back
}

func (ts *tellers) spread() {
	ts.t.Helper()
	for _, owner := range names {
		_, err := ts.varve(owner, "move", tellerDatabase(owner), "--to", owner)
		ts.must(err)
	}
}

// expectSharedLog puts all three databases on one node, which is enough for it to share a log.
func (ts *tellers) expectSharedLog() {
	ts.t.Helper()
	for _, owner := range names {
		_, err := ts.varve(owner, "move", tellerDatabase(owner), "--to", names[0])
		ts.must(err)
	}
	shares := func() bool {
		response, err := http.Get("http://" + ts.members[names[0]].HTTP + "/metrics")
		ts.must(err)
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		ts.must(err)
		return !strings.Contains(string(metrics), `varve_shared_logs_total{event="started"} 0`)
	}
	ts.await("a log is shared", shares)
	ts.awaitProgress()
}

func (ts *tellers) awaitProgress() {
	ts.t.Helper()
	for _, one := range ts.all {
		before := one.acknowledged.Load()
		ts.await("every teller has committed", func() bool { return one.acknowledged.Load() > before+1 || ts.t.Failed() })
	}
	if ts.t.Failed() {
		ts.t.FailNow()
	}
}

// stopAndAudit checks that the entries are exactly those that were acknowledged.
func (ts *tellers) stopAndAudit() {
	ts.stop()
	ts.running.Wait()
	var audits sync.WaitGroup
	for _, one := range ts.all {
		audits.Go(func() { ts.audit(one) })
	}
	audits.Wait()
}

func (ts *tellers) audit(one *teller) {
	n := one.acknowledged.Load()
	var got string
	err := one.pool.QueryRow(`SELECT CONCAT(COUNT(*), ' ', COALESCE(MAX(number) + 1, 0), ' ',
		COUNT(CASE WHEN note = REPEAT('x', 1 << (number % 18)) THEN 1 END)) FROM entries WHERE account = ?`, one.account).Scan(&got)
	if want := fmt.Sprint(n, n, n); err != nil || got != want {
		ts.t.Errorf("through %s to %s: count, next number and right notes are %s, not %s (%v)", one.node, one.database, got, want, err)
	}
	ts.t.Logf("through %s to %s: %d commits, %d refused, longest request %v", one.node, one.database, n, one.refused, one.longest)
}

// keptSchemas makes one more schema in each state of the cluster, with everything in it that is
// stored as text or computed. Whichever build made one, every build must go on serving it.
type keptSchemas struct {
	*cluster
	made int
}

// In these, @@ stands for the schema's number.
const (
	keptSchema = `CREATE TABLE kind@@ (id INT PRIMARY KEY, name VARCHAR(20) UNIQUE);
		CREATE TABLE item@@ (id INT AUTO_INCREMENT PRIMARY KEY, kind INT, name VARCHAR(40) DEFAULT (CONCAT('no', 'name')),
			price DECIMAL(8, 2) CHECK (price >= 0), doubled DECIMAL(9, 2) AS (price * 2) STORED, shout VARCHAR(40) AS (UPPER(name)) VIRTUAL,
			doc JSON, size ENUM('s', 'l') DEFAULT 's', seen TIMESTAMP(6) DEFAULT CURRENT_TIMESTAMP(6) ON UPDATE CURRENT_TIMESTAMP(6),
			KEY (shout), FOREIGN KEY (kind) REFERENCES kind@@ (id) ON DELETE CASCADE);
		CREATE TABLE odd@@ (id INT, a INT DEFAULT -1, e ENUM('2', '1') DEFAULT '1', s SET('p', 'q') DEFAULT 'q', b BIT(4) DEFAULT b'101', raw VARBINARY(2) DEFAULT 'ab',
			t VARCHAR(9) DEFAULT 'it''s\\', at TIMESTAMP DEFAULT '2020-01-02 03:04:05', nulls INT AS ((a IS NULL) + (t IS NOT NULL)) STORED,
			sign CHAR(1) AS (CASE WHEN a BETWEEN -5 AND -1 THEN '-' ELSE '+' END), CHECK (a <> 0 AND t NOT LIKE 'x!%' ESCAPE '!'));
		CREATE UNIQUE INDEX negated ON odd@@ ((-a));
		CREATE VIEW dear@@ AS SELECT name, doubled FROM item@@ WHERE price > 1;
		CREATE TRIGGER label@@ BEFORE INSERT ON item@@ FOR EACH ROW SET NEW.doc = JSON_OBJECT('kind', CAST(NEW.kind AS UNSIGNED));
		CREATE PROCEDURE stock@@(k INT) INSERT INTO item@@ (kind, price) VALUES (k, 2.5);
		INSERT INTO kind@@ VALUES (1, 'kept'); INSERT INTO item@@ (kind, name, price) VALUES (1, 'first', 1);
		CREATE TABLE many@@ (id INT AUTO_INCREMENT PRIMARY KEY, n INT, gone INT DEFAULT 1); INSERT INTO many@@ (n) VALUES (1), (1), (1), (1), (1), (1);
		INSERT INTO many@@ (n) SELECT 1 FROM many@@ a, many@@ b, many@@ c, many@@ d;
		ALTER TABLE many@@ MODIFY n DECIMAL(5), ADD INDEX (n); ALTER TABLE many@@ DROP COLUMN gone;
		ALTER TABLE item@@ ADD COLUMN weight INT DEFAULT 7, ADD INDEX (doubled)`
	keptWrites = `BEGIN; UPDATE many@@ SET n = n + 1 WHERE id = 1; INSERT INTO kind@@ VALUES (2, 'passing'); CALL stock@@(2); INSERT INTO odd@@ (id) VALUES (1);
		SELECT CONCAT_WS(' ', a, e, s, b + 0, raw, t, at, nulls, sign) INTO @odd FROM odd@@`
	keptQuery  = `SELECT CONCAT_WS(' ', (SELECT GROUP_CONCAT(name, doubled) FROM dear@@), name, doubled, doc, size, weight, @odd) FROM item@@ WHERE shout = 'FIRST'`
	keptAnswer = `noname5.00 first 2.00 {"kind": 1} s 7 -1 1 q 5 ab it's\ 2020-01-02 03:04:05 1 -`
	keptUndo   = `DELETE FROM kind@@ WHERE id = 2; DELETE FROM odd@@; COMMIT`
)

func numbered(text string, n int) string { return strings.ReplaceAll(text, "@@", fmt.Sprint(n)) }

func (k *keptSchemas) addAndCheck() {
	k.t.Helper()
	k.made++
	var work sync.WaitGroup
	for i, owner := range names {
		work.Go(func() {
			through := names[(i+k.made)%len(names)]
			if err := k.exercise(through, tellerDatabase(owner)); err != nil {
				k.t.Errorf("state %d, through %s to %s: %v", k.made, through, tellerDatabase(owner), err)
			}
		})
	}
	work.Wait()
	// Names, accounts and copies, through another node each time.
	root := clustertest.Connect(k.t, k.members[names[k.made%len(names)]].mysql, "")
	for _, statement := range []string{
		"CALL varve.branch('" + tellerDatabase(names[k.made%len(names)]) + "', 'copy@@')",
		"CREATE USER user@@ IDENTIFIED BY 'p'", "GRANT SELECT ON copy@@.* TO user@@",
		"CREATE DATABASE brief@@", "DROP DATABASE brief@@",
	} {
		execute(k.t, root, numbered(statement, k.made))
	}
	for n := max(1, k.made-3); n <= k.made; n++ {
		execute(k.t, root, numbered("SHOW GRANTS FOR user@@", n))
		if got := queryText(k.t, root, numbered("SELECT name FROM copy@@.item@@", n)); got != "first" {
			k.t.Errorf("copy %d has %q", n, got)
		}
		k.expectAccountWorks(n)
	}
	for _, node := range names {
		k.writeUnderGlobalLock(node)
		k.writeUnderLentLock(node)
		k.executeEverywhere(node)
	}
}

// writeUnderLentLock takes a named lock of the database that a node has been given, and commits to each database through that node.
func (k *keptSchemas) writeUnderLentLock(through string) {
	k.t.Helper()
	holder := clustertest.Connect(k.t, k.members[through].mysql, tellerDatabase(through))
	defer holder.Close()
	holder.SetMaxOpenConns(1)
	reader := clustertest.Connect(k.t, k.members[through].mysql, "")
	defer reader.Close()
	if got := queryText(k.t, holder, "SELECT GET_LOCK(CONCAT('lent', CONNECTION_ID()), 60)"); got != "1" {
		k.t.Fatalf("through %s, GET_LOCK gives %s", through, got)
	}
	for _, owner := range names {
		table := tellerDatabase(owner) + ".many1"
		before := queryText(k.t, reader, "SELECT n FROM "+table+" WHERE id = 3")
		execute(k.t, holder, "UPDATE "+table+" SET n = n + 1 WHERE id = 3")
		if got := queryText(k.t, reader, "SELECT n - "+before+" FROM "+table+" WHERE id = 3"); got != "1" {
			k.t.Errorf("through %s, a write to %s under a named lock added %s", through, table, got)
		}
	}
}

// executeEverywhere takes a session's prepared statements to each owner. They keep their database and their collation.
func (k *keptSchemas) executeEverywhere(through string) {
	k.t.Helper()
	root := clustertest.Connect(k.t, k.members[through].mysql, tellerDatabase(through))
	defer root.Close()
	root.SetMaxOpenConns(1)
	execute(k.t, root, "SET NAMES utf8mb4 COLLATE utf8mb4_bin; SET @id = 1")
	for _, owner := range names {
		execute(k.t, root, fmt.Sprintf(`PREPARE in_%s FROM "SELECT CONCAT(name, IF('a' = 'A', '?', '!')) FROM %s.kind1 WHERE id = ?"`, owner, tellerDatabase(owner)))
	}
	for _, owner := range names {
		if got := queryText(k.t, root, "EXECUTE in_"+owner+" USING @id"); got != "kept!" {
			k.t.Errorf("through %s, a prepared statement of %s gives %q", through, tellerDatabase(owner), got)
		}
	}
}

// writeUnderGlobalLock commits to each database, so that each build asks each to pin a lock.
func (k *keptSchemas) writeUnderGlobalLock(through string) {
	k.t.Helper()
	root := clustertest.Connect(k.t, k.members[through].mysql, "")
	defer root.Close()
	root.SetMaxOpenConns(1)
	if got := queryText(k.t, root, "SELECT GET_LOCK(CONCAT('kept', CONNECTION_ID()), 60)"); got != "1" {
		k.t.Fatalf("through %s, GET_LOCK gives %s", through, got)
	}
	for _, owner := range names {
		execute(k.t, root, "UPDATE "+tellerDatabase(owner)+".many1 SET n = n + 1 WHERE id = 2")
	}
	if got := queryText(k.t, root, "SELECT COALESCE(RELEASE_LOCK(CONCAT('kept', CONNECTION_ID())), 0)"); got != "1" {
		k.t.Errorf("through %s, RELEASE_LOCK gives %s", through, got)
	}
}

// expectAccountWorks logs in through every node, so each build forwards an account that either build created.
func (k *keptSchemas) expectAccountWorks(n int) {
	k.t.Helper()
	for _, node := range names {
		user, err := sql.Open("mysql", numbered("user@@:p", n)+"@tcp("+k.members[node].mysql+")/")
		k.must(err)
		if got := queryText(k.t, user, numbered("SELECT name FROM copy@@.item@@", n)); got != "first" {
			k.t.Errorf("through %s, user %d reads %q", node, n, got)
		}
		user.Close()
	}
}

// exercise makes the next schema in a database, and then writes and reads each so far.
func (k *keptSchemas) exercise(through, database string) error {
	ctx := k.t.Context()
	conn, err := clustertest.Connect(k.t, k.members[through].mysql, database).Conn(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	if _, err := conn.ExecContext(ctx, "SET varve_pipeline_hot_rows = ON, time_zone = '+01:00', @kept = 1.5; "+numbered(keptSchema, k.made)); err != nil {
		return err
	}
	for n := 1; n <= k.made; n++ {
		var got string
		_, err := conn.ExecContext(ctx, numbered(keptWrites, n))
		if err == nil {
			err = conn.QueryRowContext(ctx, numbered(keptQuery, n)).Scan(&got)
		}
		if err == nil {
			_, err = conn.ExecContext(ctx, numbered(keptUndo, n))
		}
		if err != nil || got != keptAnswer {
			return fmt.Errorf("schema %d answers %q, %v", n, got, err)
		}
	}
	return nil
}
