package main

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"
)

// hangCache hangs a node's cache disk. All that is on it is in the store too, so every node must serve while that lasts.
func (f nemesis) hangCache(n *node, restart bool) {
	var mends []func() bool
	must(filepath.WalkDir(n.cache, func(path string, d fs.DirEntry, err error) error {
		if err != nil || !d.IsDir() {
			return err
		}
		mend, err := hangDisk(path)
		mends = append(mends, mend)
		return err
	}))
	f.wait(12, 18)
	if restart {
		n.end(syscall.SIGTERM)
		f.start(&n.process)
	}
	if *overlap == 1 {
		serves("the hang of the disk of "+n.name, coldRead+"; "+anyCommit, watched(), 0, 1, 2)
	}
	struck := false
	for _, mend := range mends {
		struck = mend() || struck
	}
	fmt.Println("   the node waited for its disk:", struck)
}

// coldRead reads more than a small memory keeps.
const coldRead = "SELECT (SELECT SUM(CRC32(data)) FROM img), (SELECT SUM(CRC32(pad)) FROM bulk), (SELECT SUM(ver) FROM log)"
