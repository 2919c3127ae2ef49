package planted

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
)

// passedVariable names a folder with an empty file for each check that has passed, whose name is the hash of the check's inputs.
// It is unset by default, so that every bug is tried. .ci/run sets it: see journal/ci.md for what that saves.
const passedVariable = "VARVE_TEST_PASSED"

// unlessPassed calls try, unless this catcher has caught this bug before with the very same inputs.
func (c catcher) unlessPassed(t *testing.T, b bug, try func()) {
	dir := os.Getenv(passedVariable)
	if dir == "" {
		try()
		return
	}
	hash, _ := programHashes.LoadOrStore(c.program, sync.OnceValues(c.program.hash))
	sources, err := hash.(func() (string, error))()
	must(t, err)
	record := filepath.Join(dir, fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q", sources, b.edits, c.args, c.evidence))))
	if _, err := os.Stat(record); err == nil {
		t.Log("caught before, with the same inputs")
	} else {
		try()
	}
	if !t.Failed() {
		must(t, os.MkdirAll(dir, 0o755))
		must(t, os.WriteFile(record, nil, 0o644))
	}
}

var programHashes sync.Map // of func() (string, error), by program

// hash covers the toolchain, its settings, and the files of inputs. It does not depend on where the clone is.
func (p program) hash() (string, error) {
	sum := sha256.New()
	toolchain, err := exec.Command("go", "env", "GOVERSION", "GOOS", "GOARCH", "GOAMD64", "GOARM64", "GOFLAGS", "GOEXPERIMENT", "CGO_ENABLED", "GODEBUG").Output()
	if err != nil {
		return "", err
	}
	fmt.Fprintf(sum, "%q %v %q", toolchain, p, os.Getenv("VARVE_TEST_MYSQL"))
	paths, err := p.inputs()
	if err != nil {
		return "", err
	}
	for _, path := range paths {
		text, err := os.ReadFile(filepath.Join(internal, "..", path))
		if err != nil {
			return "", err
		}
		fmt.Fprintf(sum, "%q %x", path, sha256.Sum256(text))
	}
	return string(sum.Sum(nil)), nil
}

var outsidePath = regexp.MustCompile(`"(\.\./[^"]+)"`)

// inputs returns the files that the program is compiled from or may read, relative to the module. They are go.mod and go.sum,
// this package's code, the folder of each of the module's packages that the program imports, what those embed, and, for tests,
// their testdata and each path that they spell out as "../PATH".
func (p program) inputs() ([]string, error) {
	root, err := filepath.Abs(filepath.Join(internal, ".."))
	if err != nil {
		return nil, err
	}
	const format = `{{if and .Module .Module.Main}}{{.Dir}}/*{{"\n"}}{{range .EmbedFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}{{end}}`
	listing, err := exec.Command("go", "list", "-deps", fmt.Sprint("-test=", !p.main), "-tags", p.tags(), "-f", format, p.dir()).Output()
	if err != nil {
		return nil, fmt.Errorf("listing the imports of %s: %w", p.pkg, err)
	}
	patterns := append(strings.Split(strings.TrimSpace(string(listing)), "\n"), root+"/go.*", root+"/internal/lab/sim/planted/*.go")
	dir := filepath.Join(root, "internal", p.pkg)
	trees := []string{filepath.Join(dir, "testdata")}
	tests, _ := filepath.Glob(dir + "/*_test.go")
	for _, path := range tests {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		for _, match := range outsidePath.FindAllSubmatch(text, -1) {
			trees = append(trees, filepath.Join(dir, string(match[1])))
		}
	}
	var paths []string
	add := func(path string) {
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && strings.HasPrefix(path, root+"/") {
			paths = append(paths, strings.TrimPrefix(path, root+"/"))
		}
	}
	for _, pattern := range patterns {
		matches, _ := filepath.Glob(pattern)
		for _, path := range matches {
			add(path)
		}
	}
	for _, tree := range trees {
		filepath.WalkDir(tree, func(path string, _ fs.DirEntry, _ error) error {
			add(path)
			return nil
		})
	}
	slices.Sort(paths)
	return slices.Compact(paths), nil
}

func TestInputsAreWhatAProgramCompilesAndReads(t *testing.T) {
	for _, c := range []struct {
		pkg, prefix string
		want        bool
	}{
		{"engine/wal", "go.sum", true},
		{"engine/wal", "internal/engine/wal/log.go", true},
		{"engine/wal", "internal/engine/wal/testdata/", true},
		{"engine/wal", "internal/objstore/", true},
		{"engine/wal", "internal/lab/simstore/", true}, // only its tests import this
		{"engine/wal", "internal/lab/sim/planted/planted_test.go", true},
		{"engine/wal", "internal/lab/sim/planted/testdata/", false},
		{"engine/wal", "internal/sql/", false},
		{"server", "deploy/alerts.yml", true},
		{varve.pkg, "internal/lab/verify/", true},
	} {
		paths, err := program{pkg: c.pkg, main: c.pkg == varve.pkg}.inputs()
		must(t, err)
		if got := slices.ContainsFunc(paths, func(path string) bool { return strings.HasPrefix(path, c.prefix) }); got != c.want {
			t.Errorf("%s is among the inputs of %s: %v", c.prefix, c.pkg, got)
		}
	}
}

func TestACatchIsSkippedOnlyWithTheSameInputs(t *testing.T) {
	t.Setenv(passedVariable, t.TempDir())
	b, c := bug{edits: []edit{{"f", "old", "new"}}}, failingTest("base", "TestA", "FAIL")
	for _, step := range []struct {
		what   string
		change func()
		want   bool
	}{
		{"the first time", func() {}, true},
		{"the second time", func() {}, false},
		{"with another patch", func() { b.edits[0].new = "newer" }, true},
		{"with other arguments", func() { c.args = append(c.args, "-seeds=1") }, true},
		{"with other tags", func() { c.program.checked = true }, true},
		{"with other flags", func() { t.Setenv("GOFLAGS", "-trimpath") }, true},
	} {
		step.change()
		tried := false
		c.unlessPassed(t, b, func() { tried = true })
		programHashes.Clear()
		if tried != step.want {
			t.Errorf("tried %s: %v", step.what, tried)
		}
	}
}
