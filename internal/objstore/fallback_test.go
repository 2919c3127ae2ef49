package objstore_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// mute is a store that never answers a GET.
type mute struct{ objstore.Bucket }

func (mute) Get(ctx context.Context, _ string, _ objstore.Range) ([]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func withFallback(own, other objstore.Bucket) *objstore.Client {
	client := objstore.NewClient(other, objstore.Config{})
	return objstore.NewClient(own, objstore.Config{}).WithFallback(func(_ context.Context, name string) (*objstore.Client, string, error) {
		return client, "there/" + name, nil
	})
}

func TestAnObjectIsMissingOnlyIfItsFallbackIsToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		other := simstore.NewMemory()
		objstore.Under(other, "there/").Create(t.Context(), "a", []byte("far"))
		client := withFallback(simstore.NewMemory(), other)
		if data, err := client.Read(t.Context(), "a", objstore.Range{Offset: 1}, nil); string(data) != "ar" {
			t.Errorf("read %q, %v", data, err)
		}
		if _, err := client.Read(t.Context(), "b", objstore.Range{}, nil); !base.IsCorruption(err) {
			t.Errorf("an object that is nowhere gave %v", err)
		}
	})
}

func TestAnOutageOfTheFallbackIsNeitherCorruptionNorOurOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		own := simstore.NewMemory()
		client := withFallback(own, mute{simstore.NewMemory()})
		time.AfterFunc(time.Hour, func() {
			if client.Outage() > 0 || client.ReadStall() > 0 {
				t.Errorf("an outage of %v, and no read for %v", client.Outage(), client.ReadStall())
			}
			own.Create(t.Context(), "a", []byte("near"))
		})
		if data, err := client.Read(t.Context(), "a", objstore.Range{}, nil); string(data) != "near" {
			t.Errorf("read %q, %v", data, err)
		}
	})
}
