package storage_test

import (
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tenant/hosting"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
	"github.com/varvedb/varve/internal/tenant/system"
)

// A paused job "is discarded after a day", and a deleted large value leaves the store "within the retention period plus about two days".
// The database is left alone with a node's collector, as when its clients have gone. The case without a job is the control.
func TestKnownBugAPausedJobDoesNotKeepDeletedImagesForEver(t *testing.T) {
	for name, interrupted := range map[string]bool{"no job": false, "paused job": true} {
		t.Run(name, func(t *testing.T) {
			withSortedJobs(t, func(f *fixture, _ *simstore.Store) {
				f.exec("create table images (b longblob)", "insert into images values (repeat('x', 100000))")
				image := pausedJobBlobs(f)
				if len(image) != 1 {
					f.t.Fatalf("the blobs are %v", image)
				}
				if interrupted {
					f.interruptJob("reading rows")
				}
				f.exec("delete from images")
				d := f.db()
				f.engine.Close()
				if err := d.Close(f.t.Context()); err != nil {
					f.t.Fatal(err)
				}

				env := dbtest.NewEnv(f.t, f.bucket)
				node := hosting.New(hosting.Config{Env: env, Options: dbtest.Unpaced()})
				defer node.Close()
				names := system.NewCache(system.Local{Opener: node}, env.Clock)
				defer names.Close()
				defer lifecycle.Start(lifecycle.Config{Env: env, Host: node, System: names, Retention: 24 * time.Hour}).Close()
				time.Sleep(30 * 24 * time.Hour)
				for name := range pausedJobBlobs(f) {
					if image[name] {
						f.t.Error("30 days after it was deleted, with a retention of one day, the image is still in the store")
					}
				}
			})
		})
	}
}

func pausedJobBlobs(f *fixture) map[string]bool {
	blobs := map[string]bool{}
	for after := ""; ; {
		entries, err := f.bucket.List(f.t.Context(), "", after, objstore.MaxBatch)
		if err != nil {
			f.t.Fatal(err)
		}
		if len(entries) == 0 {
			return blobs
		}
		for _, entry := range entries {
			if strings.Contains(entry.Name, "/blob/") {
				blobs[entry.Name] = true
			}
		}
		after = entries[len(entries)-1].Name
	}
}
