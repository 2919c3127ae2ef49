package cache

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// A volume holds the cache's files. Tests put faults behind it. Only readAt and
// create are called concurrently.
type volume interface {
	// claim makes this process the only writer, and lists the files, oldest first.
	claim() ([]file, error)
	// claimed reports whether the claim still stands.
	claimed() bool
	release()

	// readAt reads less than len(p), without an error, at the end of the file.
	readAt(number uint64, p []byte, offset int64) (int, error)
	// create leaves no file behind if it fails, as far as it can.
	create(number uint64, data []byte) error
	// remove succeeds if the file is already gone.
	remove(number uint64) error
}

type file struct {
	number uint64
	bytes  int64
}

const (
	lockName   = "varve-cache.lock"
	fileSuffix = ".varve-cache"
)

// directory is the real volume. It ignores whatever it did not name itself.
// It keeps no file open but the lock, so a large cache needs few descriptors,
// and deleting the files gives their space back at once.
type directory struct {
	path string
	lock *os.File
}

func fileName(number uint64) string { return fmt.Sprintf("%016x%s", number, fileSuffix) }

func (d *directory) pathOf(number uint64) string { return filepath.Join(d.path, fileName(number)) }

func (d *directory) claim() ([]file, error) {
	if !d.claimed() {
		if err := d.takeLock(); err != nil {
			return nil, err
		}
	}
	return d.list()
}

func (d *directory) list() ([]file, error) {
	entries, err := os.ReadDir(d.path)
	if err != nil {
		return nil, err
	}
	var files []file
	for _, e := range entries {
		number, err := strconv.ParseUint(strings.TrimSuffix(e.Name(), fileSuffix), 16, 64)
		if err != nil || e.Name() != fileName(number) || !e.Type().IsRegular() {
			continue
		}
		info, err := e.Info()
		if err != nil {
			return nil, err
		}
		files = append(files, file{number, info.Size()})
	}
	return files, nil
}

func (d *directory) takeLock() error {
	d.release()
	if err := os.MkdirAll(d.path, 0o700); err != nil {
		return err
	}
	// Read-only, so that a cache on a read-only disk is still served.
	lock, err := os.OpenFile(filepath.Join(d.path, lockName), os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		lock.Close()
		return fmt.Errorf("locking the directory, which another process may be using: %w", err)
	}
	d.lock = lock
	return nil
}

// A lock on a file that has been deleted keeps nobody out.
func (d *directory) claimed() bool {
	if d.lock == nil {
		return false
	}
	held, err1 := d.lock.Stat()
	named, err2 := os.Stat(d.lock.Name())
	return err1 == nil && err2 == nil && os.SameFile(held, named)
}

func (d *directory) release() {
	if d.lock != nil {
		d.lock.Close()
		d.lock = nil
	}
}

func (d *directory) readAt(number uint64, p []byte, offset int64) (int, error) {
	// O_NONBLOCK means nothing for a file, but spares os.OpenFile four fcntls.
	f, err := os.OpenFile(d.pathOf(number), os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	n, err := f.ReadAt(p, offset)
	if err == io.EOF {
		err = nil
	}
	return n, err
}

func (d *directory) create(number uint64, data []byte) error {
	f, err := os.OpenFile(d.pathOf(number), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err = errors.Join(err, f.Close()); err != nil {
		return errors.Join(err, d.remove(number))
	}
	return nil
}

func (d *directory) remove(number uint64) error {
	if err := os.Remove(d.pathOf(number)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
