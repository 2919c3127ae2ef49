package address

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/objstore"
)

// ErrMoved means that a bucket is at none of the addresses that it records.
var ErrMoved = errors.New("the store is not where it has been served, so it may be a copy")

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
	// Patience is how long it looks for a proof, or for a later record.
	Patience time.Duration
	Logger   *slog.Logger
}

// Admit returns nil once the bucket records the applicant's address. A bucket with no record takes the first that comes.
func (a Applicant) Admit(ctx context.Context) (err error) {
	var r record
	var giveUpAt time.Time
	var others sync.Map // the addresses that have proved to lead to another bucket
	own := of(a.Bucket)
	for {
		if r, err = newest(ctx, a.Store, r); err != nil || slices.Contains(r.addresses, own) {
			return err
		}
		if r.number == 0 || a.Vouched != nil && a.Vouched(ctx, r.addresses) || a.isAlsoAt(ctx, r.addresses, &others) {
			var won bool
			if r, won, err = r.follow(ctx, a.Store, append(r.addresses, own)); won || err != nil {
				return err
			}
			continue
		}
		if giveUpAt.IsZero() {
			giveUpAt = time.Now().Add(a.Patience)
			a.Logger.Warn("not serving", "giving_up_in", a.Patience, "err", r.refusal(own))
		} else if time.Now().After(giveUpAt) {
			return r.refusal(own)
		}
		if err := clock.Sleep(ctx, lookEvery); err != nil {
			return err
		}
	}
}

func (r record) refusal(own string) error {
	if len(r.addresses) == 0 {
		return fmt.Errorf("%w: %s is corrupt, and nothing else says where that was. %s", ErrMoved, recordName(r.number), cure)
	}
	return fmt.Errorf("%w: it was at %s, and this is %s. %s", ErrMoved, strings.TrimSpace(r.addresses[len(r.addresses)-1]), strings.TrimSpace(own), cure)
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

// contest creates a new name by the applicant's address, and then by another.
func (a Applicant) contest(ctx context.Context, address string) (same bool, _ error) {
	there := objstore.Via(a.Bucket, address)
	if there == nil {
		return false, nil
	}
	challenge := []byte(rand.Text())
	name, err := a.Store.Challenge(ctx, challenge)
	if err != nil {
		return false, err
	}
	other := objstore.NewClient(there, objstore.Config{})
	defer other.Close()
	if won, err := other.Contest(ctx, name, challenge); won || err != nil {
		return false, err
	}
	return other.ChallengeStands(ctx, name, challenge) // whatever is at that address now may refuse every create
}

// Adopt records a bucket's address, in place of the others unless keepOthers is set. It returns the address, and those that it replaces.
func Adopt(ctx context.Context, bucket objstore.Bucket, keepOthers bool) (own string, replaced []string, err error) {
	store := objstore.NewClient(bucket, objstore.Config{})
	defer store.Close()
	own = of(bucket)
	var r record
	for won := false; !won && err == nil; {
		if r, err = newest(ctx, store, r); err != nil {
			break
		}
		var kept []string
		replaced = slices.DeleteFunc(slices.Clone(r.addresses), func(address string) bool { return address == own })
		if keepOthers {
			kept, replaced = replaced, nil
		}
		r, won, err = r.follow(ctx, store, append(kept, own))
	}
	return own, replaced, err
}
