package db_test

import (
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/sharedlog"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tool/check"
	"github.com/varvedb/varve/internal/tool/inspect"
)

// These buckets are of a node that died with four tenants' last commits in slots. One tenant had
// gone to its own log, one has a spilled commit, and the node's first shared log has been ended.

const bucketTenants, bucketKeys = 4, 12

func TestWriteSharedLogBucket(t *testing.T) {
	if *writeBucket == "" {
		t.Skip("run with -write-bucket NAME")
	}
	inWorld(t, func(w *world) {
		cfg := w.env("a").EnvConfig
		cfg.Sharing = &sharedlog.Config{DigestMembers: 1}
		a := w.openTenantsIn(db.NewEnv(cfg), bucketTenants+1)
		tenants := a.dbs[:bucketTenants]
		w.loadAll(tenants, "archived", 4, 4*time.Second)
		time.Sleep(30 * time.Second)
		w.loadAll(tenants, "ended", 4, time.Second/10)
		w.must(dbtest.OpenIn(w, w.env("b"), tenantID(bucketTenants), db.Options{}).Close(w.Context()))
		w.loadAll(tenants, "open", 2, time.Second/10)
		tenants[0].ChooseLog(db.LogOwn)
		w.loadAll(tenants, "last", 2, time.Second)
		commitNoise(w.T, tenants[1], "last000000", 130<<10)
		a.crash()
		w.saveBucket(filepath.Join("testdata", "shared-logs", *writeBucket+".zip"))
	})
}

func TestOldSharedLogsAreStillRead(t *testing.T) {
	paths, _ := filepath.Glob("testdata/shared-logs/*.zip")
	if len(paths) == 0 {
		t.Fatal("there are no buckets")
	}
	for _, path := range paths {
		synctest.Test(t, func(t *testing.T) {
			w := &world{T: t, objects: simstore.NewMemory()}
			w.loadBucket(path)
			entries, err := w.objects.List(w.Context(), "", "", objstore.MaxBatch)
			w.must(err)
			var printed strings.Builder
			for _, entry := range entries {
				object, err := w.objects.Get(w.Context(), entry.Name, objstore.Range{})
				w.must(err)
				w.must(inspect.Print(&printed, object, true))
			}
			if !strings.Contains(printed.String(), "is of database "+tenantID(0).String()) {
				t.Errorf("%s: no part of the first tenant was printed", path)
			}
			for i := range bucketTenants {
				report, err := check.Run(t.Context(), dbtest.NewEnv(t, w.objects), tenantID(i), true)
				if err != nil || len(report.Problems) > 0 || report.Last.Seq < bucketKeys {
					t.Errorf("%s: the check of tenant %d reached commit %d, and gave %q, %v", path, i, report.Last.Seq, report.Problems, err)
				}
			}
			w.wantCounts(bucketKeys, w.sharing(w.objects, bucketTenants).dbs...)
		})
	}
}
