package server

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

func TestAVerySlowStorePassesTheTestOfAStartingNode(t *testing.T) {
	for _, latency := range []time.Duration{4 * time.Second, 10 * time.Second, 25 * time.Second} {
		t.Run(latency.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := simstore.New(simstore.NewMemory(), 1)
				defer store.Close()
				store.SetFaults(simstore.Faults{Latency: simstore.Fixed(latency)})
				env := dbtest.NewEnv(t, store.Bucket("node"))
				p := &Process{cfg: Config{Logger: slog.New(slog.DiscardHandler)}, store: env.Store}
				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Minute)
				defer cancel()
				began := time.Now()
				if err := p.awaitStore(ctx, env); err != nil {
					t.Fatal(err)
				}
				t.Logf("it took %v", time.Since(began))
			})
		})
	}
}

// A saturated store answers a little later than a first try is given. Each request that is sent again adds to everybody's wait.
func TestAStartingNodeSendsASaturatedStoreNothingTwice(t *testing.T) {
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			const slowest, trips, creates = 8 * time.Second, 7, 45
			store := simstore.New(simstore.NewMemory(), seed)
			defer store.Close()
			store.SetFaults(simstore.Faults{Latency: simstore.Between(4*time.Second, slowest)})
			env := dbtest.NewEnv(t, store.Bucket("node"))
			p := &Process{cfg: Config{Logger: slog.New(slog.DiscardHandler)}, store: env.Store}
			began := time.Now()
			err := p.awaitStore(t.Context(), env)
			if took, sent := time.Since(began), store.Stats().Puts; err != nil || took > trips*slowest || sent > creates || !p.store.IsVerySlow() {
				t.Errorf("seed %d: it took %v and %d creates, and knows that the store is slow: %v; %v", seed, took, sent, p.store.IsVerySlow(), err)
			}
		})
	}
}

// starved is a store that serves one request at a time, even those whose clients have given up.
type starved struct {
	objstore.Bucket
	each time.Duration
	mu   sync.Mutex
	free time.Time
}

func (s *starved) await(ctx context.Context) error {
	s.mu.Lock()
	wait := max(time.Until(s.free), 0) + s.each
	s.free = time.Now().Add(wait)
	s.mu.Unlock()
	return clock.Sleep(ctx, wait)
}

func (s *starved) Create(ctx context.Context, name string, data []byte) error {
	if err := s.await(ctx); err != nil {
		return err
	}
	return s.Bucket.Create(ctx, name, data)
}

func (s *starved) Get(ctx context.Context, name string, part objstore.Range) ([]byte, error) {
	if err := s.await(ctx); err != nil {
		return nil, err
	}
	return s.Bucket.Get(ctx, name, part)
}

func TestAStartingNodeDoesNotSwampAStarvedStore(t *testing.T) {
	for _, each := range []time.Duration{200 * time.Millisecond, 500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			env := dbtest.NewEnv(t, &starved{Bucket: simstore.NewMemory(), each: each})
			p := &Process{cfg: Config{Logger: slog.New(slog.DiscardHandler)}, store: env.Store}
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			began := time.Now()
			if err := p.awaitStore(ctx, env); err != nil {
				t.Errorf("at %v for each request: %v", each, err)
			}
			t.Logf("it took %v", time.Since(began))
		})
	}
}
