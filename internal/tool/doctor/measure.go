package doctor

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/objstore"
)

const (
	smallBytes = 32 << 10 // a busy log's segment
	largeBytes = 4 << 20
	samples    = 300
	// parallel is about as many segments as a busy log has in flight.
	parallel = 16
)

// timeEach sends single requests, with no retry or hedge, since it is the store
// that is being measured. It returns the times of those that worked, sorted.
// A request that ctx ends has not failed: a slow store merely gives fewer samples.
func timeEach(ctx context.Context, names []string, send func(ctx context.Context, name string) error) (times []time.Duration, _ string, _ error) {
	var mu sync.Mutex
	var failure error
	failed := 0
	var senders errgroup.Group
	senders.SetLimit(parallel)
	for _, name := range names {
		senders.Go(func() error {
			began := time.Now()
			err := send(ctx, name)
			took := time.Since(began)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				times = append(times, took)
			} else if ctx.Err() == nil {
				failure, failed = err, failed+1
			}
			return nil
		})
	}
	senders.Wait()
	if failed > len(times) {
		return nil, "", fmt.Errorf("%d of %d requests failed, such as: %w", failed, failed+len(times), failure)
	} else if len(times) == 0 {
		return nil, "", fmt.Errorf("no request was answered: %w", ctx.Err())
	}
	slices.Sort(times)
	summary := fmt.Sprintf("p50 %.0f ms, p99 %.0f ms, of %d", quantileMillis(times, 0.5), quantileMillis(times, 0.99), len(times))
	if failed > 0 {
		summary += fmt.Sprintf("; %d more failed, which a node would retry", failed)
	}
	if left := len(names) - len(times) - failed; left > 0 {
		summary += fmt.Sprintf("; --timeout left no time for %d more", left)
	}
	return times, summary, nil
}

func quantileMillis(sorted []time.Duration, share float64) float64 {
	return float64(sorted[int(share*float64(len(sorted)-1))].Round(100*time.Microsecond)) / float64(time.Millisecond)
}

func (e *examination) timeCreates(ctx context.Context) (summary string, err error) {
	names, data := make([]string, samples), noise(smallBytes)
	for i := range names {
		names[i] = e.newName()
	}
	e.creates, summary, err = timeEach(ctx, names, func(ctx context.Context, name string) error { return e.Bucket.Create(ctx, name, data) })
	return summary, err
}

func (e *examination) timeReads(ctx context.Context) (summary string, err error) {
	e.reads, summary, err = timeEach(ctx, e.litter[len(e.litter)-samples:], func(ctx context.Context, name string) error {
		_, err := e.Bucket.Get(ctx, name, objstore.Range{})
		if errors.Is(err, objstore.ErrNotFound) {
			return nil // its create failed, but this is an answer too
		}
		return err
	})
	return summary, err
}

var errSpoiled = errors.New("the store returned other bytes than it was given")

func (e *examination) timeTransfers(ctx context.Context) (string, error) {
	name, data, began := e.newName(), noise(largeBytes), time.Now()
	if err := e.client.Create(ctx, name, data, nil); err != nil {
		return "", err
	}
	written := time.Now()
	check := func(got []byte) error {
		if !bytes.Equal(got, data) {
			return errSpoiled
		}
		return nil
	}
	if _, err := e.client.Read(ctx, name, objstore.Range{}, check); err != nil {
		return "", err
	}
	summary := fmt.Sprintf("%s written in %v, read in %v", humanize.IBytes(largeBytes),
		written.Sub(began).Round(time.Millisecond), time.Since(written).Round(time.Millisecond))
	if err := e.client.Create(ctx, name, data[1:], check); !errors.Is(err, objstore.ErrExists) { // the races were of a few bytes
		return "", cmp.Or(err, objstore.ErrNotAtomic)
	}
	return summary, nil
}
