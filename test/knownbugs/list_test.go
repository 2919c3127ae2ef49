package knownbugs

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const root = "../.."

// reproductions returns the paths of all files under testdata, but for the libraries of the scripts.
func reproductions(t *testing.T) (paths []string) {
	err := filepath.WalkDir("testdata", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && !strings.HasPrefix(entry.Name(), "lib_") && filepath.Ext(path) != ".pyc" {
			paths = append(paths, path)
		}
		return err
	})
	must(t, err)
	return paths
}

// reproduction is one test, scenario or script.
type reproduction struct {
	name, text string
	marker     *regexp.Regexp // in the output of a run that shows the bug
}

var (
	caseBegins = regexp.MustCompile(`(?m)^(?:func (TestKnownBug\w+)|== (.*))`)
	showsAs    = regexp.MustCompile(`(?m)^\s*(?://|#) Shows as: (.+)`)
)

func casesIn(t *testing.T, path string) (cases []reproduction) {
	if filepath.Ext(path) == ".py" {
		return []reproduction{{marker: regexp.MustCompile(`(?m)^BUG: `)}}
	}
	data, err := os.ReadFile(path)
	must(t, err)
	starts := append(caseBegins.FindAllIndex(data, -1), []int{len(data)})
	for i, start := range starts[:len(starts)-1] {
		text := string(data[start[0]:starts[i+1][0]])
		name := strings.Join(caseBegins.FindStringSubmatch(text)[1:], "")
		marker := showsAs.FindStringSubmatch(text)
		if marker == nil {
			t.Fatalf("%s: %s lacks a comment \"Shows as:\"; see doc.go", path, name)
		}
		pattern := strings.NewReplacer(`\.\.\.`, `.*`, " ", `\s+`).Replace(regexp.QuoteMeta(marker[1]))
		cases = append(cases, reproduction{name, text, regexp.MustCompile(pattern)})
	}
	return cases
}

func TestEveryReproductionSaysHowItsBugShows(t *testing.T) {
	for _, path := range reproductions(t) {
		if len(casesIn(t, path)) == 0 {
			t.Errorf("%s has no TestKnownBug function and no scenario", path)
		}
	}
}

// unfixable are the reproductions that journal/what-a-node-cannot-know.md argues have no fix, and how many cases it covers in each.
var unfixable = map[string]int{
	"testdata/go/engine/db/deleted_end_of_a_log_goes_unnoticed_test.go":  1,
	"testdata/go/engine/db/unseen_error_shifts_a_restore_test.go":        1,
	"testdata/go/cluster/copy_at_the_same_address_keeps_commits_test.go": 1,
}

// The test of the documents' links checks the converse.
func TestEveryReproductionIsAKnownIssue(t *testing.T) {
	for _, path := range reproductions(t) {
		name := "docs/known-issues.md"
		if len(casesIn(t, path)) <= unfixable[path] {
			name = "docs/promises.md"
		}
		page, err := os.ReadFile(filepath.Join(root, name))
		must(t, err)
		if !strings.Contains(string(page), "(../test/knownbugs/"+path+")") {
			t.Errorf("%s does not link to %s", name, path)
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
