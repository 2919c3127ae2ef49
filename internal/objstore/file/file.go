// Package file is a Bucket in a local directory, for running on one machine.
// Each object is a file of the same name. Several processes may share it.
package file

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/varvedb/varve/internal/objstore"
)

const (
	// draftDir holds files until they are complete. No name starts with a dot.
	draftDir = ".drafts"
	// draftLife is the age at which a draft must belong to a dead process.
	draftLife = time.Hour
	// maxWriters bounds the threads that sit in fsync.
	maxWriters = 128
)

type bucket struct {
	root    string
	writers *semaphore.Weighted
	sweep   sync.Once
	// durableDirs are the directories known to survive a power cut. None is ever
	// removed, because that would race with creates in it.
	durableDirs sync.Map
}

// Address implements objstore.Addressed.
func (b *bucket) Address() string { return "file://" + b.root }

// Via is for objstore.Via. A link or a mount can give one directory another path.
func (b *bucket) Via(address string) objstore.Bucket {
	path, isFile := strings.CutPrefix(address, "file://")
	if !isFile {
		return nil
	}
	here, _ := os.Stat(b.root)
	if there, _ := os.Stat(path); !os.SameFile(here, there) {
		return nil
	}
	return b
}

// Open returns the Bucket in dir, which the first create makes if need be.
func Open(dir string) (objstore.Bucket, error) {
	root, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if info, err := os.Stat(root); err == nil && !info.IsDir() {
		return nil, fmt.Errorf("%s is not a directory", root)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return &bucket{root: root, writers: semaphore.NewWeighted(maxWriters)}, nil
}

// Reopen returns a Bucket that makes anew any directory that has gone. This one never does: its
// user takes the objects there for stored, and must not go on in an empty directory.
func (b *bucket) Reopen() objstore.Bucket { return &bucket{root: b.root, writers: b.writers} }

func (b *bucket) path(name string) (string, error) {
	if !fs.ValidPath(name) || name[0] == '.' {
		return "", fmt.Errorf("%w: %q cannot name a file", objstore.ErrRejected, name)
	}
	return filepath.Join(b.root, name), nil
}

// Create writes a draft and then links it, which is atomic and, unlike a
// rename, fails if the name is taken.
func (b *bucket) Create(ctx context.Context, name string, data []byte) error {
	path, err := b.path(name)
	if err != nil {
		return err
	}
	if err := b.writers.Acquire(ctx, 1); err != nil {
		return err
	}
	defer b.writers.Release(1)
	b.sweep.Do(b.removeOldDrafts)
	drafts, dir := filepath.Join(b.root, draftDir), filepath.Dir(path)
	if err := errors.Join(b.makeDir(drafts), b.makeDir(dir)); err != nil {
		return classify(err)
	}
	draft, err := os.CreateTemp(drafts, "")
	if err != nil {
		b.durableDirs.Delete(drafts) // it holds no object, so a cleaner of empty directories may have removed it
		return classify(err)
	}
	defer os.Remove(draft.Name())
	_, err = draft.Write(data)
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return classify(err)
	}
	switch err := os.Link(draft.Name(), path); {
	case errors.Is(err, fs.ErrExist):
		return objstore.ErrExists
	case err != nil:
		return classify(err)
	}
	return syncDir(dir)
}

// makeDir makes dir and its parents, durably. A directory that exists may have
// been made a moment ago by someone else, so its parent is synced all the same.
func (b *bucket) makeDir(dir string) error {
	parent := filepath.Dir(dir)
	if _, ok := b.durableDirs.Load(dir); ok || parent == dir {
		return nil
	}
	if _, err := os.Stat(parent); len(dir) > len(b.root) || err != nil {
		if err := b.makeDir(parent); err != nil {
			return err
		}
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := syncDir(parent); err != nil {
		return err
	}
	b.durableDirs.Store(dir, nil)
	return nil
}

func syncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

func (b *bucket) removeOldDrafts() {
	dir := filepath.Join(b.root, draftDir)
	drafts, _ := os.ReadDir(dir)
	for _, d := range drafts {
		if info, err := d.Info(); err == nil && time.Since(info.ModTime()) > draftLife {
			_ = os.Remove(filepath.Join(dir, d.Name()))
		}
	}
}

func (b *bucket) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	path, err := b.path(name)
	if err = errors.Join(err, ctx.Err()); err != nil {
		return nil, err
	}
	f, err := os.Open(path)
	if isAbsent(err) {
		return nil, objstore.ErrNotFound
	} else if err != nil {
		return nil, classify(err)
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	if info.IsDir() {
		return nil, objstore.ErrNotFound
	}
	// A name shows before its creator has synced it, yet whoever reads an object
	// takes it for durable. Parts are read only through pointers that already are.
	if r == (objstore.Range{}) {
		if err := syncDir(filepath.Dir(path)); err != nil {
			return nil, err
		}
	}
	length := max(info.Size()-r.Offset, 0)
	if r.Length > 0 {
		length = min(length, r.Length)
	}
	data := make([]byte, length)
	n, err := f.ReadAt(data, r.Offset)
	if err != nil && err != io.EOF {
		return nil, err
	}
	return data[:n], nil
}

func (b *bucket) Delete(ctx context.Context, names []string) error {
	dirs := map[string]bool{}
	for _, name := range names {
		path, err := b.path(name)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if err := syscall.Unlink(path); err == nil {
			dirs[filepath.Dir(path)] = true
		} else if !isAbsent(err) {
			return classify(&fs.PathError{Op: "unlink", Path: path, Err: err})
		}
	}
	for dir := range dirs {
		if err := syncDir(dir); err != nil {
			return err
		}
	}
	return nil
}

func isAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

// classify marks the errors that will not pass. A full disk may.
func classify(err error) error {
	for _, lasting := range []error{fs.ErrPermission, errors.ErrUnsupported, syscall.EROFS, syscall.ENOTDIR, syscall.EISDIR, syscall.ENAMETOOLONG, syscall.EXDEV} {
		if errors.Is(err, lasting) {
			return fmt.Errorf("%w: %w", objstore.ErrRejected, err)
		}
	}
	return err
}
