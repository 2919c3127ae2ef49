package account

import (
	"context"
	"fmt"
	"hash/maphash"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/varvedb/varve/internal/base/clock"
)

const (
	freeFailures = 3 // that a person or a misconfigured client may have before anything is slowed
	firstDelay   = 125 * time.Millisecond
	// maxDelay stays below the time that a crowded node allows for a login.
	maxDelay = time.Second
	// One failure is forgotten in each forgetEvery, and at most maxFailures are remembered.
	forgetEvery = 6 * time.Second
	maxFailures = 10
	// Failures are counted in a hash table of a fixed size, so that no attacker can make it grow.
	// Two clients that share a bucket share their delays, which is all the harm that it does.
	buckets = 1 << 16
)

// Throttle logs, counts and slows failed logins, with a leaky bucket for each user name
// at each address and one for each address.
//
// It never refuses a right password, so nobody can use it to lock an account out. The price
// is that it limits guesses for each connection, and not in all: see docs/security.md.
type Throttle struct {
	log      *slog.Logger
	logLimit *rate.Limiter
	seed     maphash.Seed
	started  time.Time

	mu       sync.Mutex
	emptyAt  [buckets]time.Duration // when each bucket will have drained, counted from started
	failures uint64
	unlogged uint64 // failures since the last line in the log
}

// NewThrottle returns a Throttle that logs ten failures at once, and then one a second.
func NewThrottle(log *slog.Logger) *Throttle {
	return &Throttle{log: log, logLimit: rate.NewLimiter(1, 10), seed: maphash.MakeSeed(), started: time.Now()}
}

// Attempt returns the result of verify, which checks a password that user has sent from host.
//
// If that user has lately failed from that host, Attempt waits before it calls verify. Were
// only failures slowed, a guesser would take silence for a no. Failures under other names
// slow only a refusal, since all clients behind a load balancer have its address.
func (t *Throttle) Attempt(ctx context.Context, user, host string, verify func() error) error {
	pair, address := t.bucket(host, user, true), t.bucket(host, "", false)
	waited := t.delay(pair)
	if err := pause(ctx, waited); err != nil {
		return err
	}
	err := verify()
	if err != nil {
		t.fail(user, host, pair, address)
		pause(ctx, t.delay(address)-waited)
	}
	return err
}

func pause(ctx context.Context, d time.Duration) error {
	if d <= 0 {
		return nil
	}
	return clock.Sleep(ctx, d)
}

// Failures returns how many logins have failed.
func (t *Throttle) Failures() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.failures
}

func (t *Throttle) bucket(host, user string, byUser bool) int {
	type key struct {
		host, user string
		byUser     bool
	}
	return int(maphash.Comparable(t.seed, key{host, user, byUser}) % buckets)
}

// delay doubles with each failure in a bucket beyond the free ones.
func (t *Throttle) delay(bucket int) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	recent := int((t.emptyAt[bucket] - time.Since(t.started) + forgetEvery - 1) / forgetEvery)
	if recent <= freeFailures {
		return 0
	}
	return min(firstDelay<<(recent-freeFailures-1), maxDelay)
}

func (t *Throttle) fail(user, host string, inBuckets ...int) {
	t.mu.Lock()
	now := time.Since(t.started)
	for _, bucket := range inBuckets {
		t.emptyAt[bucket] = min(max(t.emptyAt[bucket], now)+forgetEvery, now+maxFailures*forgetEvery)
	}
	t.failures++
	t.unlogged++
	count, mayLog := t.unlogged, t.logLimit.Allow()
	if mayLog {
		t.unlogged = 0
	}
	t.mu.Unlock()

	if mayLog {
		t.log.Warn("login failed", "user", fmt.Sprintf("%.64s", user), "from", host, "failures_since_last_line", count)
	}
}
