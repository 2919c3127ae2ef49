// Package planted tests the tests. Each file in testdata is a bug, and names the
// tests that must fail when it is compiled in with go test -overlay:
//
//	# What the bug is.
//	sim REGEXP           the simulation must report a failure that matches
//	shared REGEXP        so must the simulation with shared logs
//	quick REGEXP         so must the simulation with log stores
//	predicted REGEXP     so must the simulation with predicted writes
//	replicas REGEXP      so must the simulation with replicas
//	seasons REGEXP       so must the simulation of history
//	jobs                 so must the simulation of a long job
//	backups              so must the simulation of backups
//	queues REGEXP        so must the simulation of queues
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
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/varvedb/varve/internal/sql/optimize"
)

// Whether real processes under random load trip over a bug within one short run depends on how they are scheduled.
// So the verify lines are no part of make planted.
var kind = flag.String("planted", "", "plant each bug in testdata, and run its lines of this `kind`: test, search (the simulations and the fuzzer), drill or verify; none runs the named tests with no bug, and compile runs nothing")

// seeds is far more than any of the bugs needs, since seeds do not repeat
// exactly. The search stops at the first catch.
const seeds = 10_000

type bug struct {
	name     string
	edits    []edit
	catchers []catcher
}

type edit struct{ file, old, new string }

type catcher struct {
	kind     string
	program  program
	test     string // if the line names one
	args     []string
	evidence *regexp.Regexp // in the output
}

// program is varve, or the tests of a package under internal/.
type program struct {
	pkg     string
	main    bool // it is a command, and not tests
	checked bool // it has the expensive checks, which would get to some bugs before the tests under trial
}

var varve = program{pkg: "../cmd/varve", main: true}

// internal is the folder that the paths in testdata are relative to.
const internal = "../../.."

func (p program) dir() string { return filepath.Join(internal, p.pkg) }

func (p program) tags() string {
	if p.checked {
		return "gms_pure_go,invariants"
	}
	return "gms_pure_go"
}

func failingTest(pkg, test, evidence string, flags ...string) catcher {
	args := append([]string{"-test.timeout=10m", "-test.run=^" + test + "$"}, flags...)
	return catcher{kind: "test", program: program{pkg: pkg}, args: args, evidence: regexp.MustCompile(evidence)}
}

// search is a test that tries seeds until one fails. It tries one on each core, and many searches run at once, so each needs -test.cpu.
func search(pkg, test, evidence string, flags ...string) catcher {
	c := failingTest(pkg, test, evidence, flags...)
	c.kind = "search"
	return c
}

func brokenRule(kind, rule string, flags ...string) catcher {
	args := append([]string{"verify"}, flags...)
	return catcher{kind: kind, program: varve, args: args, evidence: regexp.MustCompile(`BROKEN: ` + rule + `.*\n.*`)}
}

