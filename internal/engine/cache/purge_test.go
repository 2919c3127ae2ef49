package cache

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/varvedb/varve/internal/base"
)

// inFiles counts the pages in [from, to) whose bytes are in some file.
func inFiles(t *testing.T, dir string, from, to int) (n int) {
	flush()
	var all []byte
	names, _ := filepath.Glob(filepath.Join(dir, "*"))
	for _, name := range names {
		data, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, data...)
	}
	for i := from; i < to; i++ {
		if bytes.Contains(all, contentOf(keyOf(i), 64)) {
			n++
		}
	}
	return n
}

func (c client) purge(how Purge) {
	if err := c.Purge(c.t.Context(), map[base.DatabaseID]Purge{testDB: how}); err != nil {
		c.t.Fatal(err)
	}
}

func TestPurgeErasesOneDatabaseAndKeepsItsNeighbours(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pages = diskPages / 10
		dir := t.TempDir()
		c, _ := onDisk(t, dir)
		for n := range pages { // so that they share files
			c.read(n, n+1, Point)
			c.readAs(1, n+1)
		}
		c.Evict(keyOf(0))
		c.Close()
		c, _ = onDisk(t, dir)
		if n := inFiles(t, dir, 0, pages); n != pages || !slices.Contains(c.OwnersOnDisk(), testDB) {
			t.Fatalf("at first %d pages are on disk, and its owners are %v", n, c.OwnersOnDisk())
		}
		c.Evict(keyOf(1))
		c.purge(PurgeAll)
		if n, lost := inFiles(t, dir, 0, pages), c.readAs(1, pages); n > 0 || lost > 0 || slices.Contains(c.OwnersOnDisk(), testDB) {
			t.Errorf("%d pages are left, the neighbour has lost %d, and the owners are %v", n, lost, c.OwnersOnDisk())
		}
	})
}

func TestPurgeOfUnusedPagesKeepsThoseThatABranchReads(t *testing.T) {
	for _, memoryBytes := range []int64{1, 1 << 20} {
		synctest.Test(t, func(t *testing.T) {
			dir := t.TempDir()
			c, _ := openSized(t, Config{MemoryBytes: memoryBytes, Dir: dir, DiskBytes: diskPages * 4200})
			c.read(0, 100, Point)
			c.read(0, 100, Point)
			for range 3 {
				flush()
				c.purge(PurgeUnused)
				if fetches := c.read(0, 50, Point); fetches > 0 {
					t.Errorf("with %d bytes of memory, %d pages that are in use were lost", memoryBytes, fetches)
				}
			}
			if used, unused := inFiles(t, dir, 0, 50), inFiles(t, dir, 50, 100); used != 50 || unused > 0 {
				t.Errorf("with %d bytes of memory, the disk has %d pages that are in use, and %d that are not", memoryBytes, used, unused)
			}
		})
	}
}
