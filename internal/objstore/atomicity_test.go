package objstore_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// watch runs WatchAtomicity until stop is called.
func watch(t *testing.T, c *objstore.Client) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var watcher sync.WaitGroup
	watcher.Go(func() {
		if err := c.WatchAtomicity(ctx); errors.Is(err, objstore.ErrNotAtomic) != c.NotAtomic() {
			t.Errorf("the watch ended with %v", err)
		}
	})
	return func() {
		cancel()
		watcher.Wait()
	}
}

// writeFor creates an object every ten seconds, and returns the last error.
func writeFor(t *testing.T, c *objstore.Client, period time.Duration) (err error) {
	for end := time.Now().Add(period); time.Now().Before(end); time.Sleep(10 * time.Second) {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		err = c.For("tenant").Create(ctx, fmt.Sprint("data/", time.Now().UnixNano()), []byte("x"), nil)
		cancel()
	}
	return err
}

func TestAStoreThatStopsBeingAtomicGetsNoMoreCreates(t *testing.T) {
	for seed := range uint64(20) {
		simulate(t, seed, simstore.Typical(), func(t *testing.T, r rig) {
			defer watch(t, r.Client)()
			if err := writeFor(t, r.Client, 5*time.Minute); err != nil {
				t.Fatalf("seed %d: while the store is sound: %v", seed, err)
			}
			broken := simstore.Typical()
			broken.IgnoreConditions, broken.RacyCreates = seed%2 == 0, seed%2 == 1
			r.store.SetFaults(broken)
			writeFor(t, r.Client, 3*time.Minute)
			r.store.SetFaults(simstore.Typical())
			if err := writeFor(t, r.Client, 5*time.Minute); err == nil || !strings.Contains(err.Error(), objstore.ErrNotAtomic.Error()) {
				t.Errorf("seed %d: afterwards a create gets %v", seed, err)
			}
		})
	}
}

func TestOtherFaultsDoNotDisproveAtomicity(t *testing.T) {
	for seed := range uint64(10) {
		simulate(t, seed, simstore.Hostile(), func(t *testing.T, r rig) {
			defer watch(t, r.Client)()
			writeFor(t, r.Client, time.Hour)
			if r.NotAtomic() {
				t.Errorf("seed %d: a hostile store is taken for one that is not atomic", seed)
			}
		})
	}
	for name, fault := range map[string]func(n int64, create func() error) error{
		"an outage":   func(int64, func() error) error { return errors.New("503") },
		"a rejection": func(int64, func() error) error { return objstore.ErrRejected },
		"a resending proxy": func(_ int64, create func() error) error {
			create()
			return create()
		},
		"a name that is deleted in mid-race": func(n int64, create func() error) error {
			err := create()
			if n > 8 {
				return err
			}
			return nil
		},
	} {
		simulate(t, 1, simstore.Faults{}, func(t *testing.T, r rig) {
			c := objstore.NewClient(&tampered{Bucket: r.memory, create: fault}, objstore.Config{})
			defer watch(t, c)()
			c.TryCreate(t.Context(), "first", nil, nil)
			time.Sleep(2 * time.Minute)
			writeFor(t, c, 10*time.Minute)
			if c.NotAtomic() {
				t.Errorf("%s is taken for a store that is not atomic", name)
			}
		})
	}
}

func TestOnlyANodeThatWritesProbesAgain(t *testing.T) {
	simulate(t, 1, simstore.Faults{}, func(t *testing.T, r rig) {
		var creates atomic.Int64
		c := objstore.NewClient(&tampered{Bucket: r.memory, create: func(_ int64, create func() error) error {
			creates.Add(1)
			return create()
		}}, objstore.Config{})
		defer watch(t, c)()
		time.Sleep(24 * time.Hour)
		if creates.Load() != 0 {
			t.Errorf("an idle day took %d creates", creates.Load())
		}
		writeFor(t, c, time.Second)
		if creates.Load() != 1+8 {
			t.Errorf("the first write after it, with its race, took %d creates", creates.Load())
		}
		time.Sleep(24 * time.Hour)
		if creates.Load() != 1+8 {
			t.Errorf("another idle day brought that to %d", creates.Load())
		}
	})
}
