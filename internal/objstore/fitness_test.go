package objstore_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// mislisting is a bucket whose listings have a flaw.
type mislisting struct {
	objstore.Bucket
	flaw string
}

func (b mislisting) List(ctx context.Context, prefix, after string, limit int) ([]objstore.Entry, error) {
	switch {
	case after == "":
	case b.flaw == "refuses start-after":
		return nil, objstore.ErrRejected
	case b.flaw == "ignores start-after":
		after = ""
	case b.flaw == "repeats start-after":
		after = after[:len(after)-1]
	}
	entries, err := b.Bucket.List(ctx, prefix, after, limit)
	if b.flaw == "has no order" {
		slices.Reverse(entries)
	}
	return entries, err
}

func TestFlawedListingsFailTheProbeAndEndAWalk(t *testing.T) {
	for flaw, want := range map[string]error{
		"refuses start-after": objstore.ErrRejected, "ignores start-after": objstore.ErrBadListing,
		"repeats start-after": objstore.ErrBadListing, "has no order": objstore.ErrBadListing,
	} {
		simulate(t, 1, simstore.Typical(), func(t *testing.T, r rig) {
			c := objstore.NewClient(mislisting{r.store.Bucket("node"), flaw}, objstore.Config{RejectionPatience: time.Hour})
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			if err := c.ProbeAll(ctx); !errors.Is(err, want) {
				t.Errorf("probing a store that %s: %v", flaw, err)
			}
			r.plant("a/1", nil)
			r.plant("a/2", nil)
			err := c.Walk(objstore.AsHint(ctx), "a/", func(page []objstore.Entry) (string, error) { return page[len(page)-1].Name, nil })
			if !errors.Is(err, want) {
				t.Errorf("walking a store that %s: %v", flaw, err)
			}
		})
	}
}

func TestTheProbeRefusesAStoreThatHidesMissingObjects(t *testing.T) {
	simulate(t, 1, simstore.Faults{}, func(t *testing.T, r rig) {
		b := &tampered{Bucket: r.memory, get: func(int64, []byte, error) ([]byte, error) { return nil, objstore.ErrRejected }}
		if err := objstore.NewClient(b, objstore.Config{}).ProbeAll(t.Context()); !errors.Is(err, objstore.ErrRejected) {
			t.Error(err)
		}
	})
}

func TestTheProbeDoesNotWaitForStaleListings(t *testing.T) {
	faults := simstore.Typical()
	faults.StaleListings = simstore.Fixed(time.Minute)
	simulate(t, 1, faults, func(t *testing.T, r rig) {
		start := time.Now()
		err := r.ProbeAll(t.Context())
		left, _ := r.memory.List(t.Context(), "", "", 10)
		if err != nil || len(left) > 0 || time.Since(start) > 601*time.Millisecond {
			t.Errorf("error %v after %v, leaving %v", err, time.Since(start), left)
		}
	})
}

func TestEveryProbePassesOnAHostileStore(t *testing.T) {
	var took waits
	for seed := range uint64(200) {
		simulate(t, seed, simstore.Hostile(), func(t *testing.T, r rig) {
			start := time.Now()
			err := r.ProbeAll(t.Context())
			took.since(start)
			time.Sleep(time.Hour)
			if twice := r.store.Stats().WrittenTwice; err != nil || len(twice) > 0 {
				t.Errorf("seed %d: error %v, written twice %v", seed, err, twice)
			}
		})
	}
	t.Logf("p50 %v, p90 %v, slowest %v", took.percentile(50), took.percentile(90), took.percentile(100))
}
