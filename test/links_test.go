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

// A change rewrites what it outdates, and history goes to the journal. A new feature's page may raise the last limit.
func TestTheManualStaysShort(t *testing.T) {
	const knownIssues = "docs/known-issues.md" // has its own limit, so that no bug goes unlisted for want of room
	for pattern, most := range map[string]int{"README.md": 1100, "CHANGELOG.md": 3100, "docs/*.md": 49151, knownIssues: 2300} {
		pages, err := filepath.Glob("../" + pattern)
		must(t, err)
		words := 0
		for _, page := range pages {
			if pattern == knownIssues || page != "../"+knownIssues {
				words += len(strings.Fields(readFile(t, page)))
			}
		}
		if words > most {
			t.Errorf("%s has %d words, and may have %d", pattern, words, most)
		}
	}
}
