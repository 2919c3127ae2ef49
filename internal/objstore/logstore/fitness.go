package logstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/objstore"
)

// ErrUnfit marks a reason not to use some stores that will not pass by itself.
var ErrUnfit = errors.New("unfit for a quick log")

// ErrUnreachable marks a store that cannot be opened or tested just now.
var ErrUnreachable = errors.New("cannot be reached")

// settingsLimit bounds the reading of a store's settings. On S3 that goes to another endpoint, which a node may have no way to.
const settingsLimit = 3 * time.Second

// CheckLayout returns ErrUnfit unless the loss of one zone, or of one bucket, would take at most one of three stores, and
// never the only one. It goes by what the stores' addresses show, and sends them nothing. The main store may be nil.
func (p *Pool) CheckLayout(ctx context.Context, main objstore.Bucket, urls []string) error {
	if len(urls) != 1 && len(urls) != 3 {
		return fmt.Errorf("%d log stores are %w: give three in three zones, or one that spans zones", len(urls), ErrUnfit)
	}
	stores := make([]objstore.Bucket, len(urls))
	for i, url := range urls {
		store, err := p.Bucket(ctx, url)
		_, onDisk := errors.AsType[*fs.PathError](err)
		if onDisk || errors.Is(err, objstore.ErrNoCredentials) || ctx.Err() != nil {
			return fmt.Errorf("log store %s %w: %w", url, ErrUnreachable, cmp.Or(err, ctx.Err()))
		} else if err != nil {
			return fmt.Errorf("log store %q is %w: %w", url, ErrUnfit, err)
		}
		stores[i] = store
		var why string
		switch zone := objstore.ZoneOf(store); {
		case len(stores) == 1 && zone != "":
			why = "it is in one zone, " + zone + ", so commits would be lost with that zone: give three stores in three zones"
		case len(stores) == 1 && isDirectory(store) && !isDirectory(main):
			why = "it is a directory, so commits would be lost with its disk: give three stores in three zones"
		case objstore.Contains(main, store) || objstore.Contains(store, main):
			why = "it overlaps the main store"
		}
		for j, other := range stores[:i] {
			why = cmp.Or(why, sharedFate(store, other, urls[j]))
		}
		if why != "" {
			return fmt.Errorf("log store %s is %w: %s", urls[i], ErrUnfit, why)
		}
	}
	return nil
}

func isDirectory(b objstore.Bucket) bool { return strings.HasPrefix(objstore.AddressOf(b), "file://") }

// sharedFate says why two stores could be lost together, or returns "".
func sharedFate(store, other objstore.Bucket, otherURL string) string {
	switch zone := objstore.ZoneOf(store); {
	case objstore.Contains(store, other) || objstore.Contains(other, store) || bucketOf(store) != "" && bucketOf(store) == bucketOf(other):
		return "it is in the same place as " + otherURL + ": each needs a bucket of its own"
	case zone != "" && zone == objstore.ZoneOf(other):
		return "it is in the same zone as " + otherURL + ": each needs a zone of its own"
	}
	return ""
}

// bucketOf returns a store's address without its prefix, or "" if it is in no bucket.
func bucketOf(b objstore.Bucket) string {
	address := objstore.AddressOf(b)
	scheme := strings.LastIndex(address, "://")
	if scheme < 0 || isDirectory(b) {
		return ""
	}
	name, _, _ := strings.Cut(address[scheme+len("://"):], "/")
	return address[:scheme] + "://" + name
}

// ProbeFreshness returns ErrUnfit if a store still shows an object that it has deleted. It could then show its marker after it has been emptied.
func ProbeFreshness(ctx context.Context, store *objstore.Client) error {
	// The object is created as a marker is. A retry could land late, and bring it back.
	name, err := createOnce(ctx, store, objstore.ProbeName)
	if err != nil {
		return err
	}
	if _, err := store.Read(ctx, name, objstore.Range{}, nil); err != nil { // which puts it in any cache that is on the way
		return err
	}
	if err := store.Delete(ctx, []string{name}); err != nil {
		return err
	}
	switch _, err := store.Peek(ctx, name, objstore.Range{}, nil); {
	case err == nil:
		return fmt.Errorf("%w: it still shows an object that it has deleted, so a cache or a proxy is in the way", ErrUnfit)
	case !errors.Is(err, objstore.ErrNotFound):
		return err
	}
	return nil
}

// ErrRulesUnknown means that a store's lifecycle rules could not be read.
var ErrRulesUnknown = errors.New("its lifecycle rules cannot be read")

// CheckExpiry returns ErrUnfit if a store has a rule that deletes objects by their age, and ErrRulesUnknown if it does not say.
// A store that has lost a seal or a segment, but still shows its marker, gives false evidence.
func CheckExpiry(ctx context.Context, store objstore.Bucket) error {
	configured, ok := store.(objstore.Configured)
	if !ok {
		return ErrRulesUnknown
	}
	ctx, cancel := context.WithTimeout(ctx, settingsLimit)
	defer cancel()
	rules, err := configured.ExpiryRules(ctx)
	if err != nil {
		return fmt.Errorf("%w: %v", ErrRulesUnknown, err)
	} else if len(rules) > 0 {
		return fmt.Errorf("%w: the lifecycle rule %s would delete its objects", ErrUnfit, strings.Join(rules, ", "))
	}
	return nil
}

// Bucket opens the store at a URL, unless that has been done. It lists as the store itself does: see Sorted.
func (p *Pool) Bucket(ctx context.Context, url string) (objstore.Bucket, error) {
	return p.reach(url).bucket.open(ctx)
}

// Examine tests a store before it is taken on. It returns ErrUnfit, or ErrUnreachable if ctx ends first.
func (p *Pool) Examine(ctx context.Context, url string) error {
	store := p.reach(url)
	bucket, err := store.bucket.open(ctx)
	if err == nil {
		tests, ctx := errgroup.WithContext(ctx)
		tests.Go(func() error { return store.client.ProbeAll(ctx) })
		tests.Go(func() error { return ProbeFreshness(ctx, store.client) })
		tests.Go(func() error {
			if err := CheckExpiry(ctx, bucket); !errors.Is(err, ErrRulesUnknown) {
				return err
			}
			return nil
		})
		err = tests.Wait()
	}
	switch {
	case err == nil:
		return nil
	case errors.Is(err, ErrUnfit):
		return fmt.Errorf("log store %s is %w", url, err)
	case errors.Is(err, objstore.ErrNotAtomic), errors.Is(err, objstore.ErrBadListing), errors.Is(err, objstore.ErrRejected):
		return fmt.Errorf("log store %s is %w: %w", url, ErrUnfit, err)
	}
	return fmt.Errorf("log store %s %w: %w", url, ErrUnreachable, err)
}
