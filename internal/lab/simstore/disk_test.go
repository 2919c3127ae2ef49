package simstore

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/buckettest"
)

func openDisk(t *testing.T, dir string, durable bool) *Disk {
	t.Helper()
	d, err := OpenDisk(dir, durable)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = d.Close() })
	return d
}

func TestBuckets(t *testing.T) {
	t.Run("memory", func(t *testing.T) { buckettest.Run(t, NewMemory()) })
	t.Run("disk", func(t *testing.T) { buckettest.Run(t, openDisk(t, t.TempDir(), false)) })
	t.Run("store", func(t *testing.T) { buckettest.Run(t, New(NewMemory(), 1).Bucket("a")) })
}

func TestDiskKeepsAnyNameAcrossARestart(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new")
	w := world{T: t, Conn: New(openDisk(t, dir, true), 1).Connect("a")}
	names := []string{"a", "a/", "a/b", "a//b", "a.obj/c", "a.obj-partial", "a.obj-partial/x", "a%2Fb", "a%/b",
		"../../x", "..", ".", "./y", "/z", "é ?\x01/ü"}
	w.create(append(names, "deleted")...)
	w.expect(w.Delete(ctx, []string{"deleted"}), nil)
	w.expect(w.Create(ctx, strings.Repeat("x", 300), nil), objstore.ErrRejected)
	before, _ := w.List(ctx, "", "", 0)
	if _, err := OpenDisk(dir, false); err == nil {
		t.Fatal("two stores share a directory")
	}
	w.expect(w.store.backing.(*Disk).Close(), nil)

	partial := filepath.Join(dir, "objects", "torn"+partialSuffix)
	w.expect(os.WriteFile(partial, nil, 0o644), nil)
	w.expect(os.WriteFile(filepath.Join(dir, "objects", ".DS_Store"), nil, 0o644), nil)
	w.Conn = New(openDisk(t, dir, false), 1).Connect("a")
	after, _ := w.List(ctx, "", "", 0)
	if diff := cmp.Diff(before, after); diff != "" || len(after) != len(names) {
		t.Errorf("%d objects, want %d (-before +after)\n%s", len(after), len(names), diff)
	}
	for _, name := range names {
		w.equal(w.read(name), name)
		w.expect(w.Create(ctx, name, nil), objstore.ErrExists)
	}
	if _, err := os.Stat(partial); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the partial file is still there: %v", err)
	}
}

func TestReadsDuringOverwritesSeeWholeVersions(t *testing.T) {
	c := New(openDisk(t, t.TempDir(), false), 1).Connect("a")
	inParallel(4, func(worker int) {
		for i := range 300 {
			size := byte(1 + (worker+i)%250)
			_, putErr := c.Put(ctx, "x", bytes.Repeat([]byte{size}, int(size)), false)
			data, err := c.Get(ctx, "x", whole)
			if putErr != nil || err != nil || len(data) != int(data[0]) {
				t.Errorf("read %v: %v, %v", data, putErr, err)
				return
			}
		}
	})
}
