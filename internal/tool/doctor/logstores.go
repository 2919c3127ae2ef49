package doctor

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/objstore/logstore"
)

const seeQuickLog = " See docs/quick-log.md."

// examineLogStores returns an examination of each, with its times.
func (e *examination) examineLogStores(ctx context.Context, report *Report) (stores []*examination, _ error) {
	layout := step{"log stores", func(ctx context.Context) (string, error) {
		return "their addresses show no two that would be lost together", e.Pool.CheckLayout(ctx, e.Bucket, e.LogStores)
	}, "Give each log store a bucket of its own, in a zone of its own." + seeQuickLog}
	if err := e.perform(ctx, report, "", []step{layout}); err != nil {
		return nil, err
	}
	for _, url := range e.LogStores {
		bucket, err := e.Pool.Bucket(ctx, url) // which is open by now
		if err != nil {
			return nil, err
		}
		store := &examination{Config: e.Config, client: e.Pool.Client(url)}
		store.Bucket = bucket
		err = store.perform(ctx, report, url, store.logStoreSteps())
		store.tidy(ctx)
		if err != nil {
			return nil, err
		}
		stores = append(stores, store)
	}
	return stores, nil
}

func (e *examination) logStoreSteps() []step {
	return []step{
		{"write, read", e.writeAndRead, "Check the URL, the region and the credentials. For a directory bucket they must allow s3express:CreateSession." + seeQuickLog},
		{"atomic create", e.race, adviceOnAtomicity},
		{"missing name", e.missing, adviceOnMissing},
		{"listing", e.listed, "The credentials must allow listing. Any order will do."},
		{"fresh reads", e.fresh, "A node learns that a log store has been emptied by reading one object there. Let no cache or proxy answer for the store."},
		{"expiry rules", e.expiry, "Remove the rule. Varve deletes what it no longer needs, and a log store that loses some objects and keeps others can lose commits."},
		{"small writes", e.timeCreates, adviceOnFailures},
		{"small reads", e.timeReads, adviceOnFailures},
		{"delete", e.delete, adviceOnDeletes},
	}
}

func (e *examination) listed(ctx context.Context) (string, error) {
	return "new objects are listed", e.client.AwaitListings(ctx)
}

func (e *examination) fresh(ctx context.Context) (string, error) {
	return "an object that is deleted is gone at once", logstore.ProbeFreshness(ctx, e.client)
}

func (e *examination) expiry(ctx context.Context) (string, error) {
	err := logstore.CheckExpiry(ctx, e.Bucket)
	if errors.Is(err, logstore.ErrRulesUnknown) {
		return err.Error(), suggestion("Make sure yourself that no lifecycle rule deletes objects here.")
	}
	return "no lifecycle rule deletes objects here", err
}

// quickSegment returns how long a segment takes to be won in log stores: until all have taken it, or most
// have taken it and then shown their markers. Each request takes one of the times that were measured in its store.
func quickSegment(stores []*examination) func(*rand.Rand) time.Duration {
	proofs := make([]time.Duration, len(stores))
	return func(random *rand.Rand) (all time.Duration) {
		for i, store := range stores {
			created := pick(random, store.creates)
			all, proofs[i] = max(all, created), created+pick(random, store.reads)
		}
		slices.Sort(proofs)
		return min(all, proofs[len(proofs)/2])
	}
}
