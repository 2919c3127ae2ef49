package objstore_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// swallowing never answers a create that is sent before the outage ends, like a
// connection that died without a word.
type swallowing struct {
	objstore.Bucket
	outageEnds time.Time
}

func (b swallowing) Create(ctx context.Context, _ string, _ []byte) error {
	if time.Now().Before(b.outageEnds) {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (b swallowing) Get(ctx context.Context, name string, _ objstore.Range) ([]byte, error) {
	return nil, b.Create(ctx, name, nil)
}

func TestSwallowedRequestsAreSoonGivenUp(t *testing.T) {
	for _, outage := range []time.Duration{30 * time.Second, 10 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			b := swallowing{outageEnds: time.Now().Add(outage)}
			c, data := objstore.NewClient(b, objstore.Config{}), make([]byte, 4<<20)
			var late [2]waits
			arrivals(t, 100, outage/100, func(i int) error {
				defer late[i%2].since(b.outageEnds)
				return c.Create(t.Context(), "x", data[:[]int{100_000, 4 << 20}[i%2]], oneOf())
			})
			small, large := late[0].percentile(100), late[1].percentile(100)
			t.Logf("after %v, the last small create took %v more, and the last large one %v", outage, small, large)
			if small > 7*time.Second || large > 9*time.Second {
				t.Fail()
			}
		})
	}
}

// narrow is a link whose bandwidth is split evenly among the creates on it.
type narrow struct {
	objstore.Bucket
	bytesPerSecond int64
	sharers        atomic.Int64
}

func (b *narrow) Create(ctx context.Context, _ string, data []byte) error {
	b.sharers.Add(1)
	defer b.sharers.Add(-1)
	for left := int64(len(data)); left > 0 && ctx.Err() == nil; left -= b.bytesPerSecond / b.sharers.Load() {
		time.Sleep(time.Second)
	}
	return ctx.Err()
}

func TestManyUploadsOnANarrowLinkGetThere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(at(t, objstore.PriorityCheckpoint), time.Hour)
		defer cancel()
		c, pack := objstore.NewClient(&narrow{Bucket: simstore.NewMemory(), bytesPerSecond: 1 << 20}, objstore.Config{}), make([]byte, 4<<20)
		var failed atomic.Int64
		w := arrivals(t, 64, 0, func(int) error {
			if c.Create(ctx, "pack", pack, nil) != nil {
				failed.Add(1)
			}
			return nil
		})
		t.Logf("256 s worth of packs took %v, and %d never landed", w.percentile(100), failed.Load())
		if failed.Load() > 0 {
			t.Fail()
		}
	})
}
