package objstore_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// buggy panics at the object "bad", after a delay.
type buggy struct {
	objstore.Bucket
	delay time.Duration
}

func (b buggy) meet(ctx context.Context, name string) error {
	if name == "bad" && clock.Sleep(ctx, b.delay) == nil {
		panic("a bug in a driver")
	}
	return ctx.Err()
}

func (b buggy) Get(ctx context.Context, name string, _ objstore.Range) ([]byte, error) {
	return []byte("x"), b.meet(ctx, name)
}

func (b buggy) Create(ctx context.Context, name string, _ []byte) error { return b.meet(ctx, name) }
func (b buggy) Delete(ctx context.Context, names []string) error        { return b.meet(ctx, names[0]) }

// With a delay, hedges are sent too.
func TestAPanicInTheBucketFailsOnlyItsRequest(t *testing.T) {
	for _, delay := range []time.Duration{0, 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			c := objstore.NewClient(buggy{simstore.NewMemory(), delay}, objstore.Config{RacedReads: objstore.DefaultRacedReads})
			defer c.Close()
			ctx, cancel := context.WithTimeout(objstore.WithPriority(t.Context(), objstore.PriorityQuery), time.Hour)
			defer cancel()
			for _, name := range []string{"bad", "good"} {
				_, raced := c.Race(ctx, name, objstore.Range{Length: 1}, nil)
				for i, err := range []error{raced, c.Create(ctx, name, nil, nil), c.Delete(ctx, []string{name})} {
					if want := map[string]error{"bad": contain.ErrPanicked}[name]; !errors.Is(err, want) {
						t.Errorf("request %d for %s, after %v: %v", i, name, delay, err)
					}
				}
			}
		})
	}
}
