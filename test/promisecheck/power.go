package main

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// With -file-store the nodes share a directory, and strace notes their links and syncs. A cut of the power then takes all
// that POSIX lets it take: names in a directory that has not been synced since, and the bytes of a file that has not.

func (c *cluster) storeURL() string {
	if *fileStore {
		return "file://" + c.files()
	}
	return cmp.Or(*otherStore, "s3://check/v")
}

func (c *cluster) files() string { return c.dir + "/store/files" }

// trace has strace follow a command, which keeps its process id. Syncs are slowed, so that a cut finds some under way.
func (c *cluster) trace(cmd *exec.Cmd) {
	strace, err := exec.LookPath("strace")
	must(err)
	dir, err := os.MkdirTemp(c.dir, "trace-")
	must(err)
	cmd.Args = append([]string{strace, "-D", "-ff", "--seccomp-bpf", "-ttt", "-y", "-o", dir + "/thread", "-e", "signal=KILL",
		"-e", "trace=fsync,linkat,mkdirat", "-e", "inject=fsync:delay_enter=30ms", cmd.Path}, cmd.Args[1:]...)
	cmd.Path = strace
}

var (
	tracedSync = regexp.MustCompile(`^(\d+)\.(\d+) fsync\(\d+<(.*)>\) += 0`)
	tracedName = regexp.MustCompile(`^(\d+)\.(\d+) (?:mkdirat\(|linkat\([^"]*"([^"]*)")[^"]*"([^"]*)"`)
)

// A diskHistory says when each call began.
type diskHistory struct {
	synced map[string]int64  // the last sync of a path that finished
	named  map[string]int64  // the first link or mkdir that may have made a path
	source map[string]string // what that linked
}

func readHistory(trace string) diskHistory {
	h := diskHistory{map[string]int64{}, map[string]int64{}, map[string]string{}}
	for line := range strings.Lines(trace) {
		if m := tracedSync.FindStringSubmatch(line); m != nil {
			h.synced[m[3]] = max(h.synced[m[3]], num(m[1]+m[2]))
		} else if m := tracedName.FindStringSubmatch(line); m != nil && !strings.Contains(line, "= -1") {
			if at, path := num(m[1]+m[2]), m[4]; h.named[path] == 0 || at < h.named[path] {
				h.named[path], h.source[path] = at, m[3]
			}
		}
	}
	return h
}

// dropUnsynced returns how many names and files it took from the tree.
func (h diskHistory) dropUnsynced(root string) (dropped int) {
	must(filepath.WalkDir(root, func(path string, d fs.DirEntry, err error) error {
		switch at := h.named[path]; {
		case err != nil || at == 0: // it outlived an earlier cut
			return err
		case h.synced[filepath.Dir(path)] < at:
			dropped++
			if err := os.RemoveAll(path); err != nil || !d.IsDir() {
				return err
			}
			return fs.SkipDir
		case !d.IsDir() && h.synced[h.source[path]] == 0:
			dropped++
			return os.Truncate(path, 0)
		}
		return nil
	}))
	return dropped
}

// takeTraces waits until every thread's trace says that it has ended, and then returns and removes them all.
func (c *cluster) takeTraces() string {
	var all strings.Builder
	paths, _ := filepath.Glob(c.dir + "/trace-*/*")
	for start := time.Now(); len(paths) > 0; {
		text, err := os.ReadFile(paths[0])
		must(err)
		if strings.HasSuffix(string(text), "+++\n") {
			all.Write(text)
			must(os.Remove(paths[0]))
			paths = paths[1:]
		} else if time.Since(start) < time.Minute {
			time.Sleep(20 * time.Millisecond)
		} else {
			must(fmt.Errorf("%s has no end", paths[0]))
		}
	}
	return all.String()
}

func (f nemesis) cutPower() {
	if !*fileStore {
		must(fmt.Errorf("power-cut needs -file-store"))
	}
	f.destroy()
	h := readHistory(f.takeTraces())
	if len(h.named) == 0 {
		must(fmt.Errorf("the traces show no write to the store"))
	}
	fmt.Println("   the cut took", h.dropUnsynced(f.files()), "of", len(h.named), "new names")
	f.startNodes()
}
