package db_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// rarelyDated is a store that leaves the date off a reply if it has given one within the last gap.
type rarelyDated struct {
	simstore.Dated

	mu   sync.Mutex
	gap  time.Duration
	last time.Time
}

func (r *rarelyDated) setGap(gap time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.gap = gap
}

func (r *rarelyDated) next() objstore.Bucket {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.last) < r.gap {
		return r.Bucket
	}
	r.last = time.Now()
	return r.Dated
}

func (r *rarelyDated) Create(ctx context.Context, name string, data []byte) error {
	return r.next().Create(ctx, name, data)
}

func (r *rarelyDated) Get(ctx context.Context, name string, part objstore.Range) ([]byte, error) {
	return r.next().Get(ctx, name, part)
}

func (r *rarelyDated) List(ctx context.Context, prefix, after string, limit int) ([]objstore.Entry, error) {
	return r.next().List(ctx, prefix, after, limit)
}

// The store answers every request in 50 ms throughout. One of its dates is 30 s ahead, which is also what a machine sees
// after a freeze. Whatever follows, commits should be acknowledged again within minutes.
func TestCommitsGoOnAfterTheStoresDatesLeapAhead(t *testing.T) {
	const leap = 30 * time.Second
	for _, c := range []struct {
		name string
		// From the next reply on, the clocks are this far ahead, and dates are this far apart.
		machine, store, gap time.Duration
	}{
		{"the store's clock stays ahead", 0, leap, 0},
		{"the machine's clock catches up, but dates are rare", leap, leap, 11 * time.Second},
		{"the store's clock comes back, but dates cease", 0, 0, time.Hour},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := simstore.New(simstore.NewMemory(), 1)
				defer store.Close()
				store.SetFaults(simstore.Faults{Latency: simstore.Fixed(50 * time.Millisecond)})
				s := timed{machine: clock.NewFaulty(clock.Runtime()), store: clock.NewFaulty(clock.Runtime())}
				bucket := &rarelyDated{Dated: simstore.Dated{Bucket: store.Bucket("a"), Now: s.store.Wall}}
				client := objstore.NewClient(bucket, objstore.Config{Clock: s.machine})
				env := db.NewEnv(db.EnvConfig{Store: client, Cache: dbtest.NewEnv(t, simstore.NewMemory()).Cache})
				s.source = &source{t: t, env: env, DB: dbtest.OpenIn(t, env, base.NewDatabaseID(), db.Options{})}
				s.commitWithin(0)
				time.Sleep(5 * time.Second)

				s.store.Set(leap, 0)
				_, err := client.List(t.Context(), "other/", "", 1)
				s.ok(err)
				s.machine.Set(c.machine, 0)
				s.store.Set(c.store, 0)
				bucket.setGap(c.gap)
				defer bucket.setGap(0)

				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
				defer cancel()
				for began := time.Now(); ctx.Err() == nil; time.Sleep(time.Second) {
					if _, err = s.Commit(ctx, kv.Batch{}); err == nil && time.Since(began) > time.Minute {
						return
					}
				}
				t.Errorf("commits are still stopped after five minutes: %v", err)
			})
		})
	}
}
