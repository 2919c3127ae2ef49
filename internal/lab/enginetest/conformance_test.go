// Package enginetest runs go-mysql-server's engine tests against Varve.
package enginetest

import (
	"bufio"
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"unicode/utf8"
)

const (
	suiteVariable = "VARVE_CONFORMANCE_SUITE"
	knownFile     = "testdata/known_failures.txt"
	leastPassRate = 98 // in percent, of the cases in which the library does as MySQL does
	notMySQL      = "[The library differs from MySQL]"
)

// TestSuite runs one suite, with nothing excused. To look at a failure:
//
//	VARVE_CONFORMANCE_SUITE=Update go test -tags gms_pure_go -run TestSuite
func TestSuite(t *testing.T) {
	run, ok := suites[os.Getenv(suiteVariable)]
	if !ok {
		t.Skip("TestConformance runs this")
	}
	forgetPlansAndWording()
	countTextInCharacters()
	run(t, &harness{t: t})
}

// TestConformance runs each suite in a process of its own, because suites change
// global state, and because that way no case need be skipped: all run, and the
// ones that fail must be exactly those in the list.
func TestConformance(t *testing.T) {
	if testing.Short() {
		t.Skip("runs thousands of cases")
	}
	known := readKnownFailures(t)
	var mu sync.Mutex
	var passed, failed, ran int
	t.Run("suite", func(t *testing.T) {
		for _, name := range slices.Sorted(maps.Keys(suites)) {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				passes, failures := runSuite(t, name)
				mu.Lock()
				defer mu.Unlock()
				passed, failed, ran = passed+passes, failed+len(failures), ran+1
				for _, failure := range failures {
					if i := slices.IndexFunc(known, func(k *knownFailure) bool { return k.matches(name, failure) }); i >= 0 {
						known[i].seen++
					} else {
						t.Errorf("new failure: %s %s", name, listedName(failure))
					}
				}
			})
		}
	})
	ours := failed
	for _, k := range known {
		if k.notMySQL {
			ours -= k.seen
		}
	}
	rate := 100 * float64(passed) / float64(passed+ours)
	fmt.Printf("enginetest: %d of %d cases pass (%.2f%%); without the %d in which the library differs from MySQL, %.2f%%\n",
		passed, passed+failed, 100*float64(passed)/float64(passed+failed), failed-ours, rate)
	if ran < len(suites) {
		return
	}
	if rate < leastPassRate {
		t.Errorf("fewer than %d%% pass", leastPassRate)
	}
	for _, k := range known {
		if k.seen == 0 {
			t.Errorf("%s: this no longer fails: %s %s", knownFile, k.suite, k.name)
		}
	}
}

var outcomeLine = regexp.MustCompile(`(?m)^\s*--- (PASS|FAIL|SKIP): TestSuite(\S*) \(`)

// runSuite counts as cases the subtests that have none of their own, apart from
// those that go-mysql-server itself skips. A failure that no case explains, such
// as that of a script's setup, counts as one.
func runSuite(t *testing.T, name string) (passed int, failures []string) {
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.timeout=5m", "-test.run=^TestSuite$")
	cmd.Env = append(os.Environ(), suiteVariable+"="+name)
	out, _ := cmd.CombinedOutput()
	if tail := out[max(0, len(out)-4096):]; !regexp.MustCompile(`\n(PASS|FAIL)\n`).Match(tail) {
		t.Fatalf("the suite crashed:\n%s", tail)
	}
	outcomes := outcomeLine.FindAllStringSubmatch(string(out), -1) // each test precedes its subtests
	for i, o := range outcomes {
		outcome, test := o[1], o[2]
		end := i + 1
		for end < len(outcomes) && strings.HasPrefix(outcomes[end][2], test+"/") {
			end++
		}
		subtests := outcomes[i+1 : end]
		switch {
		case outcome == "PASS" && len(subtests) == 0:
			passed++
		case outcome == "FAIL" && !slices.ContainsFunc(subtests, func(sub []string) bool { return sub[1] == "FAIL" }):
			failures = append(failures, "/"+strings.TrimPrefix(test, "/"))
		}
	}
	return passed, failures
}

type knownFailure struct {
	suite, name string
	notMySQL    bool // it is listed under that heading
	seen        int
}

func (k *knownFailure) matches(suite, test string) bool {
	return k.suite == suite && k.name == listedName(test)
}

// listedName shortens a name, which may hold a whole statement, but still tells it from all others.
func listedName(test string) string {
	if utf8.RuneCountInString(test) <= 120 {
		return test
	}
	return fmt.Sprintf("%.110s~%.4x", test, sha256.Sum256([]byte(test)))
}

func readKnownFailures(t *testing.T) (known []*knownFailure) {
	f, err := os.Open(knownFile)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	heading := ""
	for lines := bufio.NewScanner(f); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "[") {
			heading = lines.Text()
		} else if suite, name, ok := strings.Cut(lines.Text(), " "); ok && suite != "#" {
			known = append(known, &knownFailure{suite: suite, name: name, notMySQL: heading == notMySQL})
		}
	}
	return known
}
