package objstore

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base/clock"
)

// Config configures a Client. The zero Config is ready to use.
type Config struct {
	// Seed makes the jitter of retries repeatable. Zero picks one at random.
	Seed uint64
	// Clock is the machine's, which the Client checks against the store's. The default is clock.System.
	Clock clock.Clock
	// RacedReads is how many extra GETs a second each tenant may spend on Race. If it is not zero, the Client must be closed.
	//
	// Gain: a read's p50 fell from 123 to 81 ms and its p99 from 198 to 167, for three GETs in place of one (an earlier
	// build, on virtual time, with an ample budget and independent latencies of 50-200 ms; not checked against S3).
	// The zero value is off because the extra GETs cost money, and help only where a client waits for a cache miss.
	// Turn it on in a node that serves clients. varve serve does, unless it has --raced-reads 0.
	// Journal: journal/raced-reads.md.
	RacedReads float64
	// RejectionPatience is how long a rejected request is sent again, if the store has served one of its kind before.
	//
	// Gain: a brief 403 or 400, as when a key is rotated, only delays statements and jobs. Not measured.
	// The zero value is off because a policy that is broken for good then shows as a timeout, not as the store's
	// message.
	// Turn it on in a process that must outlast such changes. varve serve always does.
	// Journal: journal/bugs/a-brief-rejection-ended-statements-and-jobs.md.
	RejectionPatience time.Duration
	// Logger hears of those rejections. The default discards them.
	Logger *slog.Logger
	// LastingName is that of an object which is never deleted. Reading it is the cheapest way to get an exact date from S3.
	LastingName string
}

// Client turns a Bucket's single, unreliable requests into calls that end with
// a definite result, or when their context does. A node has one, which is safe
// for concurrent use. No goroutine outlives the call that started it, except for Race's.
type Client struct {
	bucket       Bucket
	scheduler    *scheduler
	link         *link
	silence      *silence
	writeStall   *silence
	readStall    *silence
	badReads     *silence
	outages      *outages
	throttledAt  *atomic.Pointer[time.Time]
	rejections   *rejections
	misses       *missCounts
	stragglers   *stragglers
	atomicity    *atomicity
	clock        *clock.Checked
	witness      *clock.Witness
	lastingName  *atomic.Pointer[string]
	syncTurn     chan struct{} // held while asking the store for the time
	tenant, root *tenant
	fallback     Fallback // of this view; mostly nil
}

// NewClient returns a Client of b.
func NewClient(b Bucket, cfg Config) *Client {
	if cfg.Seed == 0 {
		cfg.Seed = rand.Uint64()
	}
	root := newTenant()
	c := &Client{
		bucket: b, scheduler: newScheduler(cfg.Seed, cfg.RacedReads), silence: &silence{start: time.Now()}, tenant: root, root: root,
		outages: new(outages), link: newLink(), misses: new(missCounts), stragglers: newStragglers(), writeStall: &silence{start: time.Now()},
		readStall: &silence{start: time.Now()}, badReads: &silence{start: time.Now()}, throttledAt: new(atomic.Pointer[time.Time]),
		rejections: &rejections{patience: cfg.RejectionPatience, logger: cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))},
		clock:      clock.NewChecked(cmp.Or[clock.Clock](cfg.Clock, clock.System{})), syncTurn: make(chan struct{}, 1),
		atomicity: &atomicity{created: make(chan struct{}, 1)}, lastingName: new(atomic.Pointer[string]),
	}
	c.SetLastingName(cfg.LastingName)
	c.witness = &clock.Witness{Read: c.readStoresClock}
	return c
}

// For returns a view that has its own Stats, takes turns with other tenants when
// a lane is full, and is slowed only by throttling of its own requests.
func (c *Client) For(tenant string) *Client {
	view := *c
	view.tenant = c.scheduler.tenant(tenant)
	return &view
}

// List returns the first names that start with prefix and sort after the given
// name: at most limit, and at most MaxBatch. The listing is a hint: it may lack
// new objects and show deleted ones. One that is out of order is ErrBadListing.
func (c *Client) List(ctx context.Context, prefix, after string, limit int) ([]Entry, error) {
	if limit <= 0 || limit > MaxBatch {
		limit = MaxBatch
	}
	r := &request{kind: kindList, name: prefix, priority: PriorityOf(ctx), hedged: true}
	r.call = func(ctx context.Context) reply {
		entries, err := c.bucket.List(ctx, prefix, after, limit)
		return reply{entries: entries, err: err}
	}
	got := c.persist(ctx, r)
	if err := cmp.Or(got.err, checkListing(got.entries, prefix, after)); err != nil {
		return nil, r.describe(err)
	}
	return got.entries, nil
}

// Walk lists all the names that start with prefix, a page at a time. It goes on
// after the name that visit returns, which must not be before the page's last.
func (c *Client) Walk(ctx context.Context, prefix string, visit func(page []Entry) (after string, err error)) error {
	for after := ""; ; {
		page, err := c.List(ctx, prefix, after, MaxBatch)
		if err != nil || len(page) == 0 {
			return err
		}
		if after, err = visit(page); err != nil {
			return err
		}
	}
}

// parallelDeletes is modest because stores count each name against their rate limit.
const parallelDeletes = 4

// Delete removes any number of objects. After an error, any may remain.
func (c *Client) Delete(ctx context.Context, names []string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelDeletes)
	for batch := range slices.Chunk(names, MaxBatch) {
		r := c.deleteRequest(ctx, batch)
		group.Go(func() error { return r.describe(c.persist(ctx, r).err) })
	}
	return group.Wait()
}

// deleteRequest returns a request whose later tries leave out the names that earlier ones removed.
func (c *Client) deleteRequest(ctx context.Context, batch []string) *request {
	var left atomic.Pointer[[]string] // a sounding runs beside the tries
	left.Store(&batch)
	return &request{kind: kindDelete, name: batch[0], priority: PriorityOf(ctx), call: func(ctx context.Context) reply {
		names := *left.Load()
		err := c.bucket.Delete(ctx, names)
		if partial, ok := errors.AsType[*PartialDeleteError](err); ok {
			left.Store(new(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return partial.Deleted[name] })))
		}
		return reply{err: err}
	}}
}
