package backup

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/objstore"
)

// Prefix is where a store has its backups. No node looks for a database there, so none is served in place.
const Prefix = "backup/"

// outageLimit is how long work waits for another store that does not answer.
const outageLimit = 30 * time.Second

// ErrUnreachable means that another store does not answer. The same call may work later.
var ErrUnreachable = errors.New("the other store does not answer")

// An Opener returns the Bucket that a URL names, if this node may use it.
type Opener func(ctx context.Context, url string) (objstore.Bucket, error)

// Stores are the stores, other than its own, that a node has opened.
type Stores struct {
	open  Opener
	cache *cache.Cache
	clock clock.Clock
	byURL sync.Map
}

// NewStores does no I/O. With a nil Opener, no store can be opened.
func NewStores(open Opener, cache *cache.Cache, c clock.Clock) *Stores {
	return &Stores{open: open, cache: cache, clock: c}
}

// Store is one of them. Its clients are its own, so its outages and its clock mean nothing to the node.
type Store struct {
	*place
	// Whole sees all of the store, and Backups what is under Prefix.
	Whole, Backups *objstore.Client
}

// place is what all work at one URL shares.
type place struct {
	URL string
	// Address is the same for URLs that differ only in their settings.
	Address string

	bucket objstore.Bucket
	cache  *cache.Cache
	clock  clock.Clock
	room   *semaphore.Weighted // of copyBytes
	probed atomic.Bool
	// copiers has a *copier for each database that has been backed up from here.
	copiers sync.Map
}

// At returns the store at a URL, for one piece of work. A directory may have been moved or emptied since
// the last, and is then begun anew. If that happens during the work, the work fails.
func (s *Stores) At(ctx context.Context, url string) (*Store, error) {
	store, err := s.first(ctx, url)
	if err != nil {
		return nil, err
	} else if directory, ok := store.bucket.(interface{ Reopen() objstore.Bucket }); ok {
		return newStore(store.place, directory.Reopen()), nil
	}
	return store, nil
}

func newStore(p *place, bucket objstore.Bucket) *Store {
	return &Store{p, objstore.NewClient(bucket, objstore.Config{}), objstore.NewClient(objstore.Under(bucket, Prefix), objstore.Config{})}
}

// first returns the store at a URL as it was first opened, which will do for reading.
func (s *Stores) first(ctx context.Context, url string) (*Store, error) {
	if known, ok := s.byURL.Load(url); ok {
		return known.(*Store), nil
	}
	if s.open == nil {
		return nil, errors.New("this process opens no other store")
	}
	bucket, err := s.open(ctx, url)
	if err != nil {
		return nil, err
	}
	p := &place{URL: url, Address: objstore.AddressHash(bucket), bucket: bucket, cache: s.cache, clock: s.clock, room: semaphore.NewWeighted(copyBytes)}
	known, _ := s.byURL.LoadOrStore(url, newStore(p, bucket))
	return known.(*Store), nil
}

// WhileAnswering does work, but gives up with ErrUnreachable if the store has an outage.
func (s *Store) WhileAnswering(ctx context.Context, work func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel(nil)
	watcher.Go(func() {
		for pause := outageLimit; clock.Sleep(ctx, pause) == nil; pause = time.Second {
			if max(s.Whole.Outage(), s.Backups.Outage()) >= outageLimit {
				cancel(fmt.Errorf("%w: %s", ErrUnreachable, s.URL))
			}
		}
	})
	err := work(ctx)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// probe refuses a store in which two copiers could both create a manifest.
func (s *Store) probe(ctx context.Context) (err error) {
	if !s.probed.Load() {
		err = s.Backups.ProbeAll(ctx)
		s.probed.Store(err == nil)
	}
	return err
}

// Mark tells a directory from another that has the same path on another node. Any other store has none.
func (s *Store) Mark(ctx context.Context) (mark string, _ error) {
	if !s.isDirectory() {
		return "", nil
	}
	err := s.WhileAnswering(ctx, func(ctx context.Context) error {
		marks, first := chain[Link, *Link]{s, "mark/"}, new(Link)
		stored, err := s.Backups.Peek(ctx, marks.name(1), objstore.Range{}, nil)
		if errors.Is(err, objstore.ErrNotFound) {
			first, err = marks.update(ctx, func(l *Link) bool { return l.Number == 0 })
		} else if err == nil && marks.decodeInto(1, &first)(stored) != nil {
			first.Nonce = objstore.HashOf(string(stored)) // what is left of it tells directories apart as well
		}
		if err == nil {
			mark = first.Nonce
		}
		return err
	})
	return mark, err
}

// AwaitFresh has every later listing show all that was stored before the call. A directory's always do.
func (s *Store) AwaitFresh(ctx context.Context) error {
	if s.isDirectory() {
		return nil
	}
	return clock.Sleep(ctx, objstore.StaleFor)
}

func (s *Store) isDirectory() bool { return strings.HasPrefix(s.URL, "file://") }

func (s *Store) after(d time.Duration) base.Timestamp { return base.TimestampOf(s.clock.Wall().Add(d)) }
