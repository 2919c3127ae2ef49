package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

func TestACorruptDatabaseIsNamedAndHoldsUpNoUpgrade(t *testing.T) {
	t.Parallel()
	store := filepath.Join(unzipped(t, "testdata/releases/800e9b95.zip"), "store")
	manifests := func() []string {
		found, err := filepath.Glob(store + "/*/manifest/*")
		must(t, err)
		return found
	}
	before := manifests()
	_, node := serveBucket(t, store, thisBuild)
	execute(t, clustertest.Connect(t, node.MySQL, ""), "CREATE DATABASE tiny; CREATE TABLE tiny.t (i INT PRIMARY KEY)")
	node.Stop()
	after := manifests()
	newest := after[slices.IndexFunc(after, func(path string) bool {
		return !slices.ContainsFunc(before, func(old string) bool { return filepath.Dir(old) == filepath.Dir(path) })
	})]
	sound, err := os.ReadFile(newest)
	must(t, err)
	must(t, os.WriteFile(newest, []byte("damaged"), 0o666))

	r, node := serveBucket(t, store, thisBuild)
	s := site{t: t, rig: r, Node: node}
	s.varve(1, "are corrupt.*tiny: object .*manifest.*add --yes", "upgrade")
	s.varve(1, "database tiny: object .*manifest.*The upgrade is finalised", "upgrade", "--yes")
	if out, _ := r.Command("admin", "upgrade", "--dry-run", "--server", node.MySQL).CombinedOutput(); strings.Contains(string(out), "These tables") {
		t.Errorf("the other databases have been left as they were: %s", out)
	}
	must(t, os.WriteFile(newest, sound, 0o666))
	upgradeWhole(t, r, node)
}
