//go:build conformance

package conformance

import (
	"flag"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
	"github.com/varvedb/varve/internal/objstore/buckettest"
)

var checkFlags = flag.String("promisecheck", "", "more flags for promisecheck")

func varve(t *testing.T, args ...string) {
	t.Helper()
	if out, err := exec.CommandContext(t.Context(), installed(t, "varve"), args...).CombinedOutput(); err != nil {
		t.Fatalf("varve %v: %v\n%s", args, err, out)
	}
}

func TestStores(t *testing.T) {
	for name, start := range servers {
		t.Run(name, func(t *testing.T) {
			format := start(t)
			t.Run("suite", func(t *testing.T) { buckettest.Run(t, open(t, fmt.Sprintf(format, "some/prefix"))) })
			t.Run("doctor", func(t *testing.T) { varve(t, "doctor", "--timeout", "5m", "--store", fmt.Sprintf(format, "doctor")) })
			t.Run("import, backup and recovery", func(t *testing.T) { testImportAndBackup(t, format) })
		})
	}
}

// The node's own store is of another kind.
func testImportAndBackup(t *testing.T, format string) {
	const dump = "CREATE TABLE photo (id INT PRIMARY KEY, image LONGBLOB);\nINSERT INTO photo VALUES (1, 'fern'), (2, 'leaf');\n"
	must(t, open(t, fmt.Sprintf(format, "dumps")).Create(t.Context(), "shop.sql", []byte(dump)))
	port := freePort(t)
	serve(t, port, "varve", "serve", "--store", "file://"+t.TempDir(), "--listen", "127.0.0.1:"+port, "--http", "127.0.0.1:0",
		"--cache-dir", t.TempDir(), "--cache-size", "256MiB", "--memory", "1GiB")
	t.Setenv("VARVE_SERVER", "127.0.0.1:"+port)
	root, vault := clustertest.Connect(t, "127.0.0.1:"+port, ""), fmt.Sprintf(format, "backups")
	await(t, root.PingContext)

	varve(t, "import", "shop", fmt.Sprintf(format, "dumps/shop.sql"))
	_, err := root.Exec("UPDATE shop.photo SET image = REPEAT(image, 1000000)")
	must(t, err)
	varve(t, "backup", "shop", "--to", vault)
	varve(t, "check", "shop", "--store", vault)
	varve(t, "recover", "shop", "--from", vault, "--as", "again")
	var got string
	must(t, root.QueryRow("SELECT GROUP_CONCAT(LEFT(image, 4) ORDER BY id) FROM again.photo WHERE image = REPEAT(LEFT(image, 4), 1000000)").Scan(&got))
	if got != "fern,leaf" {
		t.Errorf("recovered %q", got)
	}
}

func TestPromises(t *testing.T) {
	for _, name := range []string{"gcs", "azure"} {
		t.Run(name, func(t *testing.T) {
			args := []string{"run", "../promisecheck", "-store", fmt.Sprintf(servers[name](t), "check"), "-excuse-provisional",
				"-duration", "20s", "-tenants", "4", "-faults", "kill,kill-twice"}
			check := exec.CommandContext(t.Context(), "go", append(args, strings.Fields(*checkFlags)...)...)
			check.Env = append(check.Environ(), "VARVE="+installed(t, "varve"))
			check.Stdout = t.Output()
			check.Stderr = check.Stdout
			must(t, check.Run())
		})
	}
}
