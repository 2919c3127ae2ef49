package test

import (
	"database/sql"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
	"github.com/varvedb/varve/internal/lab/simstore/service"
)

// historian is one client of a cluster. It keeps to node3, which owns nothing that it reads.
type historian struct {
	*cluster
	conn *sql.Conn
}

// commit returns the time of the last of some statements.
func (h historian) commit(statements string) (at string) {
	h.t.Helper()
	execute(h.t, h.conn, statements)
	h.must(h.conn.QueryRowContext(h.t.Context(), "SELECT LAST_COMMIT_TIME()").Scan(&at))
	return at
}

func (h historian) run(args ...string) {
	h.t.Helper()
	_, err := h.varve("node3", args...)
	h.must(err)
}

// expect checks the titles in a table, or the error of reading it, and that each image is its title's.
func (h historian) expect(table, want string) {
	h.t.Helper()
	var got string
	err := h.conn.QueryRowContext(h.t.Context(),
		"SELECT GROUP_CONCAT(IF(image = REPEAT(title, 20000), title, 'wrong') ORDER BY title) FROM "+table).Scan(&got)
	if got != want && (err == nil || !strings.HasPrefix(err.Error(), want)) {
		h.t.Errorf("%s has %q, not %q: %v", table, got, want, err)
	}
}

func addPhoto(database, title string) string {
	return fmt.Sprintf("INSERT INTO %s.photo VALUES ('%s', REPEAT('%[2]s', 20000))", database, title)
}

// killDuringRestore kills a node, with its disk, once it has pinned the source and begun to replay.
func (h historian) killDuringRestore(node, source, at, as string) {
	store := service.Control{Endpoint: h.rig.Endpoint}
	usual, err := store.Faults(h.t.Context())
	h.must(err)
	h.must(store.Patch(h.t.Context(), map[string]any{"latency": "600ms"})) // which leaves seconds for the kill
	owner := h.members[node]
	admin, ended := clustertest.Connect(h.t, owner.mysql, ""), make(chan error, 1)
	go func() {
		_, err := admin.Exec("CALL varve.restore(?, ?, ?)", source, at, as)
		ended <- err
	}()
	h.await("the restore is replaying", func() bool {
		var done, total string
		return len(ended) > 0 || admin.QueryRow("CALL varve.restore_progress(?, ?, ?)", source, at, as).Scan(&done, &total) == nil
	})
	if len(ended) > 0 {
		h.t.Fatalf("the restore ended before the kill: %v", <-ended)
	}
	owner.Kill()
	if <-ended == nil {
		h.t.Fatal("the restore ended before the kill")
	}
	h.must(store.SetFaults(h.t.Context(), usual))
	h.must(os.RemoveAll(owner.CacheDir))
	h.start(node)
}

func TestClusterRestoresBranchesAndReadsThePast(t *testing.T) {
	c := startCluster(t)
	conn, err := clustertest.Connect(t, c.members["node3"].mysql, "").Conn(t.Context())
	c.must(err)
	defer conn.Close()
	h := historian{c, conn}

	execute(t, conn, `CREATE DATABASE shop; CALL varve.move('mysql', 'node2'); CALL varve.move('shop', 'node1');
		CREATE TABLE shop.photo (title VARCHAR(20) PRIMARY KEY, image LONGBLOB)`)
	h.commit(addPhoto("shop", "fern"))
	both := h.commit(addPhoto("shop", "moss"))
	mistake := h.commit("DELETE FROM shop.photo WHERE title = 'fern'")
	instant, err := time.Parse(time.RFC3339Nano, mistake)
	c.must(err)
	justBefore := instant.Add(-time.Microsecond).Format(time.RFC3339Nano)
	h.expect("shop.photo AS OF '"+justBefore+"'", "fern,moss")
	h.expect("shop.photo AS OF '"+mistake+"'", "moss")
	h.run("branch", "shop", "--as", "staging")
	h.commit(addPhoto("staging", "reed"))

	// Nothing half made is seen, the name is free, and the past is as it was.
	h.killDuringRestore("node1", "shop", justBefore, "mended")
	h.expect("mended.photo", "Error 1049")
	h.run("restore", "shop", "--to", justBefore, "--as", "mended")
	h.expect("mended.photo", "fern,moss")
	h.expect("shop.photo", "moss")
	h.expect("shop.photo AS OF '"+both+"'", "fern,moss")
	h.expect("staging.photo", "moss,reed")

	// The name passes between databases on different nodes, and each time leads to its own.
	execute(t, conn, "CALL varve.move('shop', 'node1'); CALL varve.move('mended', 'node2')")
	last := h.commit(addPhoto("shop", "last"))
	h.run("rename", "mended", "shop", "--replace")
	first := h.commit(addPhoto("shop", "new"))
	h.run("restore", "shop", "--to", last, "--as", "replaced")
	h.expect("replaced.photo", "last,moss")
	h.expect("shop.photo AS OF '"+first+"'", "fern,moss,new")
	h.expect("shop.photo AS OF '"+last+"'", "Error 1210")

	for _, database := range []string{"shop", "replaced"} {
		if out, err := c.rig.Command("check", "check", database, "--deep", "--store", c.rig.StoreURL).CombinedOutput(); err != nil {
			t.Errorf("checking %s: %v: %s", database, err, out)
		}
	}
}
