package db_test

import (
	"archive/zip"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/page"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tool/check"
)

// These buckets have what only corruption brings about: a quarantine with tombstones, and
// placeholders. The corrupt object has been put back, so that all of it can be read.

var writeBucket = flag.String("write-bucket", "", "`name` of a bucket to add to testdata/buckets")

func TestWriteBucket(t *testing.T) {
	if *writeBucket == "" {
		t.Skip("run with -write-bucket NAME")
	}
	inWorld(t, func(w *world) {
		t := newTable(w)
		putBack := t.corrupt(t.Manifest().Checkpoint.Data, page.Interior, false, t.env("second"))
		var odd kv.Batch
		for i := 1; i < tableKeys; i += 2 {
			odd.Writes = append(odd.Writes, kv.Write{Key: fmt.Appendf(nil, "%05d", i)})
		}
		t.commit(t.DB, odd)
		t.must(t.Checkpoint(t.Context()))
		t.must(t.overwrite(t.DB, 100, "new"))
		t.must(t.Checkpoint(t.Context()))
		t.must(t.Close(t.Context()))
		t.must(putBack())
		w.saveBucket(filepath.Join("testdata", "buckets", *writeBucket+".zip"))
	})
}

func (w *world) saveBucket(path string) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
	w.must(err)
	defer file.Close()
	archive := zip.NewWriter(file)
	entries, err := w.objects.List(w.Context(), "", "", objstore.MaxBatch)
	w.must(err)
	for _, entry := range entries {
		data, err := w.objects.Get(w.Context(), entry.Name, objstore.Range{})
		w.must(err)
		object, err := archive.Create(entry.Name)
		w.must(err)
		_, err = object.Write(data)
		w.must(err)
	}
	w.must(archive.Close())
}

func (w *world) loadBucket(path string) {
	archive, err := zip.OpenReader(path)
	w.must(err)
	defer archive.Close()
	for _, file := range archive.File {
		data, err := fs.ReadFile(archive, file.Name)
		w.must(err)
		w.must(w.objects.Create(w.Context(), file.Name, data))
	}
}

func TestOldQuarantinesAreStillRead(t *testing.T) {
	paths, _ := filepath.Glob("testdata/buckets/*.zip")
	if len(paths) == 0 {
		t.Fatal("there are no buckets")
	}
	for _, path := range paths {
		synctest.Test(t, func(t *testing.T) {
			w := &world{T: t, id: base.DatabaseID{1}, objects: simstore.NewMemory()}
			w.loadBucket(path)
			report, err := check.Run(t.Context(), dbtest.NewEnv(t, w.objects), w.id, true)
			d := w.openIn(dbtest.NewEnv(t, w.objects), smallPages)
			if err != nil || len(report.Problems) > 0 || d.Manifest().Checkpoint.Quarantine.Tombstones.IsZero() {
				t.Fatalf("%s: the check gave %q, %v; the quarantine is %+v", path, report.Problems, err, d.Manifest().Checkpoint.Quarantine)
			}
			got := w.contents(d)
			for i := 0; i < tableKeys; i += 2 {
				want := "old1"
				if i%100 == 0 {
					want = "new100"
				} else if i%53 == 0 {
					want = "old53"
				}
				if value := got[fmt.Sprintf("%05d", i)]; value != want || len(got) != tableKeys/2 {
					t.Fatalf("%s: of %d keys, %d is %q and not %q", path, len(got), i, value, want)
				}
			}
		})
	}
}
