package cache

import (
	"os"
	"path/filepath"
	"testing"
)

// Otherwise each restart would shrink a full cache.
func TestRoomCountsTheCachesOwnFiles(t *testing.T) {
	const sparseBytes = 1 << 40 // far more than others can take of the disk meanwhile
	dir := t.TempDir()
	before, err := Room(dir)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{fileName(1), "another's"} {
		if err := os.WriteFile(filepath.Join(dir, name), nil, 0o600); err != nil {
			t.Fatal(err)
		} else if err := os.Truncate(filepath.Join(dir, name), sparseBytes); err != nil {
			t.Fatal(err)
		}
	}
	if after, err := Room(dir); err != nil || after-before < sparseBytes/2 || after-before > sparseBytes*3/2 {
		t.Errorf("the room went from %d to %d, with %v", before, after, err)
	}
}
