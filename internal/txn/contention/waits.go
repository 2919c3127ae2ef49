package contention

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base/histogram"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn/lock"
)

// This file only reports on waits for locks. Nothing is decided by it.

// maxContendedKeys bounds the keys whose waits are counted in one period.
const maxContendedKeys = 128

// LockWaits counts waits for locks, and for admission.
type LockWaits struct {
	Count int64
	Time  time.Duration
}

func (w *LockWaits) add(other LockWaits) {
	w.Count += other.Count
	w.Time += other.Time
}

// keyWaits finds the keys that are waited for longest, in bounded memory.
type keyWaits struct {
	mu     sync.Mutex
	recent histogram.Window[map[string]*LockWaits]
}

// noteWait counts a wait that has ended, for the transaction's caller and against its key. Admission has no key.
func (s *Scheduler) noteWait(span kv.Span, waited time.Duration) {
	if waited <= 0 {
		return
	}
	if s.opts.LockWaits != nil {
		s.opts.LockWaits.add(LockWaits{1, waited})
	}
	if span.IsPoint() {
		s.shared.keyWaits.note(span.Start, waited, time.Now())
	}
}

func (c *keyWaits) note(key []byte, waited time.Duration, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recent.Advance(now, nil)
	if c.recent.Current == nil {
		c.recent.Current = map[string]*LockWaits{}
	}
	keys := c.recent.Current
	waits := keys[string(key)]
	if waits == nil {
		if len(keys) == maxContendedKeys {
			dropLeastWaitedFor(keys)
		}
		waits = new(LockWaits)
		keys[string(key)] = waits
	}
	waits.add(LockWaits{1, waited})
}

// dropLeastWaitedFor drops half of the keys. A key that is hot soon gets into the half that stays.
func dropLeastWaitedFor(keys map[string]*LockWaits) {
	sorted := slices.SortedFunc(maps.Keys(keys), func(a, b string) int { return cmp.Compare(keys[a].Time, keys[b].Time) })
	for _, key := range sorted[:len(sorted)/2] {
		delete(keys, key)
	}
}

// ContendedKey is a key, and the waits for it that have lately ended.
type ContendedKey struct {
	Key []byte
	LockWaits
	Over    time.Duration // how far back those go
	Waiters int           // now
}

// ContendedKeys returns up to limit of the keys that have lately been waited for longest, the worst first.
func (c *Controller) ContendedKeys(limit int) (keys []ContendedKey) {
	sums, over := c.keyWaits.sum(time.Now())
	for key, waits := range sums {
		keys = append(keys, ContendedKey{Key: []byte(key), LockWaits: waits, Over: max(over, waits.Time/time.Duration(waits.Count))})
	}
	slices.SortFunc(keys, func(a, b ContendedKey) int { return cmp.Compare(b.Time, a.Time) })
	keys = keys[:min(len(keys), limit)]
	for i := range keys {
		keys[i].Waiters = c.locks.Queue(kv.Point(keys[i].Key)).Waiters
	}
	return keys
}

func (c *keyWaits) sum(now time.Time) (_ map[string]LockWaits, over time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.recent.Previous == nil && c.recent.Current == nil {
		return nil, 0
	}
	c.recent.Advance(now, nil)
	sums := map[string]LockWaits{}
	for _, period := range []map[string]*LockWaits{c.recent.Previous, c.recent.Current} {
		for key, waits := range period {
			sum := sums[key]
			sum.add(*waits)
			sums[key] = sum
		}
	}
	return sums, c.recent.Covers(now)
}

// Blocked returns up to limit of the present waits for locks, the oldest first. Their labels are Options.Label.
func (c *Controller) Blocked(limit int) []lock.Wait { return c.locks.Waits(limit) }

// Blockers returns the labels of the transactions that one with the given label waits for.
func (c *Controller) Blockers(label lock.Label) []lock.Label { return c.locks.Blockers(label) }
