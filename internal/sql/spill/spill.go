// Package spill keeps on local disk the rows that a statement cannot hold in memory.
//
// Invariants:
//   - A file is unlinked as soon as it is made, so it cannot outlive its process.
//   - Every block is checked as it is read, against a checksum that stayed in memory. So a disk
//     that is lost, full or corrupt fails the statement, and never changes its answer.
//   - No call waits for the disk for longer than hangLimit.
//   - The files of a node fit its limit, and those of one database fit half of that.
package spill

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/varvedb/varve/internal/base/codec"
)

var (
	// ErrFull means that a node or a database has spilled as much as it may.
	ErrFull = errors.New("no room is left for temporary files")
	// ErrFailed means that the disk refused a write, or did not give back what was written.
	ErrFailed = errors.New("a temporary file failed")
)

const filePattern = "spill-*"

// Dir is a node's directory of spill files.
type Dir struct {
	path       string
	limitBytes int64
	hung       atomic.Int32 // calls that have been given up, and have not returned

	mu         sync.Mutex
	usedBytes  int64
	byDatabase map[string]int64
	written    int64
}

// Open returns a directory, which is made when it is first needed. It removes
// any file that an earlier process did not live to unlink.
func Open(path string, limitBytes int64) *Dir {
	// The files are empty, so no harm is done if this fails, or goes on after Open has returned.
	_ = new(Dir).await(openLimit, func() error {
		entries, err := os.ReadDir(path)
		for _, entry := range entries {
			if ours, _ := filepath.Match(filePattern, entry.Name()); ours {
				os.Remove(filepath.Join(path, entry.Name()))
			}
		}
		return err
	})
	return &Dir{path: path, limitBytes: limitBytes, byDatabase: map[string]int64{}}
}

// Stats returns the bytes in files now, and all that have ever been written.
func (d *Dir) Stats() (usedBytes, writtenBytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.usedBytes, d.written
}

func (d *Dir) reserve(database string, bytes int64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.usedBytes+bytes > d.limitBytes || d.byDatabase[database]+bytes > d.limitBytes/2 {
		return ErrFull
	}
	d.usedBytes += bytes
	d.byDatabase[database] += bytes
	d.written += bytes
	return nil
}

func (d *Dir) release(database string, bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.usedBytes -= bytes
	d.byDatabase[database] -= bytes
	if d.byDatabase[database] == 0 {
		delete(d.byDatabase, database)
	}
}

// File is a sequence of blocks. It is for one goroutine.
type File struct {
	dir      *Dir
	database string
	file     *os.File
	bytes    int64
}

// Block says where some bytes are in a File, and what they must be.
type Block struct {
	offset int64
	Bytes  int
	sum    uint64
}

// Create returns an empty file that counts against a database's share.
func (d *Dir) Create(database string) (*File, error) {
	var file *os.File // if it comes too late, the garbage collector closes it
	err := d.guard(func() (err error) {
		if err = os.MkdirAll(d.path, 0o700); err != nil {
			return err
		}
		if file, err = os.CreateTemp(d.path, filePattern); err == nil {
			os.Remove(file.Name()) // or else Open will
		}
		return err
	})
	if err != nil {
		return nil, failed(err)
	}
	return &File{dir: d, database: database, file: file}, nil
}

// failed hides the path, which is no business of a client's.
func failed(err error) error {
	if onPath, ok := errors.AsType[*os.PathError](err); ok {
		err = onPath.Err
	}
	return fmt.Errorf("%w: %v", ErrFailed, err)
}

// Append writes a block at the end of the file.
func (f *File) Append(data []byte) (Block, error) {
	if err := f.dir.reserve(f.database, int64(len(data))); err != nil {
		return Block{}, err
	}
	b := Block{f.bytes, len(data), codec.Sum(data)}
	f.bytes += int64(len(data))
	// A write that is given up may go on while the caller reuses data, but nobody will read its block.
	err := f.dir.guard(func() error {
		_, err := f.file.WriteAt(data, b.offset)
		return err
	})
	if err != nil {
		return Block{}, failed(err)
	}
	return b, nil
}

// Read returns a block, in buf if that is large enough.
func (f *File) Read(b Block, buf []byte) ([]byte, error) {
	data := make([]byte, b.Bytes) // not buf, which a read that is given up could overwrite later
	err := f.dir.guard(func() error {
		_, err := f.file.ReadAt(data, b.offset)
		return err
	})
	switch {
	case err != nil:
		return nil, failed(err)
	case codec.Sum(data) != b.sum:
		return nil, failed(errors.New("checksum mismatch"))
	case cap(buf) < b.Bytes:
		return data, nil
	}
	return append(buf[:0], data...), nil
}

// Close frees the file's space. It does nothing to a nil File.
func (f *File) Close() {
	if f != nil {
		if f.dir.guard(f.file.Close) == errHung {
			go f.file.Close()
		}
		f.dir.release(f.database, f.bytes)
	}
}
