package histogram

import (
	"math/bits"
	"time"
)

// A latency is counted in microseconds, in a bucket that is at most an eighth as wide as its value.
const (
	bucketsPerDoubling = 8
	longestLatency     = 1<<32 - 1 // over an hour; anything longer is counted as this
)

// Latencies is a log-linear histogram for times of any scale, from a cached read to a bulk load. It stores
// only the buckets between its shortest and its longest. It is not safe for concurrent use.
type Latencies struct {
	First  int      `json:"first,omitempty"` // the bucket that Counts begins with
	Counts []uint64 `json:"counts,omitempty"`
}

func latencyBucket(latency time.Duration) int {
	micros := uint64(min(max(latency.Microseconds(), 0), longestLatency))
	shift := max(bits.Len64(micros)-bits.Len64(bucketsPerDoubling), 0)
	return shift*bucketsPerDoubling + int(micros>>shift)
}

// bucketStart is the inverse of latencyBucket.
func bucketStart(bucket int) time.Duration {
	shift := max(bucket/bucketsPerDoubling-1, 0)
	return time.Duration(bucket-shift*bucketsPerDoubling) << shift * time.Microsecond
}

// cover extends Counts to include the buckets from first up to end.
func (l *Latencies) cover(first, end int) {
	if len(l.Counts) == 0 {
		l.First = first
	}
	if first >= l.First && end <= l.First+len(l.Counts) {
		return
	}
	first, end = min(first, l.First), max(end, l.First+len(l.Counts))
	wider := make([]uint64, end-first)
	copy(wider[l.First-first:], l.Counts)
	l.First, l.Counts = first, wider
}

// Observe counts one latency.
func (l *Latencies) Observe(latency time.Duration) {
	bucket := latencyBucket(latency)
	l.cover(bucket, bucket+1)
	l.Counts[bucket-l.First]++
}

// Add counts all of other's too. The two share no memory afterwards.
func (l *Latencies) Add(other Latencies) {
	if len(other.Counts) == 0 {
		return
	}
	l.cover(other.First, other.First+len(other.Counts))
	for i, n := range other.Counts {
		l.Counts[other.First+i-l.First] += n
	}
}

// Quantile estimates the latency that the given share did not exceed, or returns zero if there are none.
func (l Latencies) Quantile(share float64) time.Duration {
	rank := share * float64(Counts(l.Counts).Total())
	for i, n := range l.Counts {
		if n > 0 && rank <= float64(n) {
			low, high := bucketStart(l.First+i), bucketStart(l.First+i+1)
			return low + time.Duration(float64(high-low)*rank/float64(n))
		}
		rank -= float64(n)
	}
	return 0
}
