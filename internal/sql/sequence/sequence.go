// Package sequence hands out rising numbers, and never one that a committed
// transaction has used, without making transactions wait for one another.
//
// A counter lives in memory. What survives a crash is its high-water marks: keys that
// end in a number, of which the highest is at least the highest number used. A
// transaction that uses a number writes that mark itself, which conflicts with
// nobody. When marks come quickly, a mark is set far ahead in the background,
// and numbers below it need none. So a quiet counter goes on after a restart
// exactly where it was, and a busy one costs nothing per number.
package sequence

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn"
)

const (
	compactAfterMarks = 64
	busyInterval      = 2 * time.Second // a counter that needs compaction sooner than this is busy
	minStride         = 1 << 10
	maxStride         = 1 << 20
	maxTidiedMarks    = 1 << 16
)

var mark = kv.NewValue(nil)

// Counter is one sequence of numbers. There must be only one for each prefix.
type Counter struct {
	m      *txn.Manager
	prefix []byte
	spawn  func(func(context.Context))
	loaded uint64 // what last was at first

	mu         sync.Mutex
	last       uint64 // the highest number handed out or seen
	covered    uint64 // a committed mark is at least this high
	stride     uint64 // how far ahead that mark was set
	marks      int    // written since the last compaction
	compacting bool
	tidiedAt   time.Time
}

// Create records that a counter exists. It ceases to when its prefix is cleared.
func Create(ctx context.Context, tx *txn.Txn, prefix []byte) error {
	return tx.Put(ctx, prefix, mark)
}

// Load returns the counter whose keys begin with prefix. Its numbers are above
// after and above every mark. It runs its background work with spawn.
func Load(ctx context.Context, m *txn.Manager, prefix []byte, after uint64, spawn func(func(context.Context))) (*Counter, error) {
	c := &Counter{m: m, prefix: prefix, spawn: spawn, tidiedAt: time.Now()}
	tx := m.Begin(txn.Options{ReadOnly: true})
	defer tx.Abort()
	it := tx.Scan(ctx, kv.Span{Start: c.key(0), End: kv.PrefixEnd(prefix)}, kv.Descending, txn.Access{})
	defer it.Close()
	if it.Next() {
		if len(it.Key()) != len(prefix)+8 {
			return nil, fmt.Errorf("malformed mark %x", it.Key())
		}
		c.covered = binary.BigEndian.Uint64(it.Key()[len(prefix):])
	}
	c.last = max(after, c.covered)
	c.loaded = c.last
	return c, it.Err()
}

// InMemory returns a counter that sets no marks. Its numbers are above after.
func InMemory(after uint64) *Counter { return &Counter{last: after, covered: math.MaxUint64} }

func (c *Counter) key(n uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, len(c.prefix)+8), c.prefix...), n)
}

// Last returns the highest number that has been handed out or used.
func (c *Counter) Last() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.last
}

// Series is the numbers Offset, Offset+Step and so on. The zero Series is every number.
type Series struct{ Step, Offset uint64 }

// After returns the first number above n, or false if there is none up to limit.
// As in MySQL, an offset that is larger than the step is ignored.
func (s Series) After(n, limit uint64) (uint64, bool) {
	gap := uint64(1)
	if s.Offset > s.Step {
		s.Offset = 1
	}
	if s.Step > 1 {
		gap = s.Step - (n%s.Step+s.Step-s.Offset)%s.Step
	}
	return n + gap, n < limit && gap <= limit-n
}

// Last returns the last of count numbers that begin with first, or of as many as there are up to limit.
func (s Series) Last(first, count, limit uint64) uint64 {
	step := max(s.Step, 1)
	return first + min(count-1, (limit-first)/step)*step
}

// Next returns a new number of a series, or false if there is none left up to limit.
func (c *Counter) Next(of Series, limit uint64) (uint64, bool) { return c.Reserve(of, 1, limit) }

// Reserve is Next, and also takes the numbers of the series that follow: up to Series.Last(first, count, limit).
func (c *Counter) Reserve(of Series, count, limit uint64) (first uint64, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	first, ok = of.After(c.last, limit)
	if !ok {
		return 0, false
	}
	c.last = of.Last(first, count, limit)
	return first, true
}

