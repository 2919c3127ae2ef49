package db_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tool/inspect"
)

// Each folder has the main store and three log stores of a node that died. One of its tenants has its
// last commits in the saved tail of a shared quick log, and another in a private one that is still open.

func TestWriteQuickLogBucket(t *testing.T) {
	if *writeBucket == "" {
		t.Skip("run with -write-bucket NAME")
	}
	inQuickWorld(t, func(w *quickWorld) {
		a := w.openTenantsIn(w.env("a"), 3)
		a.dbs[0].ChooseLog(db.LogOwn)
		time.Sleep(3 * time.Second)
		w.loadAll(a.dbs, "key", bucketKeys, time.Second/10)
		a.crash()
		w.must(dbtest.OpenIn(w, w.env("b"), tenantID(2), db.Options{}).Close(w.Context()))

		folder := filepath.Join("testdata", "quick-logs", *writeBucket)
		w.saveBucket(filepath.Join(folder, "main.zip"))
		for i, store := range w.logs.Stores {
			saved := &world{T: t, objects: simstore.NewMemory()}
			w.copyObjects(saved.objects, store.Bucket("test"))
			saved.saveBucket(filepath.Join(folder, fmt.Sprint(i, ".zip")))
		}
	})
}

func TestOldQuickLogsAreStillRead(t *testing.T) {
	folders, _ := filepath.Glob("testdata/quick-logs/*")
	if len(folders) == 0 {
		t.Fatal("there are no buckets")
	}
	for _, folder := range folders {
		inQuickWorld(t, func(w *quickWorld) {
			w.must(w.store.Empty())
			w.loadBucket(filepath.Join(folder, "main.zip"))
			for i, store := range w.logs.Stores {
				saved := &world{T: t, objects: simstore.NewMemory()}
				saved.loadBucket(filepath.Join(folder, fmt.Sprint(i, ".zip")))
				w.must(store.Empty())
				w.copyObjects(store.Bucket("test"), saved.objects)
			}
			entries, err := w.objects.List(w.Context(), "", "", objstore.MaxBatch)
			w.must(err)
			var printed strings.Builder
			for _, entry := range entries {
				object, err := w.objects.Get(w.Context(), entry.Name, objstore.Range{})
				w.must(err)
				w.must(inspect.Print(&printed, object, true))
			}
			if !strings.Contains(printed.String(), "tail of quick log") {
				t.Errorf("%s: no tail was printed", folder)
			}
			w.wantCounts(bucketKeys, w.openTenantsIn(w.env("c"), 3).dbs...)
		})
	}
}
