//go:build slow

package test

import (
	"database/sql"
	"testing"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

// No node starts again, and the client retries at once.
func TestSlowAStatementThatCrashesANodeIsRefusedByTheNext(t *testing.T) {
	c := newCluster(t)
	c.flags = []string{"--crash-on", "fatal"}
	c.start(names...)
	root := clustertest.Connect(t, c.members[names[0]].mysql, "")
	execute(t, root, "CREATE DATABASE d")
	execute(t, root, "CREATE TABLE d.t (id INT PRIMARY KEY)")
	c.owners() // so every node knows the others
	var clients []*sql.DB
	for _, name := range names {
		clients = append(clients, clustertest.Connect(t, c.members[name].mysql, ""))
		execute(t, clients[len(clients)-1], "SELECT 1")
	}
	if _, err := clients[0].Exec("SELECT 1 AS fatal"); err == nil || isSuspended(err) {
		t.Fatalf("the first node answered %v", err)
	}
	c.awaitOverflow(c.members[names[0]])
	for _, client := range clients[1:] {
		if _, err := client.Exec("SELECT 1 AS fatal"); !isSuspended(err) {
			t.Errorf("another node answered %v", err)
		}
	}
}
