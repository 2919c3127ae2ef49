// Package clock tells the two kinds of time that correctness depends on: the time of day,
// which stamps commits, and monotonic time, which measures leases. Timers that only pace
// work use package time.
//
// A machine's time of day may be wrong by any amount, so a node reads it through Checked,
// which holds it to within MaxError of the store's, or of NTP's. The monotonic clock is trusted to
// count pauses, and to run no more than a twentieth fast or slow.
package clock

import (
	"context"
	"time"
)

// Instant is a reading of a monotonic clock, measured from an arbitrary start
// that is in the past. Readings compare only within one process.
type Instant time.Duration

// Add returns the instant d after i.
func (i Instant) Add(d time.Duration) Instant { return i + Instant(d) }

// Sub returns the time from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }

// Clock is a source of time.
type Clock interface {
	// Wall returns the time of day, which stamps commits. It may jump.
	Wall() time.Time
	// Now returns monotonic time, which measures leases. It keeps counting
	// while the process is paused or the machine is suspended.
	Now() Instant
}

// System is the machine's clock.
type System struct{}

// Wall implements Clock.
func (System) Wall() time.Time { return time.Now() }

// Now implements Clock.
func (System) Now() Instant { return sinceBoot() }

// Runtime returns a clock that follows package time, and so follows virtual
// time under testing/synctest. It does not count suspend: use it only in tests.
func Runtime() Clock { return runtimeClock{start: time.Now().Add(-time.Hour)} }

type runtimeClock struct{ start time.Time }

func (runtimeClock) Wall() time.Time { return time.Now() }
func (c runtimeClock) Now() Instant  { return Instant(time.Since(c.start)) }

// Sleep waits for d, or returns why ctx ended first.
func Sleep(ctx context.Context, d time.Duration) error {
	if d <= 0 { // a timer that is already due can crash the race detector under testing/synctest
		return context.Cause(ctx)
	}
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
