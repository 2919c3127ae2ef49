package status

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/tenant/activity"
)

// Measuring a database takes a listing and a few reads. It is done only while somebody is looking, and
// less often the more databases there are, which keeps a page that is left open to about $30 a month.
const (
	sizesMinRest  = 20 * time.Second
	sizesRestEach = 600 * time.Millisecond
	parallelSizes = 16
	sizesLimit    = 5 * time.Minute
)

// sizeCache is safe for concurrent use.
type sizeCache struct {
	mu      sync.Mutex
	sizes   map[base.DatabaseID]activity.Size
	tried   map[base.DatabaseID]time.Time
	reading chan struct{} // not nil while a reading is under way, and closed at its end
}

type measure = func(context.Context, base.DatabaseID) (activity.Size, error)

// get returns the sizes that are known, and starts to measure the databases that are due. If any
// of those has never been tried, it waits for them until ctx ends.
func (c *sizeCache) get(ctx context.Context, all []base.DatabaseID, read measure) map[base.DatabaseID]activity.Size {
	if first := c.refresh(all, read); first != nil {
		select {
		case <-first:
		case <-ctx.Done():
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.sizes)
}

func (c *sizeCache) refresh(all []base.DatabaseID, read measure) (firstReading <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	sizes, tried := map[base.DatabaseID]activity.Size{}, map[base.DatabaseID]time.Time{}
	rest, untried := max(sizesMinRest, sizesRestEach*time.Duration(len(all))), false
	var due []base.DatabaseID
	for _, id := range all { // which leaves out the databases that have been dropped
		sizes[id], tried[id] = c.sizes[id], c.tried[id]
		untried = untried || tried[id].IsZero()
		if time.Since(tried[id]) > rest {
			due = append(due, id)
		}
	}
	c.sizes, c.tried = sizes, tried
	if c.reading == nil && len(due) > 0 {
		c.reading = make(chan struct{})
		go c.read(due, read)
	}
	if !untried {
		return nil
	}
	return c.reading
}

func (c *sizeCache) read(due []base.DatabaseID, read measure) {
	ctx, cancel := context.WithTimeout(context.Background(), sizesLimit)
	defer cancel()
	var readers errgroup.Group
	readers.SetLimit(parallelSizes)
	for _, id := range due {
		readers.Go(func() error {
			size, err := read(ctx, id)
			c.mu.Lock()
			defer c.mu.Unlock()
			c.tried[id] = time.Now()
			if err == nil { // otherwise the last size stands, with the time of its measuring
				c.sizes[id] = size
			}
			return nil
		})
	}
	readers.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	close(c.reading)
	c.reading = nil
}
