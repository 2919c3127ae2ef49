package cache

import (
	"os"
	"syscall"
	"time"
)

// roomWait is how long Room waits for a disk that may be hung.
const roomWait = 10 * time.Second

// Room returns the space that a cache in dir could take: what is free, and what an earlier cache there holds. It creates dir.
func Room(dir string) (bytes int64, _ error) {
	type result struct {
		bytes int64
		err   error
	}
	done := make(chan result, 1)
	go func() {
		bytes, err := (&directory{path: dir}).room()
		done <- result{bytes, err}
	}()
	select {
	case r := <-done:
		return r.bytes, r.err
	case <-time.After(roomWait):
		return 0, errSlowDisk
	}
}

func (d *directory) room() (bytes int64, _ error) {
	if err := os.MkdirAll(d.path, 0o700); err != nil {
		return 0, err
	}
	var disk syscall.Statfs_t
	if err := syscall.Statfs(d.path, &disk); err != nil {
		return 0, err
	}
	files, err := d.list()
	for _, f := range files {
		bytes += f.bytes
	}
	return bytes + int64(disk.Bavail)*int64(disk.Bsize), err
}
