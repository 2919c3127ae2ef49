package objstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base/clock"
)

// ErrBadListing means that a listing was wrong in a way that being stale cannot explain. Asking again will not help.
var ErrBadListing = errors.New("the store does not list in order from start-after")

const (
	// listedNames is enough that a store with no order passes by luck once in 720 times.
	listedNames = 6
	listedBytes = "listed\n"
	listingPoll = 500 * time.Millisecond
)

// checkListing is what makes every loop over pages end.
func checkListing(entries []Entry, prefix, after string) error {
	for _, e := range entries {
		if !strings.HasPrefix(e.Name, prefix) {
			return fmt.Errorf("%w: %q lacks the prefix", ErrBadListing, e.Name)
		}
		if e.Name <= after {
			return fmt.Errorf("%w: %q came after %q", ErrBadListing, e.Name, after)
		}
		after = e.Name
	}
	return nil
}

// ProbeMissing tests that the store says so when an object does not exist. Recovery looks for the end of a chain that way.
func (c *Client) ProbeMissing(ctx context.Context) error {
	_, err := c.Peek(AsHint(WithPriority(ctx, PriorityLog)), ProbeName(), Range{}, nil)
	switch {
	case errors.Is(err, ErrNotFound):
		return nil
	case err == nil:
		return fmt.Errorf("%w: it serves an object that was never written", ErrRejected)
	case errors.Is(err, ErrRejected):
		return fmt.Errorf("a missing object must get 404, which takes s3:ListBucket on the whole bucket: %w", err)
	}
	return err
}

// ProbeListings lists a few new objects, from the start and from a name, in three round trips.
// It judges only what the listings show, so a stale store passes at once.
func (c *Client) ProbeListings(ctx context.Context) error {
	return c.withListable(ctx, func(ctx context.Context, prefix string, names []string) error {
		_, err := c.listsAll(ctx, prefix, names)
		return err
	})
}

// AwaitListings is ProbeListings, repeated until the listings show all that they should.
func (c *Client) AwaitListings(ctx context.Context) error {
	return c.withListable(ctx, func(ctx context.Context, prefix string, names []string) error {
		for {
			if all, err := c.listsAll(ctx, prefix, names); all || err != nil {
				return err
			}
			if err := clock.Sleep(ctx, listingPoll); err != nil {
				return fmt.Errorf("listings do not yet show new objects, with their sizes: %w", err)
			}
		}
	})
}

// withListable runs a test while some new objects exist. Their names are in order.
func (c *Client) withListable(ctx context.Context, test func(ctx context.Context, prefix string, names []string) error) error {
	ctx = AsHint(WithPriority(ctx, PriorityLog))
	prefix, names, litter := ProbeName(), make([]string, listedNames), make([]string, listedNames)
	group, creating := errgroup.WithContext(ctx)
	for i := range slices.Backward(names) { // the order of arrival must not pass for that of names
		names[i] = fmt.Sprintf("%s-%d", prefix, i)
		r := c.createRequest(creating, names[i], []byte(listedBytes))
		group.Go(func() error {
			err := c.persist(creating, r).err
			if err == nil && r.failures == 0 { // or else a late try could bring the name back
				litter[i] = names[i]
			}
			if errors.Is(err, ErrExists) { // an earlier try won
				return nil
			}
			return r.describe(err)
		})
	}
	err := group.Wait()
	if err == nil {
		err = test(ctx, prefix, names)
	}
	c.discard(ctx, slices.DeleteFunc(litter, func(name string) bool { return name == "" }))
	return err
}

// listsAll reports whether a whole listing, a first page and a later one each show just the names that they should.
func (c *Client) listsAll(ctx context.Context, prefix string, names []string) (bool, error) {
	pages := []struct {
		after string
		limit int
		want  []string
	}{{"", MaxBatch, names}, {"", 2, names[:2]}, {names[1], 2, names[2:4]}}
	complete := make([]bool, len(pages))
	group, ctx := errgroup.WithContext(ctx)
	for i, page := range pages {
		group.Go(func() error {
			entries, err := c.List(ctx, prefix, page.after, page.limit)
			complete[i] = slices.EqualFunc(entries, page.want, func(e Entry, name string) bool {
				return e.Name == name && e.Bytes == int64(len(listedBytes))
			})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return false, fmt.Errorf("listing from the start, and with start-after: %w", err)
	}
	return !slices.Contains(complete, false), nil
}

// ProbeAll is what a node asks of a store before it starts. The probes run side by side.
func (c *Client) ProbeAll(ctx context.Context) error {
	if err := RefuseZonal(c.bucket); err != nil {
		return err
	}
	probes := []func(context.Context) error{c.Probe, c.ProbeMissing, c.ProbeListings}
	errs := make([]error, len(probes))
	var running sync.WaitGroup
	for i, probe := range probes {
		running.Go(func() { errs[i] = probe(ctx) })
	}
	running.Wait()
	return cmp.Or(errs...) // wrong credentials fail them all, and the first says so best
}
