package clock

import (
	"sync"
	"time"
)

// Faulty is a clock that goes wrong on demand, for fault tests. It is safe for concurrent use.
type Faulty struct {
	right Clock

	mu     sync.Mutex
	offset time.Duration // of the time of day
	drift  float64
	since  Instant       // by the right clock: when offset and drift were set
	gained time.Duration // by the monotonic clock, through earlier drift
}

// NewFaulty returns a clock that is right until it is Set.
func NewFaulty(right Clock) *Faulty { return &Faulty{right: right} }

// Set makes the time of day wrong by offset. From then on both it and the monotonic clock
// gain drift seconds in every second, as they do with a bad oscillator.
func (f *Faulty) Set(offset time.Duration, drift float64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := f.right.Now()
	f.gained += f.driftedLocked(now)
	f.offset, f.drift, f.since = offset, drift, now
}

func (f *Faulty) driftedLocked(now Instant) time.Duration {
	return time.Duration(f.drift * float64(now.Sub(f.since)))
}

// Wall implements Clock.
func (f *Faulty) Wall() time.Time {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.right.Wall().Round(0).Add(f.offset + f.driftedLocked(f.right.Now()))
}

// Now implements Clock.
func (f *Faulty) Now() Instant {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := f.right.Now()
	return now.Add(f.gained + f.driftedLocked(now))
}

// Sampled is a clock that claims to be kept by NTP, for tests. Its samples come at fixed
// intervals of its monotonic time, and find nothing wrong, however wrong it is.
type Sampled struct {
	Clock
	Every time.Duration
}

// ErrorBound implements Bounded.
func (s Sampled) ErrorBound() (time.Duration, bool) {
	const growth = 500 * time.Microsecond // each second, as in Linux
	return time.Millisecond + time.Duration(s.Now())%s.Every/time.Second*growth, true
}
