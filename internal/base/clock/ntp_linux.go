package clock

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// ErrorBound implements Bounded. It changes nothing, and needs no privilege.
func (NTP) ErrorBound() (time.Duration, bool) {
	var status unix.Timex
	state, err := unix.Adjtimex(&status)
	return time.Duration(status.Maxerror) * time.Microsecond, err == nil && state != unix.TIME_ERROR
}

// MayAskNTP reports whether it is safe to use NTP without being told so.
// The usual SystemCallFilter of a systemd unit kills a process that calls adjtimex.
func MayAskNTP() bool {
	filtered, _ := unix.PrctlRetInt(unix.PR_GET_SECCOMP, 0, 0, 0, 0)
	return filtered == 0 || os.Getenv("INVOCATION_ID") == ""
}
