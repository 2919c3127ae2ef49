package clock

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// sinceBoot asks the kernel, because the monotonic reading in a time.Time stops
// during suspend: a machine would wake believing in a lease that had run out.
func sinceBoot() Instant {
	var now unix.Timespec
	if err := unix.ClockGettime(suspendAwareClock, &now); err != nil {
		panic("clock: " + err.Error())
	}
	boot := Instant(now.Nano())
	if a := lastAnchor.Load(); a != nil && boot.Sub(a.at) >= anchorLife {
		lastAnchor.CompareAndSwap(a, nil)
	}
	return boot
}

// Asking is a system call, which only a lease needs. To check the time of day it is enough to carry a recent answer forward.
// A suspend moves the time of day away from the monotonic reading, and so ends that anchor. If the time of day was set back
// by just as much meanwhile, the anchor ends at the next sinceBoot. One precedes each commit's time, and each reply.

// anchorLife is under minStep, so a suspend that an anchor outlives is too short to matter.
const anchorLife = 100 * time.Millisecond

var lastAnchor atomic.Pointer[reading]

// readBoth implements pairedClock.
func (System) readBoth() (_ reading, ok bool) {
	anchor, now := lastAnchor.Load(), time.Now()
	if anchor != nil {
		if at, ok := anchor.after(now.Sub(anchor.wall), now); ok {
			return reading{now, at}, true
		}
	}
	const maxPause = 100 * time.Microsecond
	r := reading{now, sinceBoot()}
	if time.Since(now) > maxPause || time.Now().Round(0).Sub(now).Abs() > maxPause {
		return reading{}, false
	}
	lastAnchor.Store(&r)
	return r, true
}

// after returns the instant of a later time of day, unless the anchor is old or the two clocks have parted.
func (r reading) after(passed time.Duration, wall time.Time) (_ Instant, ok bool) {
	parted := time.Duration(wall.UnixNano()-r.wall.UnixNano()) - passed
	return r.at.Add(passed), passed >= 0 && passed < anchorLife && parted.Abs() < time.Millisecond
}
