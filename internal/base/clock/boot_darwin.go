package clock

import "golang.org/x/sys/unix"

// On Darwin, unlike Linux, this clock counts sleep.
const suspendAwareClock = unix.CLOCK_MONOTONIC
