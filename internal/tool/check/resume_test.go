package check_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tool/check"
)

// manyParts returns a database with a deep tree. A blob in each subtree makes it a part of its own.
func manyParts(t *testing.T, bucket objstore.Bucket) *db.DB {
	var opts db.Options
	opts.Sizes.Shape = btree.Shape{LeafBytes: 128, InteriorBytes: 160}
	d := dbtest.OpenIn(t, dbtest.NewEnv(t, bucket), base.NewDatabaseID(), opts)
	var batch kv.Batch
	for i := range 400 {
		u, err := d.Upload(t.Context(), fmt.Append(nil, "image", i))
		must(t, err)
		must(t, u.Wait(t.Context()))
		defer u.Release()
		batch.Writes = append(batch.Writes, kv.Write{Key: fmt.Appendf(nil, "k%04d", i), Value: kv.NewValue(nil, u.Ref)})
	}
	_, err := d.Commit(t.Context(), batch)
	must(t, err)
	must(t, d.Checkpoint(t.Context()))
	return d
}

// resume runs a check that is interrupted after some reads of blobs, and returns how many it began.
func resume(t *testing.T, bucket objstore.Bucket, id base.DatabaseID, path string, blobReads int64) (check.Report, int64, error) {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	var begun atomic.Int64
	slow := readOnly{bucket, func(name string) {
		if strings.Contains(name, "/blob/") && begun.Add(1) == blobReads {
			interrupt()
		}
		time.Sleep(10 * time.Millisecond)
	}}
	report, err := check.Resume(ctx, dbtest.NewEnv(t, slow), id, false, path)
	return report, begun.Load(), err
}

func TestAnInterruptedCheckGoesOnAndReportsTheSame(t *testing.T) {
	path := filepath.Join(t.TempDir(), "progress")
	synctest.Test(t, func(t *testing.T) {
		bucket := simstore.NewMemory()
		d := manyParts(t, bucket)
		want, allReads, err := resume(t, bucket, d.ID(), path, -1)
		must(t, err)
		if _, _, err := resume(t, bucket, d.ID(), path, allReads*3/4); !errors.Is(err, context.Canceled) {
			t.Fatalf("the interrupted check gave %v", err)
		}
		if _, _, err := resume(t, bucket, base.NewDatabaseID(), path, -1); err == nil || !strings.Contains(err.Error(), "another check") {
			t.Errorf("with another database's progress: %v", err)
		}
		saved, err := os.ReadFile(path)
		must(t, err)
		must(t, os.WriteFile(path, saved[:len(saved)-3], 0o600)) // as a crash may leave it
		_, err = d.Commit(t.Context(), kv.Batch{Clears: []kv.Span{{}}})
		must(t, err)
		must(t, d.Checkpoint(t.Context()))

		got, reads, err := resume(t, bucket, d.ID(), path, -1)
		must(t, err)
		if got.ResumedParts == 0 || reads > allReads*3/4 {
			t.Errorf("it took over %d parts, and read %d blobs of %d", got.ResumedParts, reads, allReads)
		}
		// Those that come from a listing have grown since.
		got.ResumedParts, got.Live, got.Garbage, got.Fences, got.Mirrors = 0, want.Live, want.Garbage, want.Fences, want.Mirrors
		if len(got.Problems) > 0 || !reflect.DeepEqual(got, want) {
			t.Errorf("got  %+v\nwant %+v", got, want)
		}
		if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
			t.Errorf("the progress of a finished check: %v", err)
		}
	})
}

func TestCorruptionFoundBeforeAnInterruptionIsStillReported(t *testing.T) {
	path := filepath.Join(t.TempDir(), "progress")
	synctest.Test(t, func(t *testing.T) {
		bucket := simstore.NewMemory()
		d := manyParts(t, bucket)
		blobs, err := bucket.List(t.Context(), d.ID().String()+"/blob/", "", 1)
		must(t, err)
		must(t, bucket.Put(t.Context(), blobs[0].Name, []byte("rot")))

		// The archives are read only after every part of the tree has ended.
		ctx, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		report, err := check.Resume(ctx, dbtest.NewEnv(t, readOnly{bucket, func(name string) {
			if strings.Contains(name, "/archive/") {
				interrupt()
			}
		}}), d.ID(), false, path)
		if !errors.Is(err, context.Canceled) || len(report.Problems) != 1 {
			t.Fatalf("the interrupted check gave %v, and %q", err, report.Problems)
		}
		report, _, err = resume(t, bucket, d.ID(), path, -1)
		if err != nil || report.ResumedParts == 0 || len(report.Problems) != 1 || !strings.Contains(report.Problems[0], blobs[0].Name) {
			t.Errorf("got %v, and %+v", err, report)
		}
	})
}
