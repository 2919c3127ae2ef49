package test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

// asOfPrevious returns the previous release's program, which it builds unless -previous names one.
func asOfPrevious(t *testing.T) string {
	if *previous != "" {
		return *previous
	}
	out, err := exec.Command("../scripts/build-previous").Output()
	if err != nil {
		t.Fatalf("building the previous release: %v", err)
	}
	return strings.TrimSpace(string(out))
}

// The past of a table can be read for the whole retention period, whether or not an upgrade came in between.
func TestKnownBugAsOfReadsThePastFromBeforeAnUpgrade(t *testing.T) {
	r := clustertest.Start(t, "--latency", "1ms-5ms")
	r.UseBuild("node", asOfPrevious(t))
	node := clustertest.StartNode(t, r, "node")
	execute(t, clustertest.Connect(t, node.MySQL, ""), `CREATE DATABASE shop; USE shop;
		CREATE TABLE people (id INT PRIMARY KEY, email VARCHAR(40), folded VARCHAR(40) AS (LOWER(email)) STORED);
		INSERT INTO people (id, email) VALUES (1, 'Fern@example.com')`)
	node.Stop()

	r.UseBuild("node", thisBuild)
	node = clustertest.StartNode(t, r, "node")
	db := clustertest.Connect(t, node.MySQL, "shop")
	past := "SELECT folded FROM people AS OF '" + queryText(t, db, "SELECT CAST(NOW(6) AS CHAR)") + "'"
	want := queryText(t, db, past)
	if out, err := r.Command("upgrade", "upgrade", "--yes", "--server", node.MySQL).CombinedOutput(); err != nil {
		t.Fatalf("varve upgrade: %v\n%s", err, out)
	}
	if got := queryText(t, db, past); got != want {
		t.Errorf("the past was %q, and is now %q", want, got)
	}
}
