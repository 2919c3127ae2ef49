package objstore_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// slowProxy takes each body at once, and passes it on unseen at so many bytes a second.
type slowProxy struct {
	objstore.Bucket
	rate int
}

func (p slowProxy) Create(ctx context.Context, name string, data []byte) error {
	if err := clock.Sleep(ctx, time.Duration(len(data))*time.Second/time.Duration(p.rate)); err != nil {
		return err
	}
	return p.Bucket.Create(ctx, name, data)
}

func TestALoneUploadGetsThroughASlowProxy(t *testing.T) {
	for _, c := range []struct{ bytes, rate int }{{4 << 20, 40 << 10}, {512 << 10, 40 << 10}} {
		for name, create := range map[string]func(*objstore.Client, context.Context, string, []byte, func([]byte) error) error{
			"Create": (*objstore.Client).Create, "TryCreate": (*objstore.Client).TryCreate,
		} {
			synctest.Test(t, func(t *testing.T) {
				client, data := objstore.NewClient(slowProxy{simstore.NewMemory(), c.rate}, objstore.Config{}), make([]byte, c.bytes)
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
				defer cancel()
				for create(client, ctx, "x", data, nil) != nil {
					if ctx.Err() != nil {
						t.Fatalf("%s of %+v never ended", name, c)
					}
				}
			})
		}
	}
}
