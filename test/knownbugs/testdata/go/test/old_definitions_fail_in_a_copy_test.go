package test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

// oldDefinitionsPrevious returns the previous release's program, which it builds unless -previous names one.
func oldDefinitionsPrevious(t *testing.T) string {
	if *previous != "" {
		return *previous
	}
	out, err := exec.Command("../scripts/build-previous").Output()
	if err != nil {
		t.Fatalf("building the previous release: %v", err)
	}
	return strings.TrimSpace(string(out))
}

// A restored copy is writable, and has its views, though the previous release stored the source's name in them.
func TestKnownBugACopyCanUseTriggersAndViewsOfThePreviousRelease(t *testing.T) {
	r := clustertest.Start(t, "--latency", "1ms-5ms")
	r.UseBuild("node", oldDefinitionsPrevious(t))
	node := clustertest.StartNode(t, r, "node")
	execute(t, clustertest.Connect(t, node.MySQL, ""), "CREATE DATABASE shop")
	db := clustertest.Connect(t, node.MySQL, "shop")
	execute(t, db, "CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE audit (id INT); CREATE VIEW v AS SELECT id FROM shop.t")
	execute(t, db, "CREATE TRIGGER note AFTER INSERT ON t FOR EACH ROW INSERT INTO shop.audit VALUES (NEW.id)")
	execute(t, db, "INSERT INTO t VALUES (1)")
	node.Stop()

	r.UseBuild("node", thisBuild)
	node = clustertest.StartNode(t, r, "node")
	if out, err := r.Command("upgrade", "upgrade", "--yes", "--server", node.MySQL).CombinedOutput(); err != nil {
		t.Fatalf("varve upgrade: %v\n%s", err, out)
	}
	execute(t, clustertest.Connect(t, node.MySQL, ""), "CALL varve.branch('shop', 'copied')")
	for _, name := range []string{"shop", "copied"} {
		db := clustertest.Connect(t, node.MySQL, name)
		for _, query := range []string{"SELECT * FROM v", "INSERT INTO t VALUES (2)"} {
			if _, err := db.Exec(query); err != nil {
				t.Errorf("in %s, %s: %v", name, query, err)
			}
		}
	}
}
