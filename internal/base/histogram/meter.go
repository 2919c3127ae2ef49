// Package histogram counts waits by their length, cheaply enough to count every one.
package histogram

import (
	"slices"
	"sync/atomic"
	"time"
)

// bounds are the buckets' upper ends in milliseconds, closest together where an
// object store puts most commits. One more bucket takes whatever is longer.
var bounds = [...]int64{
	1, 2, 5, 10, 15, 20, 25, 30, 40, 50, 60, 70, 80, 90, 100, 110, 120, 130, 140, 150, 160, 170, 180, 190, 200,
	225, 250, 300, 350, 400, 500, 750, 1000, 1500, 2000, 3000, 5000, 10000, 30000, 60000,
}

// Histogram is safe for concurrent use. The zero Histogram is empty.
type Histogram struct {
	buckets [len(bounds) + 1]atomic.Uint64
}

func bucketOf(wait time.Duration) int {
	i, _ := slices.BinarySearch(bounds[:], (wait + time.Millisecond - 1).Milliseconds())
	return i
}

// Observe counts one wait.
func (h *Histogram) Observe(wait time.Duration) { h.buckets[bucketOf(wait)].Add(1) }

// Counts returns what has been observed so far.
func (h *Histogram) Counts() Counts {
	c := make(Counts, len(h.buckets))
	for i := range c {
		c[i] = h.buckets[i].Load()
	}
	return c.trimmed()
}

// Counts is the number of waits in each bucket, up to the last that has any. So
// the Counts of an idle database take no memory. They are never modified.
type Counts []uint64

func (c Counts) trimmed() Counts {
	for len(c) > 0 && c[len(c)-1] == 0 {
		c = c[:len(c)-1]
	}
	if len(c) == 0 {
		return nil
	}
	return c
}

// Plus returns the waits of both.
func (c Counts) Plus(other Counts) Counts {
	sum := make(Counts, max(len(c), len(other)))
	copy(sum, c)
	for i, n := range other {
		sum[i] += n
	}
	return sum.trimmed()
}

// Since returns what one Histogram observed after the earlier Counts.
func (c Counts) Since(earlier Counts) Counts {
	rest := slices.Clone(c)
	for i, n := range earlier {
		rest[i] -= n
	}
	return rest.trimmed()
}

// Total returns the number of waits.
func (c Counts) Total() (total uint64) {
	for _, n := range c {
		total += n
	}
	return total
}

// AtMost returns how many waits were no longer than limit, which should be the end of a bucket.
func (c Counts) AtMost(limit time.Duration) uint64 {
	return c[:min(len(c), bucketOf(limit)+1)].Total()
}

// Quantile estimates the wait that the given share did not exceed, taking waits to
// be spread evenly over their bucket. It is zero if there are none, and at most a minute.
func (c Counts) Quantile(share float64) time.Duration {
	rank, low := share*float64(c.Total()), int64(0)
	for i, n := range c {
		high := bounds[min(i, len(bounds)-1)]
		if n > 0 && rank <= float64(n) {
			return time.Duration((float64(low) + float64(high-low)*rank/float64(n)) * float64(time.Millisecond))
		}
		rank, low = rank-float64(n), high
	}
	return 0
}
