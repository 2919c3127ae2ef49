package objstore_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// vanishing refuses each create for the sake of an object that is then deleted.
type vanishing struct{ objstore.Bucket }

func (vanishing) Create(context.Context, string, []byte) error { return objstore.ErrExists }

// A replaced writer meets this when its successor sweeps the slot that it is retrying.
func TestTryCreateGivesUpOnAnObjectThatHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, start := objstore.NewClient(vanishing{simstore.NewMemory()}, objstore.Config{}), time.Now()
		err := client.TryCreate(t.Context(), "slot", []byte("segment"), func([]byte) error { return nil })
		if took := time.Since(start); err == nil || errors.Is(err, objstore.ErrExists) || took > 20*time.Second {
			t.Errorf("got %v after %v, want an unknown outcome sooner", err, took)
		}
	})
}
