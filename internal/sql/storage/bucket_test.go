package storage_test

import (
	"archive/zip"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/sql/storage"
)

// These buckets have what only an unfinished job leaves: its hold, its runs, and ingested pages.

var writeBucket = flag.String("write-bucket", "", "store a bucket of this `name`, as this build writes it")

func (f *fixture) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func TestWriteBucket(t *testing.T) {
	if *writeBucket == "" {
		t.Skip("run with -write-bucket NAME")
	}
	withSortedJobs(t, func(f *fixture, _ *simstore.Store) {
		f.inBackground(longRewrite)
		for f.db().Manifest().Checkpoint.Ingested == 0 {
			time.Sleep(time.Millisecond)
		}
		f.start()
		f.checkpoint()
		time.Sleep(time.Minute)
		f.must(f.db().Close(f.t.Context()))

		file, err := os.OpenFile(filepath.Join("testdata", "buckets", *writeBucket+".zip"), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
		f.must(err)
		defer file.Close()
		archive := zip.NewWriter(file)
		entries, err := f.bucket.List(f.t.Context(), "", "", objstore.MaxBatch)
		f.must(err)
		for _, entry := range entries {
			data, err := f.bucket.Get(f.t.Context(), entry.Name, objstore.Range{})
			f.must(err)
			object, err := archive.Create(entry.Name)
			f.must(err)
			_, err = object.Write(data)
			f.must(err)
		}
		f.must(archive.Close())
	})
}

func TestOldUnfinishedJobsAreStillRead(t *testing.T) {
	defer storage.SortEveryJob()()
	paths, _ := filepath.Glob("testdata/buckets/*.zip")
	if len(paths) == 0 {
		t.Fatal("there are no buckets")
	}
	for _, path := range paths {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Hour) // virtual time begins where it did when the bucket was written
			f := &fixture{client: &client{t: t}, bucket: simstore.NewMemory()}
			archive, err := zip.OpenReader(path)
			f.must(err)
			defer archive.Close()
			for _, file := range archive.File {
				data, err := fs.ReadFile(archive, file.Name)
				f.must(err)
				f.must(f.bucket.Create(t.Context(), file.Name, data))
			}
			f.start()
			f.awaitPhase(storage.PausedPhase, 0)
			f.exec(longRewrite)
			f.expect("select count(*) from t force index (u) where u > 0", "6000")
			f.expectNoJob()
		})
	}
}
