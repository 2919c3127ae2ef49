// Package spill keeps on local disk the rows that a statement cannot hold in memory.
//
// Invariants:
//   - A file is unlinked as soon as it is made, so it cannot outlive its process.
//   - Every block is checked as it is read, against a checksum that stayed in memory. So a disk
//     that is lost, full or corrupt fails the statement, and never changes its answer.
//   - The files of a node fit its limit, and those of one database fit half of that.
package spill

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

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

	mu         sync.Mutex
	usedBytes  int64
	byDatabase map[string]int64
	written    int64
}

// Open returns a directory, which is made when it is first needed. It removes
// any file that an earlier process did not live to unlink.
func Open(path string, limitBytes int64) *Dir {
	entries, _ := os.ReadDir(path)
	for _, entry := range entries {
		if ours, _ := filepath.Match(filePattern, entry.Name()); ours {
			os.Remove(filepath.Join(path, entry.Name())) // it is empty, so no harm if that fails
		}
	}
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
	if err := os.MkdirAll(d.path, 0o700); err != nil {
		return nil, failed(err)
	}
	file, err := os.CreateTemp(d.path, filePattern)
	if err != nil {
		return nil, failed(err)
	}
	os.Remove(file.Name()) // or else Open will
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
	if _, err := f.file.WriteAt(data, b.offset); err != nil {
		return Block{}, failed(err)
	}
	return b, nil
}

// Read returns a block, in buf if that is large enough.
func (f *File) Read(b Block, buf []byte) ([]byte, error) {
	if cap(buf) < b.Bytes {
		buf = make([]byte, b.Bytes)
	}
	buf = buf[:b.Bytes]
	if _, err := f.file.ReadAt(buf, b.offset); err != nil {
		return nil, failed(err)
	}
	if codec.Sum(buf) != b.sum {
		return nil, failed(errors.New("checksum mismatch"))
	}
	return buf, nil
}

// Close frees the file's space. It does nothing to a nil File.
func (f *File) Close() {
	if f != nil {
		f.file.Close()
		f.dir.release(f.database, f.bytes)
	}
}
