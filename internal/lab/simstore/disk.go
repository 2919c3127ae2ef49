package simstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/varvedb/varve/internal/objstore"
)

// Disk is a perfect objstore.Bucket that keeps each object in a file. A file
// gets its name only when it is whole, so a crash leaves no partial object.
type Disk struct {
	root    string // the directory of objects
	durable bool
	owner   *os.File // locked, to keep other processes out
	index   index[struct{}]
	writing nameLocks
	ready   sync.Map // directories known to exist, and to be synced if durable
}

// OpenDisk opens or creates the bucket in dir. Its objects survive the death of
// the process. If durable is set they are synced, and survive power loss too.
func OpenDisk(dir string, durable bool) (*Disk, error) {
	root, err := filepath.Abs(filepath.Join(dir, "objects"))
	if err != nil {
		return nil, err
	}
	d := &Disk{root: root, durable: durable}
	if err := errors.Join(d.makeDirectory(root), d.sync(filepath.Dir(filepath.Dir(root)))); err != nil {
		return nil, err
	}
	if d.owner, err = os.Open(root); err != nil {
		return nil, err
	}
	if err := unix.Flock(int(d.owner.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("%s is in use by another store: %w", dir, err), d.Close())
	}
	if err := d.load(); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// Close lets another process open the directory.
func (d *Disk) Close() error { return d.owner.Close() }

// Create implements objstore.Bucket.
func (d *Disk) Create(ctx context.Context, name string, data []byte) error {
	d.writing.lock(name)
	defer d.writing.unlock(name)
	if _, taken := d.index.get(name); taken {
		return objstore.ErrExists
	}
	return d.write(ctx, name, data)
}

// Put stores data under name whether or not it is taken.
func (d *Disk) Put(ctx context.Context, name string, data []byte) error {
	d.writing.lock(name)
	defer d.writing.unlock(name)
	return d.write(ctx, name, data)
}

func (d *Disk) write(ctx context.Context, name string, data []byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	stem, now := d.stem(name), time.Now()
	err := d.publish(stem, data, now)
	if errors.Is(err, syscall.ENAMETOOLONG) {
		return fmt.Errorf("%w: %w", objstore.ErrRejected, err)
	} else if err != nil {
		_ = os.Remove(stem + partialSuffix) // failing that, the next start does
		return err
	}
	d.index.set(name, indexed[struct{}]{bytes: int64(len(data)), modified: now.UnixNano()})
	return nil
}

func (d *Disk) publish(stem string, data []byte, modified time.Time) error {
	directory, partial := filepath.Dir(stem+objectSuffix), stem+partialSuffix
	if err := d.makeDirectory(directory); err != nil {
		return err
	}
	if err := os.WriteFile(partial, data, 0o644); err != nil {
		return err
	}
	// The file system's own stamp is coarse, and would change at a restart.
	if err := os.Chtimes(partial, time.Time{}, modified); err != nil {
		return err
	}
	if err := d.sync(partial); err != nil {
		return err
	}
	if err := os.Rename(partial, stem+objectSuffix); err != nil {
		return err
	}
	return d.sync(directory)
}

func (d *Disk) makeDirectory(path string) error {
	if _, ok := d.ready.Load(path); ok {
		return nil
	}
	parent := filepath.Dir(path)
	if path != d.root {
		if err := d.makeDirectory(parent); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(path, 0o755); err != nil {
		return err
	}
	if err := d.sync(parent); err != nil {
		return err
	}
	d.ready.Store(path, nil)
	return nil
}

func (d *Disk) sync(path string) error {
	if !d.durable {
		return nil
	}
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// Get implements objstore.Bucket. A range is cut off at the object's end.
func (d *Disk) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	if err := errors.Join(ctx.Err(), checkRange(r)); err != nil {
		return nil, err
	}
	if _, ok := d.index.get(name); !ok {
		return nil, objstore.ErrNotFound
	}
	f, err := os.Open(d.stem(name) + objectSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, objstore.ErrNotFound
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	offset, length := clamp(r, info.Size())
	data := make([]byte, length)
	if _, err := f.ReadAt(data, offset); err != nil {
		return nil, fmt.Errorf("read %s: %w", f.Name(), err)
	}
	return data, nil
}

// List implements objstore.Bucket. It does no I/O.
func (d *Disk) List(ctx context.Context, prefix, after string, limit int) ([]objstore.Entry, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return d.index.list(prefix, after, limit), nil
}

// Delete implements objstore.Bucket.
func (d *Disk) Delete(ctx context.Context, names []string) error {
	if err := errors.Join(ctx.Err(), checkBatch(names)); err != nil {
		return err
	}
	for _, name := range names {
		if err := d.remove(name); err != nil {
			return err
		}
	}
	return nil
}

func (d *Disk) remove(name string) error {
	d.writing.lock(name)
	defer d.writing.unlock(name)
	if _, ok := d.index.get(name); !ok {
		return nil
	}
	path := d.stem(name) + objectSuffix
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	d.index.delete(name)
	return d.sync(filepath.Dir(path))
}
