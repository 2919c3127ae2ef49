package test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

// The page is of use only while a reader can find what it names.
func TestTheCommitPathNamesWhatExists(t *testing.T) {
	page, err := os.ReadFile("../docs/commit-path.md")
	must(t, err)
	for _, name := range regexp.MustCompile("`(\\w+)\\.(\\w+)\\.(\\w+)`").FindAllStringSubmatch(string(page), -1) {
		methodOrField := regexp.MustCompile(fmt.Sprintf(`func \(\w+ \*?%[1]s\) %[2]s\(|type %[1]s struct \{\n(\n|\t.*\n)*\t%[2]s\b`, name[2], name[3]))
		if !methodOrField.Match(sourceOf(t, name[1])) {
			t.Errorf("there is no %s", name[0])
		}
	}
}

// sourceOf returns all the files of the package with a given name.
func sourceOf(t *testing.T, pkg string) (source []byte) {
	for _, pattern := range []string{"../internal/%s/*.go", "../internal/*/%s/*.go"} {
		paths, err := filepath.Glob(fmt.Sprintf(pattern, pkg))
		must(t, err)
		for _, path := range paths {
			file, err := os.ReadFile(path)
			must(t, err)
			source = append(source, file...)
		}
	}
	return source
}
