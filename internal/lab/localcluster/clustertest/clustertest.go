// Package clustertest gives a test real processes, built from the source around it.
package clustertest

import (
	"database/sql"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/lab/localcluster"
)

// Binary returns the path of the varve program.
func Binary(t testing.TB) string {
	t.Helper()
	binary, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// Start runs a store until the test ends. The test fails if a process panics or reports a data race, and
// shows the logs if it fails.
func Start(t testing.TB, storeFlags ...string) *localcluster.Rig {
	t.Helper()
	r, err := localcluster.Start(t.Context(), Binary(t), t.TempDir(), storeFlags...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		r.Kill()
		reviewLogs(t, r)
	})
	return r
}

var crashed = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)`)

func reviewLogs(t testing.TB, r *localcluster.Rig) {
	const tailBytes = 4000
	paths, _ := filepath.Glob(r.Path("*.log"))
	for _, path := range paths {
		log, _ := os.ReadFile(path)
		if at := crashed.FindIndex(log); at != nil {
			t.Errorf("%s shows a crash:\n%.*s", filepath.Base(path), tailBytes, log[at[0]:])
		} else if t.Failed() {
			t.Logf("%s ends:\n%s", filepath.Base(path), log[max(0, len(log)-tailBytes):])
		}
	}
}

// StartNode runs a small node.
func StartNode(t testing.TB, r *localcluster.Rig, name string, flags ...string) *localcluster.Node {
	t.Helper()
	node, err := r.StartNode(t.Context(), name, append([]string{"--memory", "1GiB"}, flags...)...)
	if err != nil {
		t.Fatal(err)
	}
	return node
}

// FreeAddress is localcluster.FreeAddress.
func FreeAddress(t testing.TB) string {
	t.Helper()
	address, err := localcluster.FreeAddress()
	if err != nil {
		t.Fatal(err)
	}
	return address
}

// Connect returns root's connections to a server. The database may be empty.
func Connect(t testing.TB, address, database string) *sql.DB {
	t.Helper()
	cfg := mysql.NewConfig()
	cfg.Addr, cfg.DBName, cfg.User, cfg.Passwd = address, database, "root", os.Getenv("VARVE_ROOT_PASSWORD")
	cfg.MultiStatements, cfg.Logger = true, &mysql.NopLogger{}
	connector, err := mysql.NewConnector(cfg)
	if err != nil {
		t.Fatal(err)
	}
	db := sql.OpenDB(connector)
	t.Cleanup(func() { db.Close() })
	return db
}

// build uses the tags of the tests, so that it has little to do but link, and their race detector if they have one.
var build = sync.OnceValues(func() (string, error) {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("finding the source: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(module)))
	// go test reuses a result until something changes that the test has looked at.
	for _, dir := range []string{"cmd", "internal"} {
		filepath.WalkDir(filepath.Join(root, dir), func(_ string, _ fs.DirEntry, err error) error { return err })
	}
	// The tests of several packages may be here at once.
	lock, err := os.Open(filepath.Join(root, "cmd"))
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	info, _ := debug.ReadBuildInfo()
	race := slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	binary := filepath.Join(root, "bin", "varve-under-test")
	if race {
		binary += "-race"
	}
	cmd := exec.Command("go", "build", "-C", root, "-buildvcs=false", fmt.Sprint("-race=", race), "-tags", "gms_pure_go,invariants", "-o", binary, "./cmd/varve")
	if output, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building varve: %w\n%s", err, output)
	}
	return binary, nil
})
