package test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

// uncomputableRowPrevious returns the previous release's program, which it builds unless -previous names one.
func uncomputableRowPrevious(t *testing.T) string {
	if *previous != "" {
		return *previous
	}
	out, err := exec.Command("../scripts/build-previous").Output()
	if err != nil {
		t.Fatalf("building the previous release: %v", err)
	}
	return strings.TrimSpace(string(out))
}

// An upgrade cannot be undone. So either it stops before it is final, or the row that fails a table's rebuild can be put right.
func TestKnownBugARowThatFailsTheRebuildCanBePutRight(t *testing.T) {
	r := clustertest.Start(t, "--latency", "1ms-5ms")
	r.UseBuild("node", uncomputableRowPrevious(t))
	node := clustertest.StartNode(t, r, "node")
	execute(t, clustertest.Connect(t, node.MySQL, ""), `CREATE DATABASE shop; USE shop;
		CREATE TABLE photos (id INT PRIMARY KEY, exif JSON, iso INT AS (exif->>'$.iso') STORED);
		INSERT INTO photos (id, exif) VALUES (1, '{"iso": 100}'), (2, '{"iso": ""}')`)
	node.Stop()

	r.UseBuild("node", thisBuild)
	node = clustertest.StartNode(t, r, "node")
	db := clustertest.Connect(t, node.MySQL, "shop")
	upgrade := func() (string, error) {
		out, err := r.Command("upgrade", "upgrade", "--yes", "--server", node.MySQL).CombinedOutput()
		return string(out[max(0, len(out)-200):]), err
	}
	out, err := upgrade()
	if err == nil {
		return
	}
	t.Log(out)
	if plan, _ := r.Command("upgrade", "upgrade", "--dry-run", "--server", node.MySQL).CombinedOutput(); strings.Contains(string(plan), "is at cluster version 1,") {
		return // it can still be rolled back
	}
	_, updating := db.Exec("UPDATE photos SET exif = '{}' WHERE id = 2")
	_, deleting := db.Exec("DELETE FROM photos WHERE id = 2")
	_, rebuilding := db.Exec("SET sql_mode = ''; ALTER TABLE photos COMMENT ''")
	if out, err := upgrade(); err != nil {
		t.Errorf("the table can be neither written nor rebuilt.\nUPDATE: %v\nDELETE: %v\nALTER: %v\nvarve upgrade: %s", updating, deleting, rebuilding, out)
	}
}
