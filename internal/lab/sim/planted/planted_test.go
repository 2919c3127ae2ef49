// Package planted tests the tests. Each file in testdata is a bug, and names the
// tests that must fail when it is compiled in with go test -overlay:
//
//	# What the bug is.
//	sim REGEXP           the simulation must report a failure that matches
//	shared REGEXP        so must the simulation with shared logs
//	predicted REGEXP     so must the simulation with predicted writes
//	replicas REGEXP      so must the simulation with replicas
//	seasons REGEXP       so must the simulation of history
//	jobs                 so must the simulation of a long job
//	backups              so must the simulation of backups
//	fuzz                 the planner's fuzzer must find a wrong answer, without MariaDB
//	test PACKAGE NAME    this test must fail
//	invariant PACKAGE OF the package's tests must trip an expensive check of package OF
//	drill RULE: NAME     varve verify must find this rule broken, in this drill
//	verify RULE: FLAGS   and under random load, with these flags
//	file PATH            in this file, replace the - lines with the + lines
//	-old
//	+new
//
// Paths are relative to internal/. The old text must occur exactly once.
package planted

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/sql/optimize"
)

// Whether real processes under random load trip over a bug within one short run depends on how they are scheduled.
// So the verify lines are no part of make planted.
var kind = flag.String("planted", "", "plant each bug in testdata, and run its lines of this `kind`: drill, verify, or test for all others")

// seeds is far more than any of the bugs needs, since seeds do not repeat
// exactly. The search stops at the first catch.
const seeds = 10_000

type bug struct {
	edits    []edit
	catchers []catcher
}

type edit struct{ file, old, new string }

type catcher struct {
	kind     string
	program  program
	args     []string
	evidence *regexp.Regexp // in the output
}

// program is varve, or the tests of a package under internal/.
type program struct {
	pkg     string
	checked bool // it has the expensive checks, which would get to some bugs before the tests under trial
}

var varve = program{pkg: "../cmd/varve"}

func failingTest(pkg, test, evidence string, flags ...string) catcher {
	args := append([]string{"-test.timeout=10m", "-test.run=^" + test + "$"}, flags...)
	return catcher{kind: "test", program: program{pkg: pkg}, args: args, evidence: regexp.MustCompile(evidence)}
}

func brokenRule(t *testing.T, kind, rule string, flags ...string) catcher {
	args := append([]string{"verify", "--dir", t.TempDir()}, flags...)
	return catcher{kind: kind, program: varve, args: args, evidence: regexp.MustCompile(`BROKEN: ` + rule + `.*\n.*`)}
}

// TestPatchesApply is quick, so a change that strands a patch is told at once.
func TestPatchesApply(t *testing.T) {
	files, err := filepath.Glob("testdata/*")
	must(t, err)
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) { plant(t, "../../..", parse(t, file).edits) })
	}
}

func TestEachOptimizerPassHasABug(t *testing.T) {
	for _, pass := range optimize.Passes {
		if pass.Name == "statistics" {
			continue // it only prices plans that are all right; the fuzzer shows that by skipping it, which makes them up
		}
		if _, err := os.Stat("testdata/optimizer-" + pass.Name); err != nil {
			t.Error(err)
		}
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if *kind == "" {
		t.Skip("run make planted")
	}
	files, err := os.ReadDir("testdata")
	must(t, err)
	internal, err := filepath.Abs("../../..")
	must(t, err)
	for _, file := range files {
		t.Run(file.Name(), func(t *testing.T) {
			t.Parallel()
			b := parse(t, filepath.Join("testdata", file.Name()))
			overlay := plant(t, internal, b.edits)
			binaries := map[program]string{}
			for _, c := range b.catchers {
				if c.kind != *kind {
					continue
				}
				dir := filepath.Join(internal, c.program.pkg)
				if binaries[c.program] == "" {
					binaries[c.program] = c.program.build(t, dir, overlay)
				}
				t.Run(c.kind, func(t *testing.T) { c.catch(t, dir, binaries[c.program]) })
			}
		})
	}
}

func (p program) build(t *testing.T, dir, overlay string) string {
	binary, verb, tags := filepath.Join(t.TempDir(), "planted"), []string{"test", "-c", "-vet=off"}, "gms_pure_go"
	if p == varve {
		verb = []string{"build"}
	}
	if p.checked {
		tags += ",invariants"
	}
	cmd := exec.CommandContext(t.Context(), "go", append(verb, "-tags", tags, "-ldflags=-s", "-overlay", overlay, "-o", binary)...)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s does not compile with this bug (%v):\n%s", p.pkg, err, out)
	}
	return binary
}

