package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

func TestAMovedStoreIsServedOnlyOnceItIsAdopted(t *testing.T) {
	t.Parallel()
	old, moved := filepath.Join(t.TempDir(), "old"), filepath.Join(t.TempDir(), "moved")
	s := startSite(t, "--store", "file://"+old)
	s.commit("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (7)")
	s.Stop()
	must(t, os.Rename(old, moved))

	if _, err := s.rig.StartNode(t.Context(), "refused", "--store", "file://"+moved); err == nil {
		t.Fatal("a node serves the moved store")
	} else if !strings.Contains(err.Error(), "it was at file://"+old) || !strings.Contains(err.Error(), "varve adopt") {
		t.Fatal(err)
	}
	s.varve(2, "holds nothing", "adopt", "--store", "file://"+old)
	s.varve(0, "no longer at file://.*old", "adopt", "--store", "file://"+moved)

	var id int
	node := clustertest.StartNode(t, s.rig, "node", "--store", "file://"+moved)
	must(t, clustertest.Connect(t, node.MySQL, "d").QueryRow("SELECT id FROM t").Scan(&id))
	if id != 7 {
		t.Errorf("the row is %d", id)
	}
}
