package test

import (
	"database/sql"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

func (c *cluster) connectAs(user string, m *member) *sql.DB {
	db, err := sql.Open("mysql", user+"@tcp("+m.mysql+")/")
	c.must(err)
	c.t.Cleanup(func() { db.Close() })
	return db
}

func isSuspended(err error) bool {
	refusal, ok := errors.AsType[*mysql.MySQLError](err)
	return ok && refusal.Number == 50020
}

// awaitOverflow waits for a node to die of --crash-on, and cuts that crash off its log. Anything earlier still fails the test.
func (c *cluster) awaitOverflow(m *member) {
	<-m.Exited()
	log, _ := os.ReadFile(m.Log)
	before, crash, _ := strings.Cut(string(log), "runtime: goroutine stack exceeds")
	if !strings.Contains(crash, "fatal error: stack overflow") || strings.Contains(string(log), "'secret'") {
		c.t.Fatal(m.Failure())
	}
	c.must(os.Truncate(m.Log, int64(len(before))))
}

// The statement overflows its node's stack at once. Its client is connected to that very node, and tries the next one by itself. Once
// the statement is refused, the client varies it, until its whole account is suspended. Sales go on
// throughout under another account, and the audit at the end fails if they were held off too.
func TestAnAccountThatKeepsEndingNodesIsHeldOff(t *testing.T) {
	c := newCluster(t)
	c.flags = []string{"--crash-on", "fatal"}
	c.start(names...)
	c.underLoad(func(c *cluster) {
		first, second, third := c.members[names[0]], c.members[names[1]], c.members[names[2]]
		execute(t, clustertest.Connect(t, third.mysql, ""), "CREATE USER mallory, alice")
		endNode := func(m *member, statement string) {
			c.owners()
			execute(t, c.connectAs("mallory", m), "SELECT 1")
			if _, err := c.connectAs("mallory", m).Exec(statement); err == nil || isSuspended(err) {
				t.Fatalf("%s gave %v", statement, err)
			}
			c.awaitOverflow(m)
			c.sales()
			c.start(m.Name)
		}
		endNode(first, "SELECT 'secret' AS fatal /* it's one try */")
		for _, m := range c.members {
			c.await(m.Name+" knows of the statement", func() bool {
				listed, _ := c.varve(m.Name, "suspensions")
				return strings.Contains(string(listed), "mallory")
			})
			if _, err := c.connectAs("mallory", m).Exec("SELECT 'another' AS fatal"); !isSuspended(err) {
				t.Fatalf("%s answered %v", m.Name, err)
			}
			execute(t, c.connectAs("mallory", m), "SELECT 1")
			execute(t, c.connectAs("alice", m), "SELECT 'another' AS harmless")
		}

		endNode(third, "SELECT 'secret' AS fatal_a")
		endNode(first, "SELECT 'secret' AS fatal_b")
		endNode(second, "SELECT 'secret' AS fatal_c")
		for _, m := range c.members { // two of which have heard of it only from the others
			c.await(m.Name+" holds the account off", func() bool {
				_, err := c.connectAs("mallory", m).Exec("SELECT 1")
				return isSuspended(err)
			})
			execute(t, c.connectAs("alice", m), "SELECT 1")
		}
		status, err := c.varve(first.Name, "status")
		c.must(err)
		listed, err := c.varve(first.Name, "suspensions")
		c.must(err)
		response, err := http.Get("http://" + third.HTTP + "/metrics")
		c.must(err)
		defer response.Body.Close()
		metrics, _ := io.ReadAll(response.Body)
		log, _ := os.ReadFile(third.Log)
		for want, text := range map[string][]byte{
			"account mallory@% is suspended": status, "select ? as fatal_c": listed, "varve_suspended_accounts 1": metrics, "suspended an account": log,
		} {
			if !strings.Contains(string(text), want) || strings.Contains(string(text), "'secret'") {
				t.Errorf("want %q, and no literal, in:\n%s", want, text)
			}
		}

		_, err = c.varve(second.Name, "suspensions", "--release", "mallory")
		c.must(err)
		for _, m := range c.members {
			c.await(m.Name+" has released the account", func() bool {
				_, err := c.connectAs("mallory", m).Exec("SELECT 1")
				return err == nil
			})
		}
	})
}

// Machines fail by themselves, and a report may be under way when two do.
func TestAnAccountThatRunsALongQueryIsNotBlamedForFailures(t *testing.T) {
	killTwoOwnersDuring(t, "SELECT SLEEP(600) FROM t WHERE id = 1")
}

// An index takes long enough to build to be under way when two machines fail.
func TestAnAccountThatBuildsAnIndexIsNotBlamedForFailures(t *testing.T) {
	killTwoOwnersDuring(t, "CREATE INDEX k ON t (k)")
}

// So does the opening of a past moment. One that is a little ahead is waited for in the same place.
func TestAnAccountThatReadsThePastIsNotBlamedForFailures(t *testing.T) {
	killTwoOwnersDuring(t, "SELECT k FROM t AS OF CAST(NOW() + INTERVAL 2 SECOND AS DATETIME) WHERE id = 1")
}

func killTwoOwnersDuring(t *testing.T, statement string) {
	if *faultsFor == 0 {
		t.Skip("make faults runs this")
	}
	c := startCluster(t)
	first, second, third := c.members[names[0]], c.members[names[1]], c.members[names[2]]
	execute(t, clustertest.Connect(t, third.mysql, ""), "CREATE DATABASE d")
	root := clustertest.Connect(t, third.mysql, "d")
	execute(t, root, "CREATE TABLE t (id INT PRIMARY KEY, k INT)")
	execute(t, root, `INSERT INTO t WITH RECURSIVE r (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM r WHERE n < 399)
		SELECT a.n * 400 + b.n, b.n FROM r a, r b`)
	for _, owner := range []*member{first, second} {
		c.await("the database has moved", func() bool {
			_, err := c.varve(third.Name, "move", "d", "--to", owner.Name)
			return err == nil
		})
		root.Exec("DROP INDEX k ON t") // in case the last build outran its kill
		execute(t, root, "SELECT SUM(k) FROM t")
		go root.Exec(statement)
		time.Sleep(500 * time.Millisecond)
		owner.Kill()
	}
	c.await("the last node serves", func() bool {
		_, err := root.Exec("SELECT SUM(k) FROM t")
		if isSuspended(err) {
			t.Fatal(err)
		}
		return err == nil
	})
	listed, err := c.varve(third.Name, "suspensions")
	c.must(err)
	if strings.TrimSpace(string(listed)) != "[]" {
		t.Errorf("suspended: %s", listed)
	}
}
