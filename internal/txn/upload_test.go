package txn

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
)

func putImage(ctx context.Context, t *Txn, key string, image []byte) error {
	ref, err := t.Upload(ctx, image)
	if err != nil {
		return err
	}
	return t.Put(ctx, []byte(key), kv.NewValue(nil, ref))
}

func (w *world) upload(t *Txn, image []byte) base.BlobRef {
	w.Helper()
	ref, err := t.Upload(w.Context(), bytes.Clone(image))
	w.must(err)
	return ref
}

func (w *world) wantImage(t *Txn, key string, want []byte) {
	w.Helper()
	v, err := t.Get(w.Context(), []byte(key), Access{})
	w.must(err)
	if got, err := t.ReadBlob(w.Context(), v.Blobs()[0]); err != nil || !bytes.Equal(got, want) {
		w.Errorf("read %d bytes, %v", len(got), err)
	}
}

func TestImageIsReadableAtOnceAndCommitsWithItsRow(t *testing.T) {
	inWorld(t, func(w *world) {
		w.setLatency(100 * ms)
		txn, image, start := w.Begin(Options{}), noise(3<<20), time.Now()
		w.must(putImage(w.Context(), txn, "photo", image))
		w.wantImage(txn, "photo", image)
		if time.Since(start) > 0 {
			w.Errorf("waited %v before the commit", time.Since(start))
		}
		w.commit(txn)
		w.db.Abort()
		w.open(w.env(), db.Options{})
		w.wantImage(w.Begin(Options{}), "photo", image)
	})
}

func TestImageIsSentOnceHoweverOftenItIsRetried(t *testing.T) {
	inWorld(t, func(w *world) {
		w.setLatency(100 * ms)
		image := noise(1000)
		first := w.Begin(Options{})
		ref := w.upload(first, image)
		first.Restart()
		replayed := w.upload(first, image)
		first.Abort()

		second := w.Begin(Options{})
		other, retried := w.upload(second, noise(1000)), w.upload(second, image)
		if replayed.ID != ref.ID || retried.ID != ref.ID || other.ID == ref.ID {
			w.Errorf("uploaded %v, then %v and %v, and another as %v", ref.ID, replayed.ID, retried.ID, other.ID)
		}
		time.Sleep(2 * spareUploadLife) // it is no longer spare, so it must not expire
		w.must(second.Put(w.Context(), []byte("photo"), kv.NewValue(nil, retried)))
		w.commit(second)
		w.wantImage(w.Begin(Options{}), "photo", image)

		third := w.Begin(Options{})
		again := w.upload(third, image)
		third.Abort()
		time.Sleep(2 * spareUploadLife)
		if late := w.upload(w.Begin(Options{}), image); again.ID == ref.ID || late.ID == again.ID {
			w.Error("an upload was reused after it had been released")
		}
	})
}

func TestCommitWaitsForNoUploadThatWasUndone(t *testing.T) {
	inWorld(t, func(w *world) {
		w.setLatency(100 * ms)
		txn, start := w.Begin(Options{}), time.Now()
		w.put(txn, "k", "")
		before := txn.Savepoint()
		w.must(putImage(w.Context(), txn, "photo", noise(1000)))
		txn.RollbackTo(before)
		w.commit(txn)
		if time.Since(start) > 150*ms {
			w.Errorf("took %v", time.Since(start))
		}
	})
}
