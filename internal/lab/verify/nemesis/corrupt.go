package nemesis

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/varvedb/varve/internal/lab/localcluster"
)

// corruptPacks flips bytes in the database's newest packs, where the store keeps them, and
// kills every node with its cache, so that the pages must be read. It lasts for a checkpoint or
// two, and ends as docs/corruption.md advises: the objects are put back.
func (b *blow) corruptPacks() {
	const newest, flipsInEach = 6, 3
	b.lasts, b.Corrupt = 20*time.Second, true
	packs := b.Cluster.packsOf(b.roles.databaseID)
	packs = packs[:min(len(packs), newest)]
	b.say("%d packs", len(packs))
	for _, pack := range packs {
		for range flipsInEach {
			offset := b.random.Int64N(pack.size)
			flip(pack.path, offset)
			b.undo(func() { flip(pack.path, offset) })
		}
	}
	for _, n := range b.Cluster.Nodes {
		if n.ready() {
			n.end((*localcluster.Process).Kill)
			os.RemoveAll(b.Cluster.Path(n.name))
			n.start()
		}
	}
}

type packFile struct {
	path     string
	size     int64
	modified time.Time
}

// packsOf returns the files of a database's packs, newest first. Mirrors are left out.
func (c *Cluster) packsOf(databaseID string) (packs []packFile) {
	filepath.WalkDir(c.Path("store"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !strings.Contains(path, "/"+databaseID+"/pack/") || strings.Contains(path, ".mirror") {
			return nil
		}
		if info, err := entry.Info(); err == nil && info.Size() > 0 {
			packs = append(packs, packFile{path, info.Size(), info.ModTime()})
		}
		return nil
	})
	slices.SortFunc(packs, func(a, b packFile) int { return b.modified.Compare(a.modified) })
	return packs
}

// flip inverts a byte. It ignores errors, since the object may have been collected.
func flip(path string, offset int64) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer file.Close()
	var one [1]byte
	if _, err := file.ReadAt(one[:], offset); err == nil {
		file.WriteAt([]byte{^one[0]}, offset)
	}
}
