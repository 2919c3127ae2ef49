package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAPowerCutTakesWhatWasNotSynced(t *testing.T) {
	const trace = `1.000001 fsync(7</s/.drafts/1>) = 0 (DELAYED)
1.000002 linkat(AT_FDCWD</>, "/s/.drafts/1", AT_FDCWD</>, "/s/kept", 0) = 0
1.000003 linkat(AT_FDCWD</>, "/s/.drafts/2", AT_FDCWD</>, "/s/hollow", 0) = 0
1.000004 fsync(7</s>)   = 0 (DELAYED)
1.000005 linkat(AT_FDCWD</>, "/s/.drafts/1", AT_FDCWD</>, "/s/late", 0) = ?
1.000006 linkat(AT_FDCWD</>, "/s/.drafts/1", AT_FDCWD</>, "/s/old", 0) = -1 EEXIST (File exists)
1.000007 mkdirat(AT_FDCWD</>, "/s/new", 0700) = 0
1.000008 linkat(AT_FDCWD</>, "/s/.drafts/1", AT_FDCWD</>, "/s/new/orphan", 0) = 0
1.000009 fsync(7</s/new>) = 0 (DELAYED)
1.000010 fsync(7</s>) = ?
`
	root := t.TempDir()
	want := map[string]string{"kept": "data", "old": "data", "hollow": "", "late": "absent", "new/orphan": "absent"}
	for name := range want {
		path := filepath.Join(root, name)
		must(os.MkdirAll(filepath.Dir(path), 0o700))
		must(os.WriteFile(path, []byte("data"), 0o600))
	}
	readHistory(strings.ReplaceAll(trace, "/s", root)).dropUnsynced(root)
	for name, want := range want {
		got, err := os.ReadFile(filepath.Join(root, name))
		if os.IsNotExist(err) {
			got = []byte("absent")
		}
		if string(got) != want {
			t.Errorf("%s: got %q, want %q", name, got, want)
		}
	}
}
