package clock

import "golang.org/x/sys/unix"

// sinceBoot asks the kernel, because the monotonic reading in a time.Time stops
// during suspend: a machine would wake believing in a lease that had run out.
func sinceBoot() Instant {
	var now unix.Timespec
	if err := unix.ClockGettime(suspendAwareClock, &now); err != nil {
		panic("clock: " + err.Error())
	}
	return Instant(now.Nano())
}
