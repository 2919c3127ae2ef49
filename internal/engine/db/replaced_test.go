package db_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/db"
)

// The successor may have collected any object that its own tree does not use.
func TestAReplacedWriterDoesNotTakeCollectedObjectsForCorruption(t *testing.T) {
	for name, work := range map[string]func(*world, *db.DB) error{
		"checkpoint": func(w *world, d *db.DB) error { return d.Checkpoint(w.Context()) },
		"read": func(w *world, d *db.DB) error {
			s, err := d.Snapshot()
			w.must(err)
			defer s.Close()
			_, err = s.Get(w.Context(), []byte("old"))
			return err
		},
		"blob": func(w *world, d *db.DB) error {
			_, err := d.ReadBlob(w.Context(), base.BlobRef{Bytes: 100, Sums: make([]uint64, 1)})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				first := w.open("first", db.Options{})
				w.commit(first, set("old", "1"))
				w.must(first.Checkpoint(w.Context()))
				w.must(first.Close(w.Context()))

				var logged bytes.Buffer
				cfg := w.env("a").EnvConfig
				cfg.Logger = slog.New(slog.NewTextHandler(&logged, &slog.HandlerOptions{Level: slog.LevelError}))
				collect := func() {
					for _, pack := range w.stored("pack") {
						w.must(w.objects.Delete(w.Context(), []string{pack.Name}))
					}
				}
				collect() // already, so that the writer has nothing in its cache
				replaced := w.openIn(db.NewEnv(cfg), db.Options{CheckpointEvery: time.Hour})
				w.commit(replaced, set("new", "1"))
				time.Sleep(10 * time.Second)
				w.open("b", db.Options{}).Abort()

				if err := work(w, replaced); !errors.Is(err, base.ErrFenced) {
					w.Errorf("got %v", err)
				}
				replaced.Abort()
				if logged.Len() > 0 {
					w.Errorf("logged %s", &logged)
				}
			})
		})
	}
}

// The successor knows nothing of the holds of a long reader, a view or a restore.
func TestAReplacedWriterDoesNotTakeCollectedHistoryForCorruption(t *testing.T) {
	const retention = time.Hour
	key := []byte("old")
	type readers struct {
		*db.DB
		at         base.Timestamp
		long, view *db.Snapshot
	}
	for name, work := range map[string]func(context.Context, readers) error{
		"long reader": func(ctx context.Context, r readers) error {
			_, err := r.long.Get(ctx, key)
			return err
		},
		"view": func(ctx context.Context, r readers) error {
			_, err := r.view.Get(ctx, key)
			return err
		},
		"new view": func(ctx context.Context, r readers) error {
			_, err := r.ViewAt(ctx, r.at, retention)
			return err
		},
		"restore": func(ctx context.Context, r readers) error {
			_, err := r.Restore(ctx, base.DatabaseID{2}, r.at, retention, func(_, _ uint64) {})
			return err
		},
	} {
		for _, kind := range []string{"pack", "archive"} {
			if name == "view" && kind == "archive" {
				continue // it has read its log already
			}
			t.Run(name+"/"+kind, func(t *testing.T) {
				inWorld(t, func(w *world) {
					ctx := w.Context()
					cfg := w.env("a").EnvConfig
					pages, err := cache.New(cache.Config{MemoryBytes: 1}) // so that every read goes to the store
					w.must(err)
					defer pages.Close()
					cfg.Cache, cfg.MemtableBytes = pages, 4<<20
					r := readers{DB: w.openIn(db.NewEnv(cfg), db.Options{CheckpointEvery: time.Hour})}
					first := w.commit(r.DB, set("old", "1"))
					w.must(r.Checkpoint(ctx))
					view, err := r.ViewAt(ctx, first.Time, retention)
					w.must(err)
					defer view.Close()
					r.view, err = view.Snapshot()
					w.must(err)
					defer r.view.Close()
					r.at = w.commit(r.DB, set("old", "2")).Time
					r.long, err = r.Snapshot()
					w.must(err)
					defer r.long.Close()
					w.crowdOut(r.DB, []string{"new"})

					time.Sleep(5 * time.Minute) // until it is idle, and so learns nothing
					w.open("b", db.Options{}).Abort()
					for _, object := range w.stored(kind) {
						w.must(w.objects.Delete(ctx, []string{object.Name}))
					}
					w.must(r.Err())

					if err := work(ctx, r); !errors.Is(err, base.ErrFenced) {
						w.Errorf("got %v", err)
					}
				})
			})
		}
	}
}

// A view of the present moment makes an empty commit first. It is that commit which meets the successor's seal.
func TestAViewThatFindsItsWriterReplacedSaysSo(t *testing.T) {
	inWorld(t, func(w *world) {
		replaced := w.open("a", db.Options{})
		w.commit(replaced, set("k", "1"))
		time.Sleep(5 * time.Minute) // until it is idle, and so learns nothing
		w.open("b", db.Options{}).Abort()
		_, err := replaced.ViewAt(w.Context(), base.TimestampOf(time.Now()), time.Hour)
		if !errors.Is(err, base.ErrFenced) || !errors.Is(err, base.ErrNotCommitted) || errors.Is(err, base.ErrUnknownOutcome) {
			w.Errorf("got %v", err)
		}
	})
}