// TestPatchesApply is quick, so a change that strands a patch is told at once.
func TestPatchesApply(t *testing.T) {
	for _, b := range parseAll(t) {
		t.Run(b.name, func(t *testing.T) { b.patched(t) })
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
	bugs := parseAll(t)
	together := plantTogether(t, bugs)
	var tried sync.Map // with no bug
	for _, b := range bugs {
		t.Run(b.name, func(t *testing.T) {
			t.Parallel()
			tree := together
			if !together.has[b.name] {
				tree = newTree(t, b.patched(t))
			}
			for _, c := range b.catchers {
				switch {
				case *kind == c.kind:
					t.Run(c.kind, func(t *testing.T) {
						c.unlessPassed(t, b, func() { c.catch(t, tree.build(t, c.program), b.name) })
					})
				case *kind == "compile": // a patch may still apply after a change, and no longer compile
					tree.build(t, c.program)
				case *kind == "none" && c.test != "" && tree == together:
					if _, again := tried.LoadOrStore(c.program.pkg+" "+c.test, true); !again {
						c.pass(t, tree.build(t, c.program))
					}
				}
			}
		})
	}
}

// pass requires the test to pass with every bug off. One that failed merely because of the switches would seem to catch
// any bug. A test that counts allocations might, since a function that has a switch may no longer be inlined.
func (c catcher) pass(t *testing.T, binary string) {
	if out, err := c.run(t, binary, ""); err != nil {
		t.Errorf("%s in %s fails with no bug (%v):\n%.4000s", c.test, c.program.pkg, err, out)
	}
}

// run runs the catcher's program with the named bug switched on.
func (c catcher) run(t *testing.T, binary, bug string) ([]byte, error) {
	cmd := exec.CommandContext(t.Context(), binary, c.args...)
	if c.program == varve {
		cmd.Args = append(cmd.Args, "--dir", t.TempDir())
	}
	cmd.Dir, cmd.Env = c.program.dir(), append(os.Environ(), switchVariable+"="+bug)
	return cmd.CombinedOutput()
}

func (c catcher) catch(t *testing.T, binary, bug string) {
	out, err := c.run(t, binary, bug)
	if found := c.evidence.Find(out); err != nil && found != nil {
		t.Logf("%.200s", strings.Join(strings.Fields(string(found)), " "))
	} else {
		t.Errorf("%v in %s did not catch it (%v):\n%.4000s", c.args, c.program.pkg, err, out)
	}
}

func parseAll(t *testing.T) (bugs []bug) {
	paths, err := filepath.Glob("testdata/*")
	must(t, err)
	for _, path := range paths {
		bugs = append(bugs, parse(t, path))
	}
	return bugs
}

func parse(t *testing.T, path string) bug {
	b := bug{name: filepath.Base(path)}
	for line := range strings.Lines(readFile(t, path)) {
		switch verb, rest, _ := strings.Cut(strings.TrimSpace(line), " "); {
		case verb == "" || verb == "#":
		case verb == "sim" || verb == "shared" || verb == "quick" || verb == "predicted" || verb == "replicas":
			test := map[string]string{"sim": "TestSimulation", "shared": "TestSharedLogs", "quick": "TestQuickLogs", "predicted": "TestPredictedWrites", "replicas": "TestReplicas"}[verb]
			flags := []string{fmt.Sprint("-seeds=", seeds), "-test.cpu=4", "-until=^(" + rest + ")"}
			b.catchers = append(b.catchers, search("lab/sim", test, `seed \d+ failed.*\n.*`, flags...))
		case verb == "seasons":
			flags := []string{"-first=1", "-seeds=399", "-test.cpu=4", "-until=^(" + rest + ")"}
			b.catchers = append(b.catchers, search("lab/sim/seasons", "TestSeasons", `seed \d+ failed.*\n.*`, flags...))
		case verb == "jobs":
			b.catchers = append(b.catchers, search("lab/sim/jobs", "TestJobs", `seed \d+ failed.*\n.*|panic: job: .*`, "-seeds=2000", "-test.cpu=2"))
		case verb == "backups":
			b.catchers = append(b.catchers, search("lab/sim/backups", "TestBackups", `seed \d+ failed.*\n.*|panic: history: .*`, "-seeds=2000", "-test.cpu=2"))
		case verb == "queues":
			b.catchers = append(b.catchers, search("lab/sim/queues", "TestQueues", `seed \d+ failed.*\n.*`, "-seeds=300", "-test.cpu=2", "-until=^("+rest+")"))
		case verb == "fuzz":
			flags := []string{"-seeds=100", "-test.cpu=2", "-shrink=false"}
			b.catchers = append(b.catchers, search("lab/differential/fuzz", "TestRandomStatements", `wrong answer .*`, flags...))
		case verb == "test":
			pkg, test, _ := strings.Cut(rest, " ")
			top, _, _ := strings.Cut(test, "/")
			c := failingTest(pkg, test, `--- FAIL: `+top+` `)
			c.test = test
			b.catchers = append(b.catchers, c)
		case verb == "invariant":
			pkg, of, _ := strings.Cut(rest, " ")
			c := failingTest(pkg, "Test.*", of+`: invariant broken.*`)
			c.program.checked = true
			b.catchers = append(b.catchers, c)
		case verb == "verify":
			rule, flags, _ := strings.Cut(rest, ": ")
			b.catchers = append(b.catchers, brokenRule(verb, rule, strings.Fields(flags)...))
		case verb == "drill":
			rule, name, _ := strings.Cut(rest, ": ")
			b.catchers = append(b.catchers, brokenRule(verb, rule, "--drills", name))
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

// patched returns the text of each file that the bug edits, by its absolute path.
func (b bug) patched(t *testing.T) map[string]string {
	files := map[string]string{}
	for _, e := range b.edits {
		path, err := filepath.Abs(filepath.Join(internal, e.file))
		must(t, err)
		if _, edited := files[path]; !edited {
			files[path] = readFile(t, path)
		}
		old, with := strings.TrimSpace(e.old), strings.TrimSpace(e.new)
		if n := strings.Count(files[path], old); n != 1 {
			t.Fatalf("the patch %s no longer applies: %s has %d of\n%s", b.name, e.file, n, old)
		}
		files[path] = strings.Replace(files[path], old, with, 1)
	}
	return files
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	must(t, err)
	return string(text)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
