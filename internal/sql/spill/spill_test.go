package spill

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func create(t *testing.T, d *Dir, database string) *File {
	f, err := d.Create(database)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func TestCorruptOrShortFileFails(t *testing.T) {
	f := create(t, Open(t.TempDir(), 1000), "d")
	defer f.Close()
	first, _ := f.Append([]byte("first"))
	second, _ := f.Append([]byte("second"))
	if got, err := f.Read(second, nil); err != nil || string(got) != "second" {
		t.Fatalf("%q, %v", got, err)
	}
	f.file.WriteAt([]byte("F"), 0)
	f.file.Truncate(8)
	for _, b := range []Block{first, second} {
		if _, err := f.Read(b, nil); !errors.Is(err, ErrFailed) {
			t.Errorf("got %v", err)
		}
	}
}

func TestEachDatabaseGetsHalf(t *testing.T) {
	d := Open(t.TempDir(), 100)
	a, b, c := create(t, d, "a"), create(t, d, "b"), create(t, d, "c")
	for _, step := range []struct {
		file  *File
		bytes int
		want  error
	}{{a, 50, nil}, {a, 1, ErrFull}, {b, 40, nil}, {c, 11, ErrFull}, {c, 10, nil}} {
		if _, err := step.file.Append(make([]byte, step.bytes)); err != step.want {
			t.Errorf("%d more for %s: got %v, want %v", step.bytes, step.file.database, err, step.want)
		}
	}
	a.Close()
	b.Close()
	c.Close()
	if used, written := d.Stats(); used != 0 || written != 100 {
		t.Errorf("%d used, %d written", used, written)
	}
}

func TestNothingIsLeftBehind(t *testing.T) {
	path := t.TempDir()
	os.WriteFile(filepath.Join(path, "spill-1"), nil, 0o600)
	d := Open(path, 100)
	defer create(t, d, "d").Close()
	if left, _ := os.ReadDir(path); len(left) > 0 {
		t.Errorf("found %v", left)
	}
	os.Remove(path) // as when a disk is replaced
	create(t, d, "d").Close()
}
