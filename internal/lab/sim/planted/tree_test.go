package planted

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

// tree is the module's source with some files replaced. Each program is built from it at most once.
type tree struct {
	dir    string
	has    map[string]bool // the bugs that it has switches for
	builds sync.Map        // of func() error, by program
}

// newTree takes the text of each replaced file, by its absolute path.
func newTree(t *testing.T, files map[string]string) *tree {
	dir, replace := t.TempDir(), map[string]string{}
	for path, text := range files {
		replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), "-", filepath.Base(path)))
		must(t, os.WriteFile(replace[path], []byte(text), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o600))
	return &tree{dir: dir}
}

// compiling lets one build run at a time. Each can use every core, and two at once would both compile what they share.
var compiling sync.Mutex

// build returns the path of the program.
func (tr *tree) build(t *testing.T, p program) string {
	binary := filepath.Join(tr.dir, strings.ReplaceAll(p.pkg, "/", "-")+"-"+p.tags())
	build, _ := tr.builds.LoadOrStore(p, sync.OnceValue(func() error {
		if tr.has != nil {
			compiling.Lock()
			defer compiling.Unlock()
		}
		verb := []string{"test", "-c", "-vet=off"}
		if p.main {
			verb = []string{"build"}
		}
		cmd := exec.Command("go", append(verb, "-tags", p.tags(), "-ldflags=-s", "-overlay", filepath.Join(tr.dir, "overlay.json"), "-o", binary)...)
		cmd.Dir = p.dir()
		if out, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("%s does not compile with the planted bugs (%v):\n%s", p.pkg, err, out)
		}
		return nil
	}))
	must(t, build.(func() error)())
	return binary
}
