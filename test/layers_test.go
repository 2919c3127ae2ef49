package test

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// layers lists the folders of packages from the top down. A package may import only those in its own folder,
// and those in folders on lower lines.
var layers = []struct{ what, packages string }{
	{"programs", "cmd examples test"},
	{"the laboratory", "lab"},
	{"tools that need no node", "tool"},
	{"one node, wired together", "server"},
	{"SQL", "sql"},
	{"many nodes", "cluster"},
	{"many databases", "tenant"},
	{"transactions", "txn"},
	{"one database", "engine"},
	{"the object store", "objstore"},
	{"basics", "base"},
}

// libraries says which packages alone may know of each large dependency.
var libraries = map[string]string{
	"github.com/dolthub/":    "sql",
	"go.etcd.io/etcd/client": "cluster",
	"go.etcd.io/etcd/server": "lab",
	"github.com/Azure/":      "objstore",
	"cloud.google.com/":      "objstore",
	"google.golang.org/api/": "objstore",
	"github.com/aws/":        "objstore",
}

const module = "github.com/varvedb/varve/"

// family returns the top directory of a package, leaving out internal.
func family(path string) string {
	name, _, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(path, module), "internal/"), "/")
	return name
}

func layerOf(path string) int {
	return slices.IndexFunc(layers, func(l struct{ what, packages string }) bool {
		return slices.Contains(strings.Fields(l.packages), family(path))
	})
}

func TestImportsPointDown(t *testing.T) {
	listing, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "-tags", "gms_pure_go", module+"...").Output()
	must(t, err)
	for line := range strings.Lines(string(listing)) {
		paths := strings.Fields(line)
		from := paths[0]
		if layerOf(from) < 0 {
			t.Errorf("%s is in no layer", from)
			continue
		}
		isFixture := strings.HasSuffix(from, "test") // such as dbtest, which only tests use
		for _, to := range paths[1:] {
			if !isFixture && strings.HasPrefix(to, module) && family(to) != family(from) && layerOf(to) <= layerOf(from) && layerOf(to) >= 0 {
				t.Errorf("%s (%s) imports %s (%s)", from, layers[layerOf(from)].what, to, layers[layerOf(to)].what)
			}
			if !isFixture && (to == "testing" || strings.HasPrefix(to, module) && strings.HasSuffix(to, "test")) {
				t.Errorf("%s imports %s, which is for tests", from, to)
			}
			for library, owner := range libraries {
				if strings.HasPrefix(to, library) && family(from) != owner {
					t.Errorf("%s imports %s, which is for %s alone", from, to, owner)
				}
			}
		}
	}
}

func TestAReleaseHasNoFlagsForFaultTests(t *testing.T) {
	const sources = `{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}`
	listing, err := exec.Command("go", "list", "-f", sources, "-tags", "gms_pure_go,release", module+"cmd/varve").Output()
	must(t, err)
	for path := range strings.Lines(string(listing)) {
		source, err := os.ReadFile(strings.TrimSpace(path))
		must(t, err)
		if strings.Contains(string(source), `"for fault tests:`) {
			t.Errorf("a release includes a flag for fault tests, in %s", path)
		}
	}
}

func TestAReleaseLeavesOutTheLaboratory(t *testing.T) {
	listing, err := exec.Command("go", "list", "-deps", "-tags", "gms_pure_go,release", module+"cmd/varve").Output()
	must(t, err)
	for _, path := range strings.Fields(string(listing)) {
		if strings.HasPrefix(path, module+"internal/lab/") || strings.HasPrefix(path, "go.etcd.io/etcd/server") {
			t.Errorf("a release includes %s", path)
		}
	}
}
