package test

import (
	"database/sql"
	"fmt"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

func TestTemporaryTablesOutliveMovesAndTheirDatabasesOwner(t *testing.T) {
	c := startCluster(t)
	admin := clustertest.Connect(t, c.members["node1"].mysql, "")
	execute(t, admin, "CREATE DATABASE shop")
	conn, err := admin.Conn(t.Context())
	c.must(err)
	defer conn.Close()
	execute(t, conn, "USE shop; CREATE TEMPORARY TABLE x (id INT AUTO_INCREMENT PRIMARY KEY, n INT, KEY (n))")

	rounds := 0
	addRow := func() {
		execute(t, conn, "INSERT INTO x (n) VALUES (0), (-1); BEGIN; DELETE FROM x WHERE n < 0; UPDATE x SET n = n + 1; COMMIT")
		rounds++
		var got sql.NullString
		c.must(conn.QueryRowContext(t.Context(), "SELECT CONCAT_WS(' ', COUNT(*), SUM(n), MAX(id)) FROM x WHERE n > -9").Scan(&got))
		if want := fmt.Sprint(rounds, rounds*(rounds+1)/2, 2*rounds-1); got.String != want {
			t.Fatalf("round %d: got %s, want %s", rounds, got.String, want)
		}
	}
	for _, owner := range []string{"node2", "node1", "node3", "node2"} {
		execute(t, admin, "CALL varve.move('shop', '"+owner+"')")
		addRow()
	}

	execute(t, conn, "BEGIN; DELETE FROM x")
	c.members["node2"].Kill()
	// A COMMIT that was sent before the loss was noticed would have an unknown outcome, and leave the table in doubt.
	c.await("another node serves the database", func() bool {
		_, err := admin.ExecContext(t.Context(), "SHOW TABLES FROM shop")
		return err == nil
	})
	if _, err := conn.ExecContext(t.Context(), "COMMIT"); err == nil {
		t.Fatal("a transaction on a dead node committed")
	}
	addRow()

	execute(t, admin, "CALL varve.move('shop', 'node3')")
	execute(t, conn, "BEGIN; DELETE FROM x")
	c.members["node3"].Kill()
	if _, err = conn.ExecContext(t.Context(), "COMMIT"); err == nil {
		t.Fatal("a transaction committed just after its node had died")
	}
	inDoubt := strings.Contains(err.Error(), "50002")
	c.await("the table is served, or is refused if it is in doubt", func() bool {
		_, err := conn.ExecContext(t.Context(), "SELECT 1 FROM x")
		return !inDoubt && err == nil || inDoubt && strings.Contains(fmt.Sprint(err), "1137")
	})
	if !inDoubt {
		addRow()
	}
}

func TestFeedLeavesOutTemporaryTables(t *testing.T) {
	c, source := startFeed(t, oracleProgram("mysqld"), oracleProgram("mysqldump"))
	r := startReplica(t)
	r.follow(c, "shop", true)
	execute(t, source, `CREATE TABLE hidden (id INT PRIMARY KEY); CREATE TABLE dropped (id INT); INSERT INTO hidden VALUES (1);
		CREATE TEMPORARY TABLE hidden AS SELECT 2 AS id; TRUNCATE hidden; ALTER TABLE hidden ADD n INT; INSERT INTO hidden VALUES (3, 4);
		CREATE TABLE shaped LIKE hidden; CREATE TABLE copied AS SELECT * FROM hidden;
		BEGIN; INSERT INTO shaped SELECT * FROM hidden; CREATE TEMPORARY TABLE late LIKE hidden; DROP TEMPORARY TABLE late; COMMIT;
		DROP TABLE hidden, dropped; INSERT INTO hidden VALUES (5)`)
	r.expectEqual(source, c, "shop")
}
