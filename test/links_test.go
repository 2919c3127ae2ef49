package test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	fencedCode   = regexp.MustCompile("(?s)```.*?```")
	inlineCode   = regexp.MustCompile("`[^`\n]*`")
	linkTarget   = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingText  = regexp.MustCompile(`(?m)^#+ +(.*)$`)
	notInAnchors = regexp.MustCompile(`[^\pL\pN _-]`)
	internalPath = regexp.MustCompile(`\binternal(/[\w.-]*\w)+`)
)

// documents returns the pages that say how things are now. The journal is left out,
// since its pages keep the names that things had when they were written.
func documents(t *testing.T, root string) (pages []string) {
	for _, name := range []string{"README.md", "CHANGELOG.md", "CONTRIBUTING.md", "docs", "model", "internal"} {
		must(t, filepath.WalkDir(filepath.Join(root, name), func(path string, _ fs.DirEntry, err error) error {
			if strings.HasSuffix(path, ".md") {
				pages = append(pages, path)
			}
			return err
		}))
	}
	return pages
}

func TestLinksInDocumentsResolve(t *testing.T) { checkLinks(t, "..") }

func checkLinks(t *testing.T, root string) {
	for _, page := range documents(t, root) {
		prose := inlineCode.ReplaceAllString(fencedCode.ReplaceAllString(readFile(t, page), ""), "")
		for _, link := range linkTarget.FindAllStringSubmatch(prose, -1) {
			if strings.Contains(link[1], "://") {
				continue
			}
			file, anchor, _ := strings.Cut(link[1], "#")
			target := page
			if file != "" {
				target = filepath.Join(filepath.Dir(page), file)
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s links to %s, which does not exist", page, link[1])
			} else if anchor != "" && !slices.Contains(anchors(readFile(t, target)), anchor) {
				t.Errorf("%s links to %s, and there is no such heading", page, link[1])
			}
		}
	}
}

// anchors returns the names by which GitHub lets a link refer to the headings of a page.
func anchors(page string) (names []string) {
	for _, heading := range headingText.FindAllStringSubmatch(fencedCode.ReplaceAllString(page, ""), -1) {
		words := notInAnchors.ReplaceAllString(strings.ToLower(heading[1]), "")
		names = append(names, strings.ReplaceAll(words, " ", "-"))
	}
	return names
}

func TestPathsInDocumentsExist(t *testing.T) {
	for _, page := range documents(t, "..") {
		for _, path := range internalPath.FindAllString(readFile(t, page), -1) {
			if _, err := os.Stat(filepath.Join("..", path)); err != nil {
				t.Errorf("%s names %s, which does not exist", page, path)
			}
		}
	}
}

// A guide that outgrows its limit is split by topic, or gives its rare cases to the reference, which has no limit.
func TestEachGuideStaysShort(t *testing.T) {
	const mostInReadme, mostInGuide = 1100, 3000
	reference := []string{"architecture.md", "errors.md", "format.md", "functions.md", "known-issues.md", "mysql-differences.md", "promises.md"}
	guides, err := filepath.Glob("../docs/*.md")
	must(t, err)
	limits := map[string]int{"../README.md": mostInReadme}
	for _, guide := range guides {
		if !slices.Contains(reference, filepath.Base(guide)) {
			limits[guide] = mostInGuide
		}
	}
	for page, most := range limits {
		if words := len(strings.Fields(readFile(t, page))); words > most {
			t.Errorf("%s has %d words, and may have %d", page, words, most)
		}
	}
}
