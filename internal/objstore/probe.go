package objstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"
)

// ErrNotAtomic means that the store does not pick exactly one winner among the
// creates of a name. No database is safe on it.
var ErrNotAtomic = errors.New("the store lacks atomic create-if-absent (If-None-Match: *)")

const (
	probePrefix = "probe/"
	probeNames  = 4
	probeRacers = 8 // for each name
	// probeQuorum is how many of those must hear an answer, on average. Waiting for all
	// would make every start as slow as the store's slowest request.
	probeQuorum = probeRacers * 3 / 4
	// probeLitterAge is when no create of a probe's name can still be on its way.
	probeLitterAge = time.Hour
	// probeCleanupTime bounds the cleaning up, which a later probe can finish.
	probeCleanupTime = time.Second
)

// race is what became of the creates of one name.
type race struct {
	name      string
	won, lost int
	// unsure is set if some try went unanswered: it may have won, or may yet land.
	unsure bool
}

// ProbeName returns a new name for a test of the store. If its object is left behind, a later Probe deletes it.
func ProbeName() string { return fmt.Sprintf("%s%d-%s", probePrefix, time.Now().Unix(), rand.Text()) }

// Probe races several creates of a few new names, and returns ErrNotAtomic
// unless each name had one winner. It takes about two round trips, and rides
// out faults until ctx ends. Passing is evidence, not proof.
func (c *Client) Probe(ctx context.Context) error {
	races, err := c.probe(ctx, probeNames)
	for _, r := range races {
		if r.won > 1 || r.won == 0 && !r.unsure && r.lost == probeRacers {
			err = fmt.Errorf("%w: %d of %d racing creates won", ErrNotAtomic, r.won, probeRacers)
		}
	}
	return err
}

// probe races the creates of some new names, and cleans up. The races are as far as they got, even after an error.
func (c *Client) probe(ctx context.Context, names int) ([]race, error) {
	ctx = Patiently(WithPriority(ctx, PriorityLog)) // the retries of so many would swamp a starved store
	races := make([]race, names)
	for i := range races {
		races[i].name = ProbeName()
	}
	litter, err := c.runRaces(ctx, races)
	for _, r := range races {
		// A late create would bring a deleted name back, and so use it twice.
		if r.won > 0 && !r.unsure {
			litter = append(litter, r.name)
		}
	}
	c.discard(ctx, litter)
	return races, err
}

func (c *Client) discard(ctx context.Context, litter []string) {
	ctx, cancel := context.WithTimeout(ctx, probeCleanupTime)
	defer cancel()
	_ = c.Delete(ctx, litter)
}

// runRaces fills in races, and meanwhile looks for what earlier probes left.
func (c *Client) runRaces(ctx context.Context, races []race) (litter []string, err error) {
	type result struct {
		race   *race
		err    error
		unsure bool
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var lister sync.WaitGroup
	lister.Go(func() { litter = c.probeLitter(ctx) })

	start := time.Now()
	results := make(chan result)
	for i := range len(races) * probeRacers {
		race := &races[i%len(races)]
		r := c.createRequest(ctx, race.name, fmt.Appendf(nil, "racer %d\n", i))
		go func() {
			err := r.describe(c.persist(ctx, r).err)
			results <- result{race, err, r.failures > 0}
		}()
	}
	answers, quorum := 0, len(races)*probeQuorum
	for range len(races) * probeRacers {
		got := <-results
		got.race.unsure = got.race.unsure || got.unsure
		switch {
		case got.err == nil:
			got.race.won++
		case errors.Is(got.err, ErrExists):
			got.race.lost++
		default:
			if err == nil && answers < quorum {
				err = fmt.Errorf("probing the store: %w", got.err)
				cancel()
			}
			continue
		}
		answers++
		if answers == quorum {
			grace := time.AfterFunc(max(time.Since(start), soonestHedge), cancel)
			defer grace.Stop()
		}
	}
	lister.Wait()
	return litter, err
}

// probeLitter returns the old objects of earlier probes, as far as it can tell.
func (c *Client) probeLitter(ctx context.Context) (names []string) {
	entries, _ := c.List(ctx, probePrefix, "", MaxBatch)
	for _, e := range entries {
		stamp, _, _ := strings.Cut(strings.TrimPrefix(e.Name, probePrefix), "-")
		seconds, err := strconv.ParseInt(stamp, 10, 64)
		if err == nil && c.clock.Wall().Sub(time.Unix(seconds, 0)) > probeLitterAge {
			names = append(names, e.Name)
		}
	}
	return names
}
