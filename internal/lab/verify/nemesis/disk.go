package nemesis

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/varvedb/varve/internal/lab/localcluster"
)

// diskFate is something that happens to a node's cache. Errors are ignored, since a
// live node adds and removes files all the time.
type diskFate struct {
	name string
	do   func(b *blow, dir string)
}

func (f diskFate) befall(b *blow) {
	if f.do != nil {
		b.say("cache %s", f.name)
		f.do(b, b.Cluster.Path(b.victim.name))
	}
}

var (
	wiped = diskFate{"wiped", func(_ *blow, dir string) { os.RemoveAll(dir) }}

	// old brings back the disk that the node had when this last befell it.
	old = diskFate{"old", func(_ *blow, dir string) {
		os.Rename(dir, dir+".swap")
		os.Rename(dir+".old", dir)
		os.Rename(dir+".swap", dir+".old")
	}}

	corrupted = diskFate{"damaged", eachFile(func(random *rand.Rand, file *os.File, size int64) {
		for range 1 + size>>14 {
			file.WriteAt([]byte{byte(random.Uint32())}, random.Int64N(size))
		}
	})}

	torn = diskFate{"torn", eachFile(func(random *rand.Rand, file *os.File, size int64) {
		file.Truncate(random.Int64N(size))
		if random.IntN(2) == 0 {
			file.Truncate(size) // the length was saved, but not the bytes
		}
	})}

	// full fails writes beyond the start of a file, where Linux's prlimit is at hand.
	full = diskFate{"full", func(b *blow, _ string) {
		limit := func(bytes string) {
			b.victim.signal(func(p *localcluster.Process) {
				if err := exec.Command("prlimit", "--pid", fmt.Sprint(p.PID()), "--fsize="+bytes+":").Run(); err != nil {
					fmt.Fprintln(b.Out, "could not fill a disk:", err)
				}
			})
		}
		limit("65536")
		b.undo(func() { limit("unlimited") })
	}}
)

func eachFile(spoil func(random *rand.Rand, file *os.File, size int64)) func(*blow, string) {
	return func(b *blow, dir string) {
		paths, _ := filepath.Glob(filepath.Join(dir, "*"))
		for _, path := range paths {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			if err != nil {
				continue
			}
			if info, err := file.Stat(); err == nil && info.Size() > 0 {
				spoil(b.random, file, info.Size())
			}
			file.Close()
		}
	}
}
