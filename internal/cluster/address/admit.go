package address

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/objstore"
)

// ErrMoved means that a bucket is at none of the addresses that it records.
var ErrMoved = errors.New("the store is not where it has been served, so it may be a copy")

// ErrCopy means that another node has proved to have a bucket with the same history.
var ErrCopy = errors.New("--store is a copy")

const (
	cure = `Check --store and the endpoint. If the store has moved, or this copy is to be served in its own right, run "varve adopt --store URL"`

	lookEvery = time.Second
	// A look tries so many of the recorded addresses, for so long.
	contestsAtOnce = 4
	contestLimit   = 10 * time.Second
)

var userInfo = regexp.MustCompile(`(https?://)[^/ ]*@`)

// of returns a bucket's address, without any password.
func of(b objstore.Bucket) string { return userInfo.ReplaceAllString(objstore.AddressOf(b), "$1") }

// Applicant is a node that wants to serve a bucket.
type Applicant struct {
	Bucket objstore.Bucket
	Store  *objstore.Client // of Bucket
	// Vouched, unless it is nil, reports whether a peer has proved to have this bucket, and either serves it or has one of the addresses.
	Vouched func(ctx context.Context, addresses []string) bool
	// Compare, unless it is nil, returns ErrCopy if the process at an owner's address has another bucket with this one's history.
	Compare func(ctx context.Context, owner string) error
	// Patience is how long it looks for a proof, or for a later record.
	Patience time.Duration
	Logger   *slog.Logger
}

// Admit returns nil once the bucket records the applicant's address. A bucket that has never had a record takes the first that comes.
func (a Applicant) Admit(ctx context.Context) error {
	last, err := lastClaim(ctx, a.Store)
	if err != nil {
		return err
	}
	r, err := newest(ctx, a.Store, record{})
	if err == nil && r.number == 0 && last.keptRecord() {
		r, _, err = r.follow(ctx, a.Store, nil) // only a create shows that there is none
	}
	if err != nil {
		return err
	}
	copied := a.compare(ctx, r, last)
	var giveUpAt time.Time
	var others sync.Map // the addresses that have proved to lead to another bucket
	for own := of(a.Bucket); ; {
		refusal := r.refusal(own)
		switch {
		case copied != nil && r.Adopted < last.epoch:
			refusal = fmt.Errorf("%w. %s", copied, cure)
		case slices.Contains(r.Addresses, own):
			return nil
		case r.number == 0 || a.Vouched != nil && a.Vouched(ctx, r.Addresses) || a.isAlsoAt(ctx, r.Addresses, &others):
			if r, _, err = r.follow(ctx, a.Store, append(r.Addresses, own)); err != nil {
				return err
			}
			continue
		}
		if giveUpAt.IsZero() {
			giveUpAt = time.Now().Add(a.Patience)
			a.Logger.Warn("not serving", "giving_up_in", a.Patience, "err", refusal)
		} else if time.Now().After(giveUpAt) {
			return refusal
		}
		if err := clock.Sleep(ctx, lookEvery); err != nil {
			return err
		}
		if r, err = newest(ctx, a.Store, r); err != nil {
			return err
		}
	}
}

// compare returns ErrCopy or nil. A node that does not answer in time has no say, since the applicant may have to replace it.
func (a Applicant) compare(ctx context.Context, r record, last claim) error {
	if a.Compare == nil || last.epoch <= r.Adopted {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, contestLimit)
	defer cancel()
	if err := a.Compare(ctx, last.owner); errors.Is(err, ErrCopy) {
		return err
	}
	return nil
}

func (r record) refusal(own string) error {
	if r.corrupt {
		return fmt.Errorf("%w: %s is corrupt, and nothing else says where that was. %s", ErrMoved, recordName(r.number), cure)
	} else if len(r.Addresses) == 0 {
		return fmt.Errorf("%w: it has lost %s, which said where that was. %s", ErrMoved, Prefix, cure)
	}
	return fmt.Errorf("%w: it was at %s, and this is %s. %s", ErrMoved, strings.TrimSpace(r.Addresses[len(r.Addresses)-1]), strings.TrimSpace(own), cure)
}

// claim says who last had the system database.
type claim struct {
	epoch base.Epoch
	owner string
}

// keptRecord reports whether the owner's build gives a bucket a record before it claims anything.
func (c claim) keptRecord() bool {
	return version.RangeOf(path.Base(c.owner)).Latest >= version.Release040
}

// lastClaim may be stale. It returns the zero claim if the store shows none that can be read.
func lastClaim(ctx context.Context, store *objstore.Client) (claim, error) {
	m, err := listedManifest(ctx, store, base.SystemDatabase)
	if m == nil {
		return claim{}, err
	}
	return claim{m.Epoch, m.Owner}, nil
}

// isAlsoAt reports whether one of some addresses has proved to lead to the applicant's bucket.
func (a Applicant) isAlsoAt(ctx context.Context, addresses []string, others *sync.Map) bool {
	ctx, cancel := context.WithTimeout(ctx, contestLimit)
	defer cancel()
	var contests sync.WaitGroup
	var proved atomic.Bool
	for _, i := range mathrand.Perm(len(addresses))[:min(len(addresses), contestsAtOnce)] {
		if _, known := others.Load(addresses[i]); known {
			continue
		}
		contests.Go(func() {
			if same, err := a.contest(ctx, addresses[i]); err == nil && same {
				proved.Store(true)
				cancel()
			} else if err == nil {
				others.Store(addresses[i], true)
			}
		})
	}
	contests.Wait()
	return proved.Load()
}

// contest creates the same names by the applicant's address, and by another.
func (a Applicant) contest(ctx context.Context, address string) (same bool, _ error) {
	there := objstore.Via(a.Bucket, address)
	if there == nil {
		return false, nil
	}
	challenge := []byte(rand.Text())
	other := objstore.NewClient(there, objstore.Config{})
	defer other.Close()
	return a.Store.SharedWith(ctx, func(ctx context.Context, name string) (bool, error) { return other.Contest(ctx, name, challenge) }, challenge)
}

// Adopt records a bucket's address, and unless keepOthers is set drops the others and records a Fork.
// It returns the address, and those that it replaces.
func Adopt(ctx context.Context, bucket objstore.Bucket, keepOthers bool) (own string, replaced []string, err error) {
	store := objstore.NewClient(bucket, objstore.Config{})
	defer store.Close()
	own = of(bucket)
	last, err := lastClaim(ctx, store)
	var fork string
	if err == nil && !keepOthers {
		fork, err = storeFork(ctx, store)
	}
	var r record
	for won := false; !won && err == nil; {
		if r, err = newest(ctx, store, r); err != nil {
			break
		}
		var kept []string
		replaced = slices.DeleteFunc(slices.Clone(r.Addresses), func(address string) bool { return address == own })
		if keepOthers {
			kept, replaced = replaced, nil
		} else {
			r.Adopted, r.Forks = max(r.Adopted, last.epoch), append(slices.Clip(r.Forks), fork)
		}
		r, won, err = r.follow(ctx, store, append(kept, own))
	}
	return own, replaced, err
}
