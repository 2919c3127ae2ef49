package db_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/history"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// These tests are of objects that are live, and that the collector learns of in only one way.

// A blob of an ended epoch that is not in the ledger is swept as an orphan.
func TestSuccessorEntersTheSpillsThatItsPredecessorArchived(t *testing.T) {
	inWorld(t, func(w *world) {
		first, noise := w.open("a", db.Options{MergeEvery: time.Second}), make([]byte, 2<<20)
		rand.Read(noise)
		commit := w.commit(first, set("large", string(noise)))
		time.Sleep(5 * time.Second)
		if stats := first.Stats(); stats.Archived != commit.Seq || stats.Checkpointed != 0 || len(w.stored("blob")) == 0 {
			t.Fatalf("the commit should be spilled and archived, and in no checkpoint: %+v", stats)
		}
		first.Abort()

		second := w.open("b", db.Options{})
		w.must(second.Checkpoint(w.Context()))
		timeline, err := second.Timeline(w.Context())
		w.must(err)
		entered := 0
		w.must(timeline.Ledger.Blobs(w.Context(), func(ledger.Blob) error {
			entered++
			return nil
		}))
		if entered != 1 {
			t.Errorf("the ledger has %d blobs, and the archived log needs 1", entered)
		}
	})
}

// heldManifests keeps manifests from being created while it has a gate that is shut.
type heldManifests struct {
	objstore.Bucket
	gate atomic.Pointer[chan struct{}]
}

func (h *heldManifests) Create(ctx context.Context, name string, data []byte) error {
	if gate := h.gate.Load(); gate != nil && strings.Contains(name, "/manifest/") {
		<-*gate
	}
	return h.Bucket.Create(ctx, name, data)
}

// A restore chooses a checkpoint just before a manifest drops it, and has finished by the time
// that Maintain looks for readers. Its pin, in a later manifest, is all that keeps that checkpoint.
func TestMaintainHeedsAPinThatCameAfterItsManifest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, store := t.Context(), &heldManifests{Bucket: simstore.NewMemory()}
		s := &source{t: t, DB: dbtest.OpenIn(t, dbtest.NewEnv(t, store), base.NewDatabaseID(), db.Options{})}
		var checkpoints []ledger.Checkpoint
		for i := range 3 {
			s.set(s.DB, "k", kv.NewValue(fmt.Append(nil, i)))
			s.ok(s.Checkpoint(ctx))
			checkpoints = append(checkpoints, s.Manifest().Checkpoint)
		}
		dropped, gate := checkpoints[1], make(chan struct{})
		store.gate.Store(&gate)

		var maintaining, restoring sync.WaitGroup
		var timeline history.Timeline
		var needs history.Needs
		var maintainErr, restoreErr error
		maintaining.Go(func() {
			timeline, needs, maintainErr = s.Maintain(ctx, db.Maintenance{Prune: ledger.Prune{Checkpoints: []ledger.Checkpoint{dropped}}})
		})
		synctest.Wait()
		go s.Checkpoint(ctx)
		synctest.Wait() // its manifest is at the gate
		restoring.Go(func() { _, restoreErr = s.restore(dropped.Commit.Time) })
		synctest.Wait() // it has chosen, and waits to pin
		s.ok(s.WhileChoosing(ctx, func() error {
			close(gate)
			restoring.Wait()
			return restoreErr
		}))
		maintaining.Wait()
		s.ok(maintainErr)

		if pins := s.Manifest().Pins; len(timeline.Manifest.Pins) != 0 || len(pins) != 1 || pins[0].Checkpoint != dropped.Number ||
			slices.Contains(needs.Checkpoints, dropped.Number) {
			t.Fatalf("the copy should have pinned checkpoint %d after it was dropped: pins %v, needs %v", dropped.Number, pins, needs)
		}
		s.ok(timeline.Garbage(ctx, needs, func(dead ledger.Dead) error {
			if dead.ID == dropped.Data.Page.Pack {
				t.Errorf("pack %v is garbage, though the copy's tree starts there", dead.ID)
			}
			return nil
		}, func(base.ArchiveRef) error { return nil }))
	})
}
