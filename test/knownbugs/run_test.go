//go:build knownbugs

package knownbugs

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

const (
	scenarioPackage = "internal/sql/wire"
	runLimit        = 5 * time.Minute
	// Some bugs are races, which a run can miss. One run that shows a bug proves that it is still there.
	maxRuns = 4
)

func TestKnownBugsStillShow(t *testing.T) {
	paths := reproductions(t)
	b := &builder{dir: t.TempDir(), paths: paths}
	for _, path := range paths {
		for _, c := range casesIn(t, path) {
			t.Run(filepath.Join(strings.TrimPrefix(path, "testdata/"), c.name), func(t *testing.T) {
				t.Parallel()
				var r result
				for range maxRuns {
					r = b.reproduce(t, path, c)
					if r.status != 0 && c.marker.MatchString(r.output) {
						return
					}
					t.Logf("the bug did not show (exit status %d)", r.status)
				}
				if r.status == 0 {
					t.Fatalf("this passes, so its bug seems to be fixed:\n%s", r.output)
				}
				t.Fatalf("this fails, but not with %q, so it has not shown its bug:\n%s", c.marker, r.output)
			})
		}
	}
}

type result struct {
	status int
	output string
}

func (b *builder) reproduce(t *testing.T, path string, c reproduction) result {
	switch filepath.Ext(path) {
	case ".py":
		return run(t, ".", []string{"VARVE=" + absolute(t, root+"/bin/varve"), "PYTHONDONTWRITEBYTECODE=1"}, "/usr/bin/python3", path)
	case ".txt":
		dir := t.TempDir()
		must(t, os.Mkdir(dir+"/testdata", 0o755))
		must(t, os.WriteFile(filepath.Join(dir, "testdata", filepath.Base(path)), []byte(c.text), 0o644))
		return run(t, dir, nil, b.testBinary(t, scenarioPackage), "-test.run", "^TestScripts$")
	default:
		return run(t, filepath.Join(root, packageOf(path)), nil, b.testBinary(t, packageOf(path)), "-test.run", "^"+c.name+"$")
	}
}

func packageOf(path string) string {
	pkg := strings.TrimPrefix(filepath.Dir(path), "testdata/go/")
	if pkg == "test" {
		return pkg
	}
	return "internal/" + pkg
}

// run ends the command at runLimit, and in any case ends the processes that it leaves behind.
func run(t *testing.T, dir string, env []string, program string, args ...string) result {
	ctx, cancel := context.WithTimeout(t.Context(), runLimit)
	defer cancel()
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir, cmd.Env, cmd.WaitDelay = dir, append(os.Environ(), env...), time.Second
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	output, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil {
		t.Fatal(err)
	}
	if err := syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL); err != nil && !errors.Is(err, syscall.ESRCH) {
		t.Error(err)
	}
	return result{status: cmd.ProcessState.ExitCode(), output: string(output)}
}

// builder compiles each package's tests once, together with the reproductions that belong to it.
type builder struct {
	dir    string
	paths  []string
	builds sync.Map // of func() error, by package
}

func (b *builder) testBinary(t *testing.T, pkg string) string {
	binary := filepath.Join(b.dir, strings.ReplaceAll(pkg, "/", "-"))
	files := map[string]string{}
	for _, path := range b.paths {
		if packageOf(path) == pkg {
			files[absolute(t, filepath.Join(root, pkg, "knownbug_"+filepath.Base(path)))] = absolute(t, path)
		}
	}
	build, _ := b.builds.LoadOrStore(pkg, sync.OnceValue(func() error { return compile(pkg, binary, files) }))
	must(t, build.(func() error)())
	return binary
}

func compile(pkg, binary string, added map[string]string) error {
	overlay, err := json.Marshal(map[string]any{"Replace": added})
	if err != nil {
		return err
	}
	if err := os.WriteFile(binary+".json", overlay, 0o644); err != nil {
		return err
	}
	cmd := exec.Command("go", "test", "-c", "-vet=off", "-tags", "gms_pure_go,invariants", "-overlay", binary+".json", "-o", binary, "./"+pkg)
	cmd.Dir = root
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("compiling %s: %w\n%s", pkg, err, output)
	}
	return nil
}

func absolute(t *testing.T, path string) string {
	path, err := filepath.Abs(path)
	must(t, err)
	return path
}
