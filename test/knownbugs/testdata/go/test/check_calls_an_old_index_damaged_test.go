package test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

// checkCallsPrevious returns the previous release's program, which it builds unless -previous names one.
func checkCallsPrevious(t *testing.T) string {
	if *previous != "" {
		return *previous
	}
	out, err := exec.Command("../scripts/build-previous").Output()
	if err != nil {
		t.Fatalf("building the previous release: %v", err)
	}
	return strings.TrimSpace(string(out))
}

// The first step of docs/upgrading.md checks the previous release's databases with the new build.
func TestKnownBugCheckPassesASoundDatabaseOfThePreviousRelease(t *testing.T) {
	r := clustertest.Start(t, "--latency", "1ms-5ms")
	r.UseBuild("old", checkCallsPrevious(t))
	node := clustertest.StartNode(t, r, "old")
	execute(t, clustertest.Connect(t, node.MySQL, ""), `CREATE DATABASE shop; USE shop;
		CREATE TABLE photos (id INT PRIMARY KEY, w INT, h INT, ratio DECIMAL(20,9) AS (w / h) VIRTUAL, KEY (ratio));
		INSERT INTO photos (id, w, h) VALUES (1, 4, 3)`)
	node.Stop()

	for _, build := range []string{"old", "new"} {
		if out, err := r.Command(build, "check", "shop", "--store", r.StoreURL).CombinedOutput(); err != nil {
			t.Errorf("the %s build's check: %v\n%s", build, err, out)
		}
	}
}
