package cache

import (
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
)

// faultyVolume is a real directory with faults in front of it. It fails the
// test if a write would take the files over the cache's limit.
type faultyVolume struct {
	*directory
	t          testing.TB
	limitBytes int64

	mu     sync.Mutex
	faults faults
}

type faults struct {
	readErr, writeErr error
	capacityBytes     int64         // zero for no end of space
	hang              chan struct{} // all I/O waits until it is closed
}

func (v *faultyVolume) set(f faults) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.faults = f
}

func (v *faultyVolume) enter() faults {
	v.mu.Lock()
	f := v.faults
	v.mu.Unlock()
	if f.hang != nil {
		<-f.hang
	}
	return f
}

func (v *faultyVolume) claim() ([]file, error) {
	v.enter()
	return v.directory.claim()
}

func (v *faultyVolume) readAt(number uint64, p []byte, offset int64) (int, error) {
	if err := v.enter().readErr; err != nil {
		return 0, err
	}
	return v.directory.readAt(number, p, offset)
}

func (v *faultyVolume) create(number uint64, data []byte) error {
	f, total := v.enter(), int64(len(data))
	for _, name := range v.files() {
		if info, err := os.Stat(name); err == nil {
			total += info.Size()
		}
	}
	switch {
	case total > v.limitBytes:
		v.t.Errorf("files would take %d bytes, over the limit of %d", total, v.limitBytes)
	case f.writeErr != nil:
		return f.writeErr
	case f.capacityBytes > 0 && total > f.capacityBytes:
		return syscall.ENOSPC
	}
	return v.directory.create(number, data)
}

func (v *faultyVolume) remove(number uint64) error {
	if err := v.enter().writeErr; err != nil {
		return err
	}
	return v.directory.remove(number)
}

func (v *faultyVolume) files() []string {
	names, _ := filepath.Glob(filepath.Join(v.path, "????????????????"+fileSuffix))
	return names
}

// rewrite passes every cache file through change.
func (v *faultyVolume) rewrite(change func(i int, data []byte) []byte) {
	for i, name := range v.files() {
		data, err := os.ReadFile(name)
		if err == nil {
			err = os.WriteFile(name, change(i, data), 0o600)
		}
		if err != nil {
			v.t.Fatal(err)
		}
	}
}

// diskPages is about how many pages the tests' disk holds.
const diskPages = 1000

// onDisk opens a cache whose memory is too small to hold anything.
func onDisk(t testing.TB, dir string) (client, *faultyVolume) {
	return openSized(t, Config{MemoryBytes: 1, Dir: dir, DiskBytes: diskPages * 4200})
}

func openSized(t testing.TB, cfg Config) (client, *faultyVolume) {
	v := &faultyVolume{directory: &directory{path: cfg.Dir}, t: t, limitBytes: cfg.DiskBytes}
	return newClient(t, v, cfg), v
}