func (c catcher) catch(t *testing.T, dir, binary string) {
	cmd := exec.CommandContext(t.Context(), binary, c.args...)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	if found := c.evidence.Find(out); err != nil && found != nil {
		t.Logf("%.200s", strings.Join(strings.Fields(string(found)), " "))
	} else {
		t.Errorf("%v in %s did not catch it (%v):\n%.4000s", c.args, c.program.pkg, err, out)
	}
}

func parse(t *testing.T, path string) (b bug) {
	text, err := os.ReadFile(path)
	must(t, err)
	for line := range strings.Lines(string(text)) {
		switch verb, rest, _ := strings.Cut(strings.TrimSpace(line), " "); {
		case verb == "" || verb == "#":
		case verb == "sim" || verb == "shared" || verb == "predicted" || verb == "replicas":
			test := map[string]string{"sim": "TestSimulation", "shared": "TestSharedLogs", "predicted": "TestPredictedWrites", "replicas": "TestReplicas"}[verb]
			flags := []string{fmt.Sprint("-seeds=", seeds), "-until=^(" + rest + ")"}
			b.catchers = append(b.catchers, failingTest("lab/sim", test, `seed \d+ failed.*\n.*`, flags...))
		case verb == "seasons":
			flags := []string{"-first=1", "-seeds=399", "-until=^(" + rest + ")"}
			b.catchers = append(b.catchers, failingTest("lab/sim/seasons", "TestSeasons", `seed \d+ failed.*\n.*`, flags...))
		case verb == "jobs":
			b.catchers = append(b.catchers, failingTest("lab/sim/jobs", "TestJobs", `seed \d+ failed.*\n.*|panic: job: .*`, "-seeds=2000", "-test.cpu=2"))
		case verb == "backups":
			b.catchers = append(b.catchers, failingTest("lab/sim/backups", "TestBackups", `seed \d+ failed.*\n.*|panic: history: .*`, "-seeds=2000", "-test.cpu=2"))
		case verb == "fuzz":
			flags := []string{"-seeds=100", "-test.cpu=2", "-shrink=false"}
			b.catchers = append(b.catchers, failingTest("lab/differential/fuzz", "TestRandomStatements", `wrong answer .*`, flags...))
		case verb == "test":
			pkg, test, _ := strings.Cut(rest, " ")
			top, _, _ := strings.Cut(test, "/")
			b.catchers = append(b.catchers, failingTest(pkg, test, `--- FAIL: `+top+` `))
		case verb == "invariant":
			pkg, of, _ := strings.Cut(rest, " ")
			c := failingTest(pkg, "Test.*", of+`: invariant broken.*`)
			c.program.checked = true
			b.catchers = append(b.catchers, c)
		case verb == "verify":
			rule, flags, _ := strings.Cut(rest, ": ")
			b.catchers = append(b.catchers, brokenRule(t, verb, rule, strings.Fields(flags)...))
		case verb == "drill":
			rule, name, _ := strings.Cut(rest, ": ")
			b.catchers = append(b.catchers, brokenRule(t, verb, rule, "--drills", name))
		case verb == "file":
			b.edits = append(b.edits, edit{file: rest})
		case line[0] == '-' && len(b.edits) > 0:
			b.edits[len(b.edits)-1].old += line[1:]
		case line[0] == '+' && len(b.edits) > 0:
			b.edits[len(b.edits)-1].new += line[1:]
		default:
			t.Fatalf("%s: cannot read %q", path, line)
		}
	}
	if len(b.edits) == 0 || len(b.catchers) == 0 {
		t.Fatalf("%s needs both an edit and a test", path)
	}
	return b
}

// plant writes edited copies of the sources, and returns the overlay that names them.
func plant(t *testing.T, internal string, edits []edit) string {
	dir, replace := t.TempDir(), map[string]string{}
	for i, e := range edits {
		source := filepath.Join(internal, e.file)
		current, edited := replace[source]
		if !edited {
			current = source
		}
		text, err := os.ReadFile(current)
		must(t, err)
		old, with := strings.TrimSpace(e.old), strings.TrimSpace(e.new)
		if n := strings.Count(string(text), old); n != 1 {
			t.Fatalf("the patch no longer applies: %s has %d of\n%s", e.file, n, old)
		}
		replace[source] = filepath.Join(dir, fmt.Sprint(i, ".go"))
		must(t, os.WriteFile(replace[source], []byte(strings.Replace(string(text), old, with, 1)), 0o600))
	}
	data, err := json.Marshal(map[string]any{"Replace": replace})
	must(t, err)
	overlay := filepath.Join(dir, "overlay.json")
	must(t, os.WriteFile(overlay, data, 0o600))
	return overlay
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
