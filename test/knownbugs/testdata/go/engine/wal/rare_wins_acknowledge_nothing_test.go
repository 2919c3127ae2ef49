package wal_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
)

// rationed accepts one create in two and a half minutes, and throttles the rest.
type rationed struct {
	objstore.Bucket
	mu   sync.Mutex
	last time.Time
}

func (b *rationed) Create(ctx context.Context, name string, data []byte) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if time.Since(b.last) < 150*time.Second {
		return objstore.ErrThrottled
	}
	b.last = time.Now()
	return b.Bucket.Create(ctx, name, data)
}

// Each slot is won over two minutes after it was first sent, so no win vouches for the one before.
func TestKnownBugCommitsGoOnWhenEveryWinTakesMinutes(t *testing.T) {
	// Shows as: a record waited for twenty minutes
	t.Run("rationed", func(t *testing.T) {
		commitThrough(t, func(b objstore.Bucket) objstore.Bucket { return &rationed{Bucket: b, last: time.Now()} })
	})
	t.Run("hiding", func(t *testing.T) {
		commitThrough(t, func(b objstore.Bucket) objstore.Bucket { return &hiding{Bucket: b} })
	})
}

func commitThrough(t *testing.T, wrap func(objstore.Bucket) objstore.Bucket) {
	inWorld(t, func(w *world) {
		log := w.log("writer", 1)
		log.Store = objstore.NewClient(wrap(w.objects), objstore.Config{})
		cfg := wal.WriterConfig{Epoch: firstEpoch, Pace: wal.DefaultPace, Clock: clock.Runtime(), NewID: w.newID, Logger: discard}
		slow := &writer{Writer: log.NewWriter(cfg), world: w}
		defer slow.Abort(base.ErrClosed)

		ctx, cancel := context.WithTimeout(w.Context(), 20*time.Minute)
		defer cancel()
		if err := slow.WaitDurable(ctx, slow.append(1, 10, 0)); err != nil {
			w.Errorf("a record waited for twenty minutes: %v", err)
		}
	})
}

// hiding is late to confirm a create, and then hides the object for two and a half minutes.
type hiding struct {
	objstore.Bucket
	created sync.Map // name to time.Time
}

func (b *hiding) Create(ctx context.Context, name string, data []byte) error {
	if err := b.Bucket.Create(ctx, name, data); err != nil {
		return err
	}
	b.created.Store(name, time.Now())
	return clock.Sleep(ctx, 5*time.Second)
}

func (b *hiding) Get(ctx context.Context, name string, part objstore.Range) ([]byte, error) {
	if at, ok := b.created.Load(name); ok && time.Since(at.(time.Time)) < 150*time.Second {
		return nil, objstore.ErrNotFound
	}
	return b.Bucket.Get(ctx, name, part)
}
