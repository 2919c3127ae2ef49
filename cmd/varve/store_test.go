package main

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

func TestAToolReachesAVerySlowStore(t *testing.T) {
	for latency, want := range map[time.Duration]bool{0: true, 7 * time.Second: true, 25 * time.Second: true, time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			store := simstore.New(simstore.NewMemory(), 1)
			defer store.Close()
			store.SetFaults(simstore.Faults{Latency: simstore.Fixed(latency)})
			if err := objstore.NewClient(store.Bucket("tool"), objstore.Config{}).AwaitAnswer(t.Context()); (err == nil) != want {
				t.Errorf("at %v for each request: %v", latency, err)
			}
		})
	}
}