// Pass makes Next return only numbers above n, until a restart.
func (c *Counter) Pass(n uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.last = max(c.last, n)
}

// Use makes Next return only numbers above n, for good if tx commits. The
// counter's limit bounds how many numbers a restart may waste.
func (c *Counter) Use(ctx context.Context, tx *txn.Txn, n, limit uint64) error {
	c.mu.Lock()
	c.last = max(c.last, n)
	covered := n <= c.covered
	if !covered {
		c.marks++
	}
	runningOut := c.stride > 0 && c.last > c.covered-c.stride/2
	if !c.compacting && (runningOut || c.marks >= compactAfterMarks) {
		c.startCompactingLocked(limit)
	}
	c.mu.Unlock()
	if covered {
		return nil
	}
	return tx.Put(ctx, c.key(n), mark)
}

func (c *Counter) startCompactingLocked(limit uint64) {
	var stride uint64
	if time.Since(c.tidiedAt) < busyInterval {
		const wastedShare = 1024
		stride = min(max(4*c.stride, minStride), maxStride, (limit-min(c.last, limit))/wastedShare)
	}
	ahead := max(c.last+stride, c.covered)
	c.compacting, c.marks, c.stride = true, 0, 0
	c.spawn(func(ctx context.Context) {
		set, err := c.compact(ctx, ahead)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.compacting, c.tidiedAt = false, time.Now()
		if set && err == nil { // otherwise transactions go on writing their own marks
			c.covered, c.stride = ahead, stride
		}
	})
}

// Save commits a mark for the last number that was handed out, if that is above every mark, as it is after
// a rollback. It is for a database that is about to close, whose next owner would give that number out again.
func (c *Counter) Save(ctx context.Context) error {
	c.mu.Lock()
	last, covered := c.last, c.covered
	c.mu.Unlock()
	if last <= covered || last == c.loaded {
		return nil
	}
	stored, err := Load(ctx, c.m, c.prefix, 0, nil)
	if err == nil && stored.covered < last {
		_, err = c.compact(ctx, last)
	}
	return err
}

// compact sets a mark and deletes those below it, unless the counter has been
// dropped or its creation has not committed.
func (c *Counter) compact(ctx context.Context, ahead uint64) (set bool, err error) {
	stale, err := c.marksBelow(ctx, ahead)
	if err != nil {
		return false, err
	}
	_, err = c.m.Run(ctx, txn.Options{}, func(tx *txn.Txn) error {
		exists, err := tx.Get(ctx, c.prefix, txn.Access{})
		if set = exists.Exists(); err != nil || !set {
			return err
		}
		// This may wait for an open transaction that has used the number, so it comes before any other lock is held.
		if err := tx.Put(ctx, c.key(ahead), mark); err != nil {
			return err
		}
		return deleteUnlocked(ctx, tx, stale)
	})
	return set, err
}

// deleteUnlocked leaves the marks that open transactions have written again to the next compaction.
// If it waited for one of those, it would hold up everybody who wrote a mark that it had already deleted.
func deleteUnlocked(ctx context.Context, tx *txn.Txn, keys [][]byte) error {
	for _, key := range keys {
		err := tx.Lock(ctx, kv.Point(key), txn.Access{Mode: txn.Update, Wait: txn.NoWait})
		if err == nil {
			err = tx.Delete(ctx, key)
		}
		if err != nil && !errors.Is(err, txn.ErrLocked) {
			return err
		}
	}
	return nil
}

// marksBelow reads in a transaction of its own, so that marks that are committed meanwhile are no conflict.
func (c *Counter) marksBelow(ctx context.Context, n uint64) (keys [][]byte, err error) {
	tx := c.m.Begin(txn.Options{ReadOnly: true})
	defer tx.Abort()
	it := tx.Scan(ctx, kv.Span{Start: c.key(0), End: c.key(n)}, kv.Ascending, txn.Access{})
	defer it.Close()
	for len(keys) < maxTidiedMarks && it.Next() {
		keys = append(keys, it.Key())
	}
	return keys, it.Err()
}
