package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

func (s site) startAgain(dir string) site {
	node := clustertest.StartNode(s.t, s.rig, "again", "--store", "file://"+dir)
	return site{s.t, s.rig, node, clustertest.Connect(s.t, node.MySQL, "")}
}

func (s site) idOf(database string) (id string) {
	skip := new(string)
	must(s.t, s.root.QueryRow("CALL varve.history('"+database+"')").Scan(skip, &id, skip, skip, skip, skip))
	return id
}

// objectsAt returns the files that match a pattern, in order. There is at least one.
func objectsAt(t *testing.T, pattern ...string) []string {
	paths, _ := filepath.Glob(filepath.Join(pattern...))
	if len(paths) == 0 {
		t.Fatalf("nothing matches %v", pattern)
	}
	return paths
}

func flipMiddleBits(t *testing.T, paths ...string) {
	for _, path := range paths {
		data := []byte(readFile(t, path))
		data[len(data)/2] ^= 1
		must(t, os.Remove(path))
		must(t, os.WriteFile(path, data, 0o600))
	}
}

// No log has the rows of an import, so the cure cannot be a restore.
func TestTheCureThatIsNamedForAnImportedTableWorks(t *testing.T) {
	t.Parallel()
	dir, vault, csv := t.TempDir(), "file://"+t.TempDir(), filepath.Join(t.TempDir(), "t.csv")
	rows := []byte("id,x\n")
	for i := range 8000 {
		rows = fmt.Appendf(rows, "%d,%s\n", i, strings.Repeat(fmt.Sprintf("w%05d-", i), 130))
	}
	must(t, os.WriteFile(csv, rows, 0o600))
	s := startSite(t, "--store", "file://"+dir)
	s.commit("CREATE DATABASE shop", "CREATE TABLE shop.t (id INT PRIMARY KEY, x TEXT)")
	s.varve(0, "", "import", "shop", csv, "--table", "t")
	s.varve(0, "", "backup", "shop", "--to", vault)
	const sum = "SELECT SUM(CRC32(x)) FROM "
	var want, got string
	must(t, s.root.QueryRow(sum+"shop.t").Scan(&want))
	packs := objectsAt(t, dir, s.idOf("shop"), "pack/*/*")
	s.Stop()
	flipMiddleBits(t, slices.MaxFunc(packs, func(a, b string) int { return len(readFile(t, a)) - len(readFile(t, b)) }))

	s = s.startAgain(dir)
	if err := s.root.QueryRow(sum + "shop.t").Scan(&got); err == nil || !strings.Contains(err.Error(), "use varve recover") {
		t.Fatalf("reading gave %v", err)
	}
	s.varve(0, "", "recover", "shop", "--from", vault, "--as", "cured")
	must(t, s.root.QueryRow(sum+"cured.t").Scan(&got))
	if got != want {
		t.Errorf("the sum is %s, and was %s", got, want)
	}
}

func TestACorruptManifestHidesNoOtherDatabasesHistory(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := startSite(t, "--store", "file://"+dir)
	s.commit("CREATE DATABASE shop", "CREATE DATABASE tiny", "CREATE TABLE tiny.t (id INT PRIMARY KEY)")
	id := s.idOf("tiny")
	s.Stop()
	flipMiddleBits(t, objectsAt(t, dir, id, "manifest/*")[0])
	s.startAgain(dir).varve(0, "shop +live .*tiny +live,corrupt", "history")
}

func TestADatabaseIsRecoveredFromAStoreWhoseSystemDatabaseIsCorrupt(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := startSite(t, "--store", "file://"+dir)
	s.commit("CREATE DATABASE shop", "CREATE TABLE shop.t (id INT PRIMARY KEY)", "INSERT INTO shop.t VALUES (7)")
	id := s.idOf("shop")
	s.Stop()
	flipMiddleBits(t, objectsAt(t, dir, strings.Repeat("0", 32), "archive/*")...)
	if _, err := s.rig.StartNode(t.Context(), "refused", "--store", "file://"+dir); err == nil || !strings.Contains(err.Error(), "varve recover") {
		t.Errorf("starting gave %v", err)
	}

	s = startSite(t)
	s.varve(1, "settings and grants are lost", "recover", id, "--from", "file://"+dir, "--as", "shop")
	must(t, s.root.QueryRow("SELECT id FROM shop.t WHERE id = 7").Scan(new(int)))
}
