package test

import (
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

func queryText(t *testing.T, db *sql.DB, query string, args ...any) (text string) {
	t.Helper()
	if err := db.QueryRow(query, args...).Scan(&text); err != nil {
		t.Fatalf("%s: %v", query, err)
	}
	return text
}

func hasCode(err error, code sqlerr.Code) bool {
	answer, ok := errors.AsType[*mysql.MySQLError](err)
	return ok && int(answer.Number) == code.Number
}

func TestANodesFlagCannotShortenRetention(t *testing.T) {
	t.Parallel()
	r := clustertest.Start(t)
	node := clustertest.StartNode(t, r, "node", "--retention", "72h")
	execute(t, clustertest.Connect(t, node.MySQL, ""), "CREATE DATABASE shop")
	node.Stop()

	node = clustertest.StartNode(t, r, "node", "--retention", "10s")
	expect := func(want string, args ...string) {
		t.Helper()
		out, err := r.Command("admin", append(args, "--server", node.MySQL)...).CombinedOutput()
		if err != nil || !strings.Contains(string(out), want) {
			t.Errorf("varve %v: %v, and no %q in:\n%s", args, err, want, out)
		}
	}
	expect("72h0m0s", "history", "shop")
	expect("30d", "retain", "--default", "30d")
	expect("720h0m0s", "history", "shop")
	expect("default retention 30d", "status")
	expect("No table or stored expression is affected", "upgrade", "--dry-run")
}

// Writers on every node run into each mode as it is switched on. The rows that are there when
// the statement returns must be all that there will ever be, and just those that were acknowledged.
func TestNothingCommitsOnceReadOnlyHasReturned(t *testing.T) {
	c := startCluster(t)
	var pools []*sql.DB
	for _, name := range names {
		pools = append(pools, clustertest.Connect(t, c.members[name].mysql, ""))
	}
	execute(t, pools[0], "CREATE DATABASE shop; CREATE TABLE shop.sales (id INT AUTO_INCREMENT PRIMARY KEY)")
	const count = "SELECT COUNT(*) FROM shop.sales"
	acknowledged := 0
	freeze := func(statement string, refusal sqlerr.Code) {
		refused := writeUntilRefused(t, pools, refusal)
		execute(t, pools[1], statement)
		atOnce := queryText(t, pools[2], count)
		acknowledged += refused()
		if later := queryText(t, pools[0], count); atOnce != later || later != fmt.Sprint(acknowledged) {
			t.Errorf("%s: %s rows when it returned, %s later, and %d acknowledged", statement, atOnce, later, acknowledged)
		}
	}
	freeze("ALTER DATABASE shop READ ONLY = 1", sqlerr.ReadOnlyDatabase)
	if _, err := c.varve(names[0], "rename", "shop", "other"); err == nil {
		t.Error("a read-only database was renamed")
	}
	execute(t, pools[0], "CALL varve.branch('shop', 'copy')")
	execute(t, pools[0], "INSERT INTO copy.sales VALUES (); ALTER DATABASE shop READ ONLY = 0")
	freeze("SET GLOBAL super_read_only = ON", sqlerr.ReadOnlyServer)

	c.members[names[0]].Stop()
	c.start(names[0])
	for _, name := range names {
		pool := clustertest.Connect(t, c.members[name].mysql, "")
		var variable, shown string
		c.must(pool.QueryRow("SHOW VARIABLES LIKE 'read_only'").Scan(&variable, &shown))
		values := queryText(t, pool, "SELECT CONCAT(@@read_only, @@global.super_read_only)")
		if _, err := pool.Exec("INSERT INTO shop.sales VALUES ()"); !hasCode(err, sqlerr.ReadOnlyServer) || values != "11" || shown != "ON" {
			t.Errorf("%s shows %s and %s, and a write got %v", name, values, shown, err)
		}
	}
}

// writeUntilRefused returns once every writer has committed. Its result waits
// for each to be refused, and returns how many rows were acknowledged.
func writeUntilRefused(t *testing.T, pools []*sql.DB, refusal sqlerr.Code) (refused func() int) {
	const writersPerNode = 8
	var writers, begun sync.WaitGroup
	counts := make([]int, writersPerNode*len(pools))
	for i := range counts {
		begun.Add(1)
		writers.Go(func() {
			hasBegun := sync.OnceFunc(begun.Done)
			defer hasBegun()
			for {
				_, err := pools[i%len(pools)].Exec("INSERT INTO shop.sales VALUES ()")
				if err != nil {
					if !hasCode(err, refusal) {
						t.Error(err)
					}
					return
				}
				counts[i]++
				hasBegun()
			}
		})
	}
	begun.Wait()
	return func() (total int) {
		writers.Wait()
		for _, n := range counts {
			total += n
		}
		return total
	}
}
