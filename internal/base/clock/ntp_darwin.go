package clock

import "time"

// ErrorBound implements Bounded. Only Linux's kernel is asked.
func (NTP) ErrorBound() (time.Duration, bool) { return 0, false }

// MayAskNTP reports whether it is safe to use NTP without being told so.
func MayAskNTP() bool { return true }
