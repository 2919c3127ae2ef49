package logstore_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
)

func withStores(t *testing.T, seed uint64, test func(*testing.T, *simstore.LogStores, *logstore.Pool)) {
	synctest.Test(t, func(t *testing.T) {
		stores := simstore.NewLogStores(3, seed)
		defer stores.Close()
		pool := stores.Pool("node")
		defer pool.Close()
		test(t, stores, pool)
	})
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAnEmptiedStoreFailsToShowItsMarker(t *testing.T) {
	withStores(t, 1, func(t *testing.T, stores *simstore.LogStores, pool *logstore.Pool) {
		store := pool.Store(stores.Set[0])
		must(t, store.ReadMarker(t.Context()))
		must(t, stores.Stores[0].Empty())
		if err := store.ReadMarker(t.Context()); !errors.Is(err, logstore.ErrMarkerGone) || !store.MarkerGone() {
			t.Fatalf("after emptying: %v", err)
		}
		must(t, pool.Store(stores.Set[1]).ReadMarker(t.Context()))

		again, err := pool.TakeOn(t.Context(), store.URL)
		must(t, err)
		must(t, pool.Store(again).ReadMarker(t.Context()))
		if err := store.ReadMarker(t.Context()); !errors.Is(err, logstore.ErrMarkerGone) {
			t.Fatalf("the new marker passed for the old one: %v", err)
		}
	})
}

func TestAMarkerIsReadByOneRequest(t *testing.T) {
	for name, faults := range map[string]simstore.Faults{
		"silent":  {Outage: simstore.BlackHole},
		"failing": {Failed: 1},
		"damaged": {Corrupted: 1},
	} {
		t.Run(name, func(t *testing.T) {
			withStores(t, 1, func(t *testing.T, stores *simstore.LogStores, pool *logstore.Pool) {
				stores.Stores[0].SetFaults(faults)
				err := pool.Store(stores.Set[0]).ReadMarker(t.Context())
				if gets := stores.Stores[0].Stats().Gets; err == nil || errors.Is(err, logstore.ErrMarkerGone) || gets != 1 {
					t.Fatalf("%d requests gave %v", gets, err)
				}
			})
		})
	}
}

// A create that is retried could land again after the store has been emptied.
func TestNoLateCreateBringsAMarkerBack(t *testing.T) {
	taken := 0
	for seed := range uint64(50) {
		withStores(t, seed, func(t *testing.T, stores *simstore.LogStores, pool *logstore.Pool) {
			faults := simstore.Zonal()
			faults.Late, faults.LostReplies, faults.Slow = 0.4, 0.2, 0.3
			stores.Stores[0].SetFaults(faults)
			ref, err := pool.TakeOn(t.Context(), stores.Set[0].URL)
			if err != nil {
				return
			}
			taken++
			stores.Stores[0].SetFaults(simstore.Zonal())
			must(t, stores.Stores[0].Empty())
			time.Sleep(time.Minute)
			if err := pool.Store(ref).ReadMarker(t.Context()); !errors.Is(err, logstore.ErrMarkerGone) {
				t.Fatalf("seed %d: the marker of an emptied store gave %v", seed, err)
			}
		})
	}
	if taken < 40 {
		t.Errorf("only %d of 50 stores were taken on", taken)
	}
}

func TestAStoreThatCannotBeOpenedIsTriedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, failures := simstore.NewMemory(), 2
		pool := logstore.NewPool(logstore.Config{Open: func(context.Context, string) (objstore.Bucket, error) {
			if failures > 0 {
				failures--
				return nil, objstore.ErrNoCredentials
			}
			return memory, nil
		}})
		defer pool.Close()
		ref, err := pool.TakeOn(t.Context(), "sim://log")
		must(t, err)
		must(t, pool.Store(ref).ReadMarker(t.Context()))
	})
}

func TestWantedSignalsOnlyAChange(t *testing.T) {
	withStores(t, 1, func(t *testing.T, stores *simstore.LogStores, pool *logstore.Pool) {
		_, changed := pool.Wanted()
		for _, set := range []logstore.Set{slices.Clone(stores.Set), nil} {
			pool.Want(set)
			select {
			case <-changed:
				if set != nil {
					t.Fatal("the same set was signalled as a change")
				}
			default:
				if set == nil {
					t.Fatal("giving the stores up was not signalled")
				}
			}
		}
	})
}

func TestAZonalStoreHasItsStatedLatency(t *testing.T) {
	withStores(t, 1, func(t *testing.T, stores *simstore.LogStores, pool *logstore.Pool) {
		took := make([]time.Duration, 5000)
		for i := range took {
			start := time.Now()
			must(t, pool.Store(stores.Set[0]).ReadMarker(t.Context()))
			took[i] = time.Since(start)
		}
		slices.Sort(took)
		if p50, p99 := took[2500].Round(time.Millisecond), took[4950].Round(time.Millisecond); p50 != 5*time.Millisecond || p99 != 10*time.Millisecond {
			t.Errorf("p50 %v, p99 %v", p50, p99)
		}
	})
}
