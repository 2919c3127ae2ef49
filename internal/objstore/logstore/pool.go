package logstore

import (
	"context"
	"fmt"
	"sync"

	"github.com/varvedb/varve/internal/objstore"
)

// Config configures a Pool.
type Config struct {
	// Open returns the bucket at a URL, as stores.Open does. Its context lasts until the Pool is closed.
	Open func(ctx context.Context, url string) (objstore.Bucket, error)
	// Client configures each store's Client.
	Client objstore.Config
	// Adoption, unless it is nil, is what Pool.Adoption calls.
	Adoption func(context.Context) (string, error)
}

// Pool is all the log stores that a process has had to reach, and the set to which the cluster wants new commits to go.
// It is safe for concurrent use. Wanted and Adoption may be called on a nil Pool, which wants no stores.
type Pool struct {
	cfg     Config
	ctx     context.Context
	cancel  context.CancelFunc
	opening sync.WaitGroup

	mu      sync.Mutex
	reached map[string]reached // by URL
	stores  map[Ref]*Store
	wanted  Set
	changed chan struct{} // closed and replaced along with wanted
}

// NewPool returns a Pool that wants no stores. The caller must Close it.
func NewPool(cfg Config) *Pool {
	p := &Pool{cfg: cfg, reached: map[string]reached{}, stores: map[Ref]*Store{}, changed: make(chan struct{})}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	return p
}

// Close ends the renewal of the stores' credentials.
func (p *Pool) Close() {
	p.mu.Lock()
	p.cancel()
	p.mu.Unlock()
	p.opening.Wait()
}

// Store returns any store that a manifest names, wanted or not. It does no I/O: a store that cannot be opened fails its requests.
func (p *Pool) Store(ref Ref) *Store {
	client := p.Client(ref.URL)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stores[ref] == nil {
		p.stores[ref] = &Store{Ref: ref, Client: client}
	}
	return p.stores[ref]
}

// Client returns the Client of the store at a URL.
func (p *Pool) Client(url string) *objstore.Client { return p.reach(url).client }

// reached is the way to one store, whatever its marker.
type reached struct {
	bucket *lazyBucket
	client *objstore.Client
}

func (p *Pool) reach(url string) reached {
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, known := p.reached[url]; !known {
		bucket := &lazyBucket{pool: p, url: url}
		p.reached[url] = reached{bucket, objstore.NewClient(bucket, p.cfg.Client)}
	}
	return p.reached[url]
}

// TakeOn gives the store at a URL a new marker. Only once it has returned may the Ref be recorded.
func (p *Pool) TakeOn(ctx context.Context, url string) (Ref, error) {
	marker, err := createOnce(objstore.WithPriority(ctx, objstore.PriorityLog), p.Client(url), newMarkerName)
	if err != nil {
		return Ref{}, fmt.Errorf("log store %s: %w", url, err)
	}
	return Ref{url, marker}, nil
}

// Wanted returns the stores that a new claim should name, and a channel that is closed when they change.
func (p *Pool) Wanted() (_ Set, changed <-chan struct{}) {
	if p == nil {
		return nil, nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.wanted, p.changed
}

// Want sets what Wanted returns.
func (p *Pool) Want(set Set) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !set.Equal(p.wanted) {
		close(p.changed)
		p.wanted, p.changed = set, make(chan struct{})
	}
}

// Adoption names the main store's last adoption, and is empty if there has been none. A log that was begun under
// another adoption is inherited. It may be the live log of the store that this one was copied from, so it must only be read.
func (p *Pool) Adoption(ctx context.Context) (string, error) {
	if p == nil || p.cfg.Adoption == nil {
		return "", nil
	}
	return p.cfg.Adoption(ctx)
}
