package knownbugs

import (
	"io/fs"
	"os"
	"path/filepath"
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
	if err != nil {
		t.Fatal(err)
	}
	return paths
}

// The test of the documents' links checks the converse.
func TestEveryReproductionIsAKnownIssue(t *testing.T) {
	page, err := os.ReadFile(filepath.Join(root, "docs/known-issues.md"))
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range reproductions(t) {
		if !strings.Contains(string(page), "(../test/knownbugs/"+path+")") {
			t.Errorf("docs/known-issues.md does not link to %s", path)
		}
	}
}
