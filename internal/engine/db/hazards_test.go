package db_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/objstore"
)

// tappedDeletes remembers what it has deleted.
type tappedDeletes struct {
	objstore.Bucket
	sent chan []string
}

func (b tappedDeletes) Delete(ctx context.Context, names []string) error {
	b.sent <- slices.Clone(names)
	return b.Bucket.Delete(ctx, names)
}

func TestLateDeletesMissTheSuccessorsLog(t *testing.T) {
	inWorld(t, func(w *world) {
		tap := tappedDeletes{w.store.Bucket("a"), make(chan []string, 100)}
		first := w.openIn(dbtest.NewEnv(w, tap), db.Options{MergeEvery: time.Second})
		for range 4 {
			w.commit(first, set("a", ""))
			time.Sleep(3 * time.Second)
		}
		w.must(first.Close(w.Context()))
		w.must(w.open("b", db.Options{}).Close(w.Context()))
		third := w.open("c", db.Options{})
		time.Sleep(3 * time.Second) // or its first merge may archive the commit
		w.commit(third, set("c", ""))
		third.Abort()

		// Copies of the first writer's deletes have been on their way all this time.
		if len(tap.sent) == 0 {
			w.Fatal("the first writer deleted nothing")
		}
		for len(tap.sent) > 0 {
			w.must(w.objects.Delete(w.Context(), <-tap.sent))
		}
		w.wantKeys(w.open("d", db.Options{}), "a", "c")
	})
}

func TestUploadIsNotDeadUntilItIsReleased(t *testing.T) {
	inWorld(t, func(w *world) {
		env := w.env("a")
		d := w.openIn(env, db.Options{})
		u, err := d.Upload(w.Context(), []byte("an image"))
		w.must(err)
		w.must(u.Wait(w.Context()))

		deadAfterCheckpoint := func() (found bool) {
			w.commit(d, set("other", ""))
			w.must(d.Checkpoint(w.Context()))
			m, err := manifest.Read(w.Context(), env.Store, w.id, d.Stats().Manifest)
			w.must(err)
			pages := pack.NewStore(env.Store, env.Cache, layout.Lineage{DB: w.id})
			w.must(ledger.Open(pages, m.Checkpoint).Dead(w.Context(), func(dead ledger.Dead) error {
				found = found || dead.IsBlob && dead.ID == u.Ref.ID
				return nil
			}))
			return found
		}
		if deadAfterCheckpoint() {
			w.Error("an upload is dead, though a commit may yet refer to it")
		}
		u.Release()
		if !deadAfterCheckpoint() {
			w.Error("an abandoned upload is not dead")
		}
	})
}
